//! Where in the pool this steward's live records lie, so that a victim is emptied without a walk.
//!
//! It follows each change of a [counted](crate::upkeep::census) slot. It may hold too much, such as the
//! records of a shard that has left, but never too little. Each *zone* of a segment has a count of its records,
//! and a list of them unless memory is short. The densest segments lose their lists first, since they are cleaned last.
//!
//! A [relisting](crate::upkeep::relist) brings lists back. It changes no count, so all else stays good meanwhile.
//!
//! A large pool has millions of zones, so nothing goes over them all.

use std::cmp::Reverse;

use hotshard_format::Fingerprint;
use hotshard_format::batch::USUAL_UPDATE;
use hotshard_format::ids::{SegmentId, ShardId};
use hotshard_format::slot::Slot;
use hotshard_wire::prefetch::prefetch_at;
use rustc_hash::FxHashSet;

/// A zone is 1 MiB, so that going over a list takes about 20 µs, and 200 µs for the smallest records.
const ZONE_BITS: u32 = 20;
/// Of an offset within a zone, in units of 8 bytes.
const OFFSET_BITS: u32 = ZONE_BITS - 3;
const SIZE_BITS: u32 = 23;
const SHARD_BITS: u32 = u64::BITS - OFFSET_BITS - SIZE_BITS;
/// Segments are told apart by this many grades of density.
const GRADES: usize = 1 << 10;
/// The most bytes of lists that are dropped beyond need, since freeing them holds up requests.
const MOST_SLACK: u64 = 4 << 20;
/// A list is purged when one part in this many has died. After a load all lists age together, and a
/// higher peak would cost some their place in memory, and later a walk.
const DEAD_SHARE: usize = 6;
/// So many changes are taken in together, so that their cache misses overlap.
const BURST: usize = 64;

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

pub type ZoneId = (SegmentId, u32);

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
#[derive(Clone, Default)]
struct List {
    entries: Vec<Entry>,
    /// The names of those that have died.
    dead: Vec<u32>,
}

#[inline]
fn push<T>(list: &mut Vec<T>, entry: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(8 + list.len() / 8);
    }
    list.push(entry);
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

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Count {
    bytes: i32,
    /// The sum of the records' names. With it, no record that was never counted can cancel one that was.
    names: u32,
}

#[derive(Default)]
struct Zone {
    live: Count,
    list: Option<List>,
}

impl Zone {
    fn is_empty(&self) -> bool {
        self.live == Count::default()
    }

    #[inline]
    fn sums(&self) -> Sums {
        let listed = self.list.as_ref().map_or(0, List::bytes);
        Sums { live: self.live.bytes.max(0) as u64, listed }
    }

    #[inline]
    fn count(&mut self, entry: Entry, bytes: i32, is_victim: bool, lists: Lists) {
        if self.is_empty() {
            if bytes < 0 {
                return;
            }
            self.list.get_or_insert_default();
        }
        let name = entry.name();
        self.live.bytes = self.live.bytes.saturating_add(bytes);
        if bytes >= 0 {
            self.live.names = self.live.names.wrapping_add(name);
            return self.list.iter_mut().for_each(|list| push(&mut list.entries, entry));
        }
        self.live.names = self.live.names.wrapping_sub(name);
        if self.is_empty() {
            self.list = None;
        } else if let Some(list) = self.list.as_mut().filter(|_| lists != Lists::Filling) {
            push(&mut list.dead, name);
            // A victim's list is about to go as a whole.
            if !is_victim && list.dead.len() > list.entries.len() / DEAD_SHARE {
                list.purge();
            }
        }
    }

    /// It keeps its list's memory.
    fn clear(&mut self) {
        self.live = Count::default();
        if let Some(list) = &mut self.list {
            list.entries.clear();
            list.dead.clear();
        }
    }
}

/// Of some zones: the bytes that are live in them, and those that their lists take.
#[derive(Clone, Copy, Default)]
struct Sums {
    live: u64,
    listed: u64,
}

impl Sums {
    #[inline]
    fn replace(&mut self, old: Self, new: Self) {
        self.live = self.live + new.live - old.live;
        self.listed = self.listed + new.listed - old.listed;
    }
}

