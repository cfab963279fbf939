//! Scripts in which a part is slow but not dead. That excuses no `UNKNOWN`, and no refusal after 2 s.

use hotshard_sim::*;

use crate::script::{assert_passes, at, crash, plan, server};

const COURSES: [Course; 4] =
    [Course::Steady, Course::Rising, Course::Wavering(100 * MILLI), Course::Wavering(SECOND)];
const SPAN: Nanos = 6 * SECOND;

fn cluster(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (4, 4, 12);
    plan.setup.region_bytes *= 2;
    plan.load = Load { keys: 200, hot_keys: 200, hurried_percent: 0, span: SPAN, ..plan.load };
    plan
}

/// Consecutive seeds take each course with each of the delays.
fn slow(seed: u64, millis: &[u64]) -> Fault {
    let (nth, course) = (seed as usize / COURSES.len(), COURSES[seed as usize % COURSES.len()]);
    Fault::Slow(Slowness { delay: millis[nth % millis.len()] * MILLI, course, span: SPAN })
}

fn node(number: usize) -> Who {
    Who::Host(Host::Node(number))
}

fn count(tally: &Tally, name: &str) -> u64 {
    tally.counts.get(name).copied().unwrap_or_default()
}

/// A run ends only when the server is up again. One that is silent for 200 ms may first be taken for dead.
#[test]
fn a_late_server_is_set_aside_once_and_comes_back() {
    for seed in 0..16 {
        let tally = assert_passes(1, |_| {
            let mut plan = cluster(seed);
            plan.scenes =
                vec![at(200, server(1), &[(0, Who::Subject, slow(seed, &[20, 100, 400, 550]))])];
            plan
        });
        let (downs, most) = (count(&tally, "live servers marked down"), 1 + seed / 8);
        assert!((1..=most).contains(&downs), "{downs} times with seed {seed}");
        assert_eq!(count(&tally, "errors as a part turned slow"), 0, "seed {seed}");
    }
}

#[test]
fn a_late_server_does_not_hold_up_a_failover() {
    assert_passes(24, |seed| {
        let mut plan = cluster(seed);
        let acts = [(0, server(1), slow(seed, &[180, 400])), (4 * SECOND, node(3), crash(1000))];
        plan.scenes = vec![at(200, Who::AnyNode, &acts)];
        plan
    });
}

#[test]
fn a_late_server_is_used_again_when_it_has_the_last_replicas() {
    assert_passes(24, |seed| {
        let mut plan = cluster(seed);
        let loss = SECOND / 2 + seed * 100 * MILLI;
        let acts = [(0, server(1), slow(seed, &[20, 60])), (loss, server(2), crash(1000))];
        plan.scenes = vec![at(200, Who::AnyNode, &acts)];
        plan
    });
}

#[test]
fn no_server_is_set_aside_if_too_few_would_be_left_or_most_are_as_slow() {
    let tally = assert_passes(12, |seed| {
        let mut plan = cluster(seed);
        let (servers, slowed) = [(2, 1), (4, 4), (4, 3)][seed as usize / 4];
        plan.setup.servers = servers;
        let acts = Vec::from_iter((0..slowed).map(|s| (0, server(s), slow(seed, &[20]))));
        plan.scenes = vec![at(200, Who::AnyNode, &acts)];
        plan
    });
    assert_eq!(
        (count(&tally, "live servers marked down"), count(&tally, "late nodes emptied")),
        (0, 0)
    );
}

#[test]
fn a_late_node_gives_up_its_shards_once_and_condemns_no_server() {
    for seed in 0..12 {
        let tally = assert_passes(1, |_| {
            let mut plan = cluster(seed);
            plan.scenes = vec![at(200, node(0), &[(0, Who::Subject, slow(seed, &[10, 40, 120]))])];
            plan
        });
        assert_eq!(count(&tally, "late nodes emptied"), 1, "seed {seed}");
        // At 120 ms the move takes as long as a failover, and like that may refuse a write that waits.
        assert!(seed >= 8 || count(&tally, "errors as a part turned slow") == 0, "seed {seed}");
        assert_eq!(count(&tally, "live servers marked down"), 0, "seed {seed}");
    }
}

#[test]
fn a_node_that_is_late_only_towards_nodes_gives_up_its_shards() {
    for seed in 0..6 {
        let tally = assert_passes(1, |_| {
            let mut plan = cluster(seed);
            plan.setup.nodes -= seed as usize / 3;
            let delay = [40, 10, 120][seed as usize % 3] * MILLI;
            let slow = Slowness { delay, course: Course::AmongNodes, span: SPAN };
            plan.scenes = vec![at(200, node(0), &[(0, Who::Subject, Fault::Slow(slow))])];
            plan
        });
        assert_eq!(count(&tally, "late nodes emptied"), 1, "seed {seed}");
    }
}

#[test]
fn a_late_node_is_not_made_the_recoverer() {
    let tally = assert_passes(32, |seed| {
        let mut plan = cluster(seed);
        let late = seed as usize / 8;
        let death = (4 * SECOND, node((late + 1) % 4), crash(1000));
        plan.scenes =
            vec![at(200, node(late), &[(0, Who::Subject, slow(seed, &[120, 160])), death])];
        plan
    });
    assert_eq!(count(&tally, "late recoverers"), 0);
}

fn failover_on_a_slow_disk(seed: u64, disk: Fault) -> Plan {
    let mut plan = cluster(seed);
    let [first, second] =
        [seed / 4 % 3, (seed / 4 + 1) % 3].map(|c| Who::Host(Host::Coordinator(c as usize)));
    let deaths = [node(3), server(0), second].map(|who| (3 * SECOND, who, crash(3000)));
    let acts = [&[(0, first, disk)][..], &deaths].concat();
    plan.scenes = vec![at(200, Who::AnyNode, &acts)];
    plan
}

#[test]
fn a_slow_disk_in_the_majority_that_is_left_gives_no_unknown() {
    assert_passes(48, |seed| failover_on_a_slow_disk(seed, slow(seed, &[120])));
}

/// That is the slowest disk that is promised, and one more sync would take it past 2 s.
#[test]
fn a_failover_waits_for_no_sync_that_it_can_do_without() {
    assert_passes(48, |seed| failover_on_a_slow_disk(seed, slow(0, &[200])));
}

/// Its recovery is given room, and has nothing to copy there.
#[test]
fn an_idle_node_may_die_while_a_disk_is_slow() {
    assert_passes(12, |seed| {
        let mut plan = failover_on_a_slow_disk(seed, slow(0, &[50]));
        plan.load.write_percent = 0;
        plan
    });
}

#[test]
fn the_first_seeds_pass_with_a_slow_part_too() {
    let tally =
        assert_passes(6 * Theme::TURNS.len() as u64, |seed| Plan::random(seed).with_slowness());
    assert!(count(&tally, "late nodes emptied") > 0);
}

/// One of two servers is 100 ms late, and requests come in floods.
#[test]
fn a_late_server_that_is_needed_causes_no_refusal() {
    assert_passes(96, |seed| Plan {
        seed,
        ..Plan::random(902_888).with_campaigns().with_slowness()
    });
}
