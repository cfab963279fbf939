//! The wall times by which keys expire: this node's clock, checked against the coordinators'.
//!
//! A grant shows a coordinator's clock at some moment between the renewal and its own arrival, so it
//! gives only bounds. The node's clock stands unless it is outside the bounds of a majority, all on
//! one side. Then the other nodes' clocks say who is wrong. Unless they side with the coordinators,
//! the later time sets an expiry and the earlier judges it, so a key can live too long but never too short.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_format::time::{Moment, NotAhead, NotBehind, Now, UnixMillis, less_drift, plus_drift};
use hotshard_map::Grant;

use crate::missed_time::Stop;

/// How long a peer's frame may have been on its way, since a link that is silent for longer is dropped.
const LONGEST_DELAY: Duration = Duration::from_secs(1);

/// The least gain of the wall clock on the boot clock, between two readings, that is a step.
const LEAP: Duration = Duration::from_millis(25);

/// Another host's wall clock, which was read between two of our moments.
#[derive(Clone, Copy, Debug)]
struct Reading {
    wall: UnixMillis,
    asked: Moment,
    arrived: Moment,
    /// The least and the most that our boot clock has missed since.
    frozen: Duration,
    unseen: Duration,
}

impl Reading {
    fn new(wall: UnixMillis, [asked, arrived]: [Moment; 2]) -> Self {
        Self { wall, asked, arrived, frozen: Duration::ZERO, unseen: Duration::ZERO }
    }

    /// The least that its clock shows now.
    #[inline]
    fn least(&self, now: Moment) -> UnixMillis {
        UnixMillis(
            self.wall
                .0
                .saturating_add(less_drift(now - self.arrived + self.frozen).as_millis() as u64),
        )
    }

    /// The most, given that it was rounded down.
    #[inline]
    fn most(&self, now: Moment) -> UnixMillis {
        UnixMillis(
            self.wall
                .0
                .saturating_add(plus_drift(now - self.asked + self.unseen).as_millis() as u64 + 1),
        )
    }
}

#[derive(Debug, Default)]
pub struct WallClocks {
    /// The newest of each coordinator, by its id.
    readings: BTreeMap<u64, Reading>,
    voters: u8,
    /// Whether a majority has been heard since the last freeze. Until then the node has no lease.
    renewed: bool,
    /// A majority's clocks show no less than the first's least, and no more than the second's most.
    bounds: Option<[Reading; 2]>,
    /// From each other member's newest frame.
    peers: BTreeMap<Incarnation, Reading>,
    /// When a freeze was last noticed, and how much this host's wall clock has missed in freezes.
    frozen: Option<(Moment, Duration)>,
    /// Grants that were asked for before this are of no use.
    thawed: Moment,
    /// This host's clocks as last read, and when the wall clock last leapt ahead of the other.
    own: Option<Now>,
    leapt: Option<Moment>,
    /// The time by which keys were judged just before that. The least that older grants show may be earlier.
    before_leap: UnixMillis,
    /// The last gain that was too small for a step, and the moment before it.
    slipped: (Duration, Moment),
    /// That of the last to go. It stands in while there is no other, for as long as its bounds tell.
    departed: Option<Reading>,
}

impl WallClocks {
    pub fn granted(&mut self, grant: &Grant, now: Moment) {
        let Some(asked) = grant.lease_from.filter(|asked| (self.thawed..=now).contains(asked))
        else {
            return;
        };
        let unseen = if asked <= self.slipped.1 { self.slipped.0 } else { Duration::ZERO };
        let reading = Reading { unseen, ..Reading::new(grant.wall, [asked, now]) };
        self.readings.insert(grant.coordinator, reading);
        self.voters = grant.voters;
        self.bound(now);
    }

    fn bound(&mut self, now: Moment) {
        let mut all = Vec::from_iter(self.readings.values().copied());
        let last_of_majority = usize::from(self.voters / 2);
        let fresh = all.iter().filter(|reading| reading.asked >= self.thawed);
        self.renewed = fresh.count() > last_of_majority;
        all.sort_by_key(|reading| Reverse(reading.least(now)));
        let floor = all.get(last_of_majority).copied();
        all.sort_by_key(|reading| reading.most(now));
        self.bounds = floor.map(|floor| [floor, all[last_of_majority]]);
    }

    /// Takes note that the boot clock has missed time. So has the wall clock, unless it has leapt.
    ///
    /// What the others showed before is as far behind. It is kept, since a wrong coordinator may be among
    /// the first to be heard again, and only the rest can outvote it.
    pub fn stood_still(&mut self, Stop { missed, frozen, since }: Stop, now: Moment) {
        let others = self.peers.values_mut().chain(&mut self.departed);
        for reading in self.readings.values_mut().chain(others) {
            reading.unseen += missed;
            reading.frozen += frozen;
        }
        self.thawed = now;
        self.bound(now);
        if !frozen.is_zero() && self.leapt.is_none_or(|at| at < since && now - at > LONGEST_DELAY) {
            self.frozen = Some((now, frozen + self.frozen.unwrap_or_default().1));
        }
    }

