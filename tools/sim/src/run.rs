//! The phases of a run: form, suffer faults under load, heal, and prove that nothing was lost.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use hotshard_format::write::Write;
use hotshard_history::{Options, Verdict};
use hotshard_map::Counters;
use hotshard_node::Job;

use crate::dice::{MILLI, Nanos, SECOND};
use crate::host::{COORDINATORS, Host, Hosts};
use crate::ledger::PATIENT;
use crate::plan::{Fault, Plan};
use crate::report::{Check, Failure, Report};
use crate::trace::Tracer;
use crate::world::World;

/// How long the cluster may take to form, or to be whole again after the last fault.
const HEALING: Nanos = 30 * SECOND;
/// The load while only a long fault, or repair, is awaited.
const QUIET_RATE: u64 = 20;

/// The keys in one job of the last reads. Only loaders bring more.
const READ_AT_ONCE: usize = 5000;

/// The checker's limit for one key. A key that it cannot decide fails the run.
const EFFORT: u64 = 500_000_000;

pub(crate) type Phase = Result<(), Failure>;

/// Runs a plan. With `trace`, it prints every step to standard output.
pub fn run(plan: &Plan, trace: bool) -> Report {
    let tracer = Tracer::new(trace);
    let _logs = tracer.capture_logs();
    let mut world = World::new(plan, tracer);
    let result = catch_unwind(AssertUnwindSafe(|| world.live(plan))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").into();
        Err(Failure { check: Check::Invariant, at: world.now(), detail })
    });
    for n in 0..world.setup.nodes {
        world.stop_node(n);
    }
    world.tally.simulated = world.now();
    // A wrong answer says more than whatever else it may have led to.
    let failure = world
        .check_history()
        .and(result)
        .and(world.calm.upset.clone().map_or(Ok(()), Err))
        .and(world.check_no_damage())
        .and(world.check_losses())
        .err();
    Report { failure, tally: world.tally }
}

impl World {
    fn live(&mut self, plan: &Plan) -> Phase {
        self.wait_until(|world| world.map().shards.is_empty().then(|| "no shards".into()))?;
        self.wait_until(Self::unhealed)?;
        self.await_ledger()?;
        self.choose_keys();
        self.fill()?;
        self.suffer()?;
        self.heal()?;
        self.calm.is_watching = false;
        for cuts in &plan.cuts {
            self.endure(cuts)?;
            self.heal()?;
        }
        if self.faults.index_survives {
            self.find_indexes()?;
        }
        self.read_everything()?;
        if !self.faults.excuses.data_lost {
            self.compare_feed()?;
            self.lose_every_node()?;
            self.repeat_old_ids();
            self.finish_jobs()?;
            self.read_everything()?;
            self.count_keys()?;
            self.write_again()?;
        } else {
            self.repeat_old_ids();
            self.finish_jobs()?;
        }
        self.compare_feed()?;
        self.compare_coordinators()
    }

    fn fill(&mut self) -> Phase {
        let load = self.workload.load;

        for place in 0..load.keys {
            if self.dice.percent(load.filled_percent) {
                let job = self.workload.first_write(place, self.now(), &mut self.dice);
                self.call_any_node(job);
            }
            if place % 8 == 7 {
                self.run_for(4 * self.setup.latency)?;
            }
        }
        Ok(())
    }

    fn suffer(&mut self) -> Phase {
        self.set_rate(Some(self.workload.load.rate));
        self.schedule_scenes();
        // A new cluster's readers have no leases yet, so only the second half is counted.
        let span = self.workload.load.span;
        (self.calm.span, self.calm.is_watching) = (self.now()..self.now() + span, true);
        let first = self.counters();
        self.run_for(span / 2)?;
        let before = self.counters();
        self.run_for(span - span / 2)?;
        self.tally.figures.span = span;
        self.tally.figures.counters = self.counters().zip(&first, u64::saturating_sub);
        let counted = self.counters().zip(&before, u64::saturating_sub);
        for (name, count) in [
            ("lookups_direct under load", counted.lookups_direct),
            ("lookups_local under load", counted.lookups_local),
            ("lookups_owner under load", counted.lookups_owner),
            ("lookups_referred under load", counted.lookups_referred),
            ("lookups_served under load", counted.lookups_served),
            ("pool_verbs under load", counted.pool_verbs),
        ] {
            self.tally.add(name, count);
        }
        self.faults.stop_waiting_for_cues();
        while let Some(left @ 1..) = self.faults.healed_at.checked_sub(self.now()) {
            // What comes back late must meet a busy cluster.
            let (rate, span) = match left.checked_sub(SECOND / 2) {
                Some(quiet @ 1..) => (QUIET_RATE, quiet),
                _ => (self.workload.load.rate, left + SECOND / 4),
            };
            self.set_rate(Some(rate));
            self.run_for(span)?;
        }
        Ok(())
    }

    /// The sums over the nodes that run.
    fn counters(&self) -> Counters {
        let all = self.nodes.iter().flatten().map(|process| process.node.status().counters);
        all.fold(Counters::default(), |sum, one| sum.zip(&one, u64::wrapping_add))
    }

    fn heal(&mut self) -> Phase {
        self.trace(format_args!("PHASE the faults have ended"));
        self.set_rate(Some(QUIET_RATE));
        self.wait_until(Self::unhealed)?;
        self.set_rate(None);
        self.finish_jobs()
    }

    fn read_everything(&mut self) -> Phase {
        self.trace(format_args!("PHASE every key is read"));
        let keys = self.workload.names().count();
        (0..keys).step_by(READ_AT_ONCE).try_for_each(|first| {
            self.until_no_error("a read of every key", |world| {
                let job = world.workload.lookups(first..keys.min(first + READ_AT_ONCE));
                world.call_any_node(job);
            })
        })
    }

