//! The sessions with all members. A node has one with itself too, which needs no socket.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, Seat};
use hotshard_format::lease::Lease;
use hotshard_format::peer::Message;
use hotshard_format::time::{ASK_EVERY, Moment};
use hotshard_map::{Counters, Map, PING};
use hotshard_wire::Identity;
use rustc_hash::FxHashMap;

use crate::channel::dial::Links;
use crate::channel::session::{CONFIRM, Peer, Session, Terms, Way};
use crate::{Io, LinkId};

/// A peer that is silent for this long is reported, and gets no more requests.
const SILENT: Duration = Duration::from_millis(200);
/// A link that is silent for this long is dialled again.
const BROKEN: Duration = Duration::from_millis(1000);

/// A frame whose confirmation something waits for, but not beyond `until`.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub peer: Peer,
    number: u64,
    until: Moment,
}

#[derive(Debug, Default)]
pub struct Peers {
    me: Peer,
    /// It dials only stewards. The streams of a dump would otherwise need a link for each pair.
    is_guest: bool,
    by_seat: Vec<Option<Session>>,
    seats: FxHashMap<Incarnation, Seat>,
    /// The leases for tables of evicted stewards, which serve until their shards are dealt out.
    departed: FxHashMap<Incarnation, Lease>,
    /// Of any member that may be a steward, when `watch` last looked.
    longest_silence: Duration,
}

