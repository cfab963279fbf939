//! Leaves processes too little of the run's cores.

use std::sync::mpsc::{Receiver, TryRecvError};

use anyhow::{Context, Result};
use procfs::process::Process;
use rustix::io::Errno;
use rustix::process::{Pid, setpriority_process};
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::crew::{Crew, own_cores};

/// Beside one busy thread, a thread of this niceness gets a seventieth of a core.
const NICEST: i32 = 19;

/// Confines a process to the first `count` of the run's cores.
pub fn crowd(process: u32, count: usize) -> Result<()> {
    place(process, count, 0)
}

/// Keeps the first of the run's cores busy until it is dropped. That is the run's own load, so it excuses nothing.
pub struct Rival {
    _crew: Crew<()>,
}

impl Rival {
    pub fn start() -> Result<Self> {
        let spin = |stopped: &Receiver<()>| {
            while stopped.try_recv() == Err(TryRecvError::Empty) {}
            Ok(())
        };
        Ok(Self { _crew: Crew::start(&own_cores()?[..1], spin) })
    }

    pub fn starve(&self, process: u32) -> Result<()> {
        place(process, 1, NICEST)
    }
}

/// Undoes either. After starving, that takes root.
pub fn release(process: u32) -> Result<()> {
    crowd(process, usize::MAX)
}

fn place(process: u32, count: usize, niceness: i32) -> Result<()> {
    let mut cores = CpuSet::new();
    own_cores()?.into_iter().take(count).for_each(|core| cores.set(core));
    for task in Process::new(process.try_into()?)?.tasks()?.flatten() {
        let thread = Pid::from_raw(task.tid);
        match sched_setaffinity(thread, &cores).and(setpriority_process(thread, niceness)) {
            Err(Errno::SRCH) => {}
            placed => placed.context("cannot set a thread's cores and niceness")?,
        }
    }
    Ok(())
}
