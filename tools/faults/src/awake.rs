//! Keeps a core from sleeping. A hypervisor hands a sleeping core to another guest, and on a busy
//! host each waking then takes milliseconds. See journal/design/testing/cores-that-wake-late.md.

use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::prelude::*;
use procfs::process::Stat;

use crate::crew::set_policy;

/// A loop of the store yields while it spins, and stops spinning if it then waits 100 µs for its core.
const BETWEEN_YIELDS: Duration = Duration::from_micros(40);

/// Spins whenever nothing else wants the calling thread's core, until the sender is dropped.
/// Returns the CPU time that this took, in the kernel's ticks.
pub fn fill_idle_time(stopped: &Receiver<()>) -> Result<u64> {
    set_policy(libc::SCHED_IDLE, 0).context("cannot give a thread idle priority")?;
    while stopped.try_recv() == Err(TryRecvError::Empty) {
        let start = Instant::now();
        // A spin hint would ask the hypervisor to take the core.
        while start.elapsed() < BETWEEN_YIELDS {}
        thread::yield_now();
    }
    let times = Stat::from_file("/proc/thread-self/stat")?;
    Ok(times.utime + times.stime)
}
