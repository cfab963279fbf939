//! What each operation means when operations run one at a time.

use rustc_hash::FxHashMap;

use crate::{Action, Condition, Expiry, Operation, Options, Reply};

/// A value, in a form that is cheap to copy and compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Number(i64),
    Text(u32),
    /// Any text that no reply shows and no condition names. All of those behave alike.
    Unseen,
}

/// A key cannot expire before `earliest`, and no operation called after `latest` may find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Life {
    pub earliest: u64,
    pub latest: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub value: Option<Value>,
    pub life: Option<Life>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    Always,
    Absent,
    Present,
    Equals(Value),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NewLife {
    Keep,
    Set(Option<Life>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verb {
    Get,
    Put {
        value: Value,
        test: Test,
        life: NewLife,
        return_old: bool,
    },
    Delete {
        return_old: bool,
    },
    Increment(i64),
    Spend(u64),
    Expire(NewLife),
    /// No client's doing. It marks the time after which some optional steps cannot happen.
    Lapse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    Value(Option<Value>),
    Applied(bool),
    Number(i64),
    Spent { applied: bool, left: i64 },
    NotAnInteger,
    Overflow,
}

/// An operation as the search sees it.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub verb: Verb,
    /// With none, any answer will do.
    pub answer: Option<Answer>,
    pub call: u64,
    /// With none, the step is optional: it happens between its call and `lapses`, or never.
    pub end: Option<u64>,
    pub lapses: Option<u64>,
    /// Its place among the key's operations.
    pub origin: usize,
}

impl Test {
    fn holds(self, value: Option<Value>) -> bool {
        match self {
            Self::Always => true,
            Self::Absent => value.is_none(),
            Self::Present => value.is_some(),
            Self::Equals(wanted) => value == Some(wanted),
        }
    }
}

impl NewLife {
    fn after(self, old: State) -> Option<Life> {
        match self {
            Self::Keep => old.life,
            Self::Set(life) => life,
        }
    }
}

impl Verb {
    fn run(self, old: State) -> (State, Answer) {
        let report = |return_old, applied| match return_old {
            true => Answer::Value(old.value),
            false => Answer::Applied(applied),
        };
        let holding = |number| State { value: Some(Value::Number(number)), ..old };
        let counter = match old.value {
            None => Some(0),
            Some(Value::Number(number)) => Some(number),
            Some(_) => None,
        };
        match (self, counter) {
            (Self::Get | Self::Lapse, _) => (old, Answer::Value(old.value)),
            (Self::Put { value, test, life, return_old }, _) if test.holds(old.value) => {
                (State { value: Some(value), life: life.after(old) }, report(return_old, true))
            }
            (Self::Put { return_old, .. }, _) => (old, report(return_old, false)),
            (Self::Delete { return_old }, _) => {
                (State::default(), report(return_old, old.value.is_some()))
            }
            (Self::Expire(_), _) if old.value.is_none() => (old, Answer::Applied(false)),
            (Self::Expire(life), _) => {
                (State { life: life.after(old), ..old }, Answer::Applied(true))
            }
            (Self::Increment(_) | Self::Spend(_), None) => (old, Answer::NotAnInteger),
            (Self::Increment(amount), Some(number)) => match number.checked_add(amount) {
                Some(sum) => (holding(sum), Answer::Number(sum)),
                None => (old, Answer::Overflow),
            },
            (Self::Spend(amount), Some(number)) => match number.checked_sub_unsigned(amount) {
                Some(left @ 0..) => (
                    old.value.map_or(old, |_| holding(left)),
                    Answer::Spent { applied: true, left },
                ),
                _ => (old, Answer::Spent { applied: false, left: number }),
            },
        }
    }
}

impl Step {
    pub fn lapse(time: u64) -> Self {
        let (call, end) = (time, Some(time));
        Self { verb: Verb::Lapse, answer: None, call, end, lapses: None, origin: usize::MAX }
    }

    /// The state after this step, if it can happen in `state`.
    pub fn apply(&self, state: State) -> Option<State> {
        if self.verb != Verb::Lapse && state.life.is_some_and(|life| self.call > life.latest) {
            return None;
        }
        let (next, answer) = self.verb.run(state);
        self.answer.is_none_or(|seen| seen == answer).then_some(next)
    }

    /// Whether it changes nothing, wherever it can happen.
    pub fn only_reads(&self) -> bool {
        match (self.verb, self.answer) {
            (Verb::Put { test, .. }, Some(Answer::Value(old))) => !test.holds(old),
            (Verb::Get, _) | (Verb::Delete { .. }, Some(Answer::Value(None))) => true,
            (_, Some(Answer::Applied(applied) | Answer::Spent { applied, .. })) => !applied,
            (_, answer) => matches!(answer, Some(Answer::NotAnInteger | Answer::Overflow)),
        }
    }

    /// What the key held just before, if the answer leaves one possibility.
    pub fn before(&self) -> Option<Option<Value>> {
        let number = match (self.verb, self.answer?) {
            (_, Answer::Value(old)) => return Some(old),
            (Verb::Put { test: Test::Equals(old), .. }, Answer::Applied(true)) => {
                return Some(Some(old));
            }
            (Verb::Put { test: Test::Absent, .. }, Answer::Applied(true))
            | (Verb::Put { test: Test::Present, .. }, Answer::Applied(false))
            | (Verb::Delete { .. } | Verb::Expire(_), Answer::Applied(false)) => return Some(None),
            (Verb::Increment(amount), Answer::Number(sum)) => sum.checked_sub(amount)?,
            (Verb::Spend(amount), Answer::Spent { applied, left }) => {
                left.checked_add_unsigned(if applied { amount } else { 0 })?
            }
            _ => return None,
        };
        // Zero may have been an absent key.
        (number != 0).then_some(Some(Value::Number(number)))
    }

    /// What the key holds just after, if this step changed it and there is one possibility.
    pub fn written(&self) -> Option<Option<Value>> {
        match (self.verb, self.answer) {
            _ if self.only_reads() => None,
            (Verb::Put { value, .. }, _) => Some(Some(value)),
            (Verb::Delete { .. }, _) => Some(None),
            (Verb::Increment(_), Some(Answer::Number(number)))
            | (Verb::Spend(1..), Some(Answer::Spent { left: number, .. })) => {
                Some(Some(Value::Number(number)))
            }
            _ => None,
        }
    }

    pub fn sets_expiry(&self) -> bool {
        let (Verb::Put { life, .. } | Verb::Expire(life)) = self.verb else { return false };
        matches!(life, NewLife::Set(Some(_)))
    }
}

/// Turns one key's operations into steps, in the order of their calls. Refused ones are left out,
/// so that any trace of them is a violation.
pub fn steps(operations: &[Operation], options: &Options) -> Vec<Step> {
    let slack = u64::try_from(options.expiry_slack.as_nanos()).unwrap_or(u64::MAX);
    let mut translator = Translator { texts: FxHashMap::default(), slack };
    let mut steps: Vec<Step> = (operations.iter().enumerate())
        .filter_map(|(origin, operation)| translator.step(origin, operation))
        .collect();
    steps.sort_by_key(|step| step.call);
    steps
}

struct Translator<'a> {
    texts: FxHashMap<&'a [u8], u32>,
    slack: u64,
}

