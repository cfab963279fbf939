"""A ledger of `budget:` for a cluster of rig.py."""

import subprocess

import rig
from connection import Connection


def with_budget(c: rig.Cluster) -> tuple[rig.Process, str]:
    """Returns a ledger that has scanned and has stored `budget:1` as 1000, and its folder."""
    folder = f"{c.folder}/ledger"
    ledger = c.process("ledger", 24150, "ledger", "--data", folder, "--prefix", "budget:", "--coordinators", c.list)
    ledger.start()
    rig.need(rig.wait(lambda: "the scan has ended" in ledger.log(), 60), "the ledger did not scan")
    Connection(c.nodes[0]).surely([("SET", "budget:1", 1000)])
    await_line(folder, b"budget:1")
    return ledger, folder


def await_line(folder: str, word: bytes) -> None:
    rig.need(rig.wait(lambda: word in subprocess.check_output([rig.HOTSHARD, "tail", folder]), 60), f"the feed lacks {word!r}")
