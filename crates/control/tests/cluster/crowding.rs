//! The verdict on a crowded pool whose room lies in open segments.

use hotshard_map::Space;

use crate::cleaning::filled;
use crate::model::{Cluster, Shape, ms};

/// Adds data a little at a time under overwrites, as spends with ids do, until those would be rationed.
/// It calls `each` ten times a second.
fn fill_with_ids(seed: u64, each: impl Fn(&mut Cluster, u32)) {
    let shape = Shape { nodes: 3, segments_per_server: 32, seed, ..Shape::default() };
    let mut cluster = filled(&shape, 44);
    cluster.within(ms(5000), |c| c.map().globals.space == Space::Crowded);
    cluster.world.records.put_rate = 100.0;
    let rationed = (0..1000).any(|nth| {
        each(&mut cluster, nth);
        cluster.world.records.homes.extend([None; 4]);
        cluster.world.records.loading = nth % 8 > 0;
        cluster.run(ms(100));
        assert_eq!(cluster.world.records.refused, 0, "the pool has been full, with seed {seed}");
        cluster.map().rationed.is_some()
    });
    assert!(rationed, "puts have stopped, with seed {seed}");
    cluster.world.records.assert_none_freed(cluster.map());

    (cluster.world.records.loading, cluster.world.records.seals_wait) = (false, false);
    cluster.world.records.homes.truncate(64 * 10);
    cluster.within(ms(5000), |c| c.map().packed.is_none());
}

#[test]
fn further_spares_do_not_make_a_crowded_pool_full() {
    for seed in 1..=4 {
        fill_with_ids(seed, |c, _| c.world.records.extra_spares = 1);
    }
}

#[test]
fn late_seals_do_not_make_a_crowded_pool_full() {
    for seed in 1..=4 {
        fill_with_ids(seed, |c, nth| {
            (c.world.records.extra_spares, c.world.records.seals_wait) = (1, nth % 6 > 0);
        });
    }
}

/// Few keys are overwritten, so all garbage lies in the segments that are yet to be sealed.
#[test]
fn seals_that_take_seconds_do_not_make_a_crowded_pool_full() {
    for seed in 1..=4 {
        let shape = Shape { nodes: 3, segments_per_server: 32, seed, ..Shape::default() };
        let mut cluster = filled(&shape, 44);
        cluster.within(ms(5000), |c| c.map().globals.space == Space::Crowded);
        let records = &mut cluster.world.records;
        (records.cold, records.put_rate) = (records.homes.len() - 64, 10_000.0);
        for nth in 0..60 {
            cluster.world.records.seals_wait = nth % 30 < 25;
            cluster.run(ms(100));
        }
        let records = &cluster.world.records;
        assert!(records.held > 0 && records.refused == 0, "{} were refused", records.refused);
    }
}
