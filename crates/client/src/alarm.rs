//! Wakes a task or a pipeline when a request's time is up, which the node's thread cannot do while it
//! is kept off the CPU. One thread does that for the whole process.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{io, sync};

use hotshard_format::time::Moment;
use hotshard_link::clock::boot_nanos;
use parking_lot::Mutex;

use crate::mailbox::Mailbox;
use crate::pile::Pile;
use crate::shared::Shared;

/// While alarms are being set, those that were dropped are cleared away at least this often.
const TIDY: Duration = Duration::from_millis(20);
const LINES: usize = 64;

static SET: LazyLock<Pile<(Moment, Weak<Sheet>)>> = LazyLock::new(Pile::default);
static SLEEPS_UNTIL: AtomicU64 = AtomicU64::new(0);
static THREAD: OnceLock<Thread> = OnceLock::new();

// This thread's sheet, and how many of its lines are used.
thread_local!(static SHEET: Cell<Option<(Arc<Sheet>, usize)>> = Cell::default());

/// Alarms that one thread has set. Nearly all are dropped before their time, so the alarms' thread is told only of
/// sheets.
struct Sheet {
    /// When that thread will look at it.
    next: AtomicU64,
    lines: [Line; LINES],
}

/// It is used once.
struct Line {
    at: AtomicU64,
    /// With the node that a `wake` which panics stops, as it would on that node's own thread. It is filled before
    /// `at` is set. After that whoever has the lock empties it, so nobody waits for the lock.
    bell: Mutex<Option<(Arc<Mailbox>, Weak<Shared>)>>,
}

impl Line {
    fn clear(&self) -> Option<(Arc<Mailbox>, Weak<Shared>)> {
        self.at.store(Moment::NEVER.0, Relaxed);
        self.bell.try_lock()?.take()
    }
}

impl Sheet {
    fn new() -> Arc<Self> {
        let line = |_| Line { at: Moment::NEVER.0.into(), bell: Mutex::new(None) };
        Arc::new(Self { next: Moment::NEVER.0.into(), lines: std::array::from_fn(line) })
    }

    /// Returns whether no look was planned by then.
    fn plan(&self, at: Moment) -> bool {
        at.0 < self.next.load(SeqCst) && at.0 < self.next.fetch_min(at.0, SeqCst)
    }

    /// Rings the alarms that are due, and returns the time of the next.
    fn ring(&self, now: Moment) -> Moment {
        // An alarm that is set meanwhile is either seen below, or finds no look planned.
        self.next.store(Moment::NEVER.0, SeqCst);
        let due = self.lines.iter().filter(|line| line.at.load(SeqCst) <= now.0);
        for (mailbox, node) in due.filter_map(Line::clear) {
            if !mailbox.ring()
                && let Some(node) = node.upgrade()
            {
                node.order(|orders| orders.stop = true);
            }
        }
        self.lines.iter().fold(Moment::NEVER, |next, line| next.min(Moment(line.at.load(SeqCst))))
    }
}

/// Rings a mailbox, unless it is dropped first.
pub(crate) struct Alarm {
    pub at: Moment,
    sheet: Arc<Sheet>,
    line: usize,
}

impl Alarm {
    pub fn set(at: Moment, mailbox: &Arc<Mailbox>, node: Weak<Shared>) -> Self {
        // A thread that is ending has no sheet.
        let begun = SHEET.try_with(Cell::take).ok().flatten().filter(|(_, used)| *used < LINES);
        let (sheet, line) = begun.unwrap_or_else(|| (Sheet::new(), 0));
        let _ = SHEET.try_with(|own| own.set(Some((sheet.clone(), line + 1))));
        *sheet.lines[line].bell.lock() = Some((mailbox.clone(), node));
        sheet.lines[line].at.store(at.0, SeqCst);
        if sheet.plan(at) {
            SET.add((at, Arc::downgrade(&sheet)));
            sync::atomic::fence(SeqCst);
            if at.0 < SLEEPS_UNTIL.load(SeqCst) {
                THREAD.get().expect("a node was started before its first request").unpark();
            }
        }
        Self { at, sheet, line }
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.sheet.lines[self.line].clear();
    }
}

/// Starts the thread, unless it runs already.
pub(crate) fn start() -> io::Result<()> {
    static STARTING: Mutex<()> = Mutex::new(());
    let _alone = STARTING.lock();
    if THREAD.get().is_none() {
        let started = thread::Builder::new().name("hotshard-alarm".into()).spawn(run)?;
        THREAD.get_or_init(|| started.thread().clone());
    }
    Ok(())
}

fn run() {
    hotshard_link::ask_for_short_slices();
    let (mut waiting, mut count) = (BTreeMap::<(Moment, u64), Weak<Sheet>>::new(), 0);
    loop {
        let now = Moment(boot_nanos());
        let mut until = Moment::NEVER;
        for (at, sheet) in SET.take() {
            // Waking even for one that was dropped spares those that follow it a system call each.
            until = until.min(at.min(now + TIDY).max(now + TIDY / 100));
            count += 1;
            if sheet.strong_count() > 0 {
                waiting.insert((at, count), sheet);
            }
        }
        while let Some(first) = waiting.first_entry() {
            if first.key().0 > now && first.get().strong_count() > 0 {
                until = until.min(first.key().0);
                break;
            }
            if let Some(sheet) = first.remove().upgrade()
                && let next = sheet.ring(now)
                && sheet.plan(next)
            {
                count += 1;
                waiting.insert((next, count), Arc::downgrade(&sheet));
            }
        }
        // In a long sleep any alarm wakes it, or else they would pile up for seconds.
        SLEEPS_UNTIL.store(if until > now + TIDY { Moment::NEVER.0 } else { until.0 }, SeqCst);
        sync::atomic::fence(SeqCst);
        if !SET.is_filled() {
            thread::park_timeout(until - Moment(boot_nanos()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};
    use std::task::Wake;

    use super::*;

    struct Tell(u64, Sender<(u64, Moment)>);

    impl Wake for Tell {
        fn wake(self: Arc<Self>) {
            self.1.send((self.0, Moment(boot_nanos()))).unwrap();
        }
    }

    #[test]
    fn alarms_in_any_order_ring_once_and_never_early() {
        start().unwrap();
        let (tell, told) = channel();
        // Each round goes on with a sheet that has been looked at.
        for count in [1, 3, 150, 2] {
            let set = |nth| {
                let mailbox = Arc::<Mailbox>::default();
                assert!(mailbox.arm(&Arc::new(Tell(nth, tell.clone())).into()));
                let at = Moment(boot_nanos()) + Duration::from_millis((9 + nth * 7) % 11);
                drop(Alarm::set(at + Duration::from_secs(3600), &mailbox, Weak::new()));
                assert_eq!(Arc::strong_count(&mailbox), 1);
                (nth, Alarm::set(at, &mailbox, Weak::new()))
            };
            let mut alarms = BTreeMap::from_iter((0..count).map(set));
            while !alarms.is_empty() {
                let (nth, rang) = told.recv_timeout(Duration::from_secs(60)).unwrap();
                assert!(alarms.remove(&nth).unwrap().at <= rang);
            }
        }
    }
}
