//! Puts a [`Status`] together.

use std::collections::BTreeMap;

use hotshard_format::time::LEASE;
use hotshard_map::{Harm, Harms, Map, MemberState, Report, Space};

use crate::leader::Leader;
use crate::state::{Homes, Kind};
use crate::view::View;
use crate::{HotKeyStatus, NodeStatus, ServerStatus, Status};

/// How many hot keys and hot shards are listed.
const HOTTEST: usize = 16;

pub(crate) fn status(view: View, leader: Option<&Leader>) -> Status {
    let (state, map) = (&view.state, view.map);
    let count = |wanted: fn(Homes, &Map) -> bool| {
        let counts = |kind| matches!(kind, Kind::Segment | Kind::Tables);
        state.census.count(|kind, homes| counts(kind) && wanted(homes, map))
    };
    // A ledger serves no requests, so it does not count as a node.
    let (node_list, ledger_list): (Vec<_>, _) = nodes(view, leader).into_iter().partition(|node| {
        map.members[&node.incarnation].applicant.index_budget > 0
            || map.feed.ledgers.values().all(|ledger| ledger.node != node.incarnation)
    });
    let server_list = servers(view, leader);
    let up = || server_list.iter().filter(|server| server.up);
    let orphaned = state.holdings().filter(|(id, _)| !state.may_propose(*id));
    // Only a pool that lacks something needs a pass over the whole map.
    let is_whole =
        state.census.count_short(map, |_, _| true) == 0 && map.harm_in_marks() <= Harm::AtRisk;
    let Harms { unreadable, lost } = if is_whole { Harms::default() } else { map.harms() };
    let mut status = Status {
        formed: state.formed(),
        coordinator: view.seed.id,
        leading: leader.is_some(),
        map_version: map.version,
        cluster_version: map.globals.cluster_version.to_string(),
        policy: state.policy,
        nodes: node_list.iter().filter(|node| node.alive).count() as u32,
        first_nodes: state.first_nodes,
        memory_servers: up().count() as u32,
        shards_owned: state.holdings().map(|(_, holding)| holding.owned).sum(),
        shards_pooled: state.holdings().map(|(_, holding)| holding.pooled).sum(),
        shards_recovering: orphaned.map(|(_, holding)| holding.shards()).sum(),
        moves: state.tally.moves,
        least_move_gap_ms: view.moves.least_gap.map(|gap| gap.as_millis() as u64),
        under_replicated: count(|homes, map| homes.short(map))
            + crate::state::retained(map).filter(|homes| homes.short(map)).count() as u64,
        unreadable,
        lost,
        era: (lost == 0 && !state.is_forfeiting()).then(|| crate::Era::of(map)),
        era_began: map.last_forfeit,
        import: map.globals.import,
        ledgers: map.feed.ledgers.len() as u32,
        restorable_prefixes: (map.feed.ledgers.values())
            .filter(|ledger| lost > 0 || ledger.has_past || ledger.since < map.last_forfeit)
            .flat_map(|ledger| &ledger.prefixes)
            .chain(map.feed.restored.iter().flat_map(|keys| &keys.prefixes))
            .chain(&map.feed.restores.kept)
            .chain(map.feed.restores.expected())
            .map(|prefix| String::from_utf8_lossy(prefix).into())
            .collect(),
        unrestored_prefixes: map.feed.restores.guarded_prefixes().len() as u64,
        shards_stale: state.census.total(Kind::Stale),
        segments_repaired: state.tally.segments_repaired,
        evictions: state.tally.evictions,
        rounds: state.tally.batches + state.tally.surveys,
        segments_cleaned: state.tally.segments_cleaned,
        space: map.globals.space,
        segment_bytes: map.settings.segment_bytes,
        segments: state.census.total(Kind::Segment),
        pool_bytes: up().map(|server| server.region_bytes).sum(),
        pool_used_bytes: up().map(|server| server.used_bytes).sum(),
        live_bytes: leader.and(view.stock.live_bytes()),
        keys: leader.and_then(|leader| keys(view, leader)),
        room_after_loss_bytes: leader
            .filter(|_| state.formed())
            .and_then(|leader| leader.cleaner.room_after_loss(view)),
        hot_shards: leader
            .map(|leader| leader.planner.heat.hottest(HOTTEST, map))
            .unwrap_or_default(),
        hot_keys: leader.map(|leader| hot_keys(view, leader)).unwrap_or_default(),
        survives_rack_loss: false,
        rack_advice: Vec::new(),
        in_one_rack: count(|homes, map| {
            let racks = Vec::from_iter(homes.servers().filter_map(|id| map.rack_of(id)));
            matches!(racks[..], [one, other] if one == other)
        }),
        node_list,
        ledger_list,
        server_list,
        healthy: false,
        problems: Vec::new(),
        warnings: Vec::new(),
    };
    status.problems = problems(&status, view, leader);
    status.rack_advice = crate::racks::advice(&status, view, leader);
    status.survives_rack_loss = status.rack_advice.is_empty();
    status.warnings = warnings(&status);
    status.warnings.extend(late_parts(&status, view));
    let away = map.feed.ledgers.values().filter(|ledger| !state.may_propose(ledger.node));
    let kept = away.map(|it| (&it.prefixes, "the pool keeps its changes only while it has room"));
    let dropped = (map.feed.dropped.values())
        .map(|it| (it, "the pool keeps no changes for it any more, so its feed will have a gap"));
    status.warnings.extend(kept.chain(dropped).map(|(prefixes, outlook)| {
        let prefixes = Vec::from_iter(prefixes.iter().map(|it| String::from_utf8_lossy(it)));
        format!("a ledger for {prefixes:?} is away, and {outlook}")
    }));
    status.healthy = status.problems.is_empty();
    status
}

