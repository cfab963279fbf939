//! What a check found.

use std::fmt;

use serde::Serialize;

use crate::Operation;
use crate::operation::Quoted;

/// How many keys, and how many operations of each, a report prints.
const SHOWN_KEYS: usize = 3;
const SHOWN_OPERATIONS: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Linearizable,
    /// The search gave up on some key. That is not a pass.
    Undecided,
    Violated,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub keys: u64,
    pub operations: u64,
    pub violations: Vec<Violation>,
    pub undecided: Vec<Vec<u8>>,
}

/// A part of one key's history that no order explains.
#[derive(Clone, Debug)]
pub struct Violation {
    pub key: Vec<u8>,
    /// The operation whose reply fixes the value at the start of the part. With none, the part
    /// starts where the history does.
    pub after: Option<Operation>,
    /// By the time of their end.
    pub operations: Vec<Operation>,
    /// Refused writes of that time, one of which may have been applied.
    pub refused: Vec<Operation>,
    /// Writes with unknown outcomes that were final before the part, and may have come late.
    pub lapsed: Vec<Operation>,
}

impl Report {
    pub fn verdict(&self) -> Verdict {
        if !self.violations.is_empty() {
            Verdict::Violated
        } else if !self.undecided.is_empty() {
            Verdict::Undecided
        } else {
            Verdict::Linearizable
        }
    }

    /// Adds the report on other keys.
    pub fn merge(&mut self, other: Self) {
        self.keys += other.keys;
        self.operations += other.operations;
        self.violations.extend(other.violations);
        self.undecided.extend(other.undecided);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { keys, operations, violations, undecided } = self;
        write!(f, "{operations} operations on {keys} keys: ")?;
        write!(f, "{} not linearizable, {} undecided", violations.len(), undecided.len())?;
        for key in undecided.iter().take(SHOWN_KEYS) {
            write!(f, "\nkey {} is undecided", Quoted(key))?;
        }
        violations.iter().take(SHOWN_KEYS).try_for_each(|violation| write!(f, "\n{violation}"))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key {} is not linearizable. ", Quoted(&self.key))?;
        match &self.after {
            Some(operation) => write!(f, "After\n  {operation}\nno order explains")?,
            None => write!(f, "It was absent, and no order explains")?,
        }
        list(f, &self.operations)?;
        let suspects = [("must have had no effect", &self.refused), ("were final", &self.lapsed)];
        for (claim, writes) in suspects.into_iter().filter(|(_, writes)| !writes.is_empty()) {
            write!(f, "\nwhile these {claim}")?;
            list(f, writes)?;
        }
        Ok(())
    }
}

fn list(f: &mut fmt::Formatter<'_>, operations: &[Operation]) -> fmt::Result {
    let skipped = operations.len().saturating_sub(SHOWN_OPERATIONS);
    if skipped > 0 {
        write!(f, "\n  ({skipped} earlier operations)")?;
    }
    operations[skipped..].iter().try_for_each(|operation| write!(f, "\n  {operation}"))
}
