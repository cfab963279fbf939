// @ts-check
// Uses two nodes, whose ports are the arguments, through ioredis.

const assert = require("node:assert/strict");
const { Redis } = require("ioredis");

/**
 * @param {Redis} writer
 * @param {Redis} reader
 * @returns {Promise<void>}
 */
async function check(writer, reader) {
  assert.equal(await writer.set("greeting", "héllo", "EX", 1000), "OK");
  assert.deepEqual(await reader.mget("greeting", "absent"), ["héllo", null]);
  assert.ok((await reader.ttl("greeting")) > 900);

  const counts = await Promise.all(Array.from({ length: 1000 }, () => writer.incr("budget")));
  assert.deepEqual(counts, Array.from({ length: 1000 }, (_, index) => index + 1));
  assert.deepEqual(await reader.call("HS.SPEND", "budget", 400, "auction-1"), [1, 600]);
  assert.deepEqual(await writer.call("HS.MGET", 1500000, "budget", "absent"), ["600", null]);

  const replies = await writer.pipeline().set("a", 1).incr("a").exec();
  assert.deepEqual(replies, [[null, "OK"], [null, 2]]);
  await assert.rejects(writer.multi().set("a", 9).set("b", 9).exec(), /EXECABORT.*one key/);
  const capped = await writer.multi().incr("cap").pexpire("cap", 100000).getdel("cap").exec();
  assert.deepEqual(capped, [[null, 1], [null, 1], [null, "1"]]);
  assert.equal(await reader.get("a"), "2");

  /** @type {string[][]} */
  const pages = await reader.scanStream().toArray();
  assert.deepEqual(new Set(pages.flat()), new Set(["a", "budget", "greeting"]));
  await Promise.all([writer.quit(), reader.quit()]);
}

const [writer, reader] = process.argv.slice(2).map((port) => new Redis(Number(port), "127.0.0.1"));
check(writer, reader).then(() => console.log("passed"));
