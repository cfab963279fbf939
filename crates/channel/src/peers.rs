//! The sessions with all members. A node has one with itself too, which needs no socket.

mod relay;

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, Seat};
use hotshard_format::lateness::{LINK_SLACK, Reading};
use hotshard_format::lease::Lease;
use hotshard_format::peer::Message;
use hotshard_format::time::{ASK_EVERY, Moment};
use hotshard_map::{Counters, Map};
use hotshard_wire::Identity;
use rustc_hash::FxHashMap;

use crate::agenda::{Agenda, Times};
use crate::credit::Shares;
use crate::dial::Links;
use crate::heartbeat::Watch;
use crate::io::{LinkId, Sockets};
use crate::liveness::Pulse;
use crate::pace::Every;
use crate::session::{CONFIRM, Peer, Session, Terms};

/// A peer that is silent for this long is reported, and gets no more requests.
const SILENT: Duration = Duration::from_millis(200);
/// A steward that is silent for this long is likely to be evicted.
pub const FOREBODING: Duration = Duration::from_millis(150);
/// A link that is silent for this long is dialled again.
const BROKEN: Duration = Duration::from_millis(1000);
/// All sessions are looked at this often. Nothing else takes time for each member.
const MAINTAIN: Duration = Duration::from_millis(5);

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
    /// Has all open links, and may have closed ones.
    by_link: FxHashMap<LinkId, Peer>,
    /// It is up to date but for the `touched` sessions, which have been lent out since the last frames left.
    agenda: Agenda,
    touched: Vec<Seat>,
    maintaining: Every,
    /// The leases for tables of evicted stewards, which serve until their shards are dealt out.
    departed: FxHashMap<Incarnation, Lease>,
    /// Of any member that may be a steward, when `watch` last looked.
    longest_silence: Duration,
    /// What the members got from this steward, as of then.
    pub shares: Shares,
}

impl Peers {
    pub fn new(me: Peer, is_guest: bool) -> Self {
        Self { me, is_guest, ..Self::default() }
    }

    pub fn count(&self) -> usize {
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
        self.in_seat(peer.seat).filter(|session| session.peer == peer)
    }

    #[inline]
    fn in_seat(&mut self, seat: Seat) -> Option<&mut Session> {
        let session = self.by_seat.get_mut(seat.index())?.as_mut()?;
        touch(session, &mut self.touched);
        Some(session)
    }

    #[inline]
    pub fn named(&self, incarnation: Incarnation) -> Option<Peer> {
        self.seats.get(&incarnation).map(|&seat| Peer { seat, incarnation })
    }

    #[inline]
    fn with(&self, member: Incarnation) -> Option<&Session> {
        self.get(self.named(member)?)
    }

    /// The session with a member, if a request sent now is likely to be answered.
    #[inline]
    pub fn responsive(&mut self, incarnation: Incarnation, now: Moment) -> Option<&mut Session> {
        let own = incarnation == self.me.incarnation;
        let session = self.session(self.named(incarnation)?)?;
        (own || session.has_way() && session.silence(now) < SILENT).then_some(session)
    }

    #[inline]
    pub fn tables_lease(&self, steward: Incarnation) -> Lease {
        match self.with(steward) {
            Some(session) => session.leases.held.tables,
            None => self.departed.get(&steward).copied().unwrap_or_default(),
        }
    }

    /// Every [`tables_lease`](Self::tables_lease) that has been given.
    pub fn tables_leases(&self) -> impl Iterator<Item = (Incarnation, Lease)> {
        let held = self.all().map(|it| (it.peer.incarnation, it.leases.held.tables));
        held.chain(self.departed.iter().map(|(steward, lease)| (*steward, *lease)))
    }

    pub fn watch(&mut self, now: Moment, shown: Moment) {
        self.departed.retain(|_, lease| lease.holds(shown));
        let silences = self
            .all()
            .filter(|session| session.may_steward)
            .map(|session| self.silence(session, now));
        self.longest_silence = silences.max().unwrap_or_default();
        self.shares = Shares::of(self.all().map(|it| &it.credit.grant));
    }

