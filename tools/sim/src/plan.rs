//! What a run does, as data: the cluster, the load and the faults.

use hotshard_control::Policy;
use hotshard_map::Rack;
use hotshard_node::Tuning;

use crate::cuts::Cuts;
use crate::dice::Nanos;
use crate::host::{Host, Hosts};
use crate::network::{Network, Rates};
use crate::slowness::Slowness;
use crate::traffic::{Bidder, Loader};

/// Everything that decides a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides what the plan leaves open: delays, keys, operations and the processes' own seeds.
    pub seed: u64,
    pub setup: Setup,
    pub load: Load,
    /// Faults while the cluster forms, by the time since the run began.
    pub prologue: Vec<(Nanos, Host, Fault)>,
    pub scenes: Vec<Scene>,
    /// After the scenes, each of these is made in turn, held for a while and healed.
    pub cuts: Vec<Cuts>,
}

/// The cluster.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub nodes: usize,
    pub servers: usize,
    /// The hosts of each role are dealt over this many racks. With none they have no labels.
    pub racks: usize,
    pub shards: u32,
    pub first_buckets: u32,
    pub segment_bytes: u32,
    pub region_bytes: u64,
    pub node_memory: u64,
    /// Whether the last node has no memory to spare, and so is never a steward.
    pub guest: bool,
    pub policy: Policy,
    pub tuning: Tuning,
    /// For how long the ids of writes are remembered.
    pub id_memory: Nanos,
    /// The usual one-way delay.
    pub latency: Nanos,
    /// With one, the links are TCP connections over it, and `latency` only paces the clients.
    pub network: Option<Network>,
    /// The usual time that Raft takes to commit.
    pub commit: Nanos,
    /// The longest that a node takes to notice input.
    pub reaction: Nanos,
    /// The work that a node reports for each input, which the planner takes for load.
    pub cost: Nanos,
    /// The time that each input and each output really takes a node, so that it can fall behind.
    pub work: Nanos,
    /// The bytes a second that a memory server's network carries each way, if there is a limit.
    pub bandwidth: Option<u64>,
    /// Whether a few batches have many keys.
    pub wide_batches: bool,
    pub drift: bool,
    /// How many of the memory servers show no clock, as those of release 0.2.0.
    pub old_servers: usize,
    /// Whether a memory server may be lost while the last loss is not repaired.
    pub reckless: bool,
    /// Makes the last node a ledger's too, for the keys with this prefix.
    pub ledger: Option<(&'static str, Gaps)>,
}

/// Whether a ledger's feed may have gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gaps {
    Allowed,
    Forbidden,
}

impl Setup {
    /// The number of the host's rack.
    pub fn rack_of(&self, host: Host) -> Option<usize> {
        let (Host::Node(nth) | Host::Server(nth) | Host::Coordinator(nth)) = host;
        nth.checked_rem(self.racks)
    }

    pub(crate) fn label(&self, host: Host) -> Option<Rack> {
        self.rack_of(host).map(|nth| format!("rack-{nth}").parse().expect("the name is plain"))
    }

    /// The hosts that take part.
    pub fn hosts(&self) -> Hosts {
        let others = (0..self.nodes).map(Host::Node).chain((0..self.servers).map(Host::Server));
        others.map(Hosts::only).fold(Hosts::COORDINATORS, Hosts::and)
    }
}

/// The clients.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// For how long new faults begin.
    pub span: Nanos,
    pub keys: usize,
    /// The share of them that is written before the faults begin.
    pub filled_percent: u64,
    pub hot_keys: usize,
    /// Whether two keys have the same shard and tag.
    pub collision: bool,
    pub most_value_bytes: u64,
    /// Jobs a second, apart from bursts.
    pub rate: u64,
    pub write_percent: u64,
    /// The share of writes with a short deadline, which a short fault can leave unknown.
    pub hurried_percent: u64,
    pub delete_percent: u64,
    /// Some ids are used again for another kind of write.
    pub reuses_ids: bool,
    /// More keys are hashes, whose fields expire and hold budgets, and some counters are caps.
    pub campaigns: bool,
    /// Most keys are sets or rate limits.
    pub audiences: bool,
    /// If not 0, most of the first keys are hashes of about this length.
    pub large_hash_bytes: usize,
    pub expiring_percent: u64,
    /// The time at which those keys all expire. Otherwise each write draws one.
    pub expire_at: Option<Nanos>,
    /// One job in this many begins a scan of all keys.
    pub scan_every: Option<usize>,
    /// Whether the keys do not fit in the pool.
    pub overfull: bool,
    /// If not 0, so many of the first keys are budgets, and clients write nothing but spends with ids.
    pub budgets: usize,
    /// All keys are counters that are made with an id, and their names are `most_value_bytes` long.
    pub caps: bool,
}

/// Faults that belong together.
#[derive(Clone, Debug)]
pub struct Scene {
    /// The time since the cluster formed.
    pub at: Nanos,
    pub start: Start,
    /// Each with its delay from the scene's start.
    pub acts: Vec<(Nanos, Who, Fault)>,
}

/// How a scene starts once its time has come, and who its subject is.
#[derive(Clone, Copy, Debug)]
pub enum Start {
    /// At once.
    With(Who),
    /// When a node has made output that matches, but not yet sent it, and `skip` such turns have
    /// passed. That node is the subject.
    On { cue: Cue, skip: u32 },
}

/// What a node is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    /// Write to a memory server.
    Write,
    Swap,
    Read,
    /// Grant a copy.
    Grant,
    Invalidate,
    /// Anything at all while it recovers another node.
    Recover,
    /// Swap a slot while it recovers another node.
    Replay,
    /// Relocate a record for the cleaner.
    Relocate,
    ProposeReshape,
    ProposeDraft,
    ProposeSeal,
    ProposeCleaned,
    ProposeDecide,
    ProposeRecovered,
    ProposeCaughtUp,
    /// Write to a twin.
    Copy,
    ProposeCopied,
    ProposePassed,
}

