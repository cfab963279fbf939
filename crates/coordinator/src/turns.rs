//! Has coordinators that are far apart, or whose disks are slow, campaign in turn.
//!
//! Raft's timeouts differ by less than an election then takes, so the votes would split, and each
//! campaign would be cut short by the next. Every wait here is a few round trips or syncs, so nothing on one
//! network with prompt disks.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::fitness::SLOWEST_WRITE;
use crate::peer::Roster;

/// How long after it last heard of the leader a follower may campaign, by Raft's timeouts.
const FIRST_TURN: Duration = Duration::from_millis(200);
/// Coordinators that are nearer than this need no special care.
pub const NEGLIGIBLE: Duration = Duration::from_millis(20);
/// A longer round trip is a fault, and no reason to wait longer.
const FURTHEST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Turns {
    /// Until when a campaign that this coordinator has a part in gets time to end.
    busy_until: Mutex<Option<Instant>>,
    pub changed: Notify,
}

impl Turns {
    /// For when it sends a request for a vote or a pre-vote, or grants a vote. The next answer
    /// waits for a `sync` on another's disk.
    pub fn take_part(&self, roster: &Roster, sync: Duration) {
        let pause = roster.round_trip().min(FURTHEST).mul_f64(rand::random_range(2.0..5.0));
        let pause = pause + 2 * sync.min(SLOWEST_WRITE);
        if pause >= NEGLIGIBLE {
            *self.busy_until.lock() = Some(Instant::now() + pause);
            self.changed.notify_one();
        }
    }

    /// Lower ids go first, not counting the leader that has fallen silent. One whose disk is late lets
    /// the others try first, since they would split the vote while it stores its own.
    pub fn has_come(
        &self,
        roster: &Roster,
        leader: Option<u64>,
        leaderless_for: Duration,
        disk_is_late: bool,
    ) -> bool {
        let ahead = (0..roster.id).filter(|id| Some(*id) != leader).count() as u32;
        let wait =
            2 * ahead * roster.round_trip().min(FURTHEST) + u32::from(disk_is_late) * FIRST_TURN;
        (wait < NEGLIGIBLE || leaderless_for >= FIRST_TURN + wait)
            && self.busy_until.lock().is_none_or(|until| Instant::now() >= until)
    }
}