impl<'a> Translator<'a> {
    fn step(&mut self, origin: usize, operation: &'a Operation) -> Option<Step> {
        let answer = match operation.reply {
            Reply::Refused => return None,
            Reply::Unknown | Reply::Unanswered => None,
            Reply::Value(ref value) => Some(Answer::Value(value.as_ref().map(|v| self.value(v)))),
            Reply::Applied(applied) => Some(Answer::Applied(applied)),
            Reply::Number(number) => Some(Answer::Number(number)),
            Reply::Spent { applied, left } => Some(Answer::Spent { applied, left }),
            Reply::NotAnInteger => Some(Answer::NotAnInteger),
            Reply::Overflow => Some(Answer::Overflow),
        };
        let (call, end) = (operation.call, answer.map(|_| operation.end));
        let lapses = (operation.reply == Reply::Unknown).then_some(operation.end);
        let verb = match operation.action {
            Action::Get if answer.is_none() => return None,
            Action::Get => Verb::Get,
            Action::Put { ref value, ref condition, expiry, return_old } => Verb::Put {
                value: self.value(value),
                test: self.test(condition),
                life: self.life(expiry, call, end.or(lapses)),
                return_old,
            },
            Action::Delete { return_old } => Verb::Delete { return_old },
            Action::Increment(amount) => Verb::Increment(amount),
            Action::Spend(amount) => Verb::Spend(amount),
            Action::Expire(expiry) => Verb::Expire(self.life(expiry, call, end.or(lapses))),
        };
        Some(Step { verb, answer, call, end, lapses, origin })
    }

    fn value(&mut self, bytes: &'a [u8]) -> Value {
        let number = str::from_utf8(bytes).ok().and_then(|text| text.parse::<i64>().ok());
        match number.filter(|number| number.to_string().as_bytes() == bytes) {
            Some(number) => Value::Number(number),
            None => {
                let next = self.texts.len() as u32;
                Value::Text(*self.texts.entry(bytes).or_insert(next))
            }
        }
    }

    fn test(&mut self, condition: &'a Condition) -> Test {
        match condition {
            Condition::Always => Test::Always,
            Condition::Absent => Test::Absent,
            Condition::Present => Test::Present,
            Condition::Equals(bytes) => Test::Equals(self.value(bytes)),
        }
    }

    fn life(&self, expiry: Expiry, call: u64, end: Option<u64>) -> NewLife {
        let (earliest, latest) = match expiry {
            Expiry::Never => return NewLife::Set(None),
            Expiry::Keep => return NewLife::Keep,
            Expiry::At(time) => (time, time),
            Expiry::After(span) => {
                (call.saturating_add(span), end.unwrap_or(u64::MAX).saturating_add(span))
            }
        };
        let (earliest, latest) =
            (earliest.saturating_sub(self.slack), latest.saturating_add(self.slack));
        NewLife::Set(Some(Life { earliest, latest }))
    }
}
