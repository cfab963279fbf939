//! The links to the coordinators, and the lease that their grants add up to.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::encoding::append;
use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_format::time::{LEASE, Moment, RENEWAL, less_drift};
use hotshard_map::{Applicant, Grant, Reach, Renewal, SUSPECT, ToCoordinator};
use hotshard_wire::{Identity, frame};

use crate::channel::dial::{Dial, Links};
use crate::pace::Every;
use crate::{Io, LinkId};

/// A link that has been silent for this long is dialled again.
const SILENCE: Duration = Duration::from_secs(2);

/// The most that one grant can set the idea of a coordinator's wall clock back.
const WALL_FALL_MILLIS: i64 = 5;

#[derive(Debug, Default)]
struct Coordinator {
    address: String,
    dial: Dial,
    heard: Moment,
    /// When the oldest renewal since its last answer was sent.
    asked: Option<Moment>,
    renewal: Every,
    leading: bool,
    /// Its wall clock less our `CLOCK_BOOTTIME`, in milliseconds.
    wall_offset: Option<i64>,
    wall_read: Moment,
    out: Vec<u8>,
}

impl Coordinator {
    fn say(&mut self, message: &ToCoordinator) {
        let start = frame::begin(&mut self.out);
        append(message, &mut self.out);
        frame::end(&mut self.out, start);
    }
}

#[derive(Debug)]
pub struct Coordinators {
    all: Vec<Coordinator>,
    /// The end of each coordinator's newest grant to this life, by its id.
    grants: BTreeMap<u64, Moment>,
    /// Grants for renewals sent before this were made to an earlier life.
    joined: Moment,
    /// As last told.
    stall: Duration,
}

impl Coordinators {
    pub fn new(addresses: &[String]) -> Self {
        let one = |address: &String| Coordinator { address: address.clone(), ..Default::default() };
        let all = addresses.iter().map(one).collect();
        Self { all, grants: BTreeMap::new(), joined: Moment::NEVER, stall: Duration::ZERO }
    }

    pub fn find(&self, link: LinkId) -> Option<usize> {
        self.all.iter().position(|coordinator| coordinator.dial.is(link))
    }

    pub fn opened(&mut self, which: usize, link: LinkId, now: Moment, links: &mut Links) {
        let coordinator = &mut self.all[which];
        coordinator.dial.opened(link, links);
        (coordinator.heard, coordinator.asked) = (now, None);
        coordinator.renewal.reset();
    }

    pub fn close(&mut self, which: usize, now: Moment, links: &mut Links) {
        let coordinator = &mut self.all[which];
        coordinator.dial.close(now, links);
        coordinator.leading = false;
        coordinator.out.clear();
    }

    /// Forgets all grants. Only renewals sent from `joined` on can earn new ones.
    pub fn restart_lease(&mut self, joined: Moment) {
        self.grants.clear();
        self.joined = joined;
        self.all.iter_mut().for_each(|coordinator| coordinator.renewal.reset());
    }

    /// Takes in a grant, and returns the end of the lease.
    pub fn granted(&mut self, which: usize, grant: Grant, now: Moment) -> Moment {
        let coordinator = &mut self.all[which];
        coordinator.dial.works();
        (coordinator.heard, coordinator.asked) = (now, None);
        coordinator.leading = grant.leading;
        // A grant that was held up on its way shows a time too early, so the offset may fall only slowly.
        // But the time was read after the renewal left, which bounds it however fast our clock runs.
        let offset_at = |at: Moment| grant.wall.0.wrapping_sub(at.0 / 1_000_000).cast_signed();
        let most = grant.lease_from.map_or(i64::MAX, offset_at);
        let floor =
            coordinator.wall_offset.map(|old| old.saturating_sub(WALL_FALL_MILLIS).min(most));
        coordinator.wall_offset = Some(offset_at(now)).max(floor);
        coordinator.wall_read = now;
        if let Some(from) = grant.lease_from.filter(|from| (self.joined..=now).contains(from)) {
            let end = self.grants.entry(grant.coordinator).or_default();
            *end = (from + less_drift(LEASE)).max(*end);
        }
        let mut ends: Vec<Moment> = self.grants.values().copied().collect();
        ends.sort_unstable_by(|a, b| b.cmp(a));
        ends.get(usize::from(grant.voters / 2)).copied().unwrap_or_default()
    }

