//! What each operation means when operations run one at a time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::Hash;

use indexmap::IndexSet;

use crate::Guard;

/// A value, in a form that is cheap to copy and compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Number(i64),
    /// The bits of a float that is not whole.
    Fraction(u64),
    Text(u32),
    Hash(u32),
    /// The hash whose names are its members.
    Set(u32),
    /// A rate limit's, which is some number. Its life says when it is full.
    Bucket,
    /// Any text that no reply shows and no condition names. All of those behave alike.
    Unseen,
}

impl Value {
    pub fn of_float(float: f64) -> Self {
        if float.fract() == 0.0 {
            Self::Number(float as i64)
        } else {
            Self::Fraction(float.to_bits())
        }
    }
}

/// A key cannot expire before `earliest`, and no operation called after `latest` may find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Life {
    pub earliest: u64,
    pub latest: u64,
}

impl Life {
    fn overlaps(self, other: Self) -> bool {
        self.earliest <= other.latest && other.earliest <= self.latest
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub value: Option<Value>,
    pub life: Option<Life>,
    /// Those of its fields, if any has one.
    pub lives: Option<u32>,
}

impl State {
    /// Whether the key or one of its fields must have expired before `time`.
    pub fn is_over_at(self, time: u64, tables: &Tables) -> bool {
        self.life.into_iter().chain(self.lives(tables).into_values()).any(|life| time > life.latest)
    }

    /// What it may become through one expiry, no later than `time`.
    pub fn expiries(self, time: u64, tables: &Tables) -> impl Iterator<Item = Self> {
        let whole = self.life.filter(|life| life.earliest <= time).map(|_| Self::default());
        let due = self.lives(tables).into_iter().filter(move |(_, life)| life.earliest <= time);
        whole
            .into_iter()
            .chain(due.map(move |(name, _)| Verb::DeleteField(name).run(self, tables).0))
    }

    fn lives(self, tables: &Tables) -> Lives {
        self.lives.map(|lives| tables.lives.get(lives)).unwrap_or_default()
    }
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
    DeleteIfEquals(Value),
    Increment(i64),
    Spend(u64),
    Expire(NewLife),
    GetFields,
    SetFields {
        fields: u32,
        replace: bool,
    },
    DeleteField(Value),
    IncrementField(Value, i64),
    Atomic(u32),
    PutFields {
        fields: u32,
        life: NewLife,
        exists: Option<bool>,
        fields_exist: Option<bool>,
    },
    ExpireFieldIf {
        name: Value,
        life: NewLife,
        guard: Guard,
        /// The guard's verdict on two times whose bounds overlap.
        in_doubt: bool,
    },
    ExpireFields {
        names: u32,
        life: NewLife,
        return_old: bool,
    },
    SpendFields(u32),
    IncrementUpTo(i64, i64),
    IncrementFloat {
        field: Option<Value>,
        by: Value,
    },
    GetLife(Option<Value>),
    GetMembers,
    AddMembers(u32),
    RemoveMembers(u32),
    Throttle {
        /// The bounds on its steward's clock.
        now: Life,
        cost: u64,
        most: u64,
        /// The verdict, where those bounds leave it open.
        in_doubt: bool,
    },
    /// No client's doing. It marks the time after which some optional steps cannot happen.
    Lapse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    Value(Option<Value>),
    Applied(bool),
    Number(i64),
    Spent {
        applied: bool,
        left: i64,
    },
    NotAnInteger,
    Overflow,
    WrongType,
    IdReused,
    Steps(u32),
    Sum(Value),
    /// That of a key or a field, if it exists.
    Life(Option<NewLife>),
    /// Whether it was allowed, and when the bucket is full.
    Throttled(bool, Life),
    /// What nothing answers.
    Contradiction,
}

impl Answer {
    /// Whether both can be true. A time of expiry is known only within bounds.
    pub fn fits(self, other: Self, tables: &Tables) -> bool {
        match (self, other) {
            _ if self == other => true,
            (
                Self::Life(Some(NewLife::Set(Some(one)))),
                Self::Life(Some(NewLife::Set(Some(other)))),
            ) => one.overlaps(other),
            (Self::Throttled(seen, one), Self::Throttled(allowed, other)) => {
                seen == allowed && one.overlaps(other)
            }
            (Self::Value(Some(Value::Number(_))), Self::Value(Some(Value::Bucket))) => true,
            (Self::Steps(one), Self::Steps(other)) => {
                let [one, other] = [one, other].map(|it| tables.answers.get(it));
                one.len() == other.len()
                    && one.iter().zip(other).all(|(one, other)| one.fits(other, tables))
            }
            _ => false,
        }
    }
}

/// A hash's values by their names.
pub type Fields = BTreeMap<Value, Value>;
pub type Lives = BTreeMap<Value, Life>;

/// Numbers for what is too large to copy in every try.
#[derive(Default)]
pub struct Tables {
    pub hashes: Table<Fields>,
    pub lives: Table<Lives>,
    pub amounts: Table<Vec<(Value, u64)>>,
    pub lists: Table<Vec<Verb>>,
    pub answers: Table<Vec<Answer>>,
}

/// Gives equal things one number.
#[derive(Default)]
pub struct Table<T>(RefCell<IndexSet<T>>);

impl<T: Clone + Eq + Hash> Table<T> {
    pub fn number(&self, thing: T) -> u32 {
        self.0.borrow_mut().insert_full(thing).0 as u32
    }

