//! Tallies the states that a run must be seen to reach, as the map and the planner show them.

use hotshard_format::ids::{Incarnation, SegmentId, ServerId};
use hotshard_map::{
    Advice, BequestKind, Change, Delta, Map, Mark, MemberState, Recovery, SegmentState, Shard,
    Space,
};

use crate::world::World;

/// A log has about half as many open segments while nothing holds its trim mark back.
const LONG_LOG: usize = 8;

/// A name in the tally, and whether it has just been reached.
type Path = (&'static str, bool);

impl World {
    /// Only the balancing of load takes a shard to a node that has as many as its steward.
    pub(crate) fn planner_advised(&mut self, advice: &Advice) {
        let map = self.map();
        let (from, to) =
            (map.shards[advice.shard.index()].placement.steward, advice.placement.steward);
        let held = |node| map.shards.iter().filter(|row| row.placement.steward == node).count();
        let stays = map.members.get(&from).is_some_and(|row| row.state == MemberState::Active);
        if from != to && stays && held(to) >= held(from) {
            let among_many = map.members.len() > 32;
            self.tally.add("moves for load", 1);
            self.tally.add("moves for load among over 32 nodes", among_many.into());
        }
    }

    pub(crate) fn tally_changes(&mut self, delta: &Delta) {
        let map = self.raft.state.map();
        let mut paths = Vec::new();
        for change in &delta.changes {
            match change {
                Change::Shard(id, row) => {
                    let before = self.map_before.shards.get(id.index());
                    paths.extend(before.into_iter().flat_map(|old| shard_paths(old, row, map)));
                }
                Change::Recovery(id, Some(row)) => {
                    let before = self.map_before.recoveries.get(id);
                    paths.extend(recovery_paths(*id, before, row, map));
                    let replies = row.tail.as_ref().is_some_and(|tail| !tail.replies.is_empty());
                    paths.push((
                        "tails with replies in a scan",
                        replies && self.ledger.scan.is_some(),
                    ));
                }
                Change::Segment(_, Some(row)) => {
                    paths.push(("segments kept", matches!(row.state, SegmentState::Kept(_))));
                    let alike = || map.all_segments().filter(|(_, it)| it.state == row.state);
                    let is_open = matches!(row.state, SegmentState::Open(_));
                    paths.push(("logs held back", is_open && alike().count() > 4 * LONG_LOG));
                }
                Change::Segment(id, None) => paths.extend([
                    ("spares freed for a recovery", is_dead_spare(*id, &self.map_before)),
                    ("segments freed", true),
                    ("segments freed past lost tables", map.shards.iter().any(is_lost)),
                ]),
                Change::Passed(passed) => paths.extend([
                    ("expiries with no delete", true),
                    ("passed times forgotten", passed.is_none()),
                ]),
                Change::InPlace(_, Some(_)) => paths.push(("tails decided in place", true)),
                Change::Owed(_, _, Some(_)) => paths.push(("bytes owed to a replica", true)),
                Change::Owed(id, server, None) => {
                    let mut replicas = map.segment(*id).into_iter().flat_map(|row| &row.replicas);
                    let is_paid = replicas.clone().any(|replica| replica.server == *server);
                    paths.push(("owed bytes written", is_paid));
                    paths.push((
                        "owed bytes written to the last replica",
                        is_paid
                            && replicas.all(|it| it.server == *server || !self.survives(it.server)),
                    ));
                }
                Change::Server(id, Some(_)) => {
                    paths.extend(server_paths(*id, &self.map_before, map))
                }
                Change::Mark(mark, is_set) => paths.push(match mark {
                    Mark::Unwritten(_) => ("first tables written", !is_set),
                    Mark::Doubtful(_) => ("doubtful tables gone over", !is_set),
                    Mark::Needed(..) => ("servers needed for damage", *is_set),
                    Mark::Unsettled(_) => ("needed servers gone", *is_set),
                    Mark::Bequeathed(_, bequest) => match bequest.kind {
                        BequestKind::Spare => ("spare bequests", *is_set),
                        BequestKind::Sole => ("sole bequests", *is_set),
                        BequestKind::Late => ("late bequests", *is_set),
                    },
                    Mark::Stranded(..) => ("stranded indexes", *is_set),
                    Mark::FalseFloor(..) => ("false floors", *is_set),
                    Mark::Flawed(_) => ("flawed segments", *is_set),
                    Mark::LostSlots(_) => ("lost slots", *is_set),
                    Mark::LostRecords(_) => ("lost records", *is_set),
                }),
                Change::Globals(globals) => paths.extend([
                    ("full pools", globals.space == Space::Full),
                    ("crowded pools", globals.space == Space::Crowded),
                ]),
                _ => {}
            }
        }
        paths.into_iter().for_each(|(name, reached)| self.tally.add(name, reached.into()));
        self.check_departures(delta);
        delta.changes.iter().for_each(|change| self.map_before.change(change.clone()));
    }
}

fn is_lost(row: &Shard) -> bool {
    row.tables.are_lost()
}

/// Whether the segment is open for a node that is evicted, and whose tail is not decided.
fn is_dead_spare(id: SegmentId, map: &Map) -> bool {
    let Some(SegmentState::Open(writer)) = map.segment(id).map(|row| row.state) else {
        return false;
    };
    map.recoveries.get(&writer).is_some_and(|row| row.tail.is_none())
}

fn is_short(map: &Map) -> bool {
    !map.globals.space.has_room()
}

fn shard_paths(old: &Shard, row: &Shard, map: &Map) -> [Path; 7] {
    let steward = old.placement.steward;
    let handed_over = steward != row.placement.steward && map.members.contains_key(&steward);
    let was_short = old.tables.all_replicas().count() == 1;
    [
        ("drafts", old.draft.is_none() && row.draft.is_some()),
        ("tables shrunk", row.tables.buckets < old.tables.buckets),
        (
            "drafts of one replica",
            row.draft.as_ref().is_some_and(|draft| draft.replicas.len() == 1),
        ),
        ("shards with only stale tables", row.tables.replicas.is_empty() && !is_lost(row)),
        ("tables lost before their repair", was_short && !is_lost(old) && is_lost(row)),
        ("lost shards handed over", handed_over && is_lost(row)),
        ("moves while space is short", handed_over && is_short(map)),
    ]
}

fn recovery_paths(id: Incarnation, old: Option<&Recovery>, row: &Recovery, map: &Map) -> [Path; 6] {
    let held = |state| map.all_segments().filter(move |(_, segment)| segment.state == state);
    let decided = row.tail.as_ref().filter(|_| old.is_some_and(|old| old.tail.is_none()));
    let tail_is_lost =
        held(SegmentState::Pinned(id)).any(|(_, segment)| segment.replicas.is_empty());
    let is_replayed = row.done && row.tail.as_ref().is_some_and(|tail| !tail.records.is_empty());
    let servers_up = map.servers.values().filter(|server| server.up).count();
    let under_way = map.recoveries.values().filter(|row| !row.done).count();
    [
        ("recoveries", row.done),
        ("tails replayed with one server", is_replayed && servers_up == 1),
        ("tails with records", decided.is_some_and(|tail| !tail.records.is_empty())),
        ("recoveries past a lost tail", row.done && tail_is_lost),
        (
            "long logs left behind",
            old.is_none() && held(SegmentState::Open(id)).count() >= LONG_LOG,
        ),
        ("many recoveries while space is short", under_way >= 4 && is_short(map)),
    ]
}

fn server_paths(id: ServerId, old: &Map, map: &Map) -> [Path; 2] {
    let joined = !old.servers.contains_key(&id);
    let repair_waits = map.all_segments().any(|(_, segment)| segment.replicas.len() == 1);
    let none_up = map.servers.values().all(|server| !server.up);
    [
        (
            "servers added to a short pool in need of repair",
            joined && repair_waits && is_short(old),
        ),
        ("surveys with every server down", none_up && map.globals.cleaning.survey.is_some()),
    ]
}
