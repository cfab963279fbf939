//! An operation as the search sees it, and what its answer tells of the key before and after.

use crate::model::{Answer, NewLife, State, Tables, Test, Value, Verb};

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

impl Step {
    pub fn lapse(time: u64) -> Self {
        let (call, end) = (time, Some(time));
        Self { verb: Verb::Lapse, answer: None, call, end, lapses: None, origin: usize::MAX }
    }

    /// The state after this step, if it can happen in `state`.
    pub fn apply(&self, state: State, tables: &Tables) -> Option<State> {
        if self.verb != Verb::Lapse && state.is_over_at(self.call, tables) {
            return None;
        }
        let (next, answer) = self.verb.run(state, tables);
        self.answer.is_none_or(|seen| seen.fits(answer, tables)).then_some(next)
    }

    /// Whether it changes nothing, wherever it can happen.
    pub fn only_reads(&self) -> bool {
        match (self.verb, self.answer) {
            (Verb::Put { test, .. }, Some(Answer::Value(old))) => !test.holds(old),
            (Verb::Get | Verb::GetFields | Verb::GetMembers | Verb::GetLife(_), _)
            | (Verb::AddMembers(_) | Verb::RemoveMembers(_), Some(Answer::Number(0)))
            | (_, Some(Answer::Throttled(false, _)))
            | (Verb::ExpireFieldIf { .. }, Some(Answer::Number(..1)))
            | (Verb::Delete { .. }, Some(Answer::Value(None))) => true,
            (_, Some(Answer::Applied(applied) | Answer::Spent { applied, .. })) => !applied,
            (_, Some(Answer::NotAnInteger | Answer::Overflow | Answer::WrongType)) => true,
            _ => false,
        }
    }

    /// What the key held just before, if the answer leaves one possibility.
    pub fn before(&self) -> Option<Option<Value>> {
        let number = match (self.verb, self.answer?) {
            (_, Answer::Value(old)) => return Some(old),
            (
                Verb::Put { test: Test::Equals(old), .. } | Verb::DeleteIfEquals(old),
                Answer::Applied(true),
            ) => {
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
            (Verb::Delete { .. } | Verb::DeleteIfEquals(_), _) => Some(None),
            (Verb::Increment(_), Some(Answer::Number(number)))
            | (Verb::Spend(1..), Some(Answer::Spent { left: number, .. })) => {
                Some(Some(Value::Number(number)))
            }
            _ => None,
        }
    }

    /// Whether it may leave a value that [`Self::written`] does not name, other than a counter's.
    pub fn is_opaque(&self) -> bool {
        (self.verb.is_for_hashes()
            || self.verb.is_for_sets()
            || matches!(
                self.verb,
                Verb::Atomic(_)
                    | Verb::IncrementUpTo(..)
                    | Verb::IncrementFloat { .. }
                    | Verb::Throttle { .. }
            ))
            && !self.only_reads()
    }

    pub fn may_time_fields(&self, tables: &Tables) -> bool {
        let does = |verb: &Verb| {
            matches!(
                verb,
                Verb::PutFields { .. } | Verb::ExpireFields { .. } | Verb::ExpireFieldIf { .. }
            )
        };
        if let Verb::Atomic(list) = self.verb {
            tables.lists.get(list).iter().any(does)
        } else {
            does(&self.verb)
        }
    }

    pub fn may_set_expiry(&self) -> bool {
        match self.verb {
            Verb::Put { life, .. }
            | Verb::Expire(life)
            | Verb::PutFields { life, .. }
            | Verb::ExpireFieldIf { life, .. }
            | Verb::ExpireFields { life, .. } => matches!(life, NewLife::Set(Some(_))),
            verb => matches!(verb, Verb::Atomic(_) | Verb::Throttle { .. }),
        }
    }
}
