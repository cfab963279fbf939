"""Uses a node, whose port is the argument, through valkey-glide."""

import sys
from typing import Any

from glide_sync import (
    Batch,
    GlideClient,
    GlideClientConfiguration,
    NodeAddress,
    ProtocolVersion,
)


def main() -> None:
    port = int(sys.argv[1])
    keys = [str(number) for number in range(100)]
    address = [NodeAddress("127.0.0.1", port)]
    clients: list[Any] = [
        GlideClient.create(GlideClientConfiguration(address, protocol=protocol))
        for protocol in ProtocolVersion
    ]
    for visits, client in enumerate(clients, start=1):
        client.mset({key: key for key in keys})
        visit = Batch(is_atomic=True).hincrby("user", "visits", 1).hgetall("user")
        profile = {b"visits": str(visits).encode()}
        assert client.exec(visit, raise_on_error=True) == [visits, profile]

    # The test stalls the other node, and then ends this program's input.
    print("ready", flush=True)
    sys.stdin.read()
    replies = [one.custom_command(["HS.MGET", "50000", *keys]) for one in clients]
    late = [b"TRYAGAIN"]
    for answers in replies:
        assert late in answers, answers
        for key, answer in zip(keys, answers, strict=True):
            assert answer in (key.encode(), late), answers
    print("passed")


if __name__ == "__main__":
    main()
