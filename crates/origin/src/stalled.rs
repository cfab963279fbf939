//! Keeps the jobs that wait for a silent steward from taking the room of those that need not.

use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use hotshard_channel::peers::FOREBODING;
use hotshard_channel::session::CONFIRM;
use hotshard_context::Context;
use hotshard_format::Fingerprint;
use hotshard_format::ids::Incarnation;
use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use rustc_hash::FxHashMap;

use super::{LARGE, Origin, Running, Work, failed};

/// A steward that works confirms a frame well within this time.
const SILENT: Duration = CONFIRM.saturating_add(Duration::from_millis(10));
/// The time between searches: as a rule, while large reads wait for one, and at least for each job.
const SEARCH_EVERY: Duration = Duration::from_millis(5);
const SEARCH_SOON: Duration = Duration::from_micros(500);
const SEARCH_EACH: Duration = Duration::from_nanos(250);
/// The bytes that stalled batches may hold, with what waits for them at their callers.
const MOST_BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Stalls {
    /// When the jobs were last searched, and whether a steward was silent then.
    searched: Moment,
    has_silent: bool,
}

/// Whose memory a batch keeps: that of an account, by its address, or else only its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Holder {
    Account(usize),
    Job(u64),
}

impl Origin {
    /// Sets such jobs aside. When too many are, the rest end as refused.
    pub(super) fn set_stalled_aside(&mut self, ctx: &mut Context) {
        if self.jobs.is_empty() || ctx.now < self.stalls.searched + self.search_gap() {
            return;
        }
        // In saturation some steward is always late, and searching would take the time that is lacking.
        let span = if self.is_saturated { FOREBODING } else { SILENT };
        let is_silent = |id: &Incarnation| ctx.peers.is_silent(*id, ctx.now, span);
        let members = ctx.map.members.keys().copied().filter(is_silent);
        let evicted = ctx.map.recoveries.iter().filter(|(_, row)| !row.done).map(|(id, _)| *id);
        let silent = Vec::from_iter(members.chain(evicted));
        self.stalls = Stalls { searched: ctx.now, has_silent: !silent.is_empty() };
        if silent.is_empty() {
            return;
        }
        let mut refused = Vec::new();
        for (id, Running { pass, work, .. }) in self.jobs.iter_mut() {
            if let Some(pass) = pass.as_mut().filter(|it| it.is_under_way())
                && work.waits_only_for(&silent, ctx)
            {
                let class = &mut self.admissions[work.class()];
                if class.has_room_aside() {
                    class.set_aside(pass);
                } else {
                    refused.push(id);
                }
                if let Work::Lookups(lookups) = work {
                    lookups.refund();
                }
            }
        }
        self.refuse(ctx, refused);
        self.bound_stalled_bytes(ctx, silent);
    }

    /// When a round should search, if large reads cannot go on until it has.
    pub(super) fn next_stall_search(&self) -> Moment {
        let is_awaited = self.stalls.has_silent && self.large.is_stuck();
        if is_awaited { self.stalls.searched + self.search_gap() } else { Moment::NEVER }
    }

    fn search_gap(&self) -> Duration {
        let usual = if self.large.is_stuck() { SEARCH_SOON } else { SEARCH_EVERY };
        usual.max(SEARCH_EACH * self.jobs.len() as u32)
    }

    /// The values of the batches that are set aside count against a bound of their own. Past it, those
    /// that keep the most end with the answers that they have. A short silence is no reason for that.
    fn bound_stalled_bytes(&mut self, ctx: &mut Context, mut silent: Vec<Incarnation>) {
        let (mut holders, mut batches) = (FxHashMap::default(), Vec::new());
        for (id, running) in
            self.jobs.iter().filter(|(_, it)| it.pass.is_some_and(|it| it.is_aside()))
        {
            let Work::Lookups(lookups) = &running.work else { continue };
            let (holder, bytes) = match lookups.account() {
                Some(account) => (Holder::Account(Arc::as_ptr(account).addr()), account.burden()),
                None => (Holder::Job(id), lookups.held()),
            };
            // Smaller ones are bounded by their number.
            if bytes >= LARGE as usize {
                holders.entry(holder).or_insert((bytes, id));
                batches.push((id, holder));
            }
        }
        let mut excess = holders.values().map(|it| it.0).sum::<usize>().saturating_sub(MOST_BYTES);
        let mut largest = BinaryHeap::from_iter(holders.iter().map(|(holder, it)| (*it, *holder)));
        while excess > 0
            && let Some(((bytes, _), holder)) = largest.pop()
        {
            holders.remove(&holder);
            excess = excess.saturating_sub(bytes);
        }
        silent.retain(|steward| ctx.peers.responsive(*steward, ctx.now).is_none());
        let mut refused = Vec::new();
        for (id, holder) in batches {
            if holders.contains_key(&holder) {
                self.large.set_aside(id);
            } else if self.jobs.get_mut(id).is_some_and(|it| it.work.waits_only_for(&silent, ctx)) {
                refused.push(id);
            }
        }
        self.refuse(ctx, refused);
    }

    fn refuse(&mut self, ctx: &mut Context, jobs: Vec<u64>) {
        for id in jobs {
            self.finish(id, |work| failed(ctx, work, Error::TryAgain));
        }
    }
}