    /// Forgets a freeze once the wall clock leaps ahead, or later grants show that it is not behind.
    /// Says whether it has leapt by more than drift explains.
    #[inline]
    pub fn follow_own(&mut self, now: Now) -> bool {
        let (last, Now { moment, wall }) = (self.own.replace(now).unwrap_or(now), now);
        let gone = Duration::from_millis(wall.0.saturating_sub(last.wall.0));
        if gone > moment - last.moment + LEAP {
            self.before_leap = if self.renewed { self.read(last).0.0 } else { Default::default() };
            (self.leapt, self.frozen) = (Some(moment), None);
        }
        if let Some([floor, _]) = &self.bounds {
            self.frozen.take_if(|(at, _)| floor.asked >= *at && wall >= floor.least(moment));
        }
        let most = plus_drift(moment - last.moment);
        if gone > most + Duration::from_millis(1) && gone <= most + LEAP {
            self.slip(gone - (moment - last.moment), [last.moment, moment]);
        }
        gone > most + LEAP
    }

    /// A small gain may be a freeze that no witness will show. Grants from before it must not outvote this clock.
    #[cold]
    fn slip(&mut self, gain: Duration, [before, now]: [Moment; 2]) {
        self.slipped = (gain, before);
        self.readings.values_mut().for_each(|reading| reading.unseen += gain);
        self.bound(now);
    }

    /// The peer read its clock after it had a frame that left at `asked`.
    pub fn heard(&mut self, peer: Incarnation, wall: UnixMillis, [asked, arrived]: [Moment; 2]) {
        let asked = asked.max(Moment(arrived.0.saturating_sub(LONGEST_DELAY.as_nanos() as u64)));
        self.peers.insert(peer, Reading::new(wall, [asked, arrived]));
    }

    pub fn forget(&mut self, peer: Incarnation) {
        self.departed = self.peers.remove(&peer).or(self.departed);
    }

    #[inline]
    pub fn read(&self, now: Now) -> (NotAhead, NotBehind) {
        let Now { moment, wall } = now;
        // Without a lease the node ends no key's life. It only asks the steward about one that seems to
        // have expired, so the latest time is the safe one.
        if !self.renewed {
            let mended = wall.0 + self.frozen.unwrap_or_default().1.as_millis() as u64;
            let floor = self.bounds.map(|[floor, _]| floor.least(moment)).unwrap_or_default();
            let latest = UnixMillis(mended).max(floor);
            return (NotAhead(latest), NotBehind(latest));
        }
        let theirs = match &self.bounds {
            Some([floor, _]) if wall < floor.least(moment) => floor,
            Some([_, ceiling]) if wall > ceiling.most(moment) => ceiling,
            _ => return (NotAhead(wall), NotBehind(wall)),
        };
        let (mut least, most) = (theirs.least(moment), theirs.most(moment));
        if self.leapt.is_some_and(|at| theirs.asked < at) {
            least = least.max(self.before_leap.min(most));
        }
        let missed = self.frozen.unwrap_or_default().1.as_millis() as u64;
        match self.is_outvoted(now, [least, most]) {
            true => (NotAhead(least), NotBehind(most)),
            false => (NotAhead(least.min(UnixMillis(wall.0 + missed))), NotBehind(most.max(wall))),
        }
    }

    /// A time that most members' clocks have reached, if this one's shows `own`.
    pub fn reached_by_most(&self, own: NotAhead, now: Moment) -> UnixMillis {
        let mut all = Vec::from_iter(self.peers.values().map(|it| it.least(now)).chain([own.0]));
        all.sort_by_key(|&time| Reverse(time));
        all[all.len() / 2].min(own.0)
    }

