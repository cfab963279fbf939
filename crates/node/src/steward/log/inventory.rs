//! Where in the pool this steward's live records lie, so that a victim is emptied without a walk.
//!
//! It follows each change of a [counted](crate::steward::upkeep::census) slot. It may hold too much, such as the
//! records of a shard that has left, but never too little. Each *zone* of a segment has a count of its records,
//! and a list of them unless memory is short. The densest zones lose their lists first, since they are cleaned last.

use hotshard_format::Fingerprint;
use hotshard_format::batch::USUAL_UPDATE;
use hotshard_format::ids::{SegmentId, ShardId};
use hotshard_format::slot::Slot;
use rustc_hash::FxHashMap;

/// A zone is 1 MiB, so that going over a list takes about 20 µs, and 200 µs for the smallest records.
const ZONE_BITS: u32 = 20;
/// Of an offset within a zone, in units of 8 bytes.
const OFFSET_BITS: u32 = ZONE_BITS - 3;
const SIZE_BITS: u32 = 23;
const SHARD_BITS: u32 = u64::BITS - OFFSET_BITS - SIZE_BITS;
/// Zones are told apart by this many grades of density.
const GRADES: usize = 1 << 10;

/// The room that a record needs wherever it is moved. If only three fit in a segment, each takes a
/// third of it, and moving them frees nothing however much of it they leave unused.
#[inline]
pub fn footprint(size: u32, segment_bytes: u32) -> u32 {
    if size < segment_bytes / 64 {
        size + USUAL_UPDATE as u32
    } else {
        segment_bytes / (segment_bytes / size).max(1)
    }
}

/// A record that was live when it was last heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    pub segment: SegmentId,
    pub offset: u32,
    pub size: u32,
    pub of: Fingerprint,
}

impl Item {
    #[inline]
    pub fn new(shard: ShardId, slot: Slot) -> Self {
        let of = Fingerprint::new(shard, slot.tag());
        Self { segment: slot.segment(), offset: slot.offset(), size: slot.size(), of }
    }

    #[inline]
    fn zone(self) -> ZoneId {
        (self.segment, self.offset >> ZONE_BITS)
    }
}

type ZoneId = (SegmentId, u32);

/// An [`Item`] in its zone's list.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Entry {
    /// From the highest bit: the offset, the size and the shard.
    bits: u64,
    tag: u32,
}

impl Entry {
    #[inline]
    fn new(Item { offset, size, of, .. }: Item) -> Self {
        let place = u64::from(offset / 8) << SIZE_BITS | u64::from(size / 8);
        Self { bits: place << SHARD_BITS | u64::from(of.shard().0), tag: of.tag() }
    }

    #[inline]
    fn offset(self) -> u32 {
        (self.bits >> (SIZE_BITS + SHARD_BITS)) as u32
    }

    /// What names it within the zone: its offset, and as much of its tag as fits.
    #[inline]
    fn name(self) -> u32 {
        self.offset() << (u32::BITS - OFFSET_BITS) | self.tag >> OFFSET_BITS
    }

    fn item(self, (segment, zone): ZoneId) -> Item {
        let shard = ShardId(self.bits as u32 % (1 << SHARD_BITS));
        let size = (self.bits >> SHARD_BITS) as u32 % (1 << SIZE_BITS) * 8;
        let offset = (zone << ZONE_BITS) + self.offset() * 8;
        Item { segment, offset, size, of: Fingerprint::new(shard, self.tag) }
    }
}

/// A write only appends to it, since finding an entry would miss the processor's cache.
#[derive(Default)]
struct List {
    entries: Vec<Entry>,
    /// The names of those that have died.
    dead: Vec<u32>,
}

/// Gives the bytes by which the list's memory has grown.
#[inline]
fn push<T>(list: &mut Vec<T>, entry: T) -> u64 {
    let before = list.capacity();
    if list.len() == before {
        list.reserve_exact(4 + before / 4);
    }
    list.push(entry);
    ((list.capacity() - before) * size_of::<T>()) as u64
}

impl List {
    fn bytes(&self) -> u64 {
        (self.entries.capacity() * size_of::<Entry>() + self.dead.capacity() * size_of::<u32>())
            as u64
    }

