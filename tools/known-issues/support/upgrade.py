"""A cluster that begins under the earlier release in HOTSHARD_OLD_RELEASE."""

import contextlib
import os
from collections.abc import Iterator, Sequence

import rig


@contextlib.contextmanager
def from_old_release(c: rig.Cluster) -> Iterator[rig.Cluster]:
    """Starts every process with the earlier release. One that is started again runs the new binary."""
    try:
        rig.need(os.environ.get("HOTSHARD_OLD_RELEASE"), "set HOTSHARD_OLD_RELEASE to the binary of 0.2.0")
        for process in c.all:
            process.wrapper = ["sh", "-c", 'shift; exec "$HOTSHARD_OLD_RELEASE" "$@"', "sh"]
            process.start()
            process.wrapper = []
        rig.need(rig.wait(lambda: all(map(rig.serves, c.nodes)), 30), "the earlier release does not serve")
        yield c
    finally:
        c.__exit__()


def upgrade(c: rig.Cluster, dying: Sequence[rig.Process] = ()) -> None:
    """Replaces the nodes and coordinators. The `dying` processes end with them, and stay down."""
    upgraded, nodes = [*c.nodes, *c.coordinators], len(c.nodes)
    for process in [*upgraded, *dying]:
        process.kill()
    for process in reversed(upgraded):
        process.start()
    rig.need(c.wait(lambda s: s.get("nodes") == nodes and s["evictions"] >= nodes, 30), "the new release did not start")
