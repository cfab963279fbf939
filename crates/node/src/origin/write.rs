//! A write on its way to its steward.
//!
//! A write that ends at its deadline with no reply must be final by then. So it carries that deadline, and its
//! steward finds it [overdue](crate::clocks::cutoff) early enough.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::packed::PackedWrite;
use hotshard_format::time::{ASK_EVERY, FINAL_AFTER, LONG_LAG, Moment, REQUEST_LIMIT};
use hotshard_format::write::{Error, Outcome};
use hotshard_map::{Settings, Space};
use hotshard_wire::prefetch::{prefetch, prefetch_start};

use super::{Class, Origin, Running, Work, failed, split};
use crate::context::Context;
use crate::{Deadline, Done, Job, Ticket};

/// A write with less time left would be overdue at any steward.
const LEAST_LEFT: Duration = FINAL_AFTER.saturating_sub(LONG_LAG).saturating_add(ASK_EVERY);
/// So many writes wait for memory together.
const STRIDE: usize = 32;

pub struct Writing {
    pub write: PackedWrite,
    /// The steward that has the request. While there is one, the write may have been applied.
    pub steward: Option<Incarnation>,
    /// See [`Deadline::in_doubt`](crate::Deadline::in_doubt).
    pub in_doubt: Moment,
    /// It is sent although the pool is tight, since only its steward can tell whether it is a repeat.
    pub skips_line: bool,
}

impl Writing {
    #[inline]
    pub fn fingerprint(&self, settings: &Settings) -> Fingerprint {
        Fingerprint::of(self.write.key(), settings.seed, settings.shards)
    }

    /// Returns false if the steward is out of reach. If the steward is swamped, or it is too late to
    /// try again, the write would end as unknown, so that is an error at once. But large
    /// writes swamp a steward by themselves, and wait for each other.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        deadline: Moment,
    ) -> Result<bool, Error> {
        let frozen = ctx.missed.frozen_since(self.in_doubt.before(REQUEST_LIMIT));
        let left = (deadline - ctx.now).saturating_sub(frozen);
        // In saturation, even a refusal can take most of a second to come back.
        if left < LEAST_LEFT || left < FINAL_AFTER && ctx.is_saturated() {
            return Err(Error::TryAgain);
        }
        if ctx.map.shards.is_empty() {
            return Ok(false);
        }
        let steward = ctx.shard(self.fingerprint(&ctx.map.settings).shard()).placement.steward;
        let Some(session) = ctx.peers.responsive(steward, ctx.now) else { return Ok(false) };
        // Faults come together, so for a while after an eviction a write needs the time for another.
        if !ctx.map.recoveries.is_empty() && left < FINAL_AFTER {
            return Err(Error::TryAgain);
        }
        if session.is_swamped(ctx.now) {
            return if self.write.length() >= Job::LARGE_WRITE {
                Ok(false)
            } else {
                Err(Error::TryAgain)
            };
        }
        // The steward's frames would give a fresh stamp to a write from before a freeze that is not found yet.
        if !ctx.missed.check_until(session.leases.outran_at, ctx.now) {
            return Ok(false);
        }
        let deadline = ctx.missed.shown_deadline(deadline).min(ctx.now + ctx.missed.total() + left);
        session.send_write(&self.write, request, deadline);
        self.steward = Some(steward);
        Ok(true)
    }
}

impl Origin {
    /// Accepts a write, or ends it at once if `open` is false or the node is overloaded.
    #[inline]
    pub fn submit_write(
        &mut self,
        ctx: &mut Context,
        ticket: Ticket,
        mut write: PackedWrite,
        Deadline { at, in_doubt }: Deadline,
        open: bool,
    ) {
        let [deadline, in_doubt] = [at, in_doubt.max(at)].map(|it| it.min(ctx.now + REQUEST_LIMIT));
        ctx.counters.writes += 1;
        // Deletes must not wait with the puts for the space that they would free.
        write.patience *= u16::from(write.stores || ctx.map.globals.space != Space::Tight);
        let weight = 4 + write.length() / 512;
        let skips_line = write.may_repeat && ctx.map.globals.space == Space::Tight;
        let work = Work::Write(Writing { write, steward: None, in_doubt, skips_line });
        let open = open
            && (work.class() != Class::Stores
                || self.shedding.takes_write(self.admissions[Class::Stores].weight()));
        self.admit(ctx, ticket, (weight, work), deadline, open);
    }

