#!/usr/bin/env python3
"""Shows where the time of a benchmark on one machine goes. See docs/benchmark.md.

time_shares.py record FOLDER hotshard bench auction FLAG...
time_shares.py report FOLDER
"""

import json
import math
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from threading import Thread
from typing import Any

TICK = 0.1
# The report sums over the bidders. Each one's own part is read off its socket to the
# benchmark's driver, which is idle during a run and is the only process that is traced.
STRACE = "strace -ff -b execve -ttt -T -s 1000000 -e trace=recvfrom,sendto -o"
CALL = re.compile(r'([\d.]+) (recvfrom|sendto)\((\d+), "(.*)", .* = \d+ <([\d.]+)>$')
PERF = "perf record -q -e cpu-clock -F 49 -k realtime -g --kernel-callchains"
# A sample in the kernel belongs to the first of these that matches its stack.
KERNEL = {
    "sending": "sendmsg|sendmmsg|sendto|sock_write_iter|net_rx_action",
    "receiving": "recvmsg|recvmmsg|recvfrom|sock_read_iter",
    "disk": "ext4|xfs|btrfs|fsync|blk_",
    "polling, sleeping and waking": "epoll|futex|nanosleep|eventfd|timerfd|poll|sched",
    "other kernel": "",
}


def read(path: str) -> str:
    """Empty if the thread has ended."""
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.read(16384).decode()
    return ""


def sample(processes: list[Any]) -> dict[str, Any]:
    now, threads = time.time(), {}
    cpus = re.findall(r"^cpu(\d+)(?: \d+){7} (\d+)", read("/proc/stat"), re.MULTILINE)
    for process in processes:
        with suppress(OSError, ValueError, IndexError):
            for tid in os.listdir(tasks := f"/proc/{process['pid']}/task"):
                ran, queued, _ = read(f"{tasks}/{tid}/schedstat").split()
                name, rest = read(f"{tasks}/{tid}/stat").split("(", 1)[1].rsplit(")", 1)
                stat = rest.split()
                state = read(f"{tasks}/{tid}/wchan") if stat[0] == "S" else stat[0]
                times = [int(ran) / 1e9, int(queued) / 1e9, *map(int, stat[11:13])]
                threads[tid] = [process["role"], process["index"], name, state, *times]
    steal = {cpu: int(it) / os.sysconf("SC_CLK_TCK") for cpu, it in cpus}
    return {"at": now, "steal": steal, "threads": threads}


def scrape(processes: list[Any], path: Path) -> None:
    """A memory server may poll as it waits, so CPU time can overstate its work."""
    with path.open("w", buffering=1) as log:
        while True:
            for server in (it for it in processes if it["role"] == "memory-server"):
                with suppress(OSError, HTTPException, IndexError):
                    link = HTTPConnection(server["metrics"], timeout=1)
                    link.request("GET", "/metrics")
                    text = link.getresponse().read().decode()
                    busy = re.findall(r"\n\w+busy_nanos\S* (\S+)", text)[0]
                    print(server["index"], time.time(), float(busy) / 1e9, file=log)
            time.sleep(1)


def record(folder: Path, command: list[str]) -> int:
    (folder / "trace").mkdir(parents=True)
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    perf = subprocess.Popen([*PERF.split(), "-C", cpus, "-o", folder / "perf.data"])
    line = [*STRACE.split(), f"{folder}/trace/thread", *command]
    processes: list[Any] = []
    with open(folder / "report.json", "w") as out, open(folder / "samples", "w") as log:
        bench = subprocess.Popen([*line, "--json", f"--dir={folder}/logs"], stdout=out)
        try:
            while bench.poll() is None:
                time.sleep(TICK - time.time() % TICK)
                if processes:
                    print(json.dumps(sample(processes)), file=log)
                    continue
                with suppress(OSError, ValueError):
                    found = json.loads((folder / "logs/cluster.json").read_text())
                    for it in found["processes"]:
                        it["cpus"] = sorted(os.sched_getaffinity(it["pid"]))
                    processes = found["processes"]
                    (folder / "processes.json").write_text(json.dumps(processes))
                    Thread(
                        target=scrape, args=(processes, folder / "busy"), daemon=True
                    ).start()
        finally:
            perf.send_signal(signal.SIGINT)
            perf.wait()
    print(f"Sampling took {time.process_time():.1f} s of CPU time.", file=sys.stderr)
    return bench.returncode


