//! Which pages of a shard's index the [`Inventory`] has counted.
//!
//! A page is counted once, by the first pass of the cleaner after the shard has come. Every later change of
//! its slots is published here, so it is never walked again unless the whole inventory is cleared.

use hotshard_context::Context;
use hotshard_format::ids::{MapVersion, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;

use crate::log::changes::Logged;
use crate::log::inventory::{Inventory, Item, footprint};
use crate::shard::ShardState;
use crate::upkeep::relist::Relisting;

#[derive(Default)]
pub struct Census {
    /// All pages are counted. That stays so in new tables, which have the same slots.
    pub is_whole: bool,
    /// The footprints of the records that are counted.
    pub live: u64,
    /// Slots may have come or gone without being published.
    is_doubted: bool,
    /// Slots were awaited when it began, so it holds for one pass only.
    pub has_gaps: bool,
    /// What the index had counted when the census began. A slot that is awaited later may have been passed over.
    awaitings: u32,
    /// Which pages are counted, in the tables of this birth.
    pages: Vec<bool>,
    born: MapVersion,
    /// What it has counted has yet to be met by the relisting.
    pub(super) relisting: Option<Relisting>,
}

impl Census {
    pub fn has_begun(&self) -> bool {
        self.is_whole || !self.pages.is_empty()
    }

    pub fn doubt(&mut self) {
        self.is_doubted = true;
    }

    #[inline]
    fn add(&mut self, ctx: &Context, inventory: &mut Inventory, shard: ShardId, slot: Slot) {
        for (part, bytes) in footprints(ctx, slot) {
            inventory.add(Item::new(shard, part), bytes);
            self.live += u64::from(bytes);
        }
    }
}

/// The slot's records, with the room that each takes.
#[inline]
pub fn footprints(ctx: &Context, slot: Slot) -> impl Iterator<Item = (Slot, u32)> + use<> {
    let (parts, segment_bytes) = (slot.parts(), ctx.map.settings.segment_bytes);
    let parts = parts.filter(|part| !part.is_empty() && !part.is_lost());
    parts.map(move |part| (part, footprint(part.size(), segment_bytes)))
}

impl ShardState {
    /// Takes no page as counted. What the inventory has of the shard stays there, as a surplus.
    pub fn begin_census(&mut self) {
        let has_gaps = self.index.awaited().len() > 0;
        self.census = Census { awaitings: self.index.awaitings, has_gaps, ..Census::default() };
    }

    /// Whether the inventory may lack a slot of a counted page that the census has not seen as awaited.
    pub fn is_miscounted(&self) -> bool {
        self.census.is_doubted || self.census.awaitings != self.index.awaitings
    }

    /// Whether slots may come to its index, or leave it, without being published. Each pass then counts all anew.
    pub fn is_unsteady(&self, ctx: &Context) -> bool {
        let lacks_tables = ctx.shard(self.id).tables.are_lost() || self.awaits_bequest(ctx);
        self.census.has_begun()
            && (self.is_miscounted()
                || self.census.has_gaps
                || self.index.has_lost_slots()
                || lacks_tables && self.index.keys().is_none())
    }

    /// Counts a page that is in memory, and says whether it was yet to be counted.
    pub fn count_page(&mut self, ctx: &Context, inventory: &mut Inventory, page: u32) -> bool {
        let (born, census) = (self.born(), &mut self.census);
        if std::mem::replace(&mut census.born, born) != born || census.pages.is_empty() {
            (census.pages, census.live) = (vec![false; self.index.pages() as usize], 0);
        }
        let is_new = !std::mem::replace(&mut census.pages[page as usize], true);
        if is_new {
            self.index.used_slots(page).for_each(|slot| census.add(ctx, inventory, self.id, slot));
        }
        is_new
    }

    /// Follows a change that is published.
    #[inline]
    pub fn count_change(
        &mut self,
        ctx: &Context,
        inventory: &mut Inventory,
        &Logged { position, old, new, .. }: &Logged,
    ) {
        let page = || self.census.pages.get(self.index.page_of(position) as usize);
        if !(self.census.is_whole || self.census.born == self.born() && page() == Some(&true)) {
            return;
        }
        if upheld(Rule::CountPublished) {
            self.census.add(ctx, inventory, self.id, new);
        }
        for (part, bytes) in footprints(ctx, old) {
            inventory.remove(Item::new(self.id, part), bytes);
            self.census.live = self.census.live.saturating_sub(bytes.into());
        }
    }
}