/// How a segment's lists came about.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Lists {
    /// They have just what is counted.
    #[default]
    Exact,
    /// A relisting has yet to end. Deaths are left out, since one could cancel the only entry of a
    /// record whose slot has moved behind the walk.
    Filling,
    /// They may have entries that are not counted.
    Loose,
}

/// What is counted in one segment.
#[derive(Default)]
struct Account {
    sums: Sums,
    /// Its zones are of an earlier count, and are cleared when they are next used.
    is_void: bool,
    /// It is being emptied, so it keeps its lists.
    is_victim: bool,
    lists: Lists,
    /// The bytes that have been met or have come since the last relisting began.
    met: u64,
    /// So many of the bytes that are counted are known to be of shards that have left.
    surplus: u64,
    zones: Box<[Zone]>,
}

impl Account {
    fn live(&self) -> u64 {
        self.sums.live.saturating_sub(self.surplus)
    }

    fn is_listed(&self) -> bool {
        let is_whole = |zone: &Zone| zone.is_empty() || zone.list.is_some();
        self.is_void || self.lists != Lists::Filling && self.zones.iter().all(is_whole)
    }
}

/// A record that has come, or with negative `bytes` one that has died.
#[derive(Clone, Copy)]
struct Note {
    zone: ZoneId,
    entry: Entry,
    bytes: i32,
}

#[derive(Default)]
pub struct Inventory {
    /// The changes that the accounts do not show yet, in their order.
    notes: Vec<Note>,
    /// By segment.
    accounts: Vec<Account>,
    zones: usize,
    sums: Sums,
    victims: Vec<SegmentId>,
    /// The memory that it was last to fit in.
    most: u64,
}

