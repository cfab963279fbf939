//! The key queues that wait for room in the log's window. Overload queues here, where a write can still
//! be refused, and not on the pool's links, where it would hold up reads, heartbeats and barriers.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::BatchNumber;
use hotshard_format::time::Moment;

use crate::context::Context;
use crate::steward::Steward;

/// The longest wait in a line that moves.
const PATIENCE: Duration = Duration::from_millis(250);

struct Place {
    of: Fingerprint,
    since: Moment,
    /// How far the log was committed then.
    committed: BatchNumber,
}

#[derive(Default)]
pub struct Line(VecDeque<Place>);

impl Steward {
    /// Key queues with upkeep go first, since they make the room that the others need.
    pub fn line_up(&mut self, of: Fingerprint, is_upkeep: bool, now: Moment) {
        let place = Place { of, since: now, committed: self.log.committed };
        if is_upkeep { self.line.0.push_front(place) } else { self.line.0.push_back(place) }
    }

    /// Advances the key queues that there is room for, and refuses those that have waited too long.
    pub fn serve_line(&mut self, ctx: &mut Context) {
        while !self.log.is_crowded(ctx)
            && let Some(place) = self.line.0.pop_front()
        {
            self.advance(ctx, place.of);
        }
        while let Some(place) = self.line.0.pop_front_if(|first| ctx.now - first.since > PATIENCE) {
            let Some(queue) = self.queues.get_mut(place.of) else { continue };
            // A log that stands still waits for a server to be given up, and will then catch up.
            let due = if place.committed < self.log.committed { Moment::NEVER } else { ctx.now };
            self.queues.queued_bytes -= queue.refuse_due(ctx, due);
            self.queues.stalled.push(place.of);
        }
    }
}
