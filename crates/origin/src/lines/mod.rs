//! The writes that wait at their origin: a *line* for each steward, so that a slow or dead one delays only its own keys.
//!
//! A line takes up a burst, a stall or a failover, and the window of a caller that waits for its results. One in which a write has
//! waited for an [`INTERVAL`] while its steward answered is an overload, and carries no more for being long. Until it is empty
//! it then sheds the writes that have waited past a target, as CoDel does.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_channel::credit::Lane;
use hotshard_context::Context;
use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_format::peer::Head;
use hotshard_format::time::Moment;
use hotshard_map::Space;
use rustc_hash::FxHashMap;

use super::write::Unsent;
use super::{Origin, Running, Work};

/// A write that has waited this long still has the time to outlast its steward's death, and learn what became of it.
const INTERVAL: Duration = Duration::from_millis(500);
/// The wait that is left to live writes in an overload. A bulk caller waits for each result, so it slows down by itself.
const LIVE_TARGET: Duration = Duration::from_millis(100);
/// Live writes that have waited this long ask for more credit.
const PRESSING: Duration = Duration::from_millis(50);
/// A steward that has answered no write for this long is stalled, and not slow.
const STALL: Duration = Duration::from_millis(100);
/// The memory that waiting writes may take, and what each takes beside its length. A caller makes large ones faster than
/// any network takes them, and has paid for their memory already.
const MOST_BYTES: usize = 128 << 20;
const MOST_WITH_LARGE: usize = 1 << 30;
const BOOKKEEPING: usize = 512;
/// So many writes wait for memory together.
const STRIDE: usize = 16;

/// What says whom a write is for.
#[derive(Clone, Copy)]
pub struct Address {
    /// `None` while the map has no shards.
    pub shard: Option<ShardId>,
    pub needs_room: bool,
}

impl Address {
    /// It is nobody while the pool is tight. Waiting here costs nothing, while a steward would have to keep trying.
    #[inline]
    pub fn steward(self, ctx: &Context) -> Incarnation {
        let shard = self.shard.filter(|_| !(self.needs_room && is_tight(ctx)));
        shard.map_or(Incarnation::default(), |shard| ctx.shard(shard).placement.steward)
    }
}

#[inline]
fn is_tight(ctx: &Context) -> bool {
    ctx.map.globals.space == Space::Tight
}

#[derive(Clone, Copy)]
pub struct Waiter {
    /// It may have ended.
    pub job: u64,
    pub since: Moment,
    pub address: Address,
    pub length: u32,
}

impl Waiter {
    fn bytes(&self) -> usize {
        self.length as usize + BOOKKEEPING
    }
}

#[derive(Default)]
struct Queue {
    waiters: VecDeque<Waiter>,
    /// What it has been since it was last empty.
    is_overloaded: bool,
    lacks_credit: bool,
}

#[derive(Default)]
pub struct Line {
    lanes: [Queue; Lane::ALL.len()],
    bytes: usize,
    stalled_at: Moment,
}

impl Line {
    /// Whether its writes may outlive by far those that were made with them.
    pub fn is_stalled(&self, now: Moment) -> bool {
        now - self.stalled_at < STALL
    }

    fn pressure(&self, now: Moment) -> u8 {
        let live = &self.lanes[Lane::Live as usize];
        match live.waiters.front().is_some_and(|it| now - it.since > PRESSING) {
            false => 0,
            true if live.is_overloaded => Head::WAITING,
            true => Head::WAITING | Head::PRESSED,
        }
    }

    /// Whether a lane's first write, which has waited since then, is refused for an overload.
    fn sheds(&mut self, lane: Lane, since: Moment, now: Moment) -> bool {
        let target = match lane {
            Lane::Live => LIVE_TARGET,
            Lane::Bulk => INTERVAL,
            Lane::Large => return false,
        };
        let (queue, waited) = (&mut self.lanes[lane as usize], now - since.max(self.stalled_at));
        queue.is_overloaded |= waited > INTERVAL;
        queue.is_overloaded && waited > target
    }
}

#[derive(Default)]
pub struct Lines {
    /// None is empty for longer than a round.
    by_steward: FxHashMap<Incarnation, Line>,
    bytes: usize,
    /// What the writes were sorted by: the last change of a shard, and whether the pool was tight.
    routed: (MapVersion, bool),
    /// Credit has come back that a write waits for.
    pub has_news: bool,
}

impl Lines {
    #[inline]
    pub fn has_any(&self, steward: Incarnation, lane: Lane) -> bool {
        self.by_steward.get(&steward).is_some_and(|it| !it.lanes[lane as usize].waiters.is_empty())
    }