    /// Leaves only the live entries, in the order of their offsets.
    fn purge(&mut self) {
        self.entries.sort_by_key(|entry| entry.name());
        self.dead.sort_unstable();
        let mut dead = std::mem::take(&mut self.dead).into_iter().peekable();
        self.entries.retain(|entry| {
            while dead.next_if(|&name| name < entry.name()).is_some() {}
            dead.next_if_eq(&entry.name()).is_none()
        });
        self.entries.shrink_to_fit();
    }
}

/// The list of a zone that is to be emptied, and its live bytes.
pub struct Taken(ZoneId, List, u32);

impl Taken {
    /// In records, and in bytes.
    pub fn size(&self) -> (u64, u64) {
        (self.1.entries.len().saturating_sub(self.1.dead.len()) as u64, self.2.into())
    }

    pub fn into_items(mut self) -> impl Iterator<Item = Item> {
        self.1.purge();
        self.1.entries.into_iter().map(move |entry| entry.item(self.0))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Count {
    bytes: i32,
    /// The sum of the records' names. With it, no record that was never counted can cancel one that was.
    names: u32,
}

struct Zone {
    live: Count,
    list: Option<List>,
}

impl Zone {
    fn live_bytes(&self) -> u32 {
        self.live.bytes.max(0) as u32
    }

    fn list_bytes(&self) -> u64 {
        self.list.as_ref().map_or(0, List::bytes)
    }

    fn grade(&self) -> usize {
        ((self.live_bytes() as usize * GRADES) >> ZONE_BITS).min(GRADES - 1)
    }
}

#[derive(Default)]
pub struct Inventory {
    /// A zone that is not here has no live record.
    zones: FxHashMap<ZoneId, Zone>,
    list_bytes: u64,
}

impl Inventory {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.list_bytes + (self.zones.capacity() * size_of::<(ZoneId, Zone)>()) as u64
    }

    /// Takes in a record with this [`footprint`].
    #[inline]
    pub fn add(&mut self, item: Item, bytes: u32) {
        let new = || Zone { live: Count::default(), list: Some(List::default()) };
        let (zone, entry) = (self.zones.entry(item.zone()).or_insert_with(new), Entry::new(item));
        zone.live.bytes = zone.live.bytes.saturating_add_unsigned(bytes);
        zone.live.names = zone.live.names.wrapping_add(entry.name());
        self.list_bytes += zone.list.as_mut().map_or(0, |list| push(&mut list.entries, entry));
    }

    #[inline]
    pub fn remove(&mut self, item: Item, bytes: u32) {
        let Some(zone) = self.zones.get_mut(&item.zone()) else { return };
        let name = Entry::new(item).name();
        zone.live.bytes = zone.live.bytes.saturating_sub_unsigned(bytes);
        zone.live.names = zone.live.names.wrapping_sub(name);
        if zone.live == Count::default() {
            return self.forget_zone(item.zone());
        }
        let Some(list) = &mut zone.list else { return };
        self.list_bytes += push(&mut list.dead, name);
        if list.dead.len() > list.entries.len() / 3 {
            self.list_bytes -= list.bytes();
            list.purge();
            self.list_bytes += list.bytes();
        }
    }

    fn forget_zone(&mut self, id: ZoneId) {
        self.list_bytes -= self.zones.remove(&id).map_or(0, |zone| zone.list_bytes());
    }

    /// Takes note that a segment has left the map.
    pub fn forget(&mut self, segment: SegmentId, segment_bytes: u32) {
        zones_of(segment, segment_bytes).for_each(|id| self.forget_zone(id));
    }

    /// Empties it for a new count. It keeps its memory, since freeing all at once would hold up requests.
    pub fn clear(&mut self) {
        for zone in self.zones.values_mut() {
            zone.live = Count::default();
            let list = zone.list.get_or_insert_default();
            list.entries.clear();
            list.dead.clear();
        }
    }

    /// Moves a segment's lists to `taken`, and says whether they have all its live records.
    pub fn take(&mut self, segment: SegmentId, segment_bytes: u32, taken: &mut Vec<Taken>) -> bool {
        let mut is_whole = true;
        for id in zones_of(segment, segment_bytes) {
            let Some(zone) = self.zones.get_mut(&id) else { continue };
            is_whole &= zone.list.is_some() || zone.live == Count::default();
            self.list_bytes -= zone.list_bytes();
            taken.extend(zone.list.take().map(|list| Taken(id, list, zone.live_bytes())));
        }
        is_whole
    }

    /// The live bytes of each zone, by its segment.
    pub fn live(&self) -> impl Iterator<Item = (SegmentId, u32)> {
        self.zones.iter().map(|(&(segment, _), zone)| (segment, zone.live_bytes()))
    }

    /// Drops the lists of the densest zones if it takes more memory than this, and then a sixteenth more.
    pub fn fit(&mut self, most: u64) {
        if self.bytes() <= most || self.list_bytes == 0 {
            return;
        }
        let mut by_grade = [0; GRADES];
        self.zones.values().for_each(|zone| by_grade[zone.grade()] += zone.list_bytes());
        let (mut least, mut excess) = (GRADES - 1, self.bytes() - most + most / 16);
        while least > 0 && by_grade[least] < excess {
            (least, excess) = (least - 1, excess - by_grade[least]);
        }
        for zone in self.zones.values_mut() {
            let is_on_the_edge = zone.grade() == least && excess > 0;
            if is_on_the_edge || zone.grade() > least {
                let bytes = zone.list.take().map_or(0, |list| list.bytes());
                excess = excess.saturating_sub(if is_on_the_edge { bytes } else { 0 });
                self.list_bytes -= bytes;
            }
        }
    }
}

fn zones_of(segment: SegmentId, segment_bytes: u32) -> impl Iterator<Item = ZoneId> {
    (0..segment_bytes.div_ceil(1 << ZONE_BITS)).map(move |zone| (segment, zone))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hotshard_format::MAX_SEGMENT_BYTES;
    use proptest::prelude::*;

    use super::*;

    fn item(segment: u32, nth: u32) -> Item {
        let of = Fingerprint::new(ShardId(65_535 - nth), nth.wrapping_mul(0x85EB_CA6B) | 1);
        Item { segment: SegmentId(segment), offset: nth * 160_008, size: 8 << (nth % 19), of }
    }

    fn take(inventory: &mut Inventory, segment: u32) -> Option<Vec<Item>> {
        let mut taken = Vec::new();
        let is_whole = inventory.take(SegmentId(segment), MAX_SEGMENT_BYTES, &mut taken);
        is_whole.then(|| taken.into_iter().flat_map(Taken::into_items).collect())
    }

    #[test]
    fn the_densest_segments_lose_their_lists_and_need_none_once_they_are_dead() {
        let mut inventory = Inventory::default();
        for (segment, bytes) in (0..).zip([9000, 2000, 8000, 3000]) {
            inventory.add(item(segment, 1), bytes);
        }
        inventory.fit(inventory.bytes() - inventory.list_bytes / 4);
        inventory.remove(item(2, 1), 8000);
        let lists = [0, 1, 2, 3].map(|segment| take(&mut inventory, segment));
        assert_eq!(lists, [None, Some(vec![item(1, 1)]), Some(vec![]), Some(vec![item(3, 1)])]);
        assert_eq!(take(&mut inventory, 1), None, "a victim that was spared has no list left");
    }

    proptest! {
        #[test]
        fn a_whole_list_agrees_with_a_set(
            steps in proptest::collection::vec((0u32..3, 0u32..100), 1..900), most in 0u64..20_000,
        ) {
            let (mut inventory, mut twin) = (Inventory::default(), BTreeSet::new());
            for item in steps.into_iter().map(|(segment, nth)| item(segment, nth)) {
                if twin.insert(item) {
                    inventory.add(item, item.size);
                } else {
                    twin.remove(&item);
                    inventory.remove(item, item.size);
                }
                inventory.fit(most);
                prop_assert!(inventory.bytes() <= most || inventory.list_bytes == 0);
            }
            let live = inventory.live().map(|(_, bytes)| bytes);
            prop_assert_eq!(live.sum::<u32>(), twin.iter().map(|item| item.size).sum::<u32>());
            for segment in 0..3 {
                let own = twin.iter().filter(|item| item.segment.0 == segment);
                prop_assert!(take(&mut inventory, segment).is_none_or(|list| list.iter().eq(own)));
            }
            prop_assert_eq!(inventory.list_bytes, 0);
        }
    }
}