    /// The earlier and the later median of the wall clocks of the coordinators that were heard
    /// `within` that time, less our `CLOCK_BOOTTIME`, in milliseconds.
    pub fn wall_offsets(&self, within: Duration, now: Moment) -> Option<[i64; 2]> {
        let heard = self.all.iter().filter(|one| now - one.wall_read <= within);
        let mut offsets: Vec<i64> = heard.filter_map(|one| one.wall_offset).collect();
        offsets.sort_unstable();
        Some([offsets[offsets.len().checked_sub(1)? / 2], offsets[offsets.len() / 2]])
    }

    /// Sends a message to whoever says it leads. With no leader it is dropped; callers repeat.
    pub fn tell_leader(&mut self, message: &ToCoordinator) -> bool {
        let leaders = self.all.iter_mut().filter(|coordinator| coordinator.leading);
        leaders.map(|coordinator| coordinator.say(message)).count() > 0
    }

    /// Makes the next poll renew with whoever leads.
    pub fn hurry_renewal(&mut self) {
        self.all.iter_mut().filter(|one| one.leading).for_each(|leader| leader.renewal.reset());
    }

    /// Asks whoever leads to admit this node, unless that link seems to work only one way: the node
    /// would be evicted again.
    pub fn apply(&mut self, applicant: &Applicant, have: MapVersion, now: Moment) {
        let answers = |one: &&mut Coordinator| one.leading && now - one.heard < SUSPECT;
        for leader in self.all.iter_mut().filter(answers) {
            leader.say(&ToCoordinator::Join(applicant.clone(), have));
        }
    }

    /// Tells every coordinator what this member reaches, and renews, so that both take one write.
    pub fn tell_reach(&mut self, me: Incarnation, reach: Reach) {
        self.stall = reach.stall;
        let message = &ToCoordinator::Reach(me, reach);
        for coordinator in self.all.iter_mut().filter(|one| one.dial.open().is_some()) {
            coordinator.say(message);
            coordinator.renewal.reset();
        }
    }

    /// Dials, renews and sends.
    pub fn poll(&mut self, renewal: Renewal, local: Identity, links: &mut Links, io: &mut impl Io) {
        let now = renewal.sent;
        for which in 0..self.all.len() {
            let coordinator = &mut self.all[which];
            let Some(link) = coordinator.dial.open() else {
                coordinator.dial.poll(now, &coordinator.address, local, links, io);
                continue;
            };
            if now - coordinator.heard > SILENCE {
                self.close(which, now, links);
                continue;
            }
            if coordinator.renewal.due(now, RENEWAL) {
                // A node that is slow to attend to its links may have left the answer unread.
                let unanswered = now - (*coordinator.asked.get_or_insert(now) + 2 * self.stall);
                coordinator.say(&ToCoordinator::Renew(Renewal { unanswered, ..renewal }));
            }
            if !coordinator.out.is_empty() {
                io.send(link, &coordinator.out);
                coordinator.out.clear();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::UnixMillis;

    use super::*;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1_000_000)
    }

    fn grant(wall: u64, lease_from: Option<Moment>) -> Grant {
        let wall = UnixMillis(wall);
        Grant { lease_from, coordinator: 0, voters: 1, leading: true, cluster: 1, wall }
    }

    #[test]
    fn a_late_grant_does_not_set_the_wall_clock_back() {
        let mut coordinators = Coordinators::new(&["one".into()]);
        coordinators.granted(0, grant(10_000, None), at(1000));
        coordinators.granted(0, grant(10_100, Some(at(1100))), at(2600));
        assert_eq!(coordinators.wall_offsets(LEASE, at(2600)), Some([9000 - WALL_FALL_MILLIS; 2]));
    }

    #[test]
    fn a_fast_clock_does_not_run_ahead_of_the_coordinators() {
        let mut coordinators = Coordinators::new(&["one".into()]);
        for turn in 0..=100 {
            coordinators.granted(
                0,
                grant(10_000 + 100 * turn, Some(at(110 * turn))),
                at(110 * turn),
            );
        }
        assert_eq!(coordinators.wall_offsets(LEASE, at(11_000)), Some([9000; 2]));
    }

    #[test]
    fn coordinators_that_are_not_heard_can_be_left_out_of_the_time() {
        let mut coordinators = Coordinators::new(&["a".into(), "b".into(), "c".into()]);
        for (which, wall, arrives) in [(0, 10_000, 1000), (1, 10_000, 1000), (2, 20_000, 10_000)] {
            coordinators.granted(which, grant(wall, None), at(arrives));
        }
        assert_eq!(coordinators.wall_offsets(LEASE, at(10_000)), Some([10_000; 2]));
        assert_eq!(coordinators.wall_offsets(Duration::MAX, at(10_000)), Some([9000; 2]));
    }
}
