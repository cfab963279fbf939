//! Spreads the work of a pass over the time that the free space leaves for it.
//!
//! Work is counted in the nanoseconds that it takes at the *gentle* pace, which costs a few hundredths
//! of the thread. The cleaner goes some multiple of that pace. It goes slower if its [`Share`] of the
//! links is used up.

use std::time::Duration;

use hotshard_format::time::Moment;

use crate::context::Context;
use crate::pace::Pace;
use crate::steward::shard::index::PAGE_BYTES;
use crate::steward::shard::load::bulk_rate;
use crate::steward::spare::BUSY;
use crate::steward::upkeep::share::Share;

/// The gentle pace: 20,000 pages in memory, 50,000 tiny records or 32 MiB a second.
const PAGE: u64 = 50_000;
const RECORD: u64 = 20_000;
const BYTE: u64 = 30;
/// The end of a pass takes some round trips. They are taken off its time, up to this share of it.
const MOST_LAG: f64 = 2.0 / 3.0;
/// No pass is overdue before this long, or before so many times those round trips.
const OVERDUE: (Duration, u32) = (Duration::from_millis(200), 4);
/// The least multiples at any time, while replicas are missing and while puts wait.
const SLOWEST: f64 = 0.25;
const REPAIRING: f64 = 2.0;
const SHORTAGE: f64 = 16.0;
/// When repair gives way, its multiple falls by this factor in each such span. Otherwise it doubles in
/// a second.
const GIVE_WAY: (f64, Duration) = (0.8, Duration::from_millis(20));
/// The multiple that always counts as needed, so that a pass goes on past relocations that are stuck.
const CRAWL: f64 = 1.0 / 64.0;
/// This is more than the thread can do, and only bounds the work of one pool round.
const MOST: f64 = 64.0;
/// The work that may be under way: 30,000 usual records, or 32 MiB. It bounds memory, and is enough
/// for the round trips of a distant or overloaded pool.
const WINDOW: u64 = 1_000_000_000;
/// The most lost time that one pool round makes up for.
const LONGEST_GAP: Duration = Duration::from_millis(100);
/// A node that is otherwise idle waits this long, so that its frames are worth sending.
const GATHER: Duration = Duration::from_micros(500);

/// The most urgent thing that a pass is for.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aim {
    /// It has no victims, and some decision waits for its findings.
    #[default]
    Survey,
    Space,
    Repair,
    /// Lost keys cannot be restored until their slots are deleted.
    Forfeit,
}

/// Pages of the index that are in memory, and that must be fetched.
#[derive(Clone, Copy, Default)]
pub struct Pages {
    pub here: u64,
    pub away: u64,
}

impl Pages {
    /// A walk that fetches pages is a load of the table, so its gentle pace is that of loads.
    fn work(self, ctx: &Context) -> u64 {
        let fetch = PAGE_BYTES * 1_000_000_000 / bulk_rate(ctx).max(1);
        self.here * PAGE + self.away * fetch.max(PAGE)
    }
}

#[derive(Default)]
pub struct Effort {
    stored: Option<u64>,
    /// When the last pool round began, how long the one before took, and the time that this one makes up for.
    round: (Moment, Duration),
    since: Moment,
    pace: Pace,
    /// Work a second.
    speed: u64,
    /// The part of that which the free space calls for, and its pace.
    needed: (u64, Pace),
    pub share: Share,
    /// What is left of the window.
    room: u64,
    /// In this pass: the pages, the work that they were, and the same for the records.
    pages: u64,
    walking: u64,
    records: u64,
    moving: u64,
    /// The work that all its records will be, by the inventory, and their bytes.
    expected: u64,
    expected_bytes: u64,
    pub aim: Aim,
    /// When it began, and the time that it has.
    began: Moment,
    given: Duration,
    /// The multiple that repair has now. When that was set, and the node's busy time by then.
    repair_pace: f64,
    paced: (Moment, u64),
}

impl Effort {
    /// Begins a pool round. It watches what clients store.
    pub fn follow(&mut self, ctx: &Context) {
        // One long pool round is a hiccup, but a node whose pool rounds are all long must keep its pace.
        let (began, before) = self.round;
        self.round = (ctx.now, ctx.now - began);
        let lost = self.round.1.min(before).min(LONGEST_GAP).as_nanos() as u64;
        self.since = ctx.last_pool_round.min(Moment(ctx.now.0 - lost));

        let stored = ctx.counters.stored_bytes;
        let bytes = stored - self.stored.replace(stored).unwrap_or(stored);
        // Puts that wait for room store nothing, and their pace from before is the one to go by.
        if ctx.map.globals.space.has_room() {
            self.share.follow(bytes as usize, ctx.now);
        }
    }

