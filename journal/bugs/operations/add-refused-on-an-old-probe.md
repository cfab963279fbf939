# `add` said that a server which had just restarted had to be restarted

Date: 2027-01-08

## How it showed

A tester of the operator's tools saw it when `hotshard add` came right after a server's restart. The model of the cluster repeats it with a drained server.

## The cause

The refusal came from the last probe of the address, which could be from before the restart.

## The fix

`add` is refused only on a probe that began after the request. So a refusal now takes about 200 ms longer.

## Tests

`an_add_right_after_a_restart_is_not_refused_for_what_ran_there_before`, in `crates/control/tests/cluster/operators.rs`, fails without the fix.
Two older tests took the refusal from the first answer. They now repeat the request for up to 500 ms, as the command does, and expect the same refusal.
