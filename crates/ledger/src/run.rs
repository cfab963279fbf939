//! The running ledger: one thread stores what the node delivers, and another keeps the values.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hotshard_client::{Config, Store, Trouble};
use hotshard_format::feed::{Group, Note, Op, Page, Position};
use hotshard_format::ids::MapVersion;
use hotshard_format::seen::{Seen, Until};
use hotshard_format::time::Moment;
use hotshard_link::{clock, random};
use hotshard_map::Guard;
use hotshard_metrics::{Samples, Subject};
use hotshard_node::{Beginning, Delivery, Follower, Hole, Keeper};
use parking_lot::Mutex;

use crate::Selection;
use crate::feed::{Block, Kept, Reader, Retention, Writer};
use crate::scan::{Need, Scan};
use crate::standing::Timing;
use crate::values::{Present, Stamp, Values};

const POLL: Duration = Duration::from_millis(100);
/// A key is written to `values.db` once in this time, however often it changes.
const FOLD_EVERY: Duration = Duration::from_secs(2);
const PURGE_EVERY: Duration = Duration::from_secs(3600);
/// A restore that holds the values and stores nothing for this long counts as paused.
const STANDSTILL: Duration = Duration::from_secs(10);
const RECENT: Duration = Duration::from_secs(3600);
const HEALTHY_LAG: Duration = Duration::from_secs(1);

pub struct Ledger {
    store: Store,
    deliveries: Receiver<Delivery>,
    writer: Writer,
    reader: Reader,
    values: Values,
    retention: Retention,
    watch: Watch,
    _lock: File,
}

/// How a running ledger is doing.
#[derive(Clone, Default)]
pub struct Watch(Arc<Shared>);

#[derive(Default)]
struct Shared {
    is_storing: AtomicBool,
    is_closing: AtomicBool,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Default)]
struct State {
    /// Every steward takes notes for it.
    follows: bool,
    started: Moment,
    /// The lag when it started.
    first_lag: Duration,
    last_gap: Option<Moment>,
    complete: Moment,
    need: Option<Need>,
    /// It needs a scan, even if that cannot begin yet.
    has_lapsed: bool,
    scanned: Stamp,
    /// Release 0.4.0's last scan has left the keys that it did not find as they were.
    has_leftovers: bool,
    scans: u64,
    folded: u64,
    awaits_fold: bool,
    /// When the feed last had something that a restore stored.
    restored: Moment,
    changes: u64,
    gaps: u64,
    bytes: u64,
}

impl State {
    fn unmet_need(&self) -> Option<Need> {
        self.need.filter(|need| self.has_leftovers || !self.scanned.has_reached(need.from))
    }
}

struct Channel(Sender<Delivery>, Watch);

impl Keeper for Channel {
    fn store(&mut self, delivery: Delivery) {
        self.1.0.is_storing.store(true, Ordering::SeqCst);
        // If the ledger has stopped, this one is never reported as stored.
        let _ = self.0.send(delivery);
    }

    fn has_stored(&self) -> bool {
        !self.1.0.is_storing.load(Ordering::SeqCst)
    }

    fn is_closing(&self) -> bool {
        self.1.0.is_closing.load(Ordering::SeqCst)
    }
}

impl Ledger {
    /// Opens or creates the folder, and joins the cluster as a node with this `config`.
    pub fn start(
        folder: &Path,
        selection: Selection,
        retention: Retention,
        config: Config,
    ) -> Result<Self> {
        let _lock = lock(folder).with_context(|| format!("cannot use {}", folder.display()))?;
        let mut writer = Writer::open(folder, &selection)?;
        let reader = Reader::open(folder)?;
        let mut values = Values::create(folder, &reader)?;
        if values.head.folded > writer.head.blocks.end {
            writer.head.standing.give_up_ids();
            writer.commit(Block::default(), retention, 0)?;
            values.rewind(writer.head.blocks.end)?;
        }
        values.fold(&reader)?;
        let (watch, (sender, deliveries)) = (Watch::default(), mpsc::channel());
        let (started, gaps, bytes) = (clock::now().moment, writer.head.gaps, writer.head.bytes);
        let complete = Some(writer.head.standing.complete.0).filter(|it| *it > 0);
        let first_lag =
            Duration::from_millis(complete.map_or(0, |it| clock::now().wall.0.saturating_sub(it)));
        let scanned = values.head.scanned;
        let has_lapsed = writer.head.standing.has_lapsed(scanned);
        *watch.0.state.lock() =
            State { started, first_lag, gaps, bytes, has_lapsed, scanned, ..State::default() };
        let (position, keeper) =
            (writer.head.position.clone(), Box::new(Channel(sender, watch.clone())));
        let Stamp { cluster, version } = writer.head.standing.whole_since;
        let follower =
            Follower::new(selection.prefixes, position, keeper, u64::from_le_bytes(random()))
                .with_past(
                    (!values.is_empty()).then_some(cluster),
                    version,
                    writer.head.doubts.clone(),
                );
        let store = Store::join_with(config, Some(follower))?;
        Ok(Self { store, deliveries, writer, reader, values, retention, watch, _lock })
    }