    /// Begins a pass that is expected to move this many records and bytes.
    pub fn begin(&mut self, ctx: &Context, (records, bytes): (u64, u64), aim: Aim) {
        if self.aim != Aim::Repair {
            self.repair_pace = REPAIRING;
        }
        (self.expected, self.expected_bytes) = (records * RECORD + bytes * BYTE, bytes);
        (self.aim, self.began) = (aim, ctx.now);
        (self.pages, self.walking, self.records, self.moving) = (0, 0, 0, 0);
    }

    /// Sets the speed, from the pages that are left to walk and the relocations under way.
    ///
    /// Moved records lie in the order of the walk, so a victim's records are often in a few shards,
    /// and the pages so far say little about the rest. They are the guide only if the survey was low.
    pub fn review(&mut self, ctx: &Context, pages: Pages, under_way: u64) {
        let by_pages = self.moving / self.pages.max(1) * (pages.here + pages.away);
        let left = pages.work(ctx) + self.expected.checked_sub(self.moving).unwrap_or(by_pages);
        let (all, lag) = (pages.work(ctx) + self.walking + self.expected, self.share.lag());
        // One that has fallen behind catches up, at no more than four times the pace.
        let within = |time: Duration| {
            let time = time - lag.min(time.mul_f64(MOST_LAG));
            let rest = time.saturating_sub(ctx.now - self.began).max(time / 4);
            (all as f64 / time.as_nanos() as f64).max(left as f64 / rest.as_nanos() as f64)
        };
        let cleaning = ctx.map.globals.cleaning;
        let walks = self.pages + pages.here + pages.away > 0;
        self.given = if walks { cleaning.longest_pass() } else { cleaning.usual_pass() };
        let needed = if self.aim == Aim::Survey { 0.0 } else { within(cleaning.longest_pass()) };
        self.share.needs(needed * 1e9 / all.max(1) as f64 * self.expected_bytes as f64);
        let multiple = match (self.aim, ctx.map.globals.space.has_room()) {
            (Aim::Survey, true) => 1.0,
            (Aim::Space, true) => within(self.given).max(if walks { 1.0 } else { SLOWEST }),
            (Aim::Repair, true) => within(self.given).max(self.pace_repair(ctx)),
            (Aim::Forfeit, _) | (_, false) => within(self.given).max(SHORTAGE),
        };
        self.speed = (multiple.min(MOST) * 1e9) as u64;
        let is_awaited = self.aim == Aim::Forfeit || !ctx.map.globals.space.has_room();
        self.needed.0 =
            if is_awaited { self.speed } else { (needed.clamp(CRAWL, MOST) * 1e9) as u64 };
        self.room = WINDOW.saturating_sub(under_way * (self.moving / self.records.max(1)));
    }

    /// The least multiple while room is made for repair. A busy node gives up its haste, and one whose
    /// callers wait, or whose requests come densely, goes down to the gentle pace.
    /// Cleaning that the free space calls for never gives way.
    fn pace_repair(&mut self, ctx: &Context) -> f64 {
        let ((since, busy_before), busy) = (self.paced, ctx.counters.busy_micros);
        let passed = ctx.now - since;
        if passed >= GIVE_WAY.1 {
            let is_busy = (busy - busy_before) as f64 > BUSY * passed.as_micros() as f64;
            let lower = self.repair_pace * GIVE_WAY.0;
            let higher = self.repair_pace * passed.min(LONGEST_GAP).as_secs_f64().exp2();
            let pace = match (ctx.callers_held > since || !ctx.gathering.is_zero(), is_busy) {
                (true, _) => lower,
                (false, true) => lower.max(higher.min(REPAIRING)),
                (false, false) => higher,
            };
            self.repair_pace = pace.clamp(1.0, SHORTAGE);
            self.paced = (ctx.now, busy);
        }
        self.repair_pace
    }

    /// Whether the pass has had twice its time, and so long that ending it costs little beside that.
    pub fn is_overdue(&self, now: Moment) -> bool {
        now - self.began > (2 * self.given).max(OVERDUE.0).max(self.share.lag() * OVERDUE.1)
    }

    /// Whether it is time for more work. If not, it asks for a poll.
    pub fn is_due(&self, ctx: &mut Context) -> bool {
        let due = self.pace.free_at() <= ctx.now;
        if !due {
            ctx.wake_at(self.pace.free_at().max(ctx.now + GATHER));
        }
        due
    }

    /// Whether another relocation may be under way. If not, the next review may make room.
    pub fn has_room(&self, now: Moment) -> bool {
        self.room > 0 && self.share.has_room(self.needed.1.free_at() <= now, now)
    }

