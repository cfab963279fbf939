//! The detached reader's side.

use std::sync::Arc;

use hotshard_channel::pool::Pool;
use hotshard_context::Borrowed;
use hotshard_format::checksum::Checksums;
use hotshard_format::ids::{MapVersion, ShardId};
use hotshard_format::lease::Lease;
use hotshard_format::time::Moment;
use hotshard_map::Map;
use hotshard_reader::{Draft, Host, ParcelId, Suspects};
use rustc_hash::FxHashMap;

use super::carry::Cargo;
use super::{ForMember, ForReader, News, Progress, Standing};
use crate::node::Node;
use crate::node::from_coordinator::Touched;
use crate::{Done, Job, Lookups, Mirror, Ticket};

pub struct Borrower {
    /// The member's.
    pub mirror: Arc<Mirror>,
    /// The batches that the member has, with the answers that each had before.
    referred: FxHashMap<Ticket, Option<Lookups>>,
    copy_budget: u64,
    has_leases: bool,
    /// It has had leases and links. A server that comes or goes later is no easier for the member to read.
    is_ready: bool,
    pub cargo: Cargo,
    ticked: Moment,
    /// It has been told to end, and has not said that it has.
    is_ending: bool,
}

impl Borrower {
    pub fn new(mirror: Arc<Mirror>) -> Self {
        let (referred, copy_budget, has_leases, is_ready, cargo, ticked, is_ending) =
            Default::default();
        Self { mirror, referred, copy_budget, has_leases, is_ready, cargo, ticked, is_ending }
    }

    pub fn drafts(&self, mut each: impl FnMut(Ticket, Draft<'_>)) {
        self.referred.iter().for_each(|(ticket, draft)| each(*ticket, &|| draft.clone()));
    }
}

impl Node {
    /// Gives the origin a batch that the reader has left open, or cannot take.
    pub(in crate::node) fn refer(
        &mut self,
        ticket: Ticket,
        lookups: Lookups,
        deadline: Moment,
        is_open: bool,
    ) {
        let ctx = &mut self.ctx;
        let Some(borrower) = &mut self.borrower else {
            return self.origin.submit(ctx, ticket, Job::Lookups(lookups), deadline, is_open);
        };
        borrower.referred.insert(ticket, lookups.draft());
        let is_tried = Host::seat(ctx).is_some();
        self.outbox.tell_member(ForMember::Referred { ticket, lookups, deadline, is_tried });
    }

    pub(in crate::node) fn report_suspects(&mut self, suspects: Suspects) {
        match self.borrower {
            Some(_) => self.outbox.tell_member(ForMember::Suspects(suspects)),
            None => self.ctx.look_into(suspects),
        }
    }

    pub(super) fn pass_on_questions(&mut self) {
        for (owner, question) in self.ctx.borrowed.iter_mut().flat_map(|it| it.asked.drain(..)) {
            self.outbox.tell_member(ForMember::Ask(owner, question));
        }
    }

    /// Whether it is a detached reader that needs no poll before its next input.
    pub(in crate::node) fn is_dormant(&self) -> bool {
        self.borrower.as_ref().is_some_and(|it| !it.is_ending)
            && !self.ctx.is_member()
            && self.reader.is_empty()
    }

    pub(super) fn hear_member(&mut self, note: ForReader) {
        let ctx = &mut self.ctx;
        let borrower = self.borrower.as_mut().expect("only a detached reader gets these");
        match note {
            ForReader::Begin(me, start) => {
                let (map, spills);
                (map, ctx.missed, spills) = *start;
                (ctx.me, ctx.seat, ctx.borrowed) =
                    (me.incarnation, me.seat, Some(Borrowed::default()));
                (ctx.checksums, ctx.pool) =
                    (Checksums::new(map.settings.seed), Pool::new(me.seat, me.incarnation));
                // It has no part in barriers.
                (self.life.told_settled, self.has_news) = (MapVersion(u64::MAX), true);
                self.keep_copies(true);
                self.take_map(map);
                self.reader.exchange_spills(spills);
            }
            ForReader::Done(ticket, lookups) => {
                borrower.referred.remove(&ticket);
                self.origin.done.push((ticket, Done::Lookups(lookups)));
            }
            ForReader::End => {
                (borrower.is_ending, self.has_news) = (true, true);
                self.stop_reading();
            }
            // The pool has shown that the member is evicted, which the member has yet to learn.
            _ if !ctx.is_member() => {}
            ForReader::Carry(link, frames) => self.carry(link, &frames),
            ForReader::Hurry => borrower.cargo.is_hurried = true,
            ForReader::Close(link) => {
                if let Some(at) = ctx.pool.find(link) {
                    ctx.pool.close(at, ctx.now, &mut self.links);
                    self.fail_broken();
                }
            }
            ForReader::Delta(delta) => {
                let touched = Touched::by(delta, &mut ctx.map);
                self.follow_member(&touched.shards);
            }
            ForReader::Map(map) => self.take_map(*map),
            ForReader::Standing(standing) => self.take_standing(standing),
            ForReader::OwnerGone(owner) => self.reader.owner_gone(ctx, owner),
            ForReader::Located(parcel, locations) => {
                self.reader.received(ctx, ParcelId(parcel), Some(&locations));
            }
            ForReader::Invalidate(owner, of) => {
                if let lookups @ 1.. = self.reader.copies_mut().invalidate(of) {
                    self.outbox.tell_member(ForMember::Used(owner, of, lookups));
                }
            }
            ForReader::Reported => {
                let hot = self.hot_keys.report(&borrower.mirror, self.reader.copies(), ctx.now);
                self.outbox.tell_member(ForMember::Heat(self.reader.heat.drain().collect(), hot));
            }
        }
    }

