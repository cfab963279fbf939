//! Measures the time in which the run's cores were withheld from it, by a hypervisor or by other
//! programs. A process that gets no CPU counts as paused, but the store's own load is no such pause.
//!
//! A thread on each core naps, and sees how late it wakes. The kernel says how much of that it spent
//! in the run queue. In the rest, the core did not run at all. Of the time in the queue, only the
//! share counts that other programs had in the cores' work.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::prelude::*;
use procfs::process::{Process, Schedstat};
use procfs::{CpuTime, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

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
    fn pause(&self, others_share: f64) -> Option<Range<Instant>> {
        let withheld = self.late.saturating_sub(self.queued.mul_f64(1.0 - others_share));
        (withheld >= LEAST_PAUSE).then(|| self.woke - withheld..self.woke)
    }
}

/// CPU time so far, in the kernel's ticks.
struct Work {
    of_all: u64,
    /// Of this process, and of its children that have ended.
    own: u64,
}

impl Work {
    fn on(cores: &[usize]) -> Result<Self> {
        let (times, me) = (KernelStats::current()?.cpu_time, Process::myself()?.stat()?);
        let busy = |time: &CpuTime| time.user + time.nice + time.system;
        let of_all = cores.iter().filter_map(|&core| times.get(core)).map(busy).sum();
        Ok(Self { of_all, own: me.utime + me.stime + u64::try_from(me.cutime + me.cstime)? })
    }

    fn others_share_since(&self, start: &Self) -> f64 {
        let (of_all, own) = (self.of_all - start.of_all, self.own - start.own);
        of_all.saturating_sub(own) as f64 / of_all.max(1) as f64
    }
}

pub struct Watch {
    cores: Vec<usize>,
    start: Work,
    /// Dropping these ends the threads.
    stops: Vec<Sender<()>>,
    threads: Vec<JoinHandle<Result<Vec<Delay>>>>,
}

impl Watch {
    /// Watches the cores that the calling thread may use.
    pub fn start() -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        let watch = |&core: &usize| {
            let (stop, stopped) = mpsc::channel();
            (stop, thread::spawn(move || watch_core(core, &stopped)))
        };
        let (stops, threads) = cores.iter().map(watch).unzip();
        Ok(Self { start: Work::on(&cores)?, cores, stops, threads })
    }

    /// Each pause of each core, and other programs' share in the work. The cluster must have ended,
    /// or its work would count as theirs.
    pub fn stop(self) -> Result<(Vec<Range<Instant>>, f64)> {
        let share = Work::on(&self.cores)?.others_share_since(&self.start);
        let mut pauses = Vec::new();
        drop(self.stops);
        for thread in self.threads {
            let delays = thread.join().expect("a watch does not panic")?;
            pauses.extend(delays.iter().filter_map(|delay| delay.pause(share)));
        }
        Ok((pauses, share))
    }
}

fn watch_core(core: usize, stopped: &Receiver<()>) -> Result<Vec<Delay>> {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only)?;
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
    fn work_that_is_not_the_runs_own_is_that_of_others() {
        let share =
            |of_all, own| Work { of_all, own }.others_share_since(&Work { of_all: 100, own: 10 });
        assert_eq!([share(500, 310), share(500, 420), share(100, 10)], [0.25, 0.0, 0.0]);
    }
}
