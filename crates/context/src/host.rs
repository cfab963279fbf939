//! Lends the [reader](hotshard_reader) the node's map, leases and links.

use std::time::Duration;

use hotshard_format::checksum::Checksums;
use hotshard_format::ids::{Incarnation, Seat, ServerId};
use hotshard_format::lease::Lease;
use hotshard_format::peer::Message;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, NotAhead};
use hotshard_map::Map;
use hotshard_reader::{Host, ParcelId, Reach};
use hotshard_wire::verb::Encoded;

use crate::Context;
use crate::purpose::Purpose;

impl Host for Context {
    #[inline]
    fn now(&self) -> Moment {
        self.now
    }

    fn looked(&self) -> Moment {
        self.now.min(self.pacing.looked)
    }

    #[inline]
    fn map(&self) -> &Map {
        &self.map
    }

    #[inline]
    fn seat(&self) -> Option<Seat> {
        (self.is_member() && self.holds_lease()).then_some(self.seat)
    }

    #[inline]
    fn checksums(&self) -> &Checksums {
        &self.checksums
    }

    #[inline]
    fn time_missed(&self) -> Duration {
        self.missed.total()
    }

    fn lease(&self, steward: Incarnation) -> Option<Lease> {
        let lease = match &self.borrowed {
            Some(borrowed) => borrowed.leases.get(&steward).copied().unwrap_or_default(),
            None => self.peers.tables_lease(steward),
        };
        (lease.holds(self.shown()) || !upheld(Rule::DirectLease)).then_some(lease)
    }

    #[inline]
    fn upholds(&self, lease: Lease, server: ServerId) -> bool {
        self.missed.upholds(lease, server, self.now) || !upheld(Rule::DirectLease)
    }

    #[inline]
    fn doubted_from(&self) -> NotAhead {
        Self::doubted_from(self)
    }

    fn reach(&self, server: ServerId) -> Reach {
        if self.pool.is_stuck(server, self.looked()) {
            if self.pool.is_gone(server, self.looked()) { Reach::Gone } else { Reach::Stuck }
        } else if self.pool.is_prompt(server) {
            Reach::Prompt
        } else {
            Reach::Slow
        }
    }

    fn may_hedge(&self) -> bool {
        !self.pool.budget.is_spent()
    }

    fn charge_repeat(&self, reads: usize, bytes: usize) {
        self.pool.budget.charge(reads, bytes);
    }

    fn window(&self) -> usize {
        self.pool.bulk_window()
    }

    fn room(&self, server: ServerId) -> usize {
        self.pool.room(server)
    }

    fn send(&mut self, server: ServerId, reads: &Encoded, parcel: ParcelId) -> bool {
        self.missed.guard(&mut self.pool, server, self.now);
        let purpose = Purpose::Parcel(parcel);
        let taker = self.pool.taker(server, &purpose);
        taker.inspect(|&at| self.pool.push_encoded(at, reads, purpose)).is_some()
    }

    fn seat_of(&self, steward: Incarnation) -> Option<Seat> {
        match self.borrowed {
            Some(_) => self.map.members.get(&steward).map(|member| member.seat),
            None => self.peers.named(steward).map(|peer| peer.seat),
        }
    }

    fn ask(&mut self, owner: Incarnation, question: &Message<'_>) -> bool {
        if let Some(borrowed) = &mut self.borrowed {
            let mut encoded = Vec::new();
            question.encode(&mut encoded);
            borrowed.asked.push((owner, encoded));
            return self.map.members.contains_key(&owner);
        }
        let session = self.peers.named(owner).and_then(|peer| self.peers.session(peer));
        session.map(|session| session.ask(question)).is_some()
    }
}
