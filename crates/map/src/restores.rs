//! Which keys wait for a ledger's values, and which restores may give them those.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::feed::Selection;
use hotshard_format::ids::MapVersion;
use hotshard_format::time::Uptime;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restores {
    /// The prefixes that wait, until all their keys are restored or an operator gives them up.
    pub awaited: BTreeMap<Vec<u8>, Guard>,
    /// Those that a folder has values of, although its ledger may not be in the map.
    pub kept: Vec<Vec<u8>>,
    /// The restores that have begun since a loss was last accepted.
    pub runs: Vec<Run>,
    /// The version that last made any key's guard stricter. It is a barrier.
    pub guarded: MapVersion,
}

/// What clients may do to a key until it is restored. The strictest is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Guard {
    /// It may have been lost. If it is absent, it can only be set or deleted.
    Lost,
    /// Its past is in another cluster, so that holds even if it exists.
    Foreign,
    /// Nothing, since a restore is overwriting it and may do so twice.
    Replaced,
}

/// One run of `hotshard restore`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Random and not zero. Each of its writes has it, and applies only while the run is under way.
    pub id: u64,
    pub keys: Selection,
    /// The identity of the ledger's folder.
    pub folder: u64,
    pub guard: Guard,
    pub has_ended: bool,
    /// When it ended, if the keys to which it gave no ids may have had some.
    pub lacked_ids: Option<Uptime>,
}

/// What an operator's command asks of the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Begins a run in place of any other of those keys, if they still stand as the command saw them.
    Begin(Run, Box<Restores>),
    /// `lacks_ids` says that the keys to which the run gave no ids may have had some.
    End { id: u64, lacks_ids: bool },
    /// No key waits any more.
    Forgo,
}

impl Restores {
    #[inline]
    pub fn guard(&self, key: &[u8]) -> Option<Guard> {
        if self.guards_any() { self.find_guard(key) } else { None }
    }

    #[inline]
    pub fn guards_any(&self) -> bool {
        !self.awaited.is_empty() || self.runs.iter().any(|run| !run.has_ended)
    }

    /// The prefixes that wait only because they were named at the cluster's creation. No folder has brought values yet.
    pub fn expected(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.awaited.keys().filter(|prefix| !self.kept.iter().any(|it| overlap(it, prefix)))
    }

    /// The prefixes of which some keys may have a guard.
    pub fn guarded_prefixes(&self) -> BTreeSet<&Vec<u8>> {
        let under_way = self.runs.iter().filter(|run| !run.has_ended);
        under_way.flat_map(|run| &run.keys.prefixes).chain(self.awaited.keys()).collect()
    }

    #[cold]
    fn find_guard(&self, key: &[u8]) -> Option<Guard> {
        match self.runs.iter().rfind(|run| run.keys.has(key)) {
            Some(run) => (!run.has_ended).then_some(run.guard),
            None => self.awaited.iter().filter(|it| key.starts_with(it.0)).map(|it| *it.1).max(),
        }
    }

    /// The strictest guard that any of these keys may have. Only their own run makes them `Replaced`.
    pub fn guard_of_any(&self, keys: &Selection) -> Option<Guard> {
        if let Some(run) = self.runs.iter().rfind(|run| run.keys == *keys) {
            return (!run.has_ended).then_some(run.guard);
        }
        let others = self.runs_of_any(keys).filter(|run| !run.has_ended);
        let awaited = self.awaited.iter().filter(|it| meets(keys, it.0)).map(|it| *it.1);
        others.map(|run| run.guard.min(Guard::Foreign)).chain(awaited).max()
    }

    /// Whether that run is the one that is restoring the key.
    pub fn is_restoring(&self, id: u64, key: &[u8]) -> bool {
        self.runs
            .iter()
            .rfind(|run| run.keys.has(key))
            .is_some_and(|it| it.id == id && !it.has_ended)
    }

    pub fn run(&self, id: u64) -> Option<&Run> {
        self.runs.iter().find(|run| run.id == id)
    }

    /// The runs that may have any of these keys.
    pub fn runs_of_any(&self, keys: &Selection) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|Run { keys: other, .. }| {
            (other.part == keys.part || other.part.1 != keys.part.1)
                && other.prefixes.iter().any(|prefix| meets(keys, prefix))
        })
    }

    /// Whether runs that have ended have had all of these keys.
    pub fn have_ended(&self, keys: &Selection) -> bool {
        let ended = self.ended();
        self.guard_of_any(keys).is_none()
            && (ended.contains(keys) || keys.prefixes.iter().all(|it| Selection::cover(&ended, it)))
    }

    pub fn ended(&self) -> Vec<Selection> {
        self.runs.iter().filter(|run| run.has_ended).map(|run| run.keys.clone()).collect()
    }
}

/// Whether a key with the prefix may be among these.
fn meets(keys: &Selection, prefix: &[u8]) -> bool {
    keys.prefixes.iter().any(|own| overlap(own, prefix))
}

/// Whether some key has both prefixes.
pub fn overlap(first: &[u8], second: &[u8]) -> bool {
    first.starts_with(second) || second.starts_with(first)
}
