//! Turns one key's operations into steps.

use std::str::FromStr;

use rustc_hash::FxHashMap;

use crate::model::{Answer, Fields, Life, NewLife, Tables, Test, Value, Verb};
use crate::step::Step;
use crate::{Action, Condition, Expiry, Field, Operation, Options, Reply, attempts};

/// The steps come in the order of their calls. Refused operations are left out, so that any trace
/// of them is a violation.
pub fn steps(operations: &[Operation], options: &Options, tables: &Tables) -> Vec<Step> {
    let slack = [options.expiry_slack, options.expiry_slack.saturating_add(options.expiry_lag)]
        .map(|span| u64::try_from(span.as_nanos()).unwrap_or(u64::MAX));
    let mut translator = Translator { texts: FxHashMap::default(), slack, tables };
    let (mut steps, mut with_ids) = (Vec::with_capacity(operations.len()), Vec::new());
    for (origin, operation) in operations.iter().enumerate() {
        match (translator.step(origin, operation), &operation.action) {
            (Some(step), Action::Once { id, .. }) => with_ids.push((*id, step)),
            (step, _) => steps.extend(step),
        }
    }
    with_ids.sort_by_key(|(id, step)| (*id, step.end.is_none(), step.end));
    for same_id in with_ids.chunk_by(|one, other| one.0 == other.0) {
        attempts::join(same_id.iter().map(|(_, step)| *step), &mut steps);
    }
    steps.sort_by_key(|step| step.call);
    steps
}

/// The number whose shortest spelling this is.
fn spelled<T: FromStr + ToString>(bytes: &[u8]) -> Option<T> {
    str::from_utf8(bytes).ok()?.parse().ok().filter(|it: &T| it.to_string().as_bytes() == bytes)
}

struct Translator<'a> {
    texts: FxHashMap<&'a [u8], u32>,
    /// How early and how late a key may expire.
    slack: [u64; 2],
    tables: &'a Tables,
}

impl<'a> Translator<'a> {
    fn step(&mut self, origin: usize, operation: &'a Operation) -> Option<Step> {
        let answer = self.answer(&operation.reply, operation);
        if operation.reply == Reply::Refused || answer.is_none() && operation.action.only_reads() {
            return None;
        }
        let (call, end) = (operation.call, answer.map(|_| operation.end));
        let lapses = (operation.reply == Reply::Unknown).then_some(operation.end);
        let mut verb = self.verb(&operation.action, call, end.or(lapses));
        // A step with no answer is optional, which covers the other verdict.
        if let Verb::ExpireFieldIf { in_doubt, .. } = &mut verb {
            *in_doubt = answer != Some(Answer::Number(0));
        }
        if let Verb::Throttle { in_doubt, .. } = &mut verb {
            *in_doubt = !matches!(answer, Some(Answer::Throttled(false, _)));
        }
        Some(Step { verb, answer, call, end, lapses, origin })
    }

    fn answer(&mut self, reply: &'a Reply, of: &Operation) -> Option<Answer> {
        Some(match *reply {
            Reply::Refused | Reply::Unknown | Reply::Unanswered => return None,
            Reply::Value(ref value) => Answer::Value(value.as_ref().map(|v| self.value(v))),
            Reply::Applied(applied) => Answer::Applied(applied),
            Reply::Number(number) => Answer::Number(number),
            Reply::Spent { applied, left } => Answer::Spent { applied, left },
            Reply::Fields(ref fields) => {
                let fields = self.fields(fields);
                Answer::Value(self.tables.hash(fields))
            }
            Reply::Members(ref members) => {
                let members = self.members(members);
                Answer::Value(self.tables.set(members))
            }
            Reply::Throttled { allowed, full_in: [least, most] } => Answer::Throttled(
                allowed,
                self.widened(of.call.saturating_add(least), of.end.saturating_add(most)),
            ),
            Reply::Steps(ref replies) => {
                let answer = |reply| self.answer(reply, of).unwrap_or(Answer::Contradiction);
                let answers = replies.iter().map(answer).collect();
                Answer::Steps(self.tables.answers.number(answers))
            }
            Reply::NotAnInteger => Answer::NotAnInteger,
            Reply::Overflow => Answer::Overflow,
            Reply::WrongType => Answer::WrongType,
            Reply::IdReused => Answer::IdReused,
            Reply::Sum(ref sum) => Answer::Sum(self.value(sum)),
            Reply::Expiry(expiry) => {
                Answer::Life(expiry.map(|it| self.life(it, of.call, Some(of.end))))
            }
        })
    }

