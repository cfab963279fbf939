//! Wakes a task or a pipeline when a request's time is up, which the node's thread cannot do while it
//! is kept off the CPU. One thread does that for the whole process.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{io, sync};

use hotshard_format::time::Moment;
use hotshard_link::clock::boot_nanos;

use crate::mailbox::Mailbox;
use crate::pile::Pile;
use crate::shared::Shared;

/// While alarms are being set, those that were dropped are cleared away at least this often.
const TIDY: Duration = Duration::from_millis(20);

static SET: LazyLock<Pile<(Moment, Weak<Alarm>)>> = LazyLock::new(Pile::default);
static SLEEPS_UNTIL: AtomicU64 = AtomicU64::new(0);
static THREAD: OnceLock<Thread> = OnceLock::new();

/// Rings a mailbox, unless it is dropped first.
pub(crate) struct Alarm {
    pub at: Moment,
    mailbox: Arc<Mailbox>,
    /// The node that a `wake` which panics stops, as it would on that node's own thread.
    node: Weak<Shared>,
}

impl Alarm {
    pub fn set(at: Moment, mailbox: &Arc<Mailbox>, node: Weak<Shared>) -> Arc<Self> {
        let alarm = Arc::new(Self { at, mailbox: mailbox.clone(), node });
        SET.add((at, Arc::downgrade(&alarm)));
        sync::atomic::fence(SeqCst);
        if at.0 < SLEEPS_UNTIL.load(SeqCst) {
            THREAD.get().expect("a node was started before its first request").unpark();
        }
        alarm
    }

    fn ring(&self) {
        if !self.mailbox.ring()
            && let Some(node) = self.node.upgrade()
        {
            node.order(|orders| orders.stop = true);
        }
    }
}

/// Starts the thread, unless it runs already.
pub(crate) fn start() -> io::Result<()> {
    static STARTING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _alone = STARTING.lock();
    if THREAD.get().is_none() {
        let started = thread::Builder::new().name("hotshard-alarm".into()).spawn(run)?;
        THREAD.get_or_init(|| started.thread().clone());
    }
    Ok(())
}

fn run() {
    hotshard_link::ask_for_short_slices();
    let (mut waiting, mut count) = (BTreeMap::<(Moment, u64), Weak<Alarm>>::new(), 0);
    loop {
        let now = Moment(boot_nanos());
        let mut until = Moment::NEVER;
        for (at, alarm) in SET.take() {
            // Waking even for one that was dropped spares those that follow it a system call each.
            until = until.min(at.min(now + TIDY).max(now + TIDY / 100));
            count += 1;
            if alarm.strong_count() > 0 {
                waiting.insert((at, count), alarm);
            }
        }
        while let Some(first) = waiting.first_entry() {
            if first.key().0 > now && first.get().strong_count() > 0 {
                until = until.min(first.key().0);
                break;
            }
            first.remove().upgrade().inspect(|alarm| alarm.ring());
        }
        // In a long sleep any alarm wakes it, or else they would pile up for seconds.
        SLEEPS_UNTIL.store(if until > now + TIDY { Moment::NEVER.0 } else { until.0 }, SeqCst);
        sync::atomic::fence(SeqCst);
        if !SET.is_filled() {
            thread::park_timeout(until - Moment(boot_nanos()));
        }
    }
}
