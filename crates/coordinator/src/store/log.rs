//! Raft's log. It is read from memory, and a thread of its own writes each change to the disk.

use std::fmt::Debug;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::{io, thread};

use hotshard_format::lateness::Timing;
use hotshard_link::clock;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{LogIdOptionExt, LogState, OptionalSend, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Duration, Instant};

use super::disk::{Change, Contents, Disk, Notes};
use crate::Monitor;
use crate::raft::{Entry, LogId, Types, Vote, bytes_of};
use crate::stamps::{HostStamp, Stamp, position};
use crate::takeover::Takeover;

/// With this many changes unwritten, Raft waits, and so a leader with a stuck disk is replaced.
const BACKLOG: usize = 1024;
/// The longest that a slow disk keeps a coordinator from campaigning.
const LONGEST_CALM: Duration = Duration::from_secs(5);
/// How long the last changes may take before the process goes on without them. None has been acknowledged.
const LAST_WRITES: Duration = Duration::from_secs(1);
/// A sync that takes this long is logged. Stewards get no segments meanwhile, if most disks stall together.
const STALL: Duration = Duration::from_secs(1);
/// A call to another coordinator takes no further entry once it has this much, so a cut link costs little.
const CALL_BYTES: usize = 1 << 20;

type Job = (Change, IOFlushed<Types>);

#[derive(Clone)]
pub struct Log(Arc<Inner>);

struct Inner {
    contents: Mutex<Contents>,
    calm_until: watch::Sender<Instant>,
    writes: Arc<Mutex<Writes>>,
    jobs: mpsc::Sender<Job>,
    /// Dropped after `jobs`, whose closing ends the thread.
    _writer: Writer,
}

struct Writes {
    /// When the one began that is under way.
    began: Option<Instant>,
    /// When the last one began and ended.
    last: Option<(Instant, Instant)>,
    stored: Stamp,
    host: Option<HostStamp>,
    timing: Timing,
}

impl Writes {
    fn have_stored(&mut self, jobs: &[Job]) -> io::Result<()> {
        self.stored = jobs.iter().fold(self.stored, |stored, (it, _)| after(stored, it));
        let Some(host) = &mut self.host else { return Ok(()) };
        for (change, _) in jobs {
            if let Change::Notes(notes) = change {
                host.name_cluster(notes.cluster)?;
            }
        }
        host.raise(self.stored)
    }
}

/// Its channel closes once the thread has closed the file.
struct Writer(Mutex<std::sync::mpsc::Receiver<()>>);

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.get_mut().recv_timeout(LAST_WRITES).ok();
    }
}

impl Log {
    pub(super) fn start(disk: Disk, contents: Contents, monitor: Monitor) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel(BACKLOG);
        let (running, ended) = std::sync::mpsc::channel();
        let term = contents.vote.map_or(0, |vote| vote.leader_id.term);
        let stored =
            Stamp { era: contents.notes.lineup.era, term, last: position(contents.last()) };
        let writes = Arc::new(Mutex::new(Writes {
            began: None,
            last: None,
            stored,
            host: None,
            timing: Timing::default(),
        }));
        let timed = writes.clone();
        thread::Builder::new().name("hotshard-disk".into()).spawn(move || {
            write_all(&disk, queue, &timed, &monitor);
            drop((disk, running));
        })?;
        Ok(Self(Arc::new(Inner {
            contents: Mutex::new(contents),
            calm_until: watch::Sender::new(Instant::now()),
            jobs,
            writes,
            _writer: Writer(Mutex::new(ended)),
        })))
    }

    /// How long the present write has taken, or the last one took if that is recent and longer.
    pub fn write_time(&self) -> Duration {
        let Writes { began, last, .. } = *self.0.writes.lock();
        let recent = last.filter(|(_, ended)| ended.elapsed() < LONGEST_CALM);
        let took = recent.map(|(began, ended)| ended - began);
        took.max(began.map(|began| began.elapsed())).unwrap_or_default()
    }

    pub fn usual_write_time(&self) -> Option<Duration> {
        self.0.writes.lock().timing.usual()
    }

    pub fn is_idle_for(&self, span: Duration) -> bool {
        let Writes { began, last, .. } = *self.0.writes.lock();
        began.is_none() && last.is_none_or(|(_, ended)| ended.elapsed() >= span)
    }

    /// The newest vote, which may not have reached the disk yet.
    pub fn vote(&self) -> Option<Vote> {
        self.0.contents.lock().vote
    }

    /// The newest entry, which may not have reached the disk yet.
    pub fn last(&self) -> Option<LogId> {
        self.0.contents.lock().last()
    }

    /// The newest era, term and entry that have reached the disk.
    pub fn stored(&self) -> Stamp {
        self.0.writes.lock().stored
    }

    /// From now on, nothing counts as stored until this covers it.
    pub fn stamp_in(&self, mut host: HostStamp) -> io::Result<()> {
        let writes = &mut *self.0.writes.lock();
        host.raise(writes.stored).map(|()| writes.host = Some(host))
    }

    pub fn entry_count(&self) -> u64 {
        self.0.contents.lock().entries.len() as u64
    }

    /// Closes the folder to earlier releases, which could not read what this one is going to store.
    pub async fn raise_format(&self) -> io::Result<()> {
        let (done, written) = Types::oneshot();
        self.queue(Change::Raise, IOFlushed::signal(done)).await?;
        written.await.map_err(|_| stopped())?
    }

    pub fn notes(&self) -> Arc<Notes> {
        self.0.contents.lock().notes.clone()
    }

    /// Changes the notes, and returns when they are on the disk.
    pub async fn note(&self, change: impl FnOnce(&mut Notes)) -> io::Result<()> {
        let slot = self.0.jobs.reserve().await.map_err(|_| stopped())?;
        let (done, written) = Types::oneshot();
        {
            let notes = &mut self.0.contents.lock().notes;
            change(Arc::make_mut(notes));
            slot.send((Change::Notes(notes.clone()), IOFlushed::signal(done)));
        }
        written.await.map_err(|_| stopped())?
    }

    /// Changes the notes and has them written, unless the disk is too far behind to take more.
    pub fn note_soon(&self, change: impl FnOnce(&mut Notes)) {
        if let Ok(slot) = self.0.jobs.try_reserve() {
            let notes = &mut self.0.contents.lock().notes;
            change(Arc::make_mut(notes));
            slot.send((Change::Notes(notes.clone()), IOFlushed::noop()));
        }
    }

    pub fn era(&self) -> u64 {
        self.0.contents.lock().notes.lineup.era
    }

    pub fn takeover(&self) -> Takeover {
        self.0.contents.lock().notes.lineup.takeover
    }

    /// The time before which no new campaign should start. An election takes a few writes of a
    /// vote in a row, so on slow disks fixed timeouts would cut every one of them short.
    pub fn calm_until(&self) -> watch::Receiver<Instant> {
        self.0.calm_until.subscribe()
    }

    async fn queue(&self, change: Change, done: IOFlushed<Types>) -> io::Result<()> {
        self.0.jobs.send((change, done)).await.map_err(|_| stopped())
    }
}

