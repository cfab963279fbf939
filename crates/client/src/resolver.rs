//! Turns host names into addresses without blocking the engine.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use rustc_hash::FxHashSet;

/// A `host:port` and what it stands for.
pub(crate) type Resolved = (String, io::Result<Vec<SocketAddr>>);

pub(crate) struct Resolver {
    waker: Arc<mio::Waker>,
    running: FxHashSet<String>,
    sender: mpsc::Sender<Resolved>,
    results: mpsc::Receiver<Resolved>,
}

impl Resolver {
    pub fn new(waker: Arc<mio::Waker>) -> Self {
        let (sender, results) = mpsc::channel();
        Self { waker, running: FxHashSet::default(), sender, results }
    }

    /// Starts to look `name` up, unless that is under way. The engine is woken with the result.
    pub fn start(&mut self, name: &str) {
        if !self.running.insert(name.to_owned()) {
            return;
        }
        let (owned, sender, waker) = (name.to_owned(), self.sender.clone(), self.waker.clone());
        hotshard_link::resolve(name, move |addresses| {
            if sender.send((owned, addresses)).is_ok() {
                waker.wake().expect("an open eventfd can be written");
            }
        });
    }

    pub fn finished(&mut self) -> Option<Resolved> {
        let resolved = self.results.try_recv().ok()?;
        self.running.remove(&resolved.0);
        Some(resolved)
    }
}
