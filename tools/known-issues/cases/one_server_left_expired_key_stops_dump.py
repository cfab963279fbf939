"""Two memory servers, no load. One dies, and then one key's time passes. GET of that key is TRYAGAIN instead of nil, and no scan or dump
can get past it. TTL of any key fails too. --control: that key has no expiry."""

import redis

import rig


def attempt(call):
    try:
        return f"ok({call()})"
    except redis.ResponseError as error:
        return type(error).__name__ if "TryAgain" in type(error).__name__ else str(error)[:8]


def case(control):
    with rig.Cluster(nodes=3, servers=2) as c:
        r = c.nodes[0].redis()
        r.mset({f"budget:{i}": i for i in range(1000)})
        r.set("cap", 1, **({} if control else {"ex": 3}))
        rig.sleep(0.5)
        c.servers[1].kill()
        rig.sleep(6)
        get, scan = attempt(lambda: r.get("cap")), attempt(lambda: len(list(r.scan_iter(count=1000))))
        dump = c.admin("dump", f"{c.folder}/x.dump", "--prefix", "budget:", timeout=20).returncode
        return (
            not (get.startswith("ok") and scan.startswith("ok")) or dump != 0,
            f"GET cap {get}, GET budget:1 {attempt(lambda: r.get('budget:1'))}, TTL budget:1 {attempt(lambda: r.ttl('budget:1'))}, SCAN {scan}, dump --prefix budget: exit {dump} (None: no end in 20 s)",
        )


rig.main(case)
