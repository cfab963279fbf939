//! Begins and ends [bequests](Bequest). The map has one only while it is true to its shard.

use hotshard_format::ids::{Epoch, Incarnation, ShardId};
use hotshard_map::{Bequest, BequestKind, Mark, Placement};

use super::State;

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
            self.set_mark(Mark::Bequeathed(id, Bequest { giver, kind }), true);
        }
    }

    pub(super) fn offer(&mut self, giver: Incarnation, id: ShardId, epoch: Epoch) {
        let row = self.map.shards.get(id.index()).filter(|row| row.epoch == epoch);
        let Some(row) = row.filter(|_| self.map.bequest(id).is_none()) else { return };
        // The heir may have told this round that nothing points at its victims.
        if let Some(round) = self.map.globals.round.filter(|_| row.tables.are_lost()) {
            self.abandon_round(round);
        }
        self.set_mark(Mark::Bequeathed(id, Bequest { giver, kind: BequestKind::Late }), true);
    }

    pub(super) fn waive(&mut self, from: Incarnation, id: ShardId, epoch: Epoch) {
        if let Some(row) = self.map.shards.get(id.index()).filter(|row| row.epoch == epoch) {
            let steward = row.placement.steward;
            self.end_bequest(id, |bequest| [steward, bequest.giver].contains(&from));
        }
    }

    pub(super) fn giver_gone(&mut self, giver: Incarnation) {
        for id in Vec::from_iter(self.map.bequests_of(giver)) {
            self.end_bequest(id, |_| true);
        }
    }

    /// Nobody knows any more which buckets that steward has changed.
    pub(super) fn heir_gone(&mut self, id: ShardId) {
        self.end_bequest(id, |bequest| bequest.kind != BequestKind::Sole);
    }

    fn end_bequest(&mut self, id: ShardId, ends: impl Fn(&Bequest) -> bool) {
        if let Some(bequest) = self.map.bequest(id).filter(ends) {
            self.set_mark(Mark::Bequeathed(id, bequest), false);
        }
    }
}
