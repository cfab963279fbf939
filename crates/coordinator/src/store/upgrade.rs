//! Reading the folder of an older release. [`hotshard_control::State`] reads its snapshot and commands.

use std::collections::BTreeMap;
use std::io;

use hotshard_control::{BRIDGED_FORMAT, OLDEST_STATE_FORMAT, STATE_FORMAT};
use serde::{Deserialize, Serialize};

use super::disk::Notes;
use crate::lineup::Move;
use crate::peer::Peer;

/// The version of everything in the folder but the commands and the state, and then theirs.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(u16, u16);

impl Format {
    /// Release 0.5.0 has the same.
    pub const LATEST: Self = Self(1, STATE_FORMAT);
    /// The state has been frozen for the next release, or is about to be.
    pub const BRIDGED: Self = Self(1, BRIDGED_FORMAT);

    pub fn check(self) -> io::Result<()> {
        let (Self(folder, state), Self(known, _)) = (self, Self::LATEST);
        if folder == known && (OLDEST_STATE_FORMAT..=BRIDGED_FORMAT).contains(&state) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "it has format {folder}.{state}, and this release reads \
             {known}.{OLDEST_STATE_FORMAT} to {known}.{BRIDGED_FORMAT}"
        )))
    }
}

/// Where releases up to 0.2.0 saw replaced coordinators go, by the address that was listed for them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FormerMoves(BTreeMap<String, String>);

impl Notes {
    /// Stores those moves as later releases read them.
    pub fn convert_moves(&mut self, others: &[Peer]) {
        for peer in others {
            if let Some(to) = self.former_move(peer).cloned() {
                let moved = Move { serial: 0, to, left: [peer.listed.clone()].into() };
                self.lineup.moves.insert(peer.id, moved);
            }
        }
    }

    /// Where an older release saw this coordinator go, unless it has moved since.
    pub fn former_move(&self, peer: &Peer) -> Option<&String> {
        self.moved.0.get(&peer.listed).filter(|_| !self.lineup.moves.contains_key(&peer.id))
    }
}