    /// Adds a write, unless memory is short and this line has more than its share.
    pub fn join(&mut self, steward: Incarnation, lane: Lane, waiter: Waiter) -> Option<&Line> {
        let share = self.bytes / self.by_steward.len().max(1);
        let line = self.by_steward.entry(steward).or_default();
        let large = &line.lanes[Lane::Large as usize].waiters;
        let has_large = lane == Lane::Large || !large.is_empty();
        if self.bytes >= if has_large { MOST_WITH_LARGE } else { MOST_BYTES } && line.bytes >= share
        {
            return None;
        }
        let queue = &mut line.lanes[lane as usize];
        if queue.waiters.is_empty() {
            (queue.is_overloaded, queue.lacks_credit) = (false, false);
        }
        queue.waiters.push_back(waiter);
        (line.bytes, self.bytes) = (line.bytes + waiter.bytes(), self.bytes + waiter.bytes());
        Some(line)
    }

    /// Takes out the writes that the map has given other stewards since.
    fn misrouted(&mut self, ctx: &Context) -> Vec<u64> {
        let (routed, mut moved) = ((ctx.shards_changed, is_tight(ctx)), Vec::new());
        if std::mem::replace(&mut self.routed, routed) == routed {
            return moved;
        }
        for (&steward, Line { lanes, bytes, .. }) in &mut self.by_steward {
            for queue in lanes {
                queue.waiters.retain(|it| {
                    let stays = it.address.shard.is_some() && it.address.steward(ctx) == steward;
                    if !stays {
                        moved.push(it.job);
                        (*bytes, self.bytes) = (*bytes - it.bytes(), self.bytes - it.bytes());
                    }
                    stays
                });
            }
        }
        moved
    }

    pub fn lack_credit(&self) -> bool {
        self.by_steward.values().flat_map(|line| &line.lanes).any(|queue| queue.lacks_credit)
    }

    /// Checks its sums, and lists its jobs.
    pub fn audit(&self) -> impl Iterator<Item = u64> {
        fn waiters(line: &Line) -> impl Iterator<Item = &Waiter> {
            line.lanes.iter().flat_map(|queue| &queue.waiters)
        }
        let lines = self.by_steward.values();
        assert!(lines.clone().all(|line| line.bytes == waiters(line).map(Waiter::bytes).sum()));
        assert_eq!(self.bytes, lines.clone().map(|line| line.bytes).sum());
        lines.flat_map(waiters).map(|waiter| waiter.job)
    }
}

impl Origin {
    /// Sends what the lines have credit for, and refuses what has waited too long. Says whether any write left a line.
    pub(super) fn serve_lines(&mut self, ctx: &mut Context) -> bool {
        self.lines.has_news = false;
        let moved = self.lines.misrouted(ctx);
        self.new_writes.splice(..0, moved);
        let (mut lines, before) = (std::mem::take(&mut self.lines.by_steward), self.lines.bytes);
        lines.retain(|&steward, line| {
            let session = ctx.peers.responsive(steward, ctx.now);
            if session.is_none_or(|it| it.credit.account.has_stalled(ctx.now.before(STALL))) {
                line.stalled_at = ctx.now;
            }
            Lane::ALL.into_iter().for_each(|lane| self.serve_lane(ctx, line, lane));
            let firsts = line.lanes.each_ref().map(|queue| queue.waiters.front());
            if let Some(session) = ctx.peers.named(steward).and_then(|it| ctx.peers.session(it)) {
                let account = &mut session.credit.account;
                account.is_awaited = line.bytes > 0;
                account.is_urgent = !matches!(firsts, [None, None, _]);
                account.pressure = line.pressure(ctx.now);
            }
            line.bytes > 0
        });
        self.lines.by_steward = lines;
        self.lines.bytes < before
    }

    fn serve_lane(&mut self, ctx: &mut Context, line: &mut Line, lane: Lane) {
        for nth in 0.. {
            let Some(&first) = line.lanes[lane as usize].waiters.front() else { return };
            let is_shed = line.sheds(lane, first.since, ctx.now);
            let queue = &mut line.lanes[lane as usize];
            if nth % STRIDE == 1 {
                self.prefetch_writes(ctx, queue.waiters.iter().take(STRIDE).map(|it| it.job));
            }
            let sent = match self.jobs.get_mut(first.job) {
                _ if is_shed => Err(Unsent::TooLate),
                Some(Running { work: Work::Write(writing), deadline, .. }) => {
                    writing.send(ctx, first.job, *deadline, queue.lacks_credit)
                }
                _ => Ok(()),
            };
            match sent {
                Ok(()) => {}
                Err(Unsent::TooLate) => self.refuse_write(ctx, first.job),
                Err(Unsent::NoCredit) => return queue.lacks_credit = true,
                Err(Unsent::OutOfReach) => return,
            }
            queue.waiters.pop_front();
            line.bytes -= first.bytes();
            self.lines.bytes -= first.bytes();
        }
    }
}

#[cfg(test)]
mod tests;
