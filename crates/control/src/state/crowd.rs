//! What the log keeps for the limit on live data.

use std::collections::BTreeSet;

use hotshard_format::ids::Incarnation;
use hotshard_map::{Change, Member};

use super::State;
use crate::pool::Crew;

impl State {
    /// Nodes that are away may be back, and need their room again. Only [`crate::tenure`] gives it up.
    pub(super) fn note_crew(&mut self) {
        let Crew { members, stewards } = self.crew;
        let has_grown =
            self.able().count() as u64 > members || self.holdings.len() as u64 > stewards;
        if !has_grown {
            return;
        }
        let now = self.present_crew();
        self.crew =
            Crew { members: members.max(now.members), stewards: stewards.max(now.stewards) };
    }

    pub(crate) fn present_crew(&self) -> Crew {
        // A node that restarts is a member twice for a moment.
        let nodes = |only_stewards: bool| {
            let all =
                self.able().filter(|(id, _)| !only_stewards || self.holdings.contains_key(id));
            BTreeSet::from_iter(all.map(|(_, row)| &row.applicant.address)).len() as u64
        };
        Crew { members: nodes(false), stewards: nodes(true) }
    }

    fn able(&self) -> impl Iterator<Item = (&Incarnation, &Member)> {
        self.map.members.iter().filter(|(_, row)| row.applicant.index_budget > 0)
    }

    pub(super) fn ration(&mut self, is_rationed: bool) {
        if self.map.rationed.is_some() != is_rationed {
            self.change(Change::Rationed(is_rationed.then(|| self.next_version())));
        }
    }

    pub(super) fn pack(&mut self, is_packed: bool) {
        if self.map.packed.is_some() != is_packed {
            self.change(Change::Packed(is_packed.then(|| self.next_version())));
        }
    }
}
