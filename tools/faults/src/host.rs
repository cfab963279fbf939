//! Measures the time in which the run's cores were withheld from it, by a hypervisor or by other
//! programs. A process that gets no CPU counts as paused, but the store's own load is no such pause.
//!
//! A thread on each core naps, and sees how late it wakes. The kernel says how much of that it spent
//! in the run queue. In the rest, the core did not run at all. Of the time in the queue, only the
//! share counts that other programs had in the cores' work.
//!
//! That misses a pause which begins while the thread is in the queue. So with root a real-time
//! thread naps too. Only the kernel and the hypervisor can keep it queued, and that time counts as
//! far as the kernel reports more stolen time than was seen.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::prelude::*;
use procfs::process::{Process, Schedstat};
use procfs::{CpuTime, KernelStats};

use crate::awake::fill_idle_time;
use crate::crew::{Crew, own_cores, set_policy};

/// A reply to a batch with a deadline has under a millisecond to spare, so shorter pauses must show.
const NAP: Duration = Duration::from_micros(500);
/// An idle host wakes a thread within this.
const LEAST_PAUSE: Duration = Duration::from_micros(250);

/// One late waking.
struct Delay {
    woke: Instant,
    late: Duration,
    queued: Duration,
}

impl Delay {
    /// `share` of the time in the queue counts.
    fn pause(&self, share: f64) -> Option<Range<Instant>> {
        let withheld = self.late.saturating_sub(self.queued.mul_f64(1.0 - share));
        (withheld >= LEAST_PAUSE).then(|| self.woke - withheld..self.woke)
    }
}

/// The share of these delays' time in the queue that the `stolen` time can still account for.
fn stolen_share(delays: &[Delay], stolen: Duration) -> f64 {
    let seen: Duration = delays.iter().map(|it| it.late.saturating_sub(it.queued)).sum();
    let queued: Duration = delays.iter().map(|it| it.queued).sum();
    stolen.saturating_sub(seen).div_duration_f64(queued.max(LEAST_PAUSE)).min(1.0)
}

/// CPU time so far, in the kernel's ticks.
struct Work {
    of_all: u64,
    /// Of this process, and of its children that have ended.
    own: u64,
    /// By the hypervisor.
    stolen: u64,
}

impl Work {
    fn on(cores: &[usize]) -> Result<Self> {
        let (times, me) = (KernelStats::current()?.cpu_time, Process::myself()?.stat()?);
        let busy = |time: &CpuTime| time.user + time.nice + time.system;
        let times = cores.iter().filter_map(|&core| times.get(core));
        Ok(Self {
            of_all: times.clone().map(busy).sum(),
            own: me.utime + me.stime + u64::try_from(me.cutime + me.cstime)?,
            stolen: times.filter_map(|time| time.steal).sum(),
        })
    }

    /// `filled` is the own time that only kept cores awake, which is nobody's work.
    fn others_share_since(&self, start: &Self, filled: u64) -> f64 {
        let (of_all, own) = (self.of_all - start.of_all, self.own - start.own);
        let others = of_all.saturating_sub(own);
        others as f64 / (others + own.saturating_sub(filled)).max(1) as f64
    }
}

pub struct Watch {
    cores: Vec<usize>,
    start: Work,
    nappers: Crew<Vec<Delay>>,
    real_time_nappers: Crew<Vec<Delay>>,
    fillers: Crew<u64>,
}

impl Watch {
    /// Watches the cores that the calling thread may use, and keeps them [awake](crate::awake).
    pub fn start() -> Result<Self> {
        let cores = own_cores()?;
        let start = Work::on(&cores)?;
        // Under a container's CPU quota, spinning would use up the store's time.
        let has_quota = thread::available_parallelism()?.get() < cores.len();
        let fillers = Crew::start(if has_quota { &[] } else { &cores }, fill_idle_time);
        let real_time_nappers = Crew::start(&cores, |stopped| {
            set_policy(libc::SCHED_FIFO, 1).map_or(Ok(Vec::new()), |()| watch_core(stopped))
        });
        Ok(Self {
            nappers: Crew::start(&cores, watch_core),
            real_time_nappers,
            fillers,
            cores,
            start,
        })
    }

    /// Each pause of each core, and other programs' share in the work. The cluster must have ended,
    /// or its work would count as theirs.
    pub fn stop(self) -> Result<(Vec<Range<Instant>>, f64)> {
        let delays = self.nappers.stop()?;
        let real_time = Vec::from_iter(self.real_time_nappers.stop()?.into_iter().flatten());
        let filled = self.fillers.stop()?.iter().sum();
        let end = Work::on(&self.cores)?;
        let share = end.others_share_since(&self.start, filled);
        let stolen_ms = (end.stolen - self.start.stolen) * 1000 / procfs::ticks_per_second();
        let stolen = stolen_share(&real_time, Duration::from_millis(stolen_ms));
        let pauses = delays.iter().flatten().filter_map(|delay| delay.pause(share));
        Ok((
            pauses.chain(real_time.iter().filter_map(|delay| delay.pause(stolen))).collect(),
            share,
        ))
    }
}

fn watch_core(stopped: &Receiver<()>) -> Result<Vec<Delay>> {
    // Opening it anew for each nap would take more of the core than the nap does.
    let file = File::open("/proc/thread-self/schedstat")?;
    let time_queued = || {
        let mut line = [0; 64];
        let length = file.read_at(&mut line, 0)?;
        anyhow::Ok(Schedstat::from_read(&line[..length])?.run_delay)
    };
    let (mut delays, mut before) = (Vec::new(), time_queued()?);
    loop {
        // The queue is read outside of both readings of the clock, so no wait in it is missed.
        let due = Instant::now() + NAP;
        if stopped.recv_timeout(NAP) != Err(RecvTimeoutError::Timeout) {
            return Ok(delays);
        }
        let (woke, after) = (Instant::now(), time_queued()?);
        if woke - due >= LEAST_PAUSE {
            let queued = Duration::from_nanos(after - before);
            delays.push(Delay { woke, late: woke - due, queued });
        }
        before = after;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_behind_the_runs_own_load_is_no_pause() {
        let withheld_ms = |late, queued, others_share| {
            let [late, queued] = [late, queued].map(Duration::from_millis);
            let pause = Delay { woke: Instant::now(), late, queued }.pause(others_share)?;
            Some((pause.end - pause.start).as_millis())
        };
        assert_eq!(withheld_ms(40, 40, 0.0), None);
        assert_eq!(withheld_ms(40, 10, 0.0), Some(30));
        assert_eq!(withheld_ms(40, 40, 0.25), Some(10));
    }

    #[test]
    fn a_real_time_wait_counts_only_as_far_as_more_was_stolen_than_was_seen() {
        let [late, queued] = [50, 40].map(Duration::from_millis);
        let delays = [Delay { woke: Instant::now(), late, queued }];
        let shares = [0, 10, 30, 900].map(|ms| stolen_share(&delays, Duration::from_millis(ms)));
        assert_eq!(shares, [0.0, 0.0, 0.5, 1.0]);
    }

    #[test]
    fn work_that_is_not_the_runs_own_is_that_of_others() {
        let start = Work { of_all: 100, own: 10, stolen: 0 };
        let share = |of_all, own, filled| {
            Work { of_all, own, stolen: 0 }.others_share_since(&start, filled)
        };
        assert_eq!([share(500, 310, 0), share(500, 420, 0), share(100, 10, 0)], [0.25, 0.0, 0.0]);
        assert_eq!(share(900, 710, 400), 0.25);
    }
}