    /// The silence after which a lookup with this much time should not wait for a member, if any is
    /// that silent. Such a stall will probably outlast it, and its caller has other answers to use.
    #[inline]
    pub fn outworn_patience(&self, within: Duration) -> Option<Duration> {
        Some(CONFIRM + 2 * within).filter(|&span| span <= self.longest_silence.min(SILENT))
    }

    /// Whether a member has not been heard for this long, though it should have been.
    pub fn is_silent(&self, incarnation: Incarnation, now: Moment, span: Duration) -> bool {
        self.with(incarnation).is_some_and(|session| self.silence(session, now) >= span)
    }

    fn silence(&self, session: &Session, now: Moment) -> Duration {
        match session.has_way() {
            true => session.silence(now),
            false if session.peer == self.me => Duration::ZERO,
            false => now - session.last_heard,
        }
    }

    pub fn pulses(&mut self) -> impl Iterator<Item = &mut Pulse> {
        let others = self.by_seat.iter_mut().flatten().filter(|it| it.peer != self.me);
        others.map(|session| &mut session.heartbeat.pulse)
    }

    /// The other members that have no link, or are not heard on it.
    pub fn suspects(&self, now: Moment) -> Vec<Incarnation> {
        let is_heard = |it: &Session| it.dial.open().is_some() && !it.is_suspect(now);
        let suspects = self.all().filter(|it| it.peer != self.me && !is_heard(it));
        let mut suspects = Vec::from_iter(suspects.map(|it| it.peer.incarnation));
        suspects.sort_unstable();
        suspects
    }

    /// The members that can be stewards, and whose frames take far longer than the others'.
    pub fn slow(&self) -> Vec<(Incarnation, Reading)> {
        let others = self.all().filter(|it| it.may_steward && it.peer != self.me);
        let (ids, times): (Vec<_>, Vec<_>) =
            others.filter_map(|it| Some((it.peer.incarnation, it.transit.least()?))).unzip();
        let readings = ids.into_iter().zip(Reading::of_each(&times));
        readings.filter(|(_, it)| !it.is_prompt(LINK_SLACK)).collect()
    }

    #[inline]
    pub fn find(&self, link: LinkId) -> Option<Peer> {
        let known = self.by_link.get(&link).and_then(|&peer| self.get(peer));
        known.into_iter().chain(self.all()).find(|it| it.dial.is(link)).map(|it| it.peer)
    }

    /// Takes `link` as the one to `peer`, in place of any other.
    pub fn linked(&mut self, peer: Peer, link: LinkId, now: Moment, links: &mut Links) {
        let Some(session) = self.session(peer) else { return };
        session.dial.opened(link, links);
        session.reconnected(now);
        self.by_link.retain(|_, other| other.seat != peer.seat);
        self.by_link.insert(link, peer);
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
        let Some(session) = self.in_seat(seat) else { return };
        session.send_patiently(&Message::Invalidate(of));
        if alone {
            session.send_alone();
        }
    }

