//! The ways in which an answer can be wrong.

use serde::{Deserialize, Serialize};

use crate::traffic::Key;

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
    #[error("present after it had expired")]
    Expired,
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
