//! One steward's feed: its pages, put in order and held until it is known which of their groups count.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_context::Context;
use hotshard_format::batch::{Entry, Stored};
use hotshard_format::feed::{Page, Part, Progress};
use hotshard_format::ids::{BatchNumber, MapVersion};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_map::{Border, SegmentState, Topic};

use super::segment::{Life, Tracker};
use super::{Gap, Hole};

/// With this much of a segment waiting, it reads on there only in search of what the first page waits for.
/// One bound for all segments would let later pages crowd out those that come next.
const MOST_WAITING: usize = 4 << 20;
const SEGMENTS_AT_ONCE: usize = 3;
/// For how long a page is sought that must be in the log. Its segment may not be listed yet, or its only
/// replica may be on a silent server.
const SEEK_FOR: Duration = Duration::from_secs(15);
/// The same, where a lost segment explains it. Its steward may yet append it again.
const SEEK_LOST_FOR: Duration = Duration::from_secs(2);

struct Waiting {
    segment: Topic,
    /// The version of the page before it, and its own.
    versions: [MapVersion; 2],
    time: UnixMillis,
    groups: Vec<(BatchNumber, Vec<u8>)>,
    /// Its groups' batches are all before this.
    batches: BatchNumber,
    /// It was not committed by then.
    after: Moment,
}

#[derive(Default)]
pub struct Source {
    /// The ledger needs no page of an earlier version.
    since: MapVersion,
    /// Unknown until the first page of that version or a later one is found.
    pub next: Option<u64>,
    waiting: BTreeMap<u64, Waiting>,
    committed: BatchNumber,
    end: Option<Progress>,
    /// The furthest that a border has shown the feed to reach.
    known: Progress,
    pub segments: BTreeMap<Topic, Tracker>,
    /// Since when it has lacked the next page.
    lacking: Option<Moment>,
    /// It has passed over lost pages since the last delivery.
    pub hole: Option<Hole>,
    /// The first of those, if it is known that there were any.
    pub skipped: Option<u64>,
}

impl Source {
    pub fn new(since: MapVersion, next: Option<u64>) -> Self {
        Self { since, next, ..Self::default() }
    }

    /// A log that has ended may have had further pages, if its steward `is_lossy`.
    pub fn note_border(&mut self, border: Border, is_lossy: bool) {
        let may_hide = border == Border::Lost || is_lossy && matches!(border, Border::End(_));
        self.hole = self.hole.max((may_hide && self.end.is_none()).then_some(Hole::Fresh));
        let progress = match border {
            Border::Move(progress) => progress,
            Border::End(progress) => *self.end.insert(progress),
            Border::Lost => *self.end.insert(self.known),
        };
        self.known = self.known.max(progress);
        self.committed = self.committed.max(progress.committed);
    }

    pub fn read(&mut self, ctx: &mut Context) -> Result<(), Gap> {
        let (mut segments, mut busy) = (std::mem::take(&mut self.segments), 0);
        for (topic, tracker) in &mut segments {
            let life = self.life(ctx, topic);
            // A server that was silent may be back with the page.
            let is_over = life != Life::Open && tracker.read.1 == life;
            if tracker.is_lost || is_over && !(life == Life::Orphaned && self.lacks_page()) {
                continue;
            }
            if ctx.map.has_lost(*topic) {
                let is_unread =
                    |aged: &Progress| !self.has_reached(*aged) && tracker.pages < aged.pages;
                let was_behind = ctx.map.feed.aged.get(topic).is_some_and(is_unread);
                let least = if self.end.is_some() { Hole::Fresh } else { Hole::Possible };
                self.hole = self.hole.max(Some(if was_behind { Hole::Aged } else { least }));
                tracker.give_up();
                continue;
            }
            while (tracker.waiting < MOST_WAITING || self.first_decided().is_none())
                && let Some(batch) = tracker.next(ctx, life)?
            {
                self.add(batch.stored, *topic, tracker);
            }
            let has_enough = tracker.waiting > 0 && self.first_decided().is_some();
            busy += usize::from(has_enough || !tracker.is_resting() && !is_over);
            if busy == SEGMENTS_AT_ONCE {
                break;
            }
        }
        self.segments = segments;
        Ok(())
    }

    /// Once the next page has been sought for long enough, goes on after it if it `may_be_lost`.
    pub fn seek(&mut self, now: Option<Moment>, may_be_lost: bool) -> Result<(), Gap> {
        self.lacking = now.filter(|_| self.lacks_page()).map(|now| self.lacking.unwrap_or(now));
        let patience = if may_be_lost { SEEK_LOST_FOR } else { SEEK_FOR };
        if self.lacking.zip(now).is_some_and(|(at, now)| at + patience < self.read_until().min(now))
        {
            may_be_lost.then_some(()).ok_or(Gap::MissingPage)?;
            self.skipped.get_or_insert(self.next.unwrap_or(0));
            self.next = Some(self.waiting.keys().next().copied().unwrap_or(self.known.pages));
            (self.lacking, self.hole) = (None, self.hole.max(Some(Hole::Fresh)));
        }
        Ok(())
    }

