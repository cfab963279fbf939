"""A real API server and controllers, and a stand-in for the kubelet that runs each pod as one of a cluster's memory servers."""

import json
import os
import signal
import subprocess
import urllib.request

import rig

TOKEN = "only-for-this-test"
GRACE_SECONDS = 0.2
# A pod waits this long for its image, which stands for the long repair of a real pool.
PULL_SECONDS = 3


def kubectl(*words, **options):
    return subprocess.run(["kubectl", *words], capture_output=True, text=True, check=False, **options)


def start(c):
    """Needs etcd, kube-apiserver, kube-controller-manager and kubectl. The last then reaches this API server."""
    key, tokens = f"{c.folder}/accounts.key", f"{c.folder}/tokens"
    os.environ.update(KUBECONFIG=f"{c.folder}/kubeconfig", KUBECACHEDIR=f"{c.folder}/cache")
    subprocess.run(["openssl", "genrsa", "-out", key, "2048"], capture_output=True, check=True)
    with open(tokens, "w") as file:
        file.write(f"{TOKEN},admin,1,system:masters\n")
    kubectl("config", "set-cluster", "test", "--server=https://127.0.0.1:6443", "--insecure-skip-tls-verify")
    kubectl("config", "set-credentials", "admin", f"--token={TOKEN}")
    kubectl("config", "set-context", "test", "--cluster=test", "--user=admin")
    kubectl("config", "use-context", "test")

    def run(command):
        with open(f"{c.folder}/{command.split()[0]}.log", "w") as log:
            c.spawn(*command.split(), stdout=log, stderr=log, cwd=c.folder)

    run("etcd --unsafe-no-fsync")
    run(
        f"kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=certificates --token-auth-file={tokens}"
        f" --service-account-key-file={key} --service-account-signing-key-file={key} --service-account-issuer=test"
        " --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --endpoint-reconciler-type=none"
        " --disable-admission-plugins=ServiceAccount"
    )
    rig.need(rig.wait(lambda: kubectl("get", "namespace", "default").returncode == 0, 180, 0.5), "no API server")
    run(
        f"kube-controller-manager --kubeconfig={os.environ['KUBECONFIG']} --controllers=statefulset,disruption"
        " --leader-elect=false --secure-port=0"
    )


def is_ready(server):
    try:
        return urllib.request.urlopen(f"http://{server.metrics}/ready", timeout=2).status == 200
    except OSError:
        return False


class Kubelet:
    """A pod whose image is `broken` runs and never serves. The grace period is far shorter than a drain."""

    def __init__(self, c):
        self.c, self.images, self.made = c, {}, {}
        # The pods that were stopped while another server was away, or data had a single copy.
        self.unsafe = []

    def step(self):
        listing = kubectl("get", "pods", "-o", "json")
        for pod in json.loads(listing.stdout)["items"] if listing.returncode == 0 else []:
            name, uid = pod["metadata"]["name"], pod["metadata"]["uid"]
            server = self.c.servers[int(name.rpartition("-")[2])]
            if "deletionTimestamp" in pod["metadata"]:
                self.stop(name, server)
                continue
            self.images[name] = pod["spec"]["containers"][0]["image"]
            age = rig.now() - self.made.setdefault(uid, rig.now())
            if age >= PULL_SECONDS and self.images[name] != "broken" and not server.alive():
                server.start()
            status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready(server))}]}
            if status["conditions"] != [{key: it[key] for key in ("type", "status")} for it in pod["status"].get("conditions", [])]:
                kubectl("patch", "pod", name, "--subresource=status", "--type=merge", "-p", json.dumps({"status": status}))

    def stop(self, name, server):
        is_another_away = not all(it.alive() for it in self.c.servers)
        if server.alive() and (is_another_away or self.c.wait(lambda _: True, 60)["under_replicated"]):
            self.unsafe.append(name)
        server.signal(signal.SIGTERM)
        rig.sleep(GRACE_SECONDS)
        server.kill()
        kubectl("delete", "pod", name, "--grace-period=0", "--force", "--wait=false")

    def run_until(self, holds, what):
        rig.need(rig.wait(lambda: self.step() or holds(), 240, 0.2), what)
