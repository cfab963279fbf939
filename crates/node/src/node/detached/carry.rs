//! The member's verbs ride in its detached reader's frames, since frames are what the memory servers lack.
//!
//! The reader has the connections, under the member's name. Each of the member's links to the pool stands for one of those,
//! and ends with it. So the member's verbs run in order and are fenced, as on a connection of its own.

use std::time::Duration;

use hotshard_channel::pool::BULKY;
use hotshard_context::purpose::Purpose;
use hotshard_format::ids::ServerId;
use hotshard_wire::verb::{DONE, Encoded};
use hotshard_wire::{Identity, Role, frame};

use super::{Content, ForMember, ForReader, LENT, Note, is_lent};
use crate::node::Node;
use crate::{Done, Io, LinkId, Sockets, Ticket};

/// The member's verbs wait for the reader's next round only if rounds are at most this far apart.
const LONGEST_WAIT: Duration = Duration::from_micros(1500);

/// What the member hears of the reader's connection with this number.
pub(super) enum News {
    Opened(ServerId),
    Reply(Vec<u8>),
    /// A long frame or its reply is on its way.
    Progressed,
    Closed,
}

/// The member's frames that the reader has.
#[derive(Default)]
pub struct Cargo {
    /// Those that have no reply yet, those of them that have swaps, and those that have not left.
    frames: usize,
    swapping: usize,
    waiting: usize,
    /// They are not to wait for a round.
    pub is_hurried: bool,
}

impl Cargo {
    pub fn leaves(&mut self) {
        (self.waiting, self.is_hurried) = (0, false);
    }

    pub fn awaits_swaps(&self) -> bool {
        self.swapping > 0 && self.frames > self.waiting
    }
}

/// Turns what is meant for a carried link, or bears on one, into notes.
pub(in crate::node) struct Carrying<'a, I> {
    pub io: &'a mut I,
    pub is_reader: bool,
}

impl<I: Io> Sockets for Carrying<'_, I> {
    fn dial(&mut self, link: LinkId, address: &str, local: Identity) {
        self.io.dial(link, address, local);
    }

    fn close(&mut self, link: LinkId) {
        if let Some(own) = is_lent(link.0) {
            return self.post(vec![Note(Content::ForReader(ForReader::Close(LinkId(own))))], true);
        }
        self.io.close(link);
        if self.is_reader {
            self.post(vec![Note(Content::ForMember(ForMember::Link(link, News::Closed)))], true);
        }
    }

    #[inline]
    fn send(&mut self, link: LinkId, frames: &[u8]) {
        let Some(own) = is_lent(link.0) else { return self.io.send(link, frames) };
        let note = ForReader::Carry(LinkId(own), frames.into());
        self.post(vec![Note(Content::ForReader(note))], false);
    }

    fn undelivered(&self, link: LinkId) -> Option<usize> {
        self.io.undelivered(link)
    }
}

impl<I: Io> Io for Carrying<'_, I> {
    #[inline]
    fn complete(&mut self, ticket: Ticket, done: Done) {
        self.io.complete(ticket, done);
    }

    fn post(&mut self, notes: Vec<Note>, is_urgent: bool) {
        self.io.post(notes, is_urgent);
    }
}

/// The member's side.
impl Node {
    /// Gives up its links to the pool, for new ones that are its own or `is_carried`.
    pub(super) fn change_links(&mut self, is_carried: bool) {
        self.ctx.pool.start_afresh(is_carried, self.ctx.now, &mut self.links);
        (self.lender.changed_links, self.has_news) = (self.ctx.now, true);
    }

    /// Runs just before its verbs leave, and has the reader send them at once unless they can wait for its next round.
    #[inline]
    pub(in crate::node) fn hurry_reader(&mut self, is_urgent: bool) {
        let pool = &self.ctx.pool;
        if !(pool.is_carried && pool.has_frames()) {
            return;
        }
        let period = self.lender.period();
        let is_round_near = !period.is_zero() && period <= LONGEST_WAIT;
        let is_awaited = is_urgent || pool.holds_up_lookups() || self.ctx.proofs.is_wanted();
        if is_awaited || pool.is_laden() || !is_round_near || !self.is_calm() {
            self.outbox.tell_reader(ForReader::Hurry);
        }
    }

    pub(super) fn hear_of_link(&mut self, link: LinkId, news: News) {
        let (ctx, link) = (&mut self.ctx, LinkId(link.0 | LENT));
        self.has_news = true;
        match (news, ctx.pool.find(link)) {
            (News::Opened(server), _) if ctx.pool.is_carried => {
                let Some(at) = ctx.pool.position(server) else { return };
                let incarnation = ctx.map.servers[&server].incarnation;
                let remote = Identity { incarnation, ..Identity::anonymous(Role::MemoryServer) };
                ctx.pool.opened(at, link, remote, &ctx.map, ctx.now, &mut self.links);
                ctx.pacing.pool_is_due = true;
            }
            (News::Reply(body), Some(at)) => {
                self.pool_frame(at, &body).expect("the reader has checked the reply");
            }
            (News::Progressed, Some(at)) => ctx.pool.progressed(at, ctx.now),
            (News::Closed, Some(at)) => {
                ctx.pool.close(at, ctx.now, &mut self.links);
                self.fail_broken();
            }
            _ => {}
        }
    }
}

/// The reader's side.
impl Node {
    /// Offers the member a connection on which the fence word has been read.
    pub(in crate::node) fn offer_link(&mut self, server: ServerId) {
        if let Some(link) = self.ctx.pool.link_to(server).filter(|_| self.borrower.is_some()) {
            self.outbox.tell_member(ForMember::Link(link, News::Opened(server)));
        }
    }

    /// Frames for a connection that has ended are dropped. The member hears of that end.
    pub(super) fn carry(&mut self, link: LinkId, mut frames: &[u8]) {
        let (Some(at), Some(borrower)) = (self.ctx.pool.find(link), &mut self.borrower) else {
            return;
        };
        while let Ok(Some(body)) = frame::take(&mut frames, frame::MAX_BODY) {
            let verbs = Encoded::of(body).expect("the member sends whole verbs");
            let has_swaps = verbs.has_swaps();
            let Cargo { frames, swapping, waiting, .. } = &mut borrower.cargo;
            (*frames, *waiting) = (*frames + 1, *waiting + 1);
            *swapping += usize::from(has_swaps);
            self.ctx.pool.push_encoded(at, &verbs, Purpose::Carried { link, has_swaps });
        }
        self.ctx.pacing.pool_is_due = true;
    }

    /// In paced rounds the member is woken once for all servers' replies. If one is late, it finds the others by itself.
    pub(in crate::node) fn carried(
        &mut self,
        link: LinkId,
        has_swaps: bool,
        result: Option<&[u8]>,
    ) {
        let Some(Cargo { frames, swapping, waiting, .. }) =
            self.borrower.as_mut().map(|it| &mut it.cargo)
        else {
            return;
        };
        (*frames, *swapping) = (*frames - 1, *swapping - usize::from(has_swaps));
        if let Some(result) = result {
            let is_paced = !self.ctx.scheduler.own_period(self.ctx.now).is_zero();
            self.outbox.is_urgent |=
                frames <= waiting || !is_paced || result.len() >= BULKY as usize;
            let reply = News::Reply([&[DONE], result].concat());
            self.outbox.tell_member(ForMember::Link(link, reply));
        }
    }
}
