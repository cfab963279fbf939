//! Tells early that an order cannot work: it overwrites a value that a later step must still find.
//!
//! Without this, thirty concurrent puts followed by one read cost 2^29 tries.

use std::collections::BTreeSet;

use crate::model::{Value, Verb};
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
    expires: bool,
}

impl Lookahead {
    /// Optional steps are never removed, which only makes the lookahead more lenient.
    pub fn new(steps: &[Step], expires: bool) -> Self {
        let unknown_sum = |step: &&Step| {
            step.answer.is_none() && matches!(step.verb, Verb::Increment(_) | Verb::Spend(_))
        };
        Self {
            needs: steps.iter().filter_map(need).collect(),
            makes: steps.iter().filter_map(make).collect(),
            any_number_from: steps.iter().filter(unknown_sum).map(|step| step.call).min(),
            opaque: steps.iter().filter_map(opaque).collect(),
            expires: expires || steps.iter().any(Step::may_set_expiry),
        }
    }

    pub fn add(&mut self, step: &Step) {
        self.needs.extend(need(step));
        self.makes.extend(make(step));
        self.opaque.extend(opaque(step));
    }

    pub fn remove(&mut self, step: &Step) {
        need(step).map(|entry| self.needs.remove(&entry));
        make(step).map(|entry| self.makes.remove(&entry));
        opaque(step).map(|entry| self.opaque.remove(&entry));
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

    /// Whether a step needs `value` and nothing can bring it back in time.
    pub fn strands(&self, value: Option<Value>) -> bool {
        let Some(needed) = self.needed_by(value) else { return false };
        let otherwise = match value {
            None => self.expires.then_some(0),
            Some(Value::Number(_)) => self.any_number_from,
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

fn times(set: &ByValue, value: Option<Value>) -> impl Iterator<Item = u64> {
    set.range((value, 0, 0)..=(value, u64::MAX, usize::MAX)).map(|&(_, time, _)| time)
}