    pub fn get(&self, number: u32) -> T {
        self.0.borrow()[number as usize].clone()
    }
}

impl Tables {
    /// A hash with no fields is an absent key.
    pub fn hash(&self, fields: Fields) -> Option<Value> {
        (!fields.is_empty()).then(|| Value::Hash(self.hashes.number(fields)))
    }

    /// So is a set with no members.
    pub fn set(&self, members: Fields) -> Option<Value> {
        (!members.is_empty()).then(|| Value::Set(self.hashes.number(members)))
    }
}

impl Test {
    pub fn holds(self, value: Option<Value>) -> bool {
        match self {
            Self::Always => true,
            Self::Absent => value.is_none(),
            Self::Present => value.is_some(),
            Self::Equals(wanted) => value == Some(wanted),
        }
    }
}

impl NewLife {
    fn give(self, name: Value, lives: &mut Lives) {
        match self {
            Self::Keep => None,
            Self::Set(Some(life)) => lives.insert(name, life),
            Self::Set(None) => lives.remove(&name),
        };
    }

    /// Whether it may replace `old`, if the bounds of the two times tell.
    fn passes(self, guard: Guard, old: Option<Life>) -> Option<bool> {
        let is_before = |one: Option<Life>, other: Option<Life>| match one.zip(other) {
            Some((one, other)) if one.latest < other.earliest => Some(true),
            Some((one, other)) => (one.earliest >= other.latest).then_some(false),
            None => Some(one.is_some()),
        };
        let new = if let Self::Set(new) = self { new } else { old };
        match guard {
            Guard::HasNone => Some(old.is_none()),
            Guard::HasOne => Some(old.is_some()),
            Guard::NewIsLater => is_before(old, new),
            Guard::NewIsSooner => is_before(new, old),
        }
    }

    fn after(self, old: State) -> Option<Life> {
        match self {
            Self::Keep => old.life,
            Self::Set(life) => life,
        }
    }
}

impl Verb {
    pub fn run(self, old: State, tables: &Tables) -> (State, Answer) {
        if let Self::Atomic(list) = self {
            let (mut state, mut answers) = (old, Vec::new());
            for verb in tables.lists.get(list) {
                let answer;
                (state, answer) = verb.run(state, tables);
                answers.push(answer);
            }
            return (state, Answer::Steps(tables.answers.number(answers)));
        }
        if self.is_for_sets() {
            return match old.value {
                None => self.run_on_set(old, Fields::new(), tables),
                Some(Value::Set(set)) => self.run_on_set(old, tables.hashes.get(set), tables),
                Some(_) => (old, Answer::WrongType),
            };
        }
        match (old.value, self.is_for_hashes()) {
            (None, true) => self.run_on_hash(old, Fields::new(), tables),
            (Some(Value::Hash(hash)), true) => {
                self.run_on_hash(old, tables.hashes.get(hash), tables)
            }
            (Some(_), true) => (old, Answer::WrongType),
            (Some(Value::Hash(_) | Value::Set(_)), false) if !self.takes_any_key() => {
                (old, Answer::WrongType)
            }
            (_, false) => self.run_on_string(old),
        }
    }

    pub fn is_for_hashes(self) -> bool {
        matches!(
            self,
            Self::GetFields
                | Self::SetFields { .. }
                | Self::DeleteField(_)
                | Self::IncrementField(..)
                | Self::PutFields { .. }
                | Self::ExpireFieldIf { .. }
                | Self::ExpireFields { .. }
                | Self::SpendFields(_)
                | Self::IncrementFloat { field: Some(_), .. }
                | Self::GetLife(Some(_))
        )
    }

