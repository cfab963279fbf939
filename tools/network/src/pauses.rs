//! Stops processes for moments, as a crowded host stops its guests.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::model::exponential;

const LENGTH: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(30);

/// Pauses of 5 to 30 ms, at random and for each process by itself. Dropping it lets all run.
pub struct Pauses(Option<(Sender<()>, JoinHandle<()>)>);

struct Victim {
    /// Unlike its id, this can never come to mean another process.
    process: OwnedFd,
    stopped: bool,
    until: Instant,
}

impl Pauses {
    /// Stops each process for this share of the time.
    pub fn start(pids: impl IntoIterator<Item = u32>, share: f64) -> Result<Self> {
        ensure!((0.0..1.0).contains(&share), "a process cannot be paused for {share} of the time");
        if share == 0.0 {
            return Ok(Self(None));
        }
        let gap = ((LENGTH.start + LENGTH.end) / 2).mul_f64((1.0 - share) / share);
        let victim = |pid: u32| {
            let pid = Pid::from_raw(pid as i32).context("no process has that id")?;
            let until = Instant::now() + exponential(gap, &mut Rng::new());
            Ok(Victim { process: pidfd_open(pid, PidfdFlags::empty())?, stopped: false, until })
        };
        let victims = pids.into_iter().map(victim).collect::<Result<_>>()?;
        let (alive, ended) = mpsc::channel();
        let work = move || torment(victims, gap, &ended);
        Ok(Self(Some((alive, thread::Builder::new().name("pauses".to_owned()).spawn(work)?))))
    }
}

fn torment(mut victims: Vec<Victim>, mean_gap: Duration, ended: &Receiver<()>) {
    crate::run_ahead();
    let mut rng = Rng::new();
    while let Some(next) = victims.iter_mut().min_by_key(|victim| victim.until)
        && ended.recv_timeout(next.until - Instant::now()) == Err(RecvTimeoutError::Timeout)
    {
        next.stopped = !next.stopped;
        let (signal, span) = match next.stopped {
            true => (Signal::STOP, LENGTH.start + (LENGTH.end - LENGTH.start).mul_f64(rng.f64())),
            false => (Signal::CONT, exponential(mean_gap, &mut rng)),
        };
        // It fails only for a process that has ended.
        _ = pidfd_send_signal(&next.process, signal);
        next.until = Instant::now() + span;
    }
    for victim in victims.iter().filter(|victim| victim.stopped) {
        _ = pidfd_send_signal(&victim.process, Signal::CONT);
    }
}

impl Drop for Pauses {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.0.take() {
            drop(alive);
            _ = thread.join();
        }
    }
}
