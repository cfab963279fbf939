//! The operations of a run, by key.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::explain::{Finding, check_key};
use crate::{Operation, Report};

/// What a saved history starts with. The number is the format's version.
const HEADER: &[u8] = b"hotshard history 2\n";

/// Every operation on some keys, each of which was absent at the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    keys: BTreeMap<Vec<u8>, Vec<Operation>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How much earlier or later than its time a key may expire. With [`Duration::MAX`], a key that
    /// has an expiry may vanish at any time, but still must not come back.
    pub expiry_slack: Duration,
    /// The steps that one search may take, beyond a few hundred for each operation.
    pub effort: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { expiry_slack: Duration::from_millis(100), effort: 5_000_000 }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("this is not a history, or not of a version that this release reads")]
    Header,
    #[error("the history is cut short or damaged: {0}")]
    Body(#[from] postcard::Error),
}

impl History {
    /// Adds an operation. The order of recording does not matter.
    pub fn record(&mut self, key: &[u8], operation: Operation) {
        assert!(operation.call <= operation.end, "ends before its call: {operation}");
        match self.keys.get_mut(key) {
            Some(operations) => operations.push(operation),
            None => drop(self.keys.insert(key.to_vec(), vec![operation])),
        }
    }

    /// Adds what another thread or process recorded on the same clock.
    pub fn merge(&mut self, other: Self) {
        for (key, operations) in other.keys {
            self.keys.entry(key).or_default().extend(operations);
        }
    }

    /// Each key, with its operations in no particular order.
    pub fn keys(&self) -> impl Iterator<Item = (&[u8], &[Operation])> {
        self.keys.iter().map(|(key, operations)| (key.as_slice(), operations.as_slice()))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, HEADER.to_vec()).expect("a vector takes any history")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LoadError> {
        Ok(postcard::from_bytes(bytes.strip_prefix(HEADER).ok_or(LoadError::Header)?)?)
    }

    /// Checks every key.
    pub fn check(&self, options: &Options) -> Report {
        let mut report = Report::default();
        for (key, operations) in self.keys() {
            report.keys += 1;
            report.operations += operations.len() as u64;
            match check_key(key, operations, options) {
                Finding::Linearizable => {}
                Finding::Violated(violation) => report.violations.push(*violation),
                Finding::Undecided => report.undecided.push(key.to_vec()),
            }
        }
        report
    }
}
