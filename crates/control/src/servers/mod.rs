//! The leader's watch over memory servers: judging which are up.
//!
//! The group decides, since it is the nodes who need a server. The probe speeds that up, and decides
//! while there is no group.

mod probes;

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::time::RENEWAL;
use tracing::warn;

use crate::clock::{Awake, Streak, TICK};
use crate::command::Step;
use crate::pool::usable;
use crate::view::View;
pub(crate) use probes::HURRIED_GAP;
use probes::Probes;

/// A complaint that has stood for this long was in two reports.
const REPEATED: Duration = RENEWAL.saturating_add(TICK);
/// The time that nodes get to connect to a server that has just come up.
const CONNECTING: Duration = Duration::from_millis(500);
/// The wait when the nodes' word is missing, split, or against most servers at once. Going down
/// has a server's tables rebuilt, so a hiccup elsewhere must not cause it.
const DOUBTFUL: Duration = Duration::from_millis(800);
/// How long a server must be heard before it is up again.
const STEADY: Duration = Duration::from_millis(300);
/// A server that has just come up may be about to go down again.
const SETTLED: Duration = Duration::from_secs(3);

/// A server since it last went up or down.
#[derive(Debug)]
struct Spell {
    since: MapVersion,
    began: Awake,
    /// For how long the evidence has been for a change.
    contrary: Streak,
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

    /// Whether nothing is going on that is more urgent than evening out the servers.
    pub fn is_calm(&self, view: View) -> bool {
        let (map, state) = (view.map, &view.state);
        map.globals.space.has_room()
            && (map.servers.iter())
                .all(|(id, row)| usable(row) && self.unchanged_for(*id, view) >= SETTLED)
            && state.holdings().all(|(steward, _)| state.may_propose(steward))
            && !state.census.not_whole(map).any(|(_, homes, _)| homes.readable(map))
    }

    pub fn decide(&mut self, view: View, steps: &mut Vec<Step>) {
        if view.is_forked {
            steps.extend(call_off_drains(view));
        }
        self.probes.decide(view, steps);
        self.judge(view, steps);
    }

    fn judge(&mut self, view: View, steps: &mut Vec<Step>) {
        let servers = &view.map.servers;
        let is_in_touch = view.leases.is_in_touch(view.awake);
        let by_probe =
            |id| if is_in_touch { !self.probes.failing(id, view) } else { servers[&id].up };
        let wanted = |id| view.group.uses(id).unwrap_or_else(|| by_probe(id));
        let up = || servers.iter().filter(|(_, row)| row.up);
        let many = up().filter(|(id, _)| !wanted(**id)).count() * 2 > up().count();
        let lacks_data = view.state.census.count_short(view.map, |_, homes| {
            homes.servers().next().is_some() && !homes.readable(view.map)
        }) > 0;
        let first_look = self.spells.is_empty();
        let arenas = &view.state.pool.arenas;
        self.spells
            .retain(|id, spell| arenas.get(id).is_some_and(|arena| arena.since == spell.since));
        for (&server, row) in servers {
            let since = arenas[&server].since;
            // A new leader must not excuse a server that died together with the old one.
            let began = if first_look { Awake::default() } else { view.awake };
            let new = Spell { since, began, contrary: Streak::default() };
            let spell = self.spells.entry(server).or_insert(new);
            // The rest takes passes over the members.
            if row.up && wanted(server) {
                spell.contrary = Streak::default();
                continue;
            }
            let missing = view.group.missing(server);
            let (contrary, wait) = if !row.up {
                // Whoever still misses it would hold up writes, so it waits for them if it can.
                (wanted(server) && (missing == 0 || lacks_data), STEADY)
            } else if view.group.sets_aside(server) {
                (true, Duration::ZERO)
            } else if view.group.just_regained(server, view.awake) {
                // It may only be working through a long queue, and answer each in turn.
                (!wanted(server), 2 * DOUBTFUL)
            } else if view.group.anyone_hears(server, view.awake) {
                (!wanted(server), DOUBTFUL)
            } else if missing * 2 + view.group.guests() > view.map.members.len() && !many {
                let wait =
                    if self.probes.failing(server, view) { Duration::ZERO } else { REPEATED };
                (!wanted(server) && view.awake - spell.began >= CONNECTING, wait)
            } else {
                (!wanted(server), DOUBTFUL)
            };
            if spell.contrary.lasted(contrary, wait, view.awake) {
                let late = view.group.sets_aside(server);
                warn!(%server, address = ?row.address, up = !row.up, late, "a memory server changes state");
                steps.push(Step::ServerUp { server, since, up: !row.up });
            }
        }
    }
}

/// A drained server leaves the map with the first entry after which it is empty, and a fork must keep
/// them all. So these go into a leader's first entry, each at the revision that the one before it leaves.
fn call_off_drains(view: View) -> impl Iterator<Item = Step> {
    let draining = view.map.servers.iter().filter(|(_, row)| row.draining);
    let call_off =
        |((&server, _), revision)| Step::DrainServer { server, draining: false, revision };
    draining.zip(view.state.roster.revision..).map(call_off)
}
