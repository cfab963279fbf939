//! The requests that could not be sent, and when they are tried again.
//!
//! A dead steward gathers hundreds of thousands of them. To try them all at once would keep the thread
//! from other keys for longer than those have. So they go in slices, and lookups whose steward is out of
//! reach cost nothing until it is back or replaced.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hotshard_format::ids::{RequestId, ShardId};
use hotshard_format::time::Moment;

use super::{Origin, Work, split};
use crate::context::Context;
use crate::pace::Every;

/// How often they are tried.
const SWEEP: Duration = Duration::from_millis(15);
/// The requests in a slice, unless its round has started more, and the time until the next slice.
const SLICE: (usize, Duration) = (256, Duration::from_micros(500));

#[derive(Default)]
pub struct Parked {
    /// These wait for the next sweep, and those for their slice.
    waiting: Vec<RequestId>,
    due: VecDeque<RequestId>,
    out_of_reach: BTreeMap<ShardId, VecDeque<RequestId>>,
    sweep: Every,
    next_slice: Moment,
}

impl Parked {
    #[inline]
    pub fn push(&mut self, request: RequestId) {
        self.waiting.push(request);
    }

    /// Has the next round sweep.
    pub fn nudge(&mut self) {
        self.sweep.reset();
    }

    /// When a round would have a slice to send.
    pub fn wants_round(&self) -> Moment {
        if self.due.is_empty() { Moment::NEVER } else { self.next_slice }
    }

    pub fn iter(&self) -> impl Iterator<Item = &RequestId> {
        self.waiting.iter().chain(&self.due).chain(self.out_of_reach.values().flatten())
    }
}

fn is_in_reach(ctx: &mut Context, shard: ShardId) -> bool {
    let steward = ctx.shard(shard).placement.steward;
    ctx.peers.responsive(steward, ctx.now).is_some()
}

impl Origin {
    /// Sends a slice, in a round that has `started` jobs of this weight.
    pub(super) fn send_parked(&mut self, ctx: &mut Context, started: usize) {
        self.sweep_parked(ctx);
        if ctx.now < self.parked.wants_round() {
            return;
        }
        let count = self.parked.due.len().min(SLICE.0.max(started));
        for _ in 0..count {
            let Some(request) = self.parked.due.pop_front() else { break };
            match self.shard_sought(ctx, request).filter(|shard| !is_in_reach(ctx, *shard)) {
                Some(shard) => {
                    self.parked.out_of_reach.entry(shard).or_default().push_back(request);
                }
                None => self.send(ctx, request),
            }
        }
        self.parked.next_slice = ctx.now + SLICE.1 * u32::from(count >= SLICE.0);
    }

    fn sweep_parked(&mut self, ctx: &mut Context) {
        let Parked { waiting, due, out_of_reach, sweep, .. } = &mut self.parked;
        let gap = SWEEP.max(Duration::from_micros(1) * waiting.len() as u32);
        if waiting.is_empty() && out_of_reach.is_empty() || !sweep.due(ctx.now, gap) {
            return;
        }
        due.shrink_to(2 * due.len());
        due.extend(std::mem::take(waiting));
        out_of_reach.retain(|shard, requests| {
            if ctx.map.shards.len() <= shard.index() || is_in_reach(ctx, *shard) {
                due.append(requests);
            }
            while requests.pop_front_if(|it| !self.jobs.contains_key(split(*it).0)).is_some() {}
            !requests.is_empty()
        });
    }

    /// The shard of a lookup. A write may have to be refused before its deadline, so it is always tried.
    fn shard_sought(&mut self, ctx: &Context, request: RequestId) -> Option<ShardId> {
        let (id, part) = split(request);
        let Work::Lookups(lookups) = &mut self.jobs.get_mut(id)?.work else { return None };
        let is_sought = !ctx.map.shards.is_empty() && lookups.is_open(part);
        is_sought.then(|| lookups.fingerprint(part, &ctx.map.settings).shard())
    }
}

#[cfg(test)]
mod tests {
    use super::super::stalled::tests::{batch, with_dead_steward};
    use super::*;
    use crate::Ticket;

    #[test]
    fn lookups_for_a_dead_steward_are_tried_in_slices_and_then_left_alone() {
        let (mut origin, mut ctx) = (Origin::default(), with_dead_steward());
        let (mut most, mut last) = (0, Moment::default());
        for millis in 0..3000 {
            ctx.now = ctx.now + Duration::from_millis(1);
            if millis < 500 {
                origin.submit(&mut ctx, Ticket(0), batch(), Moment::NEVER, true);
            }
            let before = origin.parked.out_of_reach.values().flatten().count();
            origin.poll(&mut ctx);
            origin.start_round(&mut ctx, false);
            origin.nudge();
            let Parked { waiting, due, out_of_reach, .. } = &origin.parked;
            most = most.max(out_of_reach.values().flatten().count().saturating_sub(before));
            last = if waiting.is_empty() && due.is_empty() { last } else { ctx.now };
            if millis == 1000 {
                assert_eq!(origin.parked.iter().count(), 50_000);
            }
        }
        assert!(most <= SLICE.0 && last < Moment::default() + Duration::from_millis(600));
        assert_eq!((origin.parked.iter().count(), origin.done.len()), (0, 500));
    }

    #[test]
    fn a_round_tries_only_a_slice_of_a_long_backlog() {
        let (mut origin, mut ctx) = (Origin::default(), with_dead_steward());
        (0..50).for_each(|_| origin.submit(&mut ctx, Ticket(0), batch(), Moment::NEVER, true));
        origin.parked.sweep.due(ctx.now, SWEEP);
        (0..50).for_each(|_| _ = origin.start_round(&mut ctx, false));
        ctx.now = ctx.now + SWEEP;
        origin.start_round(&mut ctx, false);
        assert_eq!(origin.parked.due.len(), 5000 - SLICE.0);
        assert_eq!(origin.wants_round(), ctx.now + SLICE.1);
    }
}
