//! Checks what is read from the pool. A record that fails is read from its other replica and mended
//! from that. One that has no good replica is lost, and is reported until the map shows it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_channel::pool::Unreadable;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{MapVersion, SegmentId, ServerId, ShardId};
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_map::{Extent, Mark, Place, Proposal};
use hotshard_reader::Suspects;
use rustc_hash::FxHashMap;

use crate::Context;
use crate::mend::Checkups;

/// The most damaged records that are remembered. One that is forgotten is just read again.
const REMEMBERED: usize = 1 << 14;

/// The reads of one record that have failed since this node last read it well.
struct Misreads {
    last: ServerId,
    /// How often a failure came from another server than the one before.
    turns: u8,
}

#[derive(Default)]
pub struct Damage {
    misreads: FxHashMap<Address, Misreads>,
    /// The births of segments with a lost record that the map does not show yet.
    unreported: BTreeMap<SegmentId, MapVersion>,
    /// The same for shards in whose tables damage was seen.
    doubtful: BTreeSet<ShardId>,
    /// The shards in which this node has seen damage since it last began to go over their tables.
    pub unmended: BTreeSet<ShardId>,
    pub(super) checkups: Checkups,
    /// How many [placeholders](super::placeholder) this node has made.
    pub(super) placeholders: u64,
    reporting: Every,
    needing: Every,
    warning: Every,
}

