//! The requests of started jobs that have yet to be sent, or to be sent again.
//!
//! A dead steward gathers hundreds of thousands of them, and a long batch brings thousands. To send them
//! all at once would keep the thread and the stewards from other keys for longer than those have. So they
//! wait in *lines*, which share one slice in each round, and the line of a steward that is out of reach
//! costs nothing until it is back or a shard moves.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::ids::{Incarnation, MapVersion, RequestId};
use hotshard_format::time::Moment;

use super::{Origin, Work, split};

const SHORT: Duration = Duration::from_micros(200);
const SWEEP: Duration = Duration::from_millis(15);
/// The requests in a slice, unless its round has started more, and the time until the next slice.
const SLICE: (usize, Duration) = (256, Duration::from_micros(500));
/// The most keys that a batch asks for as it starts.
pub const FIRST_SLICE: usize = 512;

/// What a request waits for before it takes its turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pause {
    None,
    Short,
    Sweep,
}

#[derive(Default)]
struct Line {
    requests: VecDeque<RequestId>,
    /// How many of them have had their pause.
    ready: usize,
    /// The shards had last changed then, when the line was begun or last made ready.
    routed: MapVersion,
}

#[derive(Default)]
pub struct Backlog {
    /// Only lookups that wait for a sweep are filed by steward. A write may have to be refused before
    /// its deadline, so it is always tried.
    lines: BTreeMap<(Pause, Option<Incarnation>), Line>,
    short_ends: Option<Moment>,
    sweep: Every,
    next_slice: Moment,
}

impl Backlog {
    /// Has the next round sweep.
    pub fn nudge(&mut self) {
        self.sweep.reset();
    }

    /// When a round would have a slice to send. Sweeps are left to the rounds that come anyway.
    pub fn wants_round(&self) -> Moment {
        let has_ready = self.lines.values().any(|line| line.ready > 0);
        let ready_at = if has_ready { Some(Moment::default()) } else { self.short_ends };
        ready_at.map_or(Moment::NEVER, |at| at.max(self.next_slice))
    }

    pub fn iter(&self) -> impl Iterator<Item = &RequestId> {
        self.lines.values().flat_map(|line| &line.requests)
    }

    /// Takes up to `most` requests, from each line in equal shares.
    fn take_slice(&mut self, most: usize) -> Vec<RequestId> {
        let mut lines = Vec::from_iter(self.lines.values_mut().filter(|line| line.ready > 0));
        lines.sort_by_key(|line| std::cmp::Reverse(line.ready));
        let mut slice = Vec::new();
        while let Some(line) = lines.pop() {
            let count = line.ready.min((most - slice.len()) / (lines.len() + 1));
            slice.extend(line.requests.drain(..count));
            line.ready -= count;
        }
        slice
    }
}

impl Origin {
    pub(super) fn put_off(&mut self, ctx: &Context, request: RequestId, pause: Pause) {
        let steward = (pause == Pause::Sweep).then(|| self.steward_sought(ctx, request)).flatten();
        let new = || Line { routed: ctx.shards_changed, ..Line::default() };
        let line = self.backlog.lines.entry((pause, steward)).or_insert_with(new);
        line.requests.push_back(request);
        match pause {
            Pause::None => line.ready += 1,
            Pause::Short => _ = self.backlog.short_ends.get_or_insert(ctx.now + SHORT),
            Pause::Sweep => {}
        }
    }

    /// Sends a slice, in a round that has `started` so many requests. Says whether there was one.
    pub(super) fn send_backlog(&mut self, ctx: &mut Context, started: usize) -> bool {
        if self.backlog.lines.is_empty() || ctx.now < self.backlog.next_slice {
            return false;
        }
        self.end_pauses(ctx);
        let slice = self.backlog.take_slice(SLICE.0.max(started));
        self.backlog.next_slice = ctx.now + SLICE.1 * u32::from(slice.len() >= SLICE.0);
        slice.iter().for_each(|&request| self.send(ctx, request));
        self.backlog.lines.retain(|_, line| !line.requests.is_empty());
        !slice.is_empty()
    }

