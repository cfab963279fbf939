//! The leader's probes, which learn what memory server answers at each address.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::ServerId;
use tracing::{info, warn};

use super::View;
use crate::clock::Awake;
use crate::command::Step;
use crate::{Output, Probe, Probed};

const PROBE_EVERY: Duration = Duration::from_millis(200);
/// A probe that has not come back by then is taken for lost.
const PROBE_LOST: Duration = Duration::from_millis(1500);
/// A probe that takes longer counts as failing.
const PROBE_SLOW: Duration = Duration::from_millis(300);

/// The probing of one address.
#[derive(Debug, Default)]
struct Target {
    next: Awake,
    waiting_since: Option<Awake>,
    /// The last result, with the server that the map had there when that probe began.
    last: Option<(Option<ServerId>, Probed)>,
}

impl Target {
    fn failing(&self, now: Awake) -> bool {
        self.waiting_since.is_some_and(|since| now - since > PROBE_SLOW)
            || matches!(self.last, Some((_, Probed::Unreachable | Probed::Foreign)))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Probes {
    targets: BTreeMap<String, Target>,
}

impl Probes {
    pub fn probe(&mut self, view: View, out: &mut Vec<Output>) {
        self.targets.retain(|address, _| view.state.roster.watches(address));
        for address in view.state.roster.watched() {
            let target = self.targets.entry(address.clone()).or_default();
            if view.awake >= target.next {
                target.next = view.awake + PROBE_LOST;
                target.waiting_since.get_or_insert(view.awake);
                let (cluster, known) = (view.map.settings.cluster, view.state.server_at(address));
                out.push(Output::Probe(Probe { address: address.clone(), cluster, known }));
            }
        }
    }

    pub fn probed(&mut self, probe: Probe, result: Probed, view: View) {
        if let Some(target) = self.targets.get_mut(&probe.address) {
            let last = Some((probe.known, result));
            *target = Target { next: view.awake + PROBE_EVERY, waiting_since: None, last };
        }
    }

    /// Why the server that answers at an address is not in the map, if there is a lasting reason.
    pub fn objection(&self, address: &str, view: View) -> Option<&'static str> {
        match self.targets.get(address)?.last? {
            _ if view.state.server_at(address).is_some() => None,
            (_, Probed::Foreign) => Some("another cluster has claimed it"),
            (None, Probed::Found { incarnation, region_bytes }) => {
                view.state.objection(incarnation, region_bytes)
            }
            _ => None,
        }
    }

    /// Whether the probe does not reach this server.
    pub fn failing(&self, id: ServerId, view: View) -> bool {
        let target = self.targets.get(&view.map.servers[&id].address);
        target.is_some_and(|target| target.failing(view.awake))
    }

    pub(super) fn decide(&self, view: View, steps: &mut Vec<Step>) {
        let roster = &view.state.roster;
        if let Some(new) = view.config.servers.iter().find(|a| !roster.addresses.contains_key(*a)) {
            steps.push(Step::Watch {
                address: new.clone(),
                watched: true,
                revision: roster.revision,
            });
        }
        self.follow_probes(view, steps);
    }

    fn follow_probes(&self, view: View, steps: &mut Vec<Step>) {
        for (address, target) in &self.targets {
            let Some((known, Probed::Found { incarnation, region_bytes })) = target.last else {
                continue;
            };
            let present = view.state.server_at(address);
            if let Some(id) = present {
                if known == present && view.map.servers[&id].incarnation != incarnation {
                    warn!(server = %id, ?address, "a memory server has restarted and lost its copies");
                    steps.push(Step::ServerGone(id));
                }
            } else if view.state.objection(incarnation, region_bytes).is_none() {
                info!(?address, region_bytes, "adding a memory server");
                steps.push(Step::AddServer { address: address.clone(), incarnation, region_bytes });
            }
        }
    }
}
