//! A steward's side of the rule that an unknown write is final.
//!
//! A write's *stamp* is a reading of the steward's clock that its origin echoed while the write still had
//! [`FINAL_AFTER`](hotshard_format::time::FINAL_AFTER) left. So it stays fresh while the write waits, until that
//! time. The *cutoff* trails the clock, and a write with an earlier stamp is *overdue*. The steward sends such a
//! write back, or if it is in the log already, answers no read of its key. Its
//! [read leases](crate::read_leases) say how far the cutoff has come.
//!
//! For a reader whose own clock runs, the steward's is only a counter. For one whose clock stood still, it is
//! what makes the write overdue, so it [keeps up with the memory servers'](crate::missed_time).
//!
//! A write also takes effect at a wall time, which dates its expiry and says whether its key's has come. That time
//! must not be later than the write's end either, and after a freeze it may leap before any witness is heard.

use std::time::Duration;

use hotshard_format::ids::ShardId;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{FINAL_AFTER, LONG_LAG, Moment, SHORT_LAG, UnixMillis, plus_drift};
use rustc_hash::FxHashMap;

/// The lags for writes that are old. Readers' leases are shorter by as much, so it takes the least that will do.
const LAGS: [Duration; 3] = [Duration::from_millis(250), Duration::from_millis(375), LONG_LAG];
/// For how long a lag is kept, once a write has needed it.
const PATIENT_FOR: Duration = Duration::from_secs(2);
/// A wall time may gain this much on the boot clock, beyond drift. A write is then still judged before it ends.
const HARMLESS_LEAP: Duration = Duration::from_millis(200);

const _: () = assert!(
    plus_drift(LONG_LAG).as_nanos() + HARMLESS_LEAP.as_nanos() < FINAL_AFTER.as_nanos() * 10 / 11
);

/// Two moments of a write, on its steward's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dates {
    pub stamp: Moment,
    /// The origin waits until at least then. Only the handling of overload goes by it.
    pub limit: Moment,
}

impl Dates {
    /// For what changes no value, such as a relocation.
    pub const NONE: Self = Self { stamp: Moment::NEVER, limit: Moment::NEVER };

    /// The earlier of each.
    #[inline]
    pub fn min(self, other: Self) -> Self {
        Self { stamp: self.stamp.min(other.stamp), limit: self.limit.min(other.limit) }
    }
}

impl Default for Dates {
    fn default() -> Self {
        Self::NONE
    }
}

/// All its moments are on the clock that peers are shown.
#[derive(Default)]
pub struct Cutoff {
    raised_to: Moment,
    /// For each of the [`LAGS`].
    needed_until: [Moment; LAGS.len()],
    /// Of the writes that the steward has taken up.
    pub newest_stamp: Moment,
    /// A read that had no clock has taken the writes with earlier stamps for overdue, so they get no new ones.
    pub relied_on: Moment,
    /// The shards that came lately, each with when its barriers were found to have passed.
    inherited: FxHashMap<ShardId, Option<Moment>>,
    /// The least that each wall time has been ahead of the boot clock since it last leapt, in nanoseconds.
    leads: [Option<i64>; 2],
}

impl Cutoff {
    #[inline]
    pub fn at(&self, now: Moment) -> Moment {
        self.raised_to.max(now.before(LONG_LAG))
    }

    pub fn raise(&mut self, to: Moment) {
        self.raised_to = self.raised_to.max(to);
    }

    /// Makes every write so far overdue if one of the `walls` has leapt ahead of the `boot` clock.
    #[inline]
    pub fn follow_walls(&mut self, walls: [UnixMillis; 2], boot: Moment, now: Moment) {
        let most = plus_drift(boot - Moment::default()).as_nanos() as i64;
        for (least, wall) in self.leads.iter_mut().zip(walls) {
            let lead = (wall.0 as i64).saturating_mul(1_000_000).saturating_sub(most);
            let gain = lead.saturating_sub(*least.get_or_insert(lead));
            let has_leapt = gain > HARMLESS_LEAP.as_nanos() as i64;
            if has_leapt || gain < 0 {
                *least = Some(lead);
            }
            if has_leapt && upheld(Rule::CutoffAfterLeap) {
                // A frame from before the leap may have shown this very moment.
                self.raised_to = self.raised_to.max(now + Duration::from_nanos(1));
            }
        }
    }

