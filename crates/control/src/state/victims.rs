//! The queue of victims, and which stewards have yet to empty each.
//!
//! Every steward *owes* a victim from when it is queued until it says that none of its shards points there. A shard
//! that moves takes the debt along. A victim that nobody owes is freed, whatever is queued before it.

use std::collections::BTreeMap;

use hotshard_format::editable;
use hotshard_format::ids::{Incarnation, MapVersion, SegmentId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{Change, SegmentState, Shard};
use serde::{Deserialize, Serialize};

use super::{Homes, State};

/// What one steward has yet to say of one victim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Debt {
    /// Its shards that had come by this version are clean.
    clean_until: Option<MapVersion>,
    /// The debt ends when that reaches this one.
    since: MapVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Victim {
    pub queued: MapVersion,
    /// The most that had to be moved when it was queued.
    pub live_bytes: u32,
    debts: BTreeMap<Incarnation, Debt>,
}

editable!(Debt { whole: clean_until, since; in_parts:; });
editable!(Victim { whole: queued, live_bytes; in_parts: debts; });

impl Victim {
    pub fn debtors(&self) -> impl ExactSizeIterator<Item = Incarnation> {
        self.debts.keys().copied()
    }

    pub fn is_owed_by(&self, steward: Incarnation) -> bool {
        self.debts.contains_key(&steward)
    }

    /// Whether it is news that the steward's shards in the map `as_of` are clean.
    pub fn awaits(&self, steward: Incarnation, as_of: MapVersion) -> bool {
        self.queued <= as_of
            && self.debts.get(&steward).is_some_and(|debt| debt.clean_until < Some(as_of))
    }
}

/// What the step in hand has done to the debts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Dealings {
    /// By giver and heir: the newest shard that has taken debts along. A recovery deals thousands of shards
    /// to a few heirs, and older ones would add nothing.
    passed_on: BTreeMap<(Incarnation, Incarnation), MapVersion>,
    /// The victims that may have lost their last debtor.
    paid: Vec<SegmentId>,
}

impl State {
    pub(super) fn queue_victims(
        &mut self,
        ordinal: u64,
        wanted: &[(SegmentId, MapVersion, u32)],
        lasts_millis: u32,
    ) {
        if !self.formed() || ordinal != self.tally.batches {
            return;
        }
        self.tally.batches += 1;
        self.map.globals.cleaning.lasts_millis = lasts_millis;
        for &(id, born, live_bytes) in wanted {
            if self.segment_is(id, born, SegmentState::Sealed) {
                self.queue_victim(id, SegmentState::Victim, live_bytes);
            }
        }
    }

    /// Even a steward whose shards have no table left owes it, because it may have their index in memory.
    fn queue_victim(&mut self, id: SegmentId, state: SegmentState, live_bytes: u32) {
        let queued = self.next_version();
        let debt = Debt { clean_until: None, since: queued };
        let debts = self.holdings().map(|(steward, _)| (steward, debt)).collect();
        self.victims.insert(id, Victim { queued, live_bytes, debts });
        self.set_segment_state(id, state);
        self.map.globals.cleaning.queued = queued;
    }

    /// Queues the lost segments and these damaged ones, in place of all other victims.
    pub(super) fn forfeit(&mut self, ordinal: u64, damaged: &[(SegmentId, MapVersion)]) {
        if !self.formed() || ordinal != self.tally.batches {
            return;
        }
        self.tally.batches += 1;
        self.withdraw_victims();
        let doomed = self.map.all_segments().filter(|(id, row)| {
            row.state == SegmentState::Sealed
                && (row.replicas.is_empty() || damaged.contains(&(*id, row.born)))
        });
        for id in Vec::from_iter(doomed.map(|(id, _)| id)) {
            self.queue_victim(id, SegmentState::Forfeit, 0);
        }
        if !damaged.is_empty() {
            self.note_accepted_damage();
        }
        self.note_forfeit();
    }

    /// Tells dumps, and whatever else spans this version, that keys may have vanished.
    pub(super) fn note_forfeit(&mut self) {
        self.change(Change::LastForfeit(self.next_version()));
        self.note_accepted_loss();
    }

