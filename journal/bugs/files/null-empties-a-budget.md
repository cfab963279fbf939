# A missing value in a file replaced a live one

Date: 2027-01-08

Found by a tester who loaded files as Spark writes them.

## How it showed

A budget held 900. A CSV with the row `budget:2,` loaded with exit 0 and no note, and the budget was then empty text, which no spend can use.

We then rewrote four sample files in 165 ways in which people and programs save them, and read each with `--dry-run`. In a file of budgets, an empty cell, `NaN`, `inf`, `n/a` and `about 250000` were all taken without a word,
and so was `n/a` in a hash. An empty or null expiry made its key last for ever. Reading the code added two more. A hash that lacks a field drops the live one, and Spark's JSON leaves null members out.
And under the header `key,name,value,ttl_seconds`, the short row `a,500,60` stores 60.

## The cause

[The earlier rule](../../design/files/doubtful-rows.md) gave every doubt about a value at most a note, since `1.0` is a good feature and a bad budget. It knew eight spellings of a missing value, and the empty one was not among them.
The note was printed during the load, so it told of a loss and did not prevent it.

## The options

| Option | Why not, or where |
|---|---|
| More notes | The value is gone by then, and a nightly job reads only the exit code. |
| Skip missing values by default | A broken export would leave yesterday's budgets in place, with success. |
| Tell a quoted `""` or `"NULL"` from a bare one, as PostgreSQL does | Spark writes a null as `""` in some versions, and other exporters quote everything. |
| **Refuse the file** | Chosen for values that are missing. It needs no cluster, `--dry-run` shows it, and nothing changes. |
| Refuse the file for every doubt | The manual's own example has a blank expiry, features are often `1.0`, and hashes are often sparse. Users would pass the override always. |
| Store the value and keep the live expiry | A user who meant "for ever" would lose the key later. |
| Compare with the store in the check before the load | The nicest result, since nothing would change. But a pipe has no such pass, and a key can change between the two. |
| **Compare each doubtful row with its key as it is stored** | Chosen for the rest. A first load and a plain refresh succeed as before. |

## The fix

`files/missing.rs` knows the spellings. `--skip-missing` leaves such rows out and counts them. `--literal` declares one spelling real, so Namibia's `NA` can be loaded while `\N` in the same file is still caught.
A hash with a missing field is skipped whole, since storing the rest would drop the live field.

`files/gaps.rs` marks a row that is only doubtful. It goes out as a list that reads the key and stores the row only if the key is absent. If the key exists and would lose no expiry, counter or field, a plain put follows.
Otherwise the row is left out, and the load fails at its end with the first such line. Other rows and dumps go out as the plain puts that they were.

No list of spellings is complete, so the check before the load also learns what the file's rows have: an expiry, the names of fields, and which fields and families of keys hold counters. A row that differs is doubtful.
That catches `TBD` among budgets, and a member that an exporter left out, even in the first row.

Two things went wrong on the way. Our first version judged a value only by its own look, and the rewritten samples showed `about 250000` still passing, which led to learning the counters.
And an empty value that `--literal` had declared real was then held back as a spoilt counter, which the test on real processes caught.

## The cost

These are development builds on three cores of a busy host, with 500,000 rows, run in turn.

| Load | Compared with live keys | With `--overwrite` |
|---|---|---|
| Every row has a blank expiry, and every key is live | 3.39, 3.30, 3.38 s | 2.11, 2.10, 2.30 s |

A file that writes `-1` for no expiry does not pay that. Reading alone, by `--dry-run`, took these times.

| File | Before | After |
|---|---|---|
| CSV of budgets | 0.19, 0.14, 0.15 s | 0.19, 0.21, 0.17 s |
| JSON Lines of hashes with four fields | 0.67, 0.53, 0.67 s | 1.09, 0.90, 0.98 s |

So reading hashes takes half as long again. We did not profile it. Each field is now looked at three times, and its name is sought in two sets.
## What is left

- Text that is in no list, and that replaces other text, is stored. So is a word in a file that has no counter beside it.
- A member that no row of a file has is not missed. A pipe knows only the rows so far.
- A key can gain an expiry between the comparison and the put. The load then overwrites it, as it does any write that it races.
- A value whose accents are decomposed is stored as those bytes.

## The tests

`crates/cli/src/files/tests/missing.rs` tries 22 spellings in CSV, JSON strings and hash fields with each flag, and each kind of doubtful row against live keys that it does and does not harm.
Two tests in `crates/cli/tests/operations/transfer.rs` do the same on a real cluster.
