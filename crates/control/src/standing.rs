//! How coordinators compare the groups that they could lead.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hotshard_format::ids::ServerId;
use serde::{Deserialize, Serialize};

/// How well the cluster would serve under one coordinator. More is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// What the group does without, and its worth, if there is one. It is the order in which each
    /// coordinator chooses its own group, or hearing fewer nodes could make one seem better.
    pub service: Option<(Reverse<Damage>, Worth)>,
    /// The nodes that it hears. Only the leader can admit those that are not members.
    pub callers: usize,
}

/// What doing without some servers would cost. Less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Damage {
    /// Segments and tables that only those servers have.
    pub unreadable: u64,
    /// Fewer than two servers would be left.
    pub stops_writes: bool,
}

/// Orders groups by size, halved for each server that they do without. Of equals, the larger is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Worth(u128, usize);

impl Worth {
    pub fn of(group: &[usize], down: &BTreeSet<ServerId>) -> Self {
        Self(((group.len() as u128) << 100).unbounded_shr(down.len() as u32), group.len())
    }
}