    fn life(&self, ctx: &Context, topic: &Topic) -> Life {
        let row = topic.segment.and_then(|id| ctx.map.segment(id));
        match self.end {
            Some(_) => Life::Orphaned,
            None if row.is_some_and(|it| it.state == SegmentState::Open(topic.writer)) => {
                Life::Open
            }
            None => Life::Sealed,
        }
    }

    fn add(&mut self, batch: Stored, segment: Topic, tracker: &mut Tracker) {
        let mut page = None;
        for entry in batch.entries {
            match entry {
                // After a restart, it may again be the only sign that those pages count.
                Entry::Feed(Part::Lull(fed)) if fed.version >= self.since => {
                    self.committed = self.committed.max(fed.committed);
                    tracker.pages = tracker.pages.max(fed.pages);
                }
                Entry::Feed(Part::Page { before, version, time }) => {
                    self.committed = self.committed.max(before.committed);
                    tracker.pages =
                        tracker.pages.max(u64::from(version >= self.since) * (before.pages + 1));
                    // A batch that was appended again is met again.
                    let is_new = version >= self.since
                        && Some(before.pages) >= self.next
                        && !self.waiting.contains_key(&before.pages);
                    let (versions, after) = ([before.version, version], tracker.read.0);
                    let new = Waiting {
                        segment,
                        versions,
                        time,
                        groups: Vec::new(),
                        batches: batch.number,
                        after,
                    };
                    page = if is_new {
                        Some(self.waiting.entry(before.pages).or_insert(new))
                    } else {
                        None
                    };
                }
                Entry::Feed(Part::Group(batch, group)) => {
                    if let Some(page) = &mut page {
                        tracker.waiting += group.len();
                        page.batches = page.batches.max(batch.next());
                        page.groups.push((batch, group));
                    }
                }
                _ => {}
            }
        }
    }

    /// The page that is to be taken next, if it has been read.
    fn first(&self) -> Option<&Waiting> {
        let (&number, page) = self.waiting.first_key_value()?;
        self.next.map_or(page.versions[0] < self.since, |next| next == number).then_some(page)
    }

    fn first_decided(&self) -> Option<&Waiting> {
        let is_known = self.end.is_some() || !upheld(Rule::OnlyCountedNotes);
        self.first().filter(|page| page.batches <= self.committed || is_known)
    }

    /// Takes the next page, if it was written under a version below `limit`.
    pub fn take(&mut self, limit: MapVersion) -> Option<Page> {
        self.first_decided().filter(|page| page.versions[1] < limit)?;
        let (number, page) = self.waiting.pop_first()?;
        (self.next, self.lacking) = (Some(number + 1), None);
        let length = page.groups.iter().map(|(_, group)| group.len()).sum();
        self.segments.entry(page.segment).and_modify(|tracker| tracker.waiting -= length);
        let mut groups = Vec::with_capacity(length);
        for (batch, group) in &page.groups {
            if *batch < self.committed || !upheld(Rule::OnlyCountedNotes) {
                groups.extend_from_slice(group);
            }
        }
        Some(Page { version: page.versions[1], time: page.time, groups })
    }

    fn has_reached(&self, progress: Progress) -> bool {
        progress.version < self.since || self.next >= Some(progress.pages)
    }

    /// Whether the next page is known to be in the log, and has not been found.
    pub fn lacks_page(&self) -> bool {
        let counts = |page: &Waiting| page.groups.iter().any(|(batch, _)| *batch < self.committed);
        self.first().is_none()
            && (!self.has_reached(self.known) || self.waiting.values().next().is_some_and(counts))
    }

    /// Whether the ledger has been given all that this item stands for.
    pub fn is_past(&self, topic: &Topic, border: Option<Border>) -> bool {
        match (border, self.end) {
            (Some(Border::Move(progress)), _) => self.has_reached(progress),
            (None, None) => self.segments.get(topic).is_some_and(|tracker| {
                tracker.read.1 != Life::Open && tracker.pages <= self.next.unwrap_or(0)
            }),
            _ => {
                self.first().is_none()
                    && !self.lacks_page()
                    && self.segments.values().rev().all(|tracker| tracker.read.1 == Life::Orphaned)
            }
        }
    }

    /// Each batch that was committed by this time has been read.
    pub fn read_until(&self) -> Moment {
        let unfinished = self.segments.values().filter(|tracker| tracker.read.1 == Life::Open);
        unfinished.map(|tracker| tracker.read.0).min().unwrap_or(Moment::NEVER)
    }

    /// The same for those that have been taken.
    pub fn taken_until(&self) -> Moment {
        let waits = self.end.is_none() || self.first().is_some() || self.lacks_page();
        let first = self.waiting.values().next().filter(|_| waits);
        first.map_or(Moment::NEVER, |page| page.after).min(self.read_until())
    }
}