def exchanges(folder: Path) -> list[list[tuple[float, Any]]]:
    """For each bidder, its hello and then orders and replies, with when each began."""
    calls = []
    for path in (folder / "trace").iterdir():
        for call in filter(None, map(CALL.match, path.read_text().splitlines())):
            at, name, socket, text, took = call.groups()
            calls.append((float(at) + float(took) * (name == "recvfrom"), socket, text))
    lines: dict[str, list[tuple[float, list[str]]]] = {}
    for moment, socket, text in sorted(calls):
        # Orders leave by another descriptor than replies come in by.
        if text.startswith(('{\\"Hello', '{\\"Prepare')):
            lines[socket] = [(moment, [])]
        if socket in lines and text:
            if lines[socket][-1][1][-1:] and lines[socket][-1][1][-1].endswith("\n"):
                lines[socket].append((moment, []))
            lines[socket][-1][1].append(text.encode().decode("unicode_escape"))
    bidders: dict[int, list[tuple[float, Any]]] = defaultdict(list)
    for each in lines.values():
        texts = [(at, "".join(parts)) for at, parts in each]
        whole = [(at, json.loads(text)) for at, text in texts if text.endswith("\n")]
        first = whole[0][1]
        index = first["Hello"] if "Hello" in first else first["Prepare"]["index"]
        bidders[index] += whole
    return [sorted(bidders[it], key=lambda line: line[0]) for it in sorted(bidders)]


def table(head: str, rows: Iterable[Sequence[Any]]) -> None:
    print(f"\n| {head} |\n|{'---|' * (head.count('|') + 1)}")
    for row in rows:
        cells = (f"{it:.2f}" if isinstance(it, float) else str(it) for it in row)
        print(f"| {' | '.join(cells)} |")


def spread(values: Iterable[float]) -> list[float]:
    """The value that half, 90% and all of them are within."""
    ranked = sorted(values)
    return [ranked[math.ceil(len(ranked) * share) - 1] for share in (0.5, 0.9, 1)]


def quantile(ticks: Iterable[Any], share: float, kind: str = "auctions") -> float:
    counts: Counter[int] = Counter()
    for tick in ticks:
        counts.update(dict(tick[kind]))
    left = math.ceil(counts.total() * share)
    for micros in sorted(counts):
        if (left := left - counts[micros]) <= 0:
            return micros / 1e3
    return 0.0


def correlation(xs: Sequence[float], ys: Sequence[float]) -> float:
    with suppress(statistics.StatisticsError):
        return statistics.correlation(xs, ys)
    return math.nan


class Recording:
    def __init__(self, folder: Path) -> None:
        self.samples = list(map(json.loads, (folder / "samples").open()))
        self.processes = json.loads((folder / "processes.json").read_text())
        self.busy = [list(map(float, it.split())) for it in (folder / "busy").open()]
        roles = {str(it["pid"]): it["role"] for it in self.processes}
        script = [
            "perf",
            "script",
            "-F",
            "pid,time,ip,sym",
            "-i",
            f"{folder}/perf.data",
        ]
        text = subprocess.run(
            script, capture_output=True, text=True, check=False
        ).stdout
        self.stacks = []
        for pid, at, stack in re.findall(r"(\d+) +([\d.]+): *\n((?:\t.*\n)*)", text):
            kind = next(it for it in KERNEL if re.search(KERNEL[it], stack))
            role = roles.get(pid, "idle" if pid == "0" else "other")
            self.stacks.append((float(at), role, kind if stack else "user"))

    def between(self, start: float, end: float) -> list[Any]:
        """From the sample nearest to `start` to a later one, the nearest to `end`."""
        times = [it["at"] for it in self.samples]
        first = min(range(len(times) - 1), key=lambda it: abs(times[it] - start))
        last = min(range(first + 1, len(times)), key=lambda it: abs(times[it] - end))
        return self.samples[first : last + 1]

    def cores(self, start: float, end: float) -> dict[str, Any]:
        """The cores that each CPU lost to the host, and each thread used or waited for."""
        first, *_, last = self.between(start, end)
        span = last["at"] - first["at"]
        steal = {
            int(c): (s - first["steal"][c]) / span for c, s in last["steal"].items()
        }
        threads = []
        for tid, now in last["threads"].items():
            old = first["threads"].get(tid, [0] * 8)
            ran, queued, user, kernel = (a - b for a, b in zip(now[4:], old[4:]))
            user = ran * user / (user + kernel) if user else 0.0
            threads.append((*now[:3], user / span, (ran - user) / span, queued / span))
        return {"steal": steal, "threads": threads}

    def shares(self, start: float, end: float) -> None:
        # Generators' threads end with the run.
        cores, rows = self.cores(start, end := end - 2 * TICK), []
        states: dict[Any, Counter[str]] = defaultdict(Counter)
        for each in self.between(start, end):
            for role, _, name, state, *_ in each["threads"].values():
                states[role, name][state] += 1
        for (role, name), seen in sorted(states.items()):
            own = [it[3:] for it in cores["threads"] if it[0] == role and it[2] == name]
            mean = [100 * statistics.mean(column) for column in zip(*own)]
            disk, asleep = 100 * seen["D"] / seen.total(), seen.total() - seen["R"]
            waits = [(it, n) for it, n in seen.most_common() if it not in ("R", "0")]
            where = ", ".join(f"{it} {n / asleep:.0%}" for it, n in waits[:3])
            if own:
                used = sum(it[0] + it[1] for it in own)
                rest = 100 - sum(mean) - disk
                rows.append([role, name, len(own), used, *mean, disk, rest, where])
        head = (
            "Role | Thread | Threads | Cores | User % | Kernel % | Waiting for a core %"
        )
        table(f"{head} | Disk or other D state % | Asleep % | Asleep in", rows)
        print(f"\nThe host took {sum(cores['steal'].values()):.2f} cores.")
        servers = defaultdict(list)
        for index, at, busy in self.busy:
            if start <= at <= end:
                servers[index].append((at, busy))
        spans = ((it[0], it[-1]) for it in servers.values() if len(it) > 1)
        if work := [100 * (new[1] - old[1]) / (new[0] - old[0]) for old, new in spans]:
            head = "% of the time | Half of the memory servers | 90% | The busiest"
            table(head, [["Reading, executing and sending", *spread(work)]])
        kinds: dict[str, Counter[str]] = defaultdict(Counter)
        for at, role, kind in self.stacks:
            kinds[role][kind] += start <= at < end
        names = ["user", *KERNEL]
        table(
            f"% of CPU time, by perf | Samples | {' | '.join(names)}",
            (
                [role, n.total(), *(100 * n[it] / n.total() for it in names)]
                for role, n in sorted(kinds.items())
                if n.total() and role != "idle"
            ),
        )


