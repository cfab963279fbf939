//! One poll of a node: each part does what the [scheduler](crate::channel::scheduler) says is due.

use std::time::Duration;

use hotshard_format::time::{Moment, Now};

use super::{Node, TICK};
use crate::channel::peers::Outlook;
use crate::context::Context;
use crate::turn::Turn;
use crate::{Io, Lookups, Ticket};

/// While a move, a barrier or a recovery waits, pool rounds are at most this far apart. Each takes
/// several round trips in turn, and other nodes' writes wait for it.
const HURRIED: Duration = Duration::from_micros(250);

impl Node {
    /// Runs the timers and gives out all output. Returns when to call it again at the latest.
    pub fn poll(&mut self, now: Now, io: &mut impl Io) -> Moment {
        self.set_time(now);
        self.copies.follow_wall(now, self.ctx.wall, self.ctx.doubted_from());
        self.poll_reader();
        self.origin.poll(&mut self.ctx);
        let is_due = self.round_due() <= self.ctx.now;
        let reads = is_due && self.reader.wants_round() || self.is_reader_held_up();
        let began = is_due && self.start_round();
        let servers = if reads { self.reader.round(&mut self.ctx) } else { 0 };
        self.ctx.gathering = self.ctx.scheduler.patience(self.ctx.now).min(self.longest_wait());
        self.deliver_own();
        self.release_proven();
        self.life.steward.answer_all(&mut self.ctx);
        if self.life.steward.is_behind() {
            self.life.steward.serve(&mut self.ctx);
        }
        self.deliver_own();
        let frames = self.ctx.counters.peer_frames;
        let mut peers = self.send_to_peers(io);
        if began {
            self.count_round((self.ctx.counters.peer_frames - frames) as usize, servers);
        }
        if self.origin.has_located()
            && self.ctx.scheduler.reads_due(peers.asked_at, self.ctx.now) <= self.ctx.now
        {
            self.origin.hand_off(&mut self.ctx).into_iter().for_each(|fetch| io.fetch(fetch));
            if !self.ctx.pool.holds_up_lookups() {
                self.ctx.scheduler.reads_left();
            }
        }
        if self.pool_round_due(peers) <= self.ctx.now {
            self.pool_round(io);
            peers = self.send_to_peers(io);
        } else if self.ctx.pool_is_due {
            self.send_to_pool(io);
        }
        self.seek_proof(io);
        self.origin.done.drain(..).for_each(|(ticket, done)| io.complete(ticket, done));
        self.ctx.turn = self.ctx.turn.fresh();
        self.next_poll(peers)
    }

    /// Has turns end by this clock too, and not only by the work that they count.
    pub fn time_turns_by(&mut self, clock: fn() -> Moment) {
        self.ctx.turn = Turn::timed_by(clock);
    }

    /// How many more jobs would make a poll worth while before the time that the last one returned.
    /// So would any job whose [`start_by`](crate::start_by) is before that time.
    pub fn jobs_wanted(&self) -> usize {
        self.ctx.scheduler.jobs_wanted(self.jobs(), self.ctx.now)
    }

    /// The batches that have not ended, with the answers that they have so far.
    pub fn batches(&self) -> impl Iterator<Item = (Ticket, &Lookups)> {
        self.origin.batches()
    }

    /// Whether the queues of writes are so short that one which is submitted now will be taken.
    pub fn starts_writes_promptly(&self, now: Moment) -> bool {
        self.origin.starts_writes_promptly(now)
    }

    /// Says whether the driver has a [`Fetcher`](crate::Fetcher) that should read records from now on.
    pub fn hand_off(&mut self, wanted: bool) {
        self.origin.hand_off.offer(wanted, &self.ctx);
    }

    /// Whether messages are being held for fuller frames. A driver then gains nothing by spinning.
    pub fn is_paced(&self) -> bool {
        !self.ctx.scheduler.patience(self.ctx.now).is_zero()
    }

    /// For how long after the start of a turn the driver should leave its sockets unread, if it may sleep.
    pub fn rest(&self) -> Duration {
        let (ctx, steward) = (&self.ctx, &self.life.steward);
        let expects_frames =
            steward.has_shards() || self.origin.has_started_lookups() || self.reader.has_started();
        if expects_frames && !steward.is_swapping() {
            ctx.scheduler.rest(ctx.now).min(self.longest_wait() / 2)
        } else {
            Duration::ZERO
        }
    }

    /// How long the driver should go on with the pool's links before it looks for peers' lookups again.
    pub fn longest_turn(&self) -> Option<Duration> {
        self.ctx.scheduler.longest_turn(self.ctx.now).filter(|_| self.life.steward.has_shards())
    }

    fn next_poll(&mut self, peers: Outlook) -> Moment {
        if self.life.steward.is_behind()
            || self.life.steward.has_lookups()
            || self.ctx.peers.has_own_messages()
        {
            return self.ctx.now;
        }
        // The driver may be holding jobs back for the next round.
        let round = self.round_due();
        let is_wanted = round > self.ctx.now || self.reader.wants_round();
        let round = if is_wanted { round } else { self.origin.wants_round() };
        let located = self
            .origin
            .has_located()
            .then(|| self.ctx.scheduler.reads_due(peers.asked_at, self.ctx.now));
        round
            .min(located.unwrap_or(Moment::NEVER))
            .min(self.origin.wake())
            .min(self.reader.wake())
            .min(peers.due)
            .min(self.ctx.proofs.due())
            .min(self.pool_round_due(peers))
    }

