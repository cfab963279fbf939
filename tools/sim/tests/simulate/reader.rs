//! What a lookup costs in calm times. The node answers whatever the reader leaves open, so only counts can show
//! that the reader works.

use hotshard_node::{Route, Tuning};
use hotshard_sim::*;

use crate::script::{assert_passes, at, by_tables, plan, server};

fn calm_tally(seeds: u64, tuning: Tuning, write_percent: u64) -> Tally {
    assert_passes(seeds, |seed| {
        let mut plan = plan(seed);
        plan.setup.tuning = tuning;
        (plan.setup.shards, plan.setup.servers, plan.setup.first_buckets) = (4, 6, 64);
        plan.load = Load { keys: 400, rate: 2000, write_percent, ..plan.load };
        plan
    })
}

/// Each count for a lookup that the reader answered.
fn calm(route: Route, write_percent: u64) -> impl Fn(&str) -> f64 {
    let tally = calm_tally(4, Tuning { route, ..Tuning::default() }, write_percent);
    let count = move |name: &str| {
        tally.counts.get(&*format!("{name} under load")).map_or(0.0, |it| *it as f64)
    };
    let answered = count("lookups_direct") + count("lookups_owner") + count("lookups_local");
    assert!(answered > 10_000.0);
    move |name| count(name) / answered
}

#[test]
fn the_table_route_asks_no_steward_and_keeps_copies() {
    let share = calm(Route::Table, 0);
    assert!(share("lookups_referred") < 0.001 && share("lookups_served") < 0.001);
    assert!(share("lookups_local") > 0.5);
    // At so low a rate, most are for clocks and floor words.
    assert!(share("pool_verbs") < 5.5);
}

#[test]
fn the_owner_route_reads_no_table() {
    let share = calm(Route::Owner, 0);
    assert!(share("lookups_referred") < 0.001 && share("lookups_direct") < 0.001);
    assert!(share("lookups_served") < 0.5);
}

#[test]
fn writes_send_hardly_a_lookup_to_its_steward() {
    for route in [Route::Auto, Route::Table, Route::Owner] {
        assert!(calm(route, 30)("lookups_referred") < 0.01);
    }
}

/// A batch has many packets, and one in fifty is late. With a third round trip, hardly any would be in time.
/// Each run ends with faults that its seed draws, so four seeds give anything from 49 to 53%.
#[test]
fn the_median_batch_takes_two_round_trips_by_any_route() {
    for route in [Route::Auto, Route::Table, Route::Owner] {
        for no_copies in [false, true] {
            let counts = calm_tally(16, Tuning { route, no_copies, ..Tuning::default() }, 0).counts;
            let [quick, slow] =
                ["batches within two round trips", "slower batches"].map(|it| counts[it]);
            assert!(quick > slow, "{route:?}, {no_copies}: {quick} and {slow}");
        }
    }
}

/// Both replicas of some records are damaged while readers have copies, and their keys are then put again.
pub fn copies_of_lost_records(seed: u64) -> Plan {
    let mut plan = by_tables(plan(seed));
    plan.load = Load { rate: 1000, write_percent: 10, ..plan.load };
    let damage = Fault::DamageLogs { harm: Harm::Zero(Which::First, 1 << 16), both: true };
    let acts = [0, 1, 2].map(|nth| (0, server(nth), damage));
    plan.scenes = vec![at(800, Who::Owner, &acts)];
    plan
}

#[test]
fn no_copy_outlives_a_lost_record_that_is_replaced() {
    assert_passes(8, copies_of_lost_records);
}
