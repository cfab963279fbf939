//! `hotshard status`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use hotshard_control::{NodeStatus, ServerStatus, Status};
use hotshard_coordinator::admin::{Client, CoordinatorStatus, Overview};
use hotshard_coordinator::{Health, Phase};
use hotshard_map::{MemberState, Rack, Space};
use hotshard_wire::Release;
use serde_json::json;

use super::{Access, Target};
use crate::output::{Output, say, short};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    pub output: Output,
    /// Wait to hear from every process, and exit with 0 only if the cluster is healthy
    #[arg(long)]
    pub check: bool,
}

/// Without `--check`, an unhealthy cluster is a report like any other.
pub fn run(args: Args) -> Result<()> {
    let status = if args.check { Client::checked_status } else { Client::status };
    let ask = |access: Access| Ok((status(&access.client())?, access));
    match args.target.access().and_then(ask) {
        Ok((overview, access)) => {
            args.output.report(&overview, describe(&overview, &access))?;
            ensure!(overview.status.healthy || !args.check, "the cluster is not healthy");
            Ok(())
        }
        Err(error) if args.output.json => {
            say(json!({"healthy": false, "problems": [format!("{error:#}")]}))?;
            Err(error)
        }
        Err(error) => Err(error),
    }
}

fn describe(overview: &Overview, access: &Access) -> String {
    let status = &overview.status;
    let mut lines = vec![verdict(status)];
    lines.extend(status.warnings.iter().map(|warning| format!("WARNING: {warning}")));
    let releases = BTreeSet::from_iter(overview.releases().filter_map(|it| it.2));
    let names = Vec::from_iter(releases.iter().map(Release::to_string)).join(" and ");
    // A coordinator that is starting has no map yet, and its zeros would look like an empty cluster.
    let has_map = !status.cluster_version.is_empty();
    if has_map {
        lines.extend(summary(status));
        lines.extend(racks(overview));
        lines.push(format!("Version  {}; the processes run {names}", status.cluster_version));
    }
    let release_of = |address: &str| {
        let release = overview.releases().filter(|it| it.1 == address).last().and_then(|it| it.2);
        release.filter(|_| releases.len() > 1).map(|it| format!(", {it}")).unwrap_or_default()
    };
    let mut section = |title: &str, mut rows: Vec<(&String, &str, String)>| {
        rows.sort_by_key(|(address, ..)| (address.len(), *address));
        lines.push(format!("\n{title}"));
        let width = rows.iter().map(|(address, ..)| label(address, access).len()).max();
        for (address, state, detail) in rows {
            let (label, width) = (label(address, access), width.unwrap_or_default());
            let detail = detail + &release_of(address);
            lines.push(format!("  {label:<width$}  {state:<11} {detail}").trim_end().to_owned());
        }
    };
    let nodes = status.node_list.iter().map(|node| {
        let (shards, busy) = (node.shards_owned + node.shards_pooled, node.busy * 100.0);
        let (lookups, writes) = (short(node.lookups_per_s), short(node.writes_per_s));
        let load =
            format!("{shards} shards, {busy:.0}% busy, {lookups} lookups/s, {writes} writes/s");
        (&node.address, node_state(node), load + &in_rack(node.rack))
    });
    let servers = status.server_list.iter().map(|server| {
        (
            &server.address,
            server_state(server),
            usage(server.used_bytes, server.region_bytes) + &in_rack(server.rack),
        )
    });
    if has_map {
        section("Nodes", nodes.collect());
        section("Memory servers", servers.collect());
    }
    let coordinators = overview.coordinators.iter().map(|coordinator| {
        (
            &coordinator.address,
            coordinator_state(coordinator),
            format!("id {}{}", coordinator.id, in_rack(coordinator.health.and_then(|it| it.rack))),
        )
    });
    section("Coordinators", coordinators.collect());
    if !status.ledger_list.is_empty() {
        let rack = |it: &NodeStatus| it.rack.map(|rack| format!("in {rack}")).unwrap_or_default();
        let ledgers = status.ledger_list.iter().map(|it| (&it.address, node_state(it), rack(it)));
        section("Ledgers", ledgers.collect());
    }
    lines.join("\n")
}

/// Nothing, unless some process has a rack.
fn racks(Overview { status, coordinators, .. }: &Overview) -> Vec<String> {
    let is_labelled = status.server_list.iter().any(|it| it.rack.is_some())
        || status.node_list.iter().any(|it| it.rack.is_some())
        || coordinators.iter().any(|it| it.health.is_some_and(|it| it.rack.is_some()));
    let verdict = if status.survives_rack_loss {
        "any one can be lost"
    } else {
        "A RACK'S LOSS WOULD NOT BE SURVIVED"
    };
    let advice = status.rack_advice.iter().map(|line| format!("         {line}"));
    [format!("Racks    {verdict}")].into_iter().chain(advice).filter(|_| is_labelled).collect()
}

fn in_rack(rack: Option<Rack>) -> String {
    rack.map(|rack| format!(", in {rack}")).unwrap_or_default()
}

/// A process's address, after its name if it has one.
fn label(address: &str, access: &Access) -> String {
    let name = access.name(address);
    if name == address { name } else { format!("{name:<17}{address}") }
}

