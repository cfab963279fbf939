//! Looks for an order of one key's steps that explains every answer.
//!
//! It is a depth-first search that remembers its dead ends. A step may come next if it was called
//! before every unplaced step had ended. Reads are placed as soon as they fit, which loses nothing.
//! Writes are tried in the order of their ends, and optional steps only when that fails. The time
//! at which an optional step lapses is a step too, so no read is placed past it unawares.

use std::collections::BTreeSet;
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_128;

use crate::Verdict;
use crate::lookahead::Lookahead;
use crate::model::{Answer, State, Tables, Test, Value, Verb};
use crate::optional::{Detours, Optional, Used, within};
use crate::step::Step;

const WORK_FOR_EACH_STEP: u64 = 300;

/// `steps` come in the order of their calls.
pub fn search(start: State, steps: &[Step], tables: &Tables, effort: u64) -> Verdict {
    let limit = effort.saturating_add(WORK_FOR_EACH_STEP * steps.len() as u64);
    let mut steps = steps.to_vec();
    merge_unseen_values(&mut steps, tables);
    require_seen_puts(start, &mut steps, tables);
    let lookahead = Lookahead::new(&steps, start, tables);
    let optional = Optional::new(steps.iter().filter(|step| step.end.is_none()).copied(), tables);
    steps.retain(|step| step.end.is_some());
    steps.extend(optional.lapses());
    steps.sort_by_key(|step| step.call);
    let search = Search {
        unplaced: (0..steps.len()).collect(),
        steps,
        tables,
        optional,
        lookahead,
        order: Vec::new(),
        fingerprint: 0,
        dead_ends: FxHashMap::default(),
        work: 0,
    };
    search.run(start, limit)
}

/// Adds the values that a step shows or compares with.
fn note_seen(verb: Verb, answer: Option<Answer>, tables: &Tables, seen: &mut FxHashSet<Value>) {
    if let Some(Answer::Value(Some(value))) = answer {
        seen.insert(value);
    }
    match verb {
        Verb::Put { test: Test::Equals(value), .. } | Verb::DeleteIfEquals(value) => {
            seen.insert(value);
        }
        Verb::Atomic(list) => {
            let answers = match answer {
                Some(Answer::Steps(answers)) => tables.answers.get(answers),
                _ => Vec::new(),
            };
            for (place, verb) in tables.lists.get(list).into_iter().enumerate() {
                note_seen(verb, answers.get(place).copied(), tables, seen);
            }
        }
        _ => {}
    }
}

fn merge_unseen_values(steps: &mut [Step], tables: &Tables) {
    let mut seen = FxHashSet::default();
    steps.iter().for_each(|step| note_seen(step.verb, step.answer, tables, &mut seen));
    for step in steps {
        if let Verb::Put { value: value @ Value::Text(_), .. } = &mut step.verb
            && !seen.contains(value)
        {
            *value = Value::Unseen;
        }
    }
}

/// An optional put whose value was seen, and that alone writes it, did happen, and before then.
fn require_seen_puts(start: State, steps: &mut [Step], tables: &Tables) {
    if steps.iter().all(|step| step.end.is_some()) {
        return;
    }
    let lookahead = Lookahead::new(steps, start, tables);
    for step in steps.iter_mut().filter(|step| step.end.is_none()) {
        if let Some(value) = step.written()
            && value != start.value
            && lookahead.has_one_maker(value)
            && let Some(seen) = lookahead.needed_by(value)
        {
            step.end = Some(seen.max(step.call).min(step.lapses.unwrap_or(u64::MAX)));
            if let (Verb::Put { return_old, .. }, None) = (&mut step.verb, step.answer) {
                (*return_old, step.answer) = (false, Some(Answer::Applied(true)));
            }
        }
    }
}

struct Search<'a> {
    /// The steps that must happen.
    steps: Vec<Step>,
    tables: &'a Tables,
    optional: Optional<'a>,
    lookahead: Lookahead,
    unplaced: BTreeSet<usize>,
    order: Vec<usize>,
    /// Of the set of placed steps. A collision could fail a good history, never pass a bad one.
    fingerprint: u128,
    dead_ends: FxHashMap<(u128, State), Vec<Rc<Used>>>,
    work: u64,
}

/// A point in the search at which there is a choice.
struct Choice {
    placed: usize,
    state: State,
    used: Rc<Used>,
    /// Where optional steps have led from `state`, and how many next steps were tried there.
    from: (State, Rc<Used>),
    tried: usize,
    detours: Option<Box<Detours>>,
}

