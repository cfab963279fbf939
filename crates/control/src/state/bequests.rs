//! Begins and ends [bequests](Bequest). The map has one only while it is true to its shard.
//! The same goes for the [stranded](Stranded) indexes of evicted nodes, which may become bequests.

use std::collections::BTreeSet;

use hotshard_format::ids::{Epoch, Incarnation, ShardId};
use hotshard_map::{Bequest, BequestKind, Mark, Placement, Shard, Stranded};

use super::{Homes, State};

impl State {
    pub(super) fn bequeath(
        &mut self,
        giver: Incarnation,
        (id, epoch, start): (ShardId, Epoch, u64),
        to: Placement,
        sees_table: bool,
    ) {
        if self.stewarded(giver, id, epoch).is_none() {
            return;
        }
        self.reshape(giver, (id, epoch, start), to, None);
        let row = &self.map.shards[id.index()];
        if row.placement.steward != giver {
            let has_table = sees_table && self.map.can_load(&row.tables);
            let kind = if has_table { BequestKind::Spare } else { BequestKind::Sole };
            self.begin_bequest(id, Bequest { giver, kind });
        }
    }

    pub(super) fn offer(&mut self, giver: Incarnation, id: ShardId, epoch: Epoch) {
        let row = self.map.shards.get(id.index()).filter(|row| row.epoch == epoch);
        let Some(row) = row.filter(|_| self.map.bequest(id).is_none()) else { return };
        let is_unchanged = self.map.stranded(id).is_some_and(|it| it.unchanged_since.is_some());
        let is_sole = is_unchanged && row.tables.are_lost();
        let kind = if is_sole { BequestKind::Sole } else { BequestKind::Late };
        // The heir may have said that nothing points at the victims.
        if row.tables.are_lost() {
            self.withdraw_victims();
        }
        self.begin_bequest(id, Bequest { giver, kind });
    }

    fn begin_bequest(&mut self, id: ShardId, bequest: Bequest) {
        self.end_stranded(id);
        self.former_holders.remove(&id);
        self.set_mark(Mark::Bequeathed(id, bequest), true);
    }

    pub(super) fn waive(&mut self, from: Incarnation, id: ShardId, epoch: Epoch) {
        if let Some(row) = self.map.shards.get(id.index()).filter(|row| row.epoch == epoch) {
            let steward = row.placement.steward;
            self.end_bequest(id, |bequest| [steward, bequest.giver].contains(&from));
            self.end_stranded(id);
        }
    }

    pub(super) fn giver_gone(&mut self, giver: Incarnation) {
        let own = self.map.bequests().filter(|(_, bequest)| bequest.giver == giver);
        for (id, bequest) in Vec::from_iter(own) {
            self.end_bequest(id, |_| true);
            let row = self.map.shards[id.index()].clone();
            self.strand(id, &row, giver, bequest.kind == BequestKind::Sole);
        }
    }

    /// An evicted steward's shard gets this `row`. Nobody else knows which buckets that steward has changed.
    pub(super) fn steward_gone(&mut self, id: ShardId, old: Placement, row: &Shard) {
        self.end_bequest(id, |bequest| bequest.kind != BequestKind::Sole);
        if self.map.stranded(id).is_some_and(|it| it.unchanged_since.is_none()) {
            self.end_stranded(id);
        }
        if old.owned && self.map.bequest(id).is_none() && self.map.stranded(id).is_none() {
            self.strand(id, row, old.steward, true);
        }
    }

    fn strand(&mut self, id: ShardId, row: &Shard, holder: Incarnation, is_unchanged: bool) {
        if self.map.can_load(&row.tables) {
            self.former_holders.insert(id, (holder, row.epoch));
        } else {
            let unchanged_since = is_unchanged.then_some(row.epoch);
            self.set_mark(Mark::Stranded(id, Stranded { holder, unchanged_since }), true);
        }
    }

    /// The evicted lives that have an index which is needed, or would be if its tables were lost now.
    pub(crate) fn index_holders(&self) -> BTreeSet<Incarnation> {
        let mut holders = self.map.index_holders();
        holders.extend(self.former_holders.values().map(|(holder, _)| *holder));
        holders
    }

    /// Those of them whose index is needed, or would be after the loss of one more server.
    pub(crate) fn holders_at_stake(&self) -> BTreeSet<Incarnation> {
        let map = &self.map;
        let is_short = |id: &ShardId| Homes::of(&map.shards[id.index()].tables.replicas).short(map);
        let former = self.former_holders.iter().filter(|(id, _)| is_short(id));
        former.map(|(_, (holder, _))| *holder).chain(map.index_holders()).collect()
    }

    /// The tables may be lost before the heir has loaded them, however long that takes.
    fn strand_former_holders(&mut self) {
        let map = &self.map;
        self.former_holders.retain(|id, (_, epoch)| map.shards[id.index()].epoch == *epoch);
        let lost = self
            .former_holders
            .extract_if(.., |id, _| !map.can_load(&map.shards[id.index()].tables));
        for (id, (holder, _)) in Vec::from_iter(lost) {
            self.set_mark(Mark::Stranded(id, Stranded { holder, unchanged_since: None }), true);
        }
    }

    /// Nobody waits for an index that the tables can give again.
    pub(super) fn review_stranded(&mut self) {
        self.strand_former_holders();
        for (id, _) in Vec::from_iter(self.map.stranded_indexes()) {
            if self.map.can_load(&self.map.shards[id.index()].tables) {
                self.end_stranded(id);
            }
        }
        let holders = self.index_holders();
        self.awaited.retain(|id, _| holders.contains(id));
    }

    pub(super) fn node_gone(&mut self, holder: Incarnation) {
        self.former_holders.retain(|_, (former, _)| *former != holder);
        let own = self.map.stranded_indexes().filter(|(_, it)| it.holder == holder);
        Vec::from_iter(own).into_iter().for_each(|(id, _)| self.end_stranded(id));
    }

    fn end_stranded(&mut self, id: ShardId) {
        if let Some(stranded) = self.map.stranded(id) {
            self.set_mark(Mark::Stranded(id, stranded), false);
        }
    }

    fn end_bequest(&mut self, id: ShardId, ends: impl Fn(&Bequest) -> bool) {
        if let Some(bequest) = self.map.bequest(id).filter(ends) {
            self.set_mark(Mark::Bequeathed(id, bequest), false);
        }
    }
}
