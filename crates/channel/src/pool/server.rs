//! The link to one memory server: verbs gathered into frames, and the frames that await a reply.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::lateness::Timing;
use hotshard_format::time::Moment;
use hotshard_wire::frame;
use hotshard_wire::verb::{Encoded, Verb};

use super::Token;
use super::backlog::Backlog;
use super::tail::Tail;
use crate::control::{Aim, Control, Sample};
use crate::dial::Dial;
use crate::liveness::Pulse;
use crate::pace::{Every, Rate};

/// A frame is ended once it, or its reply, is this long.
const FRAME_BYTES: usize = 256 << 10;

/// The bytes of replies that a link may always be asked for, and that it may be asked for at once while it has no queue.
const LEAST_WINDOW: usize = 16 << 10;
const BURST: usize = 64 << 10;

/// The bounds on how long a reply may take before new reads and appends go elsewhere, which costs nothing.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(5));

/// A server is gone after a silence of this many times its link's [`Tail`], within these bounds. Even on a quiet
/// network, one that waits for a core is seldom kept from it for the least.
const GONE_AFTER: (u32, Duration, Duration) =
    (4, Duration::from_millis(10), Duration::from_millis(100));

/// After this much silence, and as often, the driver is asked how far a frame has come. It is under a lull.
const LOOK_AFTER: Duration = Duration::from_millis(50);

/// The tokens of one frame's verbs, each with the length of its result.
pub type Tokens<T> = Vec<(T, u32)>;

#[derive(Debug)]
pub struct Sent<T> {
    pub tokens: Tokens<T>,
    pub reply_bytes: usize,
    at: Moment,
    /// Its place in the bytes that have been sent to the server.
    span: Range<usize>,
    /// The version of the map under which its first write or swap was issued, if it has any.
    changes_from: Option<MapVersion>,
}

#[derive(Debug, Default)]
pub struct Server<T> {
    pub id: ServerId,
    pub dial: Dial,
    /// The fence word was read on this connection, so verbs may be sent.
    pub ready: bool,
    /// A reply is overdue.
    pub slow: bool,
    /// It answers, but far later than the other servers.
    pub late: bool,
    timing: Timing,
    /// The bytes that the link has carried since `traffic` last took them in, its padded first frame aside.
    pub carried: usize,
    pub traffic: Rate,
    /// It is so long overdue that the server is reported.
    pub silent: bool,
    /// When its reads may next be moved to other replicas.
    pub hedging: Every,
    pub up: bool,
    /// The version of the map under which verbs are issued now.
    pub version: MapVersion,
    /// `changes_from` of the open frame, and of frames on connections that may still be alive.
    open_changes_from: Option<MapVersion>,
    abandoned_from: Option<MapVersion>,
    /// It counts as heard when it enters the map.
    pub pulse: Pulse,
    pub last_sent: Moment,
    /// When the newest frame that it has answered was sent.
    pub alive_at: Moment,
    pub sent: VecDeque<Sent<T>>,
    /// The tokens that have not come back.
    pub outstanding: usize,
    /// Frames not yet handed to the driver. The last is still open if `open` has any tokens.
    pub out: Vec<u8>,
    pub open: Tokens<T>,
    /// A lookup waits for something in `out`.
    pub hurried: bool,
    /// The bytes that have left, and those that the server's host was last seen to have.
    departed: usize,
    delivered: usize,
    looking: Every,
    open_at: usize,
    open_reply: usize,
    /// The bytes of the replies that have not come, and how many the link holds.
    pub owed: usize,
    window: Control,
    pub backlog: Backlog,
    round_trip: Duration,
    tail: Tail,
    /// On this connection.
    least_round_trip: Option<Duration>,
    spare: Vec<Tokens<T>>,
}

impl<T: Token> Server<T> {
    pub fn new(id: ServerId, now: Moment) -> Self {
        let mut server = Self { id, ..Self::default() };
        server.pulse.heard = now;
        server
    }

    #[inline]
    pub fn is_healthy(&self) -> bool {
        self.ready && !self.slow
    }

    #[inline]
    pub fn is_prompt(&self) -> bool {
        self.is_healthy() && !self.late
    }

    /// The bytes of replies that keep its link busy.
    #[inline]
    pub fn window(&self) -> usize {
        self.window.size().max(LEAST_WINDOW)
    }

    /// Whether the replies that it owes are `times` what it may be asked for at once. That is two windows, since a
    /// key that begins when one is nearly full has yet to read its record.
    #[inline]
    pub fn is_full(&self, times: usize) -> bool {
        self.owed >= times * (2 * self.window()).max(BURST)
    }

