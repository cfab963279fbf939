//! The map's side of time: how ids age, which may have been lost, and what has expired for all.

use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{UnixMillis, Uptime};
use hotshard_map::{Ageing, Change, Passed};

use super::State;

impl State {
    fn edit_ageing(&mut self, edit: impl FnOnce(&mut Ageing)) {
        let mut ageing = self.map.ageing;
        edit(&mut ageing);
        if ageing != self.map.ageing {
            self.change(Change::Ageing(ageing));
        }
    }

    pub(super) fn count(&mut self, ended: Uptime) {
        self.edit_ageing(|it| it.uptime.0 += u32::from(it.uptime == ended));
    }

    pub(super) fn pass(&mut self, time: UnixMillis) {
        let old = self.map.passed;
        if time > old.time && old.raised <= self.map.globals.settled {
            let raised = self.barrier();
            self.change(Change::Passed(Passed { time, raised, before: old.time, ..old }));
            self.judging = self.holdings.keys().copied().collect();
        }
    }

    pub(super) fn judged(&mut self, steward: Incarnation, raised: MapVersion) {
        if raised == self.map.passed.raised {
            self.judging.remove(&steward);
        }
    }

    /// A giver has published all that it logged. An evicted steward keeps its shards until its tail is replayed.
    pub(super) fn finalize_passed(&mut self) {
        let passed = self.map.passed;
        self.judging
            .retain(|id| self.holdings.contains_key(id) && upheld(Rule::FinalWhenPublished));
        if !passed.is_final()
            && passed.raised <= self.map.globals.settled
            && self.judging.is_empty()
        {
            self.change(Change::Passed(Passed { final_time: passed.time, ..passed }));
        }
    }

    /// The time is forgotten once no key depends on it, so a wrong one does not outlive its clock's correction.
    pub(super) fn reaped(&mut self, raised: MapVersion, mut shards: Vec<ShardId>) {
        let (all, map) = (self.map.shards.len(), &self.map);
        shards.retain(|id| id.index() < all && !map.reaped.contains(id));
        if raised != map.passed.raised || map.passed.is_none() || shards.is_empty() {
            return;
        }
        self.change(Change::Reaped(shards));
        if self.map.reaped.len() == all {
            let (raised, before) = (self.barrier(), self.map.passed.time);
            self.change(Change::Passed(Passed {
                raised,
                before,
                forgotten: raised,
                ..Passed::default()
            }));
            self.judging.clear();
        }
    }

    pub(super) fn note_loss(&mut self) {
        self.forget_restored();
        self.edit_ageing(|it| it.last_loss = Some(it.uptime));
    }

    /// A loss that an older release saw counts from when the uptime began. With a ledger it counts from
    /// now, since a restore gives ids back for a whole span, however long the outage was.
    pub(super) fn note_accepted_loss(&mut self) {
        if !self.map.feed.ledgers.is_empty() {
            self.note_loss();
        }
        self.forget_restored();
        self.await_restore();
        self.edit_ageing(|it| it.accepted_loss = Some(*it.last_loss.get_or_insert_default()));
    }

    /// Nobody knows when damage was done, so it may have hit the newest ids.
    pub(super) fn note_accepted_damage(&mut self) {
        self.note_loss();
        self.note_accepted_loss();
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::{Incarnation, LedgerId};
    use hotshard_map::FeedProposal;

    use super::*;
    use crate::state::tests::with_servers;

    #[test]
    fn with_a_ledger_lost_keys_refuse_ids_from_the_acceptance_on() {
        let mut state = with_servers(3);
        state.note_loss();
        (0..500).for_each(|second| state.count(Uptime(second)));
        state.note_forfeit();
        assert_eq!(state.map.ageing.accepted_loss, Some(Uptime(0)));
        let (id, former, prefixes) = (LedgerId(1), LedgerId(0), vec![Vec::new()]);
        state.feed_proposal(Incarnation(1), FeedProposal::Follow { id, former, prefixes });
        state.note_forfeit();
        assert_eq!(state.map.ageing.accepted_loss, Some(Uptime(500)));
        assert!(state.map.has_accepted_losses());
    }
}
