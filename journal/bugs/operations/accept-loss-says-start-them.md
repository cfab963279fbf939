# `accept-loss` said to start memory servers that were running

Date: 2027-01-08

## How it showed

A tester of the operator's tools listed the servers by name, killed every process of 0.2.0, and started the new release at the same addresses. `accept-loss` failed with "start them".
The manual's steps did not cover the case, and left out `hotshard add` for a server with a new IP address.

## The cause

Earlier releases did not store where a name led. So nothing shows that the new process runs where the old one did, and the name could lead to the wrong host while the old server keeps its last replicas.
The refusal did not tell such a server from one that is only down.

## The fix

Giving the servers up unasked would be a guess that can lose data, so **the restore still needs the operator's word**. `accept-loss` now says that new processes answer, and to set the names right or add `--give-up-down-servers`.
That flag gives up every server that is down, so servers at whose address nothing answers are named first. The manual has both missing steps.

## Test

`accept_loss_does_not_ask_for_servers_to_be_started_whose_names_lead_to_new_ones`, in `crates/control/tests/cluster/names.rs`, fails without the change. It reaches the same refusal by names that lead to other hosts, and not by an upgrade.
The tester's script expects a plain `accept-loss` to succeed, so it still fails.