impl Context {
    /// Takes in what `server` answered to a read of the record at `at`, or nothing if its link broke.
    #[inline]
    pub fn check_record<'a>(
        &mut self,
        server: ServerId,
        at: Address,
        bytes: Option<&'a [u8]>,
    ) -> Result<Record<'a>, Unreadable> {
        let bytes = bytes.ok_or(Unreadable::ForNow)?;
        let Some(record) = Record::decode(bytes, at, &self.checksums) else {
            return Err(self.misread(server, at));
        };
        if !self.damage.misreads.is_empty()
            && let Some(Misreads { last, .. }) = self.damage.misreads.remove(&at)
            && last != server
        {
            self.mend(last, at, &bytes[..record.length()]);
        }
        Ok(record)
    }

    #[cold]
    fn misread(&mut self, server: ServerId, at: Address) -> Unreadable {
        self.pool.avoid_replica(server, at);
        // A slow read may be answered after its segment was freed and its memory used again.
        if !self.holds_lease() || self.replica_offset(server, at).is_none() {
            return Unreadable::ForNow;
        }
        if self.damage.misreads.len() >= REMEMBERED {
            self.damage.misreads.clear();
        }
        let seen = self.damage.misreads.entry(at).or_insert(Misreads { last: server, turns: 0 });
        let has_turned = std::mem::replace(&mut seen.last, server) != server;
        seen.turns = seen.turns.saturating_add(has_turned.into());
        // Another node may have mended the first replica before the second was damaged, so the first
        // has to fail once more.
        let is_last = self.map.segment(at.segment).is_some_and(|row| row.replicas.len() == 1);
        if seen.turns < 2 && !is_last {
            let replicas = self.map.segment(at.segment).map(|row| row.replicas.clone());
            let others = replicas.into_iter().flatten().filter(|it| it.server != server);
            self.need_servers(Place::Segment(at.segment), others);
            return Unreadable::ForNow;
        }
        self.damage.unreported.insert(at.segment, at.born);
        self.report_damage();
        Unreadable::Lost
    }

    /// Whether the slot's record has failed its check, and a server that is down has another replica.
    pub fn awaits_replica(&self, slot: Slot) -> bool {
        let is_down = |it: &Extent| self.map.servers.get(&it.server).is_some_and(|row| !row.up);
        slot.parts().filter_map(|part| self.map.known_record(part, self.map.version)).any(
            |(at, _)| {
                self.damage.misreads.contains_key(&at)
                    && self
                        .map
                        .segment(at.segment)
                        .is_some_and(|row| row.replicas.iter().any(is_down))
            },
        )
    }

    /// Tells the coordinators if a server that is down holds one of these replicas of something damaged.
    /// Whoever waits for that keeps trying, so a report that is lost is made again.
    pub fn need_servers(&mut self, place: Place, replicas: impl Iterator<Item = Extent>) {
        for Extent { server, .. } in replicas {
            if self.map.servers.get(&server).is_some_and(|row| !row.up)
                && !self.map.is_marked(Mark::Needed(server, place))
                && self.damage.needing.proposal_due(self.now)
            {
                self.proposals.push(Proposal::Needed { server, place });
            }
        }
    }

    /// Takes note of damaged replicas of slots, and has the shard's steward go over its tables.
    ///
    /// A swap may have had to pass over such a slot. It must be mended while the other table is there.
    pub fn note_damaged_slots(&mut self, shard: ShardId, slots: u64) {
        if slots == 0 {
            return;
        }
        self.counters.damaged_slots += slots;
        if self.damage.warning.due(self.now, Duration::from_secs(1)) {
            tracing::warn!(%shard, slots, "a table has damaged slots");
        }
        self.damage.doubtful.insert(shard);
        self.damage.unmended.insert(shard);
        self.report_damage();
    }

    /// Has what a lookup could not read compared with its other replica.
    #[cold]
    pub fn look_into(&mut self, Suspects { tables, records }: Suspects) {
        // A lookup fails at a slot that is not yet written, or is known to be lost, as it does at a damaged one.
        let is_news =
            |&id: &ShardId| self.map.is_written(id) && !self.map.is_marked(Mark::LostSlots(id));
        self.damage.doubtful.extend(tables.into_iter().filter(is_news));
        let room = REMEMBERED.saturating_sub(self.damage.checkups.waiting.len());
        self.damage.checkups.waiting.extend(records.into_iter().take(room));
    }

    /// Tells the coordinators of damage, again and again until the map shows it.
    pub fn report_damage(&mut self) {
        let Self { damage: Damage { unreported, doubtful, reporting, .. }, map, .. } = self;
        unreported.retain(|&id, born| {
            map.segment(id).is_some_and(|row| row.born == *born)
                && !map.is_marked(Mark::LostRecords(id))
        });
        doubtful.retain(|&id| !map.is_marked(Mark::Doubtful(id)));
        if !(unreported.is_empty() && doubtful.is_empty()) && reporting.proposal_due(self.now) {
            let lost =
                unreported.iter().map(|(&segment, &born)| Proposal::LostRecords { segment, born });
            self.proposals
                .extend(lost.chain(doubtful.iter().map(|&shard| Proposal::Doubtful { shard })));
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::Moment;
    use hotshard_map::{Change, Segment, SegmentState};

    use super::*;
    use crate::Config;

    const AT: Address = Address { segment: SegmentId(0), born: MapVersion(9), offset: 0 };

    fn context() -> Context {
        let mut ctx = Context::new(Config::for_tests());
        let replicas = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 }).into();
        let row = Segment { born: AT.born, replicas, state: SegmentState::Sealed };
        ctx.map.change(Change::Segment(AT.segment, Some(row)));
        ctx.lease = Moment::NEVER;
        ctx
    }

    /// Whether the record counts as lost after each of these servers has answered with noise.
    fn verdicts(ctx: &mut Context, at: Address, servers: &[u32]) -> Vec<bool> {
        let read = |&id| ctx.check_record(ServerId(id as _), at, Some(&[7; 64]));
        servers.iter().map(read).map(|read| read == Err(Unreadable::Lost)).collect()
    }

    #[test]
    fn a_record_is_lost_once_its_replicas_have_failed_in_turn() {
        let lost = verdicts(&mut context(), AT, &[1, 1, 1, 2, 1, 2]);
        assert_eq!(lost, [false, false, false, false, true, true]);
    }

    #[test]
    fn a_read_that_outlives_its_segment_or_the_lease_is_no_damage() {
        let (mut ctx, older) = (context(), Address { born: MapVersion(3), ..AT });
        assert_eq!(verdicts(&mut ctx, older, &[1, 2, 1, 2]), [false; 4]);
        ctx.lease = Moment::default();
        assert_eq!(verdicts(&mut ctx, AT, &[1, 2, 1, 2]), [false; 4]);
    }
}
