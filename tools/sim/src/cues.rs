//! Tells from a node's unsent output what it is about to do.

use hotshard_map::{Proposal, ToCoordinator};
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::Verb;

use crate::host::Host;
use crate::plan::Cue;
use crate::world::World;

impl World {
    pub(crate) fn cues(&mut self, n: usize) -> Vec<Cue> {
        let mut cues = Vec::new();
        let Some(process) = &mut self.nodes[n] else { return cues };
        for (socket, body) in process.unsent_frames() {
            match socket.map(|socket| self.net.remote(socket)) {
                Some(Host::Server(_)) => cues.extend(verbs(body).filter_map(verb_cue)),
                Some(Host::Coordinator(_)) => {
                    if let Ok(ToCoordinator::Propose(_, proposals)) = postcard::from_bytes(body) {
                        cues.extend(proposals.iter().filter_map(proposal_cue));
                    }
                }
                _ => {}
            }
        }
        let status = process.node.status();
        let mut recoveries = process.node.map().recoveries.values();
        let task = recoveries.find(|row| !row.done && row.recoverer == status.incarnation);
        let (now, before) = (status.counters, process.counted);
        let others = [
            (Cue::Recover, task.is_some() && !cues.is_empty()),
            (Cue::Replay, task.is_some_and(|row| row.tail.is_some()) && cues.contains(&Cue::Swap)),
            (Cue::Grant, now.grants > before.grants),
            (Cue::Invalidate, now.invalidations > before.invalidations),
            (Cue::Relocate, now.relocations > before.relocations),
            (Cue::Copy, now.repaired_bytes > before.repaired_bytes),
        ];
        cues.extend(others.into_iter().filter_map(|(cue, shown)| shown.then_some(cue)));
        process.counted = now;
        cues
    }
}

pub fn verbs(mut body: &[u8]) -> impl Iterator<Item = Verb<'_>> {
    std::iter::from_fn(move || Verb::decode(&mut body).ok())
}

fn verb_cue(verb: Verb) -> Option<Cue> {
    match verb {
        Verb::Read { .. } => Some(Cue::Read),
        // Watermarks go out with heartbeats too, so they say nothing of what a node is doing.
        Verb::Write { offset, .. } => (offset >= FIRST_EXTENT).then_some(Cue::Write),
        Verb::Swap { .. } => Some(Cue::Swap),
    }
}

fn proposal_cue(proposal: &Proposal) -> Option<Cue> {
    match proposal {
        Proposal::EndEpoch { .. } => Some(Cue::ProposeReshape),
        Proposal::Draft { .. } => Some(Cue::ProposeDraft),
        Proposal::Seal { .. } | Proposal::SealPlain { .. } => Some(Cue::ProposeSeal),
        Proposal::Cleaned { .. } => Some(Cue::ProposeCleaned),
        Proposal::EndLog { .. } => Some(Cue::ProposeDecide),
        Proposal::Recovered { .. } => Some(Cue::ProposeRecovered),
        Proposal::CaughtUp { .. } => Some(Cue::ProposeCaughtUp),
        Proposal::Copied { .. } => Some(Cue::ProposeCopied),
        _ => None,
    }
}