    /// Keeps the lag short, which leaves readers the most of their leases if this steward dies. To pass
    /// the `oldest` stamp in the log would earn them nothing.
    pub fn advance(&mut self, now: Moment, oldest: Moment) {
        let needed = self.needed_until.iter().rposition(|&until| now < until);
        self.raise(now.before(needed.map_or(SHORT_LAG, |nth| LAGS[nth])).min(oldest));
    }

    /// Takes note of a write whose stamp is so old, or may become so.
    #[inline]
    pub fn be_patient(&mut self, age: Duration, now: Moment) {
        let needed = (age + SHORT_LAG / 3).min(LONG_LAG);
        if needed > SHORT_LAG {
            self.needed_until[LAGS.partition_point(|&lag| lag < needed)] = now + PATIENT_FOR;
        }
    }

    pub fn inherit(&mut self, shard: ShardId) {
        self.inherited.insert(shard, None);
    }

    pub fn lose(&mut self, shard: ShardId) {
        self.inherited.remove(&shard);
    }

    /// Dates the inherited shards whose barriers have passed, and forgets those that the cutoff has.
    pub fn follow_heirs(&mut self, now: Moment, has_passed: impl Fn(ShardId) -> bool) {
        let cutoff = self.at(now);
        self.inherited.retain(|&shard, since| {
            *since = since.or_else(|| has_passed(shard).then_some(now));
            since.is_none_or(|since| cutoff < since)
        });
    }

    /// The earliest stamp that a shard whose barriers have passed takes, if it came lately. Until then
    /// readers may have gone by its last steward, who knew nothing of the writes that were sent here.
    #[inline]
    pub fn of_heir(&mut self, shard: ShardId, now: Moment) -> Option<Moment> {
        if self.inherited.is_empty() || !upheld(Rule::HeirsStamps) {
            return None;
        }
        Some(*self.inherited.get_mut(&shard)?.get_or_insert(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1_000_000)
    }

    #[test]
    fn the_lag_is_short_unless_a_write_needs_the_long_one() {
        let mut cutoff = Cutoff::default();
        let lag = |cutoff: &mut Cutoff, now, oldest| {
            cutoff.advance(at(now), oldest);
            at(now) - cutoff.at(at(now))
        };
        assert_eq!(lag(&mut cutoff, 1000, Moment::NEVER), SHORT_LAG);
        assert_eq!(lag(&mut cutoff, 1300, at(1000)), Duration::from_millis(300));
        assert_eq!(lag(&mut cutoff, 1900, at(1000)), LONG_LAG);
        cutoff.be_patient(LONG_LAG, at(1900));
        assert_eq!(lag(&mut cutoff, 3000, Moment::NEVER), LONG_LAG);
        assert_eq!(lag(&mut cutoff, 3900, Moment::NEVER), SHORT_LAG);
        cutoff.be_patient(SHORT_LAG, at(3900));
        assert_eq!(lag(&mut cutoff, 4500, Moment::NEVER), LAGS[0]);
    }

    #[test]
    fn a_leap_of_either_wall_time_makes_every_write_overdue_even_in_small_steps() {
        for leaps in [[1, 0], [0, 1]] {
            let mut cutoff = Cutoff::default();
            let mut is_overdue = |now: u64, gain: u64| {
                let walls = leaps.map(|leaps| UnixMillis(now * 6 / 5 + leaps * gain));
                cutoff.follow_walls(walls, at(now), at(now));
                at(now) < cutoff.at(at(now))
            };
            assert!(!(1000..9000).any(|now| is_overdue(now, 0)), "drift is no leap");
            assert!(is_overdue(9000, 2000));
            assert_eq!((1..20).find(|nth| is_overdue(9000 + nth, 2000 + 20 * nth)), Some(11));
        }
    }
}
