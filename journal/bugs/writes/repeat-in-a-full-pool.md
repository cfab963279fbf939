# In a full pool, a repeated spend inside a transaction got `OOM`

Date: 2027-01-07

**Found by** reading the code, as a lead. It was not shown on real processes.

**How it showed.** A repeat by itself gets its first reply however full the pool is. The same repeat inside `MULTI` would be refused.

**Cause.** The exception for repeats looked only at a write's own id, and a list has none.

**Fix.** A list is refused only if one of its steps may store something and is no repeat. Our first version still marked the key as changed when a repeated step reported that it had applied,
so it would have needed room in the log. Now only a list's steps say whether anything changed.

**Test.** `a_list_that_only_repeats_and_reads_needs_no_room` in `apply/tests.rs`.

**Cost.** None.