impl Peers {
    pub fn new(me: Peer, is_guest: bool) -> Self {
        Self { me, is_guest, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.seats.len()
    }

    fn all(&self) -> impl Iterator<Item = &Session> {
        self.by_seat.iter().flatten()
    }

    #[inline]
    fn get(&self, peer: Peer) -> Option<&Session> {
        self.by_seat.get(peer.seat.index())?.as_ref().filter(|session| session.peer == peer)
    }

    #[inline]
    pub fn session(&mut self, peer: Peer) -> Option<&mut Session> {
        self.by_seat.get_mut(peer.seat.index())?.as_mut().filter(|session| session.peer == peer)
    }

    #[inline]
    pub fn named(&self, incarnation: Incarnation) -> Option<Peer> {
        self.seats.get(&incarnation).map(|&seat| Peer { seat, incarnation })
    }

    #[inline]
    fn with(&self, member: Incarnation) -> Option<&Session> {
        self.get(self.named(member)?)
    }

    #[inline]
    pub fn with_mut(&mut self, member: Incarnation) -> Option<&mut Session> {
        self.session(self.named(member)?)
    }

    /// The session with a member, if a request sent now is likely to be answered.
    #[inline]
    pub fn responsive(&mut self, incarnation: Incarnation, now: Moment) -> Option<&mut Session> {
        let own = incarnation == self.me.incarnation;
        let session = self.with_mut(incarnation)?;
        (own || session.dial.open().is_some() && session.silence(now) < SILENT).then_some(session)
    }

    #[inline]
    pub fn tables_lease(&self, steward: Incarnation) -> Lease {
        match self.with(steward) {
            Some(session) => session.leases.held.tables,
            None => self.departed.get(&steward).copied().unwrap_or_default(),
        }
    }

    pub fn watch(&mut self, now: Moment, shown: Moment) {
        self.departed.retain(|_, lease| lease.holds(shown));
        let silences = self
            .all()
            .filter(|session| session.may_steward)
            .map(|session| self.silence(session, now));
        self.longest_silence = silences.max().unwrap_or_default();
    }

    /// The silence after which a lookup with this much time should not wait for a member, if any is
    /// that silent. Such a stall will probably outlast it, and its caller has other answers to use.
    #[inline]
    pub fn outworn_patience(&self, within: Duration) -> Option<Duration> {
        Some(CONFIRM + 2 * within).filter(|&span| span <= self.longest_silence.min(SILENT))
    }

    /// For how long the slowest steward that answers holds lookups up.
    pub fn queueing(&self, now: Moment) -> Duration {
        self.all().map(|session| session.queueing(now)).max().unwrap_or_default()
    }

    /// Whether a member has not been heard for this long, though it should have been.
    pub fn is_silent(&self, incarnation: Incarnation, now: Moment, span: Duration) -> bool {
        self.with(incarnation).is_some_and(|session| self.silence(session, now) >= span)
    }

    fn silence(&self, session: &Session, now: Moment) -> Duration {
        match session.dial.open() {
            Some(_) => session.silence(now),
            None if session.peer == self.me => Duration::ZERO,
            None => now - session.last_heard,
        }
    }

    pub fn find(&self, link: LinkId) -> Option<Peer> {
        self.all().find(|session| session.dial.is(link)).map(|session| session.peer)
    }

    /// Sends a request or a reply. One to a peer that has been evicted is dropped.
    #[inline]
    pub fn send(&mut self, peer: Peer, message: &Message<'_>) {
        if let Some(session) = self.session(peer) {
            session.send(message);
        }
    }

    /// The same, for a reply that only a write waits for.
    #[inline]
    pub fn send_patiently(&mut self, peer: Peer, message: &Message<'_>) {
        if let Some(session) = self.session(peer) {
            session.send_patiently(message);
        }
    }

    /// Queues an invalidation for the next frame to whoever sits in `seat`. Nothing need wait for it,
    /// since the sharer uses no copy before it has had a later message.
    pub fn invalidate(&mut self, seat: Seat, of: Fingerprint, alone: bool) {
        let Some(Some(session)) = self.by_seat.get_mut(seat.index()) else { return };
        session.send_patiently(&Message::Invalidate(of));
        if alone {
            session.send_alone();
        }
    }

    /// Receipts for everything sent so far.
    pub fn receipts(&self, until: Moment) -> Vec<Receipt> {
        let receipt = |one: &Session| Receipt { peer: one.peer, number: one.last_number(), until };
        self.all().map(receipt).collect()
    }

    /// Whether an origin may still need a reply up to this receipt's frame.
    pub fn awaits_origin(&self, receipt: &Receipt, now: Moment) -> bool {
        now < receipt.until
            && self.get(receipt.peer).is_some_and(|it| it.confirmed < receipt.number)
    }

    /// Follows the map's members, and returns those that are gone.
    pub fn follow(&mut self, map: &Map, now: Moment, links: &mut Links) -> Vec<Peer> {
        let mut gone = Vec::new();
        for seat in &mut self.by_seat {
            let evicted = |one: &mut Session| !map.members.contains_key(&one.peer.incarnation);
            if let Some(mut session) = seat.take_if(evicted) {
                session.dial.close(now, links);
                self.departed.insert(session.peer.incarnation, session.leases.held.tables);
                self.seats.remove(&session.peer.incarnation);
                gone.push(session.peer);
            }
        }
        for (&incarnation, member) in &map.members {
            let seat = member.seat;
            if self.seats.insert(incarnation, seat).is_none() {
                self.by_seat.resize_with(self.by_seat.len().max(seat.index() + 1), || None);
                let mut session = Session::new(Peer { seat, incarnation }, now);
                session.may_steward = member.applicant.index_budget > 0;
                self.by_seat[seat.index()] = Some(session);
            }
        }
        gone
    }

    /// Closes every link, and returns the members.
    pub fn close_all(&mut self, now: Moment, links: &mut Links) -> Vec<Incarnation> {
        self.by_seat.iter_mut().flatten().for_each(|session| session.dial.close(now, links));
        self.seats.keys().copied().collect()
    }

    /// Appends to `frames` what this node has for itself.
    pub fn flush_own(&mut self, terms: Terms, frames: &mut Vec<u8>) {
        if let Some(session) = self.session(self.me)
            && session.due(Duration::ZERO) <= terms.now
        {
            session.flush(terms, |_, bytes| frames.extend_from_slice(bytes));
        }
    }

    /// Dials, pings, and drops links that seem dead.
    pub fn maintain(
        &mut self,
        map: &Map,
        now: Moment,
        local: Identity,
        links: &mut Links,
        io: &mut impl Io,
    ) {
        for session in self.by_seat.iter_mut().flatten() {
            // The younger of two members dials, since it has the older one in its map.
            let dials = session.peer.incarnation < self.me.incarnation;
            if session.peer == self.me {
                // It needs a lease for its own tables like any other reader.
                if now - session.last_sent >= ASK_EVERY {
                    session.send_alone();
                }
            } else if session.dial.open().is_none() {
                if dials && (session.may_steward || !self.is_guest) {
                    let address = &map.members[&session.peer.incarnation].applicant.address;
                    session.dial.poll(now, address, local, links, io);
                }
            } else if session.silence(now) >= BROKEN {
                session.dial.close(now, links);
            } else if dials
                && (now - session.last_ping >= PING || now - session.last_sent >= ASK_EVERY)
            {
                session.ping(now);
            }
        }
    }

    pub fn audit(&self) {
        self.all().for_each(Session::audit);
    }

    /// Sends every frame that is due to another member.
    pub fn send_due(&mut self, terms: Terms, counters: &mut Counters, io: &mut impl Io) -> Outlook {
        let mut outlook = Outlook { due: Moment::NEVER, asked_at: Moment::NEVER };
        // Members begin at different seats, so that their rounds do not all reach one first.
        let (before, after) = self.by_seat.split_at_mut(self.me.seat.index());
        for session in after.iter_mut().chain(before).flatten() {
            let Some(link) = session.dial.open() else { continue };
            if session.due(terms.patience) <= terms.now {
                let for_copies = session.is_for_copies();
                session.flush(terms, |way, bytes| {
                    counters.peer_frames += 1;
                    counters.coherence_frames += u64::from(for_copies);
                    counters.peer_datagrams += u64::from(way == Way::Datagram);
                    match way {
                        Way::Stream => io.send(link, bytes),
                        Way::Datagram => io.send_datagram(link, bytes),
                    }
                });
            }
            outlook.due = outlook.due.min(session.due(terms.patience));
            outlook.asked_at = outlook.asked_at.min(session.awaits_answers_since());
        }
        io.flush_datagrams();
        outlook
    }

    /// Whether this node has messages for itself.
    pub fn has_own_messages(&self) -> bool {
        self.get(self.me).is_some_and(|own| own.due(Duration::ZERO) <= own.last_sent)
    }
}

/// What the sessions wait for.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// When the next frame is due.
    pub due: Moment,
    /// When the oldest lookups that have no answers yet left.
    pub asked_at: Moment,
}
