# A write that TCP sent again after a freeze applied seconds late

Date: 2027-01-10

Found by an independent test of the fixes for frozen nodes.

## How it showed

A node was frozen with its clocks for 4 s, and the packets to its Redis port were dropped meanwhile, as a frozen machine's are. The clients' kernels sent them again 2.6 s after the thaw.
All 8 `SET`s then applied, 6.6 s after they were sent, and undid 8 spends. The clients were still waiting, so the history was linearizable. A suspend did the same.

## The cause

The port held a pause only against connections that had bytes as it woke. The earlier cases stopped only the process, so its kernel had taken them all.

## The fix

TCP doubles its wait after each loss, so lost bytes come within about the halt's length again, and within 120 s. After a freeze or a suspend of over 1.15 s, the port marks every open TCP connection for that time plus 1 s (`crates/redis/src/backlog.rs`).
The first bytes that arrive in it are treated like a full socket after a short pause. Reads go on, and writes get `TRYAGAIN` until the client has been silent for 1 s. A suspend is the time that the boot clock has gained on the monotonic one.

## Two faults of the first fix

An independent test of a984778c found both.

- **The refusal had no end for a client that kept reading.** Its first write, 20 s after a halt of 2 s, got `TRYAGAIN`, and a multiplexed client was disconnected. With no write so far, an empty socket now ends it once the marked time is over.
- **After a suspend, a `PING` that already lay in the socket used up the mark**, and the `SET` behind it applied. Bytes that are unread at the end of a suspend now leave the mark in place.

Their tests are `a_client_that_keeps_reading_may_write_once_nothing_can_be_sent_again` and `bytes_from_before_a_suspend_do_not_pass_for_those_that_are_sent_again`.

## What lost

| Option | Verdict |
|---|---|
| Close every older connection | Not built. A client with a write under way would be left in doubt, and readers would be cut off for nothing. |
| Refuse only the first bytes | Not built. The rest of a pipeline follows a round trip behind the segment that is sent again. |
| Do so after every long pause | Not built. A stopped process loses no packet, and each idle client's next write would be refused. |

## The tests

The case `write_is_resent_after_a_freeze` undid a spend after both a freeze and a suspend, and now undoes none. The finder's script held in 3 runs of 3.
`writes_that_are_sent_again_after_a_freeze_are_refused_but_reads_and_new_clients_go_on` failed 3 runs of 3 without the fix.

## The cost

After such a halt, an older connection that sends in that time has its first writes refused though they may be new, and their replies come 1 s late. A client that keeps sending through that second is disconnected.

## What is left

These are from the code, and have no test. In each the write is as late as one that the network delayed, which [the promises](../../../docs/promises.md) allow for a client that has no reply.

- If a virtual machine is paused and both its clocks then catch up, the port takes that for a stopped process.
- If bytes arrive just before a freeze, and the node finds the freeze before the port has had one turn, they use up the mark.
