//! SIGHUP makes a server read its credentials again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use anyhow::Result;
use hotshard_client::Secret;
use hotshard_metrics::Samples;
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;

/// From its making on, the signal ends nothing, and waits for [`Reload::start`].
pub struct Reload(Signals);

#[derive(Default)]
pub struct Reloads {
    count: AtomicU64,
    has_failed: AtomicBool,
}

impl Reload {
    pub fn on_hangup() -> Result<Self> {
        Ok(Self(Signals::new([SIGHUP])?))
    }

    /// Each signal reloads these secrets, which come with their names, and then calls `more`.
    pub fn start(
        mut self,
        secrets: Vec<(&'static str, Secret)>,
        mut more: impl FnMut() + Send + 'static,
        reloads: Arc<Reloads>,
    ) -> Result<()> {
        thread::Builder::new().name("hotshard-reload".into()).spawn(move || {
            for _ in self.0.forever() {
                let failures = secrets.iter().filter(|(name, secret)| !reload(name, secret));
                reloads.has_failed.store(failures.count() > 0, Relaxed);
                more();
                reloads.count.fetch_add(1, Relaxed);
            }
        })?;
        Ok(())
    }
}

fn reload(name: &str, secret: &Secret) -> bool {
    let result = secret.reload();
    match (&result, secret.file()) {
        (Err(error), _) => tracing::error!(%error, "the {name} stays as it was"),
        (Ok(()), Some(file)) => tracing::info!(?file, "the {name} has been read again"),
        (Ok(()), None) => tracing::warn!("the {name} cannot change, since it is from no file"),
    }
    result.is_ok()
}

impl Reloads {
    pub fn measure(&self, samples: &mut Samples) {
        samples.counter("reloads", "SIGHUPs that have been dealt with", self.count.load(Relaxed));
        let help = "1 if the last SIGHUP found a bad file, so that an old secret is in use";
        samples.gauge("secret_reload_failed", help, f64::from(self.has_failed.load(Relaxed)));
    }
}
