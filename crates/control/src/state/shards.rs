//! Changes to one shard: drafts, reshapes, and the barriers that they need.

use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::{Epoch, Incarnation, MapVersion, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{Extent, Map, Mark, Placement, Shard, Tables};

use super::{Kind, State};
use crate::pool::{Content, Haunts, usable};

/// Whether nodes could read these tables directly.
pub(crate) fn poolable(tables: &Tables, map: &Map) -> bool {
    tables.replicas.first().is_some_and(|primary| map.servers[&primary.server].up)
}

/// The table that a repair can keep, if the shard has one on a usable server and needs another.
pub(crate) fn survivor(tables: &Tables, map: &Map) -> Option<Extent> {
    let mut left = tables.replicas.iter().filter(|replica| usable(&map.servers[&replica.server]));
    left.next().copied().filter(|_| !map.is_whole(&tables.replicas))
}

impl State {
    /// A shard that is short of a replica gets a draft of only that replica, unless it can grow instead.
    pub(super) fn draft(&mut self, from: Incarnation, id: ShardId, epoch: Epoch, buckets: u32) {
        let Some(row) = self.stewarded(from, id, epoch) else { return };
        if row.draft.is_some() || buckets == 0 {
            return;
        }
        let kept = survivor(&row.tables, &self.map);
        let needs_both = kept.is_none() || buckets != row.tables.buckets;
        let both = needs_both.then(|| self.draft_both(from, buckets, row.tables.buckets)).flatten();
        if let Some(draft) = both.or_else(|| self.draft_one(&row.tables, kept?.server)) {
            self.put_draft(id, row, draft);
        }
    }

    fn put_draft(&mut self, id: ShardId, row: Shard, mut draft: Tables) {
        // A draft of one replica must match the table that it joins.
        if draft.replicas.len() == 1 {
            draft.generation = row.tables.generation;
        }
        self.put_shard(id, Shard { draft: Some(draft), ..row });
    }

    fn draft_both(&mut self, steward: Incarnation, buckets: u32, old: u32) -> Option<Tables> {
        /// So many of a steward's shards show where its tables are.
        const SAMPLE: usize = 64;
        let mut haunts = Haunts::default();
        let own = self.map.shards.iter().filter(|row| row.placement.steward == steward);
        own.take(SAMPLE).for_each(|row| haunts.add(row.draft.as_ref().unwrap_or(&row.tables)));
        let (supply, bytes) = (self.supply(), u64::from(buckets) * BUCKET_BYTES);
        // Tables that take less than one of the old ones soon give back what they take.
        let least = if buckets <= old / 2 { (supply.deep / 2).max(1) } else { supply.kept };
        self.leaving(least, bytes, |state| state.new_tables(buckets, &haunts))
    }

    /// Takes room for tables, unless that turns out to cost segments which deletes and cleaning need.
    fn sparing<T>(&mut self, bytes: u64, take: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        self.leaving(self.supply().kept, bytes, take)
    }

    /// The same, down to `kept` free segments. What a table costs depends on the gaps and on the other
    /// servers, so it is tried.
    fn leaving<T>(
        &mut self,
        kept: u64,
        bytes: u64,
        take: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        let free = self.supply().free;
        let most_cost = 2 * (bytes / u64::from(self.map.settings.segment_bytes) + 2);
        if free >= kept + most_cost {
            return take(self);
        }
        let before = self.pool.clone();
        let taken = take(self).filter(|_| self.supply().free >= kept.min(free));
        if taken.is_none() {
            self.pool = before;
        }
        taken
    }

    fn draft_one(&mut self, tables: &Tables, beside: ServerId) -> Option<Tables> {
        let supply = self.supply();
        let least = supply.kept.min(supply.free);
        let replica = self.sparing(tables.bytes(), |state| {
            state.pool.take_second_table(&state.map, tables.bytes(), beside, least)
        })?;
        Some(Tables::new(self.next_version(), tables.buckets, [replica]))
    }

    /// Gives a draft of one replica its other replica, out of the tables that it replaces. The steward has
    /// written each slot to the same place in both.
    fn complete(&self, draft: &mut Tables, old: &mut Tables) {
        let [new] = draft.replicas[..] else { return };
        let others = old.replicas.iter().copied().filter(|replica| replica.server != new.server);
        let kept = others.min_by_key(|Extent { server, .. }| {
            (!usable(&self.map.servers[server]), !self.map.are_apart(*server, new.server))
        });
        let kept = kept.expect("such a draft is dropped when a current table goes");
        old.replicas.retain(|replica| *replica != kept);
        draft.replicas = self.census.order([kept, new], &[Kind::Tables]);
    }

    pub(super) fn move_tables(&mut self, id: ShardId, epoch: Epoch, homes: [ServerId; 2]) {
        let row = self.map.shards[id.index()].clone();
        let (buckets, bytes) = (row.tables.buckets, row.tables.bytes());
        let takes = |server| {
            self.map.servers.get(&server).is_some_and(usable) && self.pool.has_room(server, bytes)
        };
        let free = row.epoch == epoch && row.draft.is_none();
        let take =
            |state: &mut Self| Some(homes.map(|server| state.pool.take_table(server, bytes)));
        if free
            && self.may_propose(row.placement.steward)
            && homes.into_iter().all(takes)
            && self.map.has_pair(homes.into_iter())
            && let Some(replicas) = self.sparing(bytes, take)
        {
            let draft = Tables::new(self.next_version(), buckets, replicas);
            self.put_draft(id, row, draft);
        }
    }

    pub(super) fn reshape(
        &mut self,
        from: Incarnation,
        (id, epoch, start): (ShardId, Epoch, u64),
        wanted: Placement,
        adopt: Option<MapVersion>,
    ) {
        let Some(mut row) = self.stewarded(from, id, epoch) else { return };
        if let Some(mut unused) = row.draft.take() {
            if Some(unused.born) == adopt {
                if row.tables.are_lost() {
                    self.note_forfeit();
                }
                if unused.replicas.len() == 2 {
                    self.set_mark(Mark::Unwritten(id), false);
                }
                self.complete(&mut unused, &mut row.tables);
                std::mem::swap(&mut row.tables, &mut unused);
            }
            self.retire_tables(&unused);
        }
        let stay = |owned| Placement { steward: from, owned };
        let choices = [wanted, row.placement, stay(false)];
        let possible = choices.into_iter().find(|each| self.can_place(id, &row.tables, *each));
        row.placement = possible.unwrap_or(stay(true));
        (row.epoch, row.start) = (epoch.next(), row.start.max(start));
        if row.placement.steward != from {
            row.handed_over = self.hand_over(id, from);
            self.tally.moves += 1;
            self.effects.moved.push(id);
        }
        self.replace_shard(id, row);
    }

    fn can_place(&self, id: ShardId, tables: &Tables, placement: Placement) -> bool {
        let old = &self.map.shards[id.index()];
        let stays = old.placement.steward == placement.steward;
        let member = self.map.members.get(&placement.steward);
        let Some(member) = member.filter(|member| stays || member.takes_shards()) else {
            return false;
        };
        // A bequest is true only for the steward that it was made to.
        if !stays && self.map.bequest(id).is_some() {
            return false;
        }
        let giver = self.map.members.get(&old.placement.steward);
        let could_stay = giver.is_some_and(|giver| giver.takes_shards());
        if !stays && could_stay && !self.map.can_load(tables) {
            return false;
        }
        if !placement.owned {
            return poolable(tables, &self.map);
        }
        let freed = if stays && old.placement.owned { old.tables.index_bytes() } else { 0 };
        let index_bytes =
            self.holding(placement.steward).index_bytes - freed + tables.index_bytes();
        // A shard with no table left has nothing to load.
        index_bytes <= member.applicant.index_budget || tables.replicas.is_empty()
    }

    /// Puts in a shard's new row, with a barrier if readers by the old one could miss a write.
    pub(super) fn replace_shard(&mut self, id: ShardId, mut row: Shard) {
        let old = &self.map.shards[id.index()];
        let loses_table = old.tables.born != row.tables.born
            || old.tables.replicas.iter().any(|table| !row.tables.replicas.contains(table));
        let has_heir =
            old.placement.steward != row.placement.steward && upheld(Rule::HeirAfterFloor);
        if loses_table || has_heir {
            row.retabled = self.barrier();
            self.map.globals.last_retabling = row.retabled;
        }
        row.tables.stale.iter_mut().for_each(|stale| stale.writers.add(row.placement.steward));
        self.put_shard(id, row);
    }

    /// Changes the row of each shard that is `wanted`.
    pub(super) fn edit_shards(
        &mut self,
        wanted: impl Fn(&Shard) -> bool,
        edit: impl Fn(&mut Self, &mut Shard),
    ) {
        let hit = self.map.all_shards().filter(|(_, row)| wanted(row));
        for id in hit.map(|(id, _)| id).collect::<Vec<ShardId>>() {
            let mut row = self.map.shards[id.index()].clone();
            edit(self, &mut row);
            if row != self.map.shards[id.index()] {
                self.replace_shard(id, row);
            }
        }
    }

    fn new_tables(&mut self, buckets: u32, haunts: &Haunts) -> Option<Tables> {
        let pair = self.pool.take_tables(&self.map, u64::from(buckets) * BUCKET_BYTES, haunts)?;
        Some(self.tables_on(pair, buckets))
    }

    pub(super) fn tables_on(&self, pair: [Extent; 2], buckets: u32) -> Tables {
        let replicas = self.census.order(pair, &[Kind::Tables, Kind::Draft]);
        Tables::new(self.next_version(), buckets, replicas)
    }

    pub(super) fn retire_tables(&mut self, tables: &Tables) {
        let version = self.barrier();
        for replica in tables.all_replicas() {
            self.pool.retire(replica, Content::Table { bytes: tables.bytes() }, version, &self.map);
        }
    }

    pub(super) fn stewarded(&self, by: Incarnation, id: ShardId, epoch: Epoch) -> Option<Shard> {
        let row = self.map.shards.get(id.index())?;
        (row.placement.steward == by && row.epoch == epoch).then(|| row.clone())
    }
}