/// Writes whatever has gathered with one sync. It ends at the first error, so that no later change
/// lands without the ones before it.
fn write_all(
    disk: &Disk,
    mut queue: mpsc::Receiver<Job>,
    writes: &Mutex<Writes>,
    monitor: &Monitor,
) {
    let mut jobs = Vec::new();
    while queue.blocking_recv_many(&mut jobs, BACKLOG) > 0 {
        if jobs.iter().all(|(change, _)| matches!(change, Change::Won(_))) {
            continue;
        }
        let (began, asked) = (Instant::now(), clock::now().moment);
        writes.lock().began = Some(began);
        let written = disk.write(jobs.iter().map(|(change, _)| change));
        if let Err(error) = written.and_then(|()| writes.lock().have_stored(&jobs)) {
            tracing::error!(%error, "cannot write the log");
            for (_, done) in jobs {
                done.io_completed(Err(io::Error::new(error.kind(), error.to_string())));
            }
            return;
        }
        {
            let writes = &mut *writes.lock();
            writes.timing.note(asked, clock::now().moment);
            (writes.began, writes.last) = (None, Some((began, Instant::now())));
        }
        jobs.drain(..).for_each(|(_, done)| done.io_completed(Ok(())));
        let took = began.elapsed();
        if took >= STALL {
            tracing::warn!(
                ?took,
                "the disk stalled; writes may be refused if most coordinators' do"
            );
        }
        let counters = &mut monitor.edit().counters;
        counters.syncs += 1;
        counters.sync_micros += took.as_micros() as u64;
    }
}

fn after(stored: Stamp, change: &Change) -> Stamp {
    let ending_at = |last| Stamp { last: position(last), ..stored };
    stored.join(match change {
        Change::Append(entries) => ending_at(entries.last().map(|entry| entry.log_id)),
        Change::Purge(last) => ending_at(Some(*last)),
        Change::Vote(vote) | Change::Won(vote) => Stamp { term: vote.leader_id.term, ..stored },
        Change::Notes(notes) => Stamp { era: notes.lineup.era, ..stored },
        // What is truncated was never committed, and gives way to a later term's entries.
        Change::Truncate(_) | Change::Raise => stored,
    })
}

fn stopped() -> io::Error {
    io::Error::other("the log can no longer be written")
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + OptionalSend,
    {
        let contents = self.0.contents.lock();
        let from_start = contents.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        let wanted = from_start.take_while(|(index, _)| range.contains(index));
        Ok(wanted.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (contents, mut bytes) = (self.0.contents.lock(), 0);
        let wanted = contents.entries.range(start..).take_while(|(index, entry)| {
            let has_room = bytes < CALL_BYTES;
            bytes += bytes_of(entry);
            has_room && **index < end
        });
        Ok(wanted.map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.0.contents.lock().purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // Raft has waited for the last vote to be stored. That its candidate has won binds nobody.
        let last = self.0.contents.lock().vote.replace(*vote);
        if last.is_some_and(|last| last.leader_id == vote.leader_id) {
            return self.queue(Change::Won(*vote), IOFlushed::noop()).await;
        }
        let began = Instant::now();
        self.0.calm_until.send_replace(began + LONGEST_CALM);
        let (done, written) = Types::oneshot();
        self.queue(Change::Vote(*vote), IOFlushed::signal(done)).await?;
        written.await.map_err(|_| stopped())??;
        let calm = began.elapsed().mul_f64(rand::random_range(3.0..6.0));
        self.0.calm_until.send_replace(Instant::now() + calm.min(LONGEST_CALM));
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + OptionalSend,
        I::IntoIter: OptionalSend,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        let indexed = entries.iter().map(|entry| (entry.log_id.index, entry.clone()));
        self.0.contents.lock().entries.extend(indexed);
        self.queue(Change::Append(entries), done).await
    }

    // Neither of the next two waits for the disk: whatever is acknowledged later is written later.

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.0.contents.lock().entries.split_off(&last.next_index());
        self.queue(Change::Truncate(last.next_index()), IOFlushed::noop()).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        {
            let mut contents = self.0.contents.lock();
            contents.entries = contents.entries.split_off(&(last.index + 1));
            contents.purged = Some(last);
        }
        self.queue(Change::Purge(last), IOFlushed::noop()).await
    }
}
