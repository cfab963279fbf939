//! Deciding an evicted node's tail where it lies, when the pool has no room for a copy.
//!
//! The last batches may be on one server only, and nobody may read them before they are in two places.
//! So they are written to both replicas again, or to the map for a replica that is out of reach. The
//! evicted node's late appends are the same bytes at the same offsets.

use std::collections::BTreeMap;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_context::log_reader::Checked;
use hotshard_format::batch::Entry;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, SegmentId, ServerId};
use hotshard_map::{Border, Bytes, Proposal, SegmentState, Span, Tail};

use super::owed::{Parts, Writing};
use super::survivors::Survivors;

/// Batches are joined into spans, and cut into parts, of about this length.
const PART_BYTES: usize = 256 << 10;
/// How many parts are on their way to the map at once, so that they do not hold up leases.
const PARTS_AT_ONCE: usize = 4;

pub struct Placing {
    tail: Tail,
    border: Border,
    /// Each segment that the tail lies in, with the bytes that one of its replicas may lack.
    segments: Vec<(Address, Parts)>,
    writes: BTreeMap<(SegmentId, ServerId), Writing>,
    /// The parts that were last proposed to the map.
    proposed: Vec<Proposal>,
    repeat: Every,
}

impl Placing {
    pub fn new(ctx: &Context, log: &Survivors) -> Self {
        let mut run = Vec::from_iter(&log.run);
        run.sort_by_key(|batch| (batch.at.segment, batch.at.offset));
        let spans = |is_needed: &dyn Fn(&Checked, &Entry<'_>) -> bool| {
            let has_one = |it: &&Checked| it.stored.entries.iter().any(|one| is_needed(it, one));
            joined(run.iter().copied().filter(has_one))
        };
        let records = spans(&|batch, entry| {
            matches!(entry, Entry::Update(_)) && batch.stored.number >= log.marks.finished
        });
        let replies = spans(
            &|_, entry| matches!(entry, Entry::Reply { origin, .. } if ctx.map.members.contains_key(origin)),
        );
        let in_segments = run.chunk_by(|a, b| a.at.segment == b.at.segment);
        let segments =
            in_segments.map(|own| (Address { offset: 0, ..own[0].at }, doubtful(log, own)));
        let (writes, proposed, repeat) = Default::default();
        let tail = log.tail(records, replies);
        Self { tail, border: log.border(), segments: segments.collect(), writes, proposed, repeat }
    }

    /// Whether a segment has been lost since it was read, or freed by another recoverer.
    pub fn is_outdated(&self, ctx: &Context, evicted: Incarnation) -> bool {
        !self.segments.iter().all(|(start, _)| {
            ctx.map.segment(start.segment).is_some_and(|row| {
                (row.born, row.state) == (start.born, SegmentState::Open(evicted))
                    && !row.replicas.is_empty()
            })
        })
    }

    /// Goes on, and returns the decision once all of the tail is in two places.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        evicted: Incarnation,
        attempt: u32,
    ) -> Option<Proposal> {
        let (mut is_written, mut owing) = (true, Vec::new());
        for (start, parts) in self.segments.iter().filter(|(_, parts)| !parts.is_empty()) {
            for extent in ctx.map.segment(start.segment)?.replicas.clone() {
                let replica = (start.segment, extent.server);
                let begin = || Writing::begin(ctx, extent.server, *start, parts);
                match self.writes.entry(replica).or_insert_with(begin).outcome(ctx) {
                    Some(true) => {}
                    None => is_written = false,
                    Some(false) => {
                        owing.extend(unkept(ctx, replica, parts).map(|part| Proposal::Owe {
                            evicted,
                            attempt,
                            replica,
                            part,
                        }))
                    }
                }
            }
        }
        owing.truncate(PARTS_AT_ONCE);
        if self.proposed.iter().all(|earlier| !owing.contains(earlier)) {
            self.repeat.reset();
        }
        if !owing.is_empty() && self.repeat.due(ctx.now, super::owed::REPEAT) {
            ctx.proposals.extend(owing.iter().cloned());
            self.proposed.clone_from(&owing);
        }
        let border = self.border;
        let decide = || Proposal::EndLog { evicted, attempt, tail: self.tail.clone(), border };
        (is_written && owing.is_empty()).then(decide)
    }
}

/// The parts that the map does not keep for this replica yet.
fn unkept(
    ctx: &Context,
    replica: (SegmentId, ServerId),
    parts: &Parts,
) -> impl Iterator<Item = (u32, Bytes)> {
    let kept = ctx.map.owed.get(&replica);
    let parts = parts.iter().map(|(offset, bytes)| (*offset, bytes.clone()));
    parts.filter(move |(offset, bytes)| {
        kept.and_then(|kept| kept.get(offset)).is_none_or(|kept| kept.len() < bytes.len())
    })
}

/// The batches, which are in the order of their addresses, as few spans.
fn joined<'a>(batches: impl Iterator<Item = &'a Checked>) -> Vec<Span> {
    let mut spans: Vec<Span> = Vec::new();
    for Checked { at, stored, .. } in batches {
        match spans.last_mut() {
            Some(last)
                if (last.segment, last.offset + last.length) == (at.segment, at.offset)
                    && (last.length as usize) < PART_BYTES =>
            {
                last.length += stored.length;
            }
            _ => spans.push(Span { segment: at.segment, offset: at.offset, length: stored.length }),
        }
    }
    spans
}

/// The bytes up to the end of one segment's `own` batches of the run, from where both replicas are
/// last known to have had them.
///
/// A replica takes batches in order and with no gap. A finished batch was committed, and if it was
/// found only once, then in that place.
fn doubtful(log: &Survivors, own: &[&Checked]) -> Parts {
    let last = own[own.len() - 1].at;
    let others =
        log.others.iter().filter(|it| it.at.segment == last.segment && it.at.offset < last.offset);
    let mut all = Vec::from_iter(own.iter().copied().chain(others));
    all.sort_by_key(|batch| batch.at.offset);
    let is_known = |it: &&Checked| {
        (log.read_from..log.marks.finished).contains(&it.stored.number)
            && !log.repeated.contains(&it.stored.number)
    };
    let mut batches = all.split_off(all.iter().rposition(is_known).map_or(0, |at| at + 1));
    // Only for the changes that count was a silent replica awaited, so it may have what is damaged here.
    let counts = |it: &Checked| {
        it.stored.number >= log.marks.finished && own.iter().any(|own| own.at == it.at)
    };
    batches.retain(|batch| batch.is_whole || counts(batch));
    let mut parts = Parts::new();
    for adjacent in batches.chunk_by(|a, b| a.at.plus(a.stored.length) == b.at) {
        let bytes = Bytes::from(Vec::from_iter(adjacent.iter().map(|it| &it.bytes[..])).concat());
        let offsets = (adjacent[0].at.offset..).step_by(PART_BYTES);
        parts.extend(offsets.zip(bytes.chunks(PART_BYTES).map(|part| bytes.slice_ref(part))));
    }
    parts
}
