//! Credit: the bytes of writes that an origin may have unanswered at a steward.
//!
//! Nothing can overtake bytes that are in a socket, and nobody can take them back. So a write waits at its origin until
//! the steward has room for it, and so does the path there. Each head of the origin's says what it is [owed](Account), and each
//! of the steward's what it [grants](Grant). They state totals, so a head that is lost, repeated or relayed does no harm.

use std::time::Duration;

use hotshard_format::peer::Head;
use hotshard_format::time::Moment;

use crate::channel::control::{Aim, Control, MEMORY, Sample, part};

/// The queue at which credit stops growing. Bulk writes give way sooner, so they leave a full link to other origins' live
/// ones. Both are within what a switch buffers, and over the rests that a paced node takes from its sockets.
const LIVE_TARGET: Duration = Duration::from_millis(20);
const BULK_TARGET: Duration = Duration::from_millis(10);
/// Before writes are refused, a longer queue is tried: it may be only a crowded host's delay, and the demand a new one.
const PRESSED_TARGET: Duration = Duration::from_millis(80);
/// For this long after live writes [have waited](Head::WAITING), their credit and their steward's log are patient.
pub const PATIENT_FOR: Duration = Duration::from_secs(1);
/// A lane may send while less than this is owed in it, so a write of any size gets through.
const LEAST: usize = 1 << 10;
/// What an idle origin may send at once, beside its share of what the steward has lately completed in the target's time.
const BURST: usize = 4 << 10;
/// The credit that pressed writes may have beyond what has lately been completed.
const MOST_AHEAD: usize = 128 << 10;

/// The kinds of writes, in the order in which they get an origin's credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Live,
    /// Live writes that would keep the others waiting for their length.
    Large,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Live, Self::Large, Self::Bulk];
}

/// An origin's side.
#[derive(Debug, Default)]
pub struct Account {
    granted: usize,
    owed: [usize; Lane::ALL.len()],
    /// All bytes that were ever answered, modulo 2^32, and when the last were, or the first went out that are owed.
    answered: u32,
    progressed: Moment,
    /// About the longest for which the steward had any of the last few writes that it answered.
    pub took: Duration,
    /// Whether any write waits in its line, and whether any but bulk ones do.
    pub is_awaited: bool,
    pub is_urgent: bool,
    /// [`Head::WAITING`] and [`Head::PRESSED`], if they are to be shown.
    pub pressure: u8,
}

impl Account {
    /// Whether a write may go. It does not wait for those of later lanes.
    #[inline]
    pub fn has_room(&self, lane: Lane) -> bool {
        let owed = &self.owed[..=lane as usize];
        owed[lane as usize] < LEAST || owed.iter().sum::<usize>() < self.granted
    }

    #[inline]
    pub fn spend(&mut self, lane: Lane, bytes: usize, now: Moment) {
        if self.owed() == 0 {
            self.progressed = now;
        }
        self.owed[lane as usize] += bytes;
    }

    #[inline]
    pub fn repay(&mut self, lane: Lane, bytes: usize, now: Moment) {
        self.owed[lane as usize] -= bytes;
        (self.answered, self.progressed) = (self.answered.wrapping_add(bytes as u32), now);
    }

    #[inline]
    pub fn time(&mut self, took: Duration) {
        self.took = took.max(self.took - self.took / 8);
    }

    /// Whether it has been owed replies since then, and has had none.
    pub fn has_stalled(&self, since: Moment) -> bool {
        self.owed() > 0 && self.progressed < since
    }

    #[inline]
    pub fn owed(&self) -> usize {
        self.owed.iter().sum()
    }
}

/// A steward's side.
#[derive(Debug, Default)]
pub struct Grant {
    control: Control,
    answered: u32,
    patient_until: Moment,
    /// More than that would be overdue before its turn, even if it stood in no queue that is timed.
    most: usize,
}

impl Grant {
    /// What the origin has had answered in about the last [`MEMORY`].
    pub fn completed(&self) -> usize {
        self.control.carried()
    }
}

/// What a steward knows as a head comes.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// On the clock that peers are shown.
    pub now: Moment,
    pub round_trip: Duration,
    /// For how long writes wait in its own queues.
    pub delay: Duration,
    /// How late its turns are. That delays every frame, whatever the credit.
    pub lag: Duration,
    /// The mean of what its origins have [completed](Grant::completed).
    pub share: usize,
    /// Whether there are live requests that bulk writes must yield to.
    pub has_live: bool,
}

/// Both sides, for one session.
#[derive(Debug, Default)]
pub struct Credit {
    pub account: Account,
    pub grant: Grant,
}

impl Credit {
    /// Fills in its part of a head.
    #[inline]
    pub fn show(&self, mut head: Head) -> Head {
        let (account, grant) = (&self.account, &self.grant);
        let granted = grant.control.size().min(grant.most);
        [head.credit, head.owed] =
            [granted, account.owed()].map(|it| u32::try_from(it).unwrap_or(u32::MAX).into());
        head.answered = account.answered.into();
        let has_bulk = account.is_awaited || account.owed[Lane::Bulk as usize] > 0;
        head.flags |= if has_bulk && !account.is_urgent { Head::BULK } else { 0 };
        head.flags |= account.pressure;
        head
    }

    /// Takes in the peer's head: the credit that it grants, and what it needs.
    #[inline]
    pub fn hear(
        &mut self,
        head: &Head,
        Conditions { now, round_trip, delay, lag, share, has_live }: Conditions,
    ) {
        self.account.granted = head.credit.get() as usize;
        let grant = &mut self.grant;
        // A relayed frame may have been overtaken.
        let completed = (head.answered.get().wrapping_sub(grant.answered) as i32).max(0) as usize;
        grant.answered = grant.answered.wrapping_add(completed as u32);
        let sample = Sample {
            in_flight: head.owed.get() as usize,
            completed,
            began: Moment(head.echo.get()),
            round_trip,
            delay,
        };
        if head.has(Head::WAITING) {
            grant.patient_until = now + PATIENT_FOR;
        }
        let (is_bulk, is_pressed) = (head.has(Head::BULK), head.has(Head::PRESSED));
        let target = match (is_bulk, is_pressed) {
            (_, true) => PRESSED_TARGET,
            (true, _) if has_live => BULK_TARGET,
            _ => LIVE_TARGET,
        } + 2 * lag;
        let even = part(share, target, MEMORY);
        // Pressed writes cannot wait for credit to double once in the time of a write.
        let more = if is_pressed { sample.in_flight } else { 0 };
        let is_greedy = is_bulk || is_pressed;
        let is_patient = now < grant.patient_until || !has_live;
        let aim = Aim { target, burst: BURST + even, share: even.max(more), is_greedy, is_patient };
        grant.control.follow(sample, aim, now);
        grant.most = BURST + grant.completed().max(share) + (2 * more).min(MOST_AHEAD);
    }
}
