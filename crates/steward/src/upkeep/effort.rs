//! Spreads the work of a pass over the time that the free space leaves for it.
//!
//! Work is counted in bytes of the node's [budget](hotshard_context::background), most often as a multiple of its gentle rate.
//! On full links it goes slower, since the log's window also bounds the relocations under way.

use std::time::Duration;

use hotshard_channel::pace::Pace;
use hotshard_context::Context;
use hotshard_context::background::{Class, GENTLE};
use hotshard_format::time::Moment;

use crate::log::Log;
use crate::shard::ShardState;
use crate::shard::index::PAGE_BYTES;
use crate::shard::load::bulk_rate;
use crate::upkeep::under_way::UnderWay;

/// What a page in memory counts for, and a record beside its bytes. The gentle rate is 20,000 pages, or 50,000 tiny records.
const PAGE: u64 = GENTLE / 20_000;
const RECORD: u64 = GENTLE / 50_000;
/// The end of a pass takes some round trips. They are taken off its time, up to this share of it. With more, a
/// distant pool would get each pass as one burst, which clients' writes wait behind.
const MOST_LAG: f64 = 1.0 / 3.0;
/// No pass is overdue before this long, or before so many times those round trips.
const OVERDUE: (Duration, u32) = (Duration::from_millis(200), 2);
/// The least multiples at any time, while replicas are missing and while puts wait.
const SLOWEST: f64 = 0.25;
const REPAIRING: f64 = 1.0;
const SHORTAGE: f64 = 16.0;
/// For how long after callers were held back it borrows nothing. That spans many of their bursts.
const GIVE_WAY: Duration = Duration::from_millis(250);
/// How many of the log's windows may be under way: at any time, and for what the free space calls for. A relocation takes
/// three round trips and goes ahead of clients' writes, so it has a third of this many shares of a full link.
const WINDOWS: [usize; 2] = [1, 4];
/// The multiple that always counts as needed, so that a pass goes on past relocations that are stuck.
const CRAWL: f64 = 1.0 / 64.0;
/// This is more than the thread can do, and only bounds the work of one pool round.
const MOST: f64 = 64.0;
/// The work that may be under way: 30,000 usual records, or 32 MiB. It bounds memory, and is enough
/// for the round trips of a distant or overloaded pool.
const WINDOW: u64 = GENTLE;
/// A node that is otherwise idle waits this long, so that its frames are worth sending.
const GATHER: Duration = Duration::from_micros(500);

/// After a walk of the whole index, the next waits up to so many times as long for more victims.
const REST: (u32, Duration) = (4, Duration::from_secs(2));

/// When the rest ends after such a walk, which `began` then.
pub fn rested(ctx: &Context, began: Moment) -> Moment {
    let most = (ctx.map.globals.cleaning.longest_pass() / 2).min(REST.1);
    ctx.now + ((ctx.now - began) * REST.0).min(most)
}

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
    fn one(fetched: bool) -> Self {
        Self { here: u64::from(!fetched), away: u64::from(fetched) }
    }

    /// Adds the last so many pages of a shard.
    pub fn add(&mut self, shard: &ShardState, pages: u32) {
        let away = pages.min(shard.index.absent_pages());
        self.here += u64::from(pages - away);
        self.away += u64::from(away);
    }

    /// A walk that fetches pages is a load of the table, so its gentle pace is that of loads.
    fn work(self, ctx: &Context) -> u64 {
        let fetch = PAGE_BYTES * GENTLE / bulk_rate(ctx).max(1);
        self.here * PAGE + self.away * fetch.max(PAGE)
    }
}

/// The pace of a walk that goes on beside the passes. It gets half of the time of the longest.
#[derive(Default)]
pub struct Lap {
    pages: Pages,
    pace: Pace,
}

impl Lap {
    pub fn new(pages: Pages) -> Self {
        Self { pages, ..Self::default() }
    }

    /// Whether it is time for another page. If not, it asks for a poll.
    pub fn is_due(&self, ctx: &mut Context) -> bool {
        is_due(ctx, self.pace.free_at())
    }

    pub fn page(&mut self, ctx: &Context, fetched: bool) {
        let time = ctx.map.globals.cleaning.longest_pass() / 2;
        let least = if ctx.map.globals.space.has_room() { 1.0 } else { SHORTAGE };
        let multiple = self.pages.work(ctx) as f64 / time.as_secs_f64() / GENTLE as f64;
        let rate = (multiple.clamp(least, MOST) * GENTLE as f64) as u64;
        self.pace.spend(ctx.background.since(), Pages::one(fetched).work(ctx), rate);
    }
}

