//! How a node is set up.

use std::time::Duration;

use hotshard_map::Rack;
use hotshard_reader::Route;

/// So many changes a second take about a fifth of a core, which is what a second thread and its wake-ups cost.
const WORTH_A_THREAD: u64 = 60_000;

/// What a node needs to join a cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where peers reach this node.
    pub address: String,
    pub redis_address: Option<String>,
    pub coordinators: Vec<String>,
    /// The most memory for index, ids, value cache and copies together. With zero, the node is never
    /// made a steward.
    pub memory_budget: u64,
    /// The node is never made a steward, and keeps only copies in its memory.
    pub no_shards: bool,
    /// For how long at least the ids of the writes that this node orders are remembered.
    pub remember_ids_for: Duration,
    pub rack: Option<Rack>,
    pub tuning: Tuning,
}

impl Config {
    /// The most that owned tables may take. The rest leaves room for a table being rebuilt, and for
    /// enough values to show the planner whether they deserve more.
    pub fn index_budget(&self) -> u64 {
        if self.no_shards { 0 } else { self.memory_budget / 8 * 7 }
    }

    pub fn is_guest(&self) -> bool {
        self.tuning.guest && self.index_budget() == 0
    }
}

/// Settings for unusual networks. None of them can cause a wrong answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tuning {
    /// Keep no copies. It only loses speed, and is for showing what copies gain (journal/design/lookups/hot-keys.md).
    #[cfg(feature = "comparisons")]
    pub no_copies: bool,
    /// Send each invalidation in a frame of its own. It too only loses speed, and is for showing
    /// what batches gain (journal/design/lookups/hot-keys.md).
    #[cfg(feature = "comparisons")]
    pub unbatched_invalidations: bool,
    /// A fixed route suits only some loads, and is for showing what the choice gains
    /// (journal/design/lookups/reader.md).
    #[cfg(feature = "comparisons")]
    pub route: Route,
    /// Treat every key as an unusual one, which its steward answers with a proof. It is far slower, and is for
    /// testing that path and showing what the reader gains (journal/design/lookups/reader.md).
    #[cfg(feature = "comparisons")]
    pub no_reader: bool,
    /// Detach the reader from so many changes a second, and with zero even on a crowded host. It is for testing that
    /// path under a light load, and showing what it gains (journal/design/lookups/two-threads.md).
    #[cfg(feature = "comparisons")]
    pub least_changes: Option<u64>,
    /// The pace at which tables are loaded and written, in place of the default. The cleaner goes
    /// faster when it must.
    pub bulk_bytes_per_second: Option<u64>,
    /// The time between two rounds of requests, up to [`Self::MOST_GATHER`]. With zero, the default,
    /// the node works it out from its links and their queues.
    // A fixed period suits only one load, and none has beaten the default by much. Set it to
    // compare, or where a network limits packets by a known rate. See journal/design/lookups/paced-rounds.md.
    pub gather: Duration,
    /// For the nodes of a dump or a load, which hold no shards. If such a node cannot reach a steward
    /// or a memory server, it is the one to do without.
    // It keeps such a node's bad link from evicting a steward. It is off because a bidder must not be the one to go
    // without. See journal/bugs/overload/dump-evicts-stewards.md.
    pub guest: bool,
    /// For the nodes of a load: about how many distinct keys it stores, or zero if that is not known. While
    /// nobody else uses the cluster, tables then grow for them in fewer steps and at full speed.
    // It is off because only a checked load knows its keys, and `hotshard load` sets it.
    // See journal/design/tables/loads-that-announce-their-size.md.
    pub loading: Option<u64>,
}

impl Tuning {
    /// The longest [`gather`](Self::gather).
    pub const MOST_GATHER: Duration = hotshard_channel::period::LONGEST_PERIOD;

    #[inline]
    pub fn keeps_copies(&self) -> bool {
        #[cfg(feature = "comparisons")]
        return !self.no_copies;
        #[cfg(not(feature = "comparisons"))]
        true
    }

    #[inline]
    pub fn has_reader(&self) -> bool {
        #[cfg(feature = "comparisons")]
        return !self.no_reader;
        #[cfg(not(feature = "comparisons"))]
        true
    }

    /// A steward detaches its reader from so many changes a second.
    pub fn least_changes(&self) -> u64 {
        #[cfg(feature = "comparisons")]
        return self.least_changes.unwrap_or(WORTH_A_THREAD);
        #[cfg(not(feature = "comparisons"))]
        WORTH_A_THREAD
    }

    pub fn route(&self) -> Route {
        #[cfg(feature = "comparisons")]
        return self.route;
        #[cfg(not(feature = "comparisons"))]
        Route::Auto
    }

    #[inline]
    pub fn batches_invalidations(&self) -> bool {
        #[cfg(feature = "comparisons")]
        return !self.unbatched_invalidations;
        #[cfg(not(feature = "comparisons"))]
        true
    }
}
