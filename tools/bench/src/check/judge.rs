//! Makes one generator's writes, and judges its answers against the ledger.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use hotshard_client::{Answer, Condition, Error, Expiry, Job, Outcome, Write};
use hotshard_format::write::parse_counter;
use serde::{Deserialize, Serialize};

use super::ledger::{ACKNOWLEDGED, BEGUN, FLOOR, REFUSED};
use super::{Ledger, Seen, Total};
use crate::traffic::{Key, Kind, Stamp, Values};

/// The reach of a put that the store said it would never apply.
const NEVER_APPLIED: u32 = u32::MAX;
const EXAMPLES: usize = 10;

/// What is wrong with an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wrong {
    #[error("older than a write that was acknowledged before the request began")]
    Stale,
    #[error("damaged, or another key's")]
    Damaged,
    #[error("absent or lost, but it exists")]
    Missing,
    #[error("present, but it was never written")]
    Phantom,
    #[error("shows a write that was refused or never sent")]
    Unearned,
    #[error("its total is not the number of its increments")]
    Total,
}

/// A count of wrong answers, with the first few spelt out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wrongs {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Wrongs {
    #[cold]
    pub fn add(&mut self, key: Key, wrong: Wrong) {
        self.merge(&Self { count: 1, examples: vec![format!("{key}: {wrong}")] });
    }

    pub fn merge(&mut self, other: &Self) {
        self.count += other.count;
        let room = EXAMPLES - self.examples.len();
        self.examples.extend(other.examples.iter().take(room).cloned());
    }
}

/// An update that has begun.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub key: Key,
    stamp: Stamp,
    floor: u32,
}

pub struct Judge {
    ledger: Arc<Ledger>,
    values: Values,
    writer: u32,
    puts: u32,
}

