//! Where the engine leaves results for one caller.

use std::panic;
use std::sync::atomic::Ordering;
use std::task::Waker;

use hotshard_node::Done;

use crate::sync::{AtomicBool, Mutex};

/// The results for one pipeline or one pending request, each with its caller's token.
#[derive(Default)]
pub(crate) struct Mailbox {
    contents: Mutex<Contents>,
    /// Changed only under the lock. It lets a caller see an empty mailbox without taking that.
    filled: AtomicBool,
}

#[derive(Default)]
struct Contents {
    results: Vec<(u64, Done)>,
    waker: Option<Waker>,
}

impl Mailbox {
    /// Adds results, and wakes the caller if it asked for that. Returns false if its `wake` panicked,
    /// which must not keep other callers from their results.
    pub fn deliver(&self, results: impl IntoIterator<Item = (u64, Done)>) -> bool {
        let mut contents = self.contents.lock();
        contents.results.extend(results);
        self.filled.store(true, Ordering::Relaxed);
        let waker = contents.waker.take();
        drop(contents);
        waker.is_none_or(|waker| panic::catch_unwind(|| waker.wake()).is_ok())
    }

    #[inline]
    pub fn is_filled(&self) -> bool {
        self.filled.load(Ordering::Relaxed)
    }

    /// Moves all results to the end of `out`.
    #[inline]
    pub fn drain(&self, out: &mut Vec<(u64, Done)>) {
        if self.is_filled() {
            let mut contents = self.contents.lock();
            out.append(&mut contents.results);
            self.filled.store(false, Ordering::Relaxed);
        }
    }

    /// Has the next delivery wake `waker`. Returns false instead if results wait already.
    pub fn arm(&self, waker: &Waker) -> bool {
        let mut contents = self.contents.lock();
        let empty = contents.results.is_empty();
        contents.waker = empty.then(|| waker.clone());
        empty
    }

    /// Takes the one result of a pending request's mailbox.
    pub fn take_one(&self) -> Option<Done> {
        self.contents.lock().results.pop().map(|(_, done)| done)
    }
}