/// A host, named by its part at the moment.
#[derive(Clone, Copy, Debug)]
pub enum Who {
    Host(Host),
    Subject,
    Leader,
    /// The steward of a hot key.
    Owner,
    /// A node that holds copies.
    Sharer,
    AnyNode,
    AnyServer,
}

/// Which of a host's traffic a fault stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    In,
    Out,
    Both,
}

/// What is damaged in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// One bit in about this many bytes.
    Anywhere(u32),
    /// One bit in this part of one batch.
    Flip(Part, Which),
    /// Too many bits there to find by trying.
    Mangle(Part, Which),
    /// The head of one batch is zeroed.
    Wipe(Which),
    /// This many bytes are zeroed from the start of one batch on, or all to the segment's end.
    Zero(Which, u32),
    /// All of a segment is zeroed, its footer too. Only scripts use it.
    Blank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Head,
    Records,
    Trailer,
}

/// One of a segment's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Which {
    First,
    Last,
    Any,
}

/// What happens to a slot that is damaged. None is damaged again before it is mended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flips {
    /// One bit, on any server, even where no other replica is left.
    One,
    /// Up to three bits or one byte, on the one server that [`Fault::Damage`] befalls.
    Several,
    /// A run of zeros on that server, from part of a slot to many pages. Tables that are still being
    /// written are spared.
    Zeros,
    /// A run of bytes turns to noise there.
    Noise,
    /// A run of bytes there turns to those of a neighbour, of other buckets or of another table.
    Misplace,
    /// One bit, two bits or zeros in every replica, which excuses every error but no wrong answer.
    Ruin,
}

/// Something that befalls one host. Each ends by itself.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The process dies and starts again, a memory server empty. If `silent`, the machine is off
    /// the network meanwhile, so nobody is told.
    Crash {
        down: Nanos,
        silent: bool,
    },
    /// The servers of the hot shard's tables crash. If the `index_survives`, every shard must get its
    /// tables back.
    LoseTables {
        down: Nanos,
        silent: bool,
        index_survives: bool,
    },
    /// All servers crash but one with a table of the hot shard. Every shard must get its tables back.
    LoseLog {
        down: Nanos,
    },
    /// A crash of every host in this one's rack at once, unless the pool is not ready for that.
    CrashRack {
        down: Nanos,
        silent: bool,
    },
    /// A node stops before a turn, after reading its clock, or partway through sending its output.
    /// Its callers' threads go on.
    Pause(Nanos),
    /// A pause in which the boot clock stands still too, as in a virtual machine.
    Freeze(Nanos),
    /// A node's or a server's links are slow, or a coordinator's disk.
    Slow(Slowness),
    /// A partition.
    Cut {
        others: Hosts,
        way: Way,
        span: Nanos,
    },
    /// It and all servers of a circle are cut off from the rest, so that no word can refuse its reads.
    Maroon(Nanos),
    /// Its open streams stall, and then deliver even if the sender has long closed them.
    Hold {
        others: Hosts,
        way: Way,
        span: Nanos,
    },
    /// Its links break, at its own end or the far one. The opposite end hears after `lag`.
    Break {
        others: Hosts,
        far_end: bool,
        lag: Nanos,
    },
    StepWall {
        millis: i64,
    },
    /// Bits flip in a memory server's replicas of sealed segments. Only the first server that this
    /// befalls is damaged, and from then on none is lost, so each record keeps a good replica.
    Damage,
    /// The same, in the segments that a recovery or a stale table may read. With `both`, their other
    /// replicas are damaged too, which excuses every error but no wrong answer.
    DamageLogs {
        harm: Harm,
        both: bool,
    },
    /// From now on, each new segment is full of old bytes, such as values that look like heads.
    Litter,
    /// Bits flip in about one in this many slots of a memory server's tables, stale ones included.
    DamageTables {
        flips: Flips,
        one_in: u32,
    },
    /// All nodes and coordinators are restarted at once.
    Upgrade,
    /// A coordinator applies nothing.
    Lag(Nanos),
    /// A coordinator's proposals are lost, or committed late.
    LoseProposals(Nanos),
    /// A coordinator takes the lead. The old leader hears after `lag`.
    Elect {
        lag: Nanos,
    },
    /// A node is advised to reshape one of its shards, at random where `None`.
    Reshape {
        moved: Option<bool>,
        owned: Option<bool>,
    },
    /// A node leaves by its own wish, and starts again.
    Leave,
    /// A leaving node's process ends without the coordinators' word, as when they do not answer, unless it holds a last index.
    QuitIfFree,
    /// An operator drains a node or a memory server, and then restarts it.
    Drain,
    /// An operator accepts a loss. That excuses `DATALOSS`, but every key must be kept.
    AcceptLoss,
    /// Many writes on all keys.
    Flood(Nanos),
    /// From now on, the node's clients are bulk jobs.
    Bulk,
    /// From now on, the node has no clients.
    Deserted,
    /// One node's callers ask for more than it can carry: a job every `gap`, and up to `batch` keys
    /// in each lookup.
    Rush {
        span: Nanos,
        gap: Nanos,
        batch: u64,
        write_percent: u64,
    },
    /// The host's port has these rates, in a plan with a [`Network`]. That excuses nothing.
    Narrow {
        rates: Rates,
        span: Nanos,
    },
    /// A loader works on the node. That excuses only `TRYAGAIN`.
    Load(Loader),
    /// A bidder works on the node. That excuses nothing.
    Bid(Bidder),
    /// Many jobs on hot keys.
    Burst {
        span: Nanos,
    },
}