impl Inventory {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        let accounts = self.accounts.len() * size_of::<Account>();
        self.sums.listed + (accounts + self.zones * size_of::<Zone>()) as u64
    }

    /// Takes in a record with this [`footprint`].
    #[inline]
    pub fn add(&mut self, item: Item, bytes: u32) {
        self.note(item, bytes as i32);
    }

    #[inline]
    pub fn remove(&mut self, item: Item, bytes: u32) {
        self.note(item, -(bytes as i32));
    }

    #[inline]
    fn note(&mut self, item: Item, bytes: i32) {
        self.notes.push(Note { zone: item.zone(), entry: Entry::new(item), bytes });
        if self.notes.len() == BURST {
            self.take_in_notes();
        }
    }

    fn take_in_notes(&mut self) {
        let (mut notes, mut ends) = (std::mem::take(&mut self.notes), [std::ptr::null(); BURST]);
        for (note, end) in notes.iter().zip(&mut ends) {
            let account = self.accounts.get(note.zone.0.index());
            let zone = account.and_then(|account| account.zones.get(note.zone.1 as usize));
            *end = match zone.and_then(|zone| zone.list.as_ref()) {
                Some(list) if note.bytes < 0 => list.dead.as_ptr_range().end.cast(),
                Some(list) => list.entries.as_ptr_range().end.cast(),
                None => std::ptr::from_ref(note).cast(),
            };
        }
        ends[..notes.len()].iter().copied().for_each(prefetch_at);
        notes.drain(..).for_each(|note| self.count(note));
        self.notes = notes;
    }

    #[inline]
    fn count(&mut self, Note { zone: (segment, zone), entry, bytes }: Note) {
        let (segment, zone) = (segment.index(), zone as usize);
        if self.accounts.get(segment).is_none_or(|it| it.is_void || it.zones.len() <= zone) {
            self.open(segment, zone);
        }
        let account = &mut self.accounts[segment];
        let zone = &mut account.zones[zone];
        let before = zone.sums();
        zone.count(entry, bytes, account.is_victim, account.lists);
        account.met += bytes.max(0) as u64;
        account.sums.replace(before, zone.sums());
        self.sums.replace(before, zone.sums());
    }

    #[cold]
    fn open(&mut self, segment: usize, zone: usize) {
        self.accounts.resize_with(self.accounts.len().max(segment + 1), Account::default);
        let account = &mut self.accounts[segment];
        let mut zones = std::mem::take(&mut account.zones).into_vec();
        if std::mem::take(&mut account.is_void) {
            zones.iter_mut().for_each(Zone::clear);
        }
        let more = (zone + 1).saturating_sub(zones.len());
        zones.reserve_exact(more);
        zones.resize_with(zones.len() + more, Zone::default);
        (account.zones, self.zones) = (zones.into(), self.zones + more);
    }

    /// Takes note that a segment has left the map.
    pub fn forget(&mut self, segment: SegmentId) {
        self.take_in_notes();
        if let Some(account) = self.accounts.get_mut(segment.index()).map(std::mem::take) {
            self.sums.replace(account.sums, Sums::default());
            self.zones -= account.zones.len();
        }
    }

    /// Empties it for a new count. It keeps its memory, since freeing all at once would hold up requests.
    pub fn clear(&mut self) {
        self.notes.clear();
        self.sums.live = 0;
        for account in &mut self.accounts {
            (account.sums.live, account.is_void) = (0, true);
            (account.lists, account.surplus) = (Lists::Exact, 0);
        }
    }

    /// Keeps the lists of these segments until the next call, and gives those whose lists lack live records.
    /// The others, and all once it is cleared, also get what is counted later.
    pub fn set_victims(&mut self, victims: Vec<SegmentId>) -> FxHashSet<SegmentId> {
        self.take_in_notes();
        let count = victims.iter().map(|id| id.index() + 1).fold(self.accounts.len(), usize::max);
        self.accounts.resize_with(count, Account::default);
        self.victims.iter().for_each(|id| self.accounts[id.index()].is_victim = false);
        victims.iter().for_each(|id| self.accounts[id.index()].is_victim = true);
        self.victims = victims;
        self.victims.iter().copied().filter(|id| !self.accounts[id.index()].is_listed()).collect()
    }

    /// Begins new lists for the victims that lack them, and for the sparsest other segments whose lists would fit.
    pub fn begin_relisting(&mut self) {
        self.take_in_notes();
        let (mut order, mut listed) = (Vec::new(), Sums::default());
        for (nth, account) in self.accounts.iter_mut().enumerate() {
            account.met = 0;
            order.push((!account.is_victim, account.live(), nth));
            listed.replace(
                Sums::default(),
                if account.sums.listed > 0 { account.sums } else { Sums::default() },
            );
        }
        order.sort_unstable();
        // The live bytes whose lists would fit, by the lists that there are.
        let room = self.most.saturating_sub(self.bytes() - self.sums.listed);
        let mut room = room as f64 * listed.live as f64 / listed.listed.max(1) as f64;
        for (is_other, live, nth) in order {
            room -= live as f64;
            if is_other && room < 0.0 {
                break;
            }
            let account = &mut self.accounts[nth];
            if !account.is_listed() {
                account.zones.iter_mut().for_each(|zone| zone.list = Some(List::default()));
                self.sums.listed -= std::mem::take(&mut account.sums.listed);
                account.lists = Lists::Filling;
            }
        }
    }

    /// Takes in a record that a relisting has met, with its [`footprint`].
    #[inline]
    pub fn meet(&mut self, item: Item, bytes: u32) {
        let (segment, zone) = item.zone();
        let Some(account) = self.accounts.get_mut(segment.index()) else { return };
        account.met += u64::from(bytes);
        if account.lists == Lists::Filling
            && let Some(Zone { list: Some(list), .. }) = account.zones.get_mut(zone as usize)
        {
            let before = list.bytes();
            push(&mut list.entries, Entry::new(item));
            account.sums.listed += list.bytes() - before;
            self.sums.listed += list.bytes() - before;
        }
    }

    /// It has now met all records that were counted when the relisting began, and are still this steward's.
    pub fn end_relisting(&mut self) {
        self.take_in_notes();
        for account in &mut self.accounts {
            account.surplus = account.surplus.max(account.sums.live.saturating_sub(account.met));
            if account.lists == Lists::Filling {
                account.lists = Lists::Loose;
            }
        }
    }

    fn used_zones(&self, segment: SegmentId) -> impl Iterator<Item = (ZoneId, &Zone)> {
        let account = self.accounts.get(segment.index()).filter(|account| !account.is_void);
        let zones = (0..).zip(account.into_iter().flat_map(|account| &account.zones));
        zones.filter(|(_, zone)| !zone.is_empty()).map(move |(nth, zone)| ((segment, nth), zone))
    }

    fn used_in(&self, segments: &[SegmentId]) -> impl Iterator<Item = (ZoneId, &Zone)> {
        segments.iter().flat_map(|&id| self.used_zones(id))
    }

    /// The zones of these victims that have a list, the first to be emptied last.
    pub fn zones_to_empty(&mut self, victims: &[SegmentId]) -> Vec<ZoneId> {
        self.take_in_notes();
        let listed = self.used_in(victims).filter(|(_, zone)| zone.list.is_some());
        let mut zones = Vec::from_iter(listed.map(|(id, _)| id));
        zones.reverse();
        self.put_lightest_last(&mut zones);
        zones
    }

    /// The victims with the least in them are emptied first. A steward that falls behind then holds up few of them, and
    /// those are mostly its own.
    pub fn put_lightest_last(&self, zones: &mut [ZoneId]) {
        let live = |id: &SegmentId| self.accounts.get(id.index()).map_or(0, Account::live);
        zones.sort_by_key(|(id, _)| Reverse(live(id)));
    }

    /// How many records the lists of these victims have, and how many bytes are live in them.
    pub fn left_in(&mut self, victims: &[SegmentId]) -> (u64, u64) {
        self.take_in_notes();
        self.used_in(victims).fold((0, 0), |(records, bytes), (_, zone)| {
            let listed = |list: &List| list.entries.len().saturating_sub(list.dead.len()) as u64;
            (records + zone.list.as_ref().map_or(0, listed), bytes + zone.sums().live)
        })
    }

    /// The live records in a zone of a victim. It forgets those whose shards have left.
    pub fn items(
        &mut self,
        id: ZoneId,
        is_here: impl Fn(ShardId) -> bool,
        segment_bytes: u32,
    ) -> Vec<Item> {
        self.take_in_notes();
        let account = self.accounts.get_mut(id.0.index()).filter(|it| it.is_victim && !it.is_void);
        let zone = account.and_then(|account| account.zones.get_mut(id.1 as usize));
        let Some(zone) = zone.filter(|zone| !zone.is_empty()) else { return Vec::new() };
        let mut list = zone.list.clone().expect("a victim keeps its lists");
        list.purge();
        let mut items = Vec::from_iter(list.entries.iter().map(|entry| entry.item(id)));
        for item in items.extract_if(.., |item| !is_here(item.of.shard())) {
            let (account, bytes) =
                (&mut self.accounts[id.0.index()], footprint(item.size, segment_bytes));
            if account.lists == Lists::Exact {
                account.surplus = account.surplus.saturating_sub(bytes.into());
                self.remove(item, bytes);
            }
        }
        items
    }

    /// All that is counted.
    pub fn live_bytes(&mut self) -> u64 {
        self.take_in_notes();
        self.sums.live
    }

    /// The part of that which is known to be of shards that have left.
    pub fn surplus(&self) -> u64 {
        self.accounts.iter().map(|account| account.surplus.min(account.sums.live)).sum()
    }

    /// The live bytes of each segment, in the order of their ids.
    pub fn live(&mut self) -> impl ExactSizeIterator<Item = u32> {
        self.take_in_notes();
        self.accounts.iter().map(|account| account.live().try_into().unwrap_or(u32::MAX))
    }

    /// Drops the lists of the densest segments if it takes more memory than this, and then up to a sixteenth more.
    pub fn fit(&mut self, most: u64, segment_bytes: u32) {
        self.take_in_notes();
        self.most = most;
        if self.bytes() <= most || self.sums.listed == 0 {
            return;
        }
        let bits = segment_bytes.next_power_of_two().ilog2();
        let grade = |it: &Account| ((it.live() as usize * GRADES) >> bits).min(GRADES - 1);
        let mut by_grade = [0; GRADES];
        let may_lose = |account: &Account| account.sums.listed > 0 && !account.is_victim;
        for account in self.accounts.iter().filter(|account| may_lose(account)) {
            by_grade[grade(account)] += account.sums.listed;
        }
        let mut excess = self.bytes() - most + MOST_SLACK.min(most / 16);
        let mut least = GRADES - 1;
        while least > 0 && by_grade[least] < excess {
            (least, excess) = (least - 1, excess - by_grade[least]);
        }
        for account in self.accounts.iter_mut().filter(|account| may_lose(account)) {
            let is_on_the_edge = grade(account) == least && excess > 0;
            if is_on_the_edge || grade(account) > least {
                account.zones.iter_mut().for_each(|zone| zone.list = None);
                let bytes = std::mem::take(&mut account.sums.listed);
                excess = excess.saturating_sub(if is_on_the_edge { bytes } else { 0 });
                self.sums.listed -= bytes;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use hotshard_format::MAX_SEGMENT_BYTES;
    use proptest::prelude::*;

    use super::*;

    fn item(segment: u32, nth: u32) -> Item {
        let of = Fingerprint::new(ShardId(65_535 - nth), nth.wrapping_mul(0x85EB_CA6B) | 1);
        Item { segment: SegmentId(segment), offset: nth * 160_008, size: 8 << (nth % 19), of }
    }

    fn take(inventory: &mut Inventory, segment: u32) -> Option<Vec<Item>> {
        inventory.set_victims(vec![SegmentId(segment)]).is_empty().then(|| {
            let zones = inventory.zones_to_empty(&[SegmentId(segment)]).into_iter().rev();
            zones.flat_map(|id| inventory.items(id, |_| true, MAX_SEGMENT_BYTES)).collect()
        })
    }

    #[test]
    fn the_densest_segments_lose_their_lists_and_need_none_once_they_are_dead() {
        let mut inventory = Inventory::default();
        for (segment, bytes) in (0..).zip([9000, 2000, 8000, 3000]) {
            inventory.add(item(segment, 1), bytes);
        }
        inventory.take_in_notes();
        inventory.fit(inventory.bytes() - inventory.sums.listed / 4, 1 << 20);
        inventory.remove(item(2, 1), 8000);
        let lists = [0, 1, 2, 3].map(|segment| take(&mut inventory, segment));
        assert_eq!(lists, [None, Some(vec![item(1, 1)]), Some(vec![]), Some(vec![item(3, 1)])]);
    }

    #[test]
    fn a_victim_keeps_its_list_through_its_pass_and_for_the_next() {
        let mut inventory = Inventory::default();
        inventory.add(item(0, 1), 100);
        inventory.set_victims(vec![SegmentId(0)]);
        inventory.fit(0, 1 << 20);
        for _ in 0..2 {
            assert_eq!(take(&mut inventory, 0), Some(vec![item(0, 1)]));
        }
        inventory.set_victims(Vec::new());
        inventory.fit(0, 1 << 20);
        assert_eq!(take(&mut inventory, 0), None);
    }

    #[test]
    fn the_records_of_a_shard_that_has_left_do_not_keep_a_victim() {
        let (mut inventory, [stays, leaves]) = (Inventory::default(), [item(0, 1), item(0, 2)]);
        let bytes = |item: Item| footprint(item.size, 1 << 20);
        [stays, leaves].into_iter().for_each(|item| inventory.add(item, bytes(item)));
        inventory.set_victims(vec![stays.segment]);
        assert_eq!(inventory.items(stays.zone(), |id| id == stays.of.shard(), 1 << 20), [stays]);
        assert_eq!(inventory.live_bytes(), bytes(stays).into());
        inventory.remove(stays, bytes(stays));
        assert_eq!(inventory.live_bytes(), 0);
    }

    #[test]
    fn a_death_in_a_freed_segment_cancels_nothing_in_the_next_with_its_number() {
        let (mut inventory, item) = (Inventory::default(), item(0, 1));
        inventory.remove(item, 100);
        inventory.forget(item.segment);
        inventory.add(item, 100);
        assert_eq!(take(&mut inventory, 0), Some(vec![item]));
    }

    #[test]
    fn the_lists_stay_small_while_a_load_is_overwritten() {
        const KEYS: u32 = 50_000;
        let nth = |n: u32| Item { offset: n % 10_000 * 400, size: 400, ..item(n / 10_000, 1) };
        let mut inventory = Inventory::default();
        (0..KEYS).for_each(|key| inventory.add(nth(key), 400));
        for put in 0..KEYS {
            inventory.add(nth(KEYS + put), 400);
            inventory.remove(nth(put * 7919 % KEYS), 400);
            assert!(inventory.bytes() < 17 * u64::from(KEYS), "{} at {put}", inventory.bytes());
        }
    }

    #[test]
    fn a_relisting_finds_the_surplus_and_lists_what_fits() {
        let mut inventory = Inventory::default();
        let all = [(0, 1, 1000), (1, 1, 500), (1, 2, 9000), (2, 1, 90_000), (3, 1, 95_000)];
        for (segment, nth, bytes) in all {
            inventory.add(item(segment, nth), bytes);
        }
        inventory.set_victims(vec![SegmentId(0)]);
        inventory.fit(0, 1 << 20);
        inventory.fit(inventory.bytes() + 120 * inventory.sums.listed, 1 << 20);
        inventory.set_victims(vec![SegmentId(3)]);
        inventory.begin_relisting();
        assert_eq!(take(&mut inventory, 3), None);
        for (segment, nth, bytes) in all.into_iter().filter(|it| it.1 == 1) {
            inventory.meet(item(segment, nth), bytes);
        }
        inventory.end_relisting();
        assert!(inventory.live().eq([1000, 500, 90_000, 95_000]));
        let lists = [1, 2, 3].map(|segment| take(&mut inventory, segment));
        assert_eq!(lists, [Some(vec![item(1, 1)]), None, Some(vec![item(3, 1)])]);
    }

    proptest! {
        /// Each record's slot is at one of 30 places, and may go to another with no new record.
        #[test]
        fn a_list_that_is_called_whole_has_every_live_record(
            steps in proptest::collection::vec((0u8..20, 0u32..3, 0u32..8, 0u32..30), 1..900),
        ) {
            let (mut inventory, mut slots) = (Inventory::default(), BTreeMap::new());
            let mut walk = None;
            for (step, segment, nth, place) in steps {
                let (item, bytes) = (item(segment, nth), |it: Item| footprint(it.size, MAX_SEGMENT_BYTES));
                match step {
                    0..6 => {
                        inventory.add(item, bytes(item));
                        if slots.insert(item, place).is_some() {
                            inventory.remove(item, bytes(item));
                        }
                    }
                    6 | 7 if slots.remove(&item).is_some() => inventory.remove(item, bytes(item)),
                    // Its shard leaves.
                    8 => _ = slots.remove(&item),
                    9 if place < 6 => inventory.fit(u64::from(place) * 200, MAX_SEGMENT_BYTES),
                    10 if inventory.set_victims(vec![item.segment]).is_empty() => {
                        let is_here = |id| slots.keys().any(|it| it.of.shard() == id);
                        let zones = inventory.zones_to_empty(&[item.segment]).into_iter();
                        let listed = zones.flat_map(|id| inventory.items(id, is_here, MAX_SEGMENT_BYTES));
                        let listed = BTreeSet::from_iter(listed);
                        prop_assert!(slots.keys().all(|it| it.segment != item.segment || listed.contains(it)));
                    }
                    _ => {
                        let at = *walk.get_or_insert_with(|| { inventory.begin_relisting(); 0 });
                        for (&item, _) in slots.iter().filter(|(_, place)| **place / 3 == at) {
                            inventory.meet(item, bytes(item));
                        }
                        walk = (at < 9).then_some(at + 1);
                        if walk.is_none() {
                            inventory.end_relisting();
                        }
                    }
                }
                let live: u32 = slots.keys().copied().map(bytes).sum();
                prop_assert!(inventory.live().sum::<u32>() >= live);
            }
        }

        #[test]
        fn a_whole_list_agrees_with_a_set(
            steps in proptest::collection::vec((0u32..3, 0u32..100), 1..900), most in 0u64..20_000,
            cleared_at in 0usize..900,
        ) {
            let (mut inventory, mut twin) = (Inventory::default(), BTreeSet::new());
            for (at, item) in steps.into_iter().map(|(segment, nth)| item(segment, nth)).enumerate() {
                if at == cleared_at {
                    inventory.clear();
                    twin.clear();
                }
                if twin.insert(item) {
                    inventory.add(item, item.size);
                } else {
                    twin.remove(&item);
                    inventory.remove(item, item.size);
                }
                inventory.fit(most, MAX_SEGMENT_BYTES);
                prop_assert!(inventory.bytes() <= most || inventory.sums.listed == 0);
            }
            let live: u32 = twin.iter().map(|item| item.size).sum();
            prop_assert_eq!((inventory.live().sum::<u32>(), inventory.live_bytes()), (live, live.into()));
            for segment in 0..3 {
                let own = twin.iter().filter(|item| item.segment.0 == segment);
                prop_assert!(take(&mut inventory, segment).is_none_or(|list| list.iter().eq(own)));
            }
            (0..3).for_each(|segment| inventory.forget(SegmentId(segment)));
            prop_assert_eq!(inventory.sums.listed, 0);
        }
    }
}