fn per_second(count: u64, report: &Report) -> f64 {
    count as f64 * 1e6 / report.micros.max(1) as f64
}

fn nodes(view: View, leader: Option<&Leader>) -> Vec<NodeStatus> {
    let nothing = Report::default();
    let list = view.map.members.iter().map(|(&id, member)| {
        let report = leader.and_then(|leader| leader.reports.last(id)).unwrap_or(&nothing);
        let alive = member.state != MemberState::Evicting
            && !leader.is_some_and(|leader| leader.members.is_doomed(id))
            && view.leases.renewed_within(id, LEASE, view.awake);
        let recent = if alive { report } else { &nothing };
        let own = || {
            recent.shards.iter().filter(|load| {
                let row = view.map.shards.get(load.shard.index());
                row.is_some_and(|row| row.placement.owned)
            })
        };
        let holding = view.state.holding(id);
        NodeStatus {
            incarnation: id,
            address: member.applicant.address.clone(),
            certificate_expires: report.certificate_expires,
            release: Some(member.applicant.release),
            rack: member.rack,
            state: member.state,
            alive,
            shards_owned: holding.owned,
            shards_pooled: holding.pooled,
            busy: (per_second(recent.busy_micros, recent) / 1e6).min(1.0),
            lookups_per_s: per_second(own().map(|load| u64::from(load.lookups)).sum(), recent),
            writes_per_s: per_second(
                recent.shards.iter().map(|l| u64::from(l.writes)).sum(),
                recent,
            ),
            index_budget: member.applicant.index_budget,
            index_bytes: report.index_bytes,
            cache_bytes: report.cache_bytes,
            copy_bytes: report.copy_bytes,
            counters: report.counters,
            round_trip: view.group.judge.of_member(id),
        }
    });
    list.collect()
}