/// Whether all is well, or else what is wrong.
pub fn verdict(status: &Status) -> String {
    // `first_nodes` leaves out nodes without shards, so they must not make up for one that is lost.
    let nodes = status.node_list.iter().filter(|node| node.alive && node.index_budget > 0).count();
    let first_nodes = status.first_nodes as usize;
    if status.healthy && nodes < first_nodes {
        format!("Healthy, but with only {nodes} of the {first_nodes} nodes that it began with")
    } else if status.healthy {
        "Healthy".to_owned()
    } else {
        format!("NOT HEALTHY: {}", status.problems.join("; "))
    }
}

/// The lines that `top` shows too.
pub fn summary(status: &Status) -> [String; 3] {
    let Status { shards_owned, shards_pooled, shards_recovering, moves, evictions, .. } = status;
    let Status { under_replicated, unreadable, segments_repaired, segments_cleaned, .. } = status;
    let space = match status.space {
        Space::Ample => "",
        Space::Crowded => ", CROWDED",
        Space::Tight => ", TIGHT",
        Space::Full => ", FULL",
    };
    let used = usage(status.pool_used_bytes, status.pool_bytes);
    [
        format!(
            "Shards   {shards_owned} owned, {shards_pooled} pooled, {shards_recovering} recovering; {moves} moves, {evictions} evictions"
        ),
        format!("Pool     {used}{space}; {segments_cleaned} segments cleaned"),
        format!(
            "Repair   {under_replicated} segments and tables short of a replica, {unreadable} unreadable; {segments_repaired} repaired"
        ),
    ]
}

pub fn usage(used: u64, size: u64) -> String {
    format!("{} of {} ({}%)", ByteSize(used), ByteSize(size), used * 100 / size.max(1))
}

pub fn node_state(node: &NodeStatus) -> &'static str {
    match node.state {
        MemberState::Evicting => "evicting",
        _ if !node.alive => "silent",
        MemberState::Draining => "draining",
        MemberState::Active if node.round_trip.late => "late",
        MemberState::Active => "up",
    }
}

pub fn server_state(server: &ServerStatus) -> &'static str {
    match (server.up, server.draining) {
        (_, false) if server.round_trip.late && server.round_trip.micros.is_some() => "late",
        (false, _) => "down",
        (true, true) => "draining",
        (true, false) => "up",
    }
}

fn coordinator_state(coordinator: &CoordinatorStatus) -> &'static str {
    match coordinator.health {
        None => "down",
        Some(Health { phase: Phase::Asking, .. }) => "starting",
        Some(Health { phase: Phase::CatchingUp, .. }) => "catching up",
        Some(Health { leading: true, .. }) => "leading",
        Some(Health { drained: true, .. }) => "drained",
        Some(_) => "up",
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::Incarnation;

    use super::*;

    /// For a healthy cluster that began with two nodes. Each has its index budget, and may be dead.
    fn verdict_for(nodes: &[(u64, bool)]) -> String {
        let node = |&(index_budget, alive)| NodeStatus {
            incarnation: Incarnation(1),
            address: String::new(),
            release: None,
            certificate_expires: None,
            rack: None,
            state: MemberState::Active,
            alive,
            shards_owned: 0,
            shards_pooled: 0,
            busy: 0.0,
            lookups_per_s: 0.0,
            writes_per_s: 0.0,
            index_budget,
            index_bytes: 0,
            cache_bytes: 0,
            copy_bytes: 0,
            counters: Default::default(),
            round_trip: Default::default(),
        };
        let node_list: Vec<NodeStatus> = nodes.iter().map(node).collect();
        let nodes = node_list.iter().filter(|node| node.alive).count() as u32;
        verdict(&Status { healthy: true, first_nodes: 2, nodes, node_list, ..Status::default() })
    }

    #[test]
    fn a_coordinator_without_a_map_shows_no_empty_cluster() {
        let health = Some(Health::default());
        let overview = Overview {
            status: Status { problems: vec!["no leader".into()], ..Status::default() },
            coordinators: vec![CoordinatorStatus {
                id: 0,
                address: "a:1".into(),
                release: None,
                health,
            }],
            coordinator_counters: Default::default(),
        };
        let access =
            Access { coordinators: vec![], secret: None, admin_secret: None, processes: vec![] };
        assert_eq!(
            describe(&overview, &access),
            "NOT HEALTHY: no leader\n\nCoordinators\n  a:1  starting    id 0"
        );
    }

    #[test]
    fn nodes_without_shards_do_not_make_up_for_a_lost_steward() {
        let (steward, dead, no_shards) = ((1 << 20, true), (1 << 20, false), (0, true));
        let short = "Healthy, but with only 1 of the 2 nodes that it began with";
        assert_eq!(verdict_for(&[steward, steward]), "Healthy");
        assert_eq!(verdict_for(&[steward, steward, no_shards]), "Healthy");
        assert_eq!(verdict_for(&[steward, no_shards, no_shards]), short);
        assert_eq!(verdict_for(&[steward, dead, no_shards]), short);
    }
}
