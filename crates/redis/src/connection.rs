//! One client: reads its commands, starts their jobs, sends its replies, and decides when it ends.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hotshard_client::{Account, Done, Job, Moment, REQUEST_LIMIT};

use crate::acl::Users;
use crate::backend::Backend;
use crate::backlog::{Backlog, Received};
use crate::budget::{Budget, Share};
use crate::census::Census;
use crate::commands::{Context, Facts, Roster, Server, Session};
use crate::delivery::Delivery;
use crate::input::{Input, MAX_READ};
use crate::limits::{
    HOARDING, LEAST_SHARE, MAX_PARTING, MAX_UNREAD, PATIENCE, STRANGER_BYTES, STUCK,
};
use crate::lookahead::{Lookahead, Sight};
use crate::replies::{Replies, Reply, Shape};
use crate::resp::{Encoder, Parsed, Parser};
use crate::schedule::{Schedule, Spares, Taken};
use crate::slice::Slice;
use crate::slow_log::SlowLog;
use crate::stats::Stats;
use crate::stream::Stream;
use crate::waiting::Waiting;

/// The most bytes in one write, so that a long reply does not hold up other connections.
const MAX_WRITE: usize = 1 << 20;
/// The most commands, and bytes of replies, that a connection takes on in one turn.
const TURN_COMMANDS: usize = 1024;
const TURN_BYTES: usize = 1 << 20;
/// With this many bytes of replies unsent, it is the client that its later lookups wait for.
const BACKLOG: usize = 64 << 10;

/// What all connections use.
pub struct Shared<B> {
    pub backend: B,
    pub facts: Facts,
    pub stats: Stats,
    pub spares: Spares,
    pub budget: Budget,
    pub census: Census,
    pub roster: Roster,
    pub slow_log: SlowLog,
}

pub struct Connection {
    id: u32,
    stream: Stream,
    ahead: Lookahead,
    /// The bytes that have come from the stream.
    received: u64,
    input: Input,
    parser: Parser,
    session: Session,
    schedule: Schedule,
    replies: Replies,
    /// Whether it is among those that the next turn serves.
    pub listed: bool,
    /// Whether it is in the budget's queue.
    pub queued: bool,
    /// What the budget takes it to hold.
    counted: usize,
    counted_behind_write: usize,
    counted_writes: usize,
    counted_ahead: usize,
    account: Arc<Account>,
    /// Whether it can do no more until its client reads.
    backed_up: bool,
    readable: bool,
    writable: bool,
    /// Whether the end of the stream is known to wait behind the unread bytes.
    hung_up: bool,
    /// Whether the end has been read.
    exhausted: bool,
    /// Whether a write has failed. Commands that were sent still run, as they would on Valkey.
    deaf: bool,
    /// Whether the input holds no whole command.
    starved: bool,
    /// How many more bytes it may read although it can take no command.
    read_ahead: usize,
    /// Whether its last turn used up a slice.
    is_costly: bool,
    /// Whether it has had a turn since the last sweep, and whether its buffers have shrunk since its last turn.
    was_served: bool,
    is_shrunk: bool,
    waiting: Waiting,
    /// When it last was authenticated, or else opened.
    trusted_at: Moment,
    /// The turn in which it last read so much that more may have been held back, and how much.
    last_read: (Moment, usize),
    delivery: Delivery,
    is_cut_off: bool,
    /// It was cut off with writes under way, and may not say `UNKNOWN` before this.
    final_at: Option<Moment>,
}

