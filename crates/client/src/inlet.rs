//! The way to one of a node's engines, for callers and for the other engine.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Wake;
use std::time::Duration;

use hotshard_link::clock;
use hotshard_node::{Node, Note};
use rustix::thread::futex::{self, Flags, Timespec};

use crate::pile::Pile;
use crate::queue::Queue;

/// The states of the bell. An engine that rests ignores its sockets, and one that sleeps waits for them.
const AWAKE: u32 = 0;
const RESTING: u32 = 1;
const ASLEEP: u32 = 2;
const RUNG: u32 = 3;

pub(crate) struct Inlet {
    pub queue: Queue,
    /// From the other engine, which rings the bell for urgent ones.
    pub notes: Pile<Vec<Note>>,
    bell: AtomicU32,
    pub waker: Arc<mio::Waker>,
}

impl Inlet {
    pub fn new(waker: Arc<mio::Waker>) -> Self {
        Self { queue: Queue::new(), notes: Pile::default(), bell: AWAKE.into(), waker }
    }

    #[inline]
    pub fn deliver_notes(&self, node: &mut Node) {
        let mut notes = self.notes.take().flatten().peekable();
        if let Some(now) = notes.peek().map(|_| clock::now()) {
            notes.for_each(|note| node.noted(note, now));
        }
    }

    /// Ends a sleep.
    pub fn wake(&self) {
        self.waker.wake().expect("an open eventfd can be written");
    }

    /// Ends a rest too. An engine that is at work takes another turn.
    pub fn ring(&self) {
        match self.bell.swap(RUNG, SeqCst) {
            RESTING => _ = futex::wake(&self.bell, Flags::PRIVATE, 1),
            ASLEEP => self.wake(),
            _ => {}
        }
    }

    pub fn rest(&self, span: Duration) {
        let is_quiet = || self.bell.compare_exchange(AWAKE, RESTING, SeqCst, SeqCst).is_ok();
        if let Some(span) = Timespec::try_from(span).ok().filter(|_| !span.is_zero() && is_quiet())
        {
            // However it ends, a look follows.
            let _ = futex::wait(&self.bell, Flags::PRIVATE, RESTING, Some(&span));
        }
    }

    /// Ends a rest that no look follows.
    pub fn end_rest(&self) {
        let _ = self.bell.compare_exchange(RESTING, AWAKE, SeqCst, SeqCst);
    }

    #[inline]
    pub fn has_rung(&self) -> bool {
        self.bell.load(SeqCst) == RUNG
    }

    /// Returns false if the bell has rung.
    pub fn begin_sleep(&self) -> bool {
        self.bell.compare_exchange(AWAKE, ASLEEP, SeqCst, SeqCst).is_ok()
    }

    /// To be called after each rest or sleep, before the notes are taken.
    pub fn take_ring(&self) -> bool {
        self.bell.swap(AWAKE, SeqCst) == RUNG
    }
}

impl Wake for Inlet {
    fn wake(self: Arc<Self>) {
        Self::wake(&self);
    }

    fn wake_by_ref(self: &Arc<Self>) {
        Self::wake(self);
    }
}
