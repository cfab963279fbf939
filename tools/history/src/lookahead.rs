//! Tells early that an order cannot work: it overwrites a value that a later step must still find.
//!
//! Without this, thirty concurrent puts followed by one read cost 2^29 tries.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use crate::model::{State, Tables, Value, Verb};
use crate::step::Step;

type ByValue = BTreeSet<(Option<Value>, u64, usize)>;

/// What the steps that are not yet placed need and can make.
#[derive(Default)]
pub struct Lookahead {
    /// With the time by which each must have found it.
    needs: ByValue,
    /// With the time from which each can write it.
    makes: ByValue,
    /// When a counter may first change by a step whose result is unknown.
    any_number_from: Option<u64>,
    /// The steps that may write anything, by their calls.
    opaque: BTreeSet<(u64, usize)>,
    /// Which way the first of the unknown sums goes, and the steps that may go another, by their calls.
    trend: Option<Ordering>,
    against_trend: BTreeSet<(u64, usize)>,
    expires: bool,
    fields_expire: bool,
}

impl Lookahead {
    /// Optional steps are never removed, which only makes the lookahead more lenient.
    pub fn new(steps: &[Step], start: State, tables: &Tables) -> Self {
        let unknown_sum = |step: &&Step| {
            step.answer.is_none() && matches!(step.verb, Verb::Increment(_) | Verb::Spend(_))
        };
        let trend = steps.iter().find(unknown_sum).and_then(direction);
        Self {
            trend,
            against_trend: steps.iter().filter_map(|step| against(trend?, step)).collect(),
            needs: steps.iter().filter_map(need).collect(),
            makes: steps.iter().filter_map(make).collect(),
            any_number_from: steps.iter().filter(unknown_sum).map(|step| step.call).min(),
            opaque: steps.iter().filter_map(opaque).collect(),
            expires: start.life.is_some() || steps.iter().any(Step::may_set_expiry),
            fields_expire: start.lives.is_some()
                || steps.iter().any(|it| it.may_time_fields(tables)),
        }
    }

    pub fn add(&mut self, step: &Step) {
        self.needs.extend(need(step));
        self.makes.extend(make(step));
        self.opaque.extend(opaque(step));
        self.against_trend.extend(self.trend.and_then(|trend| against(trend, step)));
    }

    pub fn remove(&mut self, step: &Step) {
        need(step).map(|entry| self.needs.remove(&entry));
        make(step).map(|entry| self.makes.remove(&entry));
        opaque(step).map(|entry| self.opaque.remove(&entry));
        let against = self.trend.and_then(|trend| against(trend, step));
        against.map(|entry| self.against_trend.remove(&entry));
    }

    /// The time by which some step must find `value`.
    pub fn needed_by(&self, value: Option<Value>) -> Option<u64> {
        times(&self.needs, value).next()
    }

    /// Whether exactly one step can write this text.
    pub fn has_one_maker(&self, value: Option<Value>) -> bool {
        matches!(value, Some(Value::Text(_)))
            && self.opaque.is_empty()
            && times(&self.makes, value).take(2).count() == 1
    }

    /// Whether a change of the key leaves some step without the value that it needs.
    pub fn forbids(&self, old: Option<Value>, new: Option<Value>) -> bool {
        old != new && (self.strands(old) || self.overshoots(old, new))
    }

    /// Whether a counter has passed a number that a step needs, and nothing can turn it back in time.
    /// Unknown sums could make any number, were it not for their direction.
    fn overshoots(&self, old: Option<Value>, new: Option<Value>) -> bool {
        let (Some(Value::Number(old)), Some(Value::Number(new))) = (old, new) else { return false };
        if self.expires || self.trend != Some(new.cmp(&old)) {
            return false;
        }
        let (least, most) = if old < new { (old, new - 1) } else { (new + 1, old) };
        let [least, most] = [least, most].map(|number| Some(Value::Number(number)));
        let passed = self.needs.range((least, 0, 0)..=(most, u64::MAX, usize::MAX)).next();
        let turned = self.against_trend.first().map(|&(call, _)| call);
        passed.is_some_and(|&(_, needed, _)| turned.is_none_or(|turned| turned > needed))
    }

    /// Whether a step needs `value` and nothing can bring it back in time.
    fn strands(&self, value: Option<Value>) -> bool {
        let Some(needed) = self.needed_by(value) else { return false };
        let otherwise = match value {
            None => self.expires.then_some(0),
            Some(Value::Number(_)) => self.any_number_from,
            Some(Value::Hash(_)) => self.fields_expire.then_some(0),
            Some(_) => None,
        };
        let anything = self.opaque.first().map(|&(call, _)| call);
        times(&self.makes, value).take(1).chain(otherwise).chain(anything).all(|made| made > needed)
    }
}

fn need(step: &Step) -> Option<(Option<Value>, u64, usize)> {
    Some((step.before()?, step.end?, step.origin))
}

fn make(step: &Step) -> Option<(Option<Value>, u64, usize)> {
    Some((step.written()?, step.call, step.origin))
}

fn opaque(step: &Step) -> Option<(u64, usize)> {
    step.is_opaque().then_some((step.call, step.origin))
}

fn direction(step: &Step) -> Option<Ordering> {
    match step.verb {
        Verb::Increment(amount) => Some(amount.cmp(&0)),
        Verb::Spend(_) => Some(Ordering::Less),
        _ => None,
    }
}

fn against(trend: Ordering, step: &Step) -> Option<(u64, usize)> {
    let follows = step.only_reads() || step.verb == Verb::Lapse || direction(step) == Some(trend);
    (!follows).then_some((step.call, step.origin))
}

fn times(set: &ByValue, value: Option<Value>) -> impl Iterator<Item = u64> {
    set.range((value, 0, 0)..=(value, u64::MAX, usize::MAX)).map(|&(_, time, _)| time)
}
