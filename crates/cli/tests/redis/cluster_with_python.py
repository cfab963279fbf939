"""The cluster client of redis-py or of valkey-glide, with its defaults. It asks twice for its node to be killed."""

import contextlib
import importlib
import sys
import time
from typing import Any


def have_killed(port: int) -> None:
    print("kill", port, flush=True)
    input()


def with_redis_py(ports: list[int]) -> None:
    cluster: Any = importlib.import_module("redis.cluster")
    client = cluster.RedisCluster(
        startup_nodes=[cluster.ClusterNode("127.0.0.1", port) for port in ports]
    )
    for turn in range(3):
        pipeline = client.pipeline()
        for n in range(200):
            pipeline.set(f"key:{n}", n + turn).get(f"key:{n}")
        assert pipeline.execute()[1::2] == [b"%d" % (n + turn) for n in range(200)]
        assert client.mget_nonatomic("key:7", "absent") == [b"%d" % (7 + turn), None]
        assert client.hincrby("campaign:{1}", "spent", 5) == 5 * (turn + 1)
        assert client.execute_command("HS.INCRBY", "cap", 1, f"id{turn}") == turn + 1
        assert len(set(client.scan_iter("key:*"))) == 200 and client.dbsize() == 202
        if turn < 2:
            have_killed(client.get_primaries()[0].port)


def with_glide(ports: list[int]) -> None:
    glide: Any = importlib.import_module("glide_sync")
    client = glide.GlideClusterClient.create(
        glide.GlideClusterClientConfiguration(
            [glide.NodeAddress("127.0.0.1", port) for port in ports]
        )
    )
    for turn in range(3):
        batch = glide.ClusterBatch(is_atomic=False)
        for n in range(200):
            batch.set(f"key:{n}", str(n + turn)).get(f"key:{n}")
        assert client.exec(batch, raise_on_error=True)[1::2] == [
            b"%d" % (n + turn) for n in range(200)
        ]
        assert client.mget(["key:7", "absent"]) == [b"%d" % (7 + turn), None]
        assert client.hincrby("campaign:{1}", "spent", 5) == 5 * (turn + 1)
        cursor, keys = glide.ClusterScanCursor(), set[bytes]()
        while not cursor.is_finished():
            cursor, page = client.scan(cursor, match="key:*")
            keys.update(page)
        assert len(keys) == 200 and client.dbsize() == 201
        if turn < 2:
            [info] = client.info().values()
            have_killed(int(info.partition(b"tcp_port:")[2].split()[0]))
            # Glide gives a request 250 ms, which no failover of Valkey's fits in either.
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                with contextlib.suppress(glide.GlideError):
                    client.mset({f"key:{n}": "0" for n in range(200)})
                    break


{"redis": with_redis_py, "glide": with_glide}[sys.argv[1]](
    [int(port) for port in sys.argv[2:]]
)
print("passed")
