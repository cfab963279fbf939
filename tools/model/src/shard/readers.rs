//! One reader whose lookups take many steps, and others that look up in one, by any map.

use super::coordinators::Segment;
use super::{NOISE, Rule, Set, Shard, Slot, State, Version, each, only_if};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reader {
    /// The newest map that its node has, and so has confirmed.
    pub map: Version,
    lookup: Option<Lookup>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lookup {
    /// The map by which it asks.
    asked: Version,
    /// What clients had been told when it began.
    least: u8,
    found: Option<(Route, Slot)>,
    /// The map by which a circle has let it pass.
    passed: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Route {
    Table(usize),
    /// The same, for a slot that shows the key to be absent. That names no segment, and memory that was
    /// used again fails the slot's check. So the circle may come first, for some slots.
    Miss(usize),
    /// The owner answers with a slot.
    Slot,
    /// The owner answers with the value, or vouches for a copy. That names no segment, so the
    /// circle may be read meanwhile.
    Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReaderStep {
    Follow,
    Begin,
    Find(Route),
    /// Reads the words of a circle. They only rise, so reading some later would only refuse more.
    Circle,
    Answer,
    /// Another node looks up in one step, by this map.
    Other(Version, Route),
}

impl ReaderStep {
    pub fn all(state: &State) -> impl Iterator<Item = Self> {
        use ReaderStep::*;
        let tables = (0..3).flat_map(|table| [Route::Table(table), Route::Miss(table)]);
        let routes = tables.chain([Route::Slot, Route::Value]);
        let finds = routes.clone().map(Find);
        let others = (state.floor..=state.version())
            .flat_map(move |by| routes.clone().map(move |it| Other(by, it)));
        [Follow, Begin, Circle, Answer].into_iter().chain(finds).chain(others)
    }
}

impl Shard {
    pub(super) fn reader_step(&self, state: &mut State, step: ReaderStep) -> Option<()> {
        let (mut me, least) = (state.reader, state.told);
        match step {
            ReaderStep::Follow => {
                me.map += 1;
                only_if(!state.maps.get(usize::from(me.map))?.is_reader_evicted)?;
            }
            ReaderStep::Begin => {
                me.lookup = Some(Lookup { asked: me.map, least, found: None, passed: None });
            }
            ReaderStep::Find(route) => {
                let lookup = me.lookup.as_mut().filter(|it| it.found.is_none())?;
                let slot = find(state, lookup.asked, route)?;
                match (lookup.passed, route) {
                    (None, Route::Miss(_)) => return None,
                    (None, _) | (_, Route::Value) => {}
                    (Some(by), Route::Miss(_)) => {
                        self.meets(Rule::EarlyMissIsOld, slot.number <= state.map(by).start)?;
                    }
                    (Some(_), _) => self.meets(Rule::CircleAfterSlot, false)?,
                }
                lookup.found = Some((route, slot));
            }
            ReaderStep::Circle => {
                let lookup = me.lookup.as_mut().filter(|it| it.passed.is_none())?;
                let by = if self.upholds(Rule::NewestMap) { me.map } else { lookup.asked };
                self.meets(Rule::SameTables, has_same_tables(state, lookup.asked, by))?;
                only_if(state.map(by).circles().iter().any(|&it| self.passes(state, it, by)))?;
                lookup.passed = Some(by);
            }
            ReaderStep::Answer => {
                let Lookup { asked, least, found, passed } = me.lookup.take()?;
                state.tell(self.value(state, asked, passed?, found?)?, least);
            }
            ReaderStep::Other(by, route) => {
                state.tell(self.value(state, by, by, (route, find(state, by, route)?))?, least);
            }
        }
        state.reader = me;
        Some(())
    }

    fn passes(&self, state: &State, circle: Set, by: Version) -> bool {
        let read = if self.upholds(Rule::WholeCircle) { usize::MAX } else { 1 };
        each(circle).take(read).all(|server| state.words[server] <= by)
    }

    /// The answer to a lookup that asked by one map and passed by another.
    fn value(
        &self,
        state: &State,
        asked: Version,
        passed: Version,
        (route, slot): (Route, Slot),
    ) -> Option<u8> {
        let map = state.map(passed);
        if let Route::Table(_) | Route::Miss(_) = route {
            let counts = |who: &usize| *who == map.steward || !self.upholds(Rule::OwnWatermark);
            let watermarks = (0..2).filter(counts).map(|who| state.stewards[who].watermark());
            self.meets(Rule::OnlySettled, slot.number <= watermarks.fold(map.start, Ord::max))?;
        } else {
            let steward = state.map(asked).steward;
            self.meets(Rule::SameTables, map.steward == steward && !map.is_recovering())?;
        }
        if matches!(route, Route::Value | Route::Miss(_)) || slot.value != 0 && !slot.is_in_reused {
            return Some(slot.value);
        }
        let is_in_reused = match map.segment {
            Segment::First => false,
            Segment::Retired(_) => return None,
            Segment::Reused(born) => {
                self.meets(Rule::KnownSegment, born <= asked).map(|()| true)?
            }
        };
        Some(if is_in_reused == slot.is_in_reused { slot.value } else { NOISE })
    }
}

fn has_same_tables(state: &State, asked: Version, by: Version) -> bool {
    state.map(by).retabled <= asked
}

/// What a table has, or what the steward answers at once and with no proof.
fn find(state: &State, by: Version, route: Route) -> Option<Slot> {
    let map = state.map(by);
    match route {
        Route::Table(table) => (map.current >> table & 1 == 1).then_some(state.tables[table]),
        Route::Miss(table) => find(state, by, Route::Table(table)).filter(|it| it.value != NOISE),
        Route::Slot | Route::Value => {
            state.stewards[map.steward].index.filter(|_| !map.is_recovering())
        }
    }
}