    fn verb(&mut self, action: &'a Action, call: u64, end: Option<u64>) -> Verb {
        let tables = self.tables;
        match *action {
            Action::Get => Verb::Get,
            Action::Put { ref value, ref condition, expiry, return_old } => Verb::Put {
                value: self.value(value),
                test: self.test(condition),
                life: self.life(expiry, call, end),
                return_old,
            },
            Action::Delete { return_old } => Verb::Delete { return_old },
            Action::DeleteIfEquals(ref value) => Verb::DeleteIfEquals(self.value(value)),
            Action::Increment(amount) => Verb::Increment(amount),
            Action::Spend(amount) => Verb::Spend(amount),
            Action::Expire(expiry) => Verb::Expire(self.life(expiry, call, end)),
            Action::Once { ref action, .. } => self.verb(action, call, end),
            Action::GetFields => Verb::GetFields,
            Action::GetMembers => Verb::GetMembers,
            Action::AddMembers(ref members) => {
                Verb::AddMembers(tables.hashes.number(self.members(members)))
            }
            Action::RemoveMembers(ref members) => {
                Verb::RemoveMembers(tables.hashes.number(self.members(members)))
            }
            Action::Throttle { cost, most } => Verb::Throttle {
                now: self.widened(call, end.unwrap_or(u64::MAX)),
                cost,
                most,
                in_doubt: true,
            },
            Action::SetFields { ref fields, replace } => {
                Verb::SetFields { fields: tables.hashes.number(self.fields(fields)), replace }
            }
            Action::DeleteField(ref name) => Verb::DeleteField(self.value(name)),
            Action::IncrementField(ref name, by) => Verb::IncrementField(self.value(name), by),
            Action::PutFields(ref fields, expiry) => Verb::PutFields {
                fields: tables.hashes.number(self.fields(fields)),
                life: self.life(expiry, call, end),
                exists: None,
                fields_exist: None,
            },
            Action::PutFieldsIf { ref fields, expiry, exists, fields_exist } => Verb::PutFields {
                fields: tables.hashes.number(self.fields(fields)),
                life: self.life(expiry, call, end),
                exists,
                fields_exist,
            },
            Action::ExpireFieldIf { ref name, expiry, guard } => {
                let (name, life) = (self.value(name), self.life(expiry, call, end));
                Verb::ExpireFieldIf { name, life, guard, in_doubt: true }
            }
            Action::ExpireFields { ref names, expiry, return_old } => {
                let names =
                    tables.amounts.number(names.iter().map(|it| (self.value(it), 0)).collect());
                Verb::ExpireFields { names, life: self.life(expiry, call, end), return_old }
            }
            Action::SpendFields(ref amounts) => {
                let amounts = amounts.iter().map(|(name, amount)| (self.value(name), *amount));
                Verb::SpendFields(tables.amounts.number(amounts.collect()))
            }
            Action::IncrementUpTo { by, most } => Verb::IncrementUpTo(by, most),
            Action::IncrementFloat { ref field, ref by } => Verb::IncrementFloat {
                field: field.as_ref().map(|name| self.value(name)),
                by: self.value(by),
            },
            Action::GetExpiry(ref field) => {
                Verb::GetLife(field.as_ref().map(|name| self.value(name)))
            }
            Action::Atomic(ref actions) => {
                let verbs = actions.iter().map(|action| self.verb(action, call, end)).collect();
                Verb::Atomic(tables.lists.number(verbs))
            }
        }
    }

    fn fields(&mut self, fields: &'a [Field]) -> Fields {
        fields.iter().map(|(name, value)| (self.value(name), self.value(value))).collect()
    }

    fn members(&mut self, members: &'a [Vec<u8>]) -> Fields {
        members.iter().map(|member| (self.value(member), Value::Unseen)).collect()
    }

    fn value(&mut self, bytes: &'a [u8]) -> Value {
        let fraction = || spelled::<f64>(bytes).filter(|it| it.is_finite() && it.fract() != 0.0);
        let number = spelled(bytes).map(Value::Number).or_else(|| fraction().map(Value::of_float));
        number.unwrap_or_else(|| {
            let next = self.texts.len() as u32;
            Value::Text(*self.texts.entry(bytes).or_insert(next))
        })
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
        NewLife::Set(Some(self.widened(earliest, latest)))
    }

    /// What a steward's clock may show between these two times.
    fn widened(&self, earliest: u64, latest: u64) -> Life {
        Life {
            earliest: earliest.saturating_sub(self.slack[0]),
            latest: latest.saturating_add(self.slack[1]),
        }
    }
}
