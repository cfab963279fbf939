//! Which servers and nodes left because their drain ended, as opposed to being given up.

use std::collections::VecDeque;

use hotshard_format::ids::{Incarnation, ServerId};
use serde::{Deserialize, Serialize};

use super::State;

/// Twice as many as there can be members, so that a whole cluster can be drained at once.
const REMEMBERED: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Drained {
    pub servers: VecDeque<ServerId>,
    pub nodes: VecDeque<Incarnation>,
}

impl State {
    pub(super) fn release_server(&mut self, id: ServerId) {
        remember(&mut self.drained.servers, id);
        self.remove_server(id);
    }

    pub(super) fn depart(&mut self, id: Incarnation) {
        let leaves = self.map.members[&id].state == hotshard_map::MemberState::Draining;
        if leaves {
            remember(&mut self.drained.nodes, id);
        }
        self.remove_member(id);
    }
}

pub(super) fn remember<T>(newest: &mut VecDeque<T>, item: T) {
    if newest.len() == REMEMBERED {
        newest.pop_front();
    }
    newest.push_back(item);
}
