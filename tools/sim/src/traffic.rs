//! Clients like the benchmark's: loaders that keep puts under way, and bidders that hold auctions.

use std::time::Duration;

use hotshard_node::Ticket;
use rustc_hash::FxHashMap;

use crate::dice::{MICRO, MILLI, Nanos};
use crate::ledger::PATIENT;
use crate::world::{Event, World};

/// The keys of an auction, and how many updates go with ten auctions.
const AUCTION: (u64, usize) = (20, 24);
/// A loader's wait before it repeats a put, and before it begins the next.
const WAITS: (Nanos, Nanos) = (MILLI, 20 * MICRO);
/// What the library gives a bulk write, for each that its caller has under way.
const PATIENCE: Nanos = 250 * MICRO;

/// A caller that keeps puts under way, and repeats at once each one that fails.
#[derive(Clone, Copy, Debug)]
pub struct Loader {
    pub under_way: usize,
    pub value_bytes: usize,
    pub span: Nanos,
}

/// A caller that looks up batches of 20 keys in an open loop, with 3 updates for 25 lookups.
#[derive(Clone, Copy, Debug)]
pub struct Bidder {
    /// The mean time between two auctions.
    pub gap: Nanos,
    /// Of an auction. Without one it has the longest.
    pub deadline: Option<Nanos>,
    pub span: Nanos,
}

/// A caller at work on a node.
#[derive(Clone, Copy)]
pub struct Shift<T> {
    pub caller: T,
    pub node: usize,
    pub until: Nanos,
}

/// The loaders' puts that are under way, by their tickets.
pub type Puts = FxHashMap<u64, Shift<Loader>>;

impl World {
    pub(crate) fn load(&mut self, shift: Shift<Loader>) {
        if self.now() >= shift.until || self.nodes[shift.node].is_none() {
            return;
        }
        let Loader { under_way, value_bytes, .. } = shift.caller;
        let Some(put) = self.workload.next_loaded(value_bytes, self.queue.now()) else {
            return self.queue.after(WAITS.0, Event::Load(shift));
        };
        self.puts.insert(self.ledger.next_ticket().0, shift);
        let patience = Duration::from_nanos(PATIENCE * under_way as Nanos);
        self.call(shift.node, put.yielding(patience), PATIENT, 0);
    }

    /// Goes on if the job was a loader's, and says whether it was.
    pub(crate) fn loader_goes_on(&mut self, ticket: Ticket, has_failed: bool) -> bool {
        let Some(shift) = self.puts.remove(&ticket.0) else { return false };
        if !has_failed && self.calm.span.contains(&self.now()) {
            *self.tally.figures.loaded.entry(shift.node).or_default() += 1;
        }
        self.queue.after(if has_failed { WAITS.0 } else { WAITS.1 }, Event::Load(shift));
        true
    }

    pub(crate) fn bid(&mut self, shift: Shift<Bidder>) {
        let now = self.now();
        if now >= shift.until {
            return;
        }
        self.queue.after(self.dice.exponential(shift.caller.gap), Event::Bid(shift));
        let auction = self.workload.random_job((33, 0), AUCTION.0, now, &mut self.dice);
        self.call(shift.node, auction, shift.caller.deadline.unwrap_or(PATIENT), 0);
        for _ in 0..(AUCTION.1 + self.dice.below(10)) / 10 {
            let update = self.workload.random_job((5, 100), 1, now, &mut self.dice);
            if update.is_write() {
                self.note_first_attempt(&update);
                self.call(shift.node, update, PATIENT, 0);
            }
        }
    }
}
