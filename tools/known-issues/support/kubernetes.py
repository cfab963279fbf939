"""A real API server and controllers, and a stand-in for the scheduler and the kubelet that runs each pod's command as a process."""

import base64
import json
import os
import re
import signal
import subprocess
import urllib.request

import rig

TOKEN = "only-for-this-test"
# A memory server gets far less time to stop than its drain takes.
GRACE_SECONDS = {"memory-server": 0.2}
# It waits this long for its image, which stands for the long repair of a real pool.
PULL_SECONDS = {"memory-server": 3}


def kubectl(*words, **options):
    return subprocess.run(["kubectl", *words], capture_output=True, text=True, check=False, **options)


def shell(line):
    subprocess.run(line, shell=True, check=True)


def start(c):
    """Needs etcd, kube-apiserver, kube-controller-manager and kubectl. The last, and helm, then reach this API server."""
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
        " --disable-admission-plugins=ServiceAccount --authorization-mode=RBAC"
    )
    rig.need(rig.wait(lambda: kubectl("get", "namespace", "default").returncode == 0, 180, 0.5), "no API server")
    run(
        f"kube-controller-manager --kubeconfig={os.environ['KUBECONFIG']} --controllers=statefulset,disruption,deployment,replicaset"
        " --leader-elect=false --secure-port=0"
    )


class Pod:
    """One whose image is `broken` runs and never serves. A process that ends is not started again."""

    def __init__(self, pod):
        self.metadata, self.spec, self.container = pod["metadata"], pod["spec"], pod["spec"]["containers"][0]
        self.name, self.role = self.metadata["name"], self.container["name"]
        self.due = rig.now() + PULL_SECONDS.get(self.role, 0)
        self.child, self.host, self.is_ready, self.ends = None, None, None, None

    def is_running(self):
        return self.child is not None and self.child.poll() is None

    def probe(self):
        probe = self.container.get("readinessProbe", {}).get("httpGet")
        try:
            url = probe and f"http://{self.host}:{probe['port']}{probe['path']}"
            return self.is_running() and (not url or urllib.request.urlopen(url, timeout=2).status == 200)
        except OSError:
            return False


class Kubelet:
    """Gives each pod of a StatefulSet a network namespace and a name. Volumes are folders, whose paths it puts into the flags."""

    def __init__(self, c):
        self.c, self.pods, self.hosts = c, {}, {}
        # The pods that were stopped while another of their role was away, or memory servers while data had a single copy.
        self.unsafe = []
        # The rig's mounts are its own.
        shell(f"mount -t tmpfs none /run && cp /etc/hosts {c.folder}/hosts && mount --bind {c.folder}/hosts /etc/hosts")
        shell("ip link add pods type bridge && ip address add 10.77.0.1/24 dev pods && ip link set pods up")

    def of(self, role):
        return [pod for pod in self.pods.values() if pod.role == role]

    def step(self):
        listing = kubectl("get", "pods", "-o", "json")
        for item in json.loads(listing.stdout)["items"] if listing.returncode == 0 else []:
            # One that is gone stays listed until its successor takes its name.
            pod = self.pods.get(item["metadata"]["name"])
            if pod is None or pod.metadata["uid"] != item["metadata"]["uid"]:
                pod = self.pods[item["metadata"]["name"]] = Pod(item)
            if "nodeName" not in item["spec"]:
                binding = {"apiVersion": "v1", "kind": "Binding", "metadata": {"name": pod.name}, "target": {"name": "host"}}
                kubectl("create", "-f", "-", input=json.dumps(binding))
            elif "deletionTimestamp" in item["metadata"]:
                self.stop(pod)
            else:
                if pod.child is None and rig.now() >= pod.due and pod.container["image"] != "broken":
                    self.run(pod)
                if (is_ready := pod.probe()) != pod.is_ready:
                    pod.is_ready, status = is_ready, {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}]}
                    kubectl("patch", "pod", pod.name, "--subresource=status", "--type=merge", "-p", json.dumps({"status": status}))

    def host(self, pod):
        if pod.name not in self.hosts:
            n, name = len(self.hosts) + 2, pod.name
            self.hosts[name] = f"10.77.0.{n}"
            shell(f"ip netns add {name} && ip link add pod{n} master pods up type veth peer eth0 netns {name}")
            shell(f"ip -n {name} address add 10.77.0.{n}/24 dev eth0 && ip -n {name} link set eth0 up && ip -n {name} link set lo up")
            shell(f"echo 10.77.0.{n} {name}.{pod.spec['subdomain']}.default.svc >>/etc/hosts")
        return self.hosts[pod.name]

    def run(self, pod):
        env = {}
        for it in pod.container.get("env", []):
            env[it["name"]] = it.get("value") or pod.metadata["labels"][it["valueFrom"]["fieldRef"]["fieldPath"].split("'")[1]]
        words = pod.container["command"] + pod.container["args"]
        words = [re.sub(r"\$\$|\$\((\w+)\)", lambda it: env.get(it[1], it[0]) if it[1] else "$", word) for word in words]
        for mount in pod.container.get("volumeMounts", []):
            folder = self.volume(pod, next(it for it in pod.spec["volumes"] if it["name"] == mount["name"]))
            words = [word.replace(mount["mountPath"], folder) for word in words]
        if "subdomain" in pod.spec:
            pod.host, words = self.host(pod), ["ip", "netns", "exec", pod.name, *words]
        else:
            account = "/run/secrets/kubernetes.io/serviceaccount"
            shell(f"mkdir -p {account} && cp {self.c.folder}/certificates/apiserver.crt {account}/ca.crt")
            shell(f"echo default >{account}/namespace && kubectl create token {pod.spec['serviceAccountName']} >{account}/new")
            os.rename(f"{account}/new", f"{account}/token")
            env.update(KUBERNETES_SERVICE_HOST="127.0.0.1", KUBERNETES_SERVICE_PORT="6443")
        env["PATH"] = f"{os.path.dirname(rig.HOTSHARD)}:{os.environ['PATH']}"
        with open(f"{self.c.folder}/{pod.name}.log", "a") as log:
            pod.child = self.c.spawn(*words, stdout=log, stderr=log, env=env)

    def volume(self, pod, volume):
        folder = f"{self.c.folder}/{pod.name}-{volume['name']}"
        os.makedirs(folder, exist_ok=True)
        if "secret" in volume:
            for key, value in json.loads(kubectl("get", "secret", volume["secret"]["secretName"], "-o", "json").stdout)["data"].items():
                with open(f"{folder}/{key}", "wb") as file:
                    file.write(base64.b64decode(value))
        return folder

    def stop(self, pod):
        if pod.ends is None and pod.is_running():
            others = [it for it in self.of(pod.role) if it is not pod]
            is_another_away = pod.host and not all(it.is_running() and it.ends is None for it in others)
            if is_another_away or pod.role == "memory-server" and self.c.wait(lambda _: True, 60)["under_replicated"]:
                self.unsafe.append(pod.name)
            pod.ends = rig.now() + GRACE_SECONDS.get(pod.role, pod.spec["terminationGracePeriodSeconds"])
            pod.child.send_signal(signal.SIGTERM)
            rig.sleep(0.2)
        if pod.is_running() and rig.now() >= pod.ends:
            pod.child.kill()
            pod.child.wait()
        if not pod.is_running():
            kubectl("delete", "pod", pod.name, "--grace-period=0", "--force", "--wait=false")
            pod.is_ready = False

    def run_until(self, holds, what):
        rig.need(rig.wait(lambda: self.step() or holds(), 240, 0.2), what)
