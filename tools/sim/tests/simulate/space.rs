//! Scripts about the pool's space.

use hotshard_sim::*;

use crate::script::{
    SEGMENT, assert_passes, assert_reaches, at, crash, cut, on, overfull, plan, server,
};

/// The table's rebuild is so slow that it stays stale while clients write the pool over.
/// Only about every other run seals a kept segment, so it takes many for some to be sure to.
#[test]
fn records_are_cleaned_while_a_table_is_stale() {
    let tally = assert_passes(24, |seed| {
        let mut plan = plan(seed);
        (plan.setup.first_buckets, plan.setup.region_bytes) = (256, 100 * SEGMENT);
        plan.setup.tuning.bulk_bytes_per_second = Some(40_000);
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) =
            (SEGMENT / 4, 1000, 5 * SECOND);
        let away = [(0, Who::Subject, Fault::Pause(4 * SECOND))];
        plan.scenes = vec![at(500, Who::AnyServer, &away)];
        plan
    });
    let [kept, freed] = ["segments kept", "segments freed"].map(|name| tally.counts[name]);
    assert!(kept * 10 < freed, "{kept} segments were kept, and {freed} freed");
}

/// Tables of 12 segments lie among the many open segments of a pool that has been written over.
#[test]
fn open_segments_make_way_for_the_replica_that_a_large_table_lacks() {
    assert_reaches(&["segments closed for a table", "drafts of one replica"], 4, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (5, 4, 10);
        (plan.setup.first_buckets, plan.setup.region_bytes) = (768, 128 * SEGMENT);
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) =
            (SEGMENT / 4, 1000, 4 * SECOND);
        plan.scenes = vec![at(3500, Who::AnyServer, &[(0, Who::Subject, crash(5000))])];
        plan
    });
}

/// The log that the stale tables keep lies among all else. Their server comes back while some are still stale.
#[test]
fn kept_segments_make_way_for_the_replica_that_a_large_table_lacks() {
    assert_reaches(&["kept segments moved for a table", "drafts of one replica"], 4, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (4, 3 + seed as usize % 2, 8);
        (plan.setup.first_buckets, plan.setup.region_bytes) = (1024, 176 * SEGMENT);
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) =
            (SEGMENT / 4, 3000, 4 * SECOND);
        let away = cut(Hosts::ALL, Way::Both, 1000 + seed % 4 * 300);
        plan.scenes = vec![at(2500, Who::AnyServer, &[(0, Who::Subject, away)])];
        plan
    });
}

/// A node without shards is left out and not evicted, so it never confirms its last replies. Meanwhile
/// the others write the pool over several times.
#[test]
fn a_node_that_is_left_out_keeps_no_segments_from_the_cleaner() {
    let tally = assert_passes(8, |seed| {
        let mut plan = plan(seed);
        (plan.setup.guest, plan.setup.region_bytes) = (true, 60 * SEGMENT);
        plan.load.write_percent = 90;
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) =
            (SEGMENT / 4, 4000, 4 * SECOND);
        let acts = [(0, Who::Subject, cut(Hosts::NODES, Way::In, 3000))];
        plan.scenes = vec![at(500, Who::Host(Host::Node(2)), &acts)];
        plan
    });
    assert!(tally.counts["segments freed"] > 8 * 150, "{:?}", tally.counts);
    assert_eq!(tally.counts.get("logs held back"), None);
}

/// One of two servers is cut off for 4 s, just as a steward appends.
fn one_server_left(seed: u64, then: &[(Nanos, Who, Fault)]) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.setup.shards) = (2, 3);
    let away = (0, server(0), cut(Hosts::ALL, Way::Both, 4000));
    plan.scenes = vec![on(300, Cue::Write, &[&[away], then].concat())];
    plan
}

#[test]
fn a_dead_node_is_recovered_from_the_last_server() {
    assert_reaches(&["tails replayed with one server", "owed bytes written"], 6, |seed| {
        one_server_left(seed, &[(5 * MILLI, Who::Subject, crash(100))])
    });
}

/// The writes were read while only the server that then dies had them.
#[test]
fn what_was_recovered_from_the_last_server_outlives_it() {
    let paths = ["tails replayed with one server", "owed bytes written to the last replica"];
    assert_reaches(&paths, 6, |seed| {
        let dies = (5 * MILLI, Who::Subject, crash(100));
        one_server_left(seed, &[dies, (3 * SECOND, server(1), crash(10))])
    });
}

#[test]
fn writes_that_reach_only_the_last_server_are_settled_without_a_second() {
    assert_reaches(&["tails replayed with one server"], 6, |seed| one_server_left(seed, &[]));
}

