//! Slows the growth of live data as the pool fills.
//!
//! Only the leader can tell that the pool is crowded, and it takes a commit to say so. What is let in
//! meanwhile must be a small part of the room that is left, or cleaning would be hopeless by then.

use std::time::Duration;

use hotshard_channel::pace::Pace;
use hotshard_format::time::Moment;
use hotshard_map::Map;

/// All stewards together take at least this long to fill the headroom with new data.
const FILLING: Duration = Duration::from_millis(500);
/// Other writes wait too, so no steward is held to less than this many bytes a second.
const LEAST_RATE: u64 = 24 << 20;
/// How far it may draw on the future, so that a short burst is not held up.
const AHEAD: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Growth {
    seen: i64,
    pace: Pace,
}

impl Growth {
    /// Takes in how much the data of a steward with this many shards has `grown` in all, and says until
    /// when it should log no more, if it should wait.
    pub fn pause(&mut self, map: &Map, shards: usize, grown: i64, now: Moment) -> Option<Moment> {
        // Overwrites of varying lengths come and go within that, and are not slowed.
        self.seen = self.seen.min(grown + i64::from(map.settings.segment_bytes));
        if let more @ 1.. = grown - self.seen {
            self.seen = grown;
            let headroom = u64::from(map.globals.headroom) * u64::from(map.settings.segment_bytes);
            let share = headroom / map.shards.len().max(1) as u64 * shards as u64;
            let rate = share * 1000 / FILLING.as_millis() as u64;
            self.pace.spend(now, more as u64, rate.max(LEAST_RATE));
        }
        Some(self.pace.free_at()).filter(|&at| at > now + AHEAD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes that a load of large values adds in 100 ms.
    fn admitted(headroom: u32) -> i64 {
        let mut map = Map::default();
        (map.globals.headroom, map.settings.segment_bytes) = (headroom, 4 << 20);
        let (mut growth, mut grown) = (Growth::default(), 0);
        for now in (0..100).map(|millis| Moment::default() + Duration::from_millis(millis)) {
            grown += if growth.pause(&map, 1, grown, now).is_none() { 2 << 20 } else { 0 };
        }
        grown
    }

    #[test]
    fn a_load_takes_only_a_part_of_the_last_room_before_the_leader_can_answer() {
        assert!(admitted(10) < 4 * (4 << 20));
        assert_eq!(admitted(1000), 200 << 20);
    }
}
