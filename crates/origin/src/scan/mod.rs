//! Listing and counting keys: a walk gathers slots from the stewards, and then their records are read.

mod doubts;
#[cfg(test)]
mod tests;
mod turns;
mod walk;

use std::time::Duration;

use hotshard_channel::pool::Unreadable;
use hotshard_context::purpose::{Purpose, Reader};
use hotshard_context::{Context, Done, Entry, Page};
use hotshard_format::ids::{Incarnation, RequestId, ShardId};
use hotshard_format::peer::{Cursor, Message};
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::write::Error;
use rustc_hash::FxHashSet;

use self::doubts::Doubts;
pub(super) use self::turns::PageTurns;
pub(super) use self::walk::Reply;
use self::walk::Walk;
use super::{Origin, Pause, Running, Work, failed, request_of, split};

/// For how long a page is added to, at most. It then ends with the keys that it has.
const GATHERING: Duration = Duration::from_millis(25);

/// How much of each record a scan reads.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Depth {
    Values,
    Keys,
}

impl Depth {
    /// A record of over this size nearly always has a long value, and so a start that can be checked alone.
    const LONG: u32 = 8 << 10;
    /// The start of any record but one with a very long key.
    const START: u32 = 512;

    fn bytes_of(self, slot: Slot) -> u32 {
        match self {
            Self::Keys if slot.is_patched() => slot.own().size(),
            Self::Keys if slot.size() > Self::LONG => Self::START,
            _ => slot.size(),
        }
    }
}

pub struct Scanning {
    start: Cursor,
    /// The keys wanted on the page, or zero for a count.
    wanted: u32,
    depth: Depth,
    stage: Stage,
    /// Tells the reads of this try at the page from those of earlier ones.
    attempt: u32,
}

enum Stage {
    /// Part zero is to be sent, and begins the page from its start.
    Due,
    /// Each strand of the walk is one part.
    Walking(Walk),
    /// The walk is over, and its records wait for room on the links.
    Waiting(Walk),
    Reading(Reading),
    /// Each question to a steward is one part.
    Doubting(Doubts),
}

#[derive(Default)]
struct Reading {
    page: Page,
    unread: usize,
    /// Keys of the page that seem to have expired, which only their steward can tell for sure.
    doubted: Vec<Vec<u8>>,
}

impl Scanning {
    pub fn page(cursor: u64, count: u32) -> Box<Self> {
        Box::new(Self { start: Cursor(cursor), wanted: count.max(1), ..*Self::count() })
    }

    pub fn keys(cursor: u64, count: u32) -> Box<Self> {
        Box::new(Self { depth: Depth::Keys, ..*Self::page(cursor, count) })
    }

    pub fn count() -> Box<Self> {
        let (start, depth) = (Cursor(0), Depth::Values);
        Box::new(Self { start, wanted: 0, depth, stage: Stage::Due, attempt: 0 })
    }

    pub fn failed(&self, error: Error) -> Done {
        let error = error.of_read();
        if self.wanted == 0 { Done::Count(Err(error)) } else { Done::Scan(Err(error)) }
    }

    pub fn unsend(&mut self, part: usize) {
        match &mut self.stage {
            Stage::Walking(walk) => walk.strands[part].steward = None,
            Stage::Doubting(doubts) => doubts.unsend(part),
            _ => (self.stage, self.attempt) = (Stage::Due, self.attempt + 1),
        }
    }

    pub fn parts_sent_to(&self, steward: Incarnation) -> Vec<usize> {
        match &self.stage {
            Stage::Walking(Walk { strands, .. }) => {
                (0..strands.len()).filter(|&part| strands[part].steward == Some(steward)).collect()
            }
            Stage::Doubting(doubts) => doubts.parts_sent_to(steward),
            _ => Vec::new(),
        }
    }
}

impl Origin {
    fn scanning(&mut self, job: u64) -> Option<&mut Scanning> {
        match self.jobs.get_mut(job)? {
            Running { work: Work::Scan(scanning), .. } => Some(scanning),
            _ => None,
        }
    }

    fn walk(&mut self, job: u64) -> Option<&mut Walk> {
        if let Stage::Walking(walk) = &mut self.scanning(job)?.stage { Some(walk) } else { None }
    }

    pub(super) fn send_scan(&mut self, ctx: &mut Context, request: RequestId) {
        let ((job, part), shards) = (split(request), ctx.map.shards.len() as u32);
        let Some(scanning) = self.scanning(job) else { return };
        if shards == 0 {
            return self.put_off(ctx, request, Pause::Sweep);
        }
        if matches!(scanning.stage, Stage::Doubting(_)) {
            return self.ask_about_doubt(ctx, request);
        }
        let Stage::Walking(walk) = &mut scanning.stage else {
            scanning.stage = Stage::Walking(Walk::new(scanning.start, scanning.wanted, shards));
            return self.begin_round(ctx, job);
        };
        let (count, strand) = (walk.missing(), &mut walk.strands[part]);
        let steward = ctx.shard(strand.cursor.shard()).placement.steward;
        let Some(session) = ctx.peers.responsive(steward, ctx.now) else {
            return self.put_off(ctx, request, Pause::Sweep);
        };
        session.send(&Message::Scan { request, cursor: strand.cursor, count });
        (strand.steward, strand.version) = (Some(steward), ctx.map.version);
    }

