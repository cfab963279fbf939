//! Taking over the state of an older release.
//!
//! A coordinator reads that release's snapshot, replays the log after it, and must reach the very map
//! by which the running pool is laid out. `tests/replay.rs` holds every change to that.
//!
//! - **To add a field** to the state, the map or a row, add it. The compiler then points at the
//!   conversions in [`released`] and [`v0_4`], which must give it the value that a replay of the old log
//!   gives it. If a type has no frozen twin there yet, make one first.
//! - **To change what a step does**, keep the old way while `map.before(Rules::V0_5)`. What must happen
//!   once to an older cluster goes into [`State::adopt`], or for the pool's bytes [`State::upgrade`].
//! - **Commands never change.** [`Step`], `Proposal` and the enums in them only gain variants at the
//!   end. The structs in them, such as `Settings`, `Applicant`, `Placement` and `Tail`, gain no field.
//!   To say more, add a variant.

mod released;
#[cfg(test)]
mod tests;
mod v0_4;

use hotshard_format::POOL_FORMAT;
use hotshard_format::former::FIRST_WITH_CHECKS;
use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_map::{Change, Mark, Rules, Segment, Settings, Shard, Tables};

use super::State;
use crate::Ruling;
use crate::STATE_FORMAT;
use crate::command::Step;

/// Up to format 4 a snapshot began with the map's version and the cluster's id. At version zero that
/// id is zero, so none began like this.
const HEADER: [u8; 2] = [0, STATE_FORMAT as u8];

impl State {
    /// The state as a snapshot holds it.
    pub fn encode(&self) -> Vec<u8> {
        if self.is_bridged {
            return self.encode_bridged();
        }
        postcard::to_stdvec(&(HEADER, self))
            .expect("the state has only types that postcard encodes")
    }

    /// Reads a snapshot of this release or an older one.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        if Self::is_bridged_snapshot(bytes) {
            return Self::decode_bridged(bytes);
        }
        if let Some(old) = bytes.strip_prefix(&v0_4::HEADER) {
            return v0_4::decode(old);
        }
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
        let old = self.map.globals.rules;
        self.map.globals.rules = rules.max(old);
        if old < Rules::V0_4 && rules >= Rules::V0_4 {
            self.deal_sides();
            self.map.globals.floor = self.map.globals.settled.max(self.map.globals.floor);
            self.turned_owned.clear();
        }
        if old < Rules::V0_5 {
            self.guard_unrestored();
            self.age_older_pages();
        }
    }

    /// Up to release 0.3.0 only the readers of a pooled shard's primary table held up its writes.
    pub(super) fn raise_released_barriers(&mut self, id: ShardId, row: &mut Shard) {
        let old = &self.map.shards[id.index()];
        let was_pooled = !old.placement.owned;
        let has_readers =
            was_pooled || self.turned_owned.get(&id) > Some(&self.map.globals.settled);
        if has_readers && old.tables.replicas.first() != row.tables.replicas.first() {
            row.retabled = self.barrier();
        }
        if was_pooled && row.placement.owned {
            let version = self.barrier();
            self.turned_owned.insert(id, version);
        }
    }

    /// The generation of `new` tables, in place of any `old` ones. A draft of one replica must match the
    /// table that it joins. Tables of a former format keep it while they keep their size, since they have more slots.
    pub(super) fn generation_of(&self, new: &Tables, old: Option<&Tables>) -> Option<MapVersion> {
        match old {
            Some(old) if new.replicas.len() == 1 => old.generation,
            Some(old) if old.is_former() && old.buckets == new.buckets => None,
            _ => (!self.before_format(FIRST_WITH_CHECKS)).then_some(new.born),
        }
    }

    /// Release 0.4.0 believed each last table of a former format once a loss was accepted.
    pub(super) fn accept_former_tables(&mut self) {
        let awaits = |row: &Shard| row.tables.await_acceptance();
        let believes = self.map.before(Rules::V0_5) && !self.before_format(FIRST_WITH_CHECKS);
        if believes && self.map.shards.iter().any(awaits) {
            self.edit_shards(awaits, |_, row| accept(&mut row.tables));
            self.note_forfeit();
        }
    }

    pub(super) fn rule_on_tables(&mut self, rulings: &[(ShardId, Ruling)]) {
        let mut is_any_settled = false;
        for &(id, ruling) in rulings {
            let row = self.map.shards.get(id.index()).filter(|row| ruling.settles(&row.tables));
            let Some(mut row) = row.cloned() else { continue };
            if ruling == Ruling::GivenUp {
                for tables in row.draft.take().into_iter().chain([row.tables.clone()]) {
                    self.retire_tables(&tables);
                }
                for replica in row.tables.replicas.clone() {
                    row.unmap_table(replica.server, &self.map);
                }
                row.tables.stale.clear();
            }
            accept(&mut row.tables);
            self.replace_shard(id, row);
            is_any_settled = true;
        }
        if is_any_settled {
            self.note_accepted_damage();
            self.note_forfeit();
        }
    }

    /// A node's recovery is about to end. If its log had no footers and has lost a replica, nothing shows that
    /// all of it was read.
    pub(super) fn doubt_footerless_log(&mut self, evicted: Incarnation) {
        let is_short =
            |(_, row): (_, &Segment)| row.state.writer() == Some(evicted) && row.replicas.len() < 2;
        if self.map.is_marked(Mark::Footerless(evicted)) && self.map.all_segments().any(is_short) {
            self.edit_shards(
                |row| row.placement.steward == evicted,
                |_, row| row.tables.is_doubted = true,
            );
        }
    }

    fn is_uncleaned(&self) -> bool {
        self.tally.segments_cleaned == 0 && self.map.shards.iter().any(|row| row.tables.is_former())
    }

    /// The mark must go in the very version that frees a victim.
    pub(super) fn review_uncleaned(&mut self) {
        if self.map.is_marked(Mark::Uncleaned) {
            self.set_mark(Mark::Uncleaned, self.is_uncleaned());
        }
    }

    pub(super) fn upgrade(&mut self, pool_format: u16) {
        if self.map.settings.pool_format < pool_format {
            let shards = (0..self.map.shards.len() as u32).map(ShardId);
            shards.for_each(|id| self.set_mark(Mark::Unchecked(id), pool_format == 3));
            let unrecovered =
                self.map.recoveries.iter().filter(|(_, row)| !row.done).map(|(id, _)| id);
            let converts = pool_format >= FIRST_WITH_CHECKS;
            if converts && self.before_format(3) {
                for id in Vec::from_iter(self.map.members.keys().chain(unrecovered).copied()) {
                    self.set_mark(Mark::Footerless(id), true);
                }
            }
            if converts && !self.map.before(Rules::V0_5) {
                self.set_mark(Mark::Uncleaned, self.is_uncleaned());
            }
            self.change(Change::Settings(Settings { pool_format, ..self.map.settings }));
        }
    }
}

fn accept(tables: &mut Tables) {
    (tables.is_accepted, tables.is_doubted) = (tables.all_replicas().count() == 1, false);
}