impl Connection {
    pub fn new(id: u32, stream: Stream, shared: &Shared<impl Backend>, now: Moment) -> Self {
        Self {
            id,
            stream,
            ahead: Lookahead::default(),
            received: 0,
            input: Input::default(),
            parser: Parser::default(),
            session: Session::new(id, &shared.facts),
            schedule: Schedule::default(),
            replies: Replies::default(),
            listed: false,
            queued: false,
            counted: 0,
            counted_behind_write: 0,
            counted_writes: 0,
            counted_ahead: 0,
            account: Account::new(&shared.budget.credit),
            backed_up: false,
            readable: true,
            writable: true,
            hung_up: false,
            exhausted: false,
            deaf: false,
            starved: true,
            read_ahead: 0,
            is_costly: false,
            was_served: false,
            is_shrunk: true,
            waiting: Waiting::default(),
            trusted_at: now,
            last_read: (now, 0),
            delivery: Delivery::new(now),
            is_cut_off: false,
            final_at: None,
        }
    }

    /// The connection's id and the job's tag, from a token that a connection submitted.
    pub fn untangle(token: u64) -> (u32, u32) {
        ((token >> 32) as u32, token as u32)
    }

    pub fn notice(&mut self, event: &mio::event::Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_write_closed() || event.is_error();
    }

    pub fn resume_handshake(&mut self) {
        (self.readable, self.writable) = (true, true);
    }

    pub fn complete(&mut self, tag: u32, done: Done, now: Moment) {
        if !self.is_cut_off {
            self.schedule.complete(tag, done, now);
        }
    }

    /// Lets refused writes start again. Says whether there were any, or a look ahead may be due.
    pub fn resume(&mut self) -> bool {
        self.schedule.resume() || self.ahead.is_wanted()
    }

    /// Takes no more commands, and ends once those that it took are answered.
    pub fn wind_up(&mut self) {
        self.session.ending = true;
    }

    pub fn follow_users(&mut self, users: &Users) {
        self.session.follow(users);
    }

    /// The node has stood still for this long, in or after the turn that began at `since`.
    /// If its host `was_frozen` too, no socket took anything meanwhile.
    pub fn woke(&mut self, pause: Duration, was_frozen: bool, since: Moment, now: Moment) {
        let unread = self.unread();
        self.readable |= unread > 0;
        // A full socket may have been emptied before the pause was known: by the turn that it came in,
        // or by all until the node had found a freeze.
        let (at, bytes) = self.last_read;
        let drained = if at >= since { bytes } else { 0 };
        if !self.is_idle() || drained > 0 {
            let had_room = !was_frozen && drained == 0 && self.stream.has_had_room();
            self.waiting.woke(pause, Received { bytes: unread + drained, had_room }, now);
        }
    }

    /// What its client sent while the host was halted may be lost, and come again in this time.
    /// A suspend is known before anything is read again. A freeze is found only after that, so the bytes that
    /// are unread then have come since.
    pub fn expect_resending(&mut self, time: &Range<Moment>, was_frozen: bool) {
        if !matches!(self.stream, Stream::Unix(_)) {
            let has_older_bytes = !was_frozen && self.unread() > 0;
            self.waiting.expect_resending(time.clone(), has_older_bytes);
        }
    }

    fn unread(&mut self) -> usize {
        self.ahead.len() + self.stream.unread()
    }

    /// The first half of a turn: reads once, and submits the jobs that can start.
    pub fn receive(&mut self, shared: &mut Shared<impl Backend>, now: Moment) {
        (self.is_costly, self.was_served, self.is_shrunk) = (false, true, false);
        self.collect(shared);
        self.log_slow(shared, now);
        self.review_backlog(now);
        self.waiting.readable(self.readable, now);
        if self.wants_bytes() {
            self.read(&mut shared.stats, now);
            self.waiting.readable(self.readable, now);
        }
        if self.wants_commands(&shared.budget) {
            let carried = self.schedule.carried();
            self.take_commands(shared, now);
            if self.schedule.carried() > carried {
                self.waiting.took_write(now);
            }
        }
        self.review_backlog(now);
        let id = u64::from(self.id) << 32;
        let share = self.share(&mut shared.budget);
        if self.replies.output.whole() >= BACKLOG {
            self.schedule.renew(now, share);
        }
        let Shared { backend, spares, budget, census, .. } = shared;
        let submit = |tag: u32, job, deadline, in_doubt| match job {
            Job::Count => census.ask(id | u64::from(tag), deadline),
            _ => backend.submit_until(id | u64::from(tag), job, deadline, in_doubt),
        };
        self.schedule.start(now, (share, &self.account), spares, submit);
        self.count(budget);
        if !self.starved && !self.has_room(budget) {
            self.waiting.held(now);
        }
        self.follow_pace(budget, now);
    }

