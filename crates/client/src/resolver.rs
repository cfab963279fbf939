//! Turns host names into addresses without blocking the engine.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, mpsc};

use rustc_hash::FxHashSet;

/// Past this many addresses that left a dial unanswered, the oldest is forgotten.
const MAX_UNANSWERED: usize = 1024;

/// A `host:port` and what it stands for.
pub(crate) type Resolved = (String, io::Result<Vec<SocketAddr>>);

pub(crate) struct Resolver {
    waker: Arc<mio::Waker>,
    running: FxHashSet<String>,
    sender: mpsc::Sender<Resolved>,
    results: mpsc::Receiver<Resolved>,
    /// Where dials went unanswered, the latest last.
    unanswered: VecDeque<IpAddr>,
}

impl Resolver {
    pub fn new(waker: Arc<mio::Waker>) -> Self {
        let (sender, results) = mpsc::channel();
        Self { waker, running: FxHashSet::default(), sender, results, unanswered: VecDeque::new() }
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

    /// Puts this address after all others, so that a name's addresses take turns until one answers.
    pub fn note_unanswered(&mut self, address: IpAddr) {
        self.unanswered.retain(|it| *it != address);
        if self.unanswered.len() == MAX_UNANSWERED {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back(address);
    }

    /// The addresses are in the order in which to try them.
    pub fn finished(&mut self) -> Option<Resolved> {
        let mut resolved = self.results.try_recv().ok()?;
        if let Ok(addresses) = &mut resolved.1 {
            addresses.sort_by_key(|at| self.unanswered.iter().position(|it| *it == at.ip()));
        }
        self.running.remove(&resolved.0);
        Some(resolved)
    }
}
