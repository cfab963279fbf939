//! Serves `/metrics` and `/health` over HTTP, on a thread of its own.
//!
//! A process counts where the work happens, and a [`Subject`] reads those
//! counts when a scrape comes, so a slow or hostile scraper holds up no request.

mod histogram;
mod samples;
mod server;

pub use histogram::Histogram;
pub use samples::{OPEN_METRICS, Samples, render};
pub use server::{Endpoint, serve};

/// What the endpoints report on. Both methods run on the metrics thread.
pub trait Subject: Send + Sync + 'static {
    /// Whether the process can do its job now, or why not.
    fn health(&self) -> Result<(), String>;

    /// Adds the present value of every metric.
    fn measure(&self, samples: &mut Samples);
}
