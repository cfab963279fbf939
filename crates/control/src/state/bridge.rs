//! The one state that later releases read.
//!
//! They cannot replay this release's commands, so the log must end. A *bridged* state is frozen: no later
//! command changes it, and each coordinator can put a snapshot in place of its whole log. That snapshot
//! names its fields, so that a later release needs no copy of today's types.

use hotshard_format::POOL_FORMAT;
use hotshard_format::ids::ServerId;
use hotshard_map::{Harm, Mark, MemberState, Rules, Tables};

use super::State;
use crate::BRIDGED_FORMAT;

const HEADER: [u8; 2] = [0, BRIDGED_FORMAT as u8];

impl State {
    pub fn is_bridged(&self) -> bool {
        self.is_bridged
    }

    pub fn is_bridged_snapshot(bytes: &[u8]) -> bool {
        bytes.starts_with(&HEADER)
    }

    pub(super) fn encode_bridged(&self) -> Vec<u8> {
        let mut bytes = HEADER.to_vec();
        ciborium::into_writer(self, &mut bytes).expect("encoding into memory cannot fail");
        bytes
    }

    pub(super) fn decode_bridged(bytes: &[u8]) -> postcard::Result<Self> {
        let state = ciborium::from_reader(&bytes[HEADER.len()..]);
        state
            .map(|state| Self { is_bridged: true, ..state })
            .map_err(|_| postcard::Error::DeserializeBadEncoding)
    }

    pub(super) fn bridge(&mut self, last_server: ServerId) {
        self.effects.bridges =
            self.roster.last_server == last_server && self.leftovers().is_empty();
        if let Some(round) = self.map.globals.round.filter(|_| self.effects.bridges) {
            self.abandon_round(round);
        }
    }

    /// What a later release would have to know of earlier ones, or to finish for them.
    pub(crate) fn leftovers(&self) -> Vec<&'static str> {
        let map = &self.map;
        let tables = || map.shards.iter().flat_map(|row| row.draft.iter().chain([&row.tables]));
        let is_old = |mark: &Mark| {
            matches!(
                mark,
                Mark::Unchecked(_) | Mark::Footerless(_) | Mark::Uncleaned | Mark::Blamed(..)
            )
        };
        let checks = [
            (!self.formed(), "the cluster has not formed"),
            (
                map.before(Rules::LATEST) || self.before_format(POOL_FORMAT),
                "the leader has yet to take the cluster over",
            ),
            (
                tables().any(|it| it.is_former() || it.is_doubted) || map.marks.iter().any(is_old),
                "tables or logs of an earlier release are left",
            ),
            (
                !map.recoveries.is_empty()
                    || map.members.values().any(|row| row.state == MemberState::Evicting)
                    || !map.tails_in_place.is_empty()
                    || !map.owed.is_empty(),
                "the log of a node that has left is being recovered",
            ),
            (
                map.servers.values().any(|row| !row.up || row.draining),
                "a memory server is down or is being drained",
            ),
            (
                !map.twins.is_empty() || tables().any(|it: &Tables| !it.stale.is_empty()),
                "replicas are being copied",
            ),
            (
                self.is_forfeiting()
                    || map.harm_in_marks() > Harm::AtRisk
                    || map.harms().unreadable > 0,
                "data is lost or out of reach",
            ),
            (map.feed.restores.guards_any(), "a ledger's keys wait for a restore"),
        ];
        checks.into_iter().filter_map(|(holds, what)| holds.then_some(what)).collect()
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::Incarnation;

    use super::*;
    use crate::Command;
    use crate::command::Step;
    use crate::state::tests::with_servers;

    fn take(state: &mut State, step: Step) {
        state.apply(Command { steps: vec![step], ..Command::default() });
    }

    fn converted() -> State {
        let mut state = with_servers(3);
        state.map.shards.iter_mut().for_each(|row| row.tables.generation = Some(row.tables.born));
        state.map.marks.clear();
        state
    }

    const BRIDGE: Step = Step::Bridge { last_server: ServerId(3) };

    #[test]
    fn a_bridged_state_takes_no_step_until_that_is_undone() {
        let mut state = converted();
        take(&mut state, Step::BeginRound { ordinal: 0, victims: Vec::new(), live_bytes: 0 });
        take(&mut state, BRIDGE);
        let frozen = State::decode(&state.encode()).unwrap();
        assert!(frozen.is_bridged && frozen.round.is_none());
        take(&mut state, Step::Evicting(Incarnation(1)));
        assert_eq!(state, frozen);
        take(&mut state, Step::Unbridge);
        take(&mut state, Step::Evicting(Incarnation(1)));
        assert!(state.map != frozen.map && !State::is_bridged_snapshot(&state.encode()));
    }

    #[test]
    fn nothing_that_is_unfinished_or_unchecked_is_bridged() {
        let (mut former, mut grown, mut evicting) = (with_servers(3), converted(), converted());
        take(&mut former, BRIDGE);
        take(&mut grown, Step::Bridge { last_server: ServerId(2) });
        let steps = vec![BRIDGE, Step::Evicting(Incarnation(1))];
        evicting.apply(Command { steps, ..Command::default() });
        assert!(!(former.is_bridged || grown.is_bridged || evicting.is_bridged));
    }
}
