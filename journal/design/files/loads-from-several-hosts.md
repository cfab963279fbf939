# Loading a dump from several hosts

Date: 2027-01-10

## The problem

One host loads about a million keys a second at best, and a site has 4 billion. `dump --part` already ran on several hosts. But a load of one part only noted that others were missing,
and nothing said whether all had arrived, in this cluster, and with no loss of data in between.

## The options

| Where the verdict comes from | Verdict |
|---|---|
| Keys that each loader leaves in the store | They would show in scans and in the next dump. |
| A row in the map | It changes a stored format, for something that happens once in a cluster's life. |
| Loaders that wait for one another | One that fails holds all up, and a part cannot be run again alone. |
| **A receipt in a file** | Chosen. It needs no shared folder while the loads run. |

A receipt has the labels of the parts, and the era of the cluster that took them. A cluster's era changes with any loss, so `load --verify` needs only to find all parts among the receipts of the present era.

We also weighed `load --part I/N` for any input, with each host keeping the keys of its hash. Every host would read everything twice, and a pipe of one part would silently lose most of its rows. It was left out.
`restore` needed nothing: ledgers have parts already, and `status` names the keys that still wait.

## The figures

A dump of 8M keys of 376 bytes, in four parts, went into 8 nodes and 4 servers on 12 cores. Each host was one further core. The times include the check and the verdict, in the tests' build.

| Hosts | Seconds, in two runs | Keys a second for each core |
|---|---|---|
| 1 | 23.3, 21.3 | 340,000 to 380,000 |
| 2 | 11.6, 12.7 | 310,000 to 340,000 |
| 4 | 6.4, 6.5 | 310,000 |

By arithmetic, 4 billion keys in half an hour take eight such cores, disks that give 1.7 GB/s between them, and a cluster that takes 2.2M puts a second. That was not run.
A stream keeps about 2,700 such rows under way, so where a put takes 50 ms it gives only 55,000 a second, and 40 streams are needed.
