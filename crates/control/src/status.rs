//! The cluster as an operator sees it. Only the leader knows the loads.

use hotshard_format::ids::{Incarnation, MapVersion, ServerId, ShardId};
use hotshard_format::lateness::Reading;
use hotshard_map::{Counters, Map, MemberState, Rack, Side, Space};
use hotshard_wire::Release;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Policy;

/// What `hotshard status` and `hotshard top` show.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The cluster has formed and `problems` is empty.
    pub healthy: bool,
    /// What is wrong, in sentences.
    pub problems: Vec<String>,
    /// What is not wrong yet but would be after a failure, in sentences.
    pub warnings: Vec<String>,
    pub formed: bool,
    /// The coordinator that answered, and whether it leads.
    pub coordinator: u64,
    pub leading: bool,
    pub map_version: MapVersion,
    /// The newest release whose formats are in use, such as `0.6`.
    pub cluster_version: String,
    pub policy: Policy,
    /// Nodes that are alive.
    pub nodes: u32,
    /// How many the cluster waited for before it formed. Having fewer is no problem in itself.
    pub first_nodes: u32,
    /// Memory servers that are up.
    pub memory_servers: u32,
    pub shards_owned: u32,
    pub shards_pooled: u32,
    /// Shards whose steward is dead and not yet recovered.
    pub shards_recovering: u32,
    /// Reshapes that changed a shard's steward, since the cluster was created.
    pub moves: u64,
    /// The least time between two moves of one shard that this coordinator has seen.
    pub least_move_gap_ms: Option<u64>,
    /// Segments and tables that are short of a replica: what repair has yet to do.
    pub under_replicated: u64,
    /// Segments and tables with some data that no server which is up has a good replica of.
    pub unreadable: u64,
    /// Those of them with data that has none at all. Its keys answer `DATALOSS` until the loss is accepted.
    pub lost: u64,
    /// Names the time since data was last given up, in which no key has vanished. There is none
    /// while data is lost.
    pub era: Option<Era>,
    pub era_began: MapVersion,
    pub import: hotshard_map::Import,
    /// The ledgers for which changes are kept, whether or not they run.
    pub ledgers: u32,
    /// The prefixes of those that may have values from before this era, and of those that were restored.
    pub restorable_prefixes: Vec<String>,
    /// How many have keys that refuse some writes until they are restored.
    pub unrestored_prefixes: u64,
    /// Shards with a table that fell behind while its server was down.
    pub shards_stale: u64,
    /// Segments that were short of a replica and have been emptied, since the cluster was created.
    pub segments_repaired: u64,
    pub evictions: u64,
    /// The batches of victims and the surveys that cleaning has had, and the segments that it has freed.
    pub rounds: u64,
    pub segments_cleaned: u64,
    pub space: Space,
    pub segment_bytes: u32,
    pub segments: u64,
    /// The size of the servers that are up, and what is allocated on them, both replicas counted.
    pub pool_bytes: u64,
    pub pool_used_bytes: u64,
    /// The live records, one replica counted.
    pub live_bytes: Option<u64>,
    /// About how many keys there are. Keys are spread evenly, so the shards that have been counted stand for the rest.
    pub keys: Option<u64>,
    /// How many more bytes of records the pool could take and still do without its largest server,
    /// one replica counted. It is negative if it holds too many already.
    pub room_after_loss_bytes: Option<i64>,
    /// Any one rack could fail with all its processes, and neither data nor service would be lost.
    pub survives_rack_loss: bool,
    /// If not, what to add or wait for, in sentences.
    pub rack_advice: Vec<String>,
    /// Segments and tables with both replicas in one rack.
    pub in_one_rack: u64,
    pub node_list: Vec<NodeStatus>,
    /// The ledgers that are members.
    pub ledger_list: Vec<NodeStatus>,
    pub server_list: Vec<ServerStatus>,
    /// The hottest first.
    pub hot_shards: Vec<HotShard>,
    pub hot_keys: Vec<HotKeyStatus>,
}

/// A stretch of one cluster's life in which no data was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    /// It is below 2^53, so that every reader of JSON keeps it exact.
    pub fn new(cluster: u64, began: MapVersion) -> Self {
        Self(xxh3_64_with_seed(&began.0.to_le_bytes(), cluster) >> 11)
    }

    pub(crate) fn of(map: &Map) -> Self {
        Self::new(map.settings.cluster, map.last_forfeit)
    }
}

/// One member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub incarnation: Incarnation,
    pub address: String,
    /// Only the leader knows it, once the process has answered.
    pub release: Option<Release>,
    /// When the certificate of its Redis port expires, in seconds since 1970.
    pub certificate_expires: Option<i64>,
    pub rack: Option<Rack>,
    pub state: MemberState,
    pub alive: bool,
    pub shards_owned: u32,
    pub shards_pooled: u32,
    /// The share of its time in which it had work, socket calls aside, from 0 to 1.
    pub busy: f64,
    /// What it answered or ordered as a steward.
    pub lookups_per_s: f64,
    pub writes_per_s: f64,
    pub index_budget: u64,
    pub index_bytes: u64,
    pub cache_bytes: u64,
    pub copy_bytes: u64,
    pub counters: Counters,
    /// To most memory servers.
    #[serde(default)]
    pub round_trip: Lateness,
}

/// How long a node, a memory server or a disk takes to answer, beside its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness {
    pub micros: Option<u64>,
    pub peers_micros: Option<u64>,
    /// It has been so far behind them for so long that the cluster does without it where it can.
    pub late: bool,
}

impl Lateness {
    pub fn new(reading: Option<Reading>, late: bool) -> Self {
        let micros = reading.map(|it| it.own.as_micros() as u64);
        let peers_micros = reading.map(|it| it.peers.as_micros() as u64);
        Self { micros, peers_micros, late }
    }

    /// What to say of the part, if it is late.
    pub fn complaint(self) -> Option<String> {
        let millis = |micros: u64| micros as f64 / 1e3;
        self.late.then(|| match self.micros.map(millis).zip(self.peers_micros.map(millis)) {
            Some((own, peers)) => {
                format!("is late (it now takes {own:.1} ms, and its peers {peers:.1} ms)")
            }
            None => "is late".to_owned(),
        })
    }
}

/// One memory server in the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub id: ServerId,
    pub address: String,
    /// Only the leader knows it, once the process has answered.
    pub release: Option<Release>,
    pub rack: Option<Rack>,
    pub side: Side,
    pub up: bool,
    pub draining: bool,
    pub region_bytes: u64,
    pub used_bytes: u64,
    /// The copies that it holds.
    pub segments: u64,
    pub tables: u64,
    /// As most nodes see it.
    #[serde(default)]
    pub round_trip: Lateness,
}

/// One of the shards with the most load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotShard {
    pub shard: ShardId,
    pub steward: Incarnation,
    pub owned: bool,
    pub lookups_per_s: f64,
    pub writes_per_s: f64,
}

/// One of the keys that cost their owners the most requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotKeyStatus {
    /// With every byte that is not printable ASCII escaped.
    pub key: String,
    pub owner: Incarnation,
    /// Lookups, those that copies answered included, and writes. Both rates come from a sample.
    pub requests_per_s: f64,
    pub writes_per_s: f64,
    /// The nodes that ask for it often and have a copy.
    pub sharers: u16,
}
