"""Clocks of its own for one unchanged process, through clocks.c. Needs gcc and x86-64 Linux."""

import ctypes
import glob
import mmap
import os
import subprocess
import time

import rig


class Settings(ctypes.Structure):
    _fields_ = [(name, ctypes.c_long) for name in ("step", "hidden", "ppm", "timers", "read_boot", "suspended")]


class Clocks:
    """Make it before the process starts. `rate` is that of all clocks but the wall clock. `freeze` needs `freezes`."""

    def __init__(self, cluster: rig.Cluster, process: rig.Process, rate: float = 1, freezes: bool = False) -> None:
        library, path = f"{cluster.folder}/clocks.so", f"{cluster.folder}/{process.name}.clocks"
        if not os.path.exists(library):
            source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "clocks.c")
            subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        with open(path, "w+b") as file:
            file.truncate(4096)
            self.set = Settings.from_buffer(mmap.mmap(file.fileno(), 4096))
        self.process, self.set.ppm, self.set.timers = process, round((rate - 1) * 1e6), freezes or rate != 1
        process.env.update(LD_PRELOAD=library, FAKE_CLOCKS=path)

    def check(self) -> None:
        """Fails the set-up unless the process has read its clocks from the shim."""
        rig.need(self.set.read_boot, f"{self.process} does not read its clocks through the shim")

    def step(self, seconds: float) -> None:
        self.set.step += int(seconds * 1e9)

    def freeze(self) -> None:
        """Stops the process and all its clocks, as a paused virtual machine does."""
        self.process.pause()
        stats = glob.glob(f"/proc/{self.process.pid}/task/*/stat")
        rig.need(rig.wait(lambda: all(open(s).read().rsplit(") ")[1][0] == "T" for s in stats), 2, 0.0002), "the process did not stop")  # noqa: SIM115 (it lasts as long as the run)
        self.frozen_at = time.monotonic_ns()

    def thaw(self) -> None:
        self.set.hidden += time.monotonic_ns() - self.frozen_at
        self.process.resume()

    def wake(self) -> None:
        """Ends a freeze as a suspend ends, in which only the monotonic clock stood still."""
        self.set.suspended += time.monotonic_ns() - self.frozen_at
        self.process.resume()
