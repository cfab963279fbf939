//! How much memory a data set is given.

use hotshard_control::Config;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::table::Geometry;
use hotshard_map::INDEX_BYTES_PER_KEY;

use crate::generator::Dataset;

/// The share of the pool that is live.
const LIVE_SHARE: f64 = 0.6;
/// The share of the data's size that all nodes together may hold.
const NODE_SHARE: f64 = 0.2;
/// A tiny data set's share would not hold a node's fixed tables.
pub const LEAST_NODE_MEMORY: u64 = 4 << 20;
/// Segments that a small pool needs for each node, beyond the live data: open ones, ones that wait
/// for their seal, and the reserve.
const SPARE_SEGMENTS: u64 = 12;
/// The head of a record.
const RECORD_BYTES: u64 = 24;

/// The number of shards, and the table of each. Those that a workload makes large fill the pool, and so are wide.
fn tables(dataset: &Dataset) -> (u64, Geometry) {
    let cluster = dataset.workload.cluster;
    let shards = cluster.shards.unwrap_or(Config::default().shards);
    let fitted = Geometry::wide(Config::buckets_for(dataset.keys.into(), shards)).narrowed();
    let given = |bytes| Geometry::wide(u32::try_from(bytes / BUCKET_BYTES).unwrap_or(u32::MAX));
    (shards.into(), cluster.table_bytes.map_or(fitted, given))
}

/// The size of one replica of the tables.
fn table_bytes(dataset: &Dataset) -> u64 {
    let (shards, table) = tables(dataset);
    shards.saturating_mul(u64::from(table.buckets) * BUCKET_BYTES)
}

/// The memory that the planner counts for the whole index.
fn index_bytes(dataset: &Dataset) -> u64 {
    let (shards, table) = tables(dataset);
    shards.saturating_mul(table.capacity() * INDEX_BYTES_PER_KEY)
}

/// Both replicas of every record and table.
pub fn live_bytes(dataset: &Dataset) -> u64 {
    let records = dataset.bytes() + u64::from(dataset.keys) * RECORD_BYTES;
    records.saturating_add(table_bytes(dataset)).saturating_mul(2)
}

/// The size of the pool.
pub fn pool(dataset: &Dataset, nodes: u32, segment_bytes: u64) -> u64 {
    let live = live_bytes(dataset);
    let spare = (u64::from(nodes) + 2) * SPARE_SEGMENTS * 2 * segment_bytes;
    ((live as f64 / LIVE_SHARE) as u64).max((live + live / 4).saturating_add(spare))
}

/// The memory budget of a node that gets this share of all nodes' memory.
pub fn node_memory(dataset: &Dataset, share: f64) -> u64 {
    ((all_node_memory(dataset) * share) as u64).max(LEAST_NODE_MEMORY)
}

/// Each node's share of that memory, when the last `stewards` are to hold the index. The planner
/// chooses the nodes with the most, and a few more get enough to stand in for them.
pub fn shares(nodes: usize, stewards: usize) -> Vec<f64> {
    let parts = |from_last: usize| match from_last {
        _ if from_last < stewards => 4.0,
        _ if from_last < stewards + stewards.div_ceil(3) => 3.0,
        _ => 1.0,
    };
    let all: f64 = (0..nodes).map(parts).sum();
    (0..nodes).rev().map(|from_last| parts(from_last) / all).collect()
}

/// How much of its budget a generator's node is likely to use: room for twice its share of the index,
/// or half a GiB. All of one machine's nodes touch theirs together.
pub fn most_prefaulted(dataset: &Dataset) -> u64 {
    (index_bytes(dataset) / u64::from(dataset.generators)).saturating_mul(2).max(512 << 20)
}

fn all_node_memory(dataset: &Dataset) -> f64 {
    match dataset.workload.cluster.index_share {
        Some(share) => share * index_bytes(dataset) as f64,
        None => NODE_SHARE * dataset.bytes() as f64,
    }
}

/// The share of it for the nodes that only steward: half, or more if the index needs that.
pub fn stewards_share(dataset: &Dataset) -> f64 {
    (1.6 * index_bytes(dataset) as f64 / all_node_memory(dataset)).clamp(0.5, 0.9)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::Workload;

    #[test]
    fn quarter_scale_meets_the_fixed_conditions() {
        let workload = Workload::named("auction");
        let dataset = Dataset { workload, keys: 20_000_000, seed: 0, generators: 10, threads: 1 };
        assert!(live_bytes(&dataset) as f64 / pool(&dataset, 10, 4 << 20) as f64 >= 0.6);
        assert!(node_memory(&dataset, 0.1) * 10 <= 20_000_000 * 375 / 5);
    }

    #[test]
    fn uneven_shares_add_up_to_the_whole() {
        let uneven = shares(40, 10);
        assert!((uneven.iter().sum::<f64>() - 1.0).abs() < 1e-9);
        assert!(uneven.is_sorted() && uneven[29] < uneven[30] && uneven[30] == uneven[39]);
        assert_eq!(shares(4, 4), [0.25; 4]);
    }
}
