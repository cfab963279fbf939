//! The member's side: when its lookups go to the detached reader, and what it does for that reader.

use std::time::Duration;

use hotshard_channel::pace::{Every, Rate};
use hotshard_channel::session::Peer;
use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_format::lease::WallBound;
use hotshard_format::peer::Message;
use hotshard_format::time::Moment;
use hotshard_map::{Counters, HotKey};

use super::hold::Hold;
use super::{ForMember, ForReader, LENT, Progress, Standing, is_lent};
use crate::node::Node;
use crate::node::departure::Stage;
use crate::{Done, Job, Ticket};

/// Repair takes as long to copy this much as a change takes.
const BYTES_FOR_CHANGE: u64 = 4 << 10;
/// How often it is told the leases. Each is renewed when a small part of it has passed.
const STANDING: Duration = Duration::from_millis(20);
/// Lookups wait for at most this long for the links that are made anew when the reader moves.
const RELINKING: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Attached,
    Detached,
    /// The reader may still refer batches that it had.
    Ending,
}

#[derive(Default)]
pub struct Lender {
    pub(super) has_reader: bool,
    /// The host has no core for a second thread.
    is_crowded: bool,
    state: State,
    pub(super) changed_links: Moment,
    changes: (u64, Rate),
    hold: Hold,
    standing: Every,
    told_lease: Moment,
    /// The reader's last, whose counters have been added to the node's.
    progress: Progress,
    heat: Vec<(ShardId, u32)>,
    hot_keys: Vec<HotKey>,
}

impl Lender {
    /// Whether the detached reader has no batch.
    pub fn is_idle(&self) -> bool {
        self.state == State::Attached
    }

    /// Whether it takes the new lookups.
    #[inline]
    pub fn is_reading(&self) -> bool {
        self.progress.is_ready
    }

    /// Whether there is a reader to detach, and a core for it.
    pub fn may_detach(&self) -> bool {
        self.has_reader && !self.is_crowded
    }

    /// The period of its rounds, or zero if they are not paced.
    pub fn period(&self) -> Duration {
        self.progress.period
    }

    pub fn excess(&self) -> f32 {
        self.progress.excess
    }

    pub fn highest_floor(&self) -> MapVersion {
        self.progress.highest_floor
    }

    /// The bytes of its copies, and whether it has any.
    pub fn copies(&self) -> (u64, bool) {
        (self.progress.copy_bytes, self.progress.has_copies)
    }
}

impl Node {
    /// Takes note of whether the node's thread often waits for a core. A second thread would then only add to that.
    pub fn set_crowded(&mut self, is_crowded: bool) {
        self.lender.is_crowded = is_crowded;
    }

    pub(in crate::node) fn is_relinking(&self) -> bool {
        let (ctx, changed) = (&self.ctx, self.lender.changed_links);
        changed != Moment(0) && ctx.now < changed + RELINKING && !ctx.pool.is_known(ctx.now)
    }

    /// Passes an input on, if the reader is detached.
    #[inline]
    pub(in crate::node) fn pass_on(&mut self, note: impl FnOnce(&Self) -> ForReader) {
        if self.lender.state == State::Detached {
            let note = note(self);
            self.outbox.tell_reader(note);
        }
    }

    /// Detaches the reader or takes it back, as the load has it.
    pub(in crate::node) fn review_reader(&mut self) {
        let (ctx, lender, steward) = (&self.ctx, &mut self.lender, &self.life.steward);
        if !lender.has_reader {
            return;
        }
        let Counters { writes_served, relocations, expirations, repaired_bytes, .. } = ctx.counters;
        let changes = writes_served + relocations + expirations + repaired_bytes / BYTES_FOR_CHANGE;
        let (before, rate) = &mut lender.changes;
        rate.count(changes - std::mem::replace(before, changes), ctx.now);
        let least = ctx.config.tuning.least_changes();
        let least = match lender.state {
            State::Detached => least / 2,
            _ if lender.is_crowded && least > 0 => u64::MAX,
            _ => least,
        };
        if rate.per_second() >= least && steward.spare.looks_up(ctx.now) {
            lender.hold.renew(ctx.now);
        }
        // A hand-over only adds to the member's work.
        let may_detach = match lender.state {
            State::Detached => self.departure.takes_jobs(),
            _ => self.departure.stage == Stage::Staying,
        };
        let is_wanted = lender.hold.lasts(ctx.now) && may_detach && self.life.has_met_pool;
        if !is_wanted {
            self.attach_reader();
            self.fail_broken();
        } else if lender.state == State::Attached {
            lender.state = State::Detached;
            lender.standing.reset();
            let me = Peer { seat: ctx.seat, incarnation: ctx.me };
            let spills = self.reader.exchange_spills(Default::default());
            let start = Box::new((ctx.map.clone(), ctx.missed.clone(), spills));
            self.outbox.tell_reader(ForReader::Begin(me, start));
            self.change_links(true);
            self.fail_broken();
        }
    }

