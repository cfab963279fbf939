# Nodes stayed with a coordinator that had been replaced

Date: 2027-01-09

Found by an independent test of maintenance.

## How it showed

A coordinator was replaced by name while its old host ran on, and the other two were restarted. `status` was healthy. When one more coordinator died, every request got `TRYAGAIN`, though two of three served.

## The cause

A node dialled a coordinator again only if the link closed or fell silent. The old process answered every renewal, without a lease, so no node ever looked its name up again.

## The fix

A link is also dialled again once it has brought only refusals for 2 s, from a process that does not lead. The rule goes by answers and not by what the name resolves to, so a name that is wrong for a while breaks no working link.

## The test

`a_coordinator_that_only_refuses_is_looked_for_again` in `crates/node/src/channel/coordinators.rs`.

## The cost

A node that gets no lease reconnects to each follower every 2 s. The first new dial still goes to the remembered address, so the move takes about 4 s.
