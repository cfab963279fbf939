// @ts-check
// Spends from budgets through one node until its input ends, and prints the totals.

const assert = require("node:assert/strict");
const { randomUUID } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { Redis } = require("ioredis");

const [port, budgets] = process.argv.slice(2).map(Number);
// It reconnects by itself, and resends the commands that had no reply.
const client = new Redis(port).on("error", () => {});
let stopped = false;
process.stdin.on("end", () => (stopped = true)).resume();

/**
 * Repeats a command that has an id until it is answered, as a bidder should.
 * @param {string} name
 * @param {(string | number)[]} words
 * @returns {Promise<any>}
 */
async function insist(name, ...words) {
  for (;;) {
    try {
      return await client.call(name, ...words);
    } catch (error) {
      if (!/TRYAGAIN|UNKNOWN|MaxRetriesPerRequestError/.test(String(error))) throw error;
      await sleep(10);
    }
  }
}

/**
 * @param {number} budget
 * @returns {Promise<string>}
 */
async function total(budget) {
  let [spent, wins] = [0, 0];
  const bid = async () => {
    while (!stopped) {
      const [auction, amount] = [randomUUID(), 1 + (wins % 500)];
      const [applied] = await insist("HS.SPEND", `budget:${budget}`, amount, auction);
      assert.equal(applied, 1);
      await insist("HS.INCRBY", `wins:${budget}`, 1, auction);
      [spent, wins] = [spent + amount, wins + 1];
    }
  };
  await Promise.all(Array.from({ length: 16 }, bid));
  return `${spent} ${wins}`;
}

Promise.all(Array.from({ length: budgets }, (_, budget) => total(budget))).then((lines) => {
  console.log(lines.join("\n"));
  client.disconnect();
});
