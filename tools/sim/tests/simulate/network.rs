//! Links that are noisy or full. With no fault they may cost time, and nothing else.

use hotshard_sim::*;

use crate::script::assert_passes;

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
    plan.scenes = vec![crate::script::at(0, Who::AnyNode, &[(0, Who::Subject, shut)])];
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