    fn end_pauses(&mut self, ctx: &mut Context) {
        let Backlog { lines, short_ends, sweep, .. } = &mut self.backlog;
        if short_ends.take_if(|end| *end <= ctx.now).is_some() {
            lines.entry((Pause::Short, None)).and_modify(|line| line.ready = line.requests.len());
        }
        let always_tried = lines.get(&(Pause::Sweep, None)).map_or(0, |line| line.requests.len());
        let mut swept = lines.range_mut((Pause::Sweep, None)..).peekable();
        let gap = SWEEP.max(Duration::from_micros(always_tried as u64));
        if swept.peek().is_none() || !sweep.due(ctx.now, gap) {
            return;
        }
        for (&(_, steward), line) in swept {
            while line.requests.pop_front_if(|it| !self.jobs.contains_key(split(*it).0)).is_some() {
            }
            let has_moved = std::mem::replace(&mut line.routed, ctx.shards_changed) != line.routed;
            let may_go =
                has_moved || steward.is_none_or(|it| ctx.peers.responsive(it, ctx.now).is_some());
            line.ready = line.requests.len().min(if may_go { usize::MAX } else { line.ready });
        }
    }

    fn steward_sought(&mut self, ctx: &Context, request: RequestId) -> Option<Incarnation> {
        let (id, part) = split(request);
        let Work::Lookups(lookups) = &mut self.jobs.get_mut(id)?.work else { return None };
        let is_sought = !ctx.map.shards.is_empty() && lookups.is_open(part);
        is_sought.then(|| {
            ctx.shard(lookups.fingerprint(part, &ctx.map.settings).shard()).placement.steward
        })
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::{Job, Ticket};
    use hotshard_reader::Lookups;

    use super::super::stalled::tests::with_dead_steward;
    use super::*;

    const MILLI: Duration = Duration::from_millis(1);

    fn submit(origin: &mut Origin, ctx: &mut Context, [keys, ahead]: [usize; 2], by: Moment) {
        let mut lookups = Lookups::new();
        (0..keys).for_each(|_| lookups.push(b"key").unwrap());
        lookups.follow(ahead);
        origin.submit(ctx, Ticket(keys as u64), Job::Lookups(lookups), by, true);
    }

    fn ready(origin: &Origin) -> usize {
        origin.backlog.lines.values().map(|line| line.ready).sum()
    }

    #[test]
    fn lookups_for_a_dead_steward_are_left_alone() {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        for millis in 0..3000 {
            ctx.now = ctx.now + MILLI;
            if millis < 500 {
                submit(&mut origin, ctx, [100, 0], Moment::NEVER);
            }
            origin.poll(ctx);
            assert_eq!(origin.start_round(ctx, false), millis < 500);
            origin.nudge();
            assert_eq!(ready(&origin), 0);
            assert!(millis != 1000 || origin.backlog.iter().count() == 50_000);
        }
        assert_eq!((origin.backlog.iter().count(), origin.done.len()), (0, 500));
    }

    #[test]
    fn after_a_move_a_round_tries_only_a_slice_and_a_short_line_does_not_wait() {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        (0..50).for_each(|_| submit(&mut origin, ctx, [100, 0], Moment::NEVER));
        (0..50).for_each(|_| _ = origin.start_round(ctx, false));
        origin.put_off(ctx, RequestId(0), Pause::Short);
        (ctx.now, ctx.shards_changed) = (ctx.now + SWEEP, MapVersion(1));
        origin.start_round(ctx, false);
        assert_eq!((ready(&origin), origin.backlog.lines.len()), (5001 - SLICE.0, 1));
        assert_eq!(origin.wants_round(), ctx.now + SLICE.1);
    }

    #[test]
    fn a_short_batch_starts_at_once_behind_long_batches_or_deep_pipelines() {
        for (batch, count) in [([10_000, 0], 8), ([128, 1000], 600)] {
            let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
            (0..count).for_each(|_| submit(&mut origin, ctx, batch, Moment::NEVER));
            origin.start_round(ctx, false);
            for _ in 0..4 {
                ctx.now = ctx.now + MILLI;
                origin.start_round(ctx, false);
            }
            submit(&mut origin, ctx, [1, 0], ctx.now + 10 * MILLI);
            origin.start_round(ctx, false);
            let short = origin.jobs.iter().find(|(_, job)| job.ticket == Ticket(1));
            assert!(short.is_some_and(|(_, job)| job.pass.unwrap().has_started()), "{batch:?}");
            origin.audit();
        }
    }

    #[test]
    fn long_batches_go_in_slices_that_stalled_keys_do_not_stop() {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        [1, 5000, 10_000]
            .into_iter()
            .for_each(|keys| submit(&mut origin, ctx, [keys, 0], Moment::NEVER));
        let mut asked = 0;
        for _ in 0..80 {
            origin.start_round(ctx, false);
            let stalled = &origin.backlog.lines[&(Pause::Sweep, Some(Incarnation(1)))];
            let before = std::mem::replace(&mut asked, stalled.requests.len());
            assert!(asked - before <= 3 * FIRST_SLICE, "{before} and then {asked}");
            ctx.now = ctx.now + SLICE.1;
        }
        assert_eq!(asked, 15_001);
    }
}
