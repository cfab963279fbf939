//! Checks one key, and narrows a failure down to a few operations.
//!
//! Each cut only loosens the history, so a violation in the part is a violation in the whole. That
//! also decides many bad histories whose whole is too large to search.

use crate::model::{Life, State, Tables, Value};
use crate::search::search;
use crate::step::Step;
use crate::{Operation, Options, Reply, Verdict, Violation, translate};

/// Reads are dropped one by one only from parts up to this size.
const SHRINK_LIMIT: usize = 400;

pub enum Finding {
    Linearizable,
    Violated(Box<Violation>),
    Undecided,
}

/// A stretch of a key's history.
struct Part {
    anchor: Option<Step>,
    start: State,
    steps: Vec<Step>,
}

pub fn check_key(key: &[u8], operations: &[Operation], options: &Options) -> Finding {
    let tables = &Tables::default();
    let steps = translate::steps(operations, options, tables);
    let search = |start, steps: &[Step]| search(start, steps, tables, options.effort);
    let verdict = search(State::default(), &steps);
    if verdict == Verdict::Linearizable {
        return Finding::Linearizable;
    }
    let violated = |part: &Part| search(part.start, &part.steps) == Verdict::Violated;
    let whole = |steps| Part { anchor: None, start: State::default(), steps };
    let prefix = shortest_failing_prefix(&steps, search);
    let found = endings(&prefix, tables).chain([whole(prefix.clone())]).find(violated);
    let Some(mut part) = found.or_else(|| (verdict == Verdict::Violated).then(|| whole(steps)))
    else {
        return Finding::Undecided;
    };
    if part.steps.len() <= SHRINK_LIMIT {
        for index in (0..part.steps.len()).rev() {
            if part.steps[index].only_reads() {
                let read = part.steps.remove(index);
                if !violated(&part) {
                    part.steps.insert(index, read);
                }
            }
        }
    }
    Finding::Violated(describe(key, operations, &part).into())
}

fn shortest_failing_prefix(
    steps: &[Step],
    search: impl Fn(State, &[Step]) -> Verdict,
) -> Vec<Step> {
    let until = |time: u64| -> Vec<Step> {
        let called = steps.iter().filter(|step| step.call <= time);
        called.filter_map(|step| keep_if(step, step.end.is_some_and(|end| end <= time))).collect()
    };
    let mut ends: Vec<u64> = steps.iter().filter_map(|step| step.end).collect();
    ends.sort_unstable();
    let passes = |&end: &u64| search(State::default(), &until(end)) == Verdict::Linearizable;
    until(ends.get(ends.partition_point(passes)).copied().unwrap_or(u64::MAX))
}

/// Ever longer endings of `steps`, each starting at a step that shows what the key holds.
fn endings(steps: &[Step], tables: &Tables) -> impl Iterator<Item = Part> {
    let any_life = Life { earliest: 0, latest: u64::MAX };
    let life = steps.iter().any(Step::may_set_expiry).then_some(any_life);
    let fields_expire = steps.iter().any(|step| step.may_time_fields(tables));
    let lives = move |value| match value {
        Some(Value::Hash(hash)) if fields_expire => {
            let names = tables.hashes.get(hash).into_keys();
            Some(tables.lives.number(names.map(|name| (name, any_life)).collect()))
        }
        _ => None,
    };
    let mut anchors: Vec<_> = (steps.iter())
        .filter_map(|step| {
            let value = if step.only_reads() { step.before() } else { step.written() };
            Some((step.end?, value?, step))
        })
        .collect();
    anchors.sort_by_key(|&(end, ..)| std::cmp::Reverse(end));
    let spaced = anchors.into_iter().zip(0u64..).filter(|(_, n)| *n < 8 || n.is_power_of_two());
    spaced.map(move |((end, value, anchor), _)| Part {
        anchor: Some(*anchor),
        start: State { value, life: value.and(life), lives: lives(value) },
        steps: (steps.iter())
            .filter(|step| step.origin != anchor.origin)
            .filter(|step| step.end.or(step.lapses).is_none_or(|ended| ended >= anchor.call))
            .filter_map(|step| keep_if(step, step.call > end))
            .collect(),
    })
}

/// The step as it is if it is surely inside the part. If not, a write becomes optional.
fn keep_if(step: &Step, inside: bool) -> Option<Step> {
    match inside {
        true => Some(*step),
        false => (!step.only_reads()).then_some(Step { end: None, ..*step }),
    }
}

fn describe(key: &[u8], all: &[Operation], part: &Part) -> Violation {
    let by_end = |mut operations: Vec<Operation>| {
        operations.sort_by_key(|operation| operation.end);
        operations
    };
    let from = part.anchor.map_or(0, |anchor| anchor.call);
    let until = part.steps.iter().filter_map(|step| step.end).max().unwrap_or(u64::MAX);
    let refused = all.iter().filter(|operation| {
        let refused_write = operation.reply == Reply::Refused && !operation.action.only_reads();
        refused_write && operation.end >= from && operation.call <= until
    });
    let lapsed = all.iter().filter(|it| it.reply == Reply::Unknown && it.end < from);
    Violation {
        key: key.to_vec(),
        after: part.anchor.map(|anchor| all[anchor.origin].clone()),
        operations: by_end(part.steps.iter().map(|step| all[step.origin].clone()).collect()),
        lapsed: by_end(lapsed.cloned().collect()),
        refused: by_end(refused.cloned().collect()),
    }
}
