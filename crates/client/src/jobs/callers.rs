//! The mailboxes that the engine owes results to, so that a job needs no counted reference to its own.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hotshard_node::Done;
use slab::Slab;

use crate::mailbox::{Envelope, Letter, Mailbox};
use crate::pile::Layer;
use crate::queue::Parcel;
use crate::shared::Half;
use crate::wakes::wake_all;

#[derive(Clone, Copy)]
pub(super) struct CallerId(u32);

struct Caller {
    mailbox: Arc<Mailbox>,
    /// Its requests that have no result yet.
    open: usize,
    /// For its next results.
    envelope: Option<Envelope>,
    /// The number of results that it last got at once.
    usual: usize,
}

#[derive(Default)]
pub(super) struct Callers {
    pub half: Half,
    all: Slab<Caller>,
    with_results: Vec<usize>,
    asleep: Vec<Arc<Mailbox>>,
}

impl Callers {
    /// Takes the requests out, and notes that a result is due for each.
    #[inline]
    pub fn open(&mut self, mut envelope: Envelope) -> (CallerId, Parcel) {
        let (parcel, mailbox) =
            envelope.thing.requests.take().expect("the queue has only requests");
        let known_place = &mailbox.places[self.half as usize];
        let mut place = known_place.load(Relaxed) as usize;
        if !self.all.get(place).is_some_and(|known| Arc::ptr_eq(&known.mailbox, &mailbox)) {
            known_place.store(self.all.vacant_key() as u32, Relaxed);
            place = self.all.insert(Caller { mailbox, open: 0, envelope: None, usual: 1 });
        }
        self.all[place].open += parcel.len();
        self.all[place].envelope.get_or_insert(envelope);
        (CallerId(place as u32), parcel)
    }

    pub fn mailbox(&self, id: CallerId) -> &Mailbox {
        &self.all[id.0 as usize].mailbox
    }

    #[inline]
    pub fn end(&mut self, id: CallerId, token: u64, done: Done) {
        let caller = &mut self.all[id.0 as usize];
        let results =
            &mut caller.envelope.get_or_insert_with(|| Layer::new(Letter::default())).thing.results;
        if results.is_empty() {
            results.reserve_exact((2 * caller.usual).min(caller.open).next_power_of_two());
            self.with_results.push(id.0 as usize);
        }
        results.push((token, done));
        caller.open -= 1;
    }

    /// Delivers all results, with at most one wake-up for each mailbox. Returns whether every `wake` returned.
    pub fn deliver(&mut self) -> bool {
        for place in self.with_results.drain(..) {
            let caller = &mut self.all[place];
            let envelope = caller.envelope.take().expect("it has results");
            caller.usual = envelope.thing.results.len();
            let is_asleep = caller.mailbox.leave(envelope);
            self.asleep.extend(match caller.open {
                0 => is_asleep.then_some(self.all.remove(place).mailbox),
                _ => is_asleep.then(|| caller.mailbox.clone()),
            });
        }
        // A thread that waits for several calls in turn would otherwise be woken for each.
        wake_all(&mut self.asleep)
    }
}
