# What a load refuses, what it notes, and how it counts

> Partly replaced by [null-empties-a-budget](../../bugs/files/null-empties-a-budget.md). Missing and doubtful values no longer get only a note.

Date: 2027-01-06

`hotshard load` ended with success on files that it had misread:

| File | What was stored |
|---|---|
| An expiry in microseconds | A key that lives for 56,957 years |
| Three ids that a spreadsheet saved as `4.20001E+15` | One key, under "Loaded 3 keys" |
| JSON Lines from a pipe, with the `--no-header` that the first message suggested | The key `{"key": "a"` |
| Two CSV files joined with `cat` | The key `key`, and after a header in another order, keys and values swapped |

Each is well formed, so no stricter parser finds it.

## Refuse or note

A row is refused when nobody could use it as it stands: its key is a rounded number, a formula or a
placeholder such as `#N/A`, its expiry is in another unit, or it lies under a header unlike the first.
`--as-written` turns off the refusals that rest on a guess. A row that may be meant gets a note, one
for each kind. All doubts about values are of that sort, since `2.5E+11` and `1.0` are good features
and bad budgets.

Three ideas were dropped before they were built.

- Taking up the columns of a second header. A row with the words `value` and `key` would then swap the
  rest of the file.
- Knowing JSON Lines by a leading `{`. Redis users begin keys with one, so it takes `{"`.
- Refusing any key that ends like `4E+15`. About two in a million base64 keys do, so the number must be
  the whole key or follow a colon.

We rewrote the sample files in 84 ways in which people and programs save them. Only one changed what
was stored without a word, and still does: a value with its accents decomposed is stored as those bytes.
A two-column file of budgets showed a kind that the samples hid. `250 000` and `250000.0` load, and then
cannot be spent, so they get a note.

## Counting keys

| Way | For | Against |
|---|---|---|
| Count the puts that found no key | No memory | A second load of one file stores "0 keys" |
| Sort hashes on disk | Exact | 32 GB of temporary files for 4 billion keys |
| A cardinality sketch | A few KB | An error of 1% shows repeats in a file that has none |
| A set of hashes that becomes a sample | Exact to 28M keys in about 300 MB; no repeats stays no repeats | Says "about" past that |

The last was built. Each stream counts its own keys, which keeps the cache misses off the thread that
reads the file.

A dry run counts on its one thread. For 1.5M rows it took 0.58, 0.62 and 0.75 s in a development build,
against 0.13, 0.13 and 0.18 s in the release build from before. In its profile the set was about half,
and the new checks of each row under a tenth. Whole loads on the same crowded host, with the same two
kinds of build, ran at 0.43M to 0.55M keys a second against 0.44M to 0.64M before.
