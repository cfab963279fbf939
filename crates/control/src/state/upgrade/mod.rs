//! Taking over the state of an older release.
//!
//! A coordinator reads that release's snapshot, replays the log after it, and must reach the very map
//! by which the running pool is laid out. `tests/replay.rs` holds every change to that.
//!
//! - **To add a field** to the state, the map or a row, add it. The compiler then points at the
//!   conversion in [`released`], which must give it the value that a replay of the old log gives it.
//!   If a type has no frozen twin there yet, make one first.
//! - **To change what a step does**, keep the old way while `map.before(Rules::V0_4)`. What must happen
//!   once to an older cluster goes into [`State::adopt`], or for the pool's bytes [`State::upgrade`].
//! - **Commands never change.** [`Step`], `Proposal` and the enums in them only gain variants at the
//!   end. The structs in them, such as `Settings`, `Applicant`, `Placement` and `Tail`, gain no field.
//!   To say more, add a variant.

mod released;
#[cfg(test)]
mod tests;

use hotshard_format::POOL_FORMAT;
use hotshard_format::ids::ShardId;
use hotshard_map::{Change, Mark, Rules, Settings};

use super::State;
use crate::STATE_FORMAT;
use crate::command::Step;

/// The first pool format in which tables hold a check with each slot.
const FIRST_WITH_CHECKS: u16 = 3;

/// Up to format 4 a snapshot began with the map's version and the cluster's id. At version zero that
/// id is zero, so none began like this.
const HEADER: [u8; 2] = [0, STATE_FORMAT as u8];

impl State {
    /// The state as a snapshot holds it.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(HEADER, self))
            .expect("the state has only types that postcard encodes")
    }

    /// Reads a snapshot of this release or an older one.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        bytes.strip_prefix(&HEADER).map_or_else(|| released::decode(bytes), postcard::from_bytes)
    }

    /// Whether all commands so far came from releases with an older pool format than this one.
    pub(crate) fn before_format(&self, pool_format: u16) -> bool {
        self.created() && self.map.settings.pool_format < pool_format
    }

    /// What comes first in each command of this release, until the state is of this release too. A new
    /// leader may not have applied an older release's last commands, or even its first.
    pub(crate) fn steps_to_take_over(&self) -> Vec<Step> {
        match self.map.before(Rules::LATEST) || self.before_format(POOL_FORMAT) {
            true => vec![Step::Adopt(Rules::LATEST), Step::Upgrade { pool_format: POOL_FORMAT }],
            false => Vec::new(),
        }
    }

    /// Happens once to each cluster. A new one has no rows yet.
    pub(super) fn adopt(&mut self, rules: Rules) {
        if self.map.before(rules) {
            self.map.globals.rules = rules;
        }
    }

    pub(super) fn upgrade(&mut self, pool_format: u16) {
        if (self.map.settings.pool_format + 1..=pool_format).contains(&FIRST_WITH_CHECKS) {
            let shards = (0..self.map.shards.len() as u32).map(ShardId);
            shards.for_each(|id| self.set_mark(Mark::Unchecked(id), true));
        }
        if self.map.settings.pool_format < pool_format {
            self.change(Change::Settings(Settings { pool_format, ..self.map.settings }));
        }
    }
}
