//! A node's metrics and health, for Prometheus.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use hotshard_metrics::{Endpoint, Histogram, Samples, Subject};

use crate::Trouble;
use crate::shared::Shared;

/// How long requests took, from the caller's call until the result was handed back.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Latencies {
    pub lookups: Histogram,
    pub writes: Histogram,
}

/// A window on a node, from [`Store::metrics`](crate::Store::metrics). Looking never delays the
/// node, and this does not keep it running.
///
/// ```no_run
/// # fn example(store: &hotshard_client::Store) -> std::io::Result<()> {
/// let endpoint = store.metrics().serve(std::net::TcpListener::bind("127.0.0.1:7301")?)?;
/// // Or, from a server that the program has already:
/// let page = store.metrics().render();
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Metrics(pub(crate) Arc<Shared>);

impl Metrics {
    /// The content type of what [`render`](Self::render) gives.
    pub const CONTENT_TYPE: &str = hotshard_metrics::OPEN_METRICS;

    /// Whether the node serves, or why not.
    pub fn health(&self) -> Result<(), String> {
        match (self.0.status().trouble, self.0.last_dial_error.load_full()) {
            _ if self.0.is_stopped() => Err(Trouble::Stopped.to_string()),
            (None, _) => Ok(()),
            (Some(trouble @ (Trouble::Joining | Trouble::NoPool)), Some(error)) => {
                Err(format!("{trouble}; the last failure to connect: {error}"))
            }
            (Some(trouble), _) => Err(trouble.to_string()),
        }
    }

    /// Every metric, as a whole page of OpenMetrics text.
    pub fn render(&self) -> String {
        hotshard_metrics::render(self)
    }

    /// Answers `/metrics` and `/health` on a thread of its own, until the endpoint is dropped.
    /// Anyone who can connect may read them. They hold no key and no value.
    pub fn serve(self, listener: TcpListener) -> io::Result<Endpoint> {
        Endpoint::start(listener, self)
    }
}

impl Subject for Metrics {
    fn health(&self) -> Result<(), String> {
        self.health()
    }

    fn measure(&self, samples: &mut Samples) {
        let (status, latencies) = (self.0.status(), &self.0.latencies);
        for (name, help, bytes) in [
            ("node_index_bytes", "The index of owned shards", status.index_bytes),
            ("node_cache_bytes", "Cached values of owned shards", status.cache_bytes),
            ("node_id_bytes", "What finds the ids of busy keys", status.id_bytes),
            ("node_copy_bytes", "Mirror of hot keys", status.copy_bytes),
        ] {
            samples.gauge(name, help, bytes as f64);
        }
        for (name, help, total) in status.counters.list() {
            samples.counter(format!("node_{name}"), help, total);
        }
        samples.histogram(
            "node_lookup_seconds",
            "The time of gets and batches",
            &latencies.lookups,
        );
        samples.histogram("node_write_seconds", "The time of writes", &latencies.writes);
    }
}
