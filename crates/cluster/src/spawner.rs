//! Starts children that the kernel kills when their starter dies, even by SIGKILL.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::manifest::Process;

/// Linux sends the death signal when the *thread* that forked ends. So one thread, which lives as
/// long as this value, does all the forking.
pub(crate) struct Spawner {
    commands: SyncSender<Command>,
    children: std::sync::Mutex<Receiver<io::Result<Child>>>,
}

impl Spawner {
    pub fn new() -> io::Result<Self> {
        let (commands, inbox) = mpsc::sync_channel::<Command>(0);
        let (outbox, children) = mpsc::sync_channel(0);
        let serve = move || inbox.iter().try_for_each(|mut command| outbox.send(command.spawn()));
        thread::Builder::new().name("hotshard-spawn".to_owned()).spawn(serve)?;
        Ok(Self { commands, children: children.into() })
    }

    /// Runs the process's command with its output appended to its log.
    pub fn spawn(&mut self, process: &Process, cpus: &[usize]) -> io::Result<Child> {
        let log = File::options().create(true).append(true).open(&process.log)?;
        let mut command = command(&process.command)?;
        // In a group of its own it does not get the terminal's Ctrl-C, so the starter ends it.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let (starter, cpus) = (getpid(), cpu_set(cpus)?);
        let prepare = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() != Some(starter) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            Ok(cpus.as_ref().map_or(Ok(()), |cpus| sched_setaffinity(None, cpus))?)
        };
        // SAFETY: between fork and exec, `prepare` only makes system calls. It takes no lock and
        // allocates nothing.
        unsafe { command.pre_exec(prepare) };
        self.commands.send(command).map_err(|_| io::ErrorKind::BrokenPipe)?;
        let children = self.children.get_mut().map_err(|_| io::ErrorKind::BrokenPipe)?;
        children.recv().map_err(io::Error::other)?
    }
}

/// A command from an argument list, program first. The cluster's secrets come from its own files,
/// so any that the starter's environment holds for another cluster are left out.
pub(crate) fn command(line: &[String]) -> io::Result<Command> {
    let (program, arguments) = line.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    let mut command = Command::new(program);
    command
        .args(arguments)
        .env_remove("HOTSHARD_SECRET")
        .env_remove("HOTSHARD_ADMIN_SECRET")
        .env_remove("HOTSHARD_REDIS_PASSWORD");
    Ok(command)
}

fn cpu_set(cpus: &[usize]) -> io::Result<Option<CpuSet>> {
    let mut set = CpuSet::new();
    for &cpu in cpus {
        if cpu >= CpuSet::MAX_CPU {
            return Err(io::Error::other(format!("there is no CPU {cpu}")));
        }
        set.set(cpu);
    }
    Ok((!cpus.is_empty()).then_some(set))
}