impl Search<'_> {
    fn run(mut self, start: State, limit: u64) -> Verdict {
        let unused = Rc::new(self.optional.unused());
        let mut path = Vec::from_iter(self.arrive(start, unused));
        while !self.unplaced.is_empty() {
            if self.work > limit {
                return Verdict::Undecided;
            }
            let Some(choice) = path.last_mut() else { return Verdict::Violated };
            self.rewind(choice.placed);
            let (next, horizon) = self.next_steps();
            if let Some(state) = self.place_next(choice, next) {
                let used = self.used_after_last_step(&choice.from.1);
                path.extend(self.arrive(state, used));
            } else if !self.take_detour(choice, horizon) {
                let dead_end = self.dead_ends.entry((self.fingerprint, choice.state));
                dead_end.or_default().push(choice.used.clone());
                path.pop();
            }
        }
        Verdict::Linearizable
    }

    fn used_after_last_step(&self, used: &Rc<Used>) -> Rc<Used> {
        match self.order.last().map(|&index| self.steps[index]) {
            Some(Step { verb: Verb::Lapse, call, .. }) => {
                Rc::new(self.optional.without_lapsed(used, call))
            }
            _ => used.clone(),
        }
    }

    /// Places the reads that fit, and returns the choice that is left unless it is a dead end.
    fn arrive(&mut self, state: State, used: Rc<Used>) -> Option<Choice> {
        loop {
            let (mut next, _) = self.next_steps();
            let fits = |step: &Step| step.only_reads() && step.apply(state, self.tables).is_some();
            next.retain(|&index| fits(&self.steps[index]));
            if next.is_empty() {
                break;
            }
            next.into_iter().for_each(|read| self.place(read));
        }
        if let Some(ways) = self.dead_ends.get(&(self.fingerprint, state)) {
            self.work += ways.len() as u64;
            if ways.iter().any(|way| within(way, &used)) {
                return None;
            }
        }
        let from = (state, used.clone());
        Some(Choice { placed: self.order.len(), state, used, from, tried: 0, detours: None })
    }

    /// The steps that may come next, and the time by which one of them has ended.
    fn next_steps(&mut self) -> (Vec<usize>, u64) {
        let (mut next, mut horizon) = (Vec::new(), u64::MAX);
        for &index in &self.unplaced {
            let step = &self.steps[index];
            if step.call > horizon {
                break;
            }
            horizon = horizon.min(step.end.unwrap_or(u64::MAX));
            next.push(index);
        }
        self.work += 1 + next.len() as u64 / 4;
        (next, horizon)
    }

    /// Places the first of `next` that fits and was not tried, and returns the state after it.
    fn place_next(&mut self, choice: &mut Choice, mut next: Vec<usize>) -> Option<State> {
        // Reads go first, which matters after a detour. Then a step that needs this very value goes
        // before those that would fit elsewhere too.
        next.sort_by_key(|&index| {
            let step = &self.steps[index];
            (!step.only_reads(), step.before().is_none(), step.end)
        });
        for &index in &next[choice.tried..] {
            choice.tried += 1;
            let Some(state) = self.steps[index].apply(choice.from.0, self.tables) else { continue };
            self.place(index);
            if !self.lookahead.forbids(choice.state.value, state.value) {
                return Some(state);
            }
            self.rewind(choice.placed);
        }
        None
    }

    fn take_detour(&mut self, choice: &mut Choice, horizon: u64) -> bool {
        let (all, work) = (&self.optional, &mut self.work);
        let detours = choice.detours.get_or_insert_with(|| {
            Box::new(Detours::new(choice.state, &choice.used, horizon, all, work))
        });
        let Some((state, used)) = detours.next(all, work) else { return false };
        (choice.from, choice.tried) = ((state, Rc::new(used)), 0);
        true
    }

    fn place(&mut self, index: usize) {
        self.work += 1;
        self.order.push(index);
        self.unplaced.remove(&index);
        self.lookahead.remove(&self.steps[index]);
        self.fingerprint ^= xxh3_128(&index.to_le_bytes());
    }

    fn rewind(&mut self, placed: usize) {
        for index in self.order.drain(placed..) {
            self.unplaced.insert(index);
            self.lookahead.add(&self.steps[index]);
            self.fingerprint ^= xxh3_128(&index.to_le_bytes());
        }
    }
}
