//! Fencing an evicted node and reading its unsealed segments.
//!
//! A batch commits only if both replicas say "not fenced" after the write. So a replica that is read
//! after its server was fenced was given every batch that ever committed, or will, in that segment.

use std::collections::BTreeMap;

use hotshard_channel::pool::word_at;
use hotshard_context::Context;
use hotshard_context::log_reader::{Found, LogReader};
use hotshard_context::purpose::{Purpose, Step};
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, Seat, ServerId};
use hotshard_map::{Recovery, SegmentState};

use super::survivors::{Hole, Scan, Survivors};
use crate::fencing::sweep::raise_fence;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fence {
    /// Lower than wanted; this is our guess at it.
    Low(u64),
    Swapping,
    Raised,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Reading,
    Skipping,
    Done,
}

#[derive(Default)]
pub struct Reading {
    fences: BTreeMap<ServerId, Fence>,
    scans: Vec<(LogReader, Progress, Scan)>,
    /// Silent servers that may have what is damaged elsewhere. All is read again when one of them
    /// answers, or leaves the map.
    awaited: Vec<ServerId>,
    /// Readers from before the eviction.
    ahead: Vec<LogReader>,
}

impl Reading {
    /// Fetches the log of a member that is likely to be evicted. Nothing is fenced or concluded.
    pub fn read_ahead(&mut self, ctx: &mut Context, member: Incarnation) {
        if self.ahead.is_empty() {
            self.ahead = readers(ctx, member);
        }
        self.ahead.iter_mut().for_each(|reader| _ = reader.read_ahead(ctx));
    }

    /// Goes on, and returns what the log holds once that is known.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        evicted: Incarnation,
        row: &Recovery,
    ) -> Option<Survivors> {
        if !self.awaited.is_empty() {
            let silent = ctx.pool.silent(ctx.now);
            if self.awaited.iter().all(|server| silent.contains(server)) {
                return None;
            }
            self.awaited.clear();
        }
        // Another recoverer may have had the task meanwhile, and freed segments that had no batch.
        self.scans.retain(|(.., scan)| {
            ctx.map.segment(scan.start.segment).is_some_and(|row| row.born == scan.start.born)
        });
        if self.scans.is_empty() {
            self.begin(ctx, evicted);
        }
        self.raise_fences(ctx, evicted, row.seat);
        let is_fenced = |server| self.fences.get(&server) == Some(&Fence::Raised);
        for (reader, progress, scan) in &mut self.scans {
            while *progress != Progress::Done
                && let Some(next) = step(ctx, (reader, *progress, scan), is_fenced)
            {
                *progress = next;
            }
        }
        if self.scans.iter().any(|(.., scan)| scan.is_lost) {
            // The evicted node can prove itself by any one of its segments.
            let is_closed = |(reader, _, scan): &(LogReader, Progress, Scan)| {
                scan.is_lost || reader.servers().any(is_fenced)
            };
            return self.scans.iter().all(is_closed).then(Survivors::lost);
        }
        if self.scans.iter().any(|&(_, progress, _)| progress != Progress::Done) {
            return None;
        }
        let scans = Vec::from_iter(self.scans.drain(..).map(|(.., scan)| scan));
        Survivors::of(scans, row.trim).map_err(|awaited| self.awaited = awaited).ok()
    }

    fn begin(&mut self, ctx: &Context, evicted: Incarnation) {
        let mut ahead = std::mem::take(&mut self.ahead);
        for fresh in readers(ctx, evicted) {
            let start = fresh.place();
            let early = ahead.extract_if(.., |it| it.place() == start);
            let reader = early.fold(fresh, LogReader::with_batches_of);
            self.scans.push((reader, Progress::Reading, Scan::new(start)));
        }
    }

    fn raise_fences(&mut self, ctx: &mut Context, evicted: Incarnation, seat: Seat) {
        for server in self.scans.iter().flat_map(|(reader, ..)| reader.servers()) {
            let fence = self.fences.entry(server).or_insert(Fence::Low(0));
            if let Fence::Low(expected) = *fence {
                let purpose = Purpose::Recovery(evicted, Step::Fence { expected });
                if raise_fence(ctx, server, seat, (expected, evicted), purpose) {
                    *fence = Fence::Swapping;
                }
            }
        }
    }

    pub fn fence_swapped(
        &mut self,
        evicted: Incarnation,
        server: ServerId,
        expected: u64,
        found: Option<&[u8]>,
    ) {
        let fence = match found.map(word_at) {
            Some(found) if found == expected || found >= evicted.0 => Fence::Raised,
            found => Fence::Low(found.unwrap_or(expected)),
        };
        self.fences.insert(server, fence);
    }
}