def show_run(recording: Recording, plan: Any, parts: list[Any]) -> None:
    zero = plan["unix_start"]["secs"] + plan["unix_start"]["nanos"] / 1e9
    first, last = plan["measured"]["start"], plan["measured"]["end"]
    start, end, limit = zero + first * TICK, zero + last * TICK, plan["limits"]
    ticks = [part["ticks"][first:last] for part in parts]
    everyone = [tick for own in ticks for tick in own]
    rows: list[list[Any]] = []
    for kind in ("auctions", "updates"):
        for share in (0.5, 0.99, 0.999):
            each = spread(quantile(own, share, kind) for own in ticks)
            rows.append(
                [f"{kind} p{share * 100:g}", quantile(everyone, share, kind), *each]
            )
    for shift in plan["shifts"]:
        after = [part["ticks"][shift : shift + 20] for part in parts]
        name = f"the shift at {(shift - first) * TICK:.0f} s"
        all_p99 = quantile((tick for own in after for tick in own), 0.99)
        each = spread(quantile(own, 0.99) for own in after)
        rows.append([f"p99 in the 2 s after {name}", all_p99, *each])
        calm = []
        for part in parts:
            late = [
                quantile([it], 0.99) > limit["auction_ms"]
                for it in part["ticks"][shift:last]
            ]
            good = (at for at in range(len(late) - 4) if not any(late[at : at + 5]))
            calm.append(next(good, math.inf) * TICK * 1e3)
        rows.append(
            [f"Until 500 ms within the limit began, from {name}", "", *spread(calm)]
        )
    table("ms | All requests | Half of the bidders | 90% | The last", rows)
    recording.shares(start, end)

    def counted(part: Any, name: str, since: int, until: int) -> int:
        samples = part["watched"]["samples"]
        return int(samples[until]["counters"][name] - samples[since]["counters"][name])

    def causes(
        since: int, until: int, cores: Any, who: Sequence[int]
    ) -> dict[str, Any]:
        def load(role: str, columns: slice) -> float:
            own = (it for it in cores["threads"] if it[0] == role)
            return float(
                sum(sum(it[columns]) for it in own if role != "node" or it[1] in who)
            )

        nodes = (it for it in recording.processes if it["role"] == "node")
        cpus = {cpu for it in nodes if it["index"] in who for cpu in it["cpus"]}
        found: dict[str, Any] = {
            f"{name}/s": round(
                sum(counted(parts[it], name, since, until) for it in who)
                / (until - since)
                / TICK
            )
            for name in ("writes_served", "lookups_served", "relocations", "hedges")
        }
        found["Cores used"] = load("node", slice(3, 5))
        found["Threads waiting for a core"] = load("node", slice(5, 6))
        if len(who) > 1:
            found["Servers' cores"] = load("memory-server", slice(3, 5))
            found["Servers waiting for a core"] = load("memory-server", slice(5, 6))
            cpus = set(cores["steal"])
        return found | {"Cores stolen": sum(cores["steal"][cpu] for cpu in cpus)}

    def rank(
        head: str, labels: list[Any], p99s: list[float], found: list[Any], most: int
    ) -> None:
        columns = [[it[name] for it in found] for name in found[0]]
        order = sorted(range(len(p99s)), key=lambda it: -p99s[it])[:most]
        rows = [[labels[it], p99s[it], *found[it].values()] for it in order]
        rows.append(["Median", *(spread(it)[0] for it in [p99s, *columns])])
        rows.append(
            ["Correlation with the p99", "", *(correlation(it, p99s) for it in columns)]
        )
        table(f"{head} | p99 | {' | '.join(found[0])}", rows)

    whole, bidders = recording.cores(start, end - 2 * TICK), range(len(parts))
    labels = [
        f"{it['index']} on {it['cpus']}"
        for it in recording.processes
        if it["role"] == "node"
    ]
    found = [causes(first, last, whole, [it]) for it in bidders]
    rank("Bidder", labels, [quantile(own, 0.99) for own in ticks], found, len(parts))
    steps = range(first, last - 2)
    p99s = [quantile((part["ticks"][at] for part in parts), 0.99) for at in steps]
    spans = (recording.cores(zero + at * TICK, zero + (at + 1) * TICK) for at in steps)
    found = [causes(at, at + 1, cores, bidders) for at, cores in zip(steps, spans)]
    rank("The worst 100 ms, at", [(at - first) * TICK for at in steps], p99s, found, 8)

    p99 = round(quantile(everyone, 0.99) * 1e3)
    slow = [
        [sum(n for us, n in it["auctions"] if us >= p99) for it in own] for own in ticks
    ]
    by_tick, by_bidder = list(map(sum, zip(*slow))), list(map(sum, slow))
    shifted = [
        n
        for at, n in enumerate(by_tick, first)
        if any(0 <= at - it < 20 for it in plan["shifts"])
    ]
    groups = {
        "The worst tenth of the bidders": (
            sorted(by_bidder)[-math.ceil(len(parts) / 10) :],
            by_bidder,
        ),
        "The worst tenth of the time": (
            sorted(by_tick)[-math.ceil(len(by_tick) / 10) :],
            by_tick,
        ),
        "The 2 s after shifts": (shifted, by_tick),
    }
    table(
        "Where | % of the slowest 1% of auctions | % if they were spread evenly",
        (
            [name, 100 * sum(some) / sum(of), 100 * len(some) / len(of)]
            for name, (some, of) in groups.items()
        ),
    )


