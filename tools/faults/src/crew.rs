//! A thread on each of some cores.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub struct Crew<T> {
    /// Dropping these ends the threads.
    stops: Vec<Sender<()>>,
    threads: Vec<JoinHandle<Result<T>>>,
}

impl<T: Send + 'static> Crew<T> {
    pub fn start(cores: &[usize], job: fn(&Receiver<()>) -> Result<T>) -> Self {
        let start = |&core: &usize| {
            let (stop, stopped) = mpsc::channel();
            let thread = thread::spawn(move || {
                let mut only = CpuSet::new();
                only.set(core);
                sched_setaffinity(None, &only)?;
                job(&stopped)
            });
            (stop, thread)
        };
        let (stops, threads) = cores.iter().map(start).unzip();
        Self { stops, threads }
    }

    pub fn stop(self) -> Result<Vec<T>> {
        drop(self.stops);
        self.threads.into_iter().map(|it| it.join().expect("a watch does not panic")).collect()
    }
}

/// The cores that the calling thread may use.
pub fn own_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Sets how the kernel schedules the calling thread.
pub fn set_policy(policy: i32, sched_priority: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority };
    // SAFETY: the kernel only reads `parameters`.
    match unsafe { libc::sched_setscheduler(0, policy, &raw const parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