    /// Tells its flow whether the port keeps up with the client, and if not, how much waits.
    fn follow_pace(&mut self, budget: &mut Budget, now: Moment) {
        let (is_behind, is_idle) = (self.waiting.is_behind(now), self.is_idle());
        let flow = self.schedule.flow();
        if is_behind {
            flow.fall_behind();
        } else if is_idle {
            flow.keep_up();
            self.ahead.catch_up();
        }
        let is_wanted = flow.yields() && !(is_idle || self.deaf || self.session.ending);
        let before = self.ahead.len();
        let sight = self.ahead.look(is_wanted, budget.ahead, now, |to| self.stream.read(to));
        let (count, waiting) = (self.ahead.len() - before, self.ahead.len() + self.input.len());
        self.received += count as u64;
        match sight {
            Sight::All => flow.watch(self.received, waiting as u64, now),
            Sight::Part => {}
            Sight::None => flow.lose_sight(),
        }
        if Backlog::may_go_on_behind(count) {
            self.last_read = (now, count);
        }
        if self.ahead.is_in_use() && !self.readable {
            self.readable = true;
            self.waiting.readable(true, now);
        }
        budget.ahead += self.ahead.len();
        budget.ahead -= std::mem::replace(&mut self.counted_ahead, self.ahead.len());
    }

    /// The second half of a turn: writes once.
    pub fn send(&mut self, shared: &mut Shared<impl Backend>, now: Moment) {
        self.collect(shared);
        self.log_slow(shared, now);
        if self.has_unsent() || self.replies.all_written() {
            shared.budget.end_favour(self.id);
        }
        if self.can_write() {
            self.write(&mut shared.stats, now);
        }
        self.ask_for_room(&mut shared.budget);
        if self.schedule.is_oversized() && self.replies.all_written() {
            self.shrink();
        }
        let no_more = self.session.ending || (self.exhausted && self.starved);
        if no_more
            && !self.delivery.is_finished()
            && self.replies.all_written()
            && !self.has_unsent()
        {
            // Closing with bytes unread would reset the connection and could lose the last replies.
            self.stream.finish();
            self.delivery.finish(self.stream.undelivered(), now);
        }
    }

    /// Whether another turn would do something, with no event to prompt it.
    pub fn has_work(&self, budget: &Budget) -> bool {
        self.wants_bytes()
            || self.ahead.has_work()
            || self.wants_commands(budget)
            || self.can_collect(budget)
            || self.schedule.can_start(budget.share(self.id, self.counted))
            || self.can_write()
    }

    /// About how many bytes its next turn would move, or could in the time that it will take.
    pub fn bulk(&self) -> usize {
        let bytes = self.schedule.value_bytes().max(self.replies.output.whole());
        if self.is_costly { TURN_BYTES } else { bytes.min(TURN_BYTES) }
    }

    /// Whether it has ended in good order.
    pub fn is_over(&self, now: Moment) -> bool {
        self.delivery.is_finished() && self.exhausted || self.delivery.is_complete(now)
    }

    /// Ends it, whatever it has left to do.
    pub fn close(mut self, Shared { budget, roster, .. }: &mut Shared<impl Backend>) {
        roster.remove(&self.id);
        budget.count(self.id, &mut self.counted, 0);
        budget.count_behind_write(&mut self.counted_behind_write, 0);
        budget.writes.count(&mut self.counted_writes, 0);
        budget.ahead -= self.counted_ahead;
        budget.end_favour(self.id);
    }

