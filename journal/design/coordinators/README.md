# Design: coordinators

These decisions are about the coordinators, their restarts and their replacement. The [bugs](../../bugs/coordinators/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [coordinator-disks](coordinator-disks.md) | 2027-01-05 | Why a coordinator does not trust its disk. Partly replaced by [coordinator-restarts](coordinator-restarts.md). |
| [coordinator-restarts](coordinator-restarts.md) | 2027-01-06 | How many others a restarted coordinator must hear from. Partly replaced by [restart-with-one-down](../../bugs/coordinators/restart-with-one-down.md). |
| [full-map](full-map.md) | 2027-01-05 | How real coordinators carry a map of the full size. |
| [rules-in-full](rules-in-full.md) | 2027-01-08 | The full rules for votes, stamps and takeovers in 0.4.0, with their limits. |
| [many-members-and-segments](many-members-and-segments.md) | 2027-01-08 | What grows with 400 nodes and 4 billion keys. |
| [work-follows-change](work-follows-change.md) | 2027-01-10 | Why a wide cluster never formed, and what the leader spends on 65,536 shards, 200 servers and 400 members. |
| [two-hundred-servers](two-hundred-servers.md) | 2027-01-10 | What real coordinators spend on 200 servers and 200,000 segments, and what a crowd of 400 members does. |
| [decisions-in-the-log](decisions-in-the-log.md) | 2027-01-10 | Why the log holds changed rows and no commands, and how coordinators compare their states. |
| [crowds-and-idle-costs](crowds-and-idle-costs.md) | 2027-01-10 | Why the rehearsal evicted live members, and where three coordinators spend half a core. |
