//! Parts that are slow but not dead.

use hotshard_map::Change;

use crate::dice::Nanos;
use crate::excuses::Trouble;
use crate::host::{Host, Hosts};
use crate::world::World;

/// How a part's delay goes over the time that it is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    Steady,
    /// From nothing to the whole delay at the end.
    Rising,
    /// The whole delay for this long, then none for as long, and so on.
    Wavering(Nanos),
    /// Steady, but only on the links between two nodes.
    AmongNodes,
}

/// A delay on each round trip over a node's or a server's links, or on each sync of a coordinator's disk.
#[derive(Clone, Copy, Debug)]
pub struct Slowness {
    pub delay: Nanos,
    pub course: Course,
    pub span: Nanos,
}

impl Slowness {
    fn after(self, elapsed: Nanos) -> Nanos {
        match self.course {
            _ if elapsed >= self.span => 0,
            Course::Steady | Course::AmongNodes => self.delay,
            Course::Rising => (self.delay as f64 * elapsed as f64 / self.span as f64) as Nanos,
            Course::Wavering(half) if (elapsed / half).is_multiple_of(2) => self.delay,
            Course::Wavering(_) => 0,
        }
    }
}

impl World {
    /// Its onset explains what a crash would, which is a refusal within 2 s. Beyond that it explains
    /// only the errors of a slow node's own callers.
    pub(crate) fn slow_down(&mut self, host: Host, slowness: Slowness) {
        self.faults.healed_at = self.faults.healed_at.max(self.now() + slowness.span);
        self.faults.slow.push((host, self.now(), slowness));
        self.faults.excuses.note(Trouble::Onset, self.now(), self.now());
        self.tally_late_nodes(&[]);
    }

    fn delay_of(&self, host: Host, is_among_nodes: bool) -> Nanos {
        let applies = |it: &Slowness| is_among_nodes || !matches!(it.course, Course::AmongNodes);
        let own = self.faults.slow.iter().filter(|(slow, _, it)| *slow == host && applies(it));
        own.map(|(_, from, slowness)| slowness.after(self.now() - from)).sum()
    }

    /// What slowness adds to a packet's way between two hosts.
    pub(crate) fn detour(&self, ends: [Host; 2]) -> Nanos {
        let linked = ends.into_iter().filter(|host| !matches!(host, Host::Coordinator(_)));
        let is_among_nodes = matches!(ends, [Host::Node(_), Host::Node(_)]);
        linked.map(|host| self.delay_of(host, is_among_nodes) / 2).sum()
    }

    /// What slowness adds to a sync of the slowest disk that the running majority needs.
    pub(crate) fn majority_sync(&self) -> Nanos {
        let all = (0..self.coordinators.len()).map(Host::Coordinator);
        let mut delays = Vec::from_iter(
            all.filter(|it| self.is_running(*it)).map(|it| self.delay_of(it, false)),
        );
        delays.sort_unstable();
        delays.get(self.coordinators.len() / 2).copied().unwrap_or_default()
    }

    /// Counts the slow nodes that have given up their last shard, or have been given a recovery.
    pub(crate) fn tally_late_nodes(&mut self, changes: &[Change]) {
        let map = self.raft.state.map();
        let members =
            map.members.iter().map(|(id, row)| (*id, Host::parse(&row.applicant.address)));
        let slow = Vec::from_iter(members.filter(|(_, host)| self.was_slow(*host, self.now())));
        let mut stewards = Hosts(0);
        for (id, host) in slow {
            if map.shards.iter().any(|row| row.placement.steward == id) {
                stewards = stewards.and(Hosts::only(host));
            } else if self.faults.slow_stewards.contains(host) {
                self.tally.add("late nodes emptied", 1);
            }
            let recovers = |change: &Change| matches!(change, Change::Recovery(_, Some(row)) if row.recoverer == Some(id));
            self.tally.add("late recoverers", changes.iter().any(recovers).into());
        }
        self.faults.slow_stewards = stewards;
    }

    /// Whether the host has been slow at some time since `since`.
    pub(crate) fn was_slow(&self, host: Host, since: Nanos) -> bool {
        self.faults.slow.iter().any(|&(slow, from, it)| slow == host && since <= from + it.span)
    }
}
