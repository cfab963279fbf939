//! Hands each message from a peer to the part that it is for.

use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_channel::credit::Conditions;
use hotshard_channel::session::{Peer, Way};
use hotshard_context::asker::Asker;
use hotshard_context::proof::Held;
use hotshard_format::ids::Incarnation;
use hotshard_format::peer::{Head, Message, SentWrite};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_reader::ParcelId;
use hotshard_wire::frame;
use zerocopy::FromBytes;

use super::Node;
use super::detached::{ForReader, is_lent};

/// The messages whose cache misses overlap.
const STRIDE: usize = 32;

impl Node {
    pub(super) fn peer_frame(&mut self, peer: Peer, way: Way, body: &[u8]) -> Option<()> {
        let (head, mut messages) = Head::ref_from_prefix(body).ok()?;
        let is_next = self.ctx.peers.session(peer)?.receive(head, way, self.ctx.now)?;
        if !is_next && upheld(Rule::VoucherInOrder) {
            return Some(());
        }
        let session = self.ctx.peers.session(peer)?;
        if head.wall != 0 && head.confirmed == session.confirmed && peer.incarnation != self.ctx.me
        {
            let (wall, between) = (head.wall.get(), [session.confirmed_left, self.ctx.now]);
            self.wall_clocks.heard(peer.incarnation, UnixMillis(wall), between);
        }
        // To confirm a ping later would take another wake-up.
        if messages.is_empty() && !head.has(Head::BARE) {
            session.send_alone();
        }
        self.leases_heard(peer, head);
        if head.has(Head::LOOKS_UP) {
            self.life.steward.spare.hear_of_lookups(self.ctx.now);
        }
        self.ctx.scheduler.heard(Duration::from_micros(head.period.get().into()), self.ctx.now);
        let mut stride = ArrayVec::new();
        while !messages.is_empty() && !head.has(Head::BARE) {
            while let Some((write, rest)) = SentWrite::take(messages) {
                if is_next {
                    self.life.steward.receive_write(&mut self.ctx, peer, write);
                }
                messages = rest;
            }
            messages = self.decode_some(messages, &mut stride);
            let counts = |message: &Message<'_>| is_next || matches!(message, Message::Located(..));
            stride.drain(..).filter(counts).for_each(|message| self.message(peer, message));
        }
        Some(())
    }

    #[inline]
    fn leases_heard(&mut self, peer: Peer, head: &Head) {
        let (shown, ctx) = (self.ctx.shown(), &mut self.ctx);
        let cutoff = ctx.cutoff.at(shown).before(ctx.missed.total());
        let steward = &mut self.life.steward;
        if head.has(Head::WAITING) {
            steward.hear_of_waits(ctx.now, !head.has(Head::PRESSED));
        }
        let (delay, lag, shares) = (steward.write_delay(ctx), ctx.pacing.lag, ctx.peers.shares);
        let has_live = steward.spare.has_live();
        let Some(session) = ctx.peers.session(peer) else { return };
        if let Some(round_trip) = session.transit.note(head, shown) {
            let conditions = Conditions { now: shown, round_trip, delay, lag, shares, has_live };
            session.credit.hear(head, conditions);
        }
        if session.leases.receive(head, cutoff, ctx.now) && upheld(Rule::CutoffForAsker) {
            // The writes that this makes overdue lose only a round trip.
            ctx.cutoff.raise(shown);
            session.send_alone();
        }
        if head.judging != 0 && head.assumed != 0 && peer.incarnation != ctx.me {
            let at = Moment(head.assumed.get()).min(shown);
            ctx.walls.bound.heard(UnixMillis(head.judging.get()), at);
        }
    }

