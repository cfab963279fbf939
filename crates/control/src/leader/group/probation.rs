//! What is remembered of a node's earlier lives.
//!
//! Some faults show only under the work that shards bring. Each new life of such a node looks well,
//! and each eviction stalls its shards. Every coordinator keeps this, so it outlasts a leader.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::Awake;

/// Failures are forgotten this long after the last of them, or after the probation for them.
const REMEMBERED: Duration = Duration::from_secs(30);
/// The probation after a second failure. Each further one doubles it, up to this many times.
const FIRST_TERM: Duration = Duration::from_secs(5);
const DOUBLINGS: u32 = 5;

#[derive(Debug, Default)]
struct Record {
    failures: u32,
    last: Awake,
}

/// By address, which a node keeps through its lives.
#[derive(Debug, Default)]
pub(super) struct Failures(BTreeMap<String, Record>);

impl Failures {
    /// Notes that a node was evicted while it had shards.
    pub fn add(&mut self, address: &str, now: Awake) {
        let record = self.0.entry(address.to_owned()).or_default();
        (record.failures, record.last) = (record.failures + 1, now);
    }

    /// For how long a new life has to stay in the group, without a break, before it is given work.
    pub fn term(&self, address: &str) -> Option<Duration> {
        let doublings = self.0.get(address)?.failures.checked_sub(2)?;
        Some(FIRST_TERM * (1 << doublings.min(DOUBLINGS)))
    }

    pub fn age<'a>(&mut self, on_probation: impl Iterator<Item = &'a str>, now: Awake) {
        for address in on_probation {
            self.0.get_mut(address).into_iter().for_each(|record| record.last = now);
        }
        self.0.retain(|_, record| now - record.last < REMEMBERED);
    }
}
