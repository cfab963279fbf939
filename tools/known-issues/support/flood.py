"""Runs src/bin/flood, which makes load and probes, and watches the cluster meanwhile."""

import os
import tempfile
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, Self

HERE = Path(__file__).resolve().parent
import rig


class Counts(NamedTuple):
    ok: int
    tryagain: int
    unknown: int
    other: int
    longest_ms: int


class Flood:
    """One run of the flood, whose first lines list the options. It starts at once, and asking for a result waits for its end."""

    def __init__(self, cluster: rig.Cluster, nodes: Sequence[rig.Process], **options: object) -> None:
        self.output = tempfile.TemporaryFile("w+")  # noqa: SIM115 (it lasts as long as the run)
        self.child = cluster.spawn(
            rig.program("hotshard-flood"),
            f"ports={','.join(str(n.redis_port) for n in nodes)}",
            *(f"{k}={v}" for k, v in options.items()),
            stdout=self.output,
        )

    def lines(self, kind: str, nodes: Sequence[rig.Process] | None) -> list[list[int]]:
        rig.need(self.child.wait(200) == 0, "the load failed")
        self.output.seek(0)
        rows = [[int(word) for word in line.split()[1:]] for line in self.output if line.startswith(kind)]
        return [row for row in rows if nodes is None or row[kind == "row"] in [n.redis_port for n in nodes]]

    def counts(self, start: float = 0, end: float = 1e18, nodes: Sequence[rig.Process] | None = None) -> Counts:
        """The replies to what was sent from `start` to `end`, to a tenth of a second."""
        rows = [row for row in self.lines("row", nodes) if start <= (row[0] + 0.5) / 10 < end]
        return Counts(*(sum(row[i] for row in rows) for i in range(2, 6)), max((row[6] for row in rows), default=0))

    def gaps(self, nodes: Sequence[rig.Process] | None = None) -> list[tuple[float, float]]:
        """The times in which a probe's key was not served."""
        return [(start / 1e6, end / 1e6) for _, start, end in self.lines("gap", nodes)]


def fill(cluster: rig.Cluster, keys: int, size: int, **options: object) -> None:
    Flood(
        cluster, cluster.nodes, **{"mode": "fill", "keys": keys, "size": size, "seconds": 120, "connections": 6, "depth": 50, **options}
    ).counts()


def counter(status: dict, name: str) -> int:
    return sum((node.get("counters") or {}).get(name, 0) for node in status["node_list"])


class Watch:
    """Polls `status`, and times how late a sleeping thread wakes on the cluster's cores. That shows whether they are starved."""

    def __init__(self, cluster: rig.Cluster, cores: Sequence[int] | None = None) -> None:
        self.cluster, self.cores, self.done = cluster, cores, threading.Event()
        self.statuses: list[dict] = []
        self.latest_wake = 0.0
        self.threads = [threading.Thread(target=work, daemon=True) for work in (self.poll, self.doze)]

    def poll(self) -> None:
        while not self.done.wait(0.1):
            self.statuses += filter(None, [self.cluster.status()])

    def doze(self) -> None:
        if self.cores:
            os.sched_setaffinity(0, self.cores)
        while (began := rig.now()) and not self.done.wait(0.005):
            self.latest_wake = max(self.latest_wake, rig.now() - began - 0.005)

    def __enter__(self) -> Self:
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.done.set()
        for thread in self.threads:
            thread.join()

    def need_cpu(self) -> None:
        rig.need(self.latest_wake < 0.15, f"a thread woke {self.latest_wake * 1000:.0f} ms late, so the machine is too busy")