    fn begin_round(&mut self, ctx: &mut Context, job: u64) {
        let Some(walk) = self.walk(job) else { return };
        walk.begin_round();
        // A survey only saves requests, so it is never repeated. It goes first, and so is answered
        // before the round ends.
        if let Some(shards) = walk.survey() {
            let steward =
                |strand: &walk::Strand| ctx.shard(strand.cursor.shard()).placement.steward;
            for steward in walk.strands.iter().map(steward).collect::<FxHashSet<_>>() {
                if let Some(session) = ctx.peers.responsive(steward, ctx.now) {
                    session.send(&Message::Survey(request_of(job, 0), shards.clone()));
                }
            }
        }
        match walk.strands.len() {
            0 => self.end_walk(ctx, job),
            parts => (0..parts).for_each(|part| self.send_scan(ctx, request_of(job, part))),
        }
    }

    /// Takes in the answer to a survey.
    pub fn surveyed(&mut self, request: RequestId, tallies: &[(ShardId, u32)]) {
        if let Some(walk) = self.walk(split(request).0) {
            walk.take_tallies(tallies);
        }
    }

    /// Takes in a steward's answer to one strand.
    pub(super) fn page(&mut self, ctx: &mut Context, request: RequestId, reply: Reply) {
        let (job, part) = split(request);
        let Some(running) = self.jobs.get(job) else { return };
        let until = running.arrived + GATHERING.min((running.deadline - running.arrived) / 2);
        let Some(Scanning { stage: Stage::Walking(walk), depth, .. }) = self.scanning(job) else {
            return;
        };
        let has_time = ctx.now < until || walk.is_count();
        if walk.take(part, reply, *depth, has_time) {
            self.send_scan(ctx, request);
        } else if walk.round_is_over() {
            match walk.end_round() && has_time {
                true => self.begin_round(ctx, job),
                false => self.end_walk(ctx, job),
            }
        }
    }

    fn end_walk(&mut self, ctx: &mut Context, job: u64) {
        let Some(Scanning { stage, attempt, .. }) = self.scanning(job) else { return };
        let Stage::Walking(walk) = std::mem::replace(stage, Stage::Due) else { return };
        if walk.is_count() {
            return self.finish(job, |_| Done::Count(Ok(walk.haul.keys)));
        }
        let page = (job, *attempt);
        *stage = Stage::Waiting(walk);
        self.pages.waiting.push_back(page);
        self.read_pages(ctx);
    }

    fn read_page(&mut self, ctx: &mut Context, job: u64) {
        let Some(Scanning { stage, attempt, depth, .. }) = self.scanning(job) else { return };
        let Stage::Waiting(walk) = std::mem::replace(stage, Stage::Due) else { return };
        let page = Page { entries: Vec::new(), cursor: walk.next.unwrap_or_default().0 };
        *stage =
            Stage::Reading(Reading { page, unread: walk.haul.slots.len(), ..Reading::default() });
        let request = request_of(job, 0);
        let reads = walk.haul.slots.iter().try_for_each(|&(slot, version)| {
            let (at, length) = ctx.map.known_record(slot, version).ok_or(Unreadable::ForNow)?;
            let bytes = depth.bytes_of(slot);
            let reader = if bytes < slot.size() { Reader::ScanStart } else { Reader::Scan };
            let purpose = Purpose::Segment(at, reader(request, *attempt));
            ctx.pool.read_segment(&ctx.map, at, bytes.min(length), purpose)
        });
        match reads {
            Ok(()) => self.finish_page(ctx, request),
            Err(why) => self.page_unreadable(ctx, request, why),
        }
    }

    fn page_unreadable(&mut self, ctx: &mut Context, request: RequestId, why: Unreadable) {
        match why {
            Unreadable::ForNow => self.retry(ctx, request),
            Unreadable::Lost => {
                self.finish(split(request).0, |work| failed(ctx, work, Error::DataLoss));
            }
        }
    }

    /// Takes in the start of one record. If that has failed its check, only the whole record tells why, so
    /// the page is tried again with values.
    pub fn start_scanned(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        attempt: u32,
        start: Option<Record<'_>>,
    ) {
        if let Some(scanning) = self.scanning(split(request).0)
            && scanning.attempt == attempt
            && start.is_none()
        {
            scanning.depth = Depth::Values;
        }
        self.scanned(ctx, request, attempt, start.ok_or(Unreadable::ForNow));
    }

    /// Takes in one record of a page.
    pub fn scanned(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        attempt: u32,
        record: Result<Record<'_>, Unreadable>,
    ) {
        let scanning = self.scanning(split(request).0).filter(|one| one.attempt == attempt);
        let Some(Scanning { stage: Stage::Reading(reading), depth, .. }) = scanning else { return };
        let record = match record {
            Ok(record) => record,
            Err(why) => return self.page_unreadable(ctx, request, why),
        };
        if record.has_expired(ctx.doubted_from()) {
            reading.doubted.push(record.key.to_vec());
        } else {
            let key = record.key.to_vec();
            let value = if *depth == Depth::Keys { Vec::new() } else { record.value.to_vec() };
            let Record { kind, expires, .. } = record;
            reading.page.entries.push(Entry { key, kind, value, expires });
        }
        reading.unread -= 1;
        self.finish_page(ctx, request);
    }

    /// Once all records are read, ends the job, or first asks about the doubted keys.
    fn finish_page(&mut self, ctx: &mut Context, request: RequestId) {
        let job = split(request).0;
        let Some(Scanning { stage, .. }) = self.scanning(job) else { return };
        let Stage::Reading(reading @ Reading { unread: 0, .. }) = stage else { return };
        let Reading { page, doubted, .. } = std::mem::take(reading);
        if doubted.is_empty() {
            return self.finish(job, |_| Done::Scan(Ok(page)));
        }
        let doubts = Doubts::new(page, doubted);
        let parts = doubts.parts();
        *stage = Stage::Doubting(doubts);
        parts.for_each(|part| self.ask_about_doubt(ctx, request_of(job, part)));
    }
}
