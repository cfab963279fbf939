//! A timer that one thread sleeps on, and that others can put off without waking it.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hotshard_format::time::Moment;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

pub(crate) struct Timer {
    file: OwnedFd,
    at: AtomicU64,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let file = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        Ok(Self { file, at: AtomicU64::new(0) })
    }

    /// The time that it was set to. Of two threads that set it at once, this may have the wrong one's.
    #[inline]
    pub fn at(&self) -> Moment {
        Moment(self.at.load(Relaxed))
    }

    /// Replaces the earlier time, even if that has come and no sleep has ended for it yet.
    pub fn set(&self, at: Moment) {
        self.at.store(at.0, Relaxed);
        // Zero would switch it off.
        let it_value = Duration::from_nanos(at.0.max(1)).try_into().expect("584 years fit");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.file, TimerfdTimerFlags::ABSTIME, &once)
            .expect("an open timer can be set");
    }

    /// Sleeps until its time, or until a signal comes.
    pub fn wait(&self) {
        let _ = rustix::io::read(&self.file, &mut [0; 8]);
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use hotshard_link::clock;

    use super::*;

    #[test]
    fn a_sleep_ends_at_the_time_that_was_set_last() {
        let timer = Timer::new().unwrap();
        timer.set(Moment(0));
        let later = clock::moment() + Duration::from_millis(20);
        timer.set(later);
        timer.wait();
        assert!(clock::moment() >= later);

        timer.set(Moment::NEVER);
        thread::scope(|scope| {
            scope.spawn(|| timer.wait());
            timer.set(Moment(0));
        });
    }
}
