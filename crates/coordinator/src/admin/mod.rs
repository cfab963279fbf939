//! What an operator can ask of the coordinators. A link carries one question and its answer at a
//! time. Each question comes with a proof of the admin secret, if the asker has that.

mod client;
mod clock;
mod server;

pub use client::{Client, Error};
pub use clock::WallClock;
pub use hotshard_control::{Progress, Refusal, Request};
use hotshard_format::ids::ShardId;
use hotshard_map::{ClusterVersion, Placement, Shard};
use hotshard_wire::Release;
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

impl Overview {
    /// The role, address and release of every process.
    pub fn releases(&self) -> impl Iterator<Item = (&'static str, &str, Option<Release>)> {
        let Status { node_list, ledger_list, server_list, .. } = &self.status;
        (self.coordinators.iter().map(|it| ("coordinator", &*it.address, it.release)))
            .chain(node_list.iter().map(|it| ("node", &*it.address, it.release)))
            .chain(ledger_list.iter().map(|it| ("ledger", &*it.address, it.release)))
            .chain(server_list.iter().map(|it| ("memory server", &*it.address, it.release)))
    }

    /// The newest that any process knows, this one included.
    pub fn newest_version(&self) -> ClusterVersion {
        ClusterVersion::of(self.releases().filter_map(|it| it.2).fold(Release::THIS, Ord::max))
    }

    /// A sentence for each process that is not known to run a release of this version.
    pub fn upgrade_waits(&self, version: ClusterVersion) -> Vec<String> {
        let left = self.releases().filter(|it| it.2.map(ClusterVersion::of) < Some(version));
        let describe = |(role, address, release): (_, &str, Option<Release>)| match release {
            Some(release) => format!("{role} {} runs release {release}", address.escape_debug()),
            None => format!("{role} {} has not said which release it runs", address.escape_debug()),
        };
        left.map(describe).collect()
    }
}

/// One coordinator, as the one that answered sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    pub id: u64,
    pub address: String,
    /// Both are `None` if it does not answer.
    pub release: Option<Release>,
    pub health: Option<Health>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    Status,
    Request(Request),
    Place(ShardId, Placement),
    /// For the coordinator with this id alone.
    StepAside(u64),
    /// For every coordinator but the one with this id. It changes nothing without a serial number.
    Readdress {
        id: u64,
        address: String,
        serial: Option<u64>,
    },
    /// A status that is healthy only if every process has been heard since the question.
    CheckedStatus,
}

impl Question {
    /// Whether the cluster's secret is enough. Anything else can destroy data, or cannot be undone.
    fn is_harmless(&self) -> bool {
        use Request::{AddServer, BeginDrain, ConfirmServers, DrainNode, DrainServer, FinishDrain};
        match self {
            Self::Status | Self::CheckedStatus | Self::Place(..) | Self::StepAside(_) => true,
            Self::Readdress { .. } => false,
            Self::Request(request) => matches!(
                request,
                AddServer(_)
                    | DrainServer(_)
                    | BeginDrain(_)
                    | FinishDrain(_)
                    | DrainNode(_)
                    | ConfirmServers { .. }
                    | Request::LabelServer { .. }
            ),
        }
    }
}

/// A coordinator that has the cluster's log, and so a say in a replacement.
#[derive(Serialize, Deserialize)]
struct Witness {
    id: u64,
    /// How many witnesses it takes, going by this one.
    needed: u8,
    /// That of the newest move that it has stored for the coordinator in question.
    serial: u64,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Status(Box<Status>, Vec<CoordinatorStatus>, Counters),
    Progress(Progress),
    Shard(Box<Shard>),
    Witness(Witness),
    Refused(Refusal),
    Impossible(String),
    /// Another coordinator, or this one later, may do better. It says why.
    NotNow(String),
    /// The question needs the admin secret.
    Forbidden,
}

#[test]
fn golden() {
    hotshard_golden::Golden::default().shape::<Question>().shape::<Answer>().check("admin");
}
