//! When the two replicas of something go to different sides.

use hotshard_map::Map;

use super::supply::pairs;
use super::usable;

/// Sides count as even if keeping to them leaves at most this part of the pool unmatched.
const UNMATCHED: u64 = 32;

/// Whether the usable servers could be filled with pairs that are on different sides and apart.
pub(crate) fn sides_are_even(map: &Map) -> bool {
    let all = || map.servers.iter().filter(|(_, row)| usable(row));
    let by_side = pairs(all().map(|(_, row)| (row.berth.side, row.region_bytes)));
    let by_domain = pairs(all().map(|(id, row)| (row.domain(*id), row.region_bytes)));
    let half = all().map(|(_, row)| row.region_bytes).sum::<u64>() / 2;
    by_side.min(by_domain) >= half - half / UNMATCHED
}

/// Whether sides have a say in the pool.
pub(super) fn sides_matter(map: &Map) -> bool {
    // Three servers that fill evenly have no choice: each pair of them shares a third.
    map.servers.values().filter(|row| usable(row)).count() > 3
}
