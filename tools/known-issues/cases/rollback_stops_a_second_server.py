"""The Helm chart runs a whole cluster. An update is rolled back midway, and then two that are broken.

Right: no pod stops while another of its role is away, no memory server stops while data has a single copy, and every key is kept.
--control: the StatefulSets' own rolling update, which shows the bug.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

import kubernetes
import rig
from connection import Connection
from kubernetes import kubectl

CHART = Path(__file__).resolve().parents[3] / "packaging/helm/hotshard"
KEYS, VALUE = [f"user:{n}" for n in range(20_000)], b"x" * 1000
SECRET, PODS = "a-secret-for-this-test", {"memory-server": 4, "coordinator": 3, "node": 2, "ledger": 1}
VALUES = {
    "image": "first",
    "memoryServers": {"replicas": 4, "memory": "320MiB", "args": ["--bandwidth=16MB"]},
    "coordinators": {"args": ["--shards=16"]},
    "nodes": {"replicas": 2, "memory": "256MiB"},
    "ledgers": {"replicas": 1, "prefixes": ["budget:"]},
}


def helm(*words, works=True):
    done = subprocess.run(["helm", *map(str, words)], input=json.dumps(VALUES), capture_output=True, text=True, check=False)
    rig.need(done.returncode == 0 or not works, done.stderr)
    return done.stderr


def case(control):
    c = rig.Cluster(nodes=0, servers=0, coordinators=0)
    c.list, os.environ["HOTSHARD_SECRET"] = ",".join(f"ads-coordinator-{n}.ads-coordinator.default.svc:7100" for n in range(3)), SECRET
    try:
        return update(c, control)
    finally:
        c.__exit__()


def update(c, control):
    chart = Path(shutil.copytree(CHART, f"{c.folder}/chart"))
    if control:
        (chart / "templates/roll.yaml").unlink()
        (chart / "templates/_role.tpl").write_text((CHART / "templates/_role.tpl").read_text().replace("OnDelete", "RollingUpdate"))
    kubernetes.start(c)
    kubelet = kubernetes.Kubelet(c)

    def count(role, mark):
        return sum(mark in [pod.container["image"], *pod.container["args"]] for pod in kubelet.of(role))

    def is_as_at_first():
        are_first = all(count(role, "first") == pods and not count(role, "--broken") for role, pods in PODS.items())
        return kubelet.unsafe or are_first and all(pod.is_ready and pod.ends is None for role in PODS for pod in kubelet.of(role))

    def redis():
        connection = Connection((kubelet.of("node")[0].host, 6379))
        connection("AUTH", SECRET)
        return connection

    kubectl("create", "secret", "generic", "hotshard", f"--from-literal=secret={SECRET}", f"--from-literal=redis-password={SECRET}")
    kubectl("create", "secret", "generic", "hotshard-admin", f"--from-literal=secret=admin-{SECRET}")
    helm("install", "ads", chart, "--values=-")
    kubelet.run_until(is_as_at_first, "the cluster did not form")
    accepted = subprocess.run([rig.HOTSHARD, "accept-loss", "--coordinators", c.list], capture_output=True, text=True, check=False)
    if "admin secret" not in accepted.stderr:
        return True, f"a bidder's secret was enough to accept a loss: {accepted.stderr}"
    redis().surely((("SET", key, VALUE) for key in KEYS), 120)
    for change, role, mark, pods in [
        ("image=newer", "memory-server", "newer", 2),
        ("memoryServers.args={--broken}", "memory-server", "--broken", 1),
        ("image=broken", "coordinator", "broken", 1),
    ]:
        helm("upgrade", "ads", chart, "--values=-", "--set", change)
        kubelet.run_until(lambda at=(role, mark), pods=pods: kubelet.unsafe or count(*at) >= pods, f"the update with {change} is stuck")
        if count("memory-server", "broken"):
            return True, "a broken image has reached the memory servers"
        helm("rollback", "ads")
        kubelet.run_until(is_as_at_first, f"the rollback of {change} is stuck")
        if kubelet.unsafe:
            return True, f"{kubelet.unsafe[0]} was stopped before the last one was back and repaired"
    refusals = [
        helm("upgrade", "ads", chart, "--values=-", "--set=memoryServers.replicas=2", works=False),
        kubectl("scale", "statefulset/ads-memory-server", "--replicas=0").stderr,
    ]
    if not all("remove one at a time" in it for it in refusals):
        return True, f"several memory servers could be removed at once: {refusals}"
    kept = redis().surely((("GET", key) for key in KEYS), 120).count(VALUE)
    helm("upgrade", "ads", chart, "--values=-", "--set=memoryServers.replicas=3")
    return kept != len(KEYS), f"{kept} of {len(KEYS)} keys were kept"


rig.main(case)
