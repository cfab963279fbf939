//! When a reader may call a key expired that has no delete.
//!
//! One key may expire at one time. Every reading of a clock is free to show that this time has come or that it has
//! not, which covers any skew and any step. Lookups see only what is published, as the other models show. The
//! journal has the argument, in `journal/design/tables/mass-expiry.md`.

use stateright::{Model, Property};

use crate::LINEARIZABLE;

/// What the model can do without, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A node that knows the time to have passed goes by that, and not by its clock.
    JudgeByPassed,
    /// The time is final only once every member knows that it has passed.
    AllKnow,
    /// It also waits until the steward has published what it judged before it knew.
    PublishedFirst,
    /// An evicted steward is waited for until its tail is replayed.
    AwaitTail,
    /// A lookup goes by what was final when it began.
    FinalBeforeSlot,
    /// The time is forgotten only when no key has it.
    ReapBeforeForgetting,
    /// No key gets that time again until every member has forgotten it.
    RefuseUntilForgotten,
    /// A lookup during which it was forgotten leaves a key that expires to the steward.
    SameTime,
}

#[derive(Clone, Copy)]
pub struct Expiry {
    pub puts: u8,
    pub raises: u8,
    pub without: Option<Rule>,
}

/// What one version of the map says of the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    has_passed: bool,
    /// It has passed, or some member may still think so.
    is_in_force: bool,
    is_final: bool,
    /// The last version that raised or forgot it, whether all members have that, and the last that forgot it.
    changed: usize,
    is_settled: bool,
    forgotten: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Key {
    /// Which put made it.
    life: u8,
    expires: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lookup {
    reader: usize,
    asked: usize,
    read: Option<Key>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    maps: Vec<Map>,
    /// The versions that the two readers and the steward have.
    known: [usize; 3],
    /// Lookups that overlap may give either answer, so one at a time shows every fault.
    lookup: Option<Lookup>,
    published: Option<Key>,
    /// A change that is not published, and the steward's version when it made that.
    logged: Option<(Option<Key>, usize)>,
    is_evicted: bool,
    awaits_steward: bool,
    puts: u8,
    raises: u8,
    /// The last life that a lookup has called expired, and the last whose time some clock has shown.
    ended: u8,
    due: u8,
    is_wrong: bool,
}

const STEWARD: usize = 2;

/// A flag says whether the node's clock shows that the time has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Put,
    /// Takes the key's expiry away, or deletes the key if that has come.
    Persist(bool),
    Publish,
    Evict,
    Deal,
    Raise,
    Forget,
    Learn(usize),
    Settle,
    Confirm,
    Finalize,
    Begin(usize),
    Read,
    Answer(bool),
}

impl Expiry {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn has_come(&self, map: Map, by_clock: bool) -> bool {
        by_clock || map.is_in_force && self.has(Rule::JudgeByPassed)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let (next, newest) = (state.maps.len(), *state.maps.last()?);
        let (version, is_evicted) = (state.known[STEWARD], state.is_evicted);
        let (stewards, may_log) = (state.maps[version], !is_evicted && state.logged.is_none());
        match step {
            Step::Put => {
                (may_log && state.puts < self.puts && !stewards.is_in_force).then_some(())?;
                state.puts += 1;
                state.logged = Some((Some(Key { life: state.puts, expires: true }), version));
                if newest.has_passed {
                    state.due = state.puts;
                }
            }
            Step::Persist(by_clock) => {
                let key = state.published.filter(|key| key.expires && may_log)?;
                let left =
                    (!self.has_come(stewards, by_clock)).then_some(Key { expires: false, ..key });
                state.logged = Some((left, version));
            }
            Step::Publish => state.published = state.logged.take()?.0,
            Step::Evict => {
                state.is_evicted = true;
                state.awaits_steward &= self.has(Rule::AwaitTail);
            }
            Step::Deal => {
                (is_evicted && state.logged.is_none()).then_some(())?;
                (state.is_evicted, state.awaits_steward) = (false, false);
                state.known[STEWARD] = next - 1;
            }
            Step::Raise => {
                (newest.is_settled && !newest.has_passed && state.raises < self.raises)
                    .then_some(())?;
                (state.raises, state.due, state.awaits_steward) =
                    (state.raises + 1, state.puts, true);
                let (has_passed, is_in_force, is_settled) = (true, true, false);
                state.maps.push(Map {
                    has_passed,
                    is_in_force,
                    changed: next,
                    is_settled,
                    ..newest
                });
            }
            Step::Forget => {
                let mut keys =
                    state.published.iter().chain(state.logged.iter().flat_map(|it| &it.0));
                let is_reaped =
                    version >= newest.changed && !is_evicted && !keys.any(|it| it.expires);
                (newest.has_passed && (is_reaped || !self.has(Rule::ReapBeforeForgetting)))
                    .then_some(())?;
                let is_in_force = self.has(Rule::RefuseUntilForgotten);
                state.maps.push(Map {
                    is_in_force,
                    changed: next,
                    forgotten: next,
                    ..Map::default()
                });
            }
            Step::Learn(node) => {
                state.known[node] = Some(state.known[node] + 1).filter(|it| *it < next)?
            }
            Step::Settle => {
                let members = &state.known[..STEWARD + usize::from(!is_evicted)];
                (!newest.is_settled && members.iter().all(|it| *it >= newest.changed))
                    .then_some(())?;
                state.maps.push(Map { is_settled: true, is_in_force: newest.has_passed, ..newest });
            }
            Step::Confirm => {
                let is_clear = state.logged.is_none_or(|(_, judged)| judged >= newest.changed);
                let may = !is_evicted && version >= newest.changed;
                state.awaits_steward &= !(may && (is_clear || !self.has(Rule::PublishedFirst)));
            }
            Step::Finalize => {
                let may = !state.awaits_steward && (newest.is_settled || !self.has(Rule::AllKnow));
                (may && newest.has_passed && !newest.is_final).then_some(())?;
                state.maps.push(Map { is_final: true, ..newest });
            }
            Step::Begin(reader) => {
                state.lookup = Some(Lookup { reader, asked: state.known[reader], read: None });
            }
            Step::Read => {
                state.lookup.as_mut().filter(|it| it.read.is_none())?.read = state.published;
            }
            Step::Answer(by_clock) => {
                let Lookup { reader, asked, read } = state.lookup.take()?;
                let (key, map) = (read?, state.maps[state.known[reader]]);
                let first = if self.has(Rule::FinalBeforeSlot) { state.maps[asked] } else { map };
                if key.expires && map.forgotten > asked && self.has(Rule::SameTime) {
                    return None;
                } else if key.expires && first.is_final {
                    (state.is_wrong, state.ended) =
                        (key.life > state.due, state.ended.max(key.life));
                } else {
                    (!key.expires || !self.has_come(map, by_clock)).then_some(())?;
                    state.is_wrong = key.life <= state.ended;
                }
            }
        }
        Some(())
    }
}

impl Model for Expiry {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { maps: vec![Map { is_settled: true, ..Map::default() }], ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Put, Persist(false), Persist(true), Publish, Evict, Deal, Learn(STEWARD)]);
        steps.extend([Raise, Forget, Settle, Confirm, Finalize]);
        steps.extend([Learn(0), Learn(1), Begin(0), Begin(1), Read, Answer(false), Answer(true)]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(LINEARIZABLE, |_, state: &State| !state.is_wrong)]
    }
}
