//! When a table shows that a key is absent.
//!
//! Two keys share a home slot and an overflow slot. A lookup of the first key reads one slot, and
//! the other at any later time. It may get its watermark later still. Its only circle is read between the two,
//! so the table may have turned stale by the second.

use stateright::{Model, Property};

use crate::LINEARIZABLE;

/// What the model can do without, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Each empty slot that was read is settled. Those of other keys need not be.
    EmptyIsSettled,
    /// A slot takes a new key only once its delete is published.
    RefillWhenPublished,
    /// A key stays in its slot for as long as it exists.
    SlotsStay,
    /// The table was still getting every write after the home was read.
    CircleAfterHome,
    /// The overflow slot is read even if the home has never been used, and though keys go there only once the home is taken.
    OverflowIsRead,
}

#[derive(Clone, Copy)]
pub struct Absence {
    pub changes: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Slot {
    key: Option<u8>,
    number: u8,
}

/// The key that is looked up.
const SOUGHT: Option<u8> = Some(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    published: [Slot; 2],
    /// Committed, and not published.
    logged: [Option<Slot>; 2],
    table: [Slot; 2],
    is_stale: bool,
    number: u8,
    /// The slots that the lookup has read, and whether the key has been absent since it began.
    read: Vec<Slot>,
    was_absent: bool,
    is_wrong: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Logs a slot's new key, or with `None` a delete.
    Log(usize, Option<u8>),
    Swap(usize),
    Publish(usize),
    Relocate,
    Outage,
    Read,
    Answer,
}

impl State {
    fn has(&self, key: Option<u8>) -> bool {
        self.published.iter().any(|slot| slot.key == key)
    }

    fn is_settled(&self, slot: Slot) -> bool {
        self.logged.iter().flatten().all(|logged| slot.number < logged.number)
    }
}

impl Absence {
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Log(at, key) => {
                let refills = self.without == Some(Rule::RefillWhenPublished)
                    && state.logged[at].is_some_and(|slot| slot.key.is_none());
                let old = state.published[at].key.filter(|_| !refills);
                let is_logged = state.logged.iter().flatten().any(|slot| slot.key == key);
                let is_new = old.is_none() && !state.has(key) && !is_logged;
                let fits = if key.is_some() { is_new || key == old } else { old.is_some() };
                let is_free = state.logged[at].is_none() || refills;
                let is_home_free = state.published[0].key.is_none() && state.logged[0].is_none();
                let skips_home = at == 1 && is_new && is_home_free;
                (!skips_home || self.without != Some(Rule::OverflowIsRead)).then_some(())?;
                (fits && is_free && state.number < self.changes).then_some(())?;
                state.number += 1;
                state.logged[at] = Some(Slot { key, number: state.number });
            }
            Step::Swap(at) => state.table[at] = state.logged[at]?,
            Step::Publish(at) => {
                state.published[at] = state.logged[at]
                    .take()
                    .filter(|it| state.is_stale || *it == state.table[at])?;
            }
            Step::Outage => state.is_stale = true,
            Step::Relocate => {
                (self.without == Some(Rule::SlotsStay) && state.logged == [None; 2])
                    .then_some(())?;
                state.published.reverse();
                state.table.reverse();
            }
            Step::Read => {
                let is_shut_out = state.is_stale && state.read.is_empty();
                (!is_shut_out || self.without == Some(Rule::CircleAfterHome)).then_some(())?;
                state.was_absent &= !state.read.is_empty();
                state.read.push(*state.table.get(state.read.len()).filter(|it| it.key != SOUGHT)?);
            }
            Step::Answer => {
                let is_exempt =
                    |slot: &Slot| slot.key.is_some() || self.without == Some(Rule::EmptyIsSettled);
                let counts = state.read.iter().all(|it| is_exempt(it) || state.is_settled(*it));
                let stops_at_home =
                    self.without == Some(Rule::OverflowIsRead) && state.read == [Slot::default()];
                (counts && (state.read.len() == 2 || stops_at_home)).then_some(())?;
                state.is_wrong = !state.was_absent;
                state.read.clear();
            }
        }
        state.was_absent |= !state.has(SOUGHT);
        Some(())
    }
}

impl Model for Absence {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for at in 0..2 {
            steps.extend([None, Some(0), Some(1)].map(|key| Step::Log(at, key)));
            steps.extend([Step::Swap(at), Step::Publish(at)]);
        }
        steps.extend([Step::Relocate, Step::Outage, Step::Read, Step::Answer]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(LINEARIZABLE, |_, state: &State| !state.is_wrong)]
    }
}