impl Work {
    fn waits_only_for(&mut self, stewards: &[Incarnation], ctx: &Context) -> bool {
        let is_theirs = |of: Fingerprint| {
            let row = ctx.map.shards.get(of.shard().index());
            row.is_some_and(|row| stewards.contains(&row.placement.steward))
        };
        match self {
            Self::Lookups(lookups) => (0..lookups.len()).all(|part| {
                !lookups.is_open(part) || is_theirs(lookups.fingerprint(part, &ctx.map.settings))
            }),
            Self::Write(_) | Self::Scan(_) => false,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use hotshard_context::{Config, Done, Job, Ticket};
    use hotshard_format::slot::Slot;
    use hotshard_format::write::Write;
    use hotshard_map::{Placement, Recovery, Shard, Tables};
    use hotshard_reader::{Account, Answer, Credit, Lookups};

    use super::*;
    use crate::request_of;

    const MIB: usize = 1 << 20;

    pub fn with_dead_steward() -> Context {
        let mut ctx = Context::new(Config::for_tests());
        let placement = Placement { steward: Incarnation(1), owned: true };
        let (seat, trim, recoverer, attempt, room, tail, done) = Default::default();
        let recovery = Recovery { seat, trim, recoverer, attempt, room, tail, done };
        let (epoch, draft, retabled, handed_over, (buckets, born)) = Default::default();
        let tables = Tables::new(born, buckets, []);
        ctx.map.shards.push(Shard {
            placement,
            epoch,
            tables,
            draft,
            retabled,
            handed_over,
            start: 0,
        });
        ctx.map.settings.shards = 1;
        ctx.map.recoveries.insert(placement.steward, recovery);
        ctx
    }

    /// For a second, jobs of this weight come for a shard whose steward is dead. Returns how many were
    /// refused. None may be left waiting for a start, as a job for another shard would be too.
    fn refusals(job: fn() -> Job, in_each_millisecond: usize) -> usize {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        for _ in 0..1000 {
            ctx.now = ctx.now + Duration::from_millis(1);
            for _ in 0..in_each_millisecond {
                origin.submit(ctx, Ticket(0), job(), Moment::NEVER, true);
            }
            origin.start_round(ctx, false);
        }
        assert!(
            origin.jobs.iter().all(|(_, job)| job.pass.is_none_or(|it| it.has_started())
                || ctx.now - job.arrived < SILENT)
        );
        origin.audit();
        origin.done.len()
    }

    pub fn batch() -> Job {
        let mut lookups = Lookups::new();
        (0..100).for_each(|_| lookups.push(b"key").unwrap());
        Job::Lookups(lookups)
    }

    #[test]
    fn jobs_that_wait_for_a_dead_steward_keep_no_others_from_starting() {
        assert_eq!(refusals(batch, 4), 0);
        assert_eq!(
            refusals(|| Job::Write { key: b"key".into(), write: Write::Increment(1) }, 50),
            0
        );
    }

    #[test]
    fn past_a_bound_they_are_refused() {
        assert!((1500..2000).contains(&refusals(batch, 7)));
    }

    /// Starts a batch that gets so many values of 1 MiB, and then waits for the dead steward.
    fn stall(origin: &mut Origin, ctx: &mut Context, values: usize, mut lookups: Lookups) {
        (0..=values).for_each(|_| lookups.push(b"key").unwrap());
        origin.submit(ctx, Ticket(values as u64), Job::Lookups(lookups), Moment::NEVER, true);
        let id = origin.jobs.iter().map(|(id, _)| id).max().unwrap();
        origin.start_round(ctx, false);
        for request in (0..values).map(|part| request_of(id, part)) {
            assert!(origin.large.admits_value(request, MIB), "a stalled batch keeps the room");
            origin.answer(request, Answer::Value { value: &vec![0; MIB], expires: None });
        }
        ctx.now = ctx.now + SEARCH_EVERY;
        origin.start_round(ctx, false);
        origin.audit();
    }

    /// The batches that have ended, each by its number of values. It must have them all.
    fn ended(origin: &Origin) -> Vec<u64> {
        let check = |(ticket, done): &(Ticket, Done)| {
            assert!(matches!(done, Done::Lookups(lookups) if lookups.unanswered() == 1));
            ticket.0
        };
        origin.done.iter().map(check).collect()
    }

    #[test]
    fn stalled_values_keep_no_large_read_waiting_and_past_a_bound_the_largest_batch_ends() {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        [70, 30, 20].into_iter().for_each(|values| stall(&mut origin, ctx, values, Lookups::new()));
        assert_eq!(ended(&origin), []);
        stall(&mut origin, ctx, 10, Lookups::new());
        assert_eq!(ended(&origin), [70]);
        origin.large.push(request_of(1000, 0), Slot::in_batch(1, 0, MIB as u32, false));
        assert!(origin.large.next().is_some());
    }

    #[test]
    fn a_stalled_batch_gives_back_its_allowance_and_ends_if_too_much_waits_behind_it() {
        let (mut origin, ctx) = (Origin::default(), &mut with_dead_steward());
        let credit = Arc::<Credit>::default();
        let accounts = [1, 2].map(|values| {
            let (account, mut lookups) = (Account::new(&credit), Lookups::new());
            lookups.allow(100 * MIB);
            lookups.lend(&account, 0, false);
            account.set_waiting(100 * MIB);
            stall(&mut origin, ctx, values, lookups);
            assert!(credit.take_news() && account.refunded() == (100 - values) * MIB);
            account
        });
        assert_eq!(ended(&origin), []);
        accounts[0].set_waiting(100 * MIB + MOST_BYTES);
        stall(&mut origin, ctx, 0, Lookups::new());
        assert_eq!(ended(&origin), [1]);
        origin.done.clear();
        assert_eq!(accounts[0].refunded(), 0);
    }
}
