//! All that the front end asks of the store. Tests put one here that fails and reorders at will.

use std::time::{Duration, Instant};

use hotshard_client::{Done, Job, Pipeline, Store, UnixMillis};

/// A [`Pipeline`], whose methods these are, and what its store says of itself.
pub trait Backend {
    fn submit(&mut self, token: u64, job: Job, deadline: Instant);
    /// The same for a write that may wait until `in_doubt` for a steward that has not answered.
    fn submit_until(&mut self, token: u64, job: Job, deadline: Instant, _in_doubt: Instant) {
        self.submit(token, job, deadline);
    }
    fn flush(&mut self);
    fn drain(&mut self, out: &mut Vec<(u64, Done)>);
    fn arm(&mut self) -> bool;
    fn wall(&self) -> UnixMillis;
    /// The bytes of the node's index, cached values and copies.
    fn memory(&self) -> u64;
}

/// Jobs that come closer together than this keep the front end from sleeping for as long.
const DENSE: Duration = Duration::from_micros(300);

/// Whether the front end does the node's work too, in a process with one core.
///
/// Only idle time counts as a gap between jobs. If long turns did, the heaviest load would be left
/// to two threads that take turns on the core, each for milliseconds.
#[derive(Default)]
struct Driving {
    drives: bool,
    /// Since when the front end has had nothing to do, if it has had no job since.
    idle_since: Option<Instant>,
}

impl Driving {
    fn job(&mut self, now: Instant) {
        self.drives |= self.idle_since.take().is_none_or(|since| now - since < DENSE);
    }

    fn idle(&mut self, now: Instant) {
        self.drives &= now - *self.idle_since.get_or_insert(now) < DENSE;
    }
}

/// A pipeline to the node in this process.
pub struct Embedded {
    store: Store,
    pipeline: Pipeline,
    shares_core: bool,
    driving: Driving,
    submitted: bool,
}

impl Embedded {
    pub fn new(store: Store, wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            pipeline: store.pipeline(wake).shared(),
            store,
            shares_core: std::thread::available_parallelism().is_ok_and(|cores| cores.get() == 1),
            driving: Driving::default(),
            submitted: false,
        }
    }
}

impl Backend for Embedded {
    fn submit(&mut self, token: u64, job: Job, deadline: Instant) {
        self.submit_until(token, job, deadline, deadline);
    }

    fn submit_until(&mut self, token: u64, job: Job, deadline: Instant, in_doubt: Instant) {
        self.submitted = true;
        self.pipeline.submit_until(token, job, deadline, in_doubt);
    }

    fn flush(&mut self) {
        if std::mem::take(&mut self.submitted) && self.shares_core {
            self.driving.job(Instant::now());
        }
        if self.driving.drives {
            self.pipeline.drive(Duration::ZERO)
        } else {
            self.pipeline.flush()
        }
    }

    fn drain(&mut self, out: &mut Vec<(u64, Done)>) {
        self.pipeline.drain(out);
    }

    fn arm(&mut self) -> bool {
        self.driving.idle(Instant::now());
        !self.driving.drives && self.pipeline.arm()
    }

    fn wall(&self) -> UnixMillis {
        self.store.wall()
    }

    fn memory(&self) -> u64 {
        let status = self.store.status();
        status.index_bytes + status.cache_bytes + status.copy_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_idle_time_ends_driving() {
        let (start, mut driving) = (Instant::now(), Driving::default());
        let at = |micros| start + Duration::from_micros(micros);
        driving.idle(at(0));
        driving.job(at(1000));
        assert!(!driving.drives);
        driving.job(at(5000));
        driving.idle(at(9000));
        driving.idle(at(9200));
        assert!(driving.drives);
        driving.idle(at(9400));
        assert!(!driving.drives);
    }
}
