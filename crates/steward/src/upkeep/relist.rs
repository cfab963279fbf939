//! A walk of the whole index that brings back lists which the [`Inventory`] has dropped, and finds its surplus.
//!
//! It goes on beside the cleaner's passes, so only the victims that lack their lists wait for it. From its start
//! those lists get each record that is counted or published, and the walk adds the ones that were counted before.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_context::turn::Turn;
use hotshard_format::ids::ShardId;
use hotshard_format::time::Moment;
use rustc_hash::FxHashSet;

use crate::log::inventory::{Inventory, Item};
use crate::shard::index::PAGE_BYTES;
use crate::shard::walk::{Next, Walk, has_come};
use crate::shard::{ShardState, Shards};
use crate::upkeep::census::footprints;
use crate::upkeep::clean::FETCHES;
use crate::upkeep::effort::{Aim, Lap, Pages, rested};

/// How soon shards are tried again if all wait for their tables.
const RETRY: Duration = Duration::from_millis(2);

/// One shard's progress. A new census drops it, since that counts everything again.
#[derive(Default)]
pub struct Relisting {
    walk: Walk,
    /// The pages that the walk has asked for and not yet visited.
    awaited: FxHashSet<u32>,
}

#[derive(Default)]
pub struct Relister {
    /// The last pass has left victims for it, or found too much surplus.
    pub is_wanted: bool,
    began: Option<Moment>,
    rests_until: Moment,
    /// The shards that it has yet to finish, the present one first.
    queue: VecDeque<ShardId>,
    fetches: u32,
    lap: Lap,
}

impl Relister {
    /// Goes on for what is left of the `slice`, and says whether it has just ended.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        aim: Aim,
        (shards, inventory): (&mut Shards, &mut Inventory),
        slice: &mut Turn,
    ) -> bool {
        if self.began.is_none() && self.is_wanted {
            if ctx.now < self.rests_until && aim <= Aim::Space && ctx.map.globals.space.has_room() {
                ctx.wake_at(self.rests_until);
                return false;
            }
            self.begin(ctx, shards, inventory);
        }
        let Some(began) = self.began else { return false };
        let mut waiting = 0;
        while let Some(&id) = self.queue.front() {
            if waiting >= self.queue.len() || self.fetches >= FETCHES {
                ctx.wake_at(ctx.now + RETRY);
                return false;
            }
            if slice.is_quarter_spent() {
                ctx.wake_at(ctx.now);
                return false;
            }
            if !self.lap.is_due(ctx) {
                return false;
            }
            let shard = shards.get_mut(id).filter(|shard| shard.census.relisting.is_some());
            match shard.map(|shard| self.step(ctx, shard, inventory)) {
                None => _ = self.queue.pop_front(),
                Some(true) => slice.pay(PAGE_BYTES as usize),
                Some(false) => {
                    self.queue.rotate_left(1);
                    waiting += 1;
                }
            }
        }
        inventory.end_relisting();
        self.give_up();
        self.rests_until = rested(ctx, began);
        true
    }

    fn begin(&mut self, ctx: &Context, shards: &mut Shards, inventory: &mut Inventory) {
        let mut pages = Pages::default();
        shards.for_each(|shard| {
            if shard.census.has_begun() {
                shard.census.relisting = Some(Relisting::default());
                self.queue.push_back(shard.id);
                pages.add(shard, shard.index.pages());
            }
        });
        inventory.begin_relisting();
        (self.began, self.lap) = (Some(ctx.now), Lap::new(pages));
    }

    /// It is no longer needed, since it has ended or all is counted anew.
    pub fn give_up(&mut self) {
        self.queue.clear();
        (self.began, self.is_wanted) = (None, false);
    }

    /// Takes a shard's next page or finishes it, unless it has to wait.
    fn step(
        &mut self,
        ctx: &mut Context,
        shard: &mut ShardState,
        inventory: &mut Inventory,
    ) -> bool {
        let Some(mut relisting) = take_unless_unsteady(ctx, shard) else { return true };
        let next = relisting.walk.next(ctx, shard, Waiter::Relister);
        match next {
            Next::Page(page) => visit(ctx, shard, inventory, page),
            Next::Fetching(page) => {
                self.fetches += 1;
                relisting.awaited.insert(page);
            }
            Next::End if relisting.awaited.is_empty() => return true,
            Next::End | Next::Blocked => {
                shard.census.relisting = Some(relisting);
                return false;
            }
        }
        shard.census.relisting = Some(relisting);
        ctx.counters.pages_walked += 1;
        self.lap.page(ctx, matches!(next, Next::Fetching(_)));
        true
    }

    /// Visits a page as it comes, since it may soon be dropped from memory again.
    pub fn fetched(
        &mut self,
        ctx: &Context,
        shard: Option<&mut ShardState>,
        inventory: &mut Inventory,
        page: Option<u32>,
    ) {
        self.fetches -= 1;
        let Some((shard, page)) = shard.zip(page) else { return };
        let Some(mut relisting) = take_unless_unsteady(ctx, shard) else { return };
        if relisting.awaited.remove(&page) {
            match has_come(shard, page) {
                true => visit(ctx, shard, inventory, page),
                false => relisting.walk.rewind(page),
            }
        }
        shard.census.relisting = Some(relisting);
    }
}

/// An unsteady shard's pages may lack slots that come back later. So it is counted anew before any further pass.
fn take_unless_unsteady(ctx: &Context, shard: &mut ShardState) -> Option<Relisting> {
    let relisting = shard.census.relisting.take()?;
    if shard.is_unsteady(ctx) {
        shard.census.doubt();
        return None;
    }
    Some(relisting)
}

fn visit(ctx: &Context, shard: &ShardState, inventory: &mut Inventory, page: u32) {
    shard.index.used_slots(page).for_each(|slot| {
        for (part, bytes) in footprints(ctx, slot) {
            inventory.meet(Item::new(shard.id, part), bytes);
        }
    });
}
