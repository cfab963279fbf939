# A reserve that outlasts a server

Date: 2027-01-05

## The problem

A node and one of three memory servers were killed together, in a pool that was only 37% live. In about half of the runs, puts never came back. In
some the dead node's shards did not either. No answer was wrong. Neither the simulator nor the fault scenarios had shown it.

```sh
hotshard bench auction --nodes 10 --memory-servers 3 --keys 1M --rate 1M --duration 5 --kill-at 2 --ageing 1
```

## A wrong guess first

A trace of the stewards showed two with no segment to write to. The pool was down to the deep reserve, which only a recovery may use, and no round could end
without those two. So a4c266a lets cleaning use half of that reserve while a server is down. Twelve runs at a lower rate all recovered, and we
nearly called it fixed. Then the old build passed twelve of those too.

The change stays, since its test shows that such a deadlock is possible. But it was not the main cause.

## The cause

A trace of the leader showed 42 free pairs before the kill and none after it. The reserve assumed that a lost server takes a third of what is free. In
fact one server had no free block and the others over 40 each, which is 42 pairs with three servers and none with two. Each steward asks for a spare that avoids each server, those requests
came before the balance, and so nothing made up for victims being freed unevenly.

| Option | Verdict |
|---|---|
| Count only the space that survives the loss of any server | Not built. One small server would then decide the size of the pool, and a recovery could be refused room that exists. |
| Always put balance before what members ask | Not built. A recovery also names servers to avoid, and those are silent. |
| A server that is into its part of the reserve goes last, and members' wishes count only while three servers are not | Chosen, in 975df60. The price: for a while, a steward may have no spare that avoids a given server. |

| Build | Runs | Puts still stopped 3 s after the kill, or the run broke off |
|---|---|---|
| e62e1aa | 8 | 5 |
| a4c266a | 14 | 8 |
| 975df60 | 8 | 1, which had taken puts again in between |

In eight runs of 10 s on 975df60, puts were refused for 0.4 to 0.6 s after the kill, and in one of them again for 0.7 s as repair began. All eight ended fully repaired.
