"""`tail` appends to a file that ends in half a line, and that it may write but not read.

Right: its first line is a line of its own, or it says why it prints none. --control: it may read the file.
"""

import subprocess
from pathlib import Path

import ledgers
import rig

FRAGMENT = '{"key":"bud'
BOUND_BY_MODES = ["setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"]


def case(control):
    with rig.Cluster(nodes=1, shards=4, memory="128MiB") as c:
        _, folder = ledgers.with_budget(c)
        feed = Path(c.folder, "feed")
        feed.write_text(FRAGMENT)
        feed.chmod(0o600 if control else 0o200)
        with feed.open("a") as output:
            done = subprocess.run([*BOUND_BY_MODES, rig.HOTSHARD, "tail", folder], stdout=output, stderr=subprocess.PIPE, check=control)
        rig.need(done.returncode == 0 or b"half a line" in done.stderr, f"tail failed: {done.stderr!r}")
        first = feed.read_text().splitlines()[0]
        return first != FRAGMENT, f"the first line is {first[:40]}"


rig.main(case)