    /// Whether most other members' clocks may be within the coordinators' bounds, and cannot be ours.
    fn is_outvoted(&self, Now { moment, wall }: Now, [least, most]: [UnixMillis; 2]) -> bool {
        let sides_with_them = |peer: &&Reading| {
            let (from, to) = (peer.least(moment), peer.most(moment));
            from <= most && least <= to && !(from..=to).contains(&wall)
        };
        let voters =
            self.peers.values().chain(self.departed.iter().filter(|_| self.peers.is_empty()));
        2 * voters.filter(sides_with_them).count() > self.peers.len()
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

    #[test]
    fn the_other_nodes_say_whether_the_node_or_the_coordinators_are_wrong() {
        for error in [HOUR, -HOUR] {
            for (own, theirs, leaves) in
                [(error, 0, false), (0, error, false), (error, 0, true), (0, error, true)]
            {
                let mut clocks = WallClocks::default();
                let (lease_from, shown) = (Some(at(NOW)), wall(NOW, theirs));
                clocks.granted(
                    &Grant { lease_from, voters: 1, wall: shown, ..Grant::default() },
                    at(NOW),
                );
                clocks.heard(Incarnation(1), wall(NOW - 300, 0), [at(NOW - 301), at(NOW)]);
                if leaves {
                    clocks.forget(Incarnation(1));
                }
                let (judging, setting) = clocks.read(Now { moment: at(NOW), wall: wall(NOW, own) });
                assert!(judging.0 <= wall(NOW, 0) && setting.0 >= wall(NOW, 0));
                assert!(own == 0 || setting.0.0 - judging.0.0 <= 1);
            }
        }
    }

    #[test]
    fn a_leap_that_older_grants_outvote_takes_the_time_of_judging_no_further_back() {
        let mut clocks = WallClocks::default();
        let (lease_from, shown) = (Some(at(NOW)), wall(NOW, 0));
        clocks.granted(&Grant { lease_from, voters: 1, wall: shown, ..Grant::default() }, at(NOW));
        for leap in [0, 2000] {
            let now = Now { moment: at(NOW + 90), wall: wall(NOW + 90, leap) };
            clocks.follow_own(now);
            assert_eq!(clocks.read(now).0.0, wall(NOW + 90, 0));
        }
    }

    #[test]
    fn a_wall_clock_that_was_frozen_holds_no_expiry_back() {
        let mut clocks = WallClocks::default();
        let judged = |clocks: &mut WallClocks, millis, [own, theirs]: [i64; 2]| {
            let (lease_from, shown) = (Some(at(millis)), wall(millis, theirs));
            let grant = Grant { lease_from, voters: 1, wall: shown, ..Grant::default() };
            let now = Now { moment: at(millis), wall: wall(millis, own) };
            clocks.granted(&grant, now.moment);
            clocks.follow_own(now);
            clocks.read(now).0.0.0 as i64 - wall(millis, 0).0 as i64
        };
        clocks.stood_still(stop(3000, NOW), at(NOW));
        assert_eq!(judged(&mut clocks, NOW, [-3000, 0]), 0);
        assert_eq!(judged(&mut clocks, NOW + 100, [-3000, HOUR]), 0);
        // Once the clock has been set right, the freeze explains nothing any more.
        assert_eq!(judged(&mut clocks, NOW + 200, [0, 0]), 0);
        assert_eq!(judged(&mut clocks, NOW + 300, [0, HOUR]), 0);
        // Nor does one in which the wall clock ran on.
        clocks.stood_still(stop(3000, NOW + 300), at(NOW + 300));
        assert_eq!(judged(&mut clocks, NOW + 400, [0, HOUR]), 0);
    }

    fn stop(millis: u64, since: u64) -> Stop {
        let missed = Duration::from_millis(millis);
        Stop { missed, frozen: missed, since: at(since) }
    }

    fn grant(clocks: &mut WallClocks, coordinator: u64, millis: u64, error: i64) {
        let (lease_from, wall) = (Some(at(millis)), wall(millis, error));
        let grant = Grant { lease_from, coordinator, voters: 3, wall, ..Grant::default() };
        clocks.granted(&grant, at(millis));
    }

    #[test]
    fn a_wrong_coordinator_that_is_heard_first_after_a_freeze_hides_no_wrong_clock() {
        for error in [HOUR, -HOUR] {
            let mut clocks = WallClocks::default();
            (0..).zip([error, 0, 0]).for_each(|(id, error)| grant(&mut clocks, id, NOW, error));
            clocks.stood_still(stop(100, NOW), at(NOW + 1));
            (0..).zip([error, 100]).for_each(|(id, error)| grant(&mut clocks, id, NOW + 2, error));
            let (judging, setting) =
                clocks.read(Now { moment: at(NOW + 2), wall: wall(NOW + 2, error) });
            assert!(judging.0 <= wall(NOW + 2, 100) && setting.0 >= wall(NOW + 2, 100));
        }
    }

    #[test]
    fn a_wall_clock_that_was_set_right_long_before_the_freeze_is_noticed_stands() {
        let mut clocks = WallClocks::default();
        clocks.follow_own(Now { moment: at(NOW), wall: wall(NOW, 0) });
        clocks.follow_own(Now { moment: at(NOW + 1), wall: wall(NOW + 1, 5000) });
        clocks.stood_still(stop(5000, NOW), at(NOW + 1500));
        (0..3).for_each(|id| grant(&mut clocks, id, NOW + 1501, HOUR));
        let now = Now { moment: at(NOW + 1501), wall: wall(NOW + 1501, 5000) };
        clocks.follow_own(now);
        assert_eq!(clocks.read(now).0.0, now.wall);
    }

    #[test]
    fn readings_from_before_a_short_freeze_move_no_right_clock() {
        for is_granted_late in [false, true] {
            let mut clocks = WallClocks::default();
            clocks.follow_own(Now { moment: at(NOW), wall: wall(NOW, 0) });
            (0..3).for_each(|id| grant(&mut clocks, id, NOW, 0));
            clocks.heard(Incarnation(1), wall(NOW, 0), [at(NOW); 2]);
            let now = Now { moment: at(NOW), wall: wall(NOW, 20) };
            assert!(!clocks.follow_own(now));
            (0..3).filter(|_| is_granted_late).for_each(|id| grant(&mut clocks, id, NOW, 0));
            let (judging, setting) = clocks.read(now);
            assert_eq!([judging.0, setting.0], [now.wall; 2]);
        }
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
