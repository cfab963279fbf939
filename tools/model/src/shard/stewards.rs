//! The two nodes that may steward the shard. Each acts by its own map, however old.

use super::coordinators::{Map, Segment};
use super::{Event, Rule, Set, Shard, Slot, State, Version, each, only_if};

/// The table that a rebuild writes.
const NEW_TABLE: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Steward {
    pub map: Version,
    /// The last published slot, once it is loaded.
    pub index: Option<Slot>,
    pub unpublished: Option<Slot>,
    /// That of its last committed batch.
    pub number: u8,
    pub is_fenced: bool,
    /// It has proposed a reshape, and has not seen the next epoch.
    is_frozen: bool,
    /// The stale table that it has said to be caught up.
    held: Set,
}

impl Steward {
    /// The highest that it can have posted. An older one settles less.
    pub fn watermark(self) -> u8 {
        self.unpublished.map_or(self.number, |slot| slot.number - 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StewardStep {
    Follow,
    Load(usize),
    Commit,
    OtherWork,
    Swap(usize),
    Publish,
    Move,
    Rebuild(usize),
    CatchUp,
}

impl StewardStep {
    pub fn all() -> impl Iterator<Item = Self> {
        use StewardStep::*;
        let tables = (0..3).flat_map(|table| [Load(table), Swap(table), Rebuild(table)]);
        tables.chain([Follow, Commit, OtherWork, Publish, Move, CatchUp])
    }
}

impl Shard {
    pub(super) fn steward_step(
        &self,
        state: &mut State,
        who: usize,
        step: StewardStep,
    ) -> Option<()> {
        let mut me = state.stewards[who];
        let map = state.map(me.map);
        match step {
            StewardStep::Follow => follow(state, who, &mut me)?,
            StewardStep::OtherWork => {
                self.happen(state, Event::OtherWork)?;
                only_if(!me.is_fenced && me.unpublished.is_none())?;
                me.number += self.writes;
            }
            _ if map.steward != who => return None,
            StewardStep::Load(table) => {
                only_if(me.index.is_none() && map.current >> table & 1 == 1)?;
                self.meets(Rule::ProveLoads, !me.is_fenced)?;
                me.index = Some(state.tables[table]);
            }
            StewardStep::Commit => {
                self.may_change(state, who)?;
                only_if(!me.is_fenced && state.committed < self.writes)?;
                let start = if self.upholds(Rule::NumberAboveStart) { map.start } else { 0 };
                (state.committed, me.number) = (state.committed + 1, me.number.max(start) + 1);
                let is_in_reused = matches!(map.segment, Segment::Reused(_));
                me.unpublished =
                    Some(Slot { value: state.committed, number: me.number, is_in_reused });
            }
            StewardStep::Swap(table) => {
                only_if((map.current | map.stale) >> table & 1 == 1)?;
                state.swap(table, me.unpublished?);
            }
            StewardStep::Publish => {
                let slot = me.unpublished.take()?;
                let has_it = |table: usize| state.all_have(1 << table, slot);
                only_if(each(map.current).any(has_it))?;
                self.meets(Rule::WriteThrough, state.all_have(map.current, slot))?;
                self.meets(Rule::HoldAfterCatchUp, state.all_have(me.held, slot))?;
                self.meets(Rule::PublishAfterFloor, map.retabled <= state.floor)?;
                me.index = Some(slot);
                state.tell(slot.value, 0);
            }
            StewardStep::Move | StewardStep::Rebuild(_) => {
                self.may_change(state, who)?;
                self.reshape(state, who, step)?;
                me.is_frozen = true;
            }
            StewardStep::CatchUp => {
                self.happen(state, Event::CatchUp)?;
                let (table, newest) = (each(map.stale).next()?, proposable(state, who)?);
                state.swap(table, me.index?);
                me.held = map.stale;
                state.maps.push(Map { current: newest.current | map.stale, stale: 0, ..newest });
            }
        }
        state.stewards[who] = me;
        Some(())
    }

    /// Whether it may log a change, or propose a reshape.
    fn may_change(&self, state: &State, who: usize) -> Option<()> {
        let (me, other) = (state.stewards[who], state.stewards[1 - who]);
        let map = state.map(me.map);
        only_if(me.index.is_some() && me.unpublished.is_none() && !me.is_frozen)?;
        self.meets(Rule::HeirAfterFloor, map.handed_over <= state.floor)?;
        self.meets(Rule::GiverLetsGo, other.is_fenced || other.map >= map.handed_over)
    }

    fn reshape(&self, state: &mut State, who: usize, step: StewardStep) -> Option<()> {
        let (me, next) = (state.stewards[who], state.version() + 1);
        let mut map = proposable(state, who)?;
        (map.epoch, map.start, map.retabled) = (map.epoch + 1, map.start.max(me.number), next);
        if let StewardStep::Rebuild(old) = step {
            self.happen(state, Event::Rebuild)?;
            only_if((map.current | map.stale) >> old & 1 == 1)?;
            state.tables[NEW_TABLE] = me.index?;
            map.current = map.current & !(1 << old) | 1 << NEW_TABLE;
            (map.stale, map.retired) = (map.stale & !(1 << old), Some((old, next)));
        } else {
            self.happen(state, Event::Move)?;
            only_if(map.evicted_steward.is_none())?;
            (map.steward, map.handed_over) = (1 - who, next);
        }
        state.maps.push(map);
        Some(())
    }
}

/// The newest map, if this steward is a member in it and has its epoch.
fn proposable(state: &State, who: usize) -> Option<Map> {
    let (own, newest) = (state.map(state.stewards[who].map), state.newest());
    (newest.evicted_steward != Some(who) && newest.epoch == own.epoch).then_some(newest)
}

/// Takes in the next map. A node that learnt of its eviction would only stop.
fn follow(state: &State, who: usize, me: &mut Steward) -> Option<()> {
    let (old, new) = (state.map(me.map), *state.maps.get(usize::from(me.map) + 1)?);
    only_if(new.evicted_steward != Some(who))?;
    me.map += 1;
    if new.epoch != old.epoch {
        (me.is_frozen, me.index) = (false, me.index.filter(|_| new.steward == who));
    }
    if new.stale != old.stale {
        me.held = 0;
    }
    Some(())
}
