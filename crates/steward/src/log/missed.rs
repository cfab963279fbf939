//! The changes that stale tables miss. Each goes to the log once more, as a small entry that says
//! only the slot's new content, and its own batch is not finished until that entry is committed.

use std::collections::VecDeque;

use hotshard_context::Context;
use hotshard_context::tokens::Swap;
use hotshard_format::batch::Update;
use hotshard_format::ids::BatchNumber;
use hotshard_format::rules::{Rule, upheld};

use crate::log::Log;
use crate::log::catch_up::CatchUp;

#[derive(Default)]
pub struct Missed {
    /// Those that wait for room in the log, or for a table that is catching up.
    unlogged: VecDeque<Swap>,
    /// Those that are logged, each with the batch that it is in.
    uncommitted: VecDeque<(BatchNumber, Swap, Update)>,
    /// Those that wait for the map to say whether their table has turned current.
    withheld: Vec<Swap>,
}

impl Missed {
    /// The changes that the log is to hold, but in which a read of it may not find them yet.
    pub fn uncommitted(&self) -> impl Iterator<Item = Update> {
        self.uncommitted.iter().map(|&(.., update)| update)
    }

    /// All that keep a batch from being finished.
    pub fn owed(&self) -> impl Iterator<Item = &Swap> {
        let uncommitted = self.uncommitted.iter().map(|(_, swap, _)| swap);
        self.unlogged.iter().chain(uncommitted).chain(&self.withheld)
    }

    /// The changes that no catch-up has been given yet.
    pub fn unlogged(&self) -> impl Iterator<Item = &Swap> {
        self.unlogged.iter().chain(&self.withheld)
    }

    /// Takes a change for a stale table, and says whether it is still awaited. That is so only if readers
    /// may learn that the table is current before this node does.
    pub fn add(&mut self, log: &mut Log, catch_up: &CatchUp, swap: Swap) -> bool {
        if !upheld(Rule::LogMissed) {
            return false;
        }
        log.owes_missed(swap.batch);
        let awaited = swap.awaited
            && catch_up.withholds(swap.of.shard(), swap.server)
            && upheld(Rule::PublishAfterCatchUp);
        match awaited {
            true => self.withheld.push(swap),
            false => self.unlogged.push_back(Swap { awaited, ..swap }),
        }
        awaited
    }

    /// Takes back the changes that are not logged, as ordinary swaps. Their tables may have changed.
    pub fn recall(&mut self, log: &mut Log) -> Vec<Swap> {
        let mut swaps = std::mem::take(&mut self.withheld);
        swaps.extend(self.unlogged.drain(..));
        for swap in &swaps {
            log.owes_swap(swap.batch);
            log.kept_missed(swap.batch);
        }
        swaps
    }

    pub fn poll(&mut self, ctx: &Context, log: &mut Log, catch_up: &mut CatchUp) {
        while let Some((_, swap, _)) =
            self.uncommitted.pop_front_if(|(batch, ..)| *batch < log.committed)
        {
            log.kept_missed(swap.batch);
        }
        while let Some(&swap) = self.unlogged.front() {
            let (shard, row) = (swap.of.shard(), ctx.shard(swap.of.shard()));
            assert!(row.tables.stale_on(swap.server).is_some(), "each map sorts these anew");
            if catch_up.withholds(shard, swap.server) {
                self.withheld.push(swap);
            } else if catch_up.slots.is_backed_up() {
                return;
            } else {
                let update =
                    Update { shard, epoch: row.epoch, position: swap.position, slot: swap.new };
                let Some(batch) = log.add_missed(ctx, update) else { return };
                self.uncommitted.push_back((batch, swap, update));
                catch_up.add(update);
            }
            self.unlogged.pop_front();
        }
    }
}
