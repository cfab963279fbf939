# Breaking mass expiry, narrow homes, small first tables and placeholders

Date: 2027-01-10

Four changes of one day were tried on real processes, by someone who had not written them. All runs had development builds on four cores of a very busy host, so they say nothing of speed.
None gave a wrong answer. One showed that [mass expiry](../design/tables/mass-expiry.md) had made a wrong clock far more costly.

## A brief step of all clocks ended every key

A million keys had an hour left. The clocks of all nodes and coordinators then went two hours ahead, for 0.2 s.

| Build | Keys left, in two runs |
|---|---|
| 0.5.0 | 848,804 and 862,341 |
| With mass expiry | 0 and 0 |
| With the fix | 948,490 and 932,168 |

No promise covers such clocks. But the pace of deletes used to bound the harm, and one raise of the time that has passed now doomed all keys within milliseconds. Their deletes went on after the correction, and writes with an expiry were refused meanwhile.

| Option | Verdict |
|---|---|
| Take the time back after a correction | It brings back keys that readers have called expired. |
| Let the raised time follow a step at a bounded rate | After a right step of a day, it would lag for days. |
| **No raise for ten minutes after a step of over a second** | Chosen. Lookups wait for deletes meanwhile, as in 0.5.0. A steward deletes 150 million keys in that time, so a longer wait would save none. |

A node that joins after the step has not seen it, and may raise the time. So may a steward with no room for a delete, as in 0.5.0.
The test is `a_brief_step_of_all_clocks_does_not_end_every_key` in the simulator.

## What held

| Change | What was done | What was checked |
|---|---|---|
| Mass expiry | Every 2 s up to 40,000 keys expired together. Beside them 240 strings, small hashes and patched hashes each got one `PERSIST`, `PEXPIRE`, `INCR`, `KEEPTTL`, `HS.SPEND` or the like around its deadline, while four nodes read them. At the deadline a node was killed, paused or drained, a server paused, coordinators restarted, or one clock or all stepped and went back. | Five runs had 132 faults and 21 million reads, of which 122,000 were answered by the final time. In two, readers were forced to detach. No key came back, and none that was made to last was ever absent. None went early, except while all clocks were ahead. |
| The same, with a ledger | All servers were killed 60 ms after 120,000 keys and 500 fields had expired. Readers had seen keys absent, and the feed had only 9,390 `expire` lines. | A restore brought none back, and gave all 1,200 keys that had been made to last. |
| The same, just after a wrong time was raised and corrected | Nine kinds of command set an expiry of a minute. | 36 got `TRYAGAIN`, and all 4,929 others were read back. |
| Narrow homes | Tables grew tenfold and shrank, twice, with a kill or a pause every 5 s. The four pools were new or written by 0.5.0, roomy or filled until puts were refused. One had 4,367 wipes and flips in a server's tables. | 551 scans missed none of 30,000 lasting keys, and no read was wrong. |
| Small first tables | Five clusters with about 370 MiB of tables for each steward took puts and scans from their first second, over links of 60 MB/s. Within 5 s a node was killed or drained, a server was killed or paused, or those and all coordinators went at once. A sixth had no fault, and a seventh loaded 6M keys into 16,384 shards. | Every acknowledged key was read back, and no scan missed one. |
| Placeholders | All tables of one of two servers were zeroed under writes, by turns, 24 times. A node was killed, paused or drained meanwhile, and in 20 cases placeholders were then in the tables. Shards were owned in one run and pooled in the other. | Each time all cells were sound within 2 s, and no read was old. |

One run reported 14,526 keys' returns, and the script was at fault. With all clocks ahead, its own `HINCRBY` had made an expired field anew, which `HGET` told from the old one and `EXISTS` could not.

The altered tests of mends, write-backs, replays, the reader and the index are as strict as before.

## Smaller things that remain

- While drafts fill narrow links, live puts are slow: about 1,000 a second from two pipelines for the first 10 s, against 40,000 afterwards. A few get `TRYAGAIN`.
- If the expected tables take nearly all of a pool, the small ones take the rest. With 90%, puts got `TRYAGAIN` or `OOM` for the first 5 s.
- A draft on a server that is lost is given up, and its shard then grows step by step.
- After a wrong time was raised, writes with an expiry were refused for up to 4.7 s beyond the correction.
- With one steward's clock 10 ms behind, 6 reads found keys with lives of 1 to 20 ms gone early, by up to 8.6 ms. On this host the coordinators probably could not show so small an error. With 2 ms or 200 ms, none did.