impl Judge {
    pub fn new(ledger: Arc<Ledger>, values: Values, writer: u32) -> Self {
        Self { ledger, values, writer, puts: 0 }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The put that gives `key` its first value.
    pub fn preload(&self, key: Key) -> Job {
        let value = match key.kind {
            Kind::Budget => key.opening_balance().to_string().into_bytes(),
            _ => self.values.make(key.id, Stamp::default()),
        };
        Job::Write { key: key.name().to_vec(), write: put(value) }
    }

    /// What a lookup that has not been sent yet must not fall below.
    #[inline]
    pub fn floor(&self, key: Key) -> u32 {
        self.ledger.entry(key).map_or(0, |entry| entry[FLOOR].load(SeqCst))
    }

    /// Begins an increment of a budget, or a put of a feature.
    #[inline]
    pub fn begin(&mut self, key: Key) -> (Ticket, Job) {
        let begun = self.ledger.entry(key).map_or(0, |entry| entry[BEGUN].fetch_add(1, SeqCst));
        let stamp = Stamp { version: begun + 1, writer: self.writer, serial: self.puts };
        let write = if key.kind == Kind::Budget {
            Write::Increment(1)
        } else {
            self.puts = self.puts.saturating_add(1);
            put(self.values.make(key.id, stamp))
        };
        let ticket = Ticket { key, stamp, floor: self.floor(key) };
        (ticket, Job::Write { key: key.name().to_vec(), write })
    }

    /// Enters the end of an update. Says what it wrote, if it was acknowledged.
    #[inline]
    pub fn end(&self, ticket: Ticket, end: &Result<Outcome, Error>) -> Result<Option<Seen>, Wrong> {
        let Ticket { key, stamp, floor } = ticket;
        match (key.kind, end) {
            (_, Err(Error::Unknown)) => Ok(None),
            (_, Err(Error::TryAgain | Error::OutOfMemory)) => {
                self.refused(key, stamp);
                Ok(None)
            }
            (_, Err(Error::DataLoss)) => Err(Wrong::Missing),
            (_, Err(_) | Ok(Outcome { applied: false, .. })) => Err(Wrong::Damaged),
            (Kind::Budget, Ok(outcome)) => {
                let entry = self.ledger.entry(key).expect("every budget is tracked");
                entry[ACKNOWLEDGED].fetch_add(1, SeqCst);
                let count = self.count(key, outcome.number, floor + 1)?;
                entry[FLOOR].fetch_max(count, SeqCst);
                Ok(Some(Seen::Count(count)))
            }
            (_, Ok(_)) => {
                if let Some(entry) = self.ledger.entry(key) {
                    self.log_reach(stamp, entry[BEGUN].load(SeqCst));
                    entry[FLOOR].fetch_max(stamp.version, SeqCst);
                }
                Ok(Some(Seen::Put(stamp)))
            }
        }
    }

    fn refused(&self, key: Key, stamp: Stamp) {
        match self.ledger.entry(key) {
            Some(entry) if key.kind == Kind::Budget => _ = entry[REFUSED].fetch_add(1, SeqCst),
            _ => self.log_reach(stamp, NEVER_APPLIED),
        }
    }

    #[inline]
    fn log_reach(&self, stamp: Stamp, reach: u32) {
        if let Some(word) = self.ledger.reach(stamp.writer, stamp.serial) {
            word.store(reach, SeqCst);
        }
    }

    /// Judges a lookup that began at `floor`. Says what it saw, if it was answered.
    #[inline]
    pub fn read(&self, key: Key, floor: u32, answer: Answer<'_>) -> Result<Option<Seen>, Wrong> {
        let seen = match (key.kind, answer) {
            (Kind::Feature, Answer::Value { value, .. }) => {
                let stamp = self.values.verify(key.id, value).ok_or(Wrong::Damaged)?;
                if stamp.version != floor {
                    self.check_reach(stamp, floor)?;
                }
                Seen::Put(stamp)
            }
            (Kind::Budget, Answer::Value { value, .. }) => {
                let count = self.count(key, parse_counter(value).ok_or(Wrong::Damaged)?, floor)?;
                // With no ledger in common, what this generator has read is its best knowledge of
                // the others' increments.
                if let Some(entry) = self.ledger.entry(key).filter(|_| !self.ledger.is_complete()) {
                    entry[FLOOR].fetch_max(count, SeqCst);
                }
                Seen::Count(count)
            }
            (Kind::Missing, Answer::Value { .. }) => return Err(Wrong::Phantom),
            (Kind::Missing, Answer::Absent) => Seen::Nothing,
            (_, Answer::Absent | Answer::Unavailable(Error::DataLoss)) => {
                return Err(Wrong::Missing);
            }
            (_, Answer::Unavailable(_)) => return Ok(None),
        };
        Ok(Some(seen))
    }

    fn check_reach(&self, stamp: Stamp, floor: u32) -> Result<(), Wrong> {
        if stamp.version == 0 {
            return Err(Wrong::Stale);
        }
        if !self.ledger.knows(stamp.writer) {
            return if self.ledger.is_complete() { Err(Wrong::Unearned) } else { Ok(()) };
        }
        match self.ledger.reach(stamp.writer, stamp.serial).map_or(0, |word| word.load(SeqCst)) {
            NEVER_APPLIED => Err(Wrong::Unearned),
            reach if reach != 0 && reach < floor => Err(Wrong::Stale),
            _ => Ok(()),
        }
    }

    /// The increments that a budget's balance shows, which must be at least `least`.
    #[inline]
    fn count(&self, key: Key, balance: i64, least: u32) -> Result<u32, Wrong> {
        let count = balance.wrapping_sub(key.opening_balance());
        let count = u32::try_from(count).map_err(|_| Wrong::Damaged)?;
        let begun = || self.ledger.entry(key).map_or(0, |entry| entry[BEGUN].load(SeqCst));
        if count < least {
            Err(Wrong::Stale)
        } else if count > least && self.ledger.is_complete() && count > begun() {
            Err(Wrong::Unearned)
        } else {
            Ok(count)
        }
    }

    /// What the ledger expects of each budget that was ever incremented. `found` is left empty.
    pub fn totals(&self) -> Vec<Total> {
        let total = |key| {
            let entry = self.ledger.entry(key)?;
            let [begun, acknowledged, refused] =
                [BEGUN, ACKNOWLEDGED, REFUSED].map(|word| entry[word].load(SeqCst));
            let (ledger, possible) = (self.ledger.id(), begun - refused);
            (begun > 0).then_some(Total { key, ledger, acknowledged, possible, found: None })
        };
        self.ledger.budgets().filter_map(total).collect()
    }
}

fn put(value: Vec<u8>) -> Write {
    Write::Put { value, condition: Condition::Always, expiry: Expiry::Never, return_old: false }
}

#[cfg(test)]
mod tests;
