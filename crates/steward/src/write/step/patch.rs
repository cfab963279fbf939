//! When a hash or a set is logged as a [patch](hotshard_format::patch), and when it is *folded*, or logged whole again.
//!
//! Each patch repeats the changes since its base. A hash is folded once its patches have taken as many bytes
//! as a fold does, which costs at most twice what the best choice would have. Changes of `c` bytes to a
//! hash of `h` so log about `√(2ch)` each, and about `2c` if they go to the same few fields.

use hotshard_format::patch::Patch;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_map::{Mark, Space};

use super::WriteStep;

/// A shorter hash costs less to log whole than its lookups would pay for a second read. Where segments are
/// tiny, it is this part of one.
const SHORTEST: (usize, usize) = (4 << 10, 16);
/// A patch and its base take at most one part in this many more than the hash alone would.
const MOST_WASTE: usize = 4;
/// A hash, with its ids, is at most one part in this many longer than its base. The cleaner counts a base as the
/// room that its move will take, and that move is a fold.
const MOST_GROWTH: usize = 16;

impl WriteStep<'_> {
    /// The patch to log for the record `next`, which follows `last` in this slot, or nothing if it goes whole.
    #[inline]
    pub(super) fn patch(
        &self,
        old: Slot,
        last: Option<Record<'_>>,
        next: Option<Record<'_>>,
    ) -> Vec<u8> {
        let shortest = SHORTEST.0.min(self.ctx.map.settings.segment_bytes as usize / SHORTEST.1);
        let pair = last.zip(next).filter(|(last, next)| {
            next.kind.has_parts() && last.kind == next.kind && next.value.len() >= shortest
        });
        pair.and_then(|(last, next)| self.patch_if_it_pays(old, last, next)).unwrap_or_default()
    }

    fn patch_if_it_pays(&self, old: Slot, last: Record<'_>, next: Record<'_>) -> Option<Vec<u8>> {
        let (map, base) = (&self.ctx.map, old.base());
        // An acknowledged write is on two servers, and a pool that is short of room takes no waste.
        let is_sound = map.is_whole(&map.segment(base.segment())?.replicas)
            && !map.is_marked(Mark::LostRecords(base.segment()));
        let is_allowed = map.globals.space == Space::Ample;
        let (counted, whole) = (base.size() as usize, next.length());
        let is_counted = whole <= counted + counted / MOST_GROWTH;
        (is_allowed && is_sound && is_counted && !self.is_in_victim(base)).then_some(())?;
        let patch = self.encode_patch(old, last, next)?;
        let pays = Patch::decode(&patch)?.written() as usize <= whole
            && counted + patch.len() <= whole + whole / MOST_WASTE;
        pays.then_some(patch)
    }

    /// Whether only the slot's patch has to leave a victim. A fold would take far more room than that frees.
    pub(super) fn moves_patch_alone(&self, old: Slot) -> bool {
        self.is_in_victim(old.own()) && !self.is_in_victim(old.base())
    }

    pub(super) fn encode_patch(
        &self,
        old: Slot,
        last: Record<'_>,
        next: Record<'_>,
    ) -> Option<Vec<u8>> {
        let (at, _) = self.ctx.map.known_record(old.base(), self.ctx.map.version)?;
        // A cached record keeps its patch when a relocation folds it.
        let patch = match old.is_patched() {
            true => Some(Patch::decode(last.patch).filter(|it| it.base().0 == at)?),
            false => None,
        };
        Patch::encode((at, old.base().size()), patch, last.value, next.value)
    }
}
