//! The queue of victims as this steward sees it, and which of them its passes have taken.

use hotshard_context::Context;
use hotshard_format::ids::{MapVersion, SegmentId};
use hotshard_map::SegmentState;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
struct Queued {
    /// The number of the first pass that has kept it. All later ones do, since they may have shards that were not in that.
    taken: Option<u64>,
}

#[derive(Default)]
pub struct Victims {
    all: FxHashMap<SegmentId, Queued>,
    withdrawn: MapVersion,
}

impl Victims {
    /// Follows one segment's row in the map, and says whether it has left the queue.
    pub fn follow(&mut self, ctx: &Context, id: SegmentId) -> bool {
        if ctx.map.segment(id).is_some_and(|row| row.state.is_victim()) {
            self.all.entry(id).or_default();
            return false;
        }
        self.all.remove(&id).is_some()
    }

    /// Whether the queue has been withdrawn since the last call. A segment may have come back in the same version.
    pub fn were_withdrawn(&mut self, ctx: &Context) -> bool {
        let withdrawn = ctx.map.globals.cleaning.withdrawn;
        let is_news = std::mem::replace(&mut self.withdrawn, withdrawn) < withdrawn;
        if is_news {
            self.all.values_mut().for_each(|it| it.taken = None);
        }
        is_news
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn ids(&self) -> impl Iterator<Item = SegmentId> {
        self.all.keys().copied()
    }

    /// The victims of the present pass, or else of the last, in the order of their ids.
    pub fn taken(&self) -> Vec<SegmentId> {
        let mut taken = Vec::from_iter(self.ids().filter(|id| self.is_taken(*id)));
        taken.sort_unstable();
        taken
    }

    #[inline]
    pub fn is_taken(&self, id: SegmentId) -> bool {
        self.all.get(&id).is_some_and(|it| it.taken.is_some())
    }

    /// Whether it is still queued since this pass had it.
    pub fn was_in(&self, ctx: &Context, pass: u64, id: SegmentId) -> bool {
        ctx.map.globals.cleaning.withdrawn == self.withdrawn
            && self.all.get(&id).and_then(|it| it.taken).is_some_and(|taken| taken <= pass)
    }

    pub fn has_forfeits(&self, ctx: &Context) -> bool {
        self.ids()
            .filter_map(|id| ctx.map.segment(id))
            .any(|row| row.state == SegmentState::Forfeit)
    }

    /// Takes all for a pass, but for those that must wait.
    pub fn take(&mut self, pass: u64, waiting: &FxHashSet<SegmentId>) -> Vec<SegmentId> {
        for (_, it) in self.all.iter_mut().filter(|(id, _)| !waiting.contains(id)) {
            it.taken.get_or_insert(pass);
        }
        self.taken()
    }

    /// Whether a victim that no report has had would be in the next, if the pass left these for later.
    pub fn gains_without(&self, pass: u64, left: &FxHashSet<SegmentId>) -> bool {
        let mut new = self.all.iter().filter(|(_, it)| it.taken.is_none_or(|taken| taken == pass));
        new.any(|(id, _)| !left.contains(id))
    }

    /// Takes those of these victims out of the pass that were in no earlier one.
    pub fn leave(&mut self, pass: u64, left: &FxHashSet<SegmentId>) {
        for (_, it) in self.all.iter_mut().filter(|(id, _)| left.contains(id)) {
            it.taken.take_if(|taken| *taken == pass);
        }
    }
}
