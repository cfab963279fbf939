//! This coordinator's disk beside the others', and how long a majority takes to store an entry.

use std::time::Duration;

use hotshard_control::Lateness;
use hotshard_format::lateness::{CONFIRM, DISK_SLACK, Reading, Verdict};
use hotshard_format::time::Moment;

use crate::Phase;
use crate::peer::Peer;
use crate::shared::Shared;

/// An idle disk is written to this often, so that its speed is known before a failover needs it.
const TRIAL: Duration = Duration::from_secs(1);
/// With syncs this late, a failover misses its limit.
const SEVERE: Duration = Duration::from_millis(200);

pub struct Disks {
    verdict: Verdict,
    reviewed: Moment,
}

impl Disks {
    pub fn new(now: Moment) -> Self {
        Self { verdict: Verdict::default(), reviewed: now }
    }

    /// Puts its own disk's lateness into the coordinator's health. Returns the time of the slowest disk
    /// that a majority needs.
    pub fn review(&mut self, shared: &Shared, others: &[Peer], now: Moment) -> Duration {
        let is_serving = shared.monitor.health().phase == Phase::Serving;
        if is_serving && !others.is_empty() && shared.log.is_idle_for(TRIAL) {
            shared.log.note_soon(|_| {});
        }
        let own = shared.log.usual_write_time();
        let theirs = others.iter().filter_map(|peer| peer.present()?.health.disk.micros);
        let mut times = Vec::from_iter(own.into_iter().chain(theirs.map(Duration::from_micros)));
        let reading = own.and(Reading::of_each(&times).next());
        let span = now - std::mem::replace(&mut self.reviewed, now);
        if let Some(reading) = reading {
            self.verdict.note(reading.finding(DISK_SLACK, SEVERE, 1.0), span);
        }
        // Giving up the lead costs next to nothing.
        if !self.verdict.is_condemned() && self.verdict.harm() >= CONFIRM {
            self.verdict.condemn();
        }
        shared.monitor.edit().health.disk = Lateness::new(reading, self.verdict.is_condemned());
        times.sort_unstable();
        let needed = times.get(usize::from(shared.roster.voters()) / 2);
        needed.or(times.last()).copied().unwrap_or_default()
    }
}