fn servers(view: View, leader: Option<&Leader>) -> Vec<ServerStatus> {
    let list = view.map.servers.iter().map(|(&id, row)| {
        let held = |wanted| view.state.census.count_on([id], |kind, _| kind == wanted);
        ServerStatus {
            id,
            address: row.address.clone(),
            release: leader.and_then(|leader| leader.servers.probes.release(row)),
            rack: row.berth.rack,
            side: row.berth.side,
            up: row.up,
            draining: row.draining,
            region_bytes: row.region_bytes,
            used_bytes: row.region_bytes - view.state.pool.arenas[&id].free_bytes(),
            segments: held(Kind::Segment),
            tables: held(Kind::Tables),
            round_trip: view.group.judge.of_server(id),
        }
    });
    list.collect()
}

/// Each node reports its own callers' requests, so a key's rate is the sum.
fn keys(view: View, leader: &Leader) -> Option<u64> {
    let counts = leader.reports.fresh(view.awake).map(|(_, heard)| heard.report.counted);
    let (shards, keys) =
        counts.fold((0, 0), |sum, (shards, keys)| (sum.0 + u64::from(shards), sum.1 + keys));
    (keys * view.map.shards.len() as u64).checked_div(shards)
}

fn hot_keys(view: View, leader: &Leader) -> Vec<HotKeyStatus> {
    let mut sums = BTreeMap::new();
    for hot in leader.reports.fresh(view.awake).flat_map(|(_, heard)| &heard.report.hot_keys) {
        let Some(shard) = view.map.shards.get(hot.of.shard().index()) else { continue };
        let sum = sums.entry(hot.of).or_insert_with(|| HotKeyStatus {
            key: hot.key.escape_ascii().to_string(),
            owner: shard.placement.steward,
            requests_per_s: 0.0,
            writes_per_s: 0.0,
            sharers: 0,
        });
        sum.requests_per_s += hot.requests_per_s as f64;
        sum.writes_per_s += hot.writes_per_s as f64;
        sum.sharers += u16::from(hot.has_copy);
    }
    let mut keys = Vec::from_iter(sums.into_values());
    keys.sort_by(|a, b| b.requests_per_s.total_cmp(&a.requests_per_s));
    keys.truncate(HOTTEST);
    keys
}

