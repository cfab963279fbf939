//! Answers renewals. It is all of a coordinator that a lease waits for, so a driver can give it a thread of its own.
//!
//! It learns of the members from [`Control`](crate::Control), perhaps late. That is as safe as a coordinator that lags:
//! an eviction ends only when a majority has stopped granting, and has seen its last grant run out.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use hotshard_format::ids::Incarnation;
use hotshard_format::time::{LEASE, Moment, Now};
use hotshard_map::{Grant, Map, MemberState, Renewal};

use crate::Seed;

/// Its clones are one and the same grantor.
#[derive(Clone, Debug)]
pub struct Grantor(Arc<Mutex<Book>>);

#[derive(Debug)]
struct Book {
    /// What all grants say alike.
    heading: Grant,
    is_caught_up: bool,
    holders: BTreeMap<Incarnation, Holder>,
}

#[derive(Debug)]
struct Holder {
    /// No grant to it is newer, on the real clock.
    granted: Moment,
    is_evicting: bool,
}

impl Grantor {
    pub(crate) fn new(seed: Seed, started: Moment) -> Self {
        let heading =
            Grant { coordinator: seed.id, voters: seed.voters, started, ..Grant::default() };
        Self(Arc::new(Mutex::new(Book { heading, is_caught_up: false, holders: BTreeMap::new() })))
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.0.lock().expect("nothing panics under the lock")
    }

    /// Grants a lease if the sender may have one. `now` must be read after the renewal arrived.
    pub fn answer(&self, renewal: &Renewal, now: Now) -> Grant {
        let book = &mut *self.book();
        let may_hold =
            book.is_caught_up && renewal.cluster == book.heading.cluster && !renewal.is_one_way();
        let holder = renewal.member.and_then(|id| book.holders.get_mut(&id));
        let lease_from = holder.filter(|it| may_hold && !it.is_evicting).map(|holder| {
            holder.granted = holder.granted.max(now.moment);
            renewal.sent
        });
        Grant { lease_from, ..book.greeting(now) }
    }

    /// A grant with no lease.
    pub(crate) fn greeting(&self, now: Now) -> Grant {
        self.book().greeting(now)
    }

    pub(crate) fn follow_coordinator(&self, cluster: u64, is_caught_up: bool, leading: bool) {
        let book = &mut *self.book();
        (book.heading.cluster, book.is_caught_up, book.heading.leading) =
            (cluster, is_caught_up, leading);
    }

    pub(crate) fn follow_version(&self, map: &Map) {
        self.book().heading.cluster_version = map.globals.cluster_version;
    }

    pub(crate) fn follow_members(&self, map: &Map) {
        let Book { heading, holders, .. } = &mut *self.book();
        holders.retain(|id, _| map.members.contains_key(id));
        for (id, row) in &map.members {
            // An earlier life of this coordinator may have granted one just before it ended.
            let new = Holder { granted: heading.started, is_evicting: false };
            holders.entry(*id).or_insert(new).is_evicting = row.state == MemberState::Evicting;
        }
    }

    /// The members that get no more leases here, and whose last one has run out.
    pub(crate) fn expired(&self, now: Moment) -> Vec<Incarnation> {
        let has_expired = |it: &Holder| it.is_evicting && now - it.granted >= LEASE;
        self.book().holders.iter().filter(|(_, it)| has_expired(it)).map(|(id, _)| *id).collect()
    }
}

impl Book {
    fn greeting(&self, now: Now) -> Grant {
        let clock = Moment::default() + (now.moment - self.heading.started);
        Grant { wall: now.wall, clock, ..self.heading }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_map::{Applicant, Member};

    use super::*;

    #[test]
    fn leases_go_on_until_it_is_told_of_an_eviction_which_then_waits_for_the_last() {
        let at = |leases| Now { moment: Moment(0) + LEASE * leases, ..Now::default() };
        let grantor = Grantor::new(Seed { id: 0, voters: 1, random: [0; 2] }, at(0).moment);
        let (mut map, id) = (Map::default(), Incarnation(1));
        let mut tell = |state| {
            let applicant = Applicant {
                nonce: 1,
                release: hotshard_wire::Release::THIS,
                redis_address: None,
                address: String::new(),
                index_budget: 0,
            };
            let (seat, trim, allocations, rack) = Default::default();
            map.members.insert(id, Member { applicant, seat, state, trim, allocations, rack });
            grantor.follow_members(&map);
        };
        let renewal = Renewal { member: Some(id), cluster: 7, ..Renewal::default() };
        let is_granted = |now| grantor.clone().answer(&renewal, now).lease_from.is_some();

        tell(MemberState::Active);
        assert_eq!(
            [(7, false), (8, true), (7, true)].map(|(cluster, is_caught_up)| {
                grantor.follow_coordinator(cluster, is_caught_up, false);
                is_granted(at(1))
            }),
            [false, false, true]
        );
        assert!(is_granted(at(20)) && grantor.expired(at(30).moment).is_empty());
        tell(MemberState::Evicting);
        assert!(!is_granted(at(21)) && grantor.expired(at(20).moment + LEASE / 2).is_empty());
        assert_eq!(grantor.expired(at(21).moment), [id]);
    }
}