#[test]
fn writes_that_reach_only_the_last_server_are_not_acknowledged() {
    let tally = assert_passes(12, |seed| {
        let mut plan = plan(seed);
        (plan.setup.servers, plan.setup.shards, plan.setup.guest) = (2, 3, true);
        (plan.setup.latency, plan.load.rate, plan.load.span) = (MILLI, 3000, SECOND / 2);
        plan.scenes = vec![on(300, Cue::Write, &[(0, server(0), Fault::Pause(4 * SECOND))])];
        plan
    });
    assert!(tally.counts.contains_key("bytes owed to a replica"));
    assert_eq!(tally.counts.get("changes acknowledged with one server"), None);
}

/// The stewards delete while a server's loss has left nothing that a copy may take.
#[test]
fn a_dead_node_is_recovered_in_a_pool_with_no_room_for_a_copy() {
    assert_reaches(&["tails decided in place", "full pools"], 6, |seed| {
        let mut plan = overfull(seed);
        (plan.load.delete_percent, plan.load.span) = (10, 3 * SECOND);
        let away = [(0, server(0), cut(Hosts::ALL, Way::Both, 3000))];
        let dies = [(0, Who::Subject, crash(100))];
        plan.scenes = vec![at(1000, Who::AnyNode, &away), on(2000, Cue::Write, &dies)];
        plan
    });
}

/// Each append breaks the node's links, and so closes its segments.
#[test]
fn appends_that_keep_failing_leave_no_segments_behind() {
    let tally = assert_passes(6, |seed| {
        let mut plan = plan(seed);
        (plan.setup.region_bytes, plan.load.span) = (40 * SEGMENT, 4 * SECOND);
        let links = Fault::Break { others: Hosts::SERVERS, far_end: false, lag: 0 };
        let once = |skip| Scene {
            start: Start::On { cue: Cue::Write, skip },
            ..at(300, Who::Subject, &[(0, Who::Subject, links)])
        };
        plan.scenes = (0..200).map(once).collect();
        plan
    });
    assert_eq!(tally.counts.get("logs held back"), None);
}

#[test]
fn the_first_seeds_with_scarce_room_pass() {
    let tally = assert_passes(150, Plan::scarce);
    for path in ["tails decided in place", "owed bytes written", "full pools", "ids_repeated"] {
        assert!(tally.counts.contains_key(path), "no seed reached {path:?}");
    }
}

/// Meanwhile a node's clock steps back, which must not bring a key back that was seen to be gone.
#[test]
fn keys_expire_for_good_with_one_server_left() {
    assert_reaches(&["expiries with no delete"], 12, |seed| {
        let step = Fault::StepWall { millis: -3000 };
        let mut plan = one_server_left(seed, &[(3 * SECOND, Who::AnyNode, step)]);
        (plan.load.expiring_percent, plan.load.span) = (50, 4 * SECOND);
        plan
    });
}

/// Other keys take about two thirds of a small pool's room, and the ids of spends then fill it.
fn spends_fill_a_small_pool(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.nodes, plan.setup.shards) = (3 + seed as usize % 2, 12);
    plan.setup.region_bytes = (32 + seed % 3 * 8) * SEGMENT;
    plan.setup.id_memory = 5 * SECOND;
    let budgets = [24, 100][seed as usize / 6 % 2];
    plan.load = Load {
        keys: budgets + 20 * (plan.setup.region_bytes / SEGMENT) as usize,
        budgets,
        hot_keys: budgets,
        most_value_bytes: 300,
        overfull: true,
        rate: 3000,
        write_percent: 100,
        hurried_percent: 0,
        span: 10 * SECOND,
        ..plan.load
    };
    plan
}

#[test]
fn rationed_ids_slow_spends_down_and_never_fill_the_pool() {
    let tally = assert_passes(2, spends_fill_a_small_pool);
    assert!(tally.counts["too many ids"] > 0, "{:#?}", tally.counts);
    assert_eq!(tally.counts.get("full pools"), None);
}

/// A rush of spends fills that pool, and a trickle follows.
fn a_rush_of_spends(seed: u64, id_memory: Nanos, span: Nanos, rate: u64) -> Plan {
    let mut plan = spends_fill_a_small_pool(seed);
    (plan.setup.id_memory, plan.load.span, plan.load.rate) = (id_memory, span, rate);
    let rush = Fault::Rush { span: 8 * SECOND, gap: 300 * MICRO, batch: 1, write_percent: 100 };
    plan.scenes = vec![at(500, Who::AnyNode, &[(0, Who::Subject, rush)])];
    plan
}

