//! Damage to the logs in the pool, and old bytes in new segments.

use std::ops::Range;

use hotshard_format::batch::{HEAD, Stamped};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::ids::{SegmentId, ShardId};
use hotshard_map::{Change, Delta, Extent, Recovery, Segment, SegmentState, Span};
use hotshard_wire::verb::Verb;

use crate::dice::{Dice, MILLI, SECOND};
use crate::host::Host;
use crate::plan::{Fault, Harm, Part, Plan, Which, Who};
use crate::scenes::befall;
use crate::world::World;

/// Old bytes are put in this much of a segment, which is all of it in most runs.
const LITTERED: u32 = 256 << 10;

impl Plan {
    /// The same plan, in which bits also flip again and again in the logs.
    pub fn with_damaged_logs(mut self) -> Self {
        let mut dice = Dice::new(self.seed.rotate_left(32));
        let (both, mut at) = (dice.percent(20), dice.between(0, self.load.span));
        // A record with no good replica holds up a drain.
        for scene in self.scenes.iter_mut().filter(|_| both) {
            scene.acts.retain(|(.., fault)| !matches!(fault, Fault::Drain));
        }
        self.scenes.push(befall(0, Who::AnyNode, Fault::Litter));
        let longest_gap = dice.spread(50 * MILLI, SECOND);
        while at < self.load.span + SECOND {
            let part = dice.pick(&[Part::Head, Part::Records, Part::Trailer]);
            let which = dice.pick(&[Which::First, Which::Last, Which::Last, Which::Any]);
            let harms = [
                Harm::Flip(part, which),
                Harm::Mangle(part, which),
                Harm::Anywhere(dice.spread(256, 64 << 10) as u32),
                Harm::Zero(which, dice.spread(8, 1 << 20) as u32),
            ];
            let fault = Fault::DamageLogs { harm: dice.pick(&harms), both };
            self.scenes.push(befall(at, Who::AnyServer, fault));
            at += dice.between(MILLI, longest_gap);
        }
        self
    }
}

impl World {
    pub(crate) fn damage_logs(&mut self, s: usize, harm: Harm, both: bool) {
        let s = *self.faults.damaged.get_or_insert(s);
        if both {
            self.faults.excuses.lose_replicas();
        }
        let logs = self.map().all_segments().filter(|(_, row)| row.state.writer().is_some());
        for (segment, row) in Vec::from_iter(logs.map(|(id, row)| (id, row.clone()))) {
            let places = Vec::from_iter(row.replicas.iter().filter_map(|it| self.place_of(it)));
            let here = places.iter().find(|(server, _)| *server == s);
            let Some(&here) = here.filter(|_| both || places.len() == 2) else { continue };
            let start = Address { segment, born: row.born, offset: 0 };
            let (range, flips) = match harm {
                Harm::Anywhere(bytes) => {
                    let size = self.setup.segment_bytes;
                    (Some(0..size as usize), size.div_ceil(bytes))
                }
                Harm::Flip(part, which) => (self.part_of_batch(here, start, part, which), 1),
                Harm::Mangle(part, which) => (self.part_of_batch(here, start, part, which), 4),
                Harm::Wipe(which) => (self.part_of_batch(here, start, Part::Head, which), 0),
                Harm::Blank => (Some(0..self.setup.segment_bytes as usize), 0),
                Harm::Zero(which, bytes) => {
                    let size = self.setup.segment_bytes as usize;
                    let head = self.part_of_batch(here, start, Part::Head, which);
                    (head.map(|head| head.start..size.min(head.start + bytes as usize)), 0)
                }
            };
            let Some(range) = range.filter(|range| !range.is_empty()) else { continue };
            self.tally.add("logs damaged", 1);
            for &(server, base) in places.iter().filter(|&&place| both || place == here) {
                let server = self.servers[server].as_mut().expect("it has the replica");
                if flips == 0 {
                    let (offset, zeros) = (base + range.start as u64, vec![0; range.len()]);
                    server.run(Verb::Write { offset, bytes: &zeros });
                }
                for _ in 0..flips {
                    server.flip(
                        base + (range.start + self.dice.below(range.len())) as u64,
                        &mut self.dice,
                    );
                }
            }
        }
    }

    /// The number of the server that has a replica, and the offset there, if that process still runs.
    pub(crate) fn place_of(&self, replica: &Extent) -> Option<(usize, u64)> {
        let incarnation = self.map().servers[&replica.server].incarnation;
        let has_it =
            |s: &usize| self.servers[*s].as_ref().is_some_and(|it| it.incarnation == incarnation);
        Some(((0..self.servers.len()).find(has_it)?, replica.offset))
    }

