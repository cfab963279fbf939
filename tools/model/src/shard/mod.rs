//! One key of one shard, with its stewards, its tables, the coordinators and its readers.
//!
//! The key's values are 0, 1, 2 and so on in the order of their commits. So the history is
//! linearizable if no lookup returns less than was acknowledged or returned before it began.

mod coordinators;
mod readers;
mod stewards;

use std::ops::Range;

use stateright::{Model, Property};

use self::coordinators::{Map, MapStep};
use self::readers::{Reader, ReaderStep};
use self::stewards::{Steward, StewardStep};
use crate::LINEARIZABLE;

/// What the model can do without, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A lookup reads the floor word on every server of a circle.
    WholeCircle,
    /// It reads them after it has its slot.
    CircleAfterSlot,
    /// A miss whose slot was read after them rests only on slots at or below the shard's start.
    EarlyMissIsOld,
    /// It is judged by the newest map that its node has by then.
    NewestMap,
    /// That map has not retabled the shard since the lookup asked.
    SameTables,
    /// A slot's segment was born no later than the map by which the lookup asked.
    KnownSegment,
    /// The floor rises by words only if every circle has one.
    EveryCircle,
    /// That includes the circles of former maps which the floor has not passed.
    FormerCircles,
    /// The members' word raises the floor only once it has passed the last eviction.
    WordsAfterEviction,
    /// A write is published only once the floor has passed the loss of a table.
    PublishAfterFloor,
    /// A move retables the shard, and the heir logs nothing until the floor has passed that.
    HeirAfterFloor,
    /// Nor until the giver has let go or is fenced.
    GiverLetsGo,
    /// A recovery deals shards out only once the floor has passed the eviction.
    DealAfterEviction,
    /// And the loss of any table.
    DealAfterRetabling,
    /// An origin reports a result from a tail only once the recovery is done.
    ReportWhenDone,
    /// Memory and segment numbers are used again only once the floor has passed their retirement.
    ReuseAfterFloor,
    /// A write is published only once all current tables have it.
    WriteThrough,
    /// And any table that its steward has said to be caught up.
    HoldAfterCatchUp,
    /// A table's slot is answered from only if it is settled.
    OnlySettled,
    /// A watermark counts only if it is that of the map's steward.
    OwnWatermark,
    /// A steward numbers its changes above the shard's start.
    NumberAboveStart,
    /// After a recovery, the start is at or above every watermark of the evicted steward.
    StartAboveWatermarks,
    /// What a steward reads from a table enters its index only after a proof.
    ProveLoads,
}

/// What may befall the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Move,
    /// A steward commits and publishes batches of its other shards.
    OtherWork,
    /// One table is replaced by a new one.
    Rebuild,
    /// One table turns stale.
    Outage,
    CatchUp,
    /// Either steward is evicted, and goes on as a zombie.
    Takeover,
    /// The reader's node is evicted, and goes on too.
    EvictReader,
    /// The circles change.
    Regroup,
    /// The segment of the first value is retired. Its number may then be used again.
    Clean,
}

/// Each of the `events` happens at most once, at any time and in any order.
#[derive(Clone, Copy)]
pub struct Shard {
    pub events: &'static [Event],
    pub writes: u8,
    pub without: Option<Rule>,
}

type Version = u8;
/// A set of tables or of servers, with a bit for each.
type Set = u8;

fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..3).filter(move |at| set >> at & 1 == 1)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Slot {
    value: u8,
    /// The number of the batch that wrote it.
    number: u8,
    /// Its record is in the segment that took over the first one's number.
    is_in_reused: bool,
}

/// What a lookup makes of memory or a segment number that was used again.
const NOISE: u8 = u8::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// By version.
    maps: Vec<Map>,
    floor: Version,
    words: [Version; 3],
    tables: [Slot; 3],
    stewards: [Steward; 2],
    reader: Reader,
    /// A bit for each of the events that has happened.
    happened: u8,
    committed: u8,
    /// The highest value that a client has been told of.
    told: u8,
    is_wrong: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Map(MapStep),
    Steward(usize, StewardStep),
    Reader(ReaderStep),
}

impl State {
    fn version(&self) -> Version {
        self.maps.len() as Version - 1
    }

    fn map(&self, version: Version) -> Map {
        self.maps[usize::from(version)]
    }

    fn newest(&self) -> Map {
        self.map(self.version())
    }

    /// A client gets `value` from a request which began when `least` had been told.
    fn tell(&mut self, value: u8, least: u8) {
        self.is_wrong |= value < least || value == NOISE;
        self.told = self.told.max(value);
    }

    /// A swap never replaces a later slot.
    fn swap(&mut self, table: usize, slot: Slot) {
        if self.tables[table].value < slot.value {
            self.tables[table] = slot;
        }
    }

    fn all_have(&self, tables: Set, slot: Slot) -> bool {
        each(tables).all(|table| self.tables[table].value >= slot.value)
    }
}

impl Shard {
    fn upholds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether `rule` is met, or is the one that is done without.
    fn meets(&self, rule: Rule, condition: bool) -> Option<()> {
        only_if(condition || !self.upholds(rule))
    }

    /// The nodes that may steward the shard. Leaving an idle one out saves many states.
    fn stewards(&self) -> Range<usize> {
        0..1 + usize::from(self.events.iter().any(|it| matches!(it, Event::Move | Event::Takeover)))
    }

    /// Uses up one such event.
    fn happen(&self, state: &mut State, event: Event) -> Option<()> {
        let is_left = |&at: &usize| self.events[at] == event && state.happened >> at & 1 == 0;
        state.happened |= 1 << (0..self.events.len()).find(is_left)?;
        Some(())
    }
}

fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for Shard {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { maps: vec![Map::first()], ..State::default() }]
    }

    /// Lists every step. Those that cannot be taken have no next state.
    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(MapStep::all(state).map(Step::Map));
        steps.extend(ReaderStep::all(state).map(Step::Reader));
        steps.extend(
            self.stewards()
                .flat_map(|who| StewardStep::all().map(move |it| Step::Steward(who, it))),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Map(step) => self.map_step(&mut next, step)?,
            Step::Steward(who, step) => self.steward_step(&mut next, who, step)?,
            Step::Reader(step) => self.reader_step(&mut next, step)?,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(LINEARIZABLE, |_, state: &State| !state.is_wrong)]
    }
}
