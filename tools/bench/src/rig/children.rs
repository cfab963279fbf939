//! Processes that are not part of a hotshard cluster: Valkey's servers, and plain generators.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::machine;

/// Dropping them kills them, and so does the end of the thread that started them.
#[derive(Default)]
pub struct Children(Vec<Child>);

impl Children {
    /// Starts `line` on `cpus`, and returns its pid.
    pub fn start(&mut self, line: &[String], cpus: &[usize], log: &Path) -> Result<u32> {
        let log = File::create(log).with_context(|| format!("create {log:?}"))?;
        let mut command = Command::new(&line[0]);
        command.args(&line[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // SAFETY: between fork and exec it makes one system call, with no lock or allocation.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let own = machine::cpus()?;
        machine::pin(cpus)?;
        let child = command.spawn().map(|child| self.0.push_mut(child).id());
        machine::pin(&own)?;
        child.with_context(|| format!("start {}", line[0]))
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(Child::id)
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        // Both calls fail only for a child that is already gone.
        self.0.iter_mut().for_each(|child| drop(child.kill()));
        self.0.iter_mut().for_each(|child| drop(child.wait()));
    }
}
