//! Steps that may or may not have happened: writes with unknown outcomes, and expiry.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use crate::model::{State, Tables};
use crate::step::Step;

/// The optional steps, grouped so that equal ones are tried in one order only: of those that have
/// been called, the first to lapse goes first, which loses nothing.
pub struct Optional<'a> {
    tables: &'a Tables,
    /// Within a group, steps are called and lapse in the same order.
    groups: Vec<Vec<Step>>,
    /// The places of the groups whose steps are equal but for their times.
    kinds: Vec<Vec<usize>>,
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
    /// `steps` come in the order of their calls.
    pub fn new(steps: impl Iterator<Item = Step>, tables: &'a Tables) -> Self {
        let mut places = FxHashMap::default();
        let (mut groups, mut kinds): (Vec<Vec<Step>>, Vec<Vec<usize>>) = Default::default();
        for step in steps {
            let kind = *places.entry((step.verb, step.answer)).or_insert(kinds.len());
            kinds.resize(places.len(), Vec::new());
            let follows =
                |group: &[Step]| group.last().map(last_chance) <= Some(last_chance(&step));
            match kinds[kind].iter().find(|&&place| follows(&groups[place])) {
                Some(&place) => groups[place].push(step),
                None => {
                    kinds[kind].push(groups.len());
                    groups.push(vec![step]);
                }
            }
        }
        Self { tables, groups, kinds }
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
        for expired in state.expiries(self.horizon, all.tables) {
            self.reach(expired, used.clone(), work);
        }
        for kind in &all.kinds {
            *work += kind.len() as u64;
            let first =
                |&place: &usize| Some((place, all.groups[place].get(used[place] as usize)?));
            let called =
                kind.iter().filter_map(first).filter(|(_, step)| step.call <= self.horizon);
            if let Some((place, step)) = called.min_by_key(|(_, step)| last_chance(step))
                && let Some(next) = step.apply(state, all.tables).filter(|next| *next != state)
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
