"""Uses a node through valkey-glide. The arguments are its port and the other node's pid."""

import os
import signal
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
    port, other = map(int, sys.argv[1:])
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

    os.kill(other, signal.SIGSTOP)
    try:
        replies = [one.custom_command(["HS.MGET", "50000", *keys]) for one in clients]
    finally:
        os.kill(other, signal.SIGCONT)
    late = [b"TRYAGAIN"]
    for answers in replies:
        assert late in answers, answers
        for key, answer in zip(keys, answers, strict=True):
            assert answer in (key.encode(), late), answers
    print("passed")


if __name__ == "__main__":
    main()
