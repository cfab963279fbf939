//! Which thread runs the engine: the node's own, or a caller that has taken over from it.

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use hotshard_format::time::Moment;
use hotshard_link::clock::boot_nanos;
use parking_lot::Mutex;
use rustix::process::getpriority_process;
use rustix::time::{ClockId, clock_gettime};

use crate::engine::Engine;
use crate::habits::Threads;
use crate::inlet::Inlet;
use crate::mailbox::Mailbox;
use crate::timer::Timer;

/// The node's own thread takes the engine back this long after a caller last ran it.
pub(crate) const STANDBY: Duration = Duration::from_millis(2);
/// Where rounds are far apart it waits for this many, since a caller that is on time comes back only once in each.
const STANDBY_PERIODS: u32 = 3;
/// It tells its CPU time this often, which takes a system call.
const TELL_EVERY: Duration = Duration::from_millis(5);

// The helm that this thread took last.
thread_local!(static TAKEN: RefCell<Weak<Helm>> = const { RefCell::new(Weak::new()) });

pub(crate) struct Helm {
    /// `None` once the node has stopped.
    engine: Mutex<Option<Engine>>,
    inlet: Arc<Inlet>,
    /// Until when the node's own thread leaves the engine alone, or zero.
    lent_until: AtomicU64,
    /// For how long after a caller's step that is, in nanoseconds.
    standby: AtomicU64,
    /// The [thread](this_thread) that drove last.
    driver: AtomicUsize,
    /// The node's own thread sleeps on this during a loan. A driver puts it off, since a wake costs as much as a turn.
    timer: Timer,
    /// Of the node's own thread.
    cpu_nanos: AtomicU64,
    nice: i32,
    has_one_core: bool,
}

impl Helm {
    pub fn new(engine: Engine) -> io::Result<Self> {
        Ok(Self {
            inlet: engine.inlet(),
            engine: Mutex::new(Some(engine)),
            lent_until: AtomicU64::new(0),
            standby: AtomicU64::new(STANDBY.as_nanos() as u64),
            driver: AtomicUsize::new(0),
            timer: Timer::new()?,
            cpu_nanos: AtomicU64::new(0),
            nice: nice(),
            has_one_core: has_one_core(),
        })
    }

    /// The life of the node's own thread.
    pub fn run(&self) {
        hotshard_link::ask_for_short_slices();
        let mut told = Moment(0);
        loop {
            let until = self.lent_until.load(Relaxed);
            if until == 0 {
                // A driver that was only slow has renewed the loan by the time that it lets go.
                let mut engine = self.engine.lock();
                if self.lent_until.load(Relaxed) == 0 && !step(&mut engine, Moment::NEVER, None) {
                    return;
                }
                drop(engine);
                let now = Moment(boot_nanos());
                if now - told >= TELL_EVERY {
                    self.cpu_nanos.store(cpu_nanos(), Relaxed);
                    told = now;
                }
                continue;
            }
            let now = Moment(boot_nanos());
            if Moment(until) <= now {
                _ = self.lent_until.compare_exchange(until, 0, Relaxed, Relaxed);
            } else {
                self.look_again_at(Moment(until).min(now + self.standby()));
                self.timer.wait();
            }
        }
    }

    /// Has the node's own thread look at the loan then.
    fn look_again_at(&self, at: Moment) {
        self.timer.set(at);
        // That may have undone a `give_back`. The kernel orders the two, so its end of the loan shows here.
        if self.lent_until.load(Relaxed) == 0 {
            self.timer.set(Moment(0));
        }
    }

    fn standby(&self) -> Duration {
        Duration::from_nanos(self.standby.load(Relaxed))
    }

    /// Ends any loan.
    pub fn give_back(&self) {
        if self.lent_until.swap(0, Relaxed) != 0 {
            self.timer.set(Moment(0));
        }
    }

    /// Whether no other thread drives.
    #[inline]
    pub fn is_free(&self) -> bool {
        self.driver.load(Relaxed) == this_thread() || self.lent_until.load(Relaxed) == 0
    }

    /// The calling thread and the node's own.
    pub fn threads(&self) -> Threads {
        Threads {
            cpu_time: Duration::from_nanos(cpu_nanos() + self.cpu_nanos.load(Relaxed)),
            queued: queued().unwrap_or_default(),
            share_one_core: self.has_one_core,
            caller_yields: nice() > self.nice,
        }
    }