    pub fn watch(&self) -> Watch {
        self.watch.clone()
    }

    /// Runs until `stop` is set, which it also does itself if it fails. `present` asks the leading coordinator.
    pub fn run(
        self,
        stop: &AtomicBool,
        present: impl Fn() -> Option<Present> + Send,
    ) -> Result<()> {
        let Self { store, deliveries, mut writer, reader, values, retention, watch, _lock } = self;
        let selection = writer.head.selection.clone();
        let parts =
            Parts { store: &store, selection: &selection, retention, shared: &watch.0, stop };
        let result = thread::scope(|scope| {
            let keeping = scope.spawn(move || parts.keep_values(&reader, values, present));
            let stored = parts.store_all(&deliveries, &mut writer, || keeping.is_finished());
            stop.store(true, Ordering::Relaxed);
            stored.and(keeping.join().ok().context("the thread that keeps the values panicked")?)
        });
        store.leave(Duration::from_secs(1));
        result
    }
}

fn lock(folder: &Path) -> Result<File> {
    DirBuilder::new().recursive(true).mode(0o750).create(folder)?;
    let mode = fs::metadata(folder)?.permissions().mode();
    if mode & 0o007 != 0 {
        fs::set_permissions(folder, Permissions::from_mode(mode & !0o007))
            .context("every user can enter it; give it to this user, or run `chmod o=` on it")?;
    }
    // A new folder must outlive a power cut too. A parent that cannot be read was not made here.
    File::open(folder.join("..")).map_or(Ok(()), |parent| parent.sync_all())?;
    let lock = File::open(folder)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another ledger is using it"),
        locked => Ok(locked.map(|()| lock)?),
    }
}

/// What both threads work with.
#[derive(Clone, Copy)]
struct Parts<'a> {
    store: &'a Store,
    selection: &'a Selection,
    retention: Retention,
    shared: &'a Shared,
    stop: &'a AtomicBool,
}