/// Each run ends with a dozen puts of new keys, which may be refused at first. A full pool refuses thousands.
fn assert_spends_get_no_oom(seeds: u64, script: impl Fn(u64) -> Plan + Sync) {
    let counts = assert_passes(seeds, script).counts;
    assert!(counts["too many ids"] > 0, "{counts:#?}");
    assert!(counts.get("OOM").is_none_or(|count| *count < 50 * seeds), "{counts:#?}");
}

#[test]
fn ids_that_are_remembered_for_long_only_slow_spends_down() {
    assert_spends_get_no_oom(2, |seed| a_rush_of_spends(seed, 300 * SECOND, 140 * SECOND, 40));
}

#[test]
fn a_new_leader_knows_that_ids_have_filled_the_pool() {
    assert_spends_get_no_oom(6, |seed| {
        let mut plan = a_rush_of_spends(seed, 60 * SECOND, 25 * SECOND, 100);
        plan.scenes.push(at(12_000, Who::Leader, &[(0, Who::Subject, crash(3000))]));
        plan
    });
}

#[test]
fn the_open_segments_of_spends_do_not_fill_a_pool_that_is_nearly_crowded() {
    assert_spends_get_no_oom(6, |seed| Plan {
        scenes: Vec::new(),
        ..a_rush_of_spends(seed, 60 * SECOND, 15 * SECOND, 500)
    });
}

/// Caps take from about half of the pool to all that it lets in. Their tombstones are as large as they are.
fn caps_with_ids(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.nodes, plan.setup.shards) = (3 + seed as usize % 2, 12);
    (plan.setup.first_buckets, plan.setup.region_bytes) = (8, (48 + seed % 3 * 16) * SEGMENT);
    plan.setup.id_memory = 15 * SECOND;
    plan.load = Load {
        keys: [14, 18, 24][seed as usize / 3 % 3] * (plan.setup.region_bytes / SEGMENT) as usize,
        caps: true,
        most_value_bytes: 900,
        overfull: true,
        rate: 50,
        hurried_percent: 0,
        span: 6 * SECOND,
        ..plan.load
    };
    plan
}

/// Nothing, or the death of a server, a steward or the leader.
fn strike(seed: u64, millis: u64) -> Vec<Scene> {
    let struck = [Who::AnyServer, Who::AnyNode, Who::Leader].get(seed as usize / 2 % 4).copied();
    Vec::from_iter(struck.map(|who| at(millis, who, &[(0, Who::Subject, crash(3000))])))
}

/// As in every run, repeats must get their first replies, and at the end deletes and puts must succeed.
#[test]
fn writes_go_on_after_caps_with_ids_expire_together() {
    assert_passes(8, |seed| {
        let mut plan = caps_with_ids(seed);
        (plan.load.expiring_percent, plan.load.expire_at) = (100, Some(5 * SECOND));
        Plan { scenes: strike(seed, 1500), ..plan }
    });
}

#[test]
fn writes_go_on_after_caps_with_ids_are_deleted_together() {
    assert_passes(8, |seed| {
        let mut plan = caps_with_ids(seed);
        (plan.load.write_percent, plan.load.delete_percent) = (100, 100);
        let rush = Fault::Rush { span: SECOND / 2, gap: 200 * MICRO, batch: 1, write_percent: 100 };
        plan.scenes = strike(seed, 1000);
        plan.scenes.push(at(2500, Who::AnyNode, &[(0, Who::Subject, rush)]));
        plan
    });
}

/// A server is away, so the pool has no room for tombstones. A steward dies as it logs the deletes.
#[test]
fn caps_with_ids_are_buried_and_stay_so_when_their_steward_dies() {
    assert_reaches(&["burials"], 8, |seed| {
        let mut plan = caps_with_ids(seed);
        (plan.load.write_percent, plan.load.delete_percent) = (100, 70);
        let rush = Fault::Rush { span: SECOND, gap: 300 * MICRO, batch: 1, write_percent: 100 };
        let away = [(0, server(0), cut(Hosts::ALL, Way::Both, 4000))];
        plan.scenes = vec![
            at(500, Who::AnyNode, &away),
            at(2500, Who::AnyNode, &[(0, Who::Subject, rush)]),
            on(2600 + seed % 8 * 100, Cue::Write, &[(0, Who::Subject, crash(100))]),
        ];
        plan
    });
}

#[test]
fn a_late_server_whose_room_is_needed_stays_in_use() {
    let tally = assert_passes(4, |seed| {
        let mut plan = overfull(seed);
        (plan.load.span, plan.load.rate) = (20 * SECOND, 30);
        let late =
            Fault::Slow(Slowness { delay: 20 * MILLI, course: Course::Steady, span: 6 * SECOND });
        plan.scenes = vec![at(1500, server(1), &[(0, Who::Subject, late)])];
        plan
    });
    assert_eq!(tally.counts.get("live servers marked down"), None);
}
