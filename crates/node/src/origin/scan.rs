//! Listing and counting keys, shard by shard.

use hotshard_format::ids::{Incarnation, MapVersion, RequestId, ShardId};
use hotshard_format::peer::{Cursor, Message};
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::write::{Error, Outcome};

use super::lookup::inspect;
use super::{Origin, Running, Work, failed, request_of, split};
use crate::context::Context;
use crate::pool::{Reader, Unreadable};
use crate::{Done, Entry, Page};

/// How many shards a count asks about at once.
const STRANDS: u32 = 256;

/// One line of requests: a scan's only one, or the one that counts every `STRANDS`th shard.
struct Strand {
    cursor: Cursor,
    steward: Option<Incarnation>,
    /// The keys counted in the present shard.
    keys: u64,
}

#[derive(Default)]
pub struct Scanning {
    /// The keys wanted on the page, or zero for a count.
    wanted: u32,
    strands: Vec<Strand>,
    /// Strands that have not ended, or for a scan, records that have not been read.
    open: usize,
    total: u64,
    page: Page,
    /// Keys of the page that seem to have expired, which only their steward can tell for sure.
    doubted: Vec<Vec<u8>>,
    /// Tells the reads of this try at the page from those of earlier ones.
    attempt: u32,
    version: MapVersion,
}

impl Scanning {
    pub fn page(cursor: u64, count: u32) -> Box<Self> {
        let strands = vec![Strand { cursor: Cursor(cursor), steward: None, keys: 0 }];
        Box::new(Self { wanted: count.max(1), strands, ..Self::default() })
    }

    pub fn count() -> Box<Self> {
        Box::default()
    }

    pub fn failed(&self, error: Error) -> Done {
        if self.wanted == 0 { Done::Count(Err(error)) } else { Done::Scan(Err(error)) }
    }

    pub fn unsend(&mut self, part: usize) {
        self.attempt += 1;
        self.strands.get_mut(part).into_iter().for_each(|strand| strand.steward = None);
    }

    pub fn parts_sent_to(&self, steward: Incarnation) -> Vec<usize> {
        (0..self.strands.len())
            .filter(|&part| self.strands[part].steward == Some(steward))
            .collect()
    }
}

impl Origin {
    fn scanning(&mut self, request: RequestId) -> Option<&mut Scanning> {
        match self.jobs.get_mut(split(request).0)? {
            Running { work: Work::Scan(scanning), .. } => Some(scanning),
            _ => None,
        }
    }

    pub(super) fn send_scan(&mut self, ctx: &mut Context, request: RequestId) {
        let (id, part) = split(request);
        let shards = ctx.map.shards.len() as u32;
        let Some(scanning) = self.scanning(request) else { return };
        if shards == 0 {
            return self.parked.push(request);
        }
        if scanning.strands.is_empty() {
            let strand =
                |at| Strand { cursor: Cursor::start_of(ShardId(at)), steward: None, keys: 0 };
            scanning.strands = (0..shards.min(STRANDS)).map(strand).collect();
            scanning.open = scanning.strands.len();
            return (0..scanning.open).for_each(|part| self.send_scan(ctx, request_of(id, part)));
        }
        let cursor = scanning.strands[part].cursor;
        let Some(shard) = ctx.map.shards.get(cursor.shard().index()) else {
            return self.finish(id, |_| Done::Scan(Ok(Page::default())));
        };
        let Some(session) = ctx.peers.responsive(shard.placement.steward, ctx.now) else {
            return self.parked.push(request);
        };
        session.send(&Message::Scan { request, cursor, count: scanning.wanted });
        scanning.strands[part].steward = Some(shard.placement.steward);
        scanning.version = ctx.map.version;
    }

    /// Takes in a steward's page.
    pub(super) fn page(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        whole: bool,
        keys: u32,
        slots: &[Slot],
        next: Option<Cursor>,
    ) {
        let (id, part) = split(request);
        let Some(scanning) = self.scanning(request) else { return };
        let Some(strand) = scanning.strands.get_mut(part) else { return };
        strand.steward = None;
        let step = if scanning.wanted == 0 { STRANDS } else { 1 };
        let following = ShardId(strand.cursor.shard().0 + step);
        let after = next
            .or((following.index() < ctx.map.shards.len()).then(|| Cursor::start_of(following)));
        if scanning.wanted > 0 {
            scanning.page =
                Page { entries: Vec::new(), cursor: after.map_or(0, |cursor| cursor.0) };
            return self.read_page(ctx, request, slots);
        }
        strand.keys = u64::from(keys) + if whole { 0 } else { strand.keys };
        scanning.total += if next.is_none() { strand.keys } else { 0 };
        if let Some(cursor) = after {
            strand.cursor = cursor;
            return self.send_scan(ctx, request);
        }
        scanning.open -= 1;
        if let (0, total) = (scanning.open, scanning.total) {
            self.finish(id, |_| Done::Count(Ok(total)));
        }
    }

    fn read_page(&mut self, ctx: &mut Context, request: RequestId, slots: &[Slot]) {
        let Some(scanning) = self.scanning(request) else { return };
        let (attempt, version) = (scanning.attempt, scanning.version);
        scanning.open = slots.len();
        scanning.doubted.clear();
        let reads = slots.iter().try_for_each(|&slot| {
            ctx.read_known_record(slot, version, Reader::Scan(request, attempt))
        });
        match reads {
            Ok(()) => self.finish_page(ctx, request),
            Err(Unreadable::ForNow) => self.retry(ctx, request),
            Err(Unreadable::Lost) => {
                self.finish(split(request).0, |work| failed(ctx, work, Error::DataLoss));
            }
        }
    }

    /// Takes in one record of a page, or none if the bytes were not that record.
    pub fn scanned(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        attempt: u32,
        record: Option<Record<'_>>,
    ) {
        let Some(scanning) = self.scanning(request).filter(|one| one.attempt == attempt) else {
            return;
        };
        let Some(record) = record else { return self.retry(ctx, request) };
        if record.has_expired(ctx.wall) {
            scanning.doubted.push(record.key.to_vec());
        } else {
            let (key, value) = (record.key.to_vec(), record.value.to_vec());
            scanning.page.entries.push(Entry {
                key,
                kind: record.kind,
                value,
                expires: record.expires,
            });
        }
        scanning.open -= 1;
        self.finish_page(ctx, request);
    }

    /// Takes in the steward's view of the last doubted key.
    pub(super) fn doubt_settled(&mut self, ctx: &mut Context, request: RequestId, found: Outcome) {
        let Some(scanning) = self.scanning(request) else { return };
        let (kind, expires) = (found.kind, found.inspected_expiry());
        let entry = scanning.doubted.pop().zip(found.old);
        scanning.page.entries.extend(entry.map(|(key, value)| Entry { key, kind, value, expires }));
        self.finish_page(ctx, request);
    }

    /// Once all records are read, asks about the doubted keys in turn, and then ends the job.
    fn finish_page(&mut self, ctx: &mut Context, request: RequestId) {
        let Some(scanning) = self.scanning(request).filter(|one| one.open == 0) else { return };
        let Some(key) = scanning.doubted.last() else {
            let page = std::mem::take(&mut scanning.page);
            return self.finish(split(request).0, |_| Done::Scan(Ok(page)));
        };
        let strand = &mut scanning.strands[0];
        strand.steward = inspect(ctx, strand.cursor.shard(), request, key);
        if strand.steward.is_none() {
            self.retry(ctx, request);
        }
    }
}
