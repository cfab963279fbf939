//! A coordinator's health and metrics, and from the leader those of the cluster.

use std::collections::BTreeSet;

use hotshard_coordinator::{Monitor, Phase, Status};
use hotshard_map::Space;
use hotshard_metrics::{Awaited, Samples, Subject};

pub struct Measured(pub Monitor);

impl Measured {
    fn serves(&self) -> Result<(), String> {
        let (health, status) = (self.0.health(), self.0.status());
        if let Some(doubt) = self.0.doubt() {
            return Err(doubt.to_string());
        }
        match (health.phase, health.leader) {
            (Phase::Serving, Some(_)) if status.formed && status.memory_servers < 2 => {
                Err("fewer than two memory servers are up".to_owned())
            }
            (Phase::Serving, Some(_)) if status.unreadable > 0 => {
                Err("some data has no replica that can be read".to_owned())
            }
            (Phase::Serving, Some(_)) => Ok(()),
            (Phase::Asking, _) => Err("waiting to hear from the other coordinators".to_owned()),
            (_, None) => Err("there is no leader".to_owned()),
            (Phase::CatchingUp, _) => Err("catching up".to_owned()),
        }
    }
}

impl Subject for Measured {
    fn health(&self) -> Result<(), String> {
        self.serves()?;
        match self.0.status().unrestored_prefixes {
            0 => Ok(()),
            _ => Err("a ledger's keys wait for `hotshard restore`".to_owned()),
        }
    }

    /// A restore needs the coordinators, so their restarts do not wait for it.
    fn readiness(&self) -> Awaited<'_> {
        Box::pin(async { self.serves() })
    }

    fn measure(&self, samples: &mut Samples) {
        let (health, counters) = (self.0.health(), self.0.counters());
        let leads = health.leading && self.0.doubt().is_none();
        for (name, help, value) in [
            ("leading", "Whether it leads, and knows that it has not been replaced", leads.into()),
            ("term", "Its Raft term", health.term),
            ("applied", "The last log entry that it has applied", health.applied),
            ("log_entries", "The entries that its log holds", health.log_entries),
            ("node_links", "Open links from nodes", health.node_links),
            (
                "disk_late",
                "Whether its disk is lastingly far slower than the others'",
                health.disk.late.into(),
            ),
        ] {
            samples.gauge(format!("coordinator_{name}"), help, value as f64);
        }
        for (name, help, total) in [
            ("leases_granted", "Leases granted", counters.leases_granted),
            ("commits", "Commands that it proposed and saw applied", counters.commits),
            ("commit_micros", "Microseconds that those commands took", counters.commit_micros),
            ("syncs", "Writes to the log", counters.syncs),
            ("sync_micros", "Microseconds that those took to reach the disk", counters.sync_micros),
            ("snapshots", "Snapshots written", counters.snapshots),
            ("elections_won", "Elections won", counters.elections_won),
            (
                "slow_links_closed",
                "Links closed because the node did not read",
                counters.slow_links_closed,
            ),
            (
                "failed_handshakes",
                "Connections closed before they proved themselves",
                counters.failed_handshakes,
            ),
        ] {
            samples.counter(format!("coordinator_{name}"), help, total);
        }
        // Only the leader knows the loads, and a sum over all coordinators stays right.
        if health.leading {
            let status = self.0.status();
            measure_cluster(&status, samples);
            measure_processes(&status, samples);
        }
    }
}

fn measure_cluster(status: &Status, samples: &mut Samples) {
    let racks = BTreeSet::from_iter(status.server_list.iter().filter_map(|server| server.rack));
    for (name, help, value) in [
        ("healthy", "Whether nodes and memory servers have no problem", status.healthy.into()),
        ("nodes", "Nodes that are alive", status.nodes.into()),
        ("memory_servers", "Memory servers that are up", status.memory_servers.into()),
        ("shards_owned", "Shards whose index is on a node", status.shards_owned.into()),
        ("shards_pooled", "Shards that are read in the pool", status.shards_pooled.into()),
        ("shards_recovering", "Shards whose steward is dead", status.shards_recovering.into()),
        ("under_replicated", "Segments and tables short of a replica", status.under_replicated),
        ("unreadable", "Segments and tables with no good replica that is up", status.unreadable),
        ("lost", "Segments and tables whose loss has yet to be accepted", status.lost),
        (
            "unrestored_prefixes",
            "Prefixes of ledgers whose keys refuse writes until they are restored",
            status.unrestored_prefixes,
        ),
        (
            "pool_crowded",
            "Whether new keys and longer values are refused",
            matches!(status.space, Space::Crowded | Space::Full).into(),
        ),
        ("racks", "Racks that have a memory server", racks.len() as u64),
        (
            "survives_rack_loss",
            "Whether any one rack could be lost",
            status.survives_rack_loss.into(),
        ),
        ("in_one_rack", "Segments and tables with both replicas in one rack", status.in_one_rack),
        ("pool_bytes", "The size of the servers that are up", status.pool_bytes),
        (
            "pool_used_bytes",
            "What is allocated on them, both replicas counted",
            status.pool_used_bytes,
        ),
    ] {
        samples.gauge(format!("cluster_{name}"), help, value as f64);
    }
    let version = [(status.cluster_version.clone(), 1.0)];
    samples.gauges("cluster_version", "The release whose formats are in use", "version", version);
    if let Some(keys) = status.keys {
        samples.gauge("cluster_keys", "About how many keys there are", keys as f64);
    }
    if let Some(live) = status.live_bytes {
        samples.gauge("cluster_live_bytes", "Live records, one replica counted", live as f64);
    }
    if let Some(room) = status.room_after_loss_bytes {
        samples.gauge(
            "cluster_room_after_loss_bytes",
            "How much more it could hold without its largest server; below zero, that loss stops puts",
            room as f64,
        );
    }
    for (name, help, total) in [
        ("moves", "Shards given to another steward", status.moves),
        ("evictions", "Nodes evicted", status.evictions),
        ("segments_cleaned", "Segments that the cleaner freed", status.segments_cleaned),
        (
            "segments_repaired",
            "Segments copied or emptied for lack of a replica",
            status.segments_repaired,
        ),
    ] {
        samples.counter(format!("cluster_{name}"), help, total);
    }
}

fn measure_processes(status: &Status, samples: &mut Samples) {
    let alive = status.node_list.iter().filter(|node| node.alive);
    let busy = alive.map(|node| (node.address.clone(), node.busy));
    samples.gauges(
        "cluster_node_busy",
        "The share of its time in which a node had work, socket calls aside",
        "node",
        busy,
    );
    let up = status.server_list.iter().filter(|server| server.up);
    let used = up.map(|server| (server.address.clone(), server.used_bytes as f64));
    samples.gauges("cluster_server_used_bytes", "What is allocated on a server", "server", used);
    let nodes = status.node_list.iter().map(|it| (&it.address, it.round_trip));
    let servers = status.server_list.iter().map(|it| (&it.address, it.round_trip));
    for (kind, parts) in [("node", Vec::from_iter(nodes)), ("server", Vec::from_iter(servers))] {
        let timed = parts.iter().filter_map(|(at, it)| Some(((*at).clone(), it.micros? as f64)));
        let help = "Its usual round trip between nodes and memory servers, in microseconds";
        samples.gauges(format!("cluster_{kind}_round_trip_micros"), help, kind, timed);
        let late = parts.iter().map(|(at, it)| ((*at).clone(), f64::from(it.late)));
        let help = "Whether it is lastingly far slower than its peers";
        samples.gauges(format!("cluster_{kind}_late"), help, kind, late);
    }
}
