# Expiring fields starved their hash and other keys

Date: 2027-01-09

**Found by** an independent test of the clients.

**How it showed.** A hash with a field that expired every 0.5 ms answered `TRYAGAIN`. Beside 1,000 hashes with expiring fields, 656 of 658 auctions missed a key. With one server left, such a hash could not be read.

**Cause.** A key queue always put upkeep first. What expiry stored again counted as written by clients, which raised its own allowance. A read without the log waited for the map to reach a time that kept moving.

**Fix.** Expiry and requests of a key take turns. While expiry stores most of what it reads again, it has only 16 KiB or one record under way. A read without the log keeps the time of its first look.

**Wrong turns.** Both are in 432616c0. Working the time back from how long the read had waited returned an expired value in the simulator. Before the bound of 16 KiB, ending the feedback alone left 446 of 609 auctions late.

**Tests.** In the original cases the hash answered within 32 ms, and 2 of 1,186 auctions missed a key. `a_hash_whose_fields_keep_expiring_answers_with_one_server_or_two` in `crates/cli/tests/operations/room.rs` has the first and the last case.

**Cost.** Expired fields leave the pool more slowly.
