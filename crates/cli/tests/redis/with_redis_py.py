"""Uses two nodes, whose ports are the arguments, through redis-py."""

import sys
import time
import uuid
from typing import Any

import redis


def values(writer: Any, reader: Any) -> None:
    every_byte = bytes(range(256))
    for key, value in [(every_byte, every_byte), (b"", b""), (b"large", b"v" * 2**20)]:
        assert writer.set(key, value)
        assert reader.get(key) == value
        assert reader.getdel(key) == value
        assert writer.exists(key) == 0
    assert writer.mset({"a": 1, "b": 2})
    assert reader.mget("a", "absent", "b") == [b"1", None, b"2"]
    assert writer.set("a", 3, nx=True) is None
    assert reader.set("a", 4, get=True) == b"1"
    assert writer.delete("a", "b", "absent") == 2


def expiry(writer: Any, reader: Any) -> None:
    assert writer.set("session", "x", ex=1000)
    assert 900 < reader.ttl("session") <= 1000
    assert reader.persist("session")
    assert writer.ttl("session") == -1
    assert writer.pexpire("session", 50)
    time.sleep(0.3)
    assert reader.get("session") is None


def budgets(writer: Any, reader: Any) -> None:
    assert writer.incrby("budget", 100) == 100
    first, second = uuid.uuid4().bytes, uuid.uuid4().bytes
    assert reader.execute_command("HS.SPEND", "budget", 70, first) == [1, 30]
    assert writer.execute_command("HS.SPEND", "budget", 70, second) == [0, 30]
    found = reader.execute_command("HS.MGET", 1_500_000, "budget", "absent")
    assert found == [b"30", None]
    assert writer.unlink("budget") == 1


def profiles(writer: Any, reader: Any) -> None:
    assert writer.hset("user", mapping={"age": 30, "city": "Oslo"}) == 2
    transaction = reader.pipeline().hincrby("user", "age").expire("user", 1000)
    assert transaction.execute() == [31, True]
    assert writer.hgetall("user") == {b"age": b"31", b"city": b"Oslo"}
    assert list(reader.scan_iter(_type="hash")) == [b"user"]
    assert writer.hdel("user", "age", "city") == 2


def pipelines(writer: Any, reader: Any) -> None:
    keys = {f"key:{number}".encode() for number in range(5000)}
    pipeline = writer.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, 1).incr(key)
    assert pipeline.execute() == [True, 2] * len(keys)
    assert set(reader.scan_iter("key:*", count=100)) == keys
    assert reader.dbsize() == len(keys)
    assert reader.delete(*keys) == len(keys)

    try:
        writer.pipeline().set("in a transaction", 1).set("another", 1).execute()
    except redis.ResponseError as error:
        assert "transaction=False" in str(error), error
    else:
        raise AssertionError("the transaction was not refused")
    assert writer.get("in a transaction") is None


def server(writer: Any, reader: Any) -> None:
    assert writer.ping()
    assert reader.info()["server_name"] == "hotshard"
    assert reader.command()["mset"]["step_count"] == 2
    assert writer.client_setname("bidder")
    assert writer.client_info()["name"] == "bidder"


def main() -> None:
    variants: list[dict[str, Any]] = [{}, {"protocol": 2}, {"protocol": 3}]
    for options in variants:
        writer, reader = (
            redis.Redis(host="127.0.0.1", port=int(port), **options)
            for port in sys.argv[1:]
        )
        for check in [values, expiry, budgets, profiles, pipelines, server]:
            check(writer, reader)
    print("passed")


if __name__ == "__main__":
    main()
