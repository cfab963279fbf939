//! How fast a steward must walk in a cleaning round.
//!
//! The round's clock is the free space, which every steward sees in the map. The walk is to end when
//! a share of the headroom that the round began with is used, by clients and by the cleaner
//! itself. So cleaning follows any rate of writing, and takes no more time from requests than it must.

use std::time::Duration;

use hotshard_format::ids::MapVersion;
use hotshard_format::time::Moment;

use crate::Globals;

/// The most of its headroom that a round may use. The rest covers the end of the round, and delays.
pub const ROUND_SHARE: f64 = 2.0 / 3.0;
/// A round uses only this share, so that puts outlast a failover at its end, unless it would then have
/// to move more than `HASTE` bytes for each that clients store.
const USUAL_SHARE: f64 = 0.5;
const HASTE: f64 = 2.0;
/// A round's victims are free some time after the walk's end. That is taken off the walk's time, up to this
/// share of it.
const MOST_LAG: f64 = 2.0 / 3.0;
/// Any walk is late once only this share of the headroom is left.
const LAST_SHARE: f64 = 0.25;
/// The headroom falls a segment at a time, often at many nodes at once, so its rate is averaged over
/// the time of this many segments, within these bounds in seconds.
const SEGMENTS: f64 = 64.0;
const SLOW: (f64, f64) = (0.2, 1.0);
/// Quicker changes are taken from the node's own writes, which come smoothly.
const QUICK: f64 = 0.05;

/// Watches the headroom. Sizes are in segments.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer {
    seen: Moment,
    headroom: f64,
    twinned: f64,
    round: Option<MapVersion>,
    /// The headroom that the round began with, and the most that it has had. The last round's victims may come late.
    first: f64,
    most: f64,
    /// Each second: the fall in the headroom, and clients' writes, averaged slowly and quickly.
    shared: f64,
    own: [f64; 2],
    /// The share of the walk to do for each segment that is used. It never falls within a round.
    gain: f64,
}

impl Pacer {
    /// Call this often, between rounds too. `stored` is what clients would have stored since the
    /// last call, if each shard were as busy as this node's.
    pub fn follow(&mut self, globals: &Globals, stored: f64, now: Moment) {
        let (headroom, seconds) = (f64::from(globals.headroom), (now - self.seen).as_secs_f64());
        // Left to decay, a rate would turn subnormal, and slow.
        let average =
            |rate: f64, more: f64, span: f64| ((rate * span + more) / (span + seconds)).max(1e-9);
        let slow = (SEGMENTS / self.shared).clamp(SLOW.0, SLOW.1);
        // Twins stop short of the room that puts need, so what they take is no reason to hurry.
        let twinned = (globals.twins_begun / 2) as f64;
        let by_twins = twinned - std::mem::replace(&mut self.twinned, twinned);
        self.shared = average(self.shared, (self.headroom - headroom - by_twins).max(0.0), slow);
        self.own = [average(self.own[0], stored, slow), average(self.own[1], stored, QUICK)];
        if self.round != globals.round {
            (self.gain, self.first, self.most) = (0.0, headroom, 0.0);
        }
        self.most = self.most.max(headroom);
        (self.seen, self.headroom, self.round) = (now, headroom, globals.round);
    }

    /// The share of its whole walk that a steward should do in a second, when `left` of it is left and
    /// the whole round `moves` so much. One that falls behind goes on as if the round had only now begun.
    /// The victims are free a `lag` after the walk's end.
    pub fn speed(&mut self, left: f64, moves: f64, lag: Duration) -> f64 {
        let share = (moves + moves / HASTE) / self.first.max(1.0);
        let usable = self.headroom * share.clamp(USUAL_SHARE, ROUND_SHARE);
        self.gain = self.gain.max(left / usable.max(1.0));
        // A node with few of the writes goes by the headroom alone.
        let [usual, present] = self.own.map(|own| own + self.shared / 16.0);
        let speed = self.gain * self.shared * present / usual;
        speed / (1.0 - (speed * lag.as_secs_f64()).min(MOST_LAG))
    }

    /// Whether a walk with this share `left` may not end before the headroom does.
    pub fn is_late(&self, left: f64) -> bool {
        self.headroom <= self.most * left.clamp(LAST_SHARE, 1.0 - USUAL_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of the `first` headroom that is left when a walk ends. Writing begins `lead` seconds
    /// before the round, this node does `own` times its part of it, and it walks only below `from`.
    fn left_at_the_end(pool: (f64, f64), lead: f64, own: f64, from: f64) -> f64 {
        left_after_moving(0.45, pool, (lead, own, from))
    }

    fn left_after_moving(
        share: f64,
        (first, per_second): (f64, f64),
        (lead, own, from): (f64, f64, f64),
    ) -> f64 {
        let (mut pacer, mut left) = (Pacer::default(), 1.0);
        let mut headroom = first + per_second * lead;
        for millis in 0.. {
            let round = (headroom <= first).then_some(MapVersion(1));
            let globals = Globals { headroom: headroom as u32, round, ..Globals::default() };
            pacer.follow(&globals, own * per_second / 1000.0, Moment(millis * 1_000_000));
            headroom -= per_second / 1000.0;
            left -= if headroom < from * first {
                pacer.speed(left, share * first, Duration::ZERO) / 1000.0
            } else {
                0.0
            };
            if left <= 0.0 || headroom <= 0.0 {
                break;
            }
        }
        headroom / first
    }

    const POOLS: [(f64, f64); 4] = [(60.0, 3.0), (170.0, 300.0), (400.0, 3000.0), (9000.0, 200.0)];

    #[test]
    fn a_walk_ends_on_time_at_any_rate_even_just_begun_or_all_elsewhere() {
        for pool in POOLS {
            for (lead, own) in [(5.0, 1.0), (0.1, 1.0), (5.0, 0.0)] {
                let left = left_at_the_end(pool, lead, own, 1.0);
                assert!((0.2..0.45).contains(&left), "{left} in {pool:?}, {lead}, {own}");
            }
        }
    }

    #[test]
    fn a_round_with_little_to_move_leaves_half_of_the_headroom() {
        for pool in POOLS {
            let left = left_after_moving(0.2, pool, (5.0, 1.0, 1.0));
            assert!((0.45..0.55).contains(&left), "{left} in {pool:?}");
        }
    }

    #[test]
    fn the_room_that_twins_take_does_not_hurry_a_walk() {
        let mut pacer = Pacer::default();
        for taken in 0..300 {
            let (headroom, twins_begun) = (400 - taken as u32, 2 * taken);
            let globals = Globals { headroom, twins_begun, ..Globals::default() };
            pacer.follow(&globals, 0.0, Moment(taken * 1_000_000));
        }
        assert!(pacer.speed(1.0, 0.0, Duration::ZERO) < 1e-6);
    }

    #[test]
    fn a_walk_that_was_held_up_catches_up() {
        for pool in POOLS {
            let left = left_at_the_end(pool, 5.0, 1.0, 0.5);
            assert!(left > 0.12, "{left} in {pool:?}");
        }
    }
}
