//! What an operator can ask of the coordinators. A link carries one question and its answer at a
//! time.

mod client;
mod clock;
mod server;

pub use client::{Client, Error};
pub use clock::WallClock;
pub use hotshard_control::{Progress, Refusal, Request};
use hotshard_format::ids::ShardId;
use hotshard_map::{Placement, Shard};
use serde::{Deserialize, Serialize};
pub(crate) use server::serve;

use crate::{Counters, Health, Status};

/// The cluster and its coordinators. In JSON, the fields of `status` are at the top level.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Overview {
    /// Its `healthy` and `problems` cover the coordinators too.
    #[serde(flatten)]
    pub status: Status,
    pub coordinators: Vec<CoordinatorStatus>,
    /// Those of the coordinator that answered.
    pub coordinator_counters: Counters,
}

/// One coordinator, as the one that answered sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    pub id: u64,
    pub address: String,
    /// `None` if it does not answer.
    pub health: Option<Health>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    Status,
    Request(Request),
    Place(ShardId, Placement),
    /// For the coordinator with this id alone.
    StepAside(u64),
    /// For every coordinator but the one with this id.
    Readdress(u64, String),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Status(Box<Status>, Vec<CoordinatorStatus>, Counters),
    Progress(Progress),
    Shard(Box<Shard>),
    /// From the coordinator with this id, of so many.
    Readdressed {
        by: u64,
        voters: u8,
    },
    Refused(Refusal),
    Impossible(String),
    /// Another coordinator, or this one later, may do better. It says why.
    NotNow(String),
}