impl Parts<'_> {
    fn store_all(
        self,
        deliveries: &Receiver<Delivery>,
        writer: &mut Writer,
        has_ended: impl Fn() -> bool,
    ) -> Result<()> {
        // What was acknowledged before the request to stop is still stored, if that takes only a moment.
        let mut stopped = Moment::NEVER;
        let mut timing = Timing::new();
        loop {
            let now = clock::now().moment;
            if self.stop.load(Ordering::Relaxed) || has_ended() {
                stopped = stopped.min(now);
                if self.shared.state.lock().complete >= stopped || now > stopped + HEALTHY_LAG {
                    self.shared.is_closing.store(true, Ordering::SeqCst);
                    let position = &writer.head.position;
                    let recorded = self.recorded(position);
                    if recorded.is_none_or(|it| it >= position.number)
                        || now > stopped + 2 * HEALTHY_LAG
                    {
                        return recorded.map_or(Ok(()), |number| writer.record(number));
                    }
                }
            }
            ensure!(!self.store.has_failed(), "the ledger's node stopped on an internal error");
            ensure!(
                self.store.status().trouble != Some(Trouble::OtherCluster),
                "the coordinators now run another cluster; start the ledger again to follow it"
            );
            if let Ok(delivery) = deliveries.recv_timeout(POLL) {
                self.store_one(delivery, writer, &mut timing).context("cannot store the feed")?;
                self.shared.is_storing.store(false, Ordering::SeqCst);
            }
        }
    }

    /// The number of the last position that the map knows to be stored, if the ledger is in it.
    fn recorded(self, position: &Position) -> Option<u64> {
        let rows = self.store.with_map(|map| map.feed.ledgers.clone())?;
        rows.get(&position.id).map(|row| row.stored)
    }

    fn store_one(self, delivery: Delivery, writer: &mut Writer, timing: &mut Timing) -> Result<()> {
        let Delivery { position, begins, mut pages, complete, settled, restores, doubts, .. } =
            delivery;
        let (cluster, follows) = (position.cluster, position.since.is_some());
        let since = Stamp { cluster, version: delivery.whole_since };
        let (mut changes, mut latest) = (0, None);
        pages.iter_mut().for_each(|page| self.sift(page, (&mut changes, &mut latest)));
        pages.retain(|page| !page.groups.is_empty());
        let State { folded, scans, scanned, .. } = *self.shared.state.lock();
        let (head, is_awaited) =
            (&mut writer.head, restores.guard_of_any(self.selection).is_some());
        head.standing.learn_span(delivery.ids_span);
        let follows_gap = begins.is_some_and(|it| it != Beginning::First || head.blocks.end > 0);
        if let Some(how) = begins {
            if matches!(how, Beginning::After(_))
                || follows_gap && position.former != Default::default()
            {
                head.gaps += 1;
                tracing::warn!(
                    "the feed has a gap: some changes could not be kept for this ledger"
                );
            }
            head.is_whole = !follows_gap;
            // It may take the place of a folder that another cluster's ledger wrote.
            writer.leaps = true;
            let is_foreign = restores.guard_of_any(self.selection) >= Some(Guard::Foreign);
            head.standing.begin((how, since), scanned, is_foreign);
        }
        // A ledger that starts over has other reasons to doubt all that it had.
        let starts_over = matches!(begins, Some(Beginning::First | Beginning::Late));
        head.doubts.extend(doubts.shards);
        head.doubts.shards.retain(|_, &mut version| {
            !starts_over && !scanned.has_reached(Stamp { cluster, version })
        });
        head.doubts.lossy = doubts.lossy;
        let now = clock::now();
        if head.standing.complete.0 == 0 {
            head.standing.complete = now.wall;
        } else if position.number != head.position.number && complete != Moment::default() {
            head.standing.complete.0 =
                now.wall.0.saturating_sub((now.moment - complete).as_millis() as u64);
        }
        (head.position, head.scans) = (position, head.scans.max(scans));
        let guarded = Some(restores.guarded).filter(|it| follows && *it <= settled);
        timing.advance(&mut head.standing, guarded, complete);
        let least = Until::after(delivery.uptime, Duration::ZERO).as_expiry();
        let left = latest.map(|it| Duration::from_millis(it.as_expiry().0.saturating_sub(least.0)));
        let is_unbroken = begins == Some(Beginning::After(Hole::Possible));
        let kept = Some(Kept { is_unbroken, ..head.standing.keep(left, follows_gap) });
        let block = Block { cluster, time: now.wall, follows_gap, pages, kept, skipped: 0 };
        writer.commit(block, self.retention, folded)?;
        delivery.recorded.into_iter().try_for_each(|number| writer.record(number))?;

        let (state, is_whole) = (&mut *self.shared.state.lock(), writer.head.is_whole);
        let version =
            delivery.last_forfeit.max(if is_whole { MapVersion(0) } else { since.version });
        // Until the keys are restored, what the cluster holds must not replace their values.
        let may_scan = follows && !is_awaited && (is_whole || since.version <= settled);
        let (from, is_restored) = (Stamp { cluster, version }, restores.have_ended(self.selection));
        state.need =
            (may_scan && version > MapVersion(0)).then_some(Need { since, from, is_restored });
        state.has_lapsed = writer.head.standing.has_lapsed(scanned);
        (state.follows, state.complete) = (follows, state.complete.max(complete));
        if state.gaps < writer.head.gaps {
            state.last_gap = Some(clock::now().moment);
        }
        (state.changes, state.gaps) = (state.changes + changes, writer.head.gaps);
        (state.bytes, state.awaits_fold) = (writer.head.bytes, writer.awaits_fold);
        Ok(())
    }

    /// Takes out what is there only for other ledgers. Of the rest, it counts the changes and finds the ids' end.
    fn sift(self, page: &mut Page, (changes, latest): (&mut u64, &mut Option<Until>)) {
        let (mut own, mut is_restoring) = (Vec::with_capacity(page.groups.len()), false);
        for (group, bytes) in Group::all_in(&page.groups).filter(|it| self.selection.has(it.0.key))
        {
            own.extend_from_slice(bytes);
            for note in group.notes() {
                is_restoring |=
                    note.asked.op == Op::Remember && note.asked.operand != Note::KEPT_IDS;
                *changes += u64::from(note.is_change());
                *latest = Seen::all_in(note.ended.seen).last().map(Seen::until).max(*latest);
            }
        }
        page.groups = own;
        if is_restoring {
            self.shared.state.lock().restored = clock::now().moment;
        }
    }

    fn keep_values(
        self,
        feed: &Reader,
        mut values: Values,
        present: impl Fn() -> Option<Present>,
    ) -> Result<()> {
        let (mut scan, mut next_fold, mut next_purge) =
            (None::<Scan>, Instant::now(), Instant::now());
        let has_leftovers = values.has_leftovers(self.selection)?;
        self.shared.state.lock().has_leftovers = has_leftovers;
        while !self.stop.load(Ordering::Relaxed) {
            values = self.outwait_readers(feed, values)?;
            let need = {
                let state = &mut *self.shared.state.lock();
                (state.folded, state.scanned) = (values.head.folded, values.head.scanned);
                state.scans = values.head.scans;
                state.unmet_need()
            };
            if scan.as_ref().map(|scan| scan.need) != need
                && let shards @ 1.. = self.store.status().shards
            {
                // No block from before the gap may be folded over what the scan finds.
                scan = need.map(|need| Scan::new(need, shards, &values.folder)).transpose()?;
                next_fold = Instant::now();
            }
            if Instant::now() >= next_fold {
                values.fold(feed)?;
                next_fold = Instant::now() + FOLD_EVERY;
            }
            if Instant::now() >= next_purge {
                let since = scan.as_ref().map(|scan| scan.need.since);
                values.purge(self.retention, clock::now().wall, since)?;
                next_purge = Instant::now() + PURGE_EVERY.min(self.retention.age).max(FOLD_EVERY);
            }
            if let Some(scan) = &mut scan {
                if !scan.step(self.store, self.selection, &mut values)? {
                    continue;
                }
                if let Some(present) = present().filter(|present| present.has(scan.need.from)) {
                    scan.need.meet(present, self.selection, &mut values)?;
                    self.shared.state.lock().has_leftovers = false;
                    tracing::info!("the scan has ended");
                }
            }
            thread::sleep(POLL);
        }
        Ok(())
    }

    /// While a restore holds the values, their log would grow without bound, so the feed keeps the changes instead.
    /// Once that is full, a restore that stands still loses its hold.
    fn outwait_readers(self, feed: &Reader, values: Values) -> Result<Values> {
        let began = clock::now().moment;
        while !self.stop.load(Ordering::Relaxed) && values.is_held()? {
            let State { awaits_fold, restored, .. } = *self.shared.state.lock();
            if awaits_fold && began.max(restored) + STANDSTILL < clock::now().moment {
                tracing::warn!(
                    "a restore has stood still while the feed filled up, and must be run again"
                );
                return values.abandon_snapshots(feed);
            }
            thread::sleep(POLL);
        }
        Ok(values)
    }
}

