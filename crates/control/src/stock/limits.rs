//! How much live data a pool of some servers can hold.

use hotshard_format::ids::ServerId;
use hotshard_map::Map;

use crate::State;

/// Segments with more than this share live are not worth cleaning for space.
pub(crate) const DENSE: f64 = 0.9;
/// A crowded pool takes new keys again below this share of its limit, so that it does not turn with
/// every survey.
pub(crate) const RELIEF: f64 = 0.98;
/// New keys leave room for more ids than there are: so many bytes, which 12,000 spends a second fill,
/// and this share of the ceiling. In a small pool it is no more than the second share.
const ID_BYTES: f64 = (32 << 20) as f64;
const ID_SHARES: (f64, f64) = (0.01, 0.125);
/// A pool of few segments loses much to its reserve, and ids also have the slack of a packed pool. So the room is
/// at most so many segments, or else this share of those past the last number.
const FEW_SEGMENTS: (f64, f64, f64) = (3.0, 0.25, 28.0);

/// The part of the ceiling that is kept for ids. Nothing tells beforehand how many will come.
fn id_room(ceiling: f64, map: &Map) -> f64 {
    let fixed = ID_BYTES / f64::from(map.settings.segment_bytes);
    let (least, share, past) = FEW_SEGMENTS;
    let most = (ceiling * ID_SHARES.1).min(least.max((ceiling - past) * share));
    (fixed + ceiling * ID_SHARES.0).min(most)
}

/// The live data at which new keys are refused, in a pool with `room` for so many segments of records.
pub(crate) fn limit_of(room: i64, map: &Map) -> Option<f64> {
    let ceiling = room as f64 * DENSE;
    (room > 0).then(|| ceiling - id_room(ceiling, map))
}

/// The most live data, in segments, with which the other servers hold two replicas of everything, have room
/// to repair and clean, and take new keys. Drains, late servers, racks and the status all go by this.
pub(crate) fn limit_without(lost: &[ServerId], state: &State) -> f64 {
    let (pool, map) = (&state.pool, &state.map);
    let for_repair = pool.room_without(lost, map, state.crew) as f64 * DENSE;
    let for_keys = limit_of(pool.room_on_others(lost, map, state.crew), map);
    for_keys.map_or(for_repair, |limit| (limit * RELIEF).min(for_repair))
}