    /// Starts to load what the next stride of a line needs for its writes to be sent, and returns its length.
    pub(super) fn prefetch_writes(&self, ctx: &Context, class: Class) -> usize {
        let stride = self.admissions[class].line().take(STRIDE);
        stride.clone().for_each(|id| self.jobs.prefetch(id));
        let writes = stride.filter_map(|id| match self.jobs.get(id) {
            Some(Running { work: Work::Write(writing), .. }) => Some(writing),
            _ => None,
        });
        writes.clone().for_each(|writing| prefetch_start(writing.write.as_bytes()));
        for writing in writes.filter(|_| !ctx.map.shards.is_empty()) {
            prefetch(&ctx.shard(writing.fingerprint(&ctx.map.settings).shard()).placement.steward);
        }
        STRIDE
    }

    pub fn starts_writes_promptly(&self, now: Moment) -> bool {
        let writes = [&self.admissions[Class::Stores], &self.admissions[Class::Bulk]];
        writes.iter().all(|it| !it.has_queue() || it.is_busy_and_prompt(now))
    }

    /// Ends a request with its steward's result.
    #[inline]
    pub fn written(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        result: Result<Outcome, Error>,
    ) {
        let id = split(request).0;
        let work = self.jobs.get(id).map(|running| &running.work);
        match (work, result) {
            (Some(Work::Lookups(_)), result) => self.inspected(request, result),
            (Some(Work::Scan(_)), Ok(outcome)) => self.doubt_settled(ctx, request, outcome),
            (_, Ok(outcome)) => self.finish(id, |_| Done::Write(Ok(outcome))),
            (_, Err(error)) => self.finish(id, |work| failed(ctx, work, error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::peer::Message;
    use hotshard_format::write::{Write, WriteId};

    use super::*;
    use crate::channel::pool::Pool;
    use crate::origin::request_of;
    use crate::origin::stalled::tests::with_dead_steward;

    #[test]
    fn a_saturated_node_sends_no_write_that_has_under_a_second_left() {
        for (lag, left, is_refused) in [(1, 900, false), (20, 900, true), (20, 1100, false)] {
            let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
            (ctx.pool, ctx.lag) = (Pool::answering(8, 15), Duration::from_millis(lag));
            let job = Job::Write { key: b"key".into(), write: Write::Increment(1) };
            origin.submit(ctx, Ticket(0), job, ctx.now + Duration::from_millis(left), true);
            origin.start_round(ctx, false);
            assert_eq!(origin.is_idle(), is_refused);
        }
    }

    /// A repeat needs no room, but only its steward can tell that it is one.
    #[test]
    fn a_spend_that_may_be_a_repeat_starts_however_little_room_there_is() {
        for space in [Space::Crowded, Space::Full, Space::Tight] {
            let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
            ctx.map.globals.space = space;
            let write = Write::SpendOnce { amount: 1, id: WriteId::new("id").unwrap() };
            let job = Job::Write { key: b"key".into(), write };
            origin.submit(ctx, Ticket(0), job, Moment::NEVER, true);
            assert!(origin.start_round(ctx, false), "it waits with the puts in a {space:?} pool");
        }
    }

    #[test]
    fn only_a_write_that_was_shed_shows_overload() {
        for (within, waited, is_shed) in [
            (900, 40, false),
            (900, 186, false),
            (2000, 40, false),
            (900, 40, true),
            (2000, 186, true),
        ] {
            let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
            let job = Job::Write { key: b"key".into(), write: Write::Increment(1) };
            origin.submit(ctx, Ticket(0), job, ctx.now + Duration::from_millis(within), true);
            let (id, running) = origin.jobs.iter_mut().next().unwrap();
            let Work::Write(writing) = &mut running.work else { unreachable!() };
            writing.steward = Some(Incarnation(1));
            ctx.now = ctx.now + Duration::from_millis(waited);
            let request = request_of(id, 0);
            let overdue = Message::Failed(request, Error::TryAgain);
            origin.replied(ctx, request, if is_shed { Message::Shed(request) } else { overdue });
            assert!(matches!(origin.done[..], [(_, Done::Write(Err(Error::TryAgain)))]));
            assert_eq!(origin.overload.is_on(ctx.now), is_shed);
        }
    }
}
