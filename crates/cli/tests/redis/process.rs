//! Other programs beside a cluster.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use hotshard_cluster::Signal;
use rustix::process::{Pid, kill_process};

use crate::rig::Rig;

/// A program that runs in the rig's folder. It is killed when the test ends.
pub struct Process {
    pub child: Child,
    log: PathBuf,
}

impl Process {
    pub fn start(rig: &Rig, command: &mut Command) -> Self {
        let log = rig.folder.path().join(format!("{}.log", fastrand::u64(..)));
        let file = File::create(&log).unwrap();
        command.current_dir(rig.folder.path()).stdin(Stdio::null());
        Self { child: command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap(), log }
    }

    fn said(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    #[track_caller]
    pub fn until_it_says(&mut self, rig: &Rig, text: &str, times: usize) {
        rig.until(|| {
            assert!(self.child.try_wait().unwrap().is_none(), "{}", self.said());
            self.said().matches(text).count() >= times
        });
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    #[track_caller]
    pub fn ends(mut self, rig: &Rig, well: bool, text: &str) -> String {
        rig.until(|| self.child.try_wait().unwrap().is_some());
        let said = self.said();
        assert!(self.child.wait().unwrap().success() == well && said.contains(text), "{said}");
        said
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
        if std::thread::panicking() {
            eprintln!("{}", self.said());
        }
    }
}
