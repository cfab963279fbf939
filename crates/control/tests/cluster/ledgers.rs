//! A new cluster waits for the two ledgers of a prefix.

use hotshard_control::LinkId;
use hotshard_format::ids::LedgerId;
use hotshard_map::{FeedProposal, Proposal, ToCoordinator};

use crate::model::{Cluster, Node, Shape, ms};

/// Starts a ledger with an empty folder at a new address.
fn join(cluster: &mut Cluster) -> usize {
    let nth = cluster.nodes.len();
    cluster.nodes.push(Node::new(nth, 0));
    cluster.within(ms(1000), |it| it.nodes[nth].id.is_some());
    let (id, former) = (LedgerId(u64::MAX >> nth), LedgerId::default());
    let follow = FeedProposal::Follow { id, former, prefixes: vec![b"budget:".into()] };
    let message =
        ToCoordinator::Propose(cluster.nodes[nth].id.unwrap(), vec![Proposal::Feed(follow)]);
    let now = cluster.now;
    cluster.control().received(LinkId(nth as _), message, now);
    cluster.within(ms(1000), |it| it.map().feed.ledgers.contains_key(&id));
    nth
}

fn is_guarded(cluster: &Cluster) -> bool {
    cluster.map().feed.restores.guard(b"budget:1").is_some()
}

#[test]
fn a_ledger_that_comes_again_with_an_empty_folder_at_another_address_counts_once() {
    let mut cluster = Cluster::formed(&Shape { ledgers: Some(2), ..Shape::default() });
    let first = join(&mut cluster);
    cluster.run(ms(1000));
    cluster.nodes[first].running = false;
    join(&mut cluster);
    cluster.run(ms(3000));
    assert!(is_guarded(&cluster), "the other ledger may have the values");
    join(&mut cluster);
    cluster.within(ms(500), |it| !is_guarded(it));
}