    /// The shards whose recovery may have to wait: their steward's tail is undecided, and past the trim mark
    /// it has a damaged batch in a segment whose other replica is on a server that is down.
    pub(crate) fn shards_awaiting_a_replica(&self) -> Vec<ShardId> {
        if !self.tally.counts.contains_key("logs damaged") {
            return Vec::new();
        }
        let map = self.map();
        let is_awaited = |(segment, row): (SegmentId, &Segment)| {
            let start = Address { segment, born: row.born, offset: 0 };
            let up = Vec::from_iter(row.replicas.iter().filter(|it| map.servers[&it.server].up));
            row.replicas.len() == 2
                && matches!(up[..], [only] if self.has_damaged_tail(only, start))
        };
        let waits = |steward| {
            let mut log =
                map.all_segments().filter(|(_, row)| row.state == SegmentState::Open(steward));
            map.recoveries.get(&steward).is_some_and(|row| row.tail.is_none())
                && log.any(is_awaited)
        };
        map.all_shards().filter(|(_, row)| waits(row.placement.steward)).map(|(id, _)| id).collect()
    }

    /// Whether a replica has lost its footer, or a part of a batch that the footer gives as untrimmed.
    fn has_damaged_tail(&self, replica: &Extent, start: Address) -> bool {
        let Some(footer) = self.footer(replica, start) else {
            return self.place_of(replica).is_some() && self.map().is_footed(start.segment);
        };
        self.whole_bytes(replica, start.plus(footer.trimmed)) < Some(footer.end)
    }

    fn part_of_batch(
        &mut self,
        (s, base): (usize, u64),
        start: Address,
        part: Part,
        which: Which,
    ) -> Option<Range<usize>> {
        let checksums = Checksums::new(self.map().settings.seed);
        let region = self.servers[s].as_ref()?.region.bytes();
        let bytes = &region[base as usize..][..self.setup.segment_bytes as usize];
        let (mut batches, mut at) = (Vec::new(), 0);
        while let Some(head) = Stamped::at_start(&bytes[at..], start.plus(at as u32), &checksums)
            && let Some(batch) =
                bytes[at..].get(..head.length as usize).filter(|it| it.len() > HEAD)
        {
            let (records, trailer, end) =
                (at + HEAD, at + head.trailer.start.min(batch.len()), at + batch.len());
            // No checksum covers the padding after the trailer, so a flip there would be no damage.
            let covered = end.min(at + head.trailer.end);
            batches.push([at..records, records..trailer, trailer..covered][part as usize].clone());
            at = end;
        }
        let nth = match which {
            Which::First => 0,
            Which::Last => batches.len().checked_sub(1)?,
            Which::Any => self.dice.choose(0..batches.len())?,
        };
        batches.get(nth).cloned()
    }

    pub(crate) fn tally_tails(&mut self, delta: &Delta) {
        // A prompt recovery can end before a paused server is marked down.
        let is_paused = |s| self.paused_until(Host::Server(s)) > self.now();
        let is_down = self.map().servers.values().any(|server| !server.up)
            || (0..self.setup.servers).any(is_paused);
        for change in &delta.changes {
            if let Change::Recovery(_, Some(Recovery { tail: Some(tail), .. })) = change {
                self.tally.add("tails lost", tail.lost.into());
                self.tally
                    .add("tails that lack replies", tail.replies.contains(&Span::LOST).into());
                self.tally.add("tails with a server down", is_down.into());
            }
        }
    }

    /// Fills the segments that this version opens, before any node has heard of them.
    pub(crate) fn litter(&mut self, delta: &Delta) {
        for change in &delta.changes {
            let Change::Segment(_, Some(row)) = change else { continue };
            if !self.faults.litters || row.born != delta.version {
                continue;
            }
            for (s, offset) in
                Vec::from_iter(row.replicas.iter().filter_map(|it| self.place_of(it)))
            {
                let bytes = old_bytes(self.setup.segment_bytes, &mut self.dice);
                self.servers[s]
                    .iter_mut()
                    .for_each(|it| it.run(Verb::Write { offset, bytes: &bytes }));
            }
        }
    }
}

/// Values that users may have stored: noise, or one number over and over, which read as a head
/// gives a length that fits the segment.
fn old_bytes(segment_bytes: u32, dice: &mut Dice) -> Vec<u8> {
    let length = dice.between(HEAD as u64, segment_bytes.into()) / 8 * 8;
    let (is_noise, word) = (dice.percent(20), length | dice.pick(&[0, 8]) << 32);
    let words =
        (0..segment_bytes.min(LITTERED) / 8).map(|_| if is_noise { dice.any() } else { word });
    words.flat_map(u64::to_le_bytes).collect()
}
