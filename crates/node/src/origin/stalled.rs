//! Keeps the jobs that wait for a silent steward from taking the room of those that need not.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::Incarnation;
use hotshard_format::write::Error;

use super::{Origin, Work, failed};
use crate::channel::session::CONFIRM;
use crate::context::Context;

/// A steward that works confirms a frame well within this time.
const SILENT: Duration = CONFIRM.saturating_add(Duration::from_millis(10));
const SEARCH_EVERY: Duration = Duration::from_millis(5);

impl Origin {
    /// Sets such jobs aside once their class runs short of room. When too many are, the rest end as
    /// refused, unless they may have applied.
    pub(super) fn set_stalled_aside(&mut self, ctx: &mut Context) {
        let is_short = self.admissions.iter().any(|class| class.is_crowded());
        if !is_short || !self.stall_search.due(ctx.now, SEARCH_EVERY) {
            return;
        }
        let is_silent = |id: &Incarnation| ctx.peers.is_silent(*id, ctx.now, SILENT);
        let members = ctx.map.members.keys().copied().filter(is_silent);
        let evicted = ctx.map.recoveries.iter().filter(|(_, row)| !row.done).map(|(id, _)| *id);
        let silent = Vec::from_iter(members.chain(evicted));
        if silent.is_empty() {
            return;
        }
        let mut refused = Vec::new();
        for (id, running) in self.jobs.iter_mut().filter(|(_, it)| it.pass.is_under_way()) {
            if running.work.waits_only_for(&silent, ctx) {
                let class = &mut self.admissions[running.work.class()];
                if class.has_room_aside() || running.work.may_have_applied() {
                    class.set_aside(&mut running.pass);
                } else {
                    refused.push(id);
                }
            }
        }
        for id in refused {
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
            Self::Write(writing) => is_theirs(writing.fingerprint(&ctx.map.settings)),
            Self::Scan(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::Moment;
    use hotshard_format::write::Write;
    use hotshard_map::{Placement, Recovery, Shard, Tables};

    use super::*;
    use crate::{Config, Job, Lookups, Ticket};

    /// For a second, jobs of this weight come for a shard whose steward is dead. Returns how many were
    /// refused. None may be left waiting for a start, as a job for another shard would be too.
    fn refusals(job: fn() -> Job, in_each_millisecond: usize) -> usize {
        let (mut origin, ctx) = (Origin::default(), &mut Context::new(Config::for_tests()));
        let placement = Placement { steward: Incarnation(1), owned: true };
        let (seat, trim, recoverer, attempt, room, tail, done) = Default::default();
        let recovery = Recovery { seat, trim, recoverer, attempt, room, tail, done };
        let (epoch, draft, direct_until, retabled, handed_over, (buckets, born, replicas, stale)) =
            Default::default();
        let tables = Tables { buckets, born, replicas, stale };
        ctx.map.shards.push(Shard {
            placement,
            epoch,
            tables,
            draft,
            direct_until,
            retabled,
            handed_over,
        });
        ctx.map.settings.shards = 1;
        ctx.map.recoveries.insert(placement.steward, recovery);
        for _ in 0..1000 {
            ctx.now = ctx.now + Duration::from_millis(1);
            for _ in 0..in_each_millisecond {
                origin.submit(ctx, Ticket(0), job(), Moment::NEVER, true);
            }
            origin.start_round(ctx, false);
        }
        assert!(
            origin
                .jobs
                .iter()
                .all(|(_, job)| job.pass.has_started() || ctx.now - job.arrived < SILENT)
        );
        origin.audit();
        origin.done.len()
    }

    fn batch() -> Job {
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
}
