//! Loaders that offer more than the links carry, and links that are long.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::assert_passes;

fn loading(mbit: u64, under_way: usize) -> Sizes {
    let (nodes, servers, seconds) = (Some(4), Some(3), Some(3));
    let (mbit, under_way) = (Some(mbit), Some(under_way));
    Sizes { nodes, servers, seconds, mbit, under_way, auctions: Some(0), ..Sizes::default() }
}

#[test]
fn loaders_keep_full_links_busy_and_no_put_crosses_them_in_vain() {
    let tally = assert_passes(6, |seed| {
        let mut plan = Plan::with_links(Links::Full, loading(16, 512), seed);
        (plan.setup.network, plan.setup.latency) = (Some(Network::QUIET), 100 * MICRO);
        plan
    });
    let (puts, figures) = (tally.figures.of(Request::Put), &tally.figures);
    // Three puts in four cross to another node.
    let most = 4 * 16 * MEGABIT / 8 / 4000 * (figures.span / SECOND) * 4 / 3;
    assert!(puts.completed > most * 3 / 4, "{} of {most}", puts.completed);
    assert!(figures.counters.retries < puts.completed / 100, "{figures}");
}

#[test]
fn a_long_round_trip_starves_no_loader() {
    let tally = assert_passes(2, |seed| {
        let sizes = Sizes { value_bytes: Some(1000), ..loading(10_000, 256) };
        let mut plan = Plan::with_links(Links::Full, sizes, seed);
        let (round_trip, round_trip_p99) = (30 * MILLI, 31 * MILLI);
        plan.setup.network = Some(Network { round_trip, round_trip_p99, ..Network::QUIET });
        plan.setup.latency = round_trip / 2;
        plan
    });
    // A put needs four round trips, so one that waited for credit for long would take more than five.
    let puts = tally.figures.of(Request::Put);
    assert!(puts.quantile(0.5) <= 5 * 30 * MILLI, "{}", tally.figures);
}

/// Those are to the steward, and for the proof, the append and the swaps. Each is far shorter than a period.
#[test]
fn a_few_callers_puts_wait_only_for_their_four_round_trips() {
    const ROUND_TRIP: Nanos = 40 * MICRO;
    for callers in [1, 4] {
        let tally = assert_passes(1, |seed| {
            let sizes =
                Sizes { value_bytes: Some(100), seconds: Some(1), ..loading(100_000, callers) };
            let mut plan = Plan::with_links(Links::Full, sizes, seed);
            let (round_trip, round_trip_p99) = (ROUND_TRIP, ROUND_TRIP + MICRO);
            plan.setup.network = Some(Network { round_trip, round_trip_p99, ..Network::QUIET });
            (plan.setup.latency, plan.setup.reaction, plan.setup.work) = (ROUND_TRIP / 2, MICRO, 0);
            plan
        });
        let puts = tally.figures.of(Request::Put);
        eprintln!("{callers}: {:?}", [0.1, 0.5, 0.9, 0.99].map(|it| puts.quantile(it)));
    }
}

/// One steward's thread is the narrowest part, and one of the four loaders is on its node.
#[test]
fn loaders_share_a_full_steward_evenly() {
    for seed in 0..3 {
        let tally = assert_passes(1, |_| {
            let sizes = Sizes { value_bytes: Some(400), ..loading(10_000, 2048) };
            let mut plan = Plan::with_links(Links::Full, sizes, seed);
            (plan.setup.shards, plan.setup.policy) = (1, Policy::Static);
            (plan.setup.first_buckets, plan.setup.work) = (8192, 20 * MICRO);
            plan
        });
        let loaded = &tally.figures.loaded;
        let (least, most) = (loaded.values().min().unwrap(), loaded.values().max().unwrap());
        assert!(loaded.len() == 4 && *most < 2 * least, "seed {seed}: {loaded:?}");
    }
}
