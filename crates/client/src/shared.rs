//! What callers' threads and the engine share. The engine never waits for a caller here.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, ArcSwapOption};
use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_link::clock::boot_nanos;
use hotshard_map::Map;
use hotshard_node::{Lookups, Mirror, Phase, Status, start_by};
use parking_lot::{Condvar, Mutex};

use crate::inlet::Inlet;
use crate::mailbox::{Envelope, Mailbox};
use crate::metrics::Latencies;
use crate::pile::Pile;
use crate::queue::Parcel;
use crate::sync::{AtomicBool, fence};
use crate::waits::Waits;

/// A change of phase is announced without a lock, so a waiter can miss it, and looks again this often.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

type MapReader = Box<dyn FnOnce(&Map) + Send>;

/// One of a node's two engines.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Half {
    #[default]
    Member,
    /// The member's [detached reader](hotshard_node::Node::detachable_reader).
    Reader,
}

pub(crate) struct Shared {
    pub mirror: Arc<Mirror>,
    /// The id of the node's cluster, or zero before it has one. It never changes after that.
    pub cluster: AtomicU64,
    /// Set once either engine has ended, which ends the other.
    stopped: AtomicBool,
    pub member: Arc<Inlet>,
    pub reader: OnceLock<Arc<Inlet>>,
    orders: Pile<Orders>,
    pub latencies: Latencies,
    pub waits: Waits,
    status: ArcSwap<Status>,
    phase_changed: (Mutex<()>, Condvar),
    pub last_dial_error: ArcSwapOption<String>,
    /// Callers of `Store::with_map` that wait.
    pub map_readers: Pile<MapReader>,
}

/// What the engine is asked to do besides jobs.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Orders {
    pub leave: bool,
    pub stop: bool,
    pub show_map: bool,
    pub certificate_expires: Option<i64>,
}

impl Shared {
    pub fn new(mirror: Arc<Mirror>, waker: Arc<mio::Waker>, status: Status) -> Self {
        Self {
            mirror,
            cluster: AtomicU64::new(0),
            stopped: AtomicBool::new(false),
            member: Arc::new(Inlet::new(waker)),
            reader: OnceLock::new(),
            orders: Pile::default(),
            latencies: Latencies::default(),
            waits: Waits::default(),
            status: ArcSwap::from_pointee(status),
            phase_changed: Default::default(),
            last_dial_error: ArcSwapOption::empty(),
            map_readers: Pile::default(),
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    /// Begins an attempt at a batch, and returns whether every key has its answer already.
    #[inline]
    pub fn prepare(&self, lookups: &mut Lookups, now: Moment) -> bool {
        lookups.begin(self.cluster.load(Ordering::Relaxed));
        if !self.is_stopped() {
            self.mirror.prepare(lookups, now);
        }
        lookups.unanswered() == 0
    }

    /// Hands each request to the engine that it is for.
    pub fn submit(&self, mut parcel: Parcel, mailbox: &Arc<Mailbox>) {
        if let Some(reader) = self.reader.get().filter(|_| self.mirror.is_detached()) {
            self.submit_to(reader, parcel.take_lookups(), mailbox);
        }
        self.submit_to(&self.member, parcel, mailbox);
    }

    /// The engine is not woken for requests that its next round will take.
    fn submit_to(&self, inlet: &Inlet, mut taken: Parcel, mailbox: &Arc<Mailbox>) {
        if taken.is_empty() {
            return;
        }
        let untaken = taken.excess(inlet.queue.room());
        if let Some(deadline) = taken.first_deadline()
            && inlet.queue.add(taken, mailbox.clone(), start_by(Moment(boot_nanos()), deadline))
        {
            inlet.wake();
        }
        // The queue's fence is behind us, so either the engine took the requests or its end shows.
        if !self.is_stopped() {
            return untaken.refuse(mailbox, Error::TryAgain);
        }
        let mut left = Vec::new();
        inlet.queue.take(&mut left);
        // Clients retry `TryAgain` by themselves, and a stopped node would have them do so for ever.
        untaken.refuse(mailbox, Error::Unknown);
        let left = left.into_iter().filter_map(|envelope| envelope.thing.requests);
        left.for_each(|(parcel, mailbox)| parcel.refuse(&mailbox, Error::Unknown));
    }

    pub fn order(&self, change: impl FnOnce(&mut Orders)) {
        let mut orders = Orders::default();
        change(&mut orders);
        self.orders.add(orders);
        Inlet::wake(&self.member);
    }

    /// For the member's engine.
    pub fn take_orders(&self) -> Orders {
        self.orders.take().fold(Orders::default(), |all, one| Orders {
            certificate_expires: one.certificate_expires.or(all.certificate_expires),
            leave: all.leave || one.leave,
            stop: all.stop || one.stop,
            show_map: all.show_map || one.show_map,
        })
    }

    /// For an engine, as it ends: refuses all later requests and moves its queued ones to `out`.
    pub fn close(&self, own: &Inlet, out: &mut Vec<Envelope>) {
        self.stopped.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        own.queue.take(out);
        [&self.member].into_iter().chain(self.reader.get()).for_each(|it| Inlet::wake(it));
    }

    pub fn publish(&self, status: Status) {
        if self.status.swap(Arc::new(status)).phase != status.phase {
            self.phase_changed.1.notify_all();
        }
    }

    pub fn status(&self) -> Status {
        **self.status.load()
    }

    /// Waits until the node is in the phase `wanted` or has left, and returns whether it is.
    pub fn wait_for(&self, wanted: Phase, timeout: Duration) -> bool {
        let (began, mut guard) = (Instant::now(), self.phase_changed.0.lock());
        loop {
            let (phase, left) = (self.status().phase, timeout.saturating_sub(began.elapsed()));
            if phase == wanted || phase == Phase::Left || left.is_zero() {
                return phase == wanted;
            }
            self.phase_changed.1.wait_for(&mut guard, left.min(LOOK_AGAIN));
        }
    }
}
