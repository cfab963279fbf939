//! What a node counts. Metrics, `top` and the benchmark all read this one list.

use serde::{Deserialize, Serialize};

macro_rules! counters {
    ($(#[doc = $help:literal] $name:ident,)*) => {
        /// A node's totals since its process started.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Counters {
            $(#[doc = $help] pub $name: u64,)*
        }

        impl Counters {
            /// Each counter's name, description and value.
            pub fn list(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($name), $help.trim(), self.$name),)*]
            }

            /// Applies `combine` to each pair of counters, to add or subtract two readings.
            pub fn zip(&self, other: &Self, combine: impl Fn(u64, u64) -> u64) -> Self {
                Self { $($name: combine(self.$name, other.$name),)* }
            }
        }
    };
}

counters! {
    /// Lookups answered from a copy on this node
    lookups_local,
    /// Lookups sent to an owner
    lookups_owner,
    /// Lookups made directly in the pool
    lookups_direct,
    /// Lookups that the reader left to the rest of the node
    lookups_referred,
    /// Lookups that shared another's request
    lookups_shared,
    /// Lookups that found an expired key and waited for its steward to delete it
    lookups_expired,
    /// Lookups that found an expired key or field and had no need to wait
    lookups_expired_at_once,
    /// Lookups that got no answer in time
    lookups_unavailable,
    /// Those of them that were turned away at once because the cluster was overloaded
    lookups_shed,
    /// Lookups that this node answered as a steward
    lookups_served,
    /// Lookups that this node answered from its value cache
    cache_hits,
    /// Writes begun on this node
    writes,
    /// Writes that ended as not applied for lack of time or room in a queue
    writes_refused,
    /// Those of them that were turned away at once because their node was refusing lookups
    writes_shed,
    /// Writes that waited on this node for credit from their steward, or for one in reach
    writes_queued,
    /// Times that a write or a relocation waited for the window of this node's log
    log_waits,
    /// Writes whose outcome could not be learnt
    writes_unknown,
    /// Writes that this node ordered as a steward
    writes_served,
    /// Bulk writes that this node, as their steward, held back for live requests
    writes_yielded,
    /// Requests sent again after a steward turned them away
    retries,
    /// Records and deletions appended to the log
    records,
    /// Records that the cleaner moved
    relocations,
    /// Bytes of segments that this node copied for repair
    repaired_bytes,
    /// About how many bytes the cleaner moved
    relocated_bytes,
    /// Pages of the index that the cleaner walked
    pages_walked,
    /// Keys, batches and segments that the cleaner checked for unreadable slots' records, without a pass's repeats
    search_steps,
    /// About how many bytes of the log clients' writes took
    stored_bytes,
    /// Changes to long hashes that were logged without the rest of the hash
    patches,
    /// Expired keys that were deleted
    expirations,
    /// Keys with ids that went while the pool had no room for their tombstones
    burials,
    /// Lost records that were deleted after an operator had accepted the loss
    forfeits,
    /// New ids that were stored
    ids_taken,
    /// Seconds for which those are to be remembered, summed over them
    id_seconds,
    /// Writes that were not applied because their key had seen their id
    ids_repeated,
    /// Writes that were refused because no more ids could be remembered
    ids_refused,
    /// Chunks of ids that this node wrote to the pool
    id_chunks_written,
    /// Chunks of ids that this node read from the pool
    id_chunks_read,
    /// Chunks and tombstones that were deleted because their ids had expired
    id_records_expired,
    /// Copies granted to sharers
    grants,
    /// Invalidation entries sent to sharers
    invalidations,
    /// Rounds in which this node sent the requests that had gathered
    rounds,
    /// Batches of lookups that the reader began and ended
    batches,
    /// Rounds that those batches were under way for, summed over them
    batch_rounds,
    /// Batches that were under way for more than two rounds
    long_batches,
    /// Batches that needed another round trip for a watermark
    watermark_waits,
    /// Bytes of frames received
    received_bytes,
    /// Frames sent to peers
    peer_frames,
    /// Frames sent to peers only to invalidate, confirm or renew copies
    coherence_frames,
    /// Frames sent to memory servers
    pool_frames,
    /// Verbs sent to memory servers
    pool_verbs,
    /// Reads and appends repeated on other servers
    hedges,
    /// Reshapes of this node's shards
    reshapes,
    /// Microseconds for which reshapes kept shards frozen
    frozen_micros,
    /// Reshapes that kept a shard frozen for over 10 ms
    long_freezes,
    /// Damaged replicas of records and batches that this node mended
    damaged_records,
    /// Damaged replicas of slots that this node found
    damaged_slots,
    /// Stale tables that this node brought up to date
    catch_ups,
    /// Pages of indexes that this node took from their former stewards, since no table could be read
    supplied_pages,
    /// Microseconds in which the node worked or was kept from its work, socket calls aside
    busy_micros,
    /// Times that the node was evicted and joined again
    rejoins,
}