    fn take_map(&mut self, map: Map) {
        self.ctx.map = map;
        self.follow_member(&Touched::everything(&self.ctx.map).shards);
    }

    fn follow_member(&mut self, shards: &[ShardId]) {
        let ctx = &mut self.ctx;
        self.reader.follow(&ctx.map, shards);
        ctx.pool.follow(&ctx.map, ctx.now, &mut self.links);
        self.fail_broken();
    }

    fn take_standing(&mut self, Standing { lease, tables, wall_bounds, copy_budget }: Standing) {
        let ctx = &mut self.ctx;
        let (Some(borrower), Some(borrowed)) = (&mut self.borrower, &mut ctx.borrowed) else {
            return;
        };
        let held = |(steward, asked)| (steward, Lease { asked: ctx.missed.shown_at(asked) });
        borrowed.leases.clear();
        borrowed.leases.extend(tables.into_iter().filter(|it| it.1 != Moment(0)).map(held));
        [ctx.walls.bound, borrowed.members_wall] =
            wall_bounds.map(|it| it.retimed(|at| ctx.missed.shown_at(at)));
        ctx.lease = lease;
        (borrower.copy_budget, borrower.has_leases) = (copy_budget, true);
    }

    /// Closes its links. Each batch that it has is then referred.
    pub(in crate::node) fn stop_reading(&mut self) {
        let ctx = &mut self.ctx;
        if ctx.pool.fenced {
            self.outbox.tell_member(ForMember::Fenced);
        }
        let purposes = ctx.pool.close_all(ctx.now, &mut self.links);
        (ctx.pool, ctx.me, ctx.lease, ctx.borrowed) = Default::default();
        ctx.map.members.keys().for_each(|&owner| self.reader.owner_gone(ctx, owner));
        for purpose in purposes {
            self.origin_purpose(purpose);
        }
        self.borrower
            .iter_mut()
            .for_each(|it| (it.has_leases, it.is_ready, it.cargo) = Default::default());
        self.keep_copies(false);
        self.tell_progress();
    }

    pub(in crate::node) fn tick_as_reader(&mut self) {
        let ctx = &mut self.ctx;
        let Some(borrower) = &mut self.borrower else { return };
        ctx.scheduler.set_cluster_size(ctx.map.members.len(), ctx.map.servers.len());
        self.health.review(ctx.pool.pulses(), ctx.now);
        ctx.missed.watch(&mut ctx.pool, &ctx.map, ctx.now);
        for link in ctx.pool.progressing(std::mem::replace(&mut borrower.ticked, ctx.now)) {
            self.outbox.tell_member(ForMember::Link(link, News::Progressed));
        }
        let budget = borrower.copy_budget * u64::from(ctx.config.tuning.keeps_copies());
        self.reader.age(ctx.now, budget);
        let has_ended = self.reader.is_empty() && std::mem::take(&mut borrower.is_ending);
        self.tell_progress();
        if has_ended {
            let spills = self.reader.exchange_spills(Default::default());
            self.outbox.tell_member(ForMember::Ended(Box::new(spills)));
        }
    }

    fn tell_progress(&mut self) {
        let (ctx, copies) = (&mut self.ctx, self.reader.copies());
        let Some(borrower) = &mut self.borrower else { return };
        borrower.is_ready |= borrower.has_leases && ctx.pool.is_usable(ctx.now);
        // The planner takes busy time for a steward's load.
        ctx.counters.busy_micros = 0;
        self.outbox.tell_member(ForMember::Progress(Box::new(Progress {
            counters: std::mem::take(&mut ctx.counters),
            is_ready: borrower.is_ready,
            period: ctx.scheduler.own_period(ctx.now),
            excess: self.reader.excess(ctx.now),
            highest_floor: self.reader.highest_floor(),
            copy_bytes: copies.bytes(),
            has_copies: copies.has_copies(),
        })));
    }
}