    pub fn is_for_sets(self) -> bool {
        matches!(self, Self::GetMembers | Self::AddMembers(_) | Self::RemoveMembers(_))
    }

    fn run_on_set(self, old: State, mut members: Fields, tables: &Tables) -> (State, Answer) {
        let before = members.len();
        match self {
            Self::AddMembers(given) => members.extend(tables.hashes.get(given)),
            Self::RemoveMembers(given) => {
                tables.hashes.get(given).keys().for_each(|it| _ = members.remove(it))
            }
            _ => return (old, Answer::Value(old.value)),
        }
        let (count, value) = (members.len().abs_diff(before), tables.set(members));
        (State { value, life: value.and(old.life), lives: None }, Answer::Number(count as i64))
    }

    /// Whether it neither shows nor compares what the key holds.
    fn takes_any_key(self) -> bool {
        match self {
            Self::Put { test, return_old, .. } => !return_old && !matches!(test, Test::Equals(_)),
            Self::Delete { return_old } => !return_old,
            _ => matches!(self, Self::Expire(_) | Self::GetLife(None) | Self::Lapse),
        }
    }

    fn run_on_hash(self, old: State, mut fields: Fields, tables: &Tables) -> (State, Answer) {
        let (before, mut lives) = (fields.len(), old.lives(tables));
        let answer = match self {
            Self::SetFields { fields: given, replace } => {
                let mut given = tables.hashes.get(given);
                given.retain(|name, _| replace || !fields.contains_key(name));
                lives.retain(|name, _| !given.contains_key(name));
                fields.extend(given);
                Answer::Number((fields.len() - before) as i64)
            }
            Self::DeleteField(name) => Answer::Number(fields.remove(&name).is_some().into()),
            Self::IncrementField(name, amount) => {
                let Some(number) = counter(fields.get(&name).copied()) else {
                    return (old, Answer::NotAnInteger);
                };
                let Some(sum) = number.checked_add(amount) else { return (old, Answer::Overflow) };
                fields.insert(name, Value::Number(sum));
                Answer::Number(sum)
            }
            Self::IncrementFloat { field: Some(name), by } => {
                let Some(sum) = float_sum(fields.get(&name).copied(), by) else {
                    return (old, Answer::NotAnInteger);
                };
                fields.insert(name, sum);
                Answer::Sum(sum)
            }
            Self::GetLife(Some(name)) => {
                Answer::Life(fields.get(&name).map(|_| NewLife::Set(lives.get(&name).copied())))
            }
            Self::ExpireFieldIf { name, .. } if !fields.contains_key(&name) => Answer::Number(-2),
            Self::ExpireFieldIf { name, life, guard, in_doubt } => {
                if !life.passes(guard, lives.get(&name).copied()).unwrap_or(in_doubt) {
                    return (old, Answer::Number(0));
                }
                life.give(name, &mut lives);
                Answer::Number(1)
            }
            Self::PutFields { fields: given, life, exists, fields_exist } => {
                let given = tables.hashes.get(given);
                let is_otherwise =
                    |wanted| given.keys().any(|it| fields.contains_key(it) != wanted);
                if exists == Some(fields.is_empty()) || fields_exist.is_some_and(is_otherwise) {
                    return (old, Answer::Applied(false));
                }
                given.keys().for_each(|name| life.give(*name, &mut lives));
                fields.extend(given);
                Answer::Applied(true)
            }
            Self::ExpireFields { names, life, return_old } => {
                let mut names = tables.amounts.get(names);
                names.retain(|(name, _)| fields.contains_key(name));
                names.iter().for_each(|(name, _)| life.give(*name, &mut lives));
                if return_old {
                    Answer::Value(old.value)
                } else {
                    Answer::Number(names.len() as i64)
                }
            }
            Self::SpendFields(amounts) => match spend(&mut fields, &tables.amounts.get(amounts)) {
                Some(answers) => Answer::Steps(tables.answers.number(answers)),
                None => return (old, Answer::NotAnInteger),
            },
            _ => return (old, Answer::Value(old.value)),
        };
        lives.retain(|name, _| fields.contains_key(name));
        let (lives, value) =
            ((!lives.is_empty()).then(|| tables.lives.number(lives)), tables.hash(fields));
        (State { value, life: value.and(old.life), lives }, answer)
    }

