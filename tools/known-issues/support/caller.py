"""Runs src/bin/caller.rs, a user of the Rust library, beside the rig's cluster."""

import os
import queue
import re
import subprocess
import threading

import rig


class Caller:
    """One run of the program. It prints lines of `name=number`, and waits for `go` between its steps."""

    def __init__(self, cluster: rig.Cluster, command: str, **settings: object) -> None:
        argv = [rig.program("hotshard-caller"), command, f"coordinators={cluster.list}", *(f"{k}={v}" for k, v in settings.items())]
        self.child = cluster.spawn(
            *argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env={**os.environ, "RUST_BACKTRACE": "0"}
        )
        self.lines: queue.Queue = queue.Queue()
        threading.Thread(target=lambda: [*map(self.lines.put, self.child.stdout), self.lines.put("")], daemon=True).start()

    def read(self, seconds: float = 90) -> dict[str, int]:
        line = rig.need(self.lines.get(timeout=seconds).strip(), "the program ended early")
        print("  " + line)
        return {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)}
