//! Steps that may or may not have happened: writes with unknown outcomes, and expiry.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use crate::model::{State, Tables};
use crate::step::Step;

/// The optional steps, grouped so that equal ones are tried in one order only: earliest first.
pub struct Optional<'a> {
    tables: &'a Tables,
    groups: Vec<Vec<Step>>,
}

/// How many steps of each group an order has used.
pub type Used = Vec<u32>;

/// Whether an order that used `fewer` can do all that one that used `more` can.
pub fn within(fewer: &Used, more: &Used) -> bool {
    fewer.iter().zip(more).all(|(fewer, more)| fewer <= more)
}

fn last_chance(step: &Step) -> u64 {
    step.lapses.unwrap_or(u64::MAX)
}

impl<'a> Optional<'a> {
    /// `steps` come in the order of their calls. Within a group they also lapse in that order, so
    /// using the earliest that is left loses nothing.
    pub fn new(steps: impl Iterator<Item = Step>, tables: &'a Tables) -> Self {
        let mut places: FxHashMap<_, Vec<usize>> = FxHashMap::default();
        let mut groups: Vec<Vec<Step>> = Vec::new();
        for step in steps {
            let alike = places.entry((step.verb, step.answer)).or_default();
            let follows =
                |group: &[Step]| group.last().map(last_chance) <= Some(last_chance(&step));
            match alike.iter().find(|&&place| follows(&groups[place])) {
                Some(&place) => groups[place].push(step),
                None => {
                    alike.push(groups.len());
                    groups.push(vec![step]);
                }
            }
        }
        Self { tables, groups }
    }

    /// One step for each time at which some of these lapse.
    pub fn lapses(&self) -> impl Iterator<Item = Step> {
        let times: BTreeSet<u64> = self.groups.iter().flatten().filter_map(|s| s.lapses).collect();
        times.into_iter().map(Step::lapse)
    }

    /// Counts the steps that have lapsed by `time` as used.
    pub fn without_lapsed(&self, used: &Used, time: u64) -> Used {
        let lapsed = |group: &[Step]| group.partition_point(|s| last_chance(s) <= time) as u32;
        self.groups.iter().zip(used).map(|(group, &used)| lapsed(group).max(used)).collect()
    }

    pub fn unused(&self) -> Used {
        vec![0; self.groups.len()]
    }
}

/// The states that optional steps lead to from one state, nearest first.
pub struct Detours {
    /// The last time at which they can happen.
    horizon: u64,
    queue: VecDeque<(State, Used)>,
    reached: FxHashMap<State, Vec<Used>>,
}

impl Detours {
    pub fn new(state: State, used: &Used, horizon: u64, all: &Optional, work: &mut u64) -> Self {
        let reached = FxHashMap::from_iter([(state, vec![used.clone()])]);
        let mut detours = Self { horizon, queue: VecDeque::new(), reached };
        detours.expand(state, used, all, work);
        detours
    }

    pub fn next(&mut self, all: &Optional, work: &mut u64) -> Option<(State, Used)> {
        let (state, used) = self.queue.pop_front()?;
        self.expand(state, &used, all, work);
        Some((state, used))
    }

    fn expand(&mut self, state: State, used: &Used, all: &Optional, work: &mut u64) {
        if state.life.is_some_and(|life| life.earliest <= self.horizon) {
            self.reach(State::default(), used.clone(), work);
        }
        for (place, group) in all.groups.iter().enumerate() {
            *work += 1;
            let step = group.get(used[place] as usize).filter(|step| step.call <= self.horizon);
            if let Some(next) =
                step.and_then(|step| step.apply(state, all.tables)).filter(|s| *s != state)
            {
                let mut used = used.clone();
                used[place] += 1;
                self.reach(next, used, work);
            }
        }
    }

    fn reach(&mut self, state: State, used: Used, work: &mut u64) {
        let ways = self.reached.entry(state).or_default();
        *work += (ways.len() + used.len()) as u64;
        if !ways.iter().any(|way| within(way, &used)) {
            ways.push(used.clone());
            self.queue.push_back((state, used));
        }
    }
}
