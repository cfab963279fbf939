//! Whether the cluster would survive the loss of any one rack, and what it lacks for that.

use std::collections::BTreeSet;

use hotshard_format::ids::ServerId;
use hotshard_map::Rack;

use crate::leader::Leader;
use crate::state::rack_domain;
use crate::view::View;
use crate::{NodeStatus, Status};

/// Empty only if it would. A process with no label may be in any rack.
pub(crate) fn advice(status: &Status, view: View, leader: Option<&Leader>) -> Vec<String> {
    let unlabelled = Vec::from_iter(status.server_list.iter().filter(|it| it.rack.is_none()));
    if let [first, ..] = unlabelled[..] {
        let (count, address) = (unlabelled.len(), first.address.escape_debug());
        return vec![format!(
            "{count} memory servers have no rack, such as {address}; run `hotshard label` for them, and give them --rack"
        )];
    }
    let Some(leader) = leader.filter(|_| status.formed) else {
        return vec!["wait until the cluster has formed and has a leader".to_owned()];
    };
    let servers = status.server_list.iter().filter_map(|it| it.rack);
    let nodes = status.node_list.iter().filter_map(|it| it.rack);
    let racks = BTreeSet::from_iter(
        servers.chain(nodes).chain(view.coordinator_racks.iter().flatten().copied()),
    );
    let mut advice = Vec::from_iter(for_placement(status, view, leader));
    for rack in racks {
        let lacks = [
            for_pool(rack, view),
            for_coordinators(rack, view).or_else(|| for_leases(rack, status, view)),
            for_nodes(rack, status, view).or_else(|| for_cleaning(rack, status, view, leader)),
        ];
        advice
            .extend(lacks.into_iter().flatten().map(|lack| format!("without rack {rack}, {lack}")));
    }
    advice
}

fn for_placement(status: &Status, view: View, leader: &Leader) -> Option<String> {
    let (map, state) = (view.map, &view.state);
    if state.racks_are_waived {
        let room = state.pool.room_by(|id| rack_domain(map, id), map, state.crew);
        let mib = leader.cleaner.excess(room, view).div_ceil(1 << 20).max(1);
        return Some(format!(
            "replicas are not kept in different racks; add memory servers with room for {mib} MiB more outside the largest rack"
        ));
    }
    let exposed = status.in_one_rack + status.under_replicated;
    (exposed > 0).then(|| {
        format!("wait for repair, since {exposed} segments and tables are in only one rack")
    })
}

fn for_pool(rack: Rack, view: View) -> Option<String> {
    let (map, state) = (view.map, &view.state);
    let usable = map.servers.iter().filter(|(_, row)| row.is_usable()).map(|(id, _)| *id);
    let (lost, left): (Vec<ServerId>, Vec<ServerId>) =
        usable.partition(|id| map.rack_of(*id) == Some(rack));
    let excess = view.stock.room_without(&lost, state).min(0).unsigned_abs().div_ceil(1 << 20);
    if left.len() < 2 {
        Some("puts would lack two memory servers; add one elsewhere".to_owned())
    } else if left.len() < lost.len() && view.coordinator_racks.contains(&Some(rack)) {
        let more = lost.len() - left.len();
        Some(format!(
            "the other coordinators would reach under half of the memory servers; add {more} elsewhere"
        ))
    } else {
        (excess > 0 && !lost.is_empty()).then(|| {
            format!("the pool would hold {excess} MiB too much; add memory servers elsewhere, or delete keys")
        })
    }
}

/// Data that fits is of no use if cleaning then falls behind the puts.
fn for_cleaning(rack: Rack, status: &Status, view: View, leader: &Leader) -> Option<String> {
    let servers = view.map.servers.keys().copied();
    let lost = Vec::from_iter(servers.filter(|id| view.map.rack_of(*id) == Some(rack)));
    let nodes = status.node_list.iter().filter(|node| node.alive && node.index_budget > 0);
    let left = nodes.filter(|node| node.rack != Some(rack)).count() as u64;
    let [stewards, servers] = leader.cleaner.threads_needed_without(&lost, left, view);
    let lack = match (servers > (view.map.servers.len() - lost.len()) as u64, stewards > left) {
        (true, _) => "memory servers".to_owned(),
        (_, true) => format!("memory servers, or {} nodes that take shards,", stewards - left),
        _ => return None,
    };
    Some(format!(
        "cleaning would not keep up with the present puts and the repair; add {lack} elsewhere"
    ))
}

fn for_coordinators(rack: Rack, view: View) -> Option<String> {
    let all = &view.coordinator_racks;
    let left = (0..).zip(all).filter(|(_, it)| it.is_some_and(|it| it != rack)).map(|(id, _)| id);
    let could_lead = |one| {
        let reaches =
            |other: &u64| *other == one || view.leases.are_in_touch(one, *other, view.awake);
        2 * left.clone().filter(reaches).count() > all.len()
    };
    if 2 * left.clone().count() <= all.len() {
        Some("no majority of coordinators is known to be left; run them all, each with --rack, in at least three racks".to_owned())
    } else {
        (!left.clone().any(could_lead)).then(|| {
            "no majority of coordinators would reach one another; mend the links between them"
                .to_owned()
        })
    }
}

/// A coordinator that answers the leader may still be of no use to a node.
fn for_leases(rack: Rack, status: &Status, view: View) -> Option<String> {
    let has_majority = |node: &NodeStatus| {
        let left = view
            .coordinator_racks
            .iter()
            .enumerate()
            .filter(|(_, it)| it.is_some_and(|it| it != rack));
        left.filter(|(id, _)| !view.leases.is_cut_from(node.incarnation, *id, view.awake)).count()
            >= view.leases.majority()
    };
    let mut left = status.node_list.iter().filter(|node| node.alive && node.rack != Some(rack));
    let address = left.find(|node| !has_majority(node))?.address.escape_debug();
    Some(format!("node {address} would reach no majority of coordinators; mend its links to them"))
}

fn for_nodes(rack: Rack, status: &Status, view: View) -> Option<String> {
    let mut able = status.node_list.iter().filter(|node| node.alive && node.index_budget > 0);
    let is_left = able.any(|node| {
        node.rack.is_some_and(|it| it != rack)
            && view.group.hindrance(node.incarnation, view.awake).is_none()
    });
    (!is_left).then(|| {
        "no node that takes shards is known to be left; start one elsewhere, with --rack, or mend the links of one that is left out".to_owned()
    })
}