def report(folder: Path) -> None:
    recording, bidders = Recording(folder), exchanges(folder)
    # A stage is one order and its reply, for every bidder.
    stages = list(zip(*(zip(own[1::2], own[2::2]) for own in bidders)))
    head, churn = "Seconds until | Half had finished | 90% | The last", []
    for stage in stages:
        start, order = min(it[0][0] for it in stage), stage[0][0][1]
        name = order if isinstance(order, str) else next(iter(order))
        if name == "Run":
            plan = order["Run"][0]
            start = plan["unix_start"]["secs"] + plan["unix_start"]["nanos"] / 1e9
            start += plan["measured"]["start"] * TICK
        ends = spread(reply[0] - start for _, reply in stage)
        if name == "Churn":
            churn.append(ends)
        elif name == "Prepare":
            table(head, [["Joining", *ends]])
        elif name == "Load":
            table(head, [["Loading", *ends]])
            recording.shares(start, start + ends[1] + 2 * TICK)
            cores = recording.cores(start, start + ends[1])["threads"]
            rows = []
            for index, (_, reply) in enumerate(stage):
                own = [it[3:] for it in cores if it[:2] == ("node", index)]
                rows.append([index, reply[0] - start, *map(sum, zip(*own))])
            rows.sort(key=lambda row: -row[1])
            table(
                "Bidder | Loaded in | User cores | Kernel | Threads waiting for a core",
                rows,
            )
        elif name == "Run":
            if churn:
                table(
                    head,
                    [
                        [
                            f"{len(churn)} rounds of overwriting, summed",
                            *map(sum, zip(*churn)),
                        ]
                    ],
                )
                churn = []
            print(f"\n## {plan['lookups_per_s'] / 1e6:g}M lookups a second")
            table(head, [["The run, until a bidder had reported", *ends]])
            show_run(recording, plan, [reply[1]["Ran"] for _, reply in stage])


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", folder, *command] if command:
            sys.exit(record(Path(folder), command))
        case ["report", folder]:
            report(Path(folder))
        case _:
            sys.exit(__doc__)
