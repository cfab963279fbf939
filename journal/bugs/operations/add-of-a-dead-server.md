# `add` reported success for a dead server

Date: 2027-01-07

A tester of the operator's tools ran `add` for a server that was in the map and had been dead for 4 s. It exited with 0 and said "is in the pool".

The leader only looked for the address in the map, and so did the command's last look after a timeout. Both now need the server to be up, and the leader also needs its last probe not to have failed.
So `add` just after a restart waits for the new process, and `add` of a dead one fails after its timeout.

The test is `an_add_of_a_server_that_is_in_the_map_waits_until_it_is_up` in `crates/control/tests/cluster/operators.rs`. The fix costs nothing else.