/// One for each open segment. They are spread over the servers, since a slow link makes reading the longest step.
fn readers(ctx: &Context, writer: Incarnation) -> Vec<LogReader> {
    let mut reads = BTreeMap::<ServerId, usize>::new();
    let open = ctx.map.all_segments().filter(|(_, row)| row.state == SegmentState::Open(writer));
    Vec::from_iter(open.map(|(segment, row)| {
        let start = Address { segment, born: row.born, offset: 0 };
        let rank = |server| (ctx.pool.rank(server), reads.get(&server).copied());
        let reader = LogReader::new(&ctx.map, start, rank).untrimmed();
        reader.servers().take(1).for_each(|first| *reads.entry(first).or_default() += 1);
        reader
    }))
}

/// Notes the next thing that a segment holds, unless the reader must wait for it.
fn step(
    ctx: &mut Context,
    (reader, progress, scan): (&mut LogReader, Progress, &mut Scan),
    is_fenced: impl Fn(ServerId) -> bool,
) -> Option<Progress> {
    let next = if progress == Progress::Skipping {
        let numbers = reader.skip(ctx, is_fenced)?;
        scan.holes.push(Hole { numbers, batches_before: scan.batches.len() });
        Progress::Reading
    } else {
        match reader.next_from(ctx, is_fenced)? {
            Found::Batch(batch) => {
                scan.batches.push(batch);
                Progress::Reading
            }
            Found::Damaged => Progress::Skipping,
            // It is unsure only of a segment that is not footed, and so was never appended to.
            found @ (Found::End | Found::Unsure | Found::Lost | Found::Freed) => {
                scan.is_lost = matches!(found, Found::Lost);
                scan.ends_in_both = reader.servers().count() == 2 && reader.unasked.is_empty();
                scan.left_out_below = reader.leapt_by().map(|footer| footer.marks.trim);
                scan.footers = reader.footers().collect();
                Progress::Done
            }
        }
    };
    scan.unasked.extend(reader.unasked.iter().copied());
    Some(next)
}

#[cfg(test)]
mod tests {
    use hotshard_context::Config;
    use hotshard_format::ids::{MapVersion, SegmentId};
    use hotshard_map::{Change, Extent, Segment};

    use super::*;

    #[test]
    fn a_lost_log_is_not_decided_while_another_segment_has_no_fence() {
        let (evicted, ctx) = (Incarnation(1), &mut Context::new(Config::for_tests()));
        let (seat, trim, recoverer, room, tail) = Default::default();
        let row = Recovery { seat, trim, recoverer, attempt: 0, room, tail, done: false };
        ctx.map.settings.segment_bytes = 1 << 20;
        let both = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 }).into();
        for (id, replicas) in [(0, Default::default()), (1, both)] {
            let open =
                Segment { born: MapVersion(3), replicas, state: SegmentState::Open(evicted) };
            ctx.map.change(Change::Segment(SegmentId(id), Some(open)));
        }
        let mut reading = Reading::default();
        assert!(reading.poll(ctx, evicted, &row).is_none());
        reading.fence_swapped(evicted, ServerId(2), 0, Some(&[0; 8]));
        assert!(reading.poll(ctx, evicted, &row).is_some_and(|log| log.lost));
    }

    /// The task went to another recoverer and back between two polls, and that one freed a spare.
    #[test]
    fn a_segment_that_is_freed_during_the_reading_is_not_lost() {
        let (evicted, id) = (Incarnation(1), SegmentId(0));
        let (seat, trim, recoverer, room, tail) = Default::default();
        let row = Recovery { seat, trim, recoverer, attempt: 0, room, tail, done: false };
        let replicas = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 }).into();
        let spare = Segment { born: MapVersion(3), replicas, state: SegmentState::Open(evicted) };
        let reborn = Segment {
            born: MapVersion(9),
            state: SegmentState::Open(Incarnation(2)),
            ..spare.clone()
        };
        for successor in [None, Some(reborn)] {
            let (mut reading, ctx) = (Reading::default(), &mut Context::new(Config::for_tests()));
            ctx.map.settings.segment_bytes = 1 << 20;
            ctx.map.change(Change::Segment(id, Some(spare.clone())));
            assert!(reading.poll(ctx, evicted, &row).is_none());
            ctx.map.change(Change::Segment(id, successor));
            let log = reading.poll(ctx, evicted, &row).expect("nothing is left to read");
            assert!(!log.lost && log.unused.is_empty());
        }
    }
}
