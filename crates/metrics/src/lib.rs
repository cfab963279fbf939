//! Serves `/metrics`, `/health` and `/ready` over HTTP, on a thread of its own.
//!
//! A process counts where the work happens, and a [`Subject`] reads those
//! counts when a scrape comes, so a slow or hostile scraper holds up no request.

mod histogram;
mod samples;
mod server;

use std::pin::Pin;

pub use histogram::Histogram;
pub use samples::{OPEN_METRICS, Samples, render};
pub use server::{Endpoint, serve};

/// An answer that may have to come from another process.
pub type Awaited<'a> = Pin<Box<dyn Future<Output = Result<(), String>> + Send + 'a>>;

/// What the endpoints report on. All methods run on the metrics thread.
pub trait Subject: Send + Sync + 'static {
    /// Whether the process can do its job now, or why not.
    fn health(&self) -> Result<(), String>;

    /// Whether a restart in turn may go on to the next process of this role, or why not.
    fn readiness(&self) -> Awaited<'_> {
        Box::pin(async { self.health() })
    }

    /// Adds the present value of every metric.
    fn measure(&self, samples: &mut Samples);
}