    fn run_on_string(self, old: State) -> (State, Answer) {
        let report = |return_old, applied| match return_old {
            true => Answer::Value(old.value),
            false => Answer::Applied(applied),
        };
        let holding = |number| State { value: Some(Value::Number(number)), ..old };
        match (self, counter(old.value)) {
            (Self::Put { value, test, life, return_old }, _) if test.holds(old.value) => (
                State { value: Some(value), life: life.after(old), lives: None },
                report(return_old, true),
            ),
            (Self::Put { return_old, .. }, _) => (old, report(return_old, false)),
            (Self::Delete { return_old }, _) => {
                (State::default(), report(return_old, old.value.is_some()))
            }
            (Self::DeleteIfEquals(value), _) if old.value == Some(value) => {
                (State::default(), Answer::Applied(true))
            }
            (Self::DeleteIfEquals(_), _) => (old, Answer::Applied(false)),
            (Self::Expire(_), _) if old.value.is_none() => (old, Answer::Applied(false)),
            (Self::Expire(life), _) => {
                (State { life: life.after(old), ..old }, Answer::Applied(true))
            }
            (Self::Throttle { .. }, None) if old.value != Some(Value::Bucket) => {
                (old, Answer::NotAnInteger)
            }
            (Self::Throttle { now, cost, most, in_doubt }, _) => {
                throttle(old, now, (cost, most), in_doubt)
            }
            (Self::GetLife(_), _) => (old, Answer::Life(old.value.map(|_| NewLife::Set(old.life)))),
            (Self::IncrementFloat { by, .. }, _) => match float_sum(old.value, by) {
                Some(sum) => (State { value: Some(sum), ..old }, Answer::Sum(sum)),
                None => (old, Answer::NotAnInteger),
            },
            (Self::Increment(_) | Self::IncrementUpTo(..) | Self::Spend(_), None) => {
                (old, Answer::NotAnInteger)
            }
            (Self::IncrementUpTo(by, most), Some(number)) => match number.checked_add(by) {
                Some(left) if left <= most => {
                    (holding(left), Answer::Spent { applied: true, left })
                }
                None if by < 0 => (old, Answer::Overflow),
                _ => (old, Answer::Spent { applied: false, left: number }),
            },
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
            _ => (old, Answer::Value(old.value)),
        }
    }
}

fn throttle(old: State, now: Life, (cost, most): (u64, u64), in_doubt: bool) -> (State, Answer) {
    let was = old.life.unwrap_or(Life { earliest: 0, latest: 0 });
    let has_room = |full: u64, now: u64| full.saturating_sub(now).saturating_add(cost) <= most;
    let allowed =
        has_room(was.latest, now.earliest) || in_doubt && has_room(was.earliest, now.latest);
    let later =
        |one: u64, other: u64| one.max(other).saturating_add(if allowed { cost } else { 0 });
    let full =
        Life { earliest: later(was.earliest, now.earliest), latest: later(was.latest, now.latest) };
    let new = State { value: Some(Value::Bucket), life: Some(full), lives: None };
    (if allowed { new } else { old }, Answer::Throttled(allowed, full))
}

/// An absent value counts as zero.
fn counter(value: Option<Value>) -> Option<i64> {
    match value {
        None => Some(0),
        Some(Value::Number(number)) => Some(number),
        Some(_) => None,
    }
}

fn float_sum(value: Option<Value>, by: Value) -> Option<Value> {
    let float = |value| match value {
        Some(Value::Fraction(bits)) => Some(f64::from_bits(bits)),
        _ => counter(value).map(|number| number as f64),
    };
    Some(Value::of_float(float(value)? + float(Some(by))?))
}

/// Takes all of the amounts or none, unless a field is no counter.
fn spend(fields: &mut Fields, amounts: &[(Value, u64)]) -> Option<Vec<Answer>> {
    let spent = amounts.iter().try_fold(fields.clone(), |mut fields, &(name, amount)| {
        let left = counter(Some(*fields.get(&name)?))?.checked_sub_unsigned(amount)?;
        fields.insert(name, Value::Number(left));
        (left >= 0).then_some(fields)
    });
    let applied = spent.map(|spent| *fields = spent).is_some();
    let answer = |name| Some(Answer::Spent { applied, left: counter(fields.get(name).copied())? });
    amounts.iter().map(|(name, _)| answer(name)).collect()
}
