//! Links that are noisy or full. With no fault they may cost time, and nothing else.

use hotshard_map::Counters;
use hotshard_sim::*;

use crate::script::{assert_passes, at, plan};

fn small() -> Sizes {
    Sizes { nodes: Some(3), servers: Some(3), seconds: Some(2), ..Sizes::default() }
}

#[test]
fn the_cloud_network_upsets_nothing() {
    let tally = assert_passes(8, |seed| Plan::with_links(Links::Cloud, small(), seed));
    assert!(tally.counts.contains_key("packets lost"));
    assert!(tally.figures.of(Request::Lookups).quantile(0.5) >= Network::CLOUD.round_trip);
}

#[test]
fn crowded_hosts_refuse_no_update() {
    let sizes =
        Sizes { nodes: Some(4), servers: Some(4), auctions: Some(1000), ..Sizes::default() };
    let tally = assert_passes(4, |seed| Plan::with_links(Links::Crowded, sizes, seed));
    assert_eq!(tally.figures.of(Request::Update).refused, 0, "{}", tally.figures);
}

/// A round begins some 2,000 keys, and a period brings 3,000.
#[test]
fn a_long_period_does_not_bound_a_bidders_rate() {
    let sizes = Sizes { nodes: Some(1), auctions: Some(30_000), seconds: Some(1), ..small() };
    let tally = assert_passes(2, |seed| {
        let mut plan = Plan::with_links(Links::Cloud, sizes, seed);
        plan.setup.network = Some(Network { round_trip: 4 * MILLI, ..Network::QUIET });
        plan.setup.tuning.gather = std::time::Duration::from_millis(5);
        // The other clients give some lookups less time than a round trip takes.
        plan.load.rate = 1;
        plan
    });
    let auctions = tally.figures.of(Request::Lookups);
    assert!(auctions.completed > 55_000 && auctions.refused == 0, "{}", tally.figures);
    assert!(auctions.quantile(0.5) < 20 * MILLI, "{}", tally.figures);
}

#[test]
fn loaders_that_fill_their_links_upset_nothing() {
    let tally = assert_passes(12, |seed| Plan::with_links(Links::Full, small(), seed));
    assert!(tally.counts.contains_key("packets that a full port dropped"));
}

#[test]
fn one_narrow_link_upsets_nothing() {
    assert_passes(4, |seed| Plan::with_links(Links::Narrow, small(), seed));
}

/// The oldest node has the narrow port. Lost packets make a steward seem silent to it, so it reads that one's log ahead.
#[test]
fn a_node_whose_port_is_full_does_not_flood_it_with_a_silent_stewards_log() {
    assert_passes(1, |_| Plan::with_links(Links::Narrow, Sizes::default(), 5));
}

#[test]
fn loaders_get_no_more_than_the_ports_carry() {
    let sizes = Sizes { mbit: Some(8), under_way: Some(16), auctions: Some(0), ..small() };
    let Report { tally, .. } = run(&Plan::with_links(Links::Full, sizes, 0), false);
    let (puts, seconds) = (tally.figures.of(Request::Put), tally.figures.span / SECOND);
    // Two puts in three cross to another node.
    let most = 3 * 8 * MEGABIT / 8 / 4000 * seconds * 3 / 2;
    assert!((1..most).contains(&puts.completed), "{} of {most}", puts.completed);
    assert!(tally.counts.contains_key("packets that a full port dropped"));
}

#[test]
fn an_eviction_fails_a_plan_that_has_no_fault() {
    let mut plan = Plan::with_links(Links::Cloud, Sizes { auctions: Some(0), ..small() }, 0);
    let shut = Fault::Narrow { rates: Rates { inward: 10_000, outward: 10_000 }, span: 2 * SECOND };
    plan.scenes = vec![at(0, Who::AnyNode, &[(0, Who::Subject, shut)])];
    let Report { failure, tally } = run(&plan, false);
    assert_eq!(
        (failure.map(|it| it.check), tally.figures.evictions > 0),
        (Some(Check::Calm), true)
    );
}

#[test]
fn a_seed_with_a_network_replays_exactly() {
    let plan = Plan::with_links(Links::Full, small(), 1).with_noise();
    assert_eq!(run(&plan, false), run(&plan, false));
}

/// One or two puts go to a steward whose port takes over a second for each, on the way in or to the pool.
#[test]
fn a_frame_that_takes_a_second_does_not_cut_its_link() {
    let (wide, rate) = (Rates::WIDE, 4 * MEGABIT);
    let ways = [Rates { inward: rate, ..wide }, Rates { outward: rate, ..wide }];
    for (seed, rates) in (0..8).zip(ways.into_iter().cycle()) {
        let mut plan = Plan::with_links(Links::Cloud, small(), seed);
        (plan.setup.network, plan.setup.shards) =
            (Some(Network { mtu: 1500, ..Network::QUIET }), 1);
        (plan.setup.segment_bytes, plan.load.rate, plan.load.span) = (4 << 20, 1, 3 * SECOND);
        let narrow = Fault::Narrow { rates, span: 3 * SECOND };
        let loader = Fault::Load(Loader { under_way: 1, value_bytes: 700_000, span: MILLI });
        let loaders = (0..2).map(|n| (0, Who::Host(Host::Node(n)), loader));
        plan.scenes =
            vec![at(200, Who::Owner, &Vec::from_iter(loaders.chain([(0, Who::Subject, narrow)])))];
        assert_eq!(run(&plan, false).tally.figures.evictions, 0, "seed {seed}");
    }
}

/// All of a steward's links stall for one time-out of TCP's, if it is `warned`. Then comes the `fault`.
fn after_a_lull(warned: bool, fault: Fault, seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.shards, plan.load.span, plan.load.hurried_percent) = (6, 5 * SECOND, 0);
    let acts = [(0, Who::Subject, stall(350)), (3 * SECOND, Who::Subject, fault)];
    plan.scenes = vec![at(200, Who::Owner, &acts[usize::from(!warned)..])];
    plan
}

fn stall(millis: u64) -> Fault {
    Fault::Hold { others: Hosts::ALL, way: Way::Both, span: millis * MILLI }
}

#[test]
fn a_node_whose_links_have_had_a_time_out_outlasts_two_in_a_row() {
    let evictions =
        |warned| assert_passes(8, |seed| after_a_lull(warned, stall(700), seed)).figures.evictions;
    assert_eq!([false, true].map(evictions), [8, 0]);
}

/// The lull is too long ago to excuse an `UNKNOWN`, or a refusal after 2 s.
#[test]
fn its_death_is_still_made_good_in_time() {
    let death = |seed| Fault::Crash { down: 4 * SECOND, silent: seed % 4 > 0 };
    assert_eq!(
        assert_passes(16, |seed| after_a_lull(true, death(seed), seed)).figures.evictions,
        16
    );
}

#[test]
fn hedges_stay_within_their_budget_in_an_overload() {
    let sizes = Sizes { auctions: Some(1500), mbit: Some(100), servers: Some(4), ..small() };
    let Counters { hedges, pool_verbs, .. } =
        run(&Plan::with_links(Links::Cloud, sizes, 0), false).tally.figures.counters;
    assert!((1..pool_verbs / 20).contains(&hedges), "{hedges} in {pool_verbs}");
}