    /// Shows that the pool holds what the nodes' memories did, in either replica.
    fn lose_every_node(&mut self) -> Phase {
        self.trace(format_args!("PHASE every node is lost"));
        self.wait_until(Self::unhealed)?;
        let crash = Fault::Crash { down: MILLI, silent: false };
        for n in 0..self.setup.nodes {
            self.inflict(Host::Node(n), crash);
        }
        if self.dice.percent(50) {
            let s = self.dice.below(self.setup.servers);
            self.inflict(Host::Server(s), crash);
        }
        self.wait_until(Self::unhealed)
    }

    fn count_keys(&mut self) -> Phase {
        self.until_no_error("a count", |world| world.call_any_node(Job::Count))?;
        let ((least, most), count) = (self.workload.count_bounds(), self.ledger.count);
        if !self.faults.excuses.data_lost && !count.is_some_and(|n| (least..=most).contains(&n)) {
            self.fail(Check::Linearizable, format!("counted {count:?} of {least} to {most} keys"));
        }
        self.run_for(0)
    }

    /// Even a full pool must take deletes, and then puts.
    fn write_again(&mut self) -> Phase {
        self.trace(format_args!("PHASE writes must succeed"));
        let load = self.workload.load;
        // A delete reads its record. More at once than a link carries in a quarter of a second would be an
        // overload, which may be refused.
        let carried = self.setup.bandwidth.map(|rate| (rate / 4 / load.most_value_bytes).max(1));
        let at_once = carried.map_or(load.keys, |records| records as usize);
        for first in (0..load.keys).step_by(at_once).filter(|_| load.overfull) {
            self.until_no_error("a delete of every key", |world| {
                for place in first..load.keys.min(first + at_once) {
                    let job = world.workload.write(place, Write::Delete { return_old: false });
                    world.call_any_node(job);
                }
            })?;
        }
        self.until_no_error("a put on many keys", |world| {
            for place in (0..load.keys).step_by(load.keys.div_ceil(12)) {
                let job = world.workload.plain_put(place, &mut world.dice);
                world.call_any_node(job);
            }
        })
    }

    fn compare_coordinators(&mut self) -> Phase {
        if self.setup.network.is_some() {
            let is_paused =
                |world: &Self| Hosts::COORDINATORS.iter().any(|it| !world.is_running(it));
            self.wait_until(|world| is_paused(world).then(|| "a coordinator is paused".into()))?;
        }
        for c in 0..COORDINATORS {
            self.apply(c);
            if self.coordinators[c].as_ref().is_some_and(|c| *c.control.state() != self.raft.state)
            {
                self.fail(
                    Check::Invariant,
                    format!("coordinator{c} made another state of the log"),
                );
            }
        }
        self.run_for(0)
    }

    fn check_history(&self) -> Phase {
        let [early, late] = self.faults.excuses.expiry_slack().map(Duration::from_nanos);
        let options = Options { expiry_slack: early, expiry_lag: late - early, effort: EFFORT };
        let report = self.ledger.history.check(&options);
        match report.verdict() {
            Verdict::Linearizable => Ok(()),
            _ => Err(Failure {
                check: Check::Linearizable,
                at: self.now(),
                detail: report.to_string(),
            }),
        }
    }

    /// Unless a fault has changed a server's bytes, a node that reports damage is mistaken.
    fn check_no_damage(&self) -> Phase {
        let has = |name| self.tally.counts.contains_key(name);
        let of_records =
            self.faults.damaged.is_none() && (has("damaged_records") || has("lost records"));
        let of_slots = !has("slots damaged") && has("damaged_slots");
        let of_losses = !self.faults.excuses.data_lost
            && (has("lost records") || has("lost slots") && !self.faults.excuses.has_operator);
        if !(of_records || of_slots || of_losses) {
            return Ok(());
        }
        let detail = "a node took a record or a slot for damaged".into();
        Err(Failure { check: Check::Invariant, at: self.now(), detail })
    }

    pub(crate) fn call_any_node(&mut self, job: Job) {
        let running = (0..self.setup.nodes).filter(|&n| self.nodes[n].is_some());
        match self.dice.choose(running) {
            Some(n) => self.call(n, job, PATIENT, 0),
            None => self.ledger.errors += 1,
        }
    }

    pub(crate) fn finish_jobs(&mut self) -> Phase {
        while self.ledger.open > 0 {
            self.run_for(5 * MILLI)?;
            self.check_deadlines();
        }
        self.run_for(0)
    }

    fn until_no_error(&mut self, what: &str, calls: impl Fn(&mut Self)) -> Phase {
        let limit = self.now() + HEALING;
        loop {
            let errors = self.ledger.errors;
            calls(self);
            self.finish_jobs()?;
            if self.ledger.errors == errors || self.faults.excuses.data_lost {
                return Ok(());
            }
            if self.now() > limit {
                self.fail(Check::Progress, format!("{what} keeps failing"));
            }
            self.run_for(SECOND / 2)?;
        }
    }

    pub(crate) fn wait_until(&mut self, obstacle: impl Fn(&Self) -> Option<String>) -> Phase {
        let limit = self.now() + HEALING;
        while let Some(obstacle) = obstacle(self) {
            if self.now() > limit {
                self.trace(format_args!("{:#?}", self.map()));
                self.fail(Check::Progress, obstacle);
            }
            self.run_for(20 * MILLI)?;
        }
        Ok(())
    }
}
