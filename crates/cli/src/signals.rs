//! The request to stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{mem, ptr, thread};

use anyhow::Result;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

const POLL: Duration = Duration::from_millis(50);

/// Turns the first SIGINT, SIGTERM or SIGHUP into a request to stop cleanly. A second SIGINT or SIGTERM
/// ends the process. SIGHUP never does, since a terminal that closes can send it twice.
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    pub fn on_signal() -> Result<Self> {
        let stop = Self::on_interrupt()?;
        if !ignores_hangups() {
            flag::register(SIGHUP, stop.flag())?;
        }
        Ok(stop)
    }

    /// For a server, to which SIGHUP means something else.
    pub fn on_interrupt() -> Result<Self> {
        let requested = Arc::new(AtomicBool::new(false));
        let signalled = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_default(signal, signalled.clone())?;
            flag::register(signal, signalled.clone())?;
            flag::register(signal, requested.clone())?;
        }
        Ok(Self(requested))
    }

    /// What is set when the request comes.
    pub fn flag(&self) -> Arc<AtomicBool> {
        self.0.clone()
    }

    pub fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Resolves, inside a tokio runtime, once the request has come.
    pub async fn requested(&self) {
        while !self.is_requested() {
            tokio::time::sleep(POLL).await;
        }
    }

    /// Waits for the request, or until `ended` says that there is nothing left to stop.
    pub fn wait_unless(&self, mut ended: impl FnMut() -> bool) {
        while !self.is_requested() && !ended() {
            thread::sleep(POLL);
        }
    }
}

/// Whether the process was started to outlive its terminal, as by `nohup`.
fn ignores_hangups() -> bool {
    // SAFETY: zeros are a valid `sigaction`, and without a new action the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(SIGHUP, ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