    /// Rests in the place of an engine that this thread drives, and takes no turn. Returns false if that has work
    /// after all, or another thread has it.
    pub fn rest(&self, span: Duration) -> bool {
        let Some(mut engine) = self.engine.try_lock() else { return false };
        let began = Moment(boot_nanos());
        self.inlet.rest(span);
        self.inlet.end_rest();
        engine.iter_mut().for_each(|engine| engine.rested += Moment(boot_nanos()) - began);
        !self.inlet.has_rung()
    }

    /// Runs one step on this thread, if it gets the engine within `patience`. While `mailbox` is empty, the
    /// step may sleep for up to `wait`. Returns when it ended, and until when the engine then rests.
    pub fn drive(
        self: &Arc<Self>,
        mailbox: &Mailbox,
        now: Moment,
        wait: Duration,
        patience: Duration,
    ) -> [Moment; 2] {
        let until = now + wait;
        self.driver.store(this_thread(), Relaxed);
        let _ = TAKEN.try_with(|taken| taken.replace(Arc::downgrade(self)));
        if self.lent_until.swap((until + self.standby()).0, Relaxed) == 0 {
            Inlet::wake(&self.inlet);
        }
        let mut engine = self.engine.try_lock_for(patience);
        if let Some(engine) = &mut engine {
            step(
                engine,
                if mailbox.is_filled() { until.before(wait) } else { until },
                Some(mailbox),
            );
        }
        let ended = Moment(boot_nanos());
        let running = engine.as_deref().and_then(Option::as_ref);
        let standby = STANDBY.max(running.map_or(Duration::ZERO, Engine::period) * STANDBY_PERIODS);
        self.standby.store(standby.as_nanos() as u64, Relaxed);
        self.lent_until.store((ended + standby).0, Relaxed);
        if self.timer.at() < ended + standby * 2 / 3 {
            self.look_again_at(ended + standby);
        }
        [ended, running.map_or(ended, Engine::rests_until)]
    }
}

/// Whether this process cannot run two threads at once.
pub(crate) fn has_one_core() -> bool {
    thread::available_parallelism().is_ok_and(|cores| cores.get() == 1)
}

/// For a thread that is about to sleep. Nobody would run a node that it has just driven until the loan ended.
pub(crate) fn let_go() {
    if let Ok(Some(helm)) = TAKEN.try_with(|taken| taken.take().upgrade())
        && helm.driver.load(Relaxed) == this_thread()
    {
        helm.give_back();
    }
}

/// Zero for one that is ending.
#[inline]
fn this_thread() -> usize {
    TAKEN.try_with(|taken| taken.as_ptr().addr()).unwrap_or(0)
}

fn cpu_nanos() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// For how long this thread has waited for a core, if the kernel counts that.
fn queued() -> Option<Duration> {
    let times = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    times.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// Of this thread.
fn nice() -> i32 {
    getpriority_process(None).unwrap_or(0)
}

/// Returns whether the node still runs.
fn step(engine: &mut Option<Engine>, until: Moment, driver: Option<&Mailbox>) -> bool {
    engine.take_if(|engine| !engine.step(until, driver));
    engine.is_some()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::{Config, Store};

    #[test]
    fn a_thread_that_has_driven_gives_the_node_back_before_it_sleeps() {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = Store::join(Config::new([silent.local_addr().unwrap()])).unwrap();
        let (mut pipeline, lent_until) = (store.pipeline(|| ()), &store.helm().lent_until);
        let call = || _ = store.get_many(["key"], STANDBY).wait();
        let pause = || store.pipeline(|| ()).pause(STANDBY);
        for sleep in [&call as &(dyn Fn() + Sync), &pause] {
            pipeline.drive(Duration::ZERO);
            // So the node can neither answer nor take the engine back by itself.
            let _engine = store.helm().engine.lock();
            lent_until.store(Moment::NEVER.0, Relaxed);
            thread::scope(|scope| _ = scope.spawn(sleep));
            assert_ne!(lent_until.load(Relaxed), 0);
            sleep();
            assert_eq!(lent_until.load(Relaxed), 0);
        }
    }
}