fn problems(status: &Status, view: View, leader: Option<&Leader>) -> Vec<String> {
    let mut problems = Vec::new();
    if !status.formed {
        let lack = view.state.created().then(|| view.lacks_to_form()).flatten();
        problems.push(lack.unwrap_or_else(|| "the cluster has not formed yet".to_owned()));
    } else if status.nodes == 0 {
        problems.push("no node is alive".to_owned());
    }
    for node in status.node_list.iter().filter(|node| !node.alive) {
        problems.push(format!("node {} is not renewing its lease", node.address.escape_debug()));
    }
    for node in status.node_list.iter().filter(|node| node.alive && leader.is_some()) {
        let reason = view.group.hindrance(node.incarnation, view.awake);
        problems.extend(
            reason.map(|it| format!("node {} is left out: {it}", node.address.escape_debug())),
        );
    }
    // Of one that is set aside, only the replicas that it leaves short are a problem.
    for server in status.server_list.iter().filter(|it| !it.up && !view.group.sets_aside(it.id)) {
        problems.push(format!("memory server {} is down", server.address.escape_debug()));
    }
    if let Some(leader) = leader {
        // Giving servers up takes longer when most fail at once, and the operator should not wait for that.
        let up = status.server_list.iter().filter(|server| server.up);
        for server in up.filter(|server| leader.servers.probes.is_unreachable(server.id, view)) {
            let address = server.address.escape_debug();
            problems
                .push(format!("memory server {address} does not answer the leading coordinator"));
        }
        // A drained server may go on running, so once the cluster has formed, a vacancy is no problem.
        let matters = |address: &&String| !status.formed || view.state.server_at(address).is_some();
        problems.extend(view.state.roster.watched().filter(matters).filter_map(|address| {
            let objection = leader.servers.probes.objection(address, view)?;
            Some(format!("memory server {} cannot be used: {objection}", address.escape_debug()))
        }));
    }
    let mut needed = Vec::from_iter(view.map.needed_replicas().map(|(id, _)| id));
    needed.dedup();
    problems.extend(needed.into_iter().map(|id| {
        let address = view.map.servers[&id].address.escape_debug();
        format!("memory server {address} may hold the only good replica of damaged data; start it, or run `hotshard accept-loss --give-up-down-servers`")
    }));
    problems.extend(view.roll.awaited_holders(view.map, view.now).iter().map(|address| {
        let address = address.escape_debug();
        format!("node {address} is out of reach, and may hold the last index of some shards; bring it back without a restart, or run `hotshard accept-loss --give-up-down-servers`")
    }));
    let counts = [
        (status.shards_recovering.into(), "shards are being recovered"),
        (
            view.map.unwritten_shards().count() as u64,
            "shards take no writes until their first tables are set up",
        ),
        (status.under_replicated, "segments and tables are short of a replica"),
        (status.unreadable, "segments and tables have no replica that can be read"),
        (
            status.lost,
            "segments and tables are lost, wholly or in part; `hotshard accept-loss` goes on without that",
        ),
        (status.shards_stale, "shards have a stale table, which has to catch up or be replaced"),
        (
            view.map.segments_with_lost_records().count() as u64,
            "segments hold a record with no good replica; `hotshard accept-loss` deletes such records",
        ),
        (
            view.map.shards_with_lost_slots().count() as u64,
            "shards have a slot with no good replica; `hotshard accept-loss` deletes such slots",
        ),
    ];
    problems.extend(counts.iter().filter(|(n, _)| *n > 0).map(|(n, what)| format!("{n} {what}")));
    if view.map.feed.restores.expected().next().is_some() {
        problems.push(format!(
            "a ledger's keys wait for `hotshard restore`, unless all their ledgers ({}) join with empty \
             folders; if no folder has values for them, run `hotshard accept-loss --no-restore`",
            view.config.ledgers
        ));
    } else if status.unrestored_prefixes > 0 {
        problems.push("a ledger's keys wait for `hotshard restore`; if its folder is gone, run `hotshard accept-loss --no-restore`".to_owned());
    }
    if status.space == Space::Full {
        problems.push("the pool is full".to_owned());
    } else if let Some(span) = leader.and_then(|leader| leader.cleaner.long_shortage(view)) {
        problems.push(format!("puts have waited for space for {} s", span.as_secs()));
    }
    problems
}

fn warnings(status: &Status) -> Vec<String> {
    let usable = status.server_list.iter().filter(|server| server.up && !server.draining).count();
    let loss = status.room_after_loss_bytes.filter(|room| *room < 0).map(|room| match usable {
        ..3 => "puts need two memory servers, so none can be lost; add one".to_owned(),
        _ => format!(
            "the pool holds {} MiB too much to take the loss of a memory server; add one or delete keys",
            room.unsigned_abs().div_ceil(1 << 20)
        ),
    });
    let crowded = "the pool is crowded: new keys and longer values are refused, so that the rest can be written";
    loss.into_iter().chain((status.space == Space::Crowded).then(|| crowded.to_owned())).collect()
}

fn late_parts(status: &Status, view: View) -> Vec<String> {
    let nodes = status.node_list.iter().filter_map(|node| {
        let complaint = node.round_trip.complaint()?;
        let remedy = view.group.relieves(node.incarnation).then_some(", so it gets no shards");
        Some(format!("node {} {complaint}{}", node.address.escape_debug(), remedy.unwrap_or("")))
    });
    let servers = status.server_list.iter().filter_map(|server| {
        let (complaint, is_aside) =
            (server.round_trip.complaint()?, view.group.sets_aside(server.id));
        let remedy = if is_aside { "so it is set aside" } else { "but cannot be spared" };
        let address = server.address.escape_debug();
        (server.up || is_aside).then(|| format!("memory server {address} {complaint}, {remedy}"))
    });
    nodes.chain(servers).collect()
}