    fn round_due(&self) -> Moment {
        self.ctx.scheduler.round_due(self.jobs(), self.ctx.now)
    }

    fn start_round(&mut self) -> bool {
        let (jobs, ctx) = (self.jobs(), &mut self.ctx);
        let asked = |ctx: &Context| {
            ctx.counters.lookups_owner + ctx.counters.lookups_direct + ctx.sharer.sought
        };
        let before = asked(ctx);
        ctx.scheduler.jobs_started();
        let began = self.origin.start_round(ctx, self.life.steward.is_behind());
        let is_left = self.life.steward.is_behind() && self.origin.wants_round() <= ctx.now;
        if is_left || jobs.under_way > 0 && ctx.pool.is_congested(ctx.now) {
            ctx.callers_held = ctx.now;
        }
        ctx.scheduler.watch_for_bulk(jobs, ctx.map.members.len() + ctx.pool.len(), ctx.now);
        if asked(ctx) > before || self.reader.has_unasked() {
            ctx.scheduler.round_has_lookups(jobs, ctx.now);
        }
        began || self.reader.wants_round()
    }

    /// Reads follow the answers, so a round is taken to use a server for each peer, up to all on its side,
    /// unless the reader has `read` from more.
    fn count_round(&mut self, peers: usize, read: usize) {
        let ctx = &mut self.ctx;
        let servers = ctx.pool.len() >> usize::from(ctx.map.side_for(Default::default()).is_some());
        let links = peers + servers.min(peers + 1).max(read);
        ctx.scheduler.round_began(links, ctx.pool.queueing(), ctx.now);
        self.has_news = true;
    }

    fn send_to_peers(&mut self, io: &mut impl Io) -> Outlook {
        let terms = self.terms();
        self.ctx.peers.send_due(terms, &mut self.ctx.counters, io)
    }

    fn pool_round_due(&mut self, peers: Outlook) -> Moment {
        let most = self.longest_wait();
        let ctx = &mut self.ctx;
        if ctx.pool.is_laden() {
            return ctx.now;
        }
        let wanted = if self.has_news { ctx.now } else { ctx.wake.min(ctx.pool.wake()) };
        let patient = wanted.max(ctx.scheduler.pool_round_due(most, ctx.now));
        let patient = patient.min(self.life.steward.cycle_due(ctx));
        match ctx.pool.holds_up_lookups() {
            true => patient.min(ctx.scheduler.reads_due(peers.asked_at, ctx.now)),
            false => patient,
        }
    }

    /// The longest that work for the pool may gather. A move that drags on costs few frames.
    fn longest_wait(&self) -> Duration {
        let ctx = &self.ctx;
        if self.life.recoverer.is_busy()
            || self.life.told_settled < ctx.map.globals.awaited
                && ctx.map.globals.settled < ctx.map.globals.awaited
        {
            return HURRIED;
        }
        let waited = self.life.steward.advice_waited(ctx.now);
        waited.map_or(Duration::MAX, |waited| HURRIED.max(waited / 4))
    }

    /// Does all that is not worth doing more often than the pool is sent to, and sends to it.
    fn pool_round(&mut self, io: &mut impl Io) {
        let ctx = &mut self.ctx;
        (ctx.wake, self.pool_round_began) = (ctx.now + TICK, ctx.now);
        let before = ctx.scheduler.pool_round_began(ctx.now);
        if !self.origin.has_located() {
            ctx.scheduler.reads_left();
        }
        ctx.last_pool_round =
            before.max(Moment(ctx.now.0.saturating_sub(TICK.as_nanos() as u64 / 2)));
        ctx.pool.watch(&ctx.map, ctx.now, &mut ctx.counters, &mut self.links);
        self.fail_broken();
        if self.tick.due(self.ctx.now, TICK / 2) {
            self.tick();
        }
        if self.ctx.is_member() {
            self.life.steward.poll(&mut self.ctx);
            self.follower.iter_mut().for_each(|follower| follower.poll(&mut self.ctx));
            self.life.recoverer.poll(&mut self.ctx);
            self.life.copier.poll(&mut self.ctx);
            self.life.raiser.poll(&mut self.ctx, self.life.recoverer.is_busy());
        }
        self.has_news = self.ctx.peers.has_own_messages() || self.life.steward.is_behind();
        self.deliver_own();
        self.links.flush(io);
        let (local, ctx) = (self.identity(), &mut self.ctx);
        ctx.pool.maintain(&ctx.map, ctx.now, local, &mut self.links, io);
        ctx.peers.maintain(&ctx.map, ctx.now, local, &mut self.links, io);
        self.send_to_pool(io);
        self.keep_in_touch(io);
    }

    fn send_to_pool(&mut self, io: &mut impl Io) {
        let ctx = &mut self.ctx;
        ctx.pool_is_due = false;
        self.life.steward.post_watermark(ctx);
        ctx.pool.send_all(ctx.now, &mut ctx.counters, io);
    }
}
