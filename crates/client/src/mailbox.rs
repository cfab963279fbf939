//! Where the engine leaves results for one caller.

use std::panic;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use hotshard_node::{Done, Lookups};
use smallvec::SmallVec;

use crate::pile::{Layer, Pile};
use crate::queue::Parcel;
use crate::wakes::Behind;

pub(crate) type Results = SmallVec<[(u64, Done); 1]>;

/// Takes requests to the engine and brings results back. So a single call has one allocation for both, which the
/// thread that made it frees.
pub(crate) type Envelope = Box<Layer<Letter>>;

#[derive(Default)]
pub(crate) struct Letter {
    pub requests: Option<(Parcel, Arc<Mailbox>)>,
    pub results: Results,
}

/// The results for one pipeline or one pending request, each with its caller's token.
#[derive(Default)]
pub(crate) struct Mailbox {
    results: Pile<Letter>,
    /// The first waker, and at most one that takes its place. While the caller exchanges that, the wrong one may be
    /// woken, but `arm` then finds the result.
    waker: OnceLock<Waker>,
    other_waker: Pile<Waker>,
    /// The [drafts](crate::give_up) of batches. They wake nobody.
    pub drafts: Pile<(u64, Lookups)>,
    /// Where each engine last had it among its callers.
    pub places: [AtomicU32; 2],
    /// Its one request is awaited by a task, which a wake too many does no harm.
    is_for_task: AtomicBool,
    pub behind: OnceLock<Behind>,
}

impl Mailbox {
    /// Adds results, and wakes the caller if it asked for that. Returns false if its `wake` panicked,
    /// which must not keep other callers from their results.
    pub fn deliver(&self, results: impl IntoIterator<Item = (u64, Done)>) -> bool {
        let letter = Letter { requests: None, results: results.into_iter().collect() };
        !self.leave(Layer::new(letter)) || self.wake()
    }

    /// Only adds results. Returns whether [`wake`](Self::wake) must follow.
    pub fn leave(&self, results: Envelope) -> bool {
        self.results.add_layer(results)
    }

    /// Wakes a caller that has waited long enough. A task is woken even if it has its result, since the node's
    /// thread may have lost its core after leaving that.
    pub fn ring(&self) -> bool {
        !(self.disarm() || self.is_for_task.load(Relaxed)) || self.wake()
    }

    /// To be called before [`arm`](Self::arm).
    #[inline]
    pub fn give_to_task(&self) {
        self.is_for_task.store(true, Relaxed);
    }

    /// Whether a second [`wake`](Self::wake) does no harm, and reaches the same waker.
    pub fn may_be_woken_twice(&self) -> bool {
        self.is_for_task.load(Relaxed) && !self.other_waker.is_filled()
    }

    /// Returns whether it was armed.
    pub fn disarm(&self) -> bool {
        self.results.disarm()
    }

    pub fn wake(&self) -> bool {
        let other = self.other_waker.take().next();
        let waker = other.as_ref().or(self.waker.get());
        waker.is_none_or(|waker| panic::catch_unwind(|| waker.wake_by_ref()).is_ok())
    }

    #[inline]
    pub fn is_filled(&self) -> bool {
        self.results.is_filled()
    }

    #[cfg(all(test, feature = "loom"))]
    pub fn take(&self) -> impl Iterator<Item = (u64, Done)> {
        self.take_deliveries().flatten()
    }

    /// Takes all results, in the lists in which they came.
    #[inline]
    pub fn take_deliveries(&self) -> impl Iterator<Item = Results> + use<> {
        self.results.take_layers().map(|envelope| envelope.thing.results)
    }

    /// Has the next delivery wake `waker`. Returns false instead if results wait already.
    pub fn arm(&self, waker: &Waker) -> bool {
        self.other_waker.take().for_each(drop);
        match self.waker.get() {
            None => _ = self.waker.set(waker.clone()),
            Some(first) if first.will_wake(waker) => {}
            Some(_) => _ = self.other_waker.add(waker.clone()),
        }
        self.results.arm()
    }
}
