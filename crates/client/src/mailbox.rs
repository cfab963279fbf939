//! Where the engine leaves results for one caller.

use std::panic;
use std::task::Waker;

use hotshard_node::{Done, Lookups};

use crate::pile::Pile;

/// The results for one pipeline or one pending request, each with its caller's token.
#[derive(Default)]
pub(crate) struct Mailbox {
    results: Pile<Vec<(u64, Done)>>,
    /// At most one. While the caller exchanges it there is none, but `arm` then finds the result.
    waker: Pile<Waker>,
    /// The [drafts](crate::give_up) of batches. They wake nobody.
    pub drafts: Pile<(u64, Lookups)>,
}

impl Mailbox {
    /// Adds results, and wakes the caller if it asked for that. Returns false if its `wake` panicked,
    /// which must not keep other callers from their results.
    pub fn deliver(&self, results: impl IntoIterator<Item = (u64, Done)>) -> bool {
        !self.leave(results) || self.wake()
    }

    /// Only adds results. Returns whether [`wake`](Self::wake) must follow.
    pub fn leave(&self, results: impl IntoIterator<Item = (u64, Done)>) -> bool {
        self.results.add(results.into_iter().collect())
    }

    /// Wakes a caller that has waited long enough.
    pub fn ring(&self) -> bool {
        !self.results.disarm() || self.wake()
    }

    pub fn wake(&self) -> bool {
        self.waker.take().all(|waker| panic::catch_unwind(|| waker.wake()).is_ok())
    }

    #[inline]
    pub fn is_filled(&self) -> bool {
        self.results.is_filled()
    }

    /// Takes all results.
    #[inline]
    pub fn take(&self) -> impl Iterator<Item = (u64, Done)> {
        self.take_deliveries().flatten()
    }

    /// The same, in the lists in which they came.
    #[inline]
    pub fn take_deliveries(&self) -> impl Iterator<Item = Vec<(u64, Done)>> + use<> {
        self.results.take()
    }

    /// Has the next delivery wake `waker`. Returns false instead if results wait already.
    pub fn arm(&self, waker: &Waker) -> bool {
        self.waker.take().for_each(drop);
        self.waker.add(waker.clone());
        self.results.arm()
    }
}
