//! Credit: the bytes of writes that an origin may have unanswered at a steward.
//!
//! Nothing can overtake bytes that are in a socket, and nobody can take them back. So a write waits at its origin until
//! the steward has room for it, and so does the path there. Each head of the origin's says what it is [owed](Account), and each
//! of the steward's what it [grants](Grant). They state totals, so a head that is lost, repeated or relayed does no harm.

use std::time::Duration;

use hotshard_format::peer::Head;
use hotshard_format::time::Moment;

use crate::control::{Aim, Control, MEMORY, Sample, part};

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
/// A bulk origin [answers](Shares::blame) for at most so many times the steward's delay, and for at least one part in so many.
const MOST_BLAME: f64 = 4.0;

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
    /// What the origin was owed at its last head, if only bulk writes wanted credit then.
    bulk_owed: Option<usize>,
}

impl Grant {
    /// What the origin has had answered in about the last [`MEMORY`].
    fn completed(&self) -> usize {
        self.control.carried()
    }
}

/// What a steward's origins have of it on average.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shares {
    /// The mean of what they have [completed](Grant::completed), and the same among the bulk ones.
    completed: usize,
    bulk_completed: usize,
    /// The mean of what the bulk ones are owed. It is weighted by itself, so that those which can use little count for little.
    bulk_owed: f64,
}

impl Shares {
    pub fn of<'a>(grants: impl Iterator<Item = &'a Grant>) -> Self {
        let (mut all, mut bulk, mut squares, mut sum) = ((0, 0), (0, 0), 0.0, 0.0);
        for grant in grants {
            all = (all.0 + grant.completed(), all.1 + 1);
            if let Some(owed) = grant.bulk_owed.map(|it| it as f64) {
                bulk = (bulk.0 + grant.completed(), bulk.1 + 1);
                (squares, sum) = (squares + owed * owed, sum + owed);
            }
        }
        let [completed, bulk_completed] = [all, bulk].map(|(sum, count)| sum / count.max(1));
        Self { completed, bulk_completed, bulk_owed: squares / f64::max(sum, 1.0) }
    }

    /// How much of the steward's `delay` a bulk origin answers for. One that is `owed` less than the others so grows
    /// while they are cut, until all have the same or something else holds it back.
    #[inline]
    fn blame(self, delay: Duration, owed: usize) -> Duration {
        let part = (owed as f64 + 1.0) / (self.bulk_owed + 1.0);
        delay.mul_f64(part.clamp(1.0 / MOST_BLAME, MOST_BLAME))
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
    pub shares: Shares,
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
        Conditions { now, round_trip, delay, lag, shares, has_live }: Conditions,
    ) {
        self.account.granted = head.credit.get() as usize;
        let grant = &mut self.grant;
        // A relayed frame may have been overtaken.
        let completed = (head.answered.get().wrapping_sub(grant.answered) as i32).max(0) as usize;
        grant.answered = grant.answered.wrapping_add(completed as u32);
        let (is_bulk, is_pressed) = (head.has(Head::BULK), head.has(Head::PRESSED));
        let in_flight = head.owed.get() as usize;
        // The shares count it from its next head on.
        let shared = std::mem::replace(&mut grant.bulk_owed, is_bulk.then_some(in_flight));
        let shared = shared.filter(|_| is_bulk);
        let sample = Sample {
            in_flight,
            completed,
            began: Moment(head.echo.get()),
            round_trip,
            delay: shared.map_or(delay, |owed| shares.blame(delay, owed)),
        };
        if head.has(Head::WAITING) {
            grant.patient_until = now + PATIENT_FOR;
        }
        let target = match (is_bulk, is_pressed) {
            (_, true) => PRESSED_TARGET,
            (true, _) if has_live => BULK_TARGET,
            _ => LIVE_TARGET,
        } + 2 * lag;
        let even = part(shares.completed, target, MEMORY);
        // Pressed writes cannot wait for credit to double once in the time of a write.
        let more = if is_pressed { in_flight } else { 0 };
        let is_greedy = is_bulk || is_pressed;
        let is_patient = now < grant.patient_until || !has_live;
        let (burst, share) = (BURST + even, even.max(more));
        let aim = Aim { target, burst, least: 0, share, is_greedy, is_patient };
        grant.control.follow(sample, aim, now);
        // A loader with all its writes under way does not fill its credit, so the control would cut only the others.
        if shared.is_some() && delay > BULK_TARGET {
            grant.control.limit(BURST + shares.bulk_owed as usize);
        }
        let share = shares.completed.max(shared.map_or(0, |_| shares.bulk_completed));
        grant.most = BURST + grant.completed().max(share) + (2 * more).min(MOST_AHEAD);
    }
}
