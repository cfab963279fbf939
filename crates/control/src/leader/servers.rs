//! The leader's watch over memory servers: judging which are up.
//!
//! The nodes' word counts for more than the probe's, since it is they who need the server.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};
use tracing::warn;

use super::View;
use super::probes::Probes;
use super::reports::Reports;
use crate::clock::{Awake, Streak};
use crate::command::Step;

/// A complaint that has stood for this long was in two reports.
const REPEATED: Duration = Duration::from_millis(50);
/// The time that nodes get to connect to a server that has just come up.
const CONNECTING: Duration = Duration::from_millis(500);
/// The wait when the nodes' word is missing, split, or against most servers at once. Going down
/// has a server's tables rebuilt, so a hiccup elsewhere must not cause it.
const DOUBTFUL: Duration = Duration::from_millis(800);
/// How long a server must be heard before it is up again.
const STEADY: Duration = Duration::from_millis(300);

/// A server since it last went up or down.
#[derive(Debug)]
struct Spell {
    since: MapVersion,
    began: Awake,
    /// For how long the evidence has been for a change.
    contrary: Streak,
}

/// What the reporting nodes say of one server.
#[derive(Clone, Copy, Debug)]
struct Vote {
    reporters: usize,
    silent: usize,
    /// Those that have said so twice, or once with the probe failing too.
    sure: usize,
    probe_failing: bool,
}

impl Vote {
    fn clearly_down(self) -> bool {
        self.sure * 2 > self.reporters
    }

    fn down(self) -> bool {
        let split = self.sure * 2 == self.reporters;
        self.clearly_down() || (split && (self.sure > 0 || self.probe_failing))
    }

    fn up(self) -> bool {
        self.silent * 2 < self.reporters || (self.reporters == 0 && !self.probe_failing)
    }
}

#[derive(Debug, Default)]
pub(crate) struct ServerWatch {
    pub probes: Probes,
    spells: BTreeMap<ServerId, Spell>,
}

impl ServerWatch {
    /// For how long a server has been as it is, as far as this leader has seen.
    pub fn unchanged_for(&self, id: ServerId, view: View) -> Duration {
        let spell = self.spells.get(&id).filter(|s| s.since == view.state.pool.arenas[&id].since);
        spell.map_or(Duration::ZERO, |spell| view.awake - spell.began)
    }

    pub(super) fn decide(&mut self, view: View, reports: &Reports, steps: &mut Vec<Step>) {
        self.probes.decide(view, steps);
        self.judge(view, reports, steps);
    }

    fn vote(&self, id: ServerId, view: View, reports: &Reports) -> Vote {
        let probe_failing = self.probes.failing(id, view);
        let mut vote = Vote { reporters: 0, silent: 0, sure: 0, probe_failing };
        for (_, heard) in reports.fresh(view.awake) {
            let silence = heard.server_silence(id);
            vote.reporters += 1;
            vote.silent += usize::from(silence.is_some());
            vote.sure += usize::from(silence.is_some_and(|span| span >= REPEATED || probe_failing));
        }
        vote
    }

    fn judge(&mut self, view: View, reports: &Reports, steps: &mut Vec<Step>) {
        let servers = &view.map.servers;
        let votes: Vec<Vote> = servers.keys().map(|id| self.vote(*id, view, reports)).collect();
        let up = || servers.values().zip(&votes).filter(|(row, _)| row.up);
        let many = up().filter(|(_, vote)| vote.down()).count() * 2 > up().count();
        let alive = view.map.members.keys();
        let alive = alive.filter(|id| view.leases.renewed_within(**id, STEADY, view.awake)).count();
        let first_look = self.spells.is_empty();
        let arenas = &view.state.pool.arenas;
        self.spells
            .retain(|id, spell| arenas.get(id).is_some_and(|arena| arena.since == spell.since));
        for ((&server, row), &vote) in servers.iter().zip(&votes) {
            let since = arenas[&server].since;
            // A new leader must not excuse a server that died together with the old one.
            let began = if first_look { Awake::default() } else { view.awake };
            let new = Spell { since, began, contrary: Streak::default() };
            let spell = self.spells.entry(server).or_insert(new);
            let (contrary, wait) = if !row.up {
                (vote.up(), STEADY)
            } else if vote.clearly_down() && !many && vote.reporters * 2 > alive {
                (view.awake - spell.began >= CONNECTING, Duration::ZERO)
            } else {
                (vote.down(), DOUBTFUL)
            };
            if spell.contrary.lasted(contrary, wait, view.awake) {
                warn!(%server, address = ?row.address, up = !row.up, "a memory server changes state");
                steps.push(Step::ServerUp { server, since, up: !row.up });
            }
        }
    }
}