    /// Whether stewards may be deleting what they cannot read.
    pub(crate) fn is_forfeiting(&self) -> bool {
        let mut rows = self.victims.keys().filter_map(|id| self.map.segment(*id));
        rows.any(|row| row.state == SegmentState::Forfeit)
    }

    pub(super) fn cleaned(&mut self, from: Incarnation, as_of: MapVersion, victims: &[SegmentId]) {
        for id in victims {
            let victim = self.victims.get_mut(id).filter(|it| it.awaits(from, as_of));
            let Some(debts) = victim.map(|victim| &mut victim.debts) else { continue };
            if as_of >= debts[&from].since || !upheld(Rule::CleanedAsOfMap) {
                debts.remove(&from);
                self.effects.dealings.paid.push(*id);
            } else {
                debts.entry(from).and_modify(|debt| debt.clean_until = Some(as_of));
            }
        }
    }

    /// A shard with this `old` row goes to an heir, and its giver's holding has been counted down.
    pub(super) fn pass_debts_on(&mut self, old: (Incarnation, MapVersion), heir: Incarnation) {
        let (giver, came) = old;
        let (last, since) = (self.map.version, self.next_version());
        let is_gone = self.holding(giver).shards() == 0;
        let Dealings { passed_on, paid } = &mut self.effects.dealings;
        if passed_on.get(&(giver, heir)) < Some(&came) && upheld(Rule::HeirOwesVictims) {
            passed_on.insert((giver, heir), came);
            for Victim { debts, .. } in self.victims.values_mut() {
                if debts.get(&giver).is_some_and(|debt| debt.clean_until < Some(came)) {
                    debts.entry(heir).or_insert(Debt { clean_until: Some(last), since }).since =
                        since;
                }
            }
        }
        if is_gone {
            for (id, victim) in self.victims.iter_mut() {
                paid.extend(victim.debts.remove(&giver).map(|_| *id));
            }
        }
    }

    /// Ends a step, and retires the victims that no index can point at any more.
    pub(super) fn free_victims(&mut self) {
        let mut was_forfeit = false;
        for id in std::mem::take(&mut self.effects.dealings).paid {
            if self.victims.get(&id).is_some_and(|victim| victim.debts.is_empty()) {
                self.victims.remove(&id);
                let row = self.map.segment(id).expect("a victim is mapped");
                was_forfeit |= row.state == SegmentState::Forfeit;
                self.tally.segments_cleaned += 1;
                self.tally.segments_repaired +=
                    u64::from(Homes::of(&row.replicas).short(&self.map));
                self.retire_segment(id);
            }
        }
        if was_forfeit {
            self.note_forfeit();
        }
    }

    pub(super) fn spare(&mut self, as_of: MapVersion, id: SegmentId) {
        let is_victim = self.map.segment(id).is_some_and(|row| row.state == SegmentState::Victim);
        if is_victim && self.victims[&id].queued <= as_of {
            self.victims.remove(&id);
            self.seal(id);
        }
    }

    /// Empties the queue, and frees nothing.
    pub(super) fn withdraw_victims(&mut self) {
        if self.is_forfeiting() {
            self.note_forfeit();
        }
        // Sealing them anew voids the surveys for them, which are from before any was emptied.
        for id in std::mem::take(&mut *self.victims).into_keys() {
            self.map.globals.cleaning.withdrawn = self.next_version();
            self.seal(id);
        }
    }

    pub(super) fn begin_survey(&mut self, is_exact: bool) {
        let (name, cleaning) = (self.next_version(), &mut self.map.globals.cleaning);
        if cleaning.survey.is_none() {
            (cleaning.survey, cleaning.is_exact) = (Some(name), is_exact);
        }
    }

    pub(super) fn end_survey(&mut self, name: MapVersion, is_finished: bool) {
        let ended = self.map.globals.cleaning.survey.take_if(|it| *it == name);
        self.tally.surveys += u64::from(ended.is_some() && is_finished);
    }
}

/// A shard's steward, and a version by which the shard had come there.
pub(super) fn tenancy(row: &Shard) -> (Incarnation, MapVersion) {
    (row.placement.steward, row.retabled)
}
