# Trying to break credit, grace, shared reads and the queue of victims

Date: 2027-01-10

This check, by none of their authors, took the changes to the protocol in 0.6.0. It read the rules, searched with the simulator, and recorded real clients amid faults. It found no wrong answer and no loss.
The runs were of 7e6df8a0, in a test build. Each cluster had four cores of a busy host, so they say nothing about high rates.

## What was read

The queue of victims, the thread that grants leases, grace, the rule for absent keys, shared reads, credit, the sessions without datagrams, and when circles are drawn. The judge's verdicts and the TCP options were only run.

## The runs

| Run | What it was | Result |
|---|---|---|
| Simulator | 1,700 new seeds with mixes of noise, freezes, damage, scarcity, racks, slow parts, campaigns and a ledger. 4,000 more had the theme `copies`, with campaigns and freezes. | Four refused a put with no fault to explain it. |
| Shared reads | The faults of `chaos` on 24 keys that all nodes read and overwrite. Their values had 9,000 bytes, or 700 bytes on a noisy network. | 5 runs held. |
| Cleaning | The same faults on a noisy network, with 100 MB of values in a pool of 512 MiB. | 3 runs held. |
| A narrow link | The same faults, with one node's link at 50 Mbit/s. | 1 run held. |
| Grace | Two memory servers pause for 330 ms, which earns every node the longest grace. Then an owner fails. | 11 runs of three failures held. |

The nine runs under `chaos` had 10 million operations, and their timing was not judged.

**The four refusals** came in the first fill of a single shard, where credit took a caller's closed loop for overload. That is fixed in 49b29923, and all four seeds pass.

**No built-in scenario rewrites a few large values that many clients read.** Their hot keys are too short for a shared read, so only the runs above had that amid faults.

## What grace costs

It doubles the time of a failover after a silent failure. The 2 s held, with no `UNKNOWN`.

| After the lulls, the owner | Longest of three recoveries |
|---|---|
| is paused with a server and the leader, but with no lulls before | 0.59 s |
| is paused, alone or with a server and the leader | 1.17 s |
| is cut from the other nodes | 0.40 s |
| hears nothing, or is not heard | 1.20 s and 1.34 s |
| is paused, and the leader is killed or paused 1 s later | 1.38 s and 1.47 s |
| is cut from three or all of the four servers, with or without a pause of the leader | 1.52 to 1.58 s |
| is cut from all servers on a noisy network | 1.65 s |