fn is_due(ctx: &mut Context, due: Moment) -> bool {
    if due > ctx.now {
        ctx.wake_at(due.max(ctx.now + GATHER));
    }
    due <= ctx.now
}

#[derive(Default)]
pub struct Effort {
    /// The bytes a second that the free space calls for, and their pace.
    needed: (u64, Pace),
    pub under_way: UnderWay,
    /// What is left of the window.
    room: u64,
    /// In this pass: the pages, the work that they were, and the same for the records.
    pages: u64,
    walking: u64,
    records: u64,
    moving: u64,
    /// The work that all its records will be, by the inventory.
    expected: u64,
    pub aim: Aim,
    /// When it began, and the time that it has.
    began: Moment,
    given: Duration,
}

impl Effort {
    /// Begins a pass that is expected to move this many records and bytes.
    pub fn begin(&mut self, ctx: &Context, left: (u64, u64), aim: Aim) {
        (self.aim, self.began) = (aim, ctx.now);
        (self.pages, self.walking, self.records, self.moving) = (0, 0, 0, 0);
        self.expect(left);
    }

    /// Takes in how many records and bytes are left to move.
    pub fn expect(&mut self, (records, bytes): (u64, u64)) {
        self.expected = self.moving + records * RECORD + bytes;
    }

    /// Sets the speed, from the pages that are left to walk and the relocations under way.
    ///
    /// Only the end of a walk shows what is to be moved, so a walk gets at most half of the time.
    pub fn review(&mut self, ctx: &mut Context, pages: Pages, under_way: u64) {
        let walk = pages.work(ctx) + self.walking;
        let expected = self.expected.max(if pages.work(ctx) > 0 { walk } else { 0 });
        let left = pages.work(ctx) + expected.saturating_sub(self.moving);
        let (all, lag) = (walk + expected, self.under_way.lag());
        // One that has fallen behind catches up, at no more than four times the pace.
        let within = |time: Duration| {
            let time = time - lag.min(time.mul_f64(MOST_LAG));
            let rest = time.saturating_sub(ctx.now - self.began).max(time / 4);
            (all as f64 / time.as_secs_f64()).max(left as f64 / rest.as_secs_f64()) / GENTLE as f64
        };
        let cleaning = ctx.map.globals.cleaning;
        let walks = self.pages + pages.here + pages.away > 0;
        self.given = if walks { cleaning.longest_pass() } else { cleaning.usual_pass() };
        let needed = if self.aim == Aim::Survey { 0.0 } else { within(cleaning.longest_pass()) };
        let multiple = match (self.aim, ctx.map.globals.space.has_room()) {
            (Aim::Survey, true) => 1.0,
            (Aim::Space, true) => within(self.given).max(if walks { 1.0 } else { SLOWEST }),
            (Aim::Repair, true) => within(self.given).max(REPAIRING),
            (Aim::Forfeit, _) | (_, false) => within(self.given).max(SHORTAGE),
        };
        let rate = |multiple: f64| (multiple.clamp(CRAWL, MOST) * GENTLE as f64) as u64;
        let borrows = self.aim == Aim::Repair && ctx.now - ctx.pacing.callers_held > GIVE_WAY;
        ctx.background.assure(Class::Cleaning, rate(multiple), borrows);
        let is_awaited = self.aim == Aim::Forfeit || !ctx.map.globals.space.has_room();
        self.needed.0 = rate(if is_awaited { multiple } else { needed });
        self.room = WINDOW.saturating_sub(under_way * (self.moving / self.records.max(1)));
    }

    /// Whether the pass has had its time, and so long that ending it costs little beside that.
    /// The next may have to walk again, so relocations get at least as long as it took until the last page was `walked`.
    pub fn is_overdue(&self, walked: Moment, now: Moment) -> bool {
        let (lag, walked) = (self.under_way.lag(), walked.max(self.began));
        now - self.began > self.given + lag
            && now - walked > (walked - self.began).max(OVERDUE.0).max(lag * OVERDUE.1)
    }

    /// Whether it is time for more work. If not, it asks for a poll.
    pub fn is_due(&self, ctx: &mut Context) -> bool {
        let due = ctx.background.free_at(Class::Cleaning);
        is_due(ctx, due)
    }

    /// Whether another relocation may be under way. If not, the next review may make room.
    pub fn has_room(&self, log: &Log, now: Moment) -> bool {
        let windows = WINDOWS[usize::from(self.needed.1.free_at() <= now)];
        self.room > 0 && self.under_way.bytes < windows * log.window()
    }

