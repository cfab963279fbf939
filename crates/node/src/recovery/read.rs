//! Fencing an evicted node and reading its unsealed segments.
//!
//! A batch commits only if both replicas say "not fenced" after the write. So a replica that is read
//! after its server was fenced holds every batch that ever committed, or will, in that segment.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hotshard_format::batch::{Stored, Unreadable};
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, Seat, SegmentId, ServerId};
use hotshard_map::SegmentState;
use hotshard_wire::verb::Verb;

use crate::channel::pool::{CHUNKS, word_at};
use crate::context::Context;
use crate::purpose::{Purpose, Step};
use crate::sweep::raise_fence;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fence {
    /// Lower than wanted; this is our guess at it.
    Low(u64),
    Swapping,
    Raised,
}

/// One segment, as read from one of its replicas.
pub struct Scan {
    pub start: Address,
    pub bytes: Vec<u8>,
    /// The batches found, each with its offset.
    pub batches: Vec<(u32, Stored)>,
    parsed: u32,
    source: Option<ServerId>,
    waiting: bool,
    done: bool,
}

impl Scan {
    fn new(start: Address) -> Self {
        let (bytes, batches) = Default::default();
        Self { start, bytes, batches, parsed: 0, source: None, waiting: false, done: false }
    }
}

pub struct Reading {
    fences: BTreeMap<ServerId, Fence>,
    pub scans: Vec<Scan>,
    /// Both replicas of a segment are gone.
    pub lost: bool,
}

impl Reading {
    pub fn new(ctx: &Context, evicted: Incarnation) -> Self {
        let open =
            ctx.map.all_segments().filter(|(_, row)| row.state == SegmentState::Open(evicted));
        let scans =
            open.map(|(segment, row)| Scan::new(Address { segment, born: row.born, offset: 0 }));
        Self { fences: BTreeMap::new(), scans: scans.collect(), lost: false }
    }

    /// Goes on, and says whether there is nothing more to read.
    pub fn poll(&mut self, ctx: &mut Context, evicted: Incarnation, seat: Seat) -> bool {
        // The reads are spread over the servers, since a slow link makes them the longest step.
        let mut sources: Vec<ServerId> = self.scans.iter().filter_map(|scan| scan.source).collect();
        for scan in self.scans.iter_mut().filter(|scan| !scan.done) {
            let replicas = ctx
                .map
                .segment(scan.start.segment)
                .map(|row| row.replicas.clone())
                .unwrap_or_default();
            self.lost |= replicas.is_empty();
            for replica in &replicas {
                let fence = self.fences.entry(replica.server).or_insert(Fence::Low(0));
                if let Fence::Low(expected) = *fence
                    && raise_fence(
                        ctx,
                        replica.server,
                        seat,
                        (expected, evicted),
                        Purpose::Recovery(evicted, Step::Fence { expected }),
                    )
                {
                    *fence = Fence::Swapping;
                }
            }
            // A slow source is waited for: it is marked down, and its link dropped, if it stays so.
            let fenced = replicas.iter().filter(|replica| {
                self.fences[&replica.server] == Fence::Raised && ctx.pool.is_ready(replica.server)
            });
            let best = fenced.max_by_key(|replica| {
                let others = sources.iter().filter(|&&source| source == replica.server).count();
                (
                    scan.source == Some(replica.server),
                    ctx.pool.is_healthy(replica.server),
                    Reverse(others),
                )
            });
            let Some(replica) = best.filter(|_| !scan.waiting) else { continue };
            if scan.source != Some(replica.server) {
                sources.push(replica.server);
                *scan = Scan { source: Some(replica.server), ..Scan::new(scan.start) };
            }
            let (segment, offset) = (scan.start.segment, scan.bytes.len() as u32);
            let length = if offset == 0 { CHUNKS.0 } else { CHUNKS.1 }
                .min(ctx.map.settings.segment_bytes - offset);
            let read = Verb::Read { offset: replica.offset + u64::from(offset), length };
            scan.waiting = ctx.pool.send(
                replica.server,
                &[read],
                Purpose::Recovery(evicted, Step::Read { segment, offset }),
            );
        }
        self.lost || self.scans.iter().all(|scan| scan.done)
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

    pub fn read(
        &mut self,
        ctx: &Context,
        server: ServerId,
        segment: SegmentId,
        offset: u32,
        bytes: Option<&[u8]>,
    ) {
        let awaited = |scan: &&mut Scan| {
            scan.waiting
                && (scan.start.segment, scan.source, scan.bytes.len())
                    == (segment, Some(server), offset as usize)
        };
        let Some(scan) = self.scans.iter_mut().find(awaited) else { return };
        scan.waiting = false;
        scan.bytes.extend_from_slice(bytes.unwrap_or_default());
        let room = |parsed| u64::from(ctx.map.settings.segment_bytes - parsed);
        loop {
            match Stored::decode(
                &scan.bytes[scan.parsed as usize..],
                scan.start.plus(scan.parsed),
                &ctx.checksums,
            ) {
                Ok(batch) => {
                    let at = scan.parsed;
                    scan.parsed += batch.length;
                    scan.batches.push((at, batch));
                }
                Err(Unreadable::Short(length)) if length <= room(scan.parsed) => return,
                Err(_) => return scan.done = true,
            }
        }
    }
}
