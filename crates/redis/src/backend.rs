//! All that the front end asks of the store. Tests put one here that fails and reorders at will.

use std::time::Duration;

use hotshard_client::{Done, Job, Moment, Pipeline, Store, UnixMillis, boot_nanos};

use crate::driving::Driving;
use crate::slow_log::SlowLog;
use crate::standbys::{Endpoint, Standbys};

/// A [`Pipeline`], whose methods these are, and what its store says of itself.
pub trait Backend {
    fn submit(&mut self, token: u64, job: Job, deadline: Moment);
    /// The same for a write that may wait until `in_doubt` for a steward that has not answered.
    fn submit_until(&mut self, token: u64, job: Job, deadline: Moment, _in_doubt: Moment) {
        self.submit(token, job, deadline);
    }
    fn flush(&mut self);
    fn drain(&mut self, out: &mut Vec<(u64, Done)>);
    fn arm(&mut self) -> bool;
    /// The clock of all deadlines, which is read once in each turn.
    fn now(&mut self) -> Moment {
        hotshard_client::moment()
    }
    /// All the time that this clock is known to have missed. It is read after the clock.
    fn frozen(&self) -> Duration;
    /// All the time for which the host has been suspended. The clock counts that.
    fn suspended(&self) -> Duration {
        Duration::ZERO
    }
    fn wall(&self) -> UnixMillis;
    /// The bytes of the node's index, cached values and copies.
    fn memory(&self) -> u64;
    /// Passes on what the node has seen late jobs wait for.
    fn tell_waits(&self, _: &mut SlowLog) {}
    /// The Redis ports that take cluster clients, with this one first.
    fn standbys(&self) -> Vec<Endpoint> {
        Vec::new()
    }
}

/// While a busy front end runs a node that does not rest, it leaves its clients unread for at most this long.
const UNHEARD: Duration = Duration::from_micros(100);

#[expect(clippy::disallowed_types, reason = "a suspend is the time that this clock leaves out")]
type Awake = std::time::Instant;

/// A pipeline to the node in this process.
pub struct Embedded {
    store: Store,
    pipeline: Pipeline,
    driving: Driving,
    unflushed: usize,
    began: (Moment, Awake),
    standbys: Option<Standbys>,
}

impl Embedded {
    pub fn new(
        store: Store,
        standbys: Option<Standbys>,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        Self {
            pipeline: store.pipeline(wake).shared(),
            store,
            driving: Driving::new(std::thread::available_parallelism().map_or(2, usize::from)),
            unflushed: 0,
            standbys,
            began: (hotshard_client::moment(), Awake::now()),
        }
    }
}

impl Backend for Embedded {
    fn submit(&mut self, token: u64, job: Job, deadline: Moment) {
        self.submit_until(token, job, deadline, deadline);
    }

    fn submit_until(&mut self, token: u64, job: Job, deadline: Moment, in_doubt: Moment) {
        self.unflushed += 1;
        self.pipeline.submit_until(token, job, deadline, in_doubt);
    }

    fn flush(&mut self) {
        let now = boot_nanos();
        if self.unflushed > 0 {
            self.driving.began(std::mem::take(&mut self.unflushed), now);
        }
        if self.driving.drives {
            self.pipeline.drive(Duration::ZERO)
        } else if self.driving.is_busy(now) {
            self.pipeline.wait(Duration::ZERO)
        } else {
            self.pipeline.flush()
        }
    }

    fn drain(&mut self, out: &mut Vec<(u64, Done)>) {
        let before = out.len();
        self.pipeline.drain(out);
        if out.len() > before {
            self.driving.ended(out.len() - before);
        }
    }

    fn arm(&mut self) -> bool {
        let now = boot_nanos();
        self.driving.idle(now);
        self.driving.give_way();
        if !self.driving.drives && self.driving.is_busy(now) && self.pipeline.drives() {
            if !self.pipeline.rest() {
                self.pipeline.wait(UNHEARD);
            }
            return false;
        }
        !self.driving.drives && self.pipeline.arm()
    }

    fn frozen(&self) -> Duration {
        self.store.frozen()
    }

    fn suspended(&self) -> Duration {
        (hotshard_client::moment() - self.began.0).saturating_sub(self.began.1.elapsed())
    }

    fn wall(&self) -> UnixMillis {
        self.store.wall()
    }

    fn tell_waits(&self, log: &mut SlowLog) {
        log.learn(self.store.take_waits());
    }

    fn memory(&self) -> u64 {
        let status = self.store.status();
        status.index_bytes + status.cache_bytes + status.copy_bytes
    }

    fn standbys(&self) -> Vec<Endpoint> {
        self.standbys.as_ref().map(Standbys::get).unwrap_or_default()
    }
}
