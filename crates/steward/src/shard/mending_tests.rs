//! A steward reads and mends two tables of one bucket, whose verbs run in a chosen order.

use std::collections::VecDeque;

use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_context::proof::Held;
use hotshard_context::purpose::Purpose;
use hotshard_context::testing::with_tables;
use hotshard_format::ids::{BatchNumber, MapVersion, ServerId, ShardId};
use hotshard_format::slot::Slot;
use hotshard_format::table::CELL_BYTES;
use hotshard_format::time::Moment;
use hotshard_map::{Extent, Server};
use hotshard_wire::verb::Verb;

use super::ShardState;

const SERVERS: [ServerId; 2] = [ServerId(1), ServerId(2)];

#[derive(Clone, Copy, Debug)]
enum Event {
    Fetch(Waiter),
    /// The oldest verb for this table runs, and is answered.
    Run(usize),
    Prove,
    Wipe(usize),
}

struct Scene {
    ctx: Context,
    shard: ShardState,
    /// The key's slot, which is the first.
    slot: Slot,
    tables: [Vec<u8>; 2],
    links: [VecDeque<(Purpose, Vec<u8>)>; 2],
}

impl Scene {
    fn new() -> Self {
        let mut ctx = with_tables(SERVERS.map(|server| Extent { server, offset: 0 }));
        ctx.lease = Moment::NEVER;
        for id in SERVERS {
            let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
            let row =
                Server { address, incarnation, region_bytes, up: true, draining, swept, berth };
            ctx.map.servers.insert(id, row);
            ctx.pool.add_healthy(id);
        }
        let shard = ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
        let mut slots = [Slot::UNUSED; 8];
        slots[0] = Slot::in_batch(7, 0, 24, false).after(Slot::UNUSED);
        let tables = [(); 2].map(|()| ctx.map.checks(shard.id).encode(0, slots));
        Self { ctx, shard, slot: slots[0], tables, links: Default::default() }
    }

    fn slots(&self) -> [Option<Slot>; 2] {
        let checks = self.ctx.map.checks(self.shard.id);
        self.tables.each_ref().map(|table| checks.slot(0, table.first_chunk().unwrap()))
    }

    /// What the steward and the servers can do next.
    fn pending(&self) -> Vec<Event> {
        let runs = (0..2).filter(|&nth| !self.links[nth].is_empty()).map(Event::Run);
        runs.chain((!self.ctx.proofs.is_empty()).then_some(Event::Prove)).collect()
    }

    fn step(&mut self, event: Event) {
        let Self { ctx, shard, tables, links, .. } = self;
        match event {
            Event::Fetch(waiter) => shard.fetch_page(ctx, 0, waiter).unwrap(),
            Event::Wipe(nth) => tables[nth][..CELL_BYTES].fill(0),
            Event::Prove => {
                let Some(Held::Fetch(fetch)) = ctx.proofs.pop() else { panic!("none is held") };
                shard.fetch_released(ctx, *fetch, true);
            }
            Event::Run(nth) => {
                let (purpose, verb) = links[nth].pop_front().unwrap();
                match (purpose, Verb::decode(&mut &verb[..]).unwrap()) {
                    (Purpose::Buckets(fetch), _) => {
                        shard.fetched(ctx, fetch, (SERVERS[nth], Some(&tables[nth])));
                    }
                    (_, Verb::Swap { offset, expected, new }) => {
                        let target = &mut tables[nth][offset as usize..][..new.len()];
                        if target == expected {
                            target.copy_from_slice(new);
                        }
                    }
                    other => panic!("{other:?}"),
                }
            }
        }
        // The shard is pooled, so no bucket stays in memory.
        shard.index.shed(BatchNumber(0));
        for (server, link) in SERVERS.into_iter().zip(links) {
            let (purposes, verbs) = ctx.pool.take_unsent(server);
            let mut rest = &verbs[..];
            for purpose in purposes {
                link.push_back((purpose, rest.to_vec()));
                Verb::decode(&mut rest).unwrap();
            }
        }
    }

    fn finish(&mut self) {
        while let Some(&event) = self.pending().first() {
            self.step(event);
        }
    }

