//! Raising the cluster's version.

use hotshard_format::ids::MapVersion;
use hotshard_map::ClusterVersion;

use super::State;

impl State {
    /// `evicted` is the last eviction that the leader knew of, when it found that no evicted node is awaited.
    ///
    /// An evicted node may be of an earlier release, and may still be reading the pool. So new formats wait until the
    /// floor has passed it.
    pub(super) fn finalize(&mut self, version: ClusterVersion, evicted: MapVersion) {
        let (globals, mut members) = (self.map.globals, self.map.members.values());
        let is_known = members.all(|it| it.applicant.knows(version));
        if !is_known || self.map.allows(version) || globals.last_eviction != evicted {
            return;
        }
        if globals.settled >= evicted {
            self.map.globals.cluster_version = version;
        } else if globals.awaited < evicted {
            self.barrier();
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_map::{Applicant, Proposal};
    use hotshard_wire::Release;

    use super::*;
    use crate::command::{Command, Step};

    #[test]
    fn the_version_rises_once_no_older_node_can_read_and_then_none_joins() {
        let mut state = super::super::tests::with_servers(4);
        let release = Release(Release::THIS.0 + (1 << 16));
        let version = ClusterVersion::of(release);
        let take = |state: &mut State, step| {
            state.apply(Command { steps: vec![step], ..Command::default() });
            let evicted = state.map.globals.last_eviction;
            let steps = vec![Step::Finalize { version, evicted }];
            state.apply(Command { steps, ..Command::default() });
            state.map.allows(version)
        };
        let old = state.map.members.clone();
        let applicant = old.values().next().unwrap().applicant.clone();
        assert!(!take(
            &mut state,
            Step::Join(Applicant { nonce: 1, release, ..applicant.clone() })
        ));
        for step in old.into_keys().flat_map(|id| [Step::Evicting(id), Step::Evicted(id)]) {
            assert!(!take(&mut state, step));
        }
        let (now, new) = (state.map.version, state.last_incarnation);
        assert!(!take(&mut state, Step::Settle(now)), "an evicted node confirms nothing");
        take(&mut state, Step::Proposal(new, Proposal::Floor(now)));
        assert!(take(&mut state, Step::Settle(now)));

        take(&mut state, Step::Join(Applicant { nonce: 2, ..applicant }));
        assert_eq!(Vec::from_iter(state.map.members.into_keys()), [new]);
    }
}