    /// Why the client has to go although there is room for it, if it does.
    pub fn overdue(&mut self, is_stopping: bool, now: Moment) -> Option<&'static str> {
        self.review_backlog(now);
        if !self.session.is_stranger() {
            self.trusted_at = now;
        }
        // One that a stop has cut off has had its time, and gets no more for its last reply.
        let is_excused = self.holds_replies() && !(is_stopping && self.is_cut_off);
        if self.has_unsent() && !is_excused || self.delivery.is_finished() {
            self.delivery.look(self.stream.undelivered(), now);
        } else {
            self.delivery.moved(now);
        }
        self.final_at.take_if(|at| *at <= now);
        if now - self.trusted_at > PATIENCE {
            return Some("took too long to authenticate");
        }
        (is_stopping && self.final_at.is_none() && self.delivery.stalled_for(now) > PATIENCE)
            .then_some("does not read its replies, and the node is stopping")
    }

    /// Drops its commands and replies, and leaves it only to say `why`. Returns false if it cannot,
    /// or has had its chance.
    pub fn cut_off(&mut self, why: &str, shared: &mut Shared<impl Backend>, now: Moment) -> bool {
        if std::mem::replace(&mut self.is_cut_off, true) {
            return false;
        }
        tracing::warn!(
            client = self.id,
            bytes = self.buffered(),
            "closing a Redis client that {why}"
        );
        shared.stats.dropped += 1;
        let rest = self.replies.output.up_to_an_end(MAX_PARTING);
        let Some(mut bytes) = rest.filter(|_| !self.delivery.is_finished()) else { return false };
        let reason = format!("closing this connection because the client {why}");
        let text = match self.replies.all_written() && bytes.len() == self.replies.output.len() {
            true => format!("ERR {reason}; no command without a reply has run"),
            false => format!("UNKNOWN {reason}; commands without a reply may have applied"),
        };
        let protocol = self.session.protocol;
        Encoder { bytes: &mut bytes, protocol }.error(&text);
        self.final_at = self.schedule.has_open_write().then(|| now + REQUEST_LIMIT);
        (self.ahead, self.input, self.schedule, self.replies, self.waiting) = Default::default();
        self.account = Account::new(&shared.budget.credit);
        self.replies.expect(Reply { shape: Shape::Ready(bytes), protocol, results: 0 });
        self.session.end();
        self.count(&mut shared.budget);
        shared.budget.end_favour(self.id);
        true
    }

    /// Takes all of `room` to read ahead, if the client may be stuck. Returns whether it did.
    pub fn claim_room(&mut self, room: &mut usize, now: Moment) -> bool {
        let is_stuck = self.readable
            && !self.exhausted
            && !self.session.is_stranger()
            && self.backed_up
            && self.delivery.stalled_for(now) >= STUCK;
        self.read_ahead = if is_stuck { std::mem::take(room) } else { 0 };
        self.read_ahead > 0
    }

    /// The bytes of its commands that have not run, of its lookups and of its unsent replies.
    pub fn buffered(&self) -> usize {
        self.ahead.len() + self.input.len() + self.session.queued_bytes() + self.counted
    }

    /// What it keeps from the others, if its client has stopped reading.
    pub fn hoarded(&self, now: Moment) -> Option<usize> {
        (self.counted > LEAST_SHARE && self.delivery.stalled_for(now) >= HOARDING)
            .then_some(self.counted)
    }

    /// Gives back memory that it no longer needs, if it has been idle for a sweep or this is `due`.
    pub fn sweep(&mut self, due: bool) {
        if (!std::mem::take(&mut self.was_served) || due) && !self.is_shrunk {
            self.shrink();
        }
    }

    fn shrink(&mut self) {
        self.input.shrink();
        self.parser.shrink();
        self.schedule.shrink();
        self.replies.shrink();
        self.is_shrunk = true;
    }

    /// Whether it has taken every command that has come.
    fn is_idle(&self) -> bool {
        self.starved && !self.readable
    }

    /// Ends the connection rather than take an old write for a new one.
    fn review_backlog(&mut self, now: Moment) {
        if !self.waiting.can_go_on(self.is_idle(), now) {
            self.wind_up();
        }
    }

    /// Long replies leave while there are commands to take, or those would wait for their room.
    fn holds_replies(&self) -> bool {
        (self.is_idle() || self.replies.held() < LEAST_SHARE)
            && self.waiting.holds_replies()
            && !self.session.ending
            && !self.exhausted
            || self.final_at.is_some()
    }

    pub fn can_write(&self) -> bool {
        self.writable && self.has_unsent() && !self.holds_replies()
    }

    fn has_unsent(&self) -> bool {
        self.replies.output.whole() > 0 || (!self.deaf && self.stream.has_unsent())
    }

    /// Tells the budget what it holds, and the node how much of that only an answer can free.
    pub fn count(&mut self, budget: &mut Budget) {
        let held = self.replies.held() + self.schedule.held();
        self.account.set_waiting(held.saturating_sub(self.replies.output.whole()));
        let (behind_write, refunded) = (self.schedule.held_behind_write(), self.account.refunded());
        budget.count(self.id, &mut self.counted, held.saturating_sub(refunded));
        budget.writes.count(&mut self.counted_writes, self.schedule.carried());
        budget.count_behind_write(
            &mut self.counted_behind_write,
            behind_write.saturating_sub(refunded),
        );
    }

    fn share(&mut self, budget: &mut Budget) -> Share {
        self.count(budget);
        budget.share(self.id, self.counted)
    }

    /// If only the others keep its oldest command from going on, it joins the budget's queue.
    fn ask_for_room(&mut self, budget: &mut Budget) {
        let share = self.share(budget);
        let wanted = self.schedule.first_wants(share);
        self.backed_up =
            self.has_unsent() && (wanted.is_some() || !self.can_buffer_replies(budget));
        if let Some(bytes) = wanted.filter(|_| !self.has_unsent() && !self.queued) {
            self.queued = true;
            budget.wait(self.id, self.counted, bytes);
        }
    }

    fn can_buffer_replies(&self, budget: &Budget) -> bool {
        let most = budget.free().clamp(LEAST_SHARE, MAX_UNREAD);
        self.replies.held() < if self.session.is_stranger() { STRANGER_BYTES } else { most }
    }

    fn can_collect(&self, budget: &Budget) -> bool {
        self.schedule.can_pop() && (!self.has_unsent() || self.can_buffer_replies(budget))
    }

    fn wants_bytes(&self) -> bool {
        let reads_ahead = self.read_ahead >= MAX_READ;
        self.readable && !self.exhausted && (self.starved || self.session.ending || reads_ahead)
    }

    fn has_room(&self, budget: &Budget) -> bool {
        self.schedule.has_room() && budget.writes.has_room(self.schedule.carried())
    }

    fn wants_commands(&self, budget: &Budget) -> bool {
        !self.starved
            && !self.session.ending
            && self.has_room(budget)
            && self.can_buffer_replies(budget)
    }

    fn read(&mut self, stats: &mut Stats, now: Moment) {
        if self.session.ending {
            self.input.consume(self.input.len());
        }
        let room = self.input.room();
        let (asked, is_ahead) = (room.len(), self.ahead.is_in_use());
        match if is_ahead { self.ahead.read(room) } else { self.stream.read(room) } {
            Ok(0) => self.exhausted = true,
            Ok(count) => {
                self.input.fill(count);
                self.read_ahead = self.read_ahead.saturating_sub(count);
                stats.bytes_in += count as u64;
                self.received += if is_ahead { 0 } else { count as u64 };
                self.readable =
                    is_ahead || count == asked || self.hung_up || !self.stream.short_read_empties();
                self.starved = false;
                if Backlog::may_go_on_behind(count) {
                    self.last_read = (now, count);
                }
                self.waiting.read(count);
                self.delivery.heard(now);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => {
                tracing::debug!(client = self.id, %error, "cannot read from a Redis client");
                self.exhausted = true;
            }
        }
    }

    fn take_commands(&mut self, shared: &mut Shared<impl Backend>, now: Moment) {
        let deadlines = self.waiting.deadlines(now);
        let Shared { backend, facts, stats, spares, budget, census, roster, slow_log } = shared;
        let (wall, enough) = (backend.wall(), self.replies.held() + TURN_BYTES);
        let (memory, mut slice) = (&|| backend.memory(), Slice::default());
        let standbys = &|| backend.standbys();
        for _ in 0..TURN_COMMANDS {
            self.is_costly |= slice.is_spent;
            if !self.wants_commands(budget) || self.replies.held() > enough || slice.is_spent {
                return;
            }
            let parsed = self.parser.parse(self.input.unread(), self.session.is_stranger());
            let Self { session, schedule, replies, .. } = self;
            let server = Server { stats, facts, census, roster, slow_log, memory, standbys };
            let mut context =
                Context { session, schedule, replies, spares, server, wall, now, deadlines };
            let length = match parsed {
                Ok(Parsed::Incomplete) => return self.starved = true,
                Ok(Parsed::Nothing(length)) => length,
                Ok(Parsed::Command(length)) => {
                    if budget.writes.refuses(length + context.session.queued_bytes()) {
                        context.deadlines.write = now;
                    }
                    slice.spend(length, || context.run(self.parser.words(self.input.unread())));
                    length
                }
                Ok(Parsed::Oversized(length, why)) => {
                    context.refuse(format!("ERR {why}"));
                    length
                }
                Err(why) => {
                    context.refuse(format!("ERR Protocol error: {why}"));
                    stats.dropped += 1;
                    return self.session.ending = true;
                }
            };
            self.input.consume(length);
        }
    }

    /// Turns the results that are next in order into replies, as many as suit one turn.
    fn collect(&mut self, shared: &mut Shared<impl Backend>) {
        let Shared { backend, spares, stats, budget, .. } = shared;
        let enough = self.replies.output.len() + TURN_BYTES;
        let mut slice = Slice::default();
        while self.replies.output.len() < enough && !slice.is_spent && self.can_collect(budget) {
            self.schedule.pop(spares, |taken| {
                slice.spend(taken.bytes(), || match taken {
                    Taken::Found(found, value) => {
                        self.replies.take_found(found, value, || backend.wall())
                    }
                    Taken::Done(done) => self.replies.take(done, || backend.wall()),
                });
                self.replies.output.len() < enough && !slice.is_spent
            });
            self.schedule.abandon(self.replies.unwanted());
        }
        self.is_costly |= slice.is_spent;
        stats.errors += std::mem::take(&mut self.replies.errors);
    }

    #[inline]
    fn log_slow(
        &mut self,
        Shared { slow_log, roster, backend, .. }: &mut Shared<impl Backend>,
        now: Moment,
    ) {
        let mut about = None;
        while let Some(command) = self.replies.next_ended() {
            if now - command.taken >= slow_log.threshold {
                let (client, wall) =
                    *about.get_or_insert_with(|| (&roster[&self.id], backend.wall()));
                slow_log.add(command, client, (now, wall));
            }
        }
    }

    fn write(&mut self, stats: &mut Stats, now: Moment) {
        let unsent = self.replies.output.unsent();
        if self.deaf {
            return self.replies.output.mark_sent(unsent.len());
        }
        match self.stream.write(&unsent[..unsent.len().min(MAX_WRITE)]) {
            Ok(count) => {
                self.replies.output.mark_sent(count);
                stats.bytes_out += count as u64;
                self.delivery.moved(now);
                self.read_ahead = 0;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(_) => {
                self.deaf = true;
                self.ahead.cut_to(self.stream.capacity());
            }
        }
    }
}
