"""Coordinator 1 is listed by a virtual address (DNAT, as a service address or a floating IP). A site with coordinators 1 and 2 and one node is cut off.
On the other side, 1 is replaced by a process with an empty folder behind the same address. Then the site reaches the pool again, and later the rest.

Right: the replacement waits, or the old one no longer counts; no read misses an acknowledged write. Control: the replacement has an address of its own.
"""

from collections import Counter

import rig
from coordinators import KEYS, each, flag, gauge, refused, served_after, spare, took
from rig import need, sleep


def case(control):
    c = rig.Cluster(nodes=2, shards=16).watch_links()
    a, b, z = c.coordinators
    c.list = f"{a.address},127.0.0.1:24251,{z.address}"
    for p in c.coordinators + c.nodes:
        flag(p, "--coordinators", c.list)
    c.nft("table ip vip { chain out { type nat hook output priority -100; tcp dport 24251 dnat to 127.0.0.1:24201; }; }")
    with c:
        n0, n1 = c.nodes
        need(not refused(n0, "first"), "cannot write")
        sleep(1)
        b2 = spare(c, 1, 24204, c.list)
        # The rig's cut misses replies whose port is translated back.
        c.nft("table inet site { chain out { type filter hook output priority 1; tcp sport 24201 ct mark { 24200, 24100 } drop; }; }")
        c.cut([a, b2, n0, *c.servers], [b, z, n1])
        sleep(2)
        if control:
            for p in (a, b2, n0):
                flag(p, "--coordinators", c.list.replace("24251", "24204"))
            a.kill()
            a.start()
            n0.kill()
            n0.start()
        else:
            c.nft("insert rule ip vip out meta skgid { 24200, 24204, 24100 } tcp dport 24251 dnat to 127.0.0.1:24204")
        b2.start()
        print("the near side serves", took(served_after(n0, 6), 6))
        c.nft(
            "delete element inet rig forth {%s}\ndelete element inet rig back {%s}\ndelete element inet rig datagrams {%s}"
            % ((",".join(f"{x.port} . {y.port}" for s in c.servers for p in (b, z, n1) for x, y in ((s, p), (p, s))),) * 3)
        )
        wrong, leaders, both = [], set(), 0
        for i in range(8):
            sleep(1)
            now_leading = [p.name for p in (a, b2, b, z) if gauge(p, "hotshard_coordinator_leading") or gauge(p, "hotshard_leading")]
            leaders.add(tuple(now_leading))
            acks = []
            for w, r in ((n0, n1), (n1, n0)):
                v = f"{w.name}-{i}"
                done = [k for k, x in zip(KEYS, each(w, "SET", v)) if not isinstance(x, Exception)]
                got = each(r, "GET", keys=done) if done else []
                bad = [(k, v, x) for k, x in zip(done, got) if not isinstance(x, Exception) and x != v.encode()]
                wrong += bad
                acks.append(len(done))
            both += all(acks)
            print(i, now_leading, "acknowledged", acks, "wrong", len(wrong))
            if wrong:
                break
        c.heal()
        c.nft("delete table inet site")
        sleep(5)
        print("after the heal:", [(p.name, p.alive()) for p in c.all], c.status().get("problems"))
        for n in c.nodes:
            print(n, dict(Counter(str(x)[:30] for x in each(n, "GET"))))
        return bool(wrong) or any(len(l) > 1 for l in leaders), f"leaders at once {leaders}; {len(wrong)} wrong reads {wrong[:2]}"


rig.main(case)
