//! Stale tables: those whose servers were away while their shards went on.
//!
//! Stewards log what such a table misses, and that part of the log is kept from the cleaner. So the
//! table and the log together stay a whole second replica, until it has caught up or is replaced.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hotshard_format::ids::{Epoch, Incarnation, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{SegmentState, Stale, Tables, Writers};
use serde::{Deserialize, Serialize};

use super::State;

/// The part of the log that stale tables may need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Keeping {
    /// How many tables have been stale since each version.
    tables: BTreeMap<MapVersion, u32>,
    /// The kept segments, in the order of their sealing.
    segments: VecDeque<SegmentId>,
}

hotshard_format::editable!(Keeping { whole: tables; in_parts: segments; });

impl Keeping {
    /// Counts one shard's change from `old` stale tables to `new` ones.
    pub fn replace(&mut self, old: &[Stale], new: &[Stale]) {
        new.iter().for_each(|stale| *self.tables.entry(stale.since).or_default() += 1);
        for stale in old {
            let count = self.tables.get_mut(&stale.since).expect("the table was counted");
            *count -= 1;
            if *count == 0 {
                self.tables.remove(&stale.since);
            }
        }
    }

    /// The state that a segment takes when it is sealed.
    pub fn sealed(&mut self, id: SegmentId, was: SegmentState) -> SegmentState {
        match was.writer().filter(|_| !self.tables.is_empty() && upheld(Rule::KeepLog)) {
            Some(writer) => {
                self.segments.push_back(id);
                SegmentState::Kept(writer)
            }
            None => SegmentState::Sealed,
        }
    }
}

impl State {
    /// A server has gone down. Its tables turn stale, but for those that are a shard's only one:
    /// changes wait for such a table, so it is whole as soon as it is back.
    pub(super) fn leave_tables_behind(&mut self, server: ServerId) {
        let version = self.next_version();
        self.edit_shards(
            |row| row.tables.all_replicas().any(|replica| replica.server == server),
            |_, row| {
                let tables = &mut row.tables;
                if let Some(stale) = tables.stale.iter_mut().find(|it| it.replica.server == server)
                {
                    stale.left = version;
                } else if tables.all_replicas().count() > 1 {
                    let replica = row.unmap_table(server).expect("a table is current or stale");
                    let (epoch, writers) = (row.epoch, Writers::only(row.placement.steward));
                    let stale = Stale { replica, since: version, epoch, left: version, writers };
                    row.tables.stale.push(stale);
                }
            },
        );
        if !upheld(Rule::KeepStale) {
            self.drop_stale(|_| true);
        }
    }

    pub(super) fn caught_up(
        &mut self,
        from: Incarnation,
        id: ShardId,
        epoch: Epoch,
        (server, left): (ServerId, MapVersion),
    ) {
        let Some(mut row) = self.stewarded(from, id, epoch) else { return };
        let named = |stale: &Stale| (stale.replica.server, stale.left) == (server, left);
        if let Some(at) = row.tables.stale.iter().position(named)
            && self.map.servers[&server].up
        {
            let stale = row.tables.stale.remove(at);
            row.tables.replicas.push(stale.replica);
            self.replace_shard(id, row);
        }
    }

    pub(super) fn log_damaged(
        &mut self,
        from: Incarnation,
        id: ShardId,
        epoch: Epoch,
        server: ServerId,
    ) {
        let row = self.stewarded(from, id, epoch);
        if let Some(doomed) = row.and_then(|row| Some(row.tables.stale_on(server)?.replica)) {
            self.drop_stale(|stale| stale.replica == doomed);
        }
    }

    /// Drops stale tables that are gone, or whose log is.
    pub(super) fn drop_stale(&mut self, doomed: impl Fn(&Stale) -> bool) {
        self.edit_shards(
            |row| row.tables.stale.iter().any(&doomed),
            |state, row| {
                let stale = row.tables.stale.extract_if(.., |stale| doomed(stale)).collect();
                let Tables { born, buckets, .. } = row.tables;
                state.retire_tables(&Tables { stale, ..Tables::new(born, buckets, []) });
            },
        );
    }

    pub(crate) fn kept_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.keeping.segments.iter().copied()
    }

    /// The kept segments of nodes that have not stewarded a table since it fell behind.
    pub(crate) fn kept_in_vain(&self) -> BTreeSet<SegmentId> {
        let stale = Vec::from_iter(self.map.shards.iter().flat_map(|row| &row.tables.stale));
        let in_vain = |id: &SegmentId| {
            let writer = self.map.segment(*id).and_then(|row| row.state.writer());
            writer.is_some_and(|writer| stale.iter().all(|table| !table.writers.include(writer)))
        };
        self.keeping.segments.iter().copied().filter(in_vain).collect()
    }

    pub(super) fn unkeep(&mut self) {
        let released = self.kept_in_vain();
        self.keeping.segments.retain(|id| !released.contains(id));
        released.into_iter().for_each(|id| self.set_segment_state(id, SegmentState::Sealed));
    }

    /// Hands the cleaner the segments that were sealed before every stale table fell behind.
    pub(super) fn release_kept(&mut self) {
        let oldest = self.keeping.tables.first_key_value().map(|(since, _)| *since);
        while let Some(id) = (self.keeping.segments)
            .pop_front_if(|id| oldest.is_none_or(|since| self.sealed_at[id.index()] < since))
        {
            self.set_segment_state(id, SegmentState::Sealed);
        }
    }
}
