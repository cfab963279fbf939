//! One budget of bytes for the node's background work, as a hierarchical token bucket.
//!
//! Each class has a rate that is *assured*, whatever the thread and the other class do. Beyond that it may borrow
//! from what the thread has to spare, which all work uses up.

use std::time::Duration;

use hotshard_channel::pace::Pace;
use hotshard_format::time::Moment;

/// Nothing is to spare once the node is this busy.
pub const BUSY: f64 = 0.6;
/// Bytes a second that cost a few hundredths of the thread.
pub const GENTLE: u64 = 32 << 20;
/// What there would be to spare, if the work itself took no time.
const IDLE: f64 = 1e9;
/// The thread's load is that of about this long. Requests come in bursts of a few milliseconds, and by a longer
/// mean each burst would carry its share of background work, and the gaps would go unused.
const LATELY: Duration = Duration::from_millis(1);
/// Frames alone fill a thread up to a load of 0.6, and the period keeps a busy one near 0.9.
const CROWDED: f64 = 0.75;
/// The weight of the last reading of a load.
const LATEST: f64 = 0.25;
/// All work counts against both rates, of which one may be far lower. That is owed for no longer than a burst of requests takes.
const LONGEST_DEBT: Duration = Duration::from_millis(4);
/// The most lost time that one pool round makes up for.
const LONGEST_GAP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Class {
    /// Copying segments to their twins.
    Repair,
    Cleaning,
}

#[derive(Clone, Copy, Default)]
struct Share {
    assured: u64,
    borrows: bool,
    pace: Pace,
}

#[derive(Default)]
pub struct Budget {
    shares: [Share; 2],
    spare: Pace,
    /// The share of the time in which the thread has lately been busy, and its busy microseconds in all.
    busy: (f64, u64),
    /// The [load](hotshard_wire::region::LOAD) on this node or a memory server, which counts waits for a core too.
    load: f64,
    /// When the last pool round began, and how long the one before took.
    round: (Moment, Duration),
    /// The time that this one makes up for.
    since: Moment,
}

impl Budget {
    /// Begins a pool round. Unused time counts from `last_round`.
    pub fn follow(&mut self, now: Moment, last_round: Moment, busy_micros: u64) {
        let (began, before) = self.round;
        if now == began {
            return;
        }
        self.round = (now, now - began);
        // One long pool round is a hiccup, but a node whose pool rounds are all long must keep its pace.
        let lost = self.round.1.min(before).min(LONGEST_GAP).as_nanos() as u64;
        self.since = last_round.min(Moment(now.0 - lost));
        let busy = LATELY.mul_f64(self.busy.0) + Duration::from_micros(busy_micros - self.busy.1);
        self.busy = (busy.div_duration_f64(LATELY + self.round.1), busy_micros);
    }

    pub fn note_load(&mut self, load: f64) {
        self.load += (load - self.load) * LATEST;
    }

    pub fn since(&self) -> Moment {
        self.since
    }

    /// Gives a class so many bytes a second.
    pub fn assure(&mut self, class: Class, bytes_per_second: u64, borrows: bool) {
        // Copying ends the risk of a loss, so only cleaning gives way on a crowded host.
        let borrows = borrows && (matches!(class, Class::Repair) || self.load < CROWDED);
        let share = &mut self.shares[class as usize];
        (share.assured, share.borrows) = (bytes_per_second, borrows);
    }

    /// When the class may do more.
    pub fn free_at(&self, class: Class) -> Moment {
        let Share { pace, borrows, .. } = self.shares[class as usize];
        pace.free_at().min(if borrows { self.spare.free_at() } else { Moment::NEVER })
    }

    pub fn spend(&mut self, class: Class, bytes: u64, now: Moment) {
        let share = &mut self.shares[class as usize];
        if share.pace.free_at() <= now + LONGEST_DEBT {
            share.pace.spend(self.since, bytes, share.assured);
        }
        // Latency rises ever faster with a thread's load, so the rate falls faster than in proportion.
        let spare = IDLE * (1.0 - self.busy.0 / BUSY).max(0.0).powi(2);
        if self.spare.free_at() <= now + LONGEST_DEBT {
            self.spare.spend(self.since, bytes, GENTLE.max(spare as u64));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: u64 = 64 << 10;

    /// The MB that repair and cleaning do in a second, within bursts of requests and between them. Each 20 ms begin
    /// with a burst of so many. Cleaning is assured some MB, and asks first.
    fn done(burst_millis: u64, cleaning: u64) -> [[u64; 2]; 2] {
        let (mut budget, mut busy, mut done) = (Budget::default(), 0, [[0; 2]; 2]);
        budget.assure(Class::Repair, GENTLE, true);
        budget.assure(Class::Cleaning, cleaning * 1_000_000, false);
        for turn in 1..=4000 {
            let (last, now) = (Moment((turn - 1) * 250_000), Moment(turn * 250_000));
            let is_burst = turn % 80 < 4 * burst_millis;
            busy += if is_burst { 250 } else { 0 };
            budget.follow(now, last, busy);
            for class in [Class::Cleaning, Class::Repair] {
                while budget.free_at(class) <= now {
                    budget.spend(class, PIECE, now);
                    done[class as usize][usize::from(!is_burst)] += PIECE;
                }
            }
        }
        done.map(|class| class.map(|bytes| bytes / 1_000_000))
    }

    #[test]
    fn copying_keeps_out_of_bursts_of_requests_and_uses_the_gaps() {
        let [[in_bursts, in_gaps], _] = done(5, 0);
        assert!(in_bursts < 20 && in_gaps > 390, "{in_bursts} and {in_gaps} MB");
    }

    #[test]
    fn each_class_has_its_share_however_busy_the_thread_and_the_other_are() {
        let [[repair, _], [cleaning, _]] = done(20, 2000);
        assert!(
            (33..=36).contains(&repair) && (1990..=2010).contains(&cleaning),
            "{repair}, {cleaning}"
        );
    }

    #[test]
    fn what_one_class_is_assured_the_other_cannot_borrow() {
        let [[_, repair], [_, cleaning]] = done(0, 600);
        assert!((950..=1050).contains(&(repair + cleaning)), "{repair}, {cleaning}");
    }
}
