//! The map, the floor, recoveries and reuse.

use super::{Event, NOISE, Rule, Set, Shard, Slot, State, Version, each, only_if};

/// The circles before and after [`Event::Regroup`]. One word covers each list, but no one covers both.
const CIRCLES: [&[Set]; 2] = [&[0b011, 0b110], &[0b101]];

/// What the first value's segment number stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Segment {
    #[default]
    First,
    Retired(Version),
    Reused(Version),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Map {
    pub steward: usize,
    /// Rises with each reshape and each end of a recovery.
    pub epoch: u8,
    pub start: u8,
    pub current: Set,
    pub stale: Set,
    /// The table that has left the map, and when.
    pub retired: Option<(usize, Version)>,
    /// The version in which the shard last lost a current table, or was moved.
    pub retabled: Version,
    /// The version of the last move.
    pub handed_over: Version,
    pub segment: Segment,
    pub is_regrouped: bool,
    pub evicted_steward: Option<usize>,
    pub is_reader_evicted: bool,
    pub last_eviction: Version,
}

impl Map {
    pub fn first() -> Self {
        Self { current: 0b011, ..Self::default() }
    }

    pub fn circles(self) -> &'static [Set] {
        CIRCLES[usize::from(self.is_regrouped)]
    }

    pub fn is_recovering(self) -> bool {
        self.evicted_steward == Some(self.steward)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MapStep {
    /// Raises these servers' words to the version, and the floor with them. Words that are raised
    /// earlier only refuse more lookups.
    RaiseWords(Version, Set),
    /// Raises the floor to what all members have confirmed.
    Confirmed,
    Outage(usize),
    Regroup,
    EvictReader,
    EvictSteward(usize),
    Fence,
    Replay(usize),
    Deal,
    /// An origin finds its write in the tail.
    Report,
    RetireSegment,
    ReuseSegment,
    ReuseTable,
}

impl MapStep {
    pub fn all(state: &State) -> impl Iterator<Item = Self> {
        use MapStep::*;
        let versions = state.floor + 1..=state.version();
        let raises = versions.flat_map(|to| [0b001, 0b010, 0b011].map(|on| RaiseWords(to, on)));
        let tables = (0..3).flat_map(|table| [Outage(table), Replay(table)]);
        let nodes = [EvictReader, EvictSteward(0), EvictSteward(1), Fence, Deal, Report];
        let rest = [Confirmed, Regroup, RetireSegment, ReuseSegment, ReuseTable];
        raises.chain(tables).chain(nodes).chain(rest)
    }
}

impl Shard {
    pub(super) fn map_step(&self, state: &mut State, step: MapStep) -> Option<()> {
        let (mut map, next) = (state.newest(), state.version() + 1);
        match step {
            MapStep::RaiseWords(to, servers) => self.raise_words(state, to, servers)?,
            MapStep::Confirmed => {
                self.meets(Rule::WordsAfterEviction, map.last_eviction <= state.floor)?;
                state.floor = state.floor.max(self.confirmed(state));
            }
            MapStep::Outage(table) => {
                self.happen(state, Event::Outage)?;
                only_if(map.current >> table & 1 == 1 && map.current != 1 << table)?;
                (map.current, map.stale) = (map.current ^ 1 << table, 1 << table);
                map.retabled = next;
            }
            MapStep::Regroup => {
                map.is_regrouped = self.happen(state, Event::Regroup).map(|()| true)?
            }
            MapStep::EvictReader => {
                self.happen(state, Event::EvictReader)?;
                (map.is_reader_evicted, map.last_eviction) = (true, next);
            }
            MapStep::EvictSteward(who) => {
                self.happen(state, Event::Takeover)?;
                (map.evicted_steward, map.last_eviction) = (Some(who), next);
            }
            MapStep::Fence => state.stewards[map.evicted_steward?].is_fenced = true,
            MapStep::Replay(table) => {
                only_if(map.is_recovering() && map.current >> table & 1 == 1)?;
                state.swap(table, tail(state)??);
            }
            MapStep::Deal => self.deal(state, &mut map)?,
            MapStep::Report => {
                self.meets(Rule::ReportWhenDone, !map.is_recovering())?;
                state.tell(tail(state)??.value, 0);
            }
            MapStep::RetireSegment => {
                self.happen(state, Event::Clean)?;
                only_if(state.stewards.iter().any(|it| it.index.is_some_and(|it| it.value > 0)))?;
                map.segment = Segment::Retired(next);
            }
            MapStep::ReuseSegment => {
                let Segment::Retired(at) = map.segment else { return None };
                self.may_reuse(state, at)?;
                map.segment = Segment::Reused(next);
            }
            MapStep::ReuseTable => {
                let (table, at) = map.retired?;
                self.may_reuse(state, at)?;
                state.tables[table] = Slot { value: NOISE, ..Slot::default() };
            }
        }
        if map != state.newest() {
            state.maps.push(map);
        }
        Some(())
    }

    fn raise_words(&self, state: &mut State, to: Version, servers: Set) -> Option<()> {
        each(servers).for_each(|server| state.words[server] = to.max(state.words[server]));
        let passed = if self.upholds(Rule::FormerCircles) { state.floor..to } else { to..to + 1 };
        let circles = passed.flat_map(|version| state.map(version).circles());
        let covers = |servers: Set| circles.clone().all(|circle| circle & servers != 0);
        self.meets(Rule::EveryCircle, covers(servers))?;
        // A word that is not needed would only refuse more lookups.
        only_if(!each(servers).any(|server| covers(servers ^ 1 << server)))?;
        state.floor = to;
        Some(())
    }

    fn deal(&self, state: &State, map: &mut Map) -> Option<()> {
        only_if(map.is_recovering())?;
        only_if(tail(state)?.is_none_or(|slot| state.all_have(map.current, slot)))?;
        self.meets(Rule::DealAfterEviction, map.last_eviction <= state.floor)?;
        self.meets(Rule::DealAfterRetabling, map.retabled <= state.floor)?;
        let in_tables = each(map.current).map(|table| state.tables[table].number).max()?;
        let logged = state.stewards[map.steward].number;
        let start = if self.upholds(Rule::StartAboveWatermarks) { logged } else { in_tables };
        (map.steward, map.epoch, map.start) =
            (1 - map.steward, map.epoch + 1, map.start.max(start));
        Some(())
    }

    /// Stewards write to the pool, so reuse waits for each to confirm or be fenced, as it always has.
    fn may_reuse(&self, state: &State, retired: Version) -> Option<()> {
        only_if(
            state.stewards[self.stewards()].iter().all(|it| it.is_fenced || it.map >= retired),
        )?;
        self.meets(Rule::ReuseAfterFloor, retired <= state.floor)
    }

    /// The newest version that all members have.
    fn confirmed(&self, state: &State) -> Version {
        let map = state.newest();
        let stewards = self.stewards().filter(|who| map.evicted_steward != Some(*who));
        let reader = (!map.is_reader_evicted).then_some(state.reader.map);
        stewards.map(|who| state.stewards[who].map).chain(reader).fold(state.version(), Ord::min)
    }
}

/// Once the evicted steward is fenced, the change that it has committed and not published, if any.
fn tail(state: &State) -> Option<Option<Slot>> {
    let evicted = state.stewards[state.newest().evicted_steward?];
    evicted.is_fenced.then_some(evicted.unpublished)
}