    pub fn page(&mut self, ctx: &mut Context, fetched: bool) {
        let work = Pages::one(fetched).work(ctx);
        (self.pages, self.walking) = (self.pages + 1, self.walking + work);
        ctx.background.spend(Class::Cleaning, work, ctx.now);
    }

    pub fn records(&mut self, ctx: &mut Context, count: usize, bytes: u32) {
        let now = ctx.now;
        let work = RECORD * count as u64 + u64::from(bytes);
        if self.needed.1.free_at() <= now {
            self.needed.1.spend(ctx.background.since(), work, self.needed.0);
        }
        self.under_way.begin(count, bytes, now);
        (self.records, self.moving) = (self.records + count as u64, self.moving + work);
        self.room = self.room.saturating_sub(work);
        ctx.background.spend(Class::Cleaning, work, ctx.now);
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::{Config, Tuning};

    use super::*;

    /// How many bytes of index a pass with ample free space walks in its first second.
    fn walked(bulk_bytes_per_second: Option<u64>, fetched: bool) -> u64 {
        let tuning = Tuning { bulk_bytes_per_second, ..Tuning::default() };
        let mut ctx = Context::new(Config { tuning, ..Config::for_tests() });
        let mut effort = Effort::default();
        ctx.background.follow(ctx.now, ctx.pacing.last_pool_round, ctx.counters.busy_micros);
        effort.review(&mut ctx, Pages { here: 50_000, away: 50_000 }, 0);
        ctx.now = Moment(0) + Duration::from_secs(1);
        while effort.is_due(&mut ctx) {
            effort.page(&mut ctx, fetched);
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
            (ctx.pacing.last_pool_round, ctx.now) = (ctx.now, Moment(millis * 1_000_000));
            ctx.background.follow(ctx.now, ctx.pacing.last_pool_round, ctx.counters.busy_micros);
            effort.review(&mut ctx, Pages::default(), 0);
            while effort.is_due(&mut ctx) {
                effort.records(&mut ctx, 1, 400);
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
            (ctx.pacing.last_pool_round, ctx.now) = (ctx.now, Moment(millis * 1_000_000));
            ctx.background.follow(ctx.now, ctx.pacing.last_pool_round, ctx.counters.busy_micros);
            effort.review(&mut ctx, Pages::default(), 0);
            while effort.records < 10_000 && effort.is_due(&mut ctx) {
                effort.records(&mut ctx, 1, 400);
            }
            moved.push(effort.records);
        }
        assert!(moved.windows(11).all(|it| (85..=115).contains(&(it[10] - it[0]))));
    }

    #[test]
    fn a_pass_whose_walk_was_slow_has_as_long_again_to_relocate() {
        let (mut ctx, mut effort) = (Context::new(Config::for_tests()), Effort::default());
        effort.begin(&ctx, (0, 0), Aim::Space);
        effort.review(&mut ctx, Pages { here: 50_000, away: 0 }, 0);
        let at = |millis| Moment(0) + Duration::from_millis(millis);
        assert_eq!([3900, 4100].map(|now| effort.is_overdue(at(2000), at(now))), [false, true]);
    }

    #[test]
    fn a_repair_gives_way_to_callers_but_never_stops() {
        let holding_over = |bearable| {
            repaired(|ctx, records| {
                if records > bearable {
                    ctx.pacing.callers_held = ctx.now + Duration::from_nanos(1);
                }
            })
        };
        assert_eq!(
            [holding_over(0), holding_over(150)].map(|it| (12..=15).contains(&it)),
            [true; 2]
        );
    }

    #[test]
    fn a_repair_gives_way_on_a_crowded_host_but_never_stops() {
        let beside = |load| repaired(|ctx, _| ctx.background.note_load(load));
        assert_eq!([beside(0.9), beside(1.0)].map(|it| (12..=15).contains(&it)), [true; 2]);
        assert_eq!(beside(0.6), beside(0.0));
    }

    #[test]
    fn a_repair_takes_only_the_time_that_requests_leave() {
        let beside =
            |micros: u64| repaired(|ctx, records| ctx.counters.busy_micros += micros + 2 * records);
        let [idle, loaded, busy] = [0, 300, 900].map(beside);
        assert!(
            idle > 60 && (20..idle / 2).contains(&loaded) && busy == 13,
            "{idle}, {loaded}, {busy}"
        );
    }

    #[test]
    fn a_gentle_walk_fetches_no_faster_than_tables_are_loaded() {
        assert_eq!(walked(Some(25_000_000), true) / 1_000_000, 25);
        assert_eq!(walked(None, true) >> 20, 200);
        assert_eq!(walked(Some(25_000_000), false), walked(None, false));
        assert_eq!(walked(Some(u64::MAX), true), walked(None, false));
    }
}
