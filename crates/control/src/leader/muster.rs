//! Evidence that is newer than a question, for answers on which a restart in turn goes on.
//!
//! The map lags behind a crash, and a deposed leader's lags for good. So such an answer waits until
//! every node has answered a grant, every server a probe, and the log has taken an entry, that began after the question.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_map::Harm;

use super::{Leader, View};
use crate::servers::HURRIED_GAP;
use crate::state::{Homes, Kind};

/// An entry that has not come back by then is followed by another.
const REPEAT: Duration = Duration::from_millis(300);
const ENTRIES: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Muster {
    /// When the newest question came.
    pub called: Moment,
    /// The tags of the entries that were proposed while a question waited, and when.
    entries: VecDeque<(u64, Moment)>,
    /// It still led, and had applied all that was committed, after this.
    led: Moment,
}

impl Muster {
    pub fn call(&mut self, asked: Moment) {
        self.called = self.called.max(asked);
    }

    pub fn wants_entry(&self, now: Moment) -> bool {
        let is_due = |&(_, at): &(u64, Moment)| {
            now - at >= if at < self.called { HURRIED_GAP } else { REPEAT }
        };
        self.led < self.called && self.entries.back().is_none_or(is_due)
    }

    pub fn proposed(&mut self, tag: u64, now: Moment) {
        if self.entries.len() == ENTRIES {
            self.entries.pop_front();
        }
        self.entries.push_back((tag, now));
    }

    pub fn applied(&mut self, tag: u64) {
        if let Some((_, at)) = self.entries.iter().find(|(each, _)| *each == tag) {
            self.led = self.led.max(*at);
        }
    }
}

impl Leader {
    /// Who has yet to show, since `asked`, that the leader's view of it is right. It hurries them.
    pub fn awaited_since(&mut self, asked: Moment, view: View) -> Vec<String> {
        self.muster.call(asked);
        let span = view.now - asked;
        let nodes = view.roll.unheard_since(asked).map(|at| format!("node {}", at.escape_debug()));
        let restarting = view.roll.restarting(view.now).map(|at| {
            format!("node {}, which has lately left and may be starting again,", at.escape_debug())
        });
        let servers = self.servers.probes.silent(span, view).into_iter();
        let servers = servers.map(|address| format!("memory server {}", address.escape_debug()));
        let log = (self.muster.led < asked).then(|| "the coordinators' log".to_owned());
        nodes.chain(restarting).chain(servers).chain(log).collect()
    }

    /// Answers the memory servers that have asked whether the pool could lose one, as far as it can tell.
    pub(super) fn answer_servers(&mut self, view: View) {
        for (address, incarnation, asked) in self.servers.probes.questions() {
            let objection = self.objection(incarnation, view);
            if objection.is_none() {
                self.muster.call(asked);
                let silent = self.servers.probes.silent(view.now - asked, view);
                if self.muster.led < asked || !silent.is_empty() {
                    continue;
                }
            }
            self.servers.probes.answer(&address, objection);
        }
    }

    /// Why a restart in turn must not go on from this server. Before the cluster forms there is nothing
    /// to lose, so the servers of a new one can be started one after another.
    fn objection(&self, incarnation: u64, view: View) -> Option<String> {
        let (map, state, probes) = (view.map, &view.state, &self.servers.probes);
        let at_risk = |kind, homes: Homes| match kind {
            Kind::Segment | Kind::Tables => homes.short(map),
            Kind::Stale => true,
            Kind::Draft => false,
        };
        let mut up = map.servers.iter().filter(|(_, row)| row.up);
        if view.is_forked {
            Some("the coordinators have yet to check their map against the pool".to_owned())
        } else if !state.server_with(incarnation).is_some_and(|id| map.servers[&id].up) {
            Some("the cluster does not use this server yet".to_owned())
        } else if let Some((_, row)) = up.find(|(id, _)| probes.is_going(**id, view)) {
            let address = row.address.escape_debug();
            Some(format!("memory server {address} does not answer, or has been told to stop"))
        } else if let short @ 1.. = state.census.count(at_risk) {
            Some(format!("{short} segments and tables are short of a replica"))
        } else if map.harm_in_marks() > Harm::None {
            Some("some replicas are damaged, or have yet to be checked".to_owned())
        } else {
            None
        }
    }
}
