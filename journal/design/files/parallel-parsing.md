# Toward two million keys a second

Date: 2027-01-08

One `load` stored about 1M keys a second into an idle cluster. All figures are for a CSV file of 6M rows of about 115 bytes, with the check, and are one run each.

## A wrong guess: too few streams

On 8 cores of a busy VM, a key took 1.2 µs in the streams' own threads and 1.8 in their nodes. So we raised the most streams from four to eight. A stream also holds fewer rows, and no longer reads a plain row again when its write ends.
The loader's CPU time fell from 26.3 s to 21.2. But on an idle VM with 32 cores, 10 nodes and 3 servers, loads in a row with 8, 4 and 12 streams gave 1.29M, 1.74M and 1.57M.

The limit was the one thread that read the file. It took 480 ns a row, and no function had a tenth of that.

## Parsing in parts

| Option | Why not, or why |
|---|---|
| Make the checks of a row cheaper | The profile is flat. |
| Read, parse and deal on a thread each | Parsing is three quarters of the time. |
| **Parse the parts that the check has cut** | The check has shown that each begins with a row, and can count its lines. |

Parts are now about 512 KiB. Four threads take them in turn, and one gives out their rows in the file's order. So a key's last row still wins, and notes name the same lines.
With so many cuts, one often falls inside a quoted field. A part that fails is therefore tried again with up to three more.

The thread that gives out the rows takes about 100 ns for each. On the 8 cores the rate went from 0.72M to 0.90M, with its three stewards about 80% busy in both.
**2M a second was not shown**, since this version was not run on 32 cores. Compressed files, Parquet, dumps, pipes and `--no-check` were still read by one thread.

## Later: folders

A folder of 16 gzip parts was parsed at 0.8M rows a second with no cluster at all, and that is what a warehouse writes.

| Option | Why not, or why |
|---|---|
| Deal the rows of several files as they come | A key's last row would no longer win. |
| Have the check prove that no key is in two files | It takes memory for every key. |
| **Begin the next files on threads, and give their rows out in order** | Rows, notes and faults are those of reading in order. |

Each of up to 8 threads may be 32 MiB ahead. So a part of much over 100,000 rows gains little more than a second thread.
The check and plain text also got twice the threads. [The figures](../../measurements/operations-and-load.md) are from 32 cores.

We also read 136 variants of three small files, as spreadsheets and other programs would save them. None was misread or crashed, and each refusal named its cause. Text is stored as it is, with no Unicode normalization.
