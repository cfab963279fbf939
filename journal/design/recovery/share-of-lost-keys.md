# How many keys two lost servers take

Date: 2027-01-06

**The question.** The loss of two of three memory servers and one of four nodes cost 29% of the keys in one check and 74% in another. We had expected about 55%,
from a third of the tables and a third of the records. Is more reported lost than really is?

| 30,000 keys | What died | Share that answered `DATALOSS`, in each run |
|---|---|---|
| Of 10 kB | Two servers | 31, 33, 34, 34 and 36% |
| Of 10 kB | Two servers and a node | 48, 48, 48, 49, 50, 50, 51 and 53% |
| Of 5 bytes, as in the checks | Two servers and a node | 25, 26, 49, 50, 50, 50, 52 and 72% |

The first row is just the third of the records that lay on both servers. Lost tables cost nothing there, since live stewards rebuild them from memory.

The spread comes from the small data. Each steward's records then fit in one segment, which is lost whole or not at all, so the share moves in quarters.

The dead node's quarter is always lost, although some of its records and tables survive. It had an open segment on each pair of servers, so one of those is gone.
That one may have held an acknowledged write of any of its keys that had not reached the tables, and nothing that is left can tell. Answering from the surviving
tables could give an old value, so we changed nothing. A node that told the coordinators before it first used a segment would lose less when the lost one was only a spare,
but its writes would then wait for a commit just when a server is slow.
