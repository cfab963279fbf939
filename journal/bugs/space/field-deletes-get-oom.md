# Deletes of fields got OOM in a full pool

Date: 2027-01-09

**Found by** two independent tests.

**How it showed.** `HDEL`, `HGETDEL` and `EXPIRE 0` got `OOM` where `DEL` worked.

**Cause.** A write was judged by its kind, and not by what it would leave.

**Fix.** A full pool tries such a write on a copy, and takes it if it only deletes.

**Tests.** `a_full_pool_deletes_fields` in `crates/cli/tests/operations/room.rs`.

**Cost.** None.
