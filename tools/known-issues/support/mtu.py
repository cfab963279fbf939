"""What the scripts on a small path MTU share: the fault, and a light load that times each request."""

import subprocess
import threading
from collections.abc import Sequence
from typing import NamedTuple

import redis

import rig


def jumbo_cluster(**options: object) -> rig.Cluster:
    """Every host has jumbo frames. Loopback must not merge packets, or the rules would see sizes that no wire has."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000", "gso_max_segs", "1"], check=True)
    return rig.Cluster(**options).watch_links()


def spoil(
    c: rig.Cluster, some: Sequence[rig.Process], others: Sequence[rig.Process], which: str = "meta length > 1500", fate: str = "drop"
) -> None:
    """Applies an nft match and verdict to the packets between the two sides, both ways, whoever dialled. Datagrams are only ever dropped."""
    pairs = ",".join(f"{a.port} . {b.port}, {b.port} . {a.port}" for a in some for b in others if a is not b)
    c.nft(f"""table inet spoil {{
        set links {{ typeof ct mark . tcp dport; elements = {{ {pairs} }}; }}
        set ports {{ typeof udp sport . udp dport; elements = {{ {pairs} }}; }}
        chain in {{ type filter hook input priority 1;
            ct mark . tcp dport @links {which} {fate}; ct mark . tcp sport @links {which} {fate}; udp sport . udp dport @ports {which} drop; }}
    }}""")


class Request(NamedTuple):
    began: float
    seconds: float
    outcome: str


class Load:
    """Each client sends a SET or a GET every 10 ms, over keys in all shards."""

    def __init__(self, nodes: Sequence[rig.Process], size: int, clients: int = 8, keys: int = 400) -> None:
        self.requests: list[Request] = []
        self.done = threading.Event()
        self.threads = [
            threading.Thread(target=self.work, args=(nodes[i % len(nodes)], i, size, keys), daemon=True) for i in range(clients)
        ]
        for thread in self.threads:
            thread.start()

    def work(self, node: rig.Process, me: int, size: int, keys: int) -> None:
        client, turn = node.redis(), 0
        while not self.done.wait(0.01):
            turn += 1
            key, began, outcome = f"k{me}:{turn // 2 % keys}", rig.now(), "ok"
            try:
                client.get(key) if turn % 2 else client.set(key, b"v" * size)
            except redis.RedisError as error:
                outcome = str(error).split()[0] if type(error) is redis.ResponseError else type(error).__name__
            self.requests.append(Request(began, rig.now() - began, outcome))

    def stop(self) -> None:
        self.done.set()
        for thread in self.threads:
            thread.join()

    def troubled(self) -> list[Request]:
        return [r for r in self.requests if r.outcome != "ok" or r.seconds > 0.5]

    def span(self) -> float:
        """The seconds from the first request that failed or took over 0.5 s to the last."""
        times = [r.began for r in self.troubled()]
        return max(times, default=0) - min(times, default=0)


def observe(c: rig.Cluster, load: Load, seconds: float) -> tuple[bool, str]:
    """One stall and one eviction are within the promises. Trouble that goes on for over 5 s is not."""
    began, statuses = rig.now(), [c.status()]
    while rig.now() < began + seconds:
        rig.sleep(0.5)
        statuses += filter(None, [c.status()])
    load.stop()
    rig.need(all(p.alive() for p in c.all) and len(load.requests) > 200, "a process ended, or the load did not run")
    evictions, healthy = statuses[-1]["evictions"] - statuses[0]["evictions"], sum(s["healthy"] for s in statuses)
    failed = [r.outcome for r in load.requests if r.outcome != "ok"]
    share = sum(r.seconds for r in load.troubled()) / len(load.threads) / seconds
    return load.span() > 5 or evictions > 2, (
        f"the other nodes' clients had trouble for {load.span():.0f} s of {seconds}, stood still for {share:.0%} of the time, and got {len(failed)} errors "
        f"({failed.count('UNKNOWN')} UNKNOWN); {evictions} evictions; healthy in {healthy} of {len(statuses)} looks at status"
    )