    /// One read leaves placeholders, and the next mends them.
    fn mend(&mut self, waiter: Waiter) {
        for _ in 0..2 {
            self.step(Event::Fetch(waiter));
            self.finish();
        }
    }
}

/// Tries every way to go on from `done`, and counts those that keep the slot and those that lose it.
fn explore(done: &mut Vec<Event>, to_come: &[Event], ends: &mut [u32; 2]) {
    let (mut scene, mut was_lost) = (Scene::new(), false);
    for &event in &*done {
        scene.step(event);
        was_lost |= scene.shard.index.has_lost_slots();
    }
    assert!(!(was_lost && scene.slots().contains(&Some(scene.slot))), "it is back after {done:?}");
    let mut next = scene.pending();
    let first_new = next.len();
    next.extend(to_come);
    if next.is_empty() {
        scene.mend(Waiter::Renewal);
        let [Some(one), Some(other)] = scene.slots() else { panic!("unmended after {done:?}") };
        assert!(
            one == other
                && if one.is_lost() {
                    scene.shard.index.has_lost_slots()
                } else {
                    one == scene.slot && !was_lost
                }
        );
        ends[usize::from(one.is_lost())] += 1;
    }
    for (nth, event) in next.into_iter().enumerate() {
        let mut left = to_come.to_vec();
        nth.checked_sub(first_new).map(|at| left.remove(at));
        done.push(event);
        explore(done, &left, ends);
        done.pop();
    }
}

#[test]
fn no_mend_brings_a_slot_back_that_was_taken_for_lost() {
    for first in 0..2 {
        let to_come =
            [Event::Fetch(Waiter::Load), Event::Fetch(Waiter::Renewal), Event::Wipe(1 - first)];
        let wiped = placeholder_in(first);
        let mut ends = [0; 2];
        explore(&mut wiped.to_vec(), &to_come, &mut ends);
        assert!(!ends.contains(&0), "{ends:?}");
        explore(&mut vec![Event::Wipe(first)], &to_come, &mut ends);
    }
}

fn placeholder_in(table: usize) -> [Event; 6] {
    use Event::{Fetch, Prove, Run, Wipe};
    [Wipe(table), Fetch(Waiter::Renewal), Run(0), Run(1), Prove, Run(table)]
}

#[test]
fn no_late_swap_brings_a_slot_back_when_the_same_damage_recurs() {
    use Event::{Fetch, Prove, Run, Wipe};
    let events =
        [&placeholder_in(0)[..], &[Fetch(Waiter::Renewal), Run(0), Run(1), Prove]].concat();
    for steps in [5, events.len()] {
        let mut scene = Scene::new();
        events[..steps].iter().for_each(|&event| scene.step(event));
        // An heir has mended the slot and changed it.
        scene.step(Wipe(0));
        assert_eq!(scene.links[0].len(), 1);
        scene.step(Run(0));
        assert_eq!(scene.slots()[0], None);
    }
}

#[test]
fn no_slot_is_taken_for_lost_by_a_read_that_an_earlier_stewards_mend_could_follow() {
    for was_evicted in [false, true] {
        let (mut scene, version) = (Scene::new(), MapVersion(1));
        match was_evicted {
            true => scene.ctx.map.globals.last_eviction = version,
            false => scene.ctx.map.shards[0].handed_over = version,
        }
        scene.ctx.map.servers.get_mut(&SERVERS[0]).unwrap().swept = version;
        for event in [
            Event::Wipe(0),
            Event::Wipe(1),
            Event::Fetch(Waiter::Load),
            Event::Run(0),
            Event::Run(1),
        ] {
            scene.step(event);
        }
        // It may have landed between the reads and this news.
        scene.ctx.map.globals.settled = version;
        scene.ctx.map.servers.get_mut(&SERVERS[1]).unwrap().swept = version;
        scene.finish();
        assert!(!scene.shard.index.has_lost_slots() && scene.slots() == [None; 2]);

        scene.mend(Waiter::Load);
        assert!(scene.shard.index.has_lost_for_good());
        assert!(scene.slots().iter().all(|slot| slot.is_some_and(Slot::is_lost)));
    }
}
