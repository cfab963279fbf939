"""The packaged manifest runs under Kubernetes. An update is rolled back midway, and then one whose image is broken.

Right: no server stops while another is away or data has a single copy, and every key is kept.
--control: the StatefulSet's own rolling update, which shows the bug.
"""

import subprocess
from functools import partial
from pathlib import Path

import kubernetes
import rig
from connection import Connection
from kubernetes import kubectl

PACKAGE = Path(__file__).resolve().parents[3] / "packaging/kubernetes"
SET = "statefulset/hotshard-memory"
KEYS, VALUE = [f"user:{n}" for n in range(20_000)], b"x" * 1000


def case(control):
    manifest = (PACKAGE / "memory-servers.yaml").read_text().replace("replicas: 12", "replicas: 4")
    # There is no scheduler.
    manifest = manifest.replace("      containers:", "      nodeName: host\n      containers:")
    if control:
        manifest = manifest.replace("OnDelete", "RollingUpdate")
    with rig.Cluster(servers=4, memory="320MiB", shards=16, server_flags=["--bandwidth", "16MB"]) as c:
        Connection(c.nodes[0]).surely((("SET", key, VALUE) for key in KEYS), 120)
        kubernetes.start(c)
        kubelet = kubernetes.Kubelet(c)
        applied = kubectl("apply", "-f", "-", input=manifest)
        rig.need(applied.returncode == 0, applied.stderr)
        kubelet.run_until(lambda: len(kubelet.images) == 4, "the pods were not made")
        first = set(kubelet.images.values())

        def roll():
            return c.spawn("true" if control else PACKAGE / "roll", stdout=subprocess.DEVNULL)

        def is_back(last):
            return kubelet.unsafe or set(kubelet.images.values()) == first and last.poll() == 0

        for image, pods in [("newer", 2), ("broken", 1)]:
            kubectl("set", "image", SET, f"memory-server={image}")
            roll()
            kubelet.run_until(lambda at=(image, pods): list(kubelet.images.values()).count(at[0]) >= at[1], "the update is stuck")
            kubectl("rollout", "undo", SET)
            kubelet.run_until(partial(is_back, roll()), "the rollback is stuck")
            if kubelet.unsafe:
                return True, f"{kubelet.unsafe[0]} was stopped before the last one was back and repaired"
        kept = Connection(c.nodes[0]).surely((("GET", key) for key in KEYS), 120).count(VALUE)
    return kept != len(KEYS), f"{kept} of {len(KEYS)} keys were kept"


rig.main(case)