    pub fn page(&mut self, ctx: &Context, fetched: bool) {
        let work = Pages { here: u64::from(!fetched), away: u64::from(fetched) }.work(ctx);
        (self.pages, self.walking) = (self.pages + 1, self.walking + work);
        self.pace.spend(self.since, work, self.speed);
    }

    pub fn records(&mut self, count: usize, bytes: u32, now: Moment) {
        let work = RECORD * count as u64 + BYTE * u64::from(bytes);
        if self.needed.1.free_at() <= now {
            self.needed.1.spend(self.since, work, self.needed.0);
        }
        self.share.begin(count, bytes, now);
        (self.records, self.moving) = (self.records + count as u64, self.moving + work);
        self.room = self.room.saturating_sub(work);
        self.pace.spend(self.since, work, self.speed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Tuning};

    /// How many bytes of index a pass with ample free space walks in its first second.
    fn walked(bulk_bytes_per_second: Option<u64>, fetched: bool) -> u64 {
        let tuning = Tuning { bulk_bytes_per_second, ..Tuning::default() };
        let mut ctx = Context::new(Config { tuning, ..Config::for_tests() });
        let mut effort = Effort::default();
        effort.follow(&ctx);
        effort.review(&ctx, Pages { here: 50_000, away: 50_000 }, 0);
        ctx.now = Moment(0) + Duration::from_secs(1);
        while effort.is_due(&mut ctx) {
            effort.page(&ctx, fetched);
        }
        effort.pages * PAGE_BYTES
    }

    /// The MB of usual records that are moved in the fifth second of a repair. Each millisecond, `costs`
    /// is told of the records that it moved.
    fn repaired(costs: impl Fn(&mut Context, u64)) -> u64 {
        let (mut ctx, mut effort) = (Context::new(Config::for_tests()), Effort::default());
        ctx.map.globals.cleaning.lasts_millis = 60_000;
        effort.begin(&ctx, (0, 0), Aim::Repair);
        let mut moved = Vec::new();
        for millis in 0..5000 {
            let before = effort.records;
            (ctx.last_pool_round, ctx.now) = (ctx.now, Moment(millis * 1_000_000));
            effort.follow(&ctx);
            effort.review(&ctx, Pages::default(), 0);
            while effort.is_due(&mut ctx) {
                effort.records(1, 400, ctx.now);
            }
            costs(&mut ctx, effort.records - before);
            moved.push(400 * (effort.records - before));
        }
        (moved[4000..].iter().sum::<u64>() + 500_000) / 1_000_000
    }

    #[test]
    fn a_steward_spreads_its_relocations_evenly_over_the_pass() {
        let (mut ctx, mut effort) = (Context::new(Config::for_tests()), Effort::default());
        ctx.map.globals.cleaning.lasts_millis = 8000;
        effort.begin(&ctx, (10_000, 4_000_000), Aim::Space);
        let mut moved = Vec::new();
        for millis in 0..1000 {
            (ctx.last_pool_round, ctx.now) = (ctx.now, Moment(millis * 1_000_000));
            effort.follow(&ctx);
            effort.review(&ctx, Pages::default(), 0);
            while effort.records < 10_000 && effort.is_due(&mut ctx) {
                effort.records(1, 400, ctx.now);
            }
            moved.push(effort.records);
        }
        assert!(moved.windows(11).all(|it| (85..=115).contains(&(it[10] - it[0]))));
    }

    #[test]
    fn a_repair_gives_way_to_callers_but_never_stops() {
        let holding_over = |bearable| {
            repaired(|ctx, records| {
                if records > bearable {
                    ctx.callers_held = ctx.now + Duration::from_nanos(1);
                }
            })
        };
        assert!((45..=60).contains(&holding_over(150)) && (12..=13).contains(&holding_over(0)));
    }

    #[test]
    fn a_repair_takes_only_the_time_that_requests_leave() {
        let beside =
            |micros: u64| repaired(|ctx, records| ctx.counters.busy_micros += micros + 2 * records);
        assert!((95..=120).contains(&beside(0)) && beside(900) == 25);
        assert!((45..=60).contains(&beside(300)));
    }

    #[test]
    fn a_gentle_walk_fetches_no_faster_than_tables_are_loaded() {
        assert_eq!(walked(Some(25_000_000), true) / 1_000_000, 25);
        assert_eq!(walked(None, true) >> 20, 200);
        assert_eq!(walked(Some(25_000_000), false), walked(None, false));
        assert_eq!(walked(Some(u64::MAX), true), walked(None, false));
    }
}
