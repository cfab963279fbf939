# Breaking the patient windows, the cutoff's lag and the driving Redis port

Date: 2027-01-10

Someone who did not write [these changes](../design/overload/patience.md) read them, and ran the tests' build on a crowded machine. None of them gave a wrong answer.
The same check found [a write that was dated after its end](../bugs/clocks/write-dated-after-its-end.md), which is older.

## By reading

- **The inbox dates a write anew** by the same function as a key queue, and compares the stamp with the cutoff after that. The cutoff never falls, whichever lag it has. So no overdue write is logged.
- **A claim's lease** is stored before its key's first read. A key that begins again keeps the old one, and a claim without one never holds. A change of steward takes the claim back.

## On real processes

| Case | Result |
|---|---|
| Four runs of 25 s with servers of 20 MB/s, deep pipelines, and pauses of 0.1 to 2.3 s of a node, a server, both, or a node and all coordinators | About 3 million operations each, all linearizable. The longest took 1.82 s. |
| Five runs of 40 s with frozen processes and hosts, steps of wall clocks, and clocks 9% off | Every key had a valid order. A model of the ledger's feed that dates from 0.4.0 rejected 4 to 20 keys a run. All that it printed were hashes whose fields expire, and they were not judged. |
| 40 s of pipelines of 200 commands on each Redis port, beside 1,157 long commands and stalled readers | No error and no eviction. The longest pipeline took 45 ms. |
| The same with 18 pauses of up to 2.2 s. The added load of gets ended at its first error. | No wrong answer in 1.6 million increments. One whole pipeline took 5.4 s, and its own node may have been paused. |

Three further runs ended early or never formed a cluster. In the one that was examined, a memory server had stopped because its slow false clock went back, which a real one never does. `clocks.c` is mended.

## A double failure on full and noisy links

A node, a server and the leader die in an overload of servers that carry 20 MB/s. Other nodes' clients can then get `UNKNOWN`, which is a known issue.

| Where | With patience | Without |
|---|---|---|
| Real processes, round trips of 4 ms and 40 at p99 | 3 of 16 runs, with 1, 3 and 201 writes | 2 of 10, with 1 and 8, in a build from before that day's other changes |
| The simulator's cloud network | 2 of 12 seeds | The same 2, of 11 |
| The simulator's crowded network | 8 of 12 seeds. Two more ended on a late `TRYAGAIN`. | Not measured |

So patience is not the cause, though these few runs cannot show that it adds nothing. On the cloud network, both writes were made over half a second before the deaths, and probably had too little time left for a failover.
