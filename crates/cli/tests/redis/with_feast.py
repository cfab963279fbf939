"""Materializes features through one node and serves them through another, with Feast."""

import contextlib
import sys
from datetime import UTC, datetime, timedelta
from typing import Any

import pandas  # type: ignore[import-untyped]
import redis
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, ValueType
from feast.repo_config import RepoConfig
from feast.types import Int64, String

USERS = 5000


def store(port: str) -> Any:
    online = {
        "type": "redis",
        "connection_string": f"127.0.0.1:{port}",
        "key_ttl_seconds": 1000,
    }
    config = RepoConfig(
        project="ads", registry="registry.db", provider="local", online_store=online
    )
    return FeatureStore(config=config)


def check(ports: list[str]) -> None:
    now, users = datetime.now(UTC), list(range(USERS))
    columns = {
        "user": users,
        "clicks": [3 * user for user in users],
        "city": [f"city {user}" for user in users],
        "at": now - timedelta(hours=1),
    }
    pandas.DataFrame(columns).to_parquet("users.parquet")
    entity = Entity(name="user", value_type=ValueType.INT64)
    view = FeatureView(
        name="profile",
        entities=[entity],
        schema=[Field(name="clicks", dtype=Int64), Field(name="city", dtype=String)],
        source=FileSource(path="users.parquet", timestamp_field="at"),
    )
    writer = store(ports[0])
    writer.apply([entity, view])
    writer.materialize(now - timedelta(days=1), now)

    rows = [{"user": user} for user in [*users, USERS]]
    features = ["profile:clicks", "profile:city"]
    served = store(ports[1]).get_online_features(features, rows).to_dict()
    for name in ["clicks", "city"]:
        assert served[name][:-1] == columns[name] and served[name][-1] is None

    client = redis.Redis(port=int(ports[1]))
    assert client.dbsize() == USERS
    writer.teardown()
    assert client.dbsize() == 0


if __name__ == "__main__":
    # Feast shows its progress there, and the test takes anything there for a complaint.
    with contextlib.redirect_stderr(sys.stdout):
        check(sys.argv[1:])
    print("passed")
