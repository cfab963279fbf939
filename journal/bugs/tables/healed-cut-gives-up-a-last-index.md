# A cut that healed made the leader give up a live node's last indexes

Date: 2027-01-09

An independent test of the fix for [stranded indexes](dataloss-for-keys-that-come-back.md) found it.

## How it showed

After two servers were lost, a steward was cut off for 3.1 s. As the cut healed, its keys answered `DATALOSS`, and then had their values again.
An `accept-loss` that was waiting for the node went on at that moment, and 63 to 92 of about 400 readable keys ended absent.

## The cause

A node closes a link after 2 s of silence. When the cut healed, its queued renewals arrived together with that close.
The leader dated them by their arrival, saw a close right after a renewal, and took the process for ended.

## The fix

The roll dates a renewal by the grant that it echoes (`control/src/roll.rs`). A close so late that it could be the node's own redial shows nothing.
Waiting 5 s after such a close would still fail if the link were cut again.

## The test

`a_link_that_was_closed_in_a_cut_does_not_show_that_its_node_has_ended` in `crates/control/tests/cluster/stranded.rs`.

## What it costs

A node with a last index that is killed after about 2 s of silence is waited for until it starts again at its address, or `accept-loss` gets `--give-up-down-servers`. That used to take 4.5 s of silence.
