//! What this coordinator has itself seen of each node's life, which it keeps for a while after that has ended.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_format::time::{LEASE, Moment, less_drift};
use hotshard_map::{Applicant, Map, MemberState, REDIAL_AFTER};

use crate::{LinkId, State};

/// The driver closes a node's link after this much silence. A live node renews its lease fifty times in it.
pub const LINK_SILENCE: Duration = Duration::from_secs(5);
/// For how long a steward that has left may be about to start again.
const RESTART: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct Life {
    applicant: Applicant,
    /// As the map last had it.
    state: MemberState,
    joined: Moment,
    left: Option<Moment>,
    /// It was an active member, and running, after this.
    active: Moment,
    contact: Option<Contact>,
}

/// A life's last renewal.
#[derive(Clone, Copy, Debug)]
struct Contact {
    link: LinkId,
    /// It was sent after this.
    sent_after: Moment,
    /// When the node's end closed that link.
    hung_up: Option<Moment>,
}

#[derive(Debug, Default)]
pub(crate) struct Roll {
    lives: BTreeMap<Incarnation, Life>,
    /// The lives that ended before this coordinator had heard them, while they may hold an index.
    unheard: BTreeMap<Incarnation, Applicant>,
    /// As the replicated state has them.
    pub awaited: BTreeMap<Incarnation, Applicant>,
}

impl Roll {
    /// Follows a change of the members.
    pub fn follow(&mut self, state: &State, now: Moment) {
        let map = &state.map;
        for (id, row) in &map.members {
            let life = self.lives.entry(*id).or_insert_with(|| Life {
                applicant: row.applicant.clone(),
                state: row.state,
                joined: now,
                left: None,
                active: now,
                contact: None,
            });
            life.state = row.state;
        }
        // Later lives show what became of the process that had an earlier one.
        let mut of_note = state.index_holders();
        of_note.extend(map.recoveries.keys());
        let first_of_note = of_note.first().copied();
        let unheard = self
            .lives
            .extract_if(.., |id, it| it.contact.is_none() && !map.members.contains_key(id));
        self.unheard.extend(unheard.map(|(id, life)| (id, life.applicant)));
        self.unheard.retain(|id, _| of_note.contains(id));
        self.lives.retain(|id, life| {
            map.members.contains_key(id)
                || now - *life.left.get_or_insert(now) < RESTART
                || life.is_steward() && first_of_note.is_some_and(|first| first <= *id)
        });
    }

    pub fn renewed(&mut self, id: Incarnation, link: LinkId, sent_after: Moment) {
        let Some(life) = self.lives.get_mut(&id) else { return };
        // A link that heals may deliver old renewals after those on a newer one.
        if life.contact.is_none_or(|last| last.link == link || last.sent_after <= sent_after) {
            life.contact = Some(Contact { link, sent_after, hung_up: None });
        }
        if life.state == MemberState::Active && life.left.is_none() {
            life.active = life.active.max(sent_after);
        }
    }

    /// A node that runs also closes a link, if that has long been silent. Renewals can wait in a cut link and arrive
    /// with the close, so only the time of their sending tells the two apart.
    pub fn closed(&mut self, link: LinkId, now: Moment) {
        for contact in self.lives.values_mut().filter_map(|life| life.contact.as_mut()) {
            if contact.link == link && now - contact.sent_after < less_drift(REDIAL_AFTER) {
                contact.hung_up.get_or_insert(now);
            }
        }
    }

    /// The process of an evicted life, if it may still run. It does not if it has closed its link and opened no
    /// other, or if another process has its address.
    pub fn may_return(&self, id: Incarnation, now: Moment) -> Option<&Applicant> {
        let first = self.lives.get(&id).map(|life| &life.applicant);
        let first = first.or(self.awaited.get(&id)).or(self.unheard.get(&id))?;
        let is_there = |(_, life): &(_, &Life)| life.applicant.address == first.address;
        let Some((newest, life)) = self.lives.range(id..).rfind(is_there) else {
            return Some(first);
        };
        let nonces =
            std::iter::successors(Some(first.nonce), |it| Some(Applicant::next_nonce(*it)));
        let is_same =
            nonces.take((newest.0 - id.0) as usize + 1).any(|it| it == life.applicant.nonce);
        let has_ended = |contact: Contact| {
            // One whose link broke in a pause or cut needs time to join again.
            let patience =
                |at| if at - contact.sent_after < LEASE { Duration::ZERO } else { LINK_SILENCE };
            contact.hung_up.is_some_and(|at| now - at >= patience(at))
        };
        (is_same && !life.contact.is_some_and(has_ended)).then_some(first)
    }

    /// The addresses of the evicted nodes that may come back with a last index.
    pub fn awaited_holders(&self, map: &Map, now: Moment) -> Vec<String> {
        let holders = map.index_holders().into_iter();
        holders.filter_map(|id| Some(self.may_return(id, now)?.address.clone())).collect()
    }

    /// The nodes that have not been shown to run since `asked`, apart from those that were gone by then or have
    /// left in good order.
    pub fn unheard_since(&self, asked: Moment) -> impl Iterator<Item = &str> {
        let unheard = self.lives.values().filter(move |life| match life.left {
            Some(left) => left >= asked && life.state != MemberState::Draining,
            None => life.contact.is_none_or(|contact| contact.sent_after <= asked),
        });
        unheard.map(|life| &life.applicant.address[..])
    }

    /// The stewards that have lately left, and in whose place no other has come. A restart may change the port,
    /// so any that has joined since one of them last served counts.
    pub fn restarting(&self, now: Moment) -> impl Iterator<Item = &str> {
        let stewards = || self.lives.iter().filter(|(_, life)| life.is_steward());
        let mut gone = Vec::from_iter(
            stewards().filter(|(_, life)| life.left.is_some_and(|at| now - at < RESTART)),
        );
        gone.sort_by_key(|(_, life)| life.active);
        let mut comers = stewards();
        gone.retain(|(id, life)| {
            !comers.any(|(other, it)| other > *id && it.joined >= life.active)
        });
        gone.into_iter().map(|(_, life)| &life.applicant.address[..])
    }
}

impl Life {
    fn is_steward(&self) -> bool {
        self.applicant.index_budget > 0
    }
}
