//! The bytes that a node's twins have on their way, under the links' [congestion control](hotshard_channel::window).

use std::time::Duration;

use hotshard_channel::control::{Aim, Control, Sample};
use hotshard_context::Context;
use hotshard_context::background::Class;
use hotshard_format::time::Moment;

/// The bounds on a write. A lookup on the same link waits for at most one of them from each twin.
pub const PIECES: (usize, usize) = (16 << 10, 64 << 10);
/// Each twin has one read at a time. That has a piece for each such part of the shortest round trip, so it delays
/// lookups little beside their distance.
const TRIP_FOR_PIECE: Duration = Duration::from_millis(1);
const MOST_PIECES: usize = 16;
/// The queue that copying may make. It is under that of the logs, so their appends win a link that is full.
const TARGET: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Flow {
    window: Control,
    pub in_flight: usize,
    shortest: Option<Duration>,
}

impl Flow {
    pub fn piece(&self) -> usize {
        self.window.size().clamp(PIECES.0, PIECES.1)
    }

    pub fn longest_read(&self) -> usize {
        let pieces = self.shortest.unwrap_or_default().div_duration_f64(TRIP_FOR_PIECE) as usize;
        self.window.size().clamp(PIECES.0, PIECES.1 * pieces.clamp(1, MOST_PIECES))
    }

    pub fn twins_at_once(&self) -> usize {
        1 + self.window.size() / self.longest_read().max(PIECES.1)
    }

    /// Whether the window and the node's budget have room for another piece.
    pub fn is_due(&self, ctx: &mut Context) -> bool {
        let due = ctx.background.free_at(Class::Repair);
        ctx.wake_at(if due > ctx.now { due } else { Moment::NEVER });
        due <= ctx.now && self.in_flight <= self.window.size()
    }

    pub fn sent(&mut self, ctx: &mut Context, bytes: usize) {
        self.in_flight += bytes;
        ctx.counters.repaired_bytes += bytes as u64;
        ctx.background.spend(Class::Repair, bytes as u64, ctx.now);
    }

    pub fn answered(&mut self, ctx: &Context, completed: usize, began: Moment) {
        let (in_flight, round_trip) = (self.in_flight, ctx.now - began);
        self.shortest = Some(self.shortest.map_or(round_trip, |it| it.min(round_trip)));
        let sample = Sample { in_flight, completed, began, round_trip, ..Sample::default() };
        let target = TARGET + ctx.pacing.gathering + 2 * ctx.pacing.lag;
        let aim = Aim { target, burst: PIECES.1, share: 0, is_greedy: true, ..Aim::default() };
        self.window.follow(sample, aim, ctx.now);
        self.in_flight -= completed;
    }
}
