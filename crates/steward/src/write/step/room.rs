//! Which changes may take room while puts are stopped.
//!
//! Freeing room needs room: a live record is logged again before its victim goes, and a slot is emptied by an
//! entry in the log. Both give back more than they take. A tombstone, or what is left of a hash, may not. So
//! those stop once room is [scarce](hotshard_map::Globals::scarce). A key with ids is then [buried](Slot::buried),
//! and a record that would shrink stays as it is, with its [slack](crate::upkeep::slack).

use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_format::write::Write;
use hotshard_map::Segment;

use super::{WriteStep, longest_entry};
use crate::write::apply::{State, Terms};
use crate::write::ids::Recent;

/// Why a slot is to change.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    Request,
    Upkeep,
}

/// Whether a write of fields or expiry times would delete something from this key, or else change nothing.
pub(super) fn only_deletes(write: &Write, state: &State<'_>, terms: Terms) -> bool {
    let may_delete = |step: &Write| {
        !step.stores()
            || matches!(
                step,
                Write::DeleteFields(_)
                    | Write::RemoveMembers(_)
                    | Write::Expire { .. }
                    | Write::ExpireFields { .. }
                    | Write::GetAndExpire(_)
                    | Write::GetAndExpireFields { .. }
            )
    };
    write.steps().iter().all(may_delete) && {
        let mut after = state.clone();
        _ = after.apply(write.clone(), terms);
        !after.changed || after.value_length() < state.value_length()
    }
}

impl WriteStep<'_> {
    /// Whether the slot may get a record of this `length` in place of its own, or none.
    pub(super) fn may_change(&mut self, old: Slot, length: Option<usize>, cause: Cause) -> bool {
        // The rest of the open segment is the cleaner's, in case the pool has no other.
        let bytes = length.unwrap_or(0) + longest_entry(&self.ctx.map.settings);
        self.ctx.map.globals.space.has_room()
            || self.is_in_victim(old.base())
            || length.is_none_or(|it| self.has_claim(old, it, cause)) && self.log.admits(bytes)
    }

    /// Whether the free segments may be spent on such a record.
    #[inline]
    pub(super) fn has_claim(&self, old: Slot, length: usize, cause: Cause) -> bool {
        let globals = &self.ctx.map.globals;
        let is_allowed = match cause {
            _ if globals.scarce => false,
            Cause::Request => true,
            // A record that frees next to nothing would use up the reserve, and leave garbage too thin to clean.
            Cause::Upkeep => globals.space.has_room() || 2 * length <= old.size() as usize,
        };
        is_allowed || self.is_in_victim(old.base())
    }

    /// Whether this record has all that its key's tombstone needs, once the value in `state` has gone.
    pub(super) fn may_bury(&self, record: Record<'_>, state: &State<'_>) -> bool {
        record.role == Role::Value
            && record.loss.is_none()
            && state.known.is_none()
            && Recent::of(self.ctx, record).as_bytes() == state.ids.as_bytes()
    }

    pub(super) fn is_in_victim(&self, slot: Slot) -> bool {
        !(slot.is_lost() || slot.is_empty())
            && self.segments_of(slot).any(|row| row.state.is_victim())
    }

    pub(super) fn segments_of(&self, slot: Slot) -> impl Iterator<Item = &Segment> {
        slot.parts().filter_map(|part| self.ctx.map.segment(part.segment()))
    }
}