    pub(in crate::node) fn attach_reader(&mut self) {
        if self.lender.state == State::Detached {
            self.outbox.tell_reader(ForReader::End);
            self.lender.state = State::Ending;
            self.take_progress(Progress::default());
            self.change_links(false);
        }
    }

    /// A lease that was given up is told of at once.
    pub(super) fn tell_standing(&mut self) {
        let (ctx, lender) = (&self.ctx, &mut self.lender);
        if lender.state != State::Detached {
            return;
        }
        let before = std::mem::replace(&mut lender.told_lease, ctx.lease);
        let is_news = ctx.lease < before || before <= ctx.now && ctx.holds_lease();
        if lender.standing.due(ctx.now, STANDING) || is_news {
            let on_boot_clock = |shown: Moment| shown.before(ctx.missed.total());
            let mut own_wall = WallBound::default();
            own_wall.heard(ctx.walls.judging.0, ctx.now);
            let leases = ctx.peers.tables_leases();
            let budget = self.life.steward.copy_budget();
            self.outbox.tell_reader(ForReader::Standing(Standing {
                lease: ctx.lease,
                tables: leases.map(|(steward, it)| (steward, on_boot_clock(it.asked))).collect(),
                wall_bounds: [ctx.walls.bound.retimed(on_boot_clock), own_wall],
                copy_budget: budget.saturating_sub(self.reader.copies().bytes()),
            }));
        }
    }

    /// The lookups of each shard since the last report, and the hot keys.
    pub(in crate::node) fn heat(&mut self) -> (Vec<(ShardId, u32)>, Vec<HotKey>) {
        let mut heat = std::mem::take(&mut self.lender.heat);
        heat.extend(self.reader.heat.drain());
        self.pass_on(|_| ForReader::Reported);
        match self.lender.is_reading() {
            true => (heat, self.lender.hot_keys.clone()),
            false => (heat, self.hot_keys.report(&self.mirror, self.reader.copies(), self.ctx.now)),
        }
    }

    /// Gives each job that has ended to whoever brought it.
    #[inline]
    pub(in crate::node) fn hand_back(&mut self, io: &mut impl crate::Io) {
        for (ticket, done) in self.origin.done.drain(..) {
            match (is_lent(ticket.0), done) {
                (Some(own), Done::Lookups(lookups)) => {
                    self.outbox.tell_reader(ForReader::Done(Ticket(own), lookups));
                }
                (_, done) => io.complete(ticket, done),
            }
        }
    }

    pub(super) fn hear_reader(&mut self, note: ForMember) {
        let ctx = &mut self.ctx;
        match note {
            ForMember::Ask(owner, question) => self.ask_for_reader(owner, &question),
            ForMember::Used(owner, of, lookups) => {
                ctx.peers.send_patiently(owner, &Message::Used(of, lookups));
            }
            ForMember::Referred { ticket, lookups, deadline, is_tried } => {
                let ticket = Ticket(ticket.0 | LENT);
                self.has_news = true;
                match is_tried {
                    true => self.origin.submit(ctx, ticket, Job::Lookups(lookups), deadline, true),
                    false => self.look_up(ticket, lookups, deadline),
                }
            }
            ForMember::Link(link, news) => self.hear_of_link(link, news),
            ForMember::Fenced => ctx.pool.fenced |= ctx.pool.is_carried,
            ForMember::Suspects(suspects) => ctx.look_into(suspects),
            ForMember::Progress(progress) => {
                let Counters { lookups_local, lookups_direct, lookups_owner, .. } =
                    progress.counters;
                let keys = lookups_local + lookups_direct + lookups_owner;
                self.life.steward.spare.look_up(keys as usize, ctx.now);
                ctx.counters = ctx.counters.zip(&progress.counters, u64::wrapping_add);
                if self.lender.state == State::Detached {
                    self.take_progress(*progress);
                }
            }
            ForMember::Heat(heat, hot_keys) => {
                self.lender.heat.extend(heat);
                self.lender.hot_keys = hot_keys;
            }
            ForMember::Ended(spills) => {
                self.reader.exchange_spills(*spills);
                self.lender.state = State::Attached;
            }
        }
    }

    fn take_progress(&mut self, progress: Progress) {
        let is_ready = progress.is_ready;
        self.ctx.scheduler.keep_step(progress.period, self.ctx.now);
        if std::mem::replace(&mut self.lender.progress, progress).is_ready != is_ready {
            tracing::info!(is_detached = is_ready, "lookups change threads");
            self.keep_copies(!is_ready);
            self.mirror.set_detached(is_ready);
        }
    }

    /// An owner that is gone needs no answer, since the reader is told of that.
    fn ask_for_reader(&mut self, owner: Incarnation, question: &[u8]) {
        let question = match Message::decode(question) {
            Some((Message::Locate(parcel, keys), _)) => Message::Locate(parcel | LENT, keys),
            Some((Message::Tags(parcel, shard, buckets), _)) => {
                Message::Tags(parcel | LENT, shard, buckets)
            }
            other => unreachable!("the reader asks only what names a parcel: {other:?}"),
        };
        let _ = hotshard_reader::Host::ask(&mut self.ctx, owner, &question);
    }
}
