//! What a transfer reports at its end.

use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;

use super::Progress;
use super::census::{Counts, Fate};
use crate::files::Notes;
use crate::output::short;

/// `rows` is the sum of the six counts that follow it.
#[derive(Default, Serialize)]
pub struct Summary {
    rows: u64,
    /// The distinct keys that were stored.
    keys: u64,
    /// Keys that are absent, because their expiry time had passed.
    expired: u64,
    /// Keys that had a value already, and were left as they were.
    existed: u64,
    /// Keys that are absent, because a row said so.
    deleted: u64,
    /// Rows that count for nothing, because another has the same key.
    repeated: u64,
    /// Rows that were left out for lack of a value, or since a ledger has followed their keys.
    skipped: u64,
    /// The second kind of those.
    #[serde(skip)]
    ledger_keys: u64,
    /// False if there were so many keys that the repeats were counted in a sample of them.
    exact: bool,
    /// Of all rows' keys and values.
    bytes: u64,
    seconds: f64,
    keys_per_s: f64,
    notes: Vec<String>,
}

impl Summary {
    pub(super) fn new(Progress { rows, bytes }: Progress, counts: Counts) -> Self {
        let [keys, expired, existed, deleted] =
            [Fate::Stored, Fate::Expired, Fate::Existed, Fate::Deleted].map(|fate| counts.of(fate));
        let (repeated, exact) = (rows - keys - expired - existed - deleted, !counts.is_estimate);
        Self { rows, keys, expired, existed, deleted, repeated, exact, bytes, ..Self::default() }
    }

    pub fn has_repeats(&self) -> bool {
        self.repeated > 0
    }

    pub fn with_skipped(self, skipped: u64) -> Self {
        Self { rows: self.rows + skipped, skipped, ..self }
    }

    pub fn with_ledger_keys(self, ledger_keys: u64) -> Self {
        let (rows, skipped) = (self.rows + ledger_keys, self.skipped + ledger_keys);
        Self { rows, skipped, ledger_keys, ..self }
    }

    pub fn with_notes(self, notes: Notes) -> Self {
        Self { notes: notes.into_all(), ..self }
    }

    pub fn timed(self, time: Duration) -> Self {
        let seconds = time.as_secs_f64();
        Self { seconds, keys_per_s: self.rows as f64 / seconds, ..self }
    }

    pub fn of_dump(&self) -> String {
        format!("Dumped {} {}", self.count(self.keys, "key"), self.pace())
    }

    pub fn of_load(&self, if_absent: bool) -> String {
        let rows = format!("from {} ", plural(self.rows, "row"));
        let rows = if self.rows == self.keys { "" } else { &rows };
        let keys = self.count(self.keys, "key");
        format!("Loaded {keys} {rows}{}{}", self.pace(), self.shortfall(if_absent))
    }

    pub fn of_check(&self, if_absent: bool) -> String {
        format!("{} rows, all valid.{}", self.rows, self.shortfall(if_absent))
    }

    fn pace(&self) -> String {
        let (size, rate) = (ByteSize(self.bytes), short(self.keys_per_s));
        format!("({size}) in {:.1} s, {rate} keys/s.", self.seconds)
    }

    /// A line for each reason why there are fewer keys than rows.
    fn shortfall(&self, if_absent: bool) -> String {
        let winner = if if_absent { "first" } else { "last" };
        let repeats = format!("repeated a key; the {winner} row of a key wins");
        let reasons = [
            (self.repeated, "row", repeats.as_str()),
            (self.deleted, "key", "had a row that deletes it"),
            (self.expired, "key", "had expired already"),
            (self.existed, "key", "had a value already, which stays"),
            (self.skipped - self.ledger_keys, "row", "had no value to store"),
            (self.ledger_keys, "row", "had a ledger's key, which only --ledger-keys loads"),
        ];
        let line = |(count, noun, why)| format!("\n  {} {why}.", self.count(count, noun));
        reasons.into_iter().filter(|&(count, ..)| count > 0).map(line).collect()
    }

    fn count(&self, count: u64, noun: &str) -> String {
        format!("{}{}", if self.exact { "" } else { "about " }, plural(count, noun))
    }
}

pub(super) fn plural(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