    /// What is free of its window for pages and large records, whose readers would fill any.
    pub fn room(&self) -> usize {
        self.window.size_for_greedy().max(LEAST_WINDOW).saturating_sub(self.owed)
    }

    /// Whether verbs with this token may be sent now. Requests that end at their deadline leave
    /// their reads on the link, so without a bound here it could queue any number.
    #[inline]
    pub fn takes(&self, token: &T) -> bool {
        self.ready && !token.refused_at().is_some_and(|times| self.is_full(times))
    }

    /// Adds verbs whose results come back together.
    #[inline]
    pub fn push(&mut self, verbs: &[Verb<'_>], token: T) {
        let (out, mut length, mut has_changes) = (self.open_frame(), 0, false);
        for verb in verbs {
            verb.encode(out);
            length += verb.result_length();
            has_changes |= !matches!(verb, Verb::Read { .. });
        }
        self.pushed(token, length, has_changes);
    }

    #[inline]
    pub fn push_encoded(&mut self, verbs: &Encoded<impl AsRef<[u8]>>, token: T) {
        self.open_frame().extend_from_slice(verbs.bytes());
        self.pushed(token, verbs.result_length(), verbs.has_changes());
    }

    #[inline]
    fn open_frame(&mut self) -> &mut Vec<u8> {
        if self.open.is_empty() {
            self.open_at = frame::begin(&mut self.out);
        }
        &mut self.out
    }

    #[inline]
    fn pushed(&mut self, token: T, length: u32, has_changes: bool) {
        if has_changes && !token.may_be_late() {
            self.open_changes_from.get_or_insert(self.version);
        }
        self.hurried |= token.holds_up_a_lookup();
        self.open.push((token, length));
        self.open_reply += length as usize;
        self.owed += length as usize;
        self.outstanding += 1;
        if self.open_reply.max(self.out.len() - self.open_at) >= FRAME_BYTES {
            self.end_frame();
        }
    }

    /// Ends the open frame, and notes that all frames in `out` leave now. Returns their number.
    pub fn depart(&mut self, now: Moment) -> u64 {
        if !self.open.is_empty() {
            self.end_frame();
        }
        (self.last_sent, self.hurried) = (now, false);
        self.departed += self.out.len();
        self.carried += if self.ready { self.out.len() } else { 0 };
        let leaving = self.sent.iter_mut().rev().take_while(|sent| sent.at == Moment::NEVER);
        leaving.map(|sent| sent.at = now).count() as u64
    }

    fn end_frame(&mut self) {
        frame::end(&mut self.out, self.open_at);
        let tokens = std::mem::replace(&mut self.open, self.spare.pop().unwrap_or_default());
        let reply_bytes = std::mem::take(&mut self.open_reply);
        let changes_from = self.open_changes_from.take();
        let span = self.departed + self.open_at..self.departed + self.out.len();
        self.sent.push_back(Sent { tokens, reply_bytes, at: Moment::NEVER, span, changes_from });
    }

    /// Takes note that bytes of the oldest frame's reply have come.
    #[inline]
    pub fn progressed(&mut self, now: Moment) {
        self.pulse.hear(self.sent.front().map_or(now, |sent| sent.at), now);
        self.silent = false;
    }

    /// A server answers only a whole frame, so until a long one has arrived, its progress is the sign of life. The
    /// progress of later frames is none, since a host takes those for a paused process too.
    pub fn follow_delivery(&mut self, now: Moment, undelivered: impl FnOnce() -> Option<usize>) {
        let Some(Sent { span, .. }) = self.sent.front().filter(|_| self.ready && self.slow) else {
            return;
        };
        let awaited = span.start.max(self.delivered) + 1..span.end;
        if self.waited(now) >= LOOK_AFTER
            && !awaited.is_empty()
            && self.looking.due(now, LOOK_AFTER)
            && let Some(bytes) = undelivered()
        {
            self.delivered = self.departed.saturating_sub(bytes);
            if awaited.contains(&self.delivered) {
                self.progressed(now);
            }
        }
    }

    /// Takes the oldest frame as answered. Its link's queue is to stay under `target`.
    pub fn answered(&mut self, target: Duration, now: Moment) -> Option<Tokens<T>> {
        self.progressed(now);
        let sent = self.sent.pop_front()?;
        self.round_trip = (self.round_trip * 15 + (now - sent.at)) / 16;
        self.least_round_trip = self.least_round_trip.into_iter().chain([now - sent.at]).min();
        let least = self.least_round_trip.unwrap_or_default();
        self.backlog.note((now - sent.at).saturating_sub(least), sent.at, now);
        self.timing.note(sent.at, now);
        self.tail.note(sent.at, now);
        // The server closed any older connection before it answered on this one.
        self.abandoned_from = None;
        self.outstanding -= sent.tokens.len();
        let (in_flight, completed, round_trip) = (self.owed, sent.reply_bytes, now - sent.at);
        let sample =
            Sample { in_flight, completed, began: sent.at, round_trip, ..Sample::default() };
        self.window.follow(sample, Aim { target, burst: BURST, ..Aim::default() }, now);
        self.owed -= completed;
        (self.alive_at, self.slow) = (sent.at, false);
        self.dial.works();
        Some(sent.tokens)
    }

    /// How long its answers have lately taken, if it has a connection.
    pub fn usual_round_trip(&self, now: Moment) -> Option<Duration> {
        self.dial.open()?;
        self.timing.usual_by(now, self.sent.iter().map(|sent| sent.at))
    }

    pub fn queueing(&self) -> Duration {
        self.round_trip.saturating_sub(self.least_round_trip.unwrap_or_default())
    }

    /// Its shortest round trip, and the age of its oldest frame.
    pub fn waits(&self, now: Moment) -> (Duration, Duration) {
        let oldest = self.sent.front().map_or(Duration::ZERO, |sent| now - sent.at);
        (self.least_round_trip.unwrap_or_default(), oldest)
    }

    pub fn recycle(&mut self, tokens: Tokens<T>) {
        if self.spare.len() < 16 {
            self.spare.push(tokens);
        }
    }

    /// The oldest version of the map under which a write or swap was issued that may still run.
    /// A late read needs no barrier: its result is checked against the map when it comes.
    pub fn changing_from(&self) -> Option<MapVersion> {
        let sent = || self.sent.iter().find_map(|sent| sent.changes_from);
        self.abandoned_from.or_else(sent).or(self.open_changes_from)
    }

    pub fn has_waited_since(&self, moment: Moment) -> bool {
        self.sent.front().is_some_and(|sent| sent.at < moment)
    }

    /// How long the oldest frame has gone unanswered.
    pub fn waited(&self, now: Moment) -> Duration {
        self.sent.front().map_or(Duration::ZERO, |sent| self.pulse.silence(sent.at, now))
    }

    /// Whether it has been silent for longer than nearly all round trips take, and than its queue does. A read or
    /// an append that is moved sooner would only lose its place in the queue, perhaps again and again.
    pub fn has_stopped(&self, now: Moment) -> bool {
        self.waited(now) >= self.tail.get().max(2 * self.round_trip.max(self.backlog.standing()))
    }

    pub fn is_gone(&self, now: Moment) -> bool {
        let (times, least, most) = GONE_AFTER;
        self.has_stopped(now) && self.waited(now) >= (times * self.tail.get()).clamp(least, most)
    }

    /// When the next reply is overdue. A server that is working through a queue is not slow.
    pub fn overdue_at(&self) -> Moment {
        let patience = (self.round_trip * 4).clamp(PATIENCE.0, PATIENCE.1);
        self.sent.front().map_or(Moment::NEVER, |sent| sent.at.max(self.pulse.heard) + patience)
    }

    pub fn audit(&self) {
        let all = || self.sent.iter().flat_map(|sent| &sent.tokens).chain(&self.open);
        let bytes: usize = all().map(|&(_, length)| length as usize).sum();
        let kept = (self.outstanding, self.owed);
        assert_eq!(kept, (all().count(), bytes), "what a memory server owes");
        assert!(self.dial.open().is_some() || !self.ready, "a server that is ready has a link");
    }

    /// Forgets the connection, and returns the tokens that it leaves unanswered, in order.
    pub fn abandon(&mut self, now: Moment) -> impl Iterator<Item = T> {
        // Otherwise one that is so late that it keeps being taken for dead would never be timed.
        if let Some(oldest) = self.sent.front().filter(|sent| sent.at < now) {
            self.timing.note(oldest.at, now);
        }
        (self.ready, self.slow, self.outstanding, self.open_reply) = (false, false, 0, 0);
        (self.abandoned_from, self.open_changes_from) = (self.changing_from(), None);
        (self.owed, self.window, self.least_round_trip, self.hurried) = Default::default();
        self.out.clear();
        let sent = self.sent.drain(..).flat_map(|sent| sent.tokens);
        sent.chain(self.open.drain(..)).map(|(token, _)| token)
    }
}
