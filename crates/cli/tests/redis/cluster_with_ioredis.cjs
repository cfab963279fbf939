// The cluster client of ioredis, with its defaults. It asks twice for its node to be killed.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { Cluster } = require("ioredis");

(async () => {
  const client = new Cluster(process.argv.slice(3).map((port) => ({ host: "127.0.0.1", port: Number(port) })));
  for (let turn = 0; turn < 3; turn++) {
    assert.equal(await client.hincrby("campaign:{1}", "spent", 5), 5 * (turn + 1));
    const pipeline = client.pipeline();
    for (let n = 0; n < 200; n++) pipeline.set(`key:${n}`, n + turn).get(`key:${n}`);
    const values = (await pipeline.exec()).filter((_, at) => at % 2);
    assert.deepEqual(values, values.map((_, n) => [null, String(n + turn)]));
    assert.deepEqual(await client.multi().incr("cap").get("cap").exec(), [[null, turn + 1], [null, String(turn + 1)]]);
    if (turn < 2) {
      console.log("kill", String(client.nodes("master")[0].options.port));
      await once(process.stdin, "data");
    }
  }
  client.disconnect();
  process.stdin.destroy();
  console.log("passed");
})();