impl Subject for Watch {
    fn health(&self) -> Result<(), String> {
        let state = *self.0.state.lock();
        match clock::now().moment - state.complete {
            _ if !state.follows => Err("not following the cluster yet".to_owned()),
            _ if state.complete < state.started => Err("catching up".to_owned()),
            lag if lag > HEALTHY_LAG => Err(format!("{lag:.1?} behind the cluster")),
            _ => Ok(()),
        }
    }

    fn measure(&self, samples: &mut Samples) {
        let state = *self.0.state.lock();
        let now = clock::now().moment;
        let lag = match state.complete < state.started {
            true => (now - state.started + state.first_lag).as_secs_f64(),
            false => (now - state.complete).as_secs_f64(),
        };
        let has_recent_gap = state.last_gap.is_some_and(|at| now - at < RECENT);
        samples.gauge(
            "ledger_recent_gap",
            "Whether this process has met a gap in the last hour",
            has_recent_gap,
        );
        samples.gauge(
            "ledger_lag_seconds",
            "All changes that are older than this are on disk",
            lag,
        );
        samples.gauge(
            "ledger_scanning",
            "Whether the values await the end of a scan",
            state.has_lapsed || state.unmet_need().is_some(),
        );
        samples.gauge(
            "ledger_feed_bytes",
            "The size of the changes that are kept",
            state.bytes as f64,
        );
        samples.counter("ledger_changes", "Changes stored", state.changes);
        samples.counter(
            "ledger_gaps",
            "Gaps in the feed, apart from that of a new ledger",
            state.gaps,
        );
    }
}
