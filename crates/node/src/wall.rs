//! The wall times by which keys expire: this node's clock, checked against the coordinators'.
//!
//! A grant shows a coordinator's clock at some moment between the renewal and its own arrival, so it
//! gives only bounds. The node's clock stands unless it is outside the bounds of a majority, all on
//! one side. Then nobody can tell who is wrong, so the later time sets an expiry and the earlier
//! judges it. A key can then live too long, but never too short.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hotshard_format::time::{Moment, NotAhead, NotBehind, Now, UnixMillis, less_drift, plus_drift};
use hotshard_map::Grant;

/// A coordinator's wall clock, which was read between two of our moments.
#[derive(Clone, Copy, Debug)]
struct Reading {
    wall: UnixMillis,
    asked: Moment,
    arrived: Moment,
}

impl Reading {
    /// The least that its clock shows now.
    #[inline]
    fn least(&self, now: Moment) -> UnixMillis {
        UnixMillis(self.wall.0.saturating_add(less_drift(now - self.arrived).as_millis() as u64))
    }

    /// The most, given that it was rounded down.
    #[inline]
    fn most(&self, now: Moment) -> UnixMillis {
        UnixMillis(self.wall.0.saturating_add(plus_drift(now - self.asked).as_millis() as u64 + 1))
    }
}

#[derive(Debug, Default)]
pub struct WallClocks {
    /// The newest of each coordinator, by its id.
    readings: BTreeMap<u64, Reading>,
    /// A majority's clocks show no less than the first's least, and no more than the second's most.
    bounds: Option<[Reading; 2]>,
}

impl WallClocks {
    pub fn granted(&mut self, grant: &Grant, now: Moment) {
        let Some(asked) = grant.lease_from.filter(|asked| *asked <= now) else { return };
        self.readings.insert(grant.coordinator, Reading { wall: grant.wall, asked, arrived: now });
        let mut all = Vec::from_iter(self.readings.values().copied());
        let last_of_majority = usize::from(grant.voters / 2);
        all.sort_by_key(|reading| Reverse(reading.least(now)));
        let floor = all.get(last_of_majority).copied();
        all.sort_by_key(|reading| reading.most(now));
        self.bounds = floor.map(|floor| [floor, all[last_of_majority]]);
    }

    #[inline]
    pub fn read(&self, Now { moment, wall }: Now) -> (NotAhead, NotBehind) {
        match &self.bounds {
            Some([floor, _]) if wall < floor.least(moment) => {
                (NotAhead(wall), NotBehind(floor.most(moment)))
            }
            Some([_, ceiling]) if wall > ceiling.most(moment) => {
                (NotAhead(ceiling.least(moment)), NotBehind(wall))
            }
            _ => (NotAhead(wall), NotBehind(wall)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HOUR: i64 = 3_600_000;
    const NOW: u64 = 100_000;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1_000_000)
    }

    fn wall(millis: u64, error: i64) -> UnixMillis {
        UnixMillis((1_800_000_000_000 + millis).strict_add_signed(error))
    }

    /// How far the judging and the setting time are off. Each coordinator has its clock's error, the
    /// delays to it and back, and the age of its grant.
    fn errors(own: i64, coordinators: &[(i64, [u64; 3])]) -> [i64; 2] {
        let mut clocks = WallClocks::default();
        let mut heard = Vec::from_iter((0..).zip(coordinators));
        heard.sort_by_key(|(_, (_, [.., age]))| Reverse(*age));
        for (coordinator, &(error, [out, back, age])) in heard {
            let read = NOW - age - back;
            let (lease_from, wall) = (Some(at(read - out)), wall(read, error));
            let grant = Grant { lease_from, coordinator, voters: 3, wall, ..Grant::default() };
            clocks.granted(&grant, at(NOW - age));
        }
        let (judging, setting) = clocks.read(Now { moment: at(NOW), wall: wall(NOW, own) });
        [judging.0, setting.0].map(|time| time.0 as i64 - wall(NOW, 0).0 as i64)
    }

    fn delays() -> impl Strategy<Value = [u64; 3]> {
        [0..400u64, 0..400, 0..5000]
    }

    proptest! {
        #[test]
        fn no_delay_and_no_minority_moves_a_right_clock(
            wrong in -HOUR..HOUR, delays in [delays(), delays(), delays()], heard in 0..=3usize,
        ) {
            let all = [(wrong, delays[0]), (0, delays[1]), (0, delays[2])];
            prop_assert_eq!(errors(0, &all[..heard]), [0, 0]);
        }

        #[test]
        fn no_coordinators_make_a_key_expire_early(
            all in proptest::collection::vec((-HOUR..HOUR, delays()), 0..=3),
        ) {
            let [judging, setting] = errors(0, &all);
            prop_assert!(judging <= 0 && setting >= 0);
        }

        #[test]
        fn nor_does_a_wrong_clock_of_the_steward(
            own in prop_oneof![-HOUR..-3000, 3000..HOUR], delays in [delays(), delays()],
        ) {
            let [judging, setting] = errors(own, &delays.map(|each| (0, each)));
            prop_assert!(judging <= 0 && setting >= 0);
            prop_assert!(judging.max(setting.wrapping_neg()) > -3000, "one of them is mended");
        }
    }
}