    /// Receipts for all that has been sent and not confirmed.
    pub fn receipts(&self, until: Moment) -> Vec<Receipt> {
        let receipt = |one: &Session| Receipt { peer: one.peer, number: one.last_number(), until };
        self.all().filter(|one| one.confirmed < one.last_number()).map(receipt).collect()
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
                touch(&mut session, &mut self.touched);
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
                self.maintaining.reset();
            }
        }
        gone
    }

    /// Takes note that a member has a shard.
    pub fn note_steward(&mut self, member: Incarnation) {
        if let Some(session) = self.named(member).and_then(|peer| self.session(peer))
            && !std::mem::replace(&mut session.is_steward, true)
        {
            self.maintaining.reset();
        }
    }

    /// The members that have had a shard.
    pub fn stewards(&self) -> impl Iterator<Item = Incarnation> {
        self.all().filter(|it| it.is_steward).map(|it| it.peer.incarnation)
    }

    /// Closes every link, and returns the members.
    pub fn close_all(&mut self, now: Moment, links: &mut Links) -> Vec<Incarnation> {
        self.by_seat.iter_mut().flatten().for_each(|session| session.dial.close(now, links));
        self.agenda = Agenda::default();
        self.seats.keys().copied().collect()
    }

    /// Appends to `frames` what this node has for itself.
    pub fn flush_own(&mut self, terms: Terms, frames: &mut Vec<u8>) {
        if let Some(session) = self.session(self.me)
            && session.due(Duration::ZERO) <= terms.now
        {
            session.flush(terms, |bytes| frames.extend_from_slice(bytes));
        }
    }

    /// Dials, pings, and drops links that seem dead.
    pub fn maintain(
        &mut self,
        map: &Map,
        now: Moment,
        local: Identity,
        links: &mut Links,
        io: &mut impl Sockets,
    ) {
        if !self.maintaining.due(now, MAINTAIN) {
            return;
        }
        self.steer(now);
        let is_alert =
            self.all().any(|it| it.is_steward && (it.peer == self.me || it.is_missed(now)));
        let members = self.count();
        for session in self.by_seat.iter_mut().flatten() {
            let is_idle = !is_alert && !session.is_steward;
            // The younger of two members dials, since it has the older one in its map.
            let dials = session.peer.incarnation < self.me.incarnation;
            if session.peer == self.me {
                // It needs a lease for its own tables like any other reader.
                if now - session.last_sent >= ASK_EVERY {
                    session.send_alone();
                }
                continue;
            }
            if session.dial.open().is_none() {
                if dials && (session.may_steward || !self.is_guest) {
                    let address = &map.members[&session.peer.incarnation].applicant.address;
                    session.dial.poll(now, address, local, links, io);
                }
            } else if session.silence_of_link(now) >= BROKEN {
                session.dial.close(now, links);
                touch(session, &mut self.touched);
            }
            if session.has_way() && session.beat(Watch { dials, is_idle, members }, now) {
                session.ping(now);
                touch(session, &mut self.touched);
            }
        }
    }

    pub fn audit(&self) {
        self.all().for_each(Session::audit);
        for session in self.all().filter(|session| !session.is_touched) {
            let times = self.agenda.get(session.peer.seat.index());
            assert_eq!(times, times_on_link(session), "the agenda has each session's times");
        }
    }

    /// Sends every frame that is due to another member.
    pub fn send_due(
        &mut self,
        terms: Terms,
        counters: &mut Counters,
        io: &mut impl Sockets,
    ) -> Outlook {
        for seat in self.touched.drain(..) {
            let session = self.by_seat[seat.index()].as_mut();
            self.agenda.set(seat.index(), session.as_deref().map_or(Times::NONE, times_on_link));
            session.into_iter().for_each(|session| session.is_touched = false);
        }
        let first = self.me.seat.index();
        while let Some(seat) = self.agenda.next_due(first, terms.patience, terms.now) {
            let session = self.by_seat[seat].as_mut().expect("only sessions are on the agenda");
            let (peer, link, via) = (session.peer, session.dial.open(), session.detour.via);
            let mut around = session.earlier_for_relay();
            let for_copies = session.is_for_copies();
            session.flush(terms, |bytes| {
                counters.peer_frames += 1;
                counters.coherence_frames += u64::from(for_copies);
                link.into_iter().for_each(|link| io.send(link, bytes));
                around.extend(via.map(|_| bytes.to_vec()));
            });
            self.agenda.set(seat, session.times());
            if let Some(via) = via {
                self.send_around(peer, via, &around, terms.now);
            }
        }
        let earliest = self.agenda.earliest();
        Outlook { due: earliest.due(terms.patience), asked_at: earliest.asked_at }
    }

    /// Whether this node has messages for itself.
    pub fn has_own_messages(&self) -> bool {
        self.get(self.me).is_some_and(|own| own.due(Duration::ZERO) <= own.last_sent)
    }
}

#[inline]
fn touch(session: &mut Session, touched: &mut Vec<Seat>) {
    if !std::mem::replace(&mut session.is_touched, true) {
        touched.push(session.peer.seat);
    }
}

fn times_on_link(session: &Session) -> Times {
    if session.has_way() { session.times() } else { Times::NONE }
}

/// What the sessions wait for.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// When the next frame is due.
    pub due: Moment,
    /// When the oldest lookups that have no answers yet left.
    pub asked_at: Moment,
}
