//! Gathers a round's batches for a [`Fetcher`](crate::Fetcher).

use std::time::Duration;

use hotshard_format::ids::RequestId;
use hotshard_format::slot::Slot;

use super::{Origin, Running, Work, split};
use crate::context::Context;
use crate::fetcher::{Fetch, Located, Read};
use crate::pace::Every;
use crate::purpose::Reader;

/// Fewer reads are not worth waking another thread for.
const LEAST_READS: usize = 32;
/// A node that answers over this many lookups for each that it makes is busy as a steward. A fetcher
/// would take little off its thread, and cost frames of its own.
const MOST_SERVED: u64 = 2;
const COMPARE_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct HandOff {
    /// Batches are to go to a fetcher.
    pub wanted: bool,
    /// Slots whose records have not been asked for.
    pub slots: Vec<(RequestId, Slot)>,
    /// The lookups made and answered up to the last comparison, and its result.
    counts: [u64; 2],
    comparing: Every,
    mostly_stewards: bool,
}

impl HandOff {
    /// Takes note whether the driver has a fetcher with time to spare.
    #[inline]
    pub fn offer(&mut self, offered: bool, ctx: &Context) {
        if self.comparing.due(ctx.now, COMPARE_EVERY) {
            let counters = &ctx.counters;
            let now = [counters.lookups_owner + counters.lookups_direct, counters.lookups_served];
            let [made, served] = std::mem::replace(&mut self.counts, now);
            self.mostly_stewards = now[1] - served > MOST_SERVED * (now[0] - made);
        }
        self.wanted = offered && !self.mostly_stewards;
    }
}

/// How far a batch is from being handed off.
#[derive(Clone, Copy)]
pub enum Locating {
    /// This many of its keys are in [`HandOff::slots`].
    Slots(usize),
    /// It is the batch with this number in the fetch being made.
    Chosen(u32),
}

impl Origin {
    pub fn has_located(&self) -> bool {
        !self.hand_off.slots.is_empty()
    }

    /// Takes out the batches in which every key has its answer or its slot. The records of the rest
    /// are read here.
    pub fn hand_off(&mut self, ctx: &mut Context) -> Option<Fetch> {
        let mut slots = std::mem::take(&mut self.hand_off.slots);
        let worth = self.hand_off.wanted && slots.len() >= LEAST_READS;
        let (mut chosen, mut reads) = (Vec::new(), ctx.pool.no_reads(slots.len()));
        for (request, slot) in slots.drain(..) {
            let (id, part) = split(request);
            let Some(Running { work: Work::Lookups(lookups), locating, .. }) =
                self.jobs.get_mut(id)
            else {
                continue;
            };
            match locating {
                Locating::Slots(count) if worth && *count == lookups.unanswered() => {
                    *locating = Locating::Chosen(chosen.len() as u32);
                    chosen.push((id, 0));
                }
                Locating::Slots(count) => *count = 0,
                Locating::Chosen(_) => {}
            }
            let Some(&mut asked) = lookups.asked(part) else { continue };
            let Locating::Chosen(batch) = *locating else {
                if let Err(why) =
                    ctx.read_known_record(slot, asked.version, Reader::Lookup(request))
                {
                    self.unreadable(ctx, request, why);
                }
                continue;
            };
            // A key with no read stays open, and so comes back to the node.
            if let Some((at, length)) = ctx.map.known_record(slot, asked.version)
                && let Ok((server, offset)) =
                    ctx.pool.best_replica(&ctx.map, at, |server| reads[server].1.len())
            {
                reads[server].1.push(Read { at, offset, length, batch, part: part as u32 });
                chosen[batch as usize].1 += 1;
            }
        }
        self.hand_off.slots = slots;
        let batches = Vec::from_iter(chosen.into_iter().map(|(id, reads)| self.located(id, reads)));
        reads.retain(|(_, reads)| !reads.is_empty());
        let (servers, seed) = (ctx.pool.rows(), ctx.map.settings.seed);
        let fetch = (!batches.is_empty()).then_some(Fetch { batches, reads, servers, seed })?;
        let (frames, verbs) = fetch.cost();
        ctx.counters.pool_frames += frames;
        ctx.counters.pool_verbs += verbs;
        ctx.counters.lookups_handed_off += verbs;
        Some(fetch)
    }

    fn located(&mut self, id: u64, reads: usize) -> Located {
        let Some(Running { ticket, deadline, work: Work::Lookups(lookups), .. }) = self.take(id)
        else {
            unreachable!("the job was a batch of lookups a moment ago");
        };
        Located { ticket, deadline, lookups, reads }
    }
}
