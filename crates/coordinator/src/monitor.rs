//! What a coordinator shows of itself to a metrics endpoint.

use std::sync::Arc;

use hotshard_control::Lateness;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::{Doubt, Status};

/// How far a coordinator has come since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// It takes no part until enough other coordinators have told it what they know.
    #[default]
    Asking,
    /// It follows the log, but grants no lease yet.
    CatchingUp,
    Serving,
}

/// One coordinator's present condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub phase: Phase,
    pub leading: bool,
    /// The coordinator that it takes for the leader, if it has heard of that one lately.
    pub leader: Option<u64>,
    /// It is about to be stopped, and leads only if no other will.
    pub drained: bool,
    pub term: u64,
    /// The index of the last log entry that it has applied.
    pub applied: u64,
    /// The entries that its log holds.
    pub log_entries: u64,
    pub node_links: u64,
    pub rack: Option<hotshard_map::Rack>,
    /// How long a write to its log takes, beside the other coordinators'.
    #[serde(default)]
    pub disk: Lateness,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub leases_granted: u64,
    /// Commands that this coordinator proposed and saw applied, and the time that they took.
    pub commits: u64,
    pub commit_micros: u64,
    /// Writes to the log, and the time that they took to reach the disk.
    pub syncs: u64,
    pub sync_micros: u64,
    pub snapshots: u64,
    pub elections_won: u64,
    /// Links that were closed because the node did not read them.
    pub slow_links_closed: u64,
    pub failed_handshakes: u64,
}

/// A window on a running coordinator. Reading it makes the coordinator do no work.
#[derive(Clone, Debug, Default)]
pub struct Monitor(Arc<Mutex<Readings>>);

#[derive(Debug, Default)]
pub(crate) struct Readings {
    pub health: Health,
    pub counters: Counters,
    pub status: Arc<Status>,
    pub doubt: Option<Doubt>,
    pub checksums: crate::checksums::Checksums,
}

impl Monitor {
    pub fn health(&self) -> Health {
        self.0.lock().health
    }

    /// Why it serves no node, though it may have caught up.
    pub fn doubt(&self) -> Option<Doubt> {
        self.0.lock().doubt
    }

    pub fn counters(&self) -> Counters {
        self.0.lock().counters
    }

    /// This coordinator's view of the cluster, at most a second old.
    pub fn status(&self) -> Arc<Status> {
        self.0.lock().status.clone()
    }

    pub(crate) fn edit(&self) -> MutexGuard<'_, Readings> {
        self.0.lock()
    }
}
