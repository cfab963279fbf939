//! The map's side of time: how ids age, which may have been lost, and what has expired for all.

use hotshard_format::ids::{MapVersion, ShardId};
use hotshard_format::time::{UnixMillis, Uptime};
use hotshard_map::{Ageing, Change, Passed};

use super::State;

impl State {
    fn edit_ageing(&mut self, edit: impl FnOnce(&mut Ageing)) {
        let mut ageing = self.map.ageing;
        edit(&mut ageing);
        if ageing != self.map.ageing && !self.before_format(3) {
            self.change(Change::Ageing(ageing));
        }
    }

    pub(super) fn count(&mut self, ended: Uptime) {
        self.edit_ageing(|it| it.uptime.0 += u32::from(it.uptime == ended));
    }

    pub(super) fn pass(&mut self, time: UnixMillis) {
        let Passed { time: before, raised, .. } = self.map.passed;
        if time > before && raised <= self.map.globals.settled {
            let raised = self.barrier();
            self.change(Change::Passed(Passed { time, raised, before }));
        }
    }

    /// The time is forgotten once no key depends on it, so a wrong one does not outlive its clock's correction.
    pub(super) fn reaped(&mut self, raised: MapVersion, mut shards: Vec<ShardId>) {
        let (all, map) = (self.map.shards.len(), &self.map);
        shards.retain(|id| id.index() < all && !map.reaped.contains(id));
        if raised != map.passed.raised || shards.is_empty() {
            return;
        }
        self.change(Change::Reaped(shards));
        if self.map.reaped.len() == all {
            self.change(Change::Passed(Passed::default()));
        }
    }

    pub(super) fn note_loss(&mut self) {
        self.forget_restored();
        self.edit_ageing(|it| it.last_loss = Some(it.uptime));
    }

    /// A loss that an older release saw counts from when the uptime began.
    pub(super) fn note_accepted_loss(&mut self) {
        self.forget_restored();
        self.edit_ageing(|it| it.accepted_loss = Some(*it.last_loss.get_or_insert_default()));
    }

    /// Nobody knows when damage was done, so it may have hit the newest ids.
    pub(super) fn note_accepted_damage(&mut self) {
        self.note_loss();
        self.note_accepted_loss();
    }
}
