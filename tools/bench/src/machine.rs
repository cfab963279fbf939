//! What Linux says about this machine and its processes.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use procfs::process::{Process, Stat};
use procfs::{CpuInfo, Current, Meminfo};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// The CPUs that this thread may use.
pub fn cpus() -> Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

/// Confines this thread, and the threads and processes that it starts from now on.
pub fn pin(cpus: &[usize]) -> Result<()> {
    pin_thread(None, cpus)
}

/// Confines all threads of a process.
pub fn pin_process(pid: u32, cpus: &[usize]) -> Result<()> {
    for task in Process::new(pid as i32)?.tasks()?.flatten() {
        let pinned = pin_thread(Pid::from_raw(task.tid), cpus);
        // A thread may have ended meanwhile.
        pinned.or_else(|error| task.stat().map_or(Ok(()), |_| Err(error)))?;
    }
    Ok(())
}

fn pin_thread(thread: Option<Pid>, cpus: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    Ok(sched_setaffinity(thread, &set)?)
}

/// What the host and this process's control groups leave.
pub fn available_memory() -> Result<u64> {
    let room = hotshard_memory_server::Limits::find().room();
    Ok(room.context("cannot tell how much memory is free")?.bytes)
}

/// The processor, its count, the memory and the kernel, in a line.
pub fn describe() -> Result<String> {
    let cpu = CpuInfo::current()?;
    Ok(format!(
        "{} CPUs ({}), {:.0} GiB, Linux {}",
        cpu.num_cores(),
        cpu.model_name(0).unwrap_or(std::env::consts::ARCH),
        Meminfo::current()?.mem_total as f64 / f64::from(1 << 30),
        rustix::system::uname().release().to_string_lossy(),
    ))
}

fn seconds(stat: &Stat) -> f64 {
    (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64
}

/// The CPU time of all of a process's threads, unless it has ended.
pub fn process_seconds(pid: u32) -> Option<f64> {
    Process::new(pid as i32).and_then(|process| process.stat()).ok().as_ref().map(seconds)
}

/// The CPU time of this process's threads, by name.
pub fn thread_seconds() -> BTreeMap<String, f64> {
    let mut threads = BTreeMap::new();
    let tasks = Process::myself().and_then(|process| process.tasks()).into_iter().flatten();
    for task in tasks.flatten() {
        let Ok(stat) = task.stat() else { continue };
        // Whole ticks would lose most of the time of hundreds of threads. Some kernels count no finer.
        let exact = task.schedstat().map_or(0.0, |it| it.sum_exec_runtime as f64 / 1e9);
        *threads.entry(stat.comm.clone()).or_default() += seconds(&stat).max(exact);
    }
    threads
}

/// What each entry has grown by.
pub fn since<K: Ord>(mut now: BTreeMap<K, f64>, before: &BTreeMap<K, f64>) -> BTreeMap<K, f64> {
    now.iter_mut().for_each(|(name, seconds)| *seconds -= before.get(name).unwrap_or(&0.0));
    now
}
