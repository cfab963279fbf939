//! The entries of the replicated log. Only the leader carries out commands. The log holds what came of them, so
//! coordinators agree even if their releases would have chosen differently.

use std::collections::VecDeque;

use hotshard_format::edits::{Editable, take};
use hotshard_format::ids::ShardId;
use hotshard_format::{editable, encoding};
use hotshard_map::{Bytes, Change, ClusterVersion, Delta};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{State, Unreadable};
use crate::command::Command;

editable!(State {
    whole:
        policy, first_nodes, last_incarnation, roster, tally, drained, crew, sockets, sightings,
        racks_are_waived, next_starts, awaited, judging;
    in_parts:
        pool, sealed_at, keeping, victims, givers, leads, former_holders;
    left_out:
        map, census, holdings, checksum, effects;
});

/// One entry of the replicated log. Its own fields are the same in every release.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// That of its command.
    pub(crate) tag: u64,
    /// The checksum of the state that it changes. To any other it does nothing, so it is harmless late or twice.
    base: u64,
    /// The cluster's version afterwards, whose formats the body has.
    version: ClusterVersion,
    /// The changes to the map, the shards that they move, and the edits to the rest. Empty if nothing changes.
    body: Bytes,
}

impl Decision {
    /// About what it takes in the log. One that changes every shard takes megabytes.
    pub fn bytes(&self) -> usize {
        self.body.len()
    }
}

impl State {
    pub fn is_base_of(&self, decision: &Decision) -> bool {
        self.checksum == decision.base
    }

    /// Makes a committed decision's changes, and returns those to the map with the shards that they move.
    /// After an error the state is of no use.
    pub fn enact(&mut self, it: &Decision) -> Result<Option<(Delta, Vec<ShardId>)>, Unreadable> {
        if !self.is_base_of(it) || it.body.is_empty() {
            return Ok(None);
        }
        it.version.check()?;
        let (body, malformed) = (&mut &it.body[..], || Unreadable::Malformed("a decision".into()));
        let (changes, moved): (Vec<Change>, _) = take(body).ok_or_else(malformed)?;
        self.replay(body).filter(|()| body.is_empty()).ok_or_else(malformed)?;
        changes.iter().for_each(|change| self.put(change.clone()));
        self.checksum = xxh3_64_with_seed(&it.body, it.base);
        Ok(self.delta_of(changes).map(|delta| (delta, moved)))
    }
}

/// The leader's state as it will be once its proposals are committed.
pub(crate) struct Draft {
    pub state: State,
    shadow: State,
    /// The commands whose decisions are on their way, each with the base of that.
    ahead: VecDeque<(u64, Command)>,
}

impl Draft {
    pub fn new(committed: &State) -> Self {
        let (mut state, mut shadow) = (committed.clone(), State::default());
        state.record(&mut shadow, &mut Vec::new());
        Self { state, shadow, ahead: VecDeque::new() }
    }

    pub fn decide(&mut self, command: Command) -> Decision {
        let (tag, base, mut body) = (command.tag, self.state.checksum, Vec::new());
        self.ahead.push_back((base, command.clone()));
        let (delta, moved) = self.state.apply_and_list_moves(command);
        encoding::append(&(delta.as_ref().map_or(&[][..], |it| &it.changes), moved), &mut body);
        if self.state.record(&mut self.shadow, &mut body) || delta.is_some() {
            self.state.checksum = xxh3_64_with_seed(&body, base);
        } else {
            body.clear();
        }
        Decision { tag, base, version: self.state.map.globals.cluster_version, body: body.into() }
    }

    /// Follows an entry that `committed` is about to take. If that voids the draft, as another leader's decision or
    /// the loss of one of its own does, this returns the commands to decide again on a new one.
    pub fn follow(&mut self, entry: &Decision, committed: &State) -> Option<Vec<Command>> {
        let is_own =
            |(base, command): &(u64, Command)| (*base, command.tag) == (entry.base, entry.tag);
        match (self.ahead.iter().position(is_own), committed.is_base_of(entry)) {
            (Some(at), true) => {
                self.ahead.drain(..=at);
                let is_small = committed.map.shards.len() + committed.map.segments.len() < 1024;
                let is_comparable = self.ahead.is_empty() && entry.body.is_empty() && is_small;
                debug_assert!(!is_comparable || self.state == *committed, "an edit is missing");
            }
            (None, is_due) if !is_due || entry.body.is_empty() => {}
            (at, _) => return Some(self.ahead.drain(at.unwrap_or(0)..).map(|it| it.1).collect()),
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::Incarnation;
    use hotshard_map::Proposal;

    use super::super::tests::with_servers;
    use super::*;
    use crate::command::Step;

    fn allocate(member: u64) -> Command {
        let proposal = Proposal::Allocate { ordinal: 0, avoid: vec![None] };
        let steps = vec![Step::Proposal(Incarnation(member), proposal)];
        Command { tag: member, steps, ..Command::default() }
    }

    /// Each would give out the same memory.
    #[test]
    fn of_two_leaders_decisions_on_one_state_only_the_first_counts() {
        let mut state = with_servers(4);
        let (mut old, mut new) = (Draft::new(&state), Draft::new(&state));
        let (first, second) = (old.decide(allocate(1)), new.decide(allocate(2)));
        assert_eq!(new.follow(&first, &state), Some(vec![allocate(2)]));
        let changed = [&first, &second, &first].map(|it| state.enact(it).unwrap().is_some());
        assert_eq!((changed, &state), ([true, false, false], &old.state));
    }

    #[test]
    fn what_was_decided_after_a_lost_decision_is_decided_again() {
        let mut state = with_servers(4);
        let mut draft = Draft::new(&state);
        let [_lost, second, _third] = [1, 2, 3].map(|member| draft.decide(allocate(member)));
        assert_eq!(draft.follow(&second, &state), Some(vec![allocate(2), allocate(3)]));
        assert_eq!(state.enact(&second), Ok(None));
    }

    #[test]
    fn what_a_later_version_has_stored_is_refused() {
        let (mut state, later) = (with_servers(4), ClusterVersion(ClusterVersion::LATEST.0 + 1));
        let mut draft = Draft::new(&state);
        draft.state.map.globals.cluster_version = later;
        let refusal = Some(Unreadable::Release(hotshard_map::Unsupported(later)));
        assert_eq!(state.enact(&draft.decide(allocate(1))).err(), refusal);
        assert_eq!(State::decode(&draft.state.encode()).err(), refusal);
    }
}