    /// Fills `stride` up to the next write, starts to load what its replies will need, and returns the bytes that are left.
    #[inline]
    fn decode_some<'a>(
        &self,
        mut bytes: &'a [u8],
        stride: &mut ArrayVec<Message<'a>, STRIDE>,
    ) -> &'a [u8] {
        while !bytes.is_empty() && !stride.is_full() && SentWrite::take(bytes).is_none() {
            // The frame now counts as acted on, so skipping a part could skip an invalidation.
            let (message, rest) = Message::decode(bytes).expect("a member sends whole messages");
            message.reply_to().inspect(|&request| self.origin.prefetch_job(request));
            if let Message::Found(_, slot) = message {
                self.ctx.prefetch_segment(slot);
            }
            stride.push(message);
            bytes = rest;
        }
        stride.iter().filter_map(Message::reply_to).for_each(|it| self.origin.prefetch(it));
        bytes
    }

    #[inline(always)]
    fn message(&mut self, peer: Peer, message: Message<'_>) {
        let (ctx, steward) = (&mut self.ctx, &mut self.life.steward);
        match message {
            Message::Lookup(request, of) => {
                ctx.proofs.hold(Held::Lookup(Asker { peer, request }, of), ctx.now)
            }
            Message::Found(request, slot) if !self.origin.is_shared(request) => {
                self.origin.found(ctx, request, slot)
            }
            Message::Written(request, outcome) => {
                self.origin.written(ctx, request, Ok(outcome.into_owned()))
            }
            Message::Write { .. } => unreachable!("writes go to the steward as they came"),
            Message::Scan { request, cursor, count } => {
                ctx.proofs.hold(Held::Scan(Asker { peer, request }, cursor, count), ctx.now)
            }
            Message::Survey(request, shards) => {
                ctx.proofs.hold(Held::Survey(Asker { peer, request }, shards), ctx.now)
            }
            Message::Tallies(request, shards) => self.origin.surveyed(request, &shards),
            Message::Locate(parcel, fingerprints) => {
                steward.locate(ctx, peer, parcel, fingerprints)
            }
            Message::Tags(parcel, shard, buckets) => {
                steward.list_tags(ctx, (peer, parcel), shard, buckets)
            }
            Message::Located(parcel, locations) => match is_lent(parcel) {
                Some(parcel) => self.pass_on(|_| ForReader::Located(parcel, locations.into())),
                None => self.reader.received(ctx, ParcelId(parcel), Some(locations)),
            },
            Message::Loading(keys) => steward.told_of_load(ctx, keys),
            Message::Released(shard, epoch) => steward.released(shard, epoch),
            Message::Claim(shard, epoch, page) => steward.claimed(ctx, peer, shard, (epoch, page)),
            Message::Supply(shard, epoch, page, slots) => {
                steward.supplied(ctx, peer, shard, (epoch, page), &slots)
            }
            Message::Ids { shard, epoch, key, about } => {
                steward.told_of_ids(ctx, peer, (shard, epoch, key.into()), *about)
            }
            Message::Relay(to, frames) => ctx.peers.relay(peer, to, frames, ctx.now),
            Message::Relayed(from, frames) => _ = self.relayed_frames(peer, from, frames),
            Message::Used(of, lookups) => steward.copy_used(ctx, of, lookups),
            Message::Invalidate(of) => {
                if let (lookups @ 1.., Some(session)) =
                    (self.reader.copies_mut().invalidate(of), ctx.peers.session(peer))
                {
                    session.send_patiently(&Message::Used(of, lookups));
                }
                self.pass_on(|_| ForReader::Invalidate(peer, of));
            }
            Message::Absent(request)
            | Message::Found(request, _)
            | Message::Several(request, _)
            | Message::Value { request, .. }
            | Message::Page { request, .. }
            | Message::Refused(request)
            | Message::NoRoom(request)
            | Message::Failed(request, _) => self.origin.replied(ctx, request, message),
        }
    }

    #[cold]
    fn relayed_frames(&mut self, relay: Peer, from: Incarnation, mut frames: &[u8]) -> Option<()> {
        let from = self.ctx.peers.named(from)?;
        self.ctx.peers.session(from)?.detour.came_by(relay, frames.is_empty(), self.ctx.now);
        while let Some(body) = frame::take(&mut frames, frame::MAX_BODY).ok()? {
            self.peer_frame(from, Way::Relay, body)?;
        }
        Some(())
    }

    /// Takes in the frames that this node has for itself.
    pub(super) fn deliver_own(&mut self) {
        let mut frames = std::mem::take(&mut self.own_frames);
        let (me, terms) = (Peer { seat: self.ctx.seat, incarnation: self.ctx.me }, self.terms());
        self.ctx.peers.flush_own(terms, &mut frames);
        let mut rest = &frames[..];
        while let Some((length, tail)) = rest.split_first_chunk::<{ frame::PREFIX }>() {
            let (body, tail) = tail.split_at(u32::from_le_bytes(*length) as usize);
            self.peer_frame(me, Way::Stream, body).expect("a node's frames to itself are in order");
            rest = tail;
        }
        frames.clear();
        self.own_frames = frames;
    }
}
