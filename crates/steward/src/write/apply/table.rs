//! A hash while a group of writes changes it.
//!
//! A stored hash is a list, which each write would have to go through. So after the first few it gets
//! an index, and every write then costs only what it carries and returns. A hash can have 200,000
//! fields, so this keeps a few words for each, and makes no allocation for any.

use std::cell::OnceCell;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hotshard_format::fields::{Field, Fields, FieldsBuf, MARK_BYTES, encoded_length, is_same_name};
use hotshard_format::time::{NotAhead, UnixMillis};

/// Making the index takes about as long as this many searches without it.
const PLAIN_SEARCHES: u8 = 16;
const SPARE_BYTES: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Table {
    list: List,
    /// The places of the fields that exist, by their names.
    index: Option<HashTable<u32>>,
    hasher: RandomState,
    searches: u8,
    /// The number of those fields and of the ones that expire, and their length without marks.
    count: usize,
    timed: usize,
    unmarked: usize,
    /// No field expires before this.
    earliest: Option<UnixMillis>,
    encoded: OnceCell<Vec<u8>>,
}

#[derive(Clone, Debug, Default)]
struct List {
    /// The stored fields, and then each one that was set since.
    log: FieldsBuf,
    /// Where each field now lies in that, without its mark. A field's *place* here is its age.
    spans: Vec<Span>,
    /// By place, as far as any field expires. Zero for never.
    times: Vec<UnixMillis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    start: u32,
    end: u32,
}

const REMOVED: Span = Span { start: 0, end: 0 };

/// What a place holds: a field, and its expiry time.
type Version = (Span, Option<UnixMillis>);

impl List {
    #[inline]
    fn end(&self) -> usize {
        self.log.fields().as_bytes().len()
    }

    #[inline]
    fn within(&self, Span { start, end }: Span) -> Fields<'_> {
        Fields::new(&self.log.fields().as_bytes()[start as usize..end as usize])
    }

    #[inline]
    fn expires(&self, place: u32) -> Option<UnixMillis> {
        self.times.get(place as usize).copied().filter(|at| at.0 != 0)
    }

    #[inline(always)]
    fn field(&self, place: u32) -> Field<'_> {
        let first = self.within(self.spans[place as usize]).take_first();
        Field { expires: self.expires(place), ..first.expect("a field lies there").0 }
    }

    /// Searches without an index. Names tend to differ at their ends, so it parses only the fields that have
    /// this name's last bytes where those would be.
    fn search(&self, name: &[u8]) -> Option<u32> {
        let is_named = |place: &u32| self.field(*place).name == name;
        let Some(last) = name.last_chunk::<2>() else { return self.places().find(is_named) };
        let (bytes, offset) = (self.log.fields().as_bytes(), encoded_length(name) - last.len());
        let may_be = |span: &Span| {
            let at = span.start as usize + offset;
            bytes.get(at..at + last.len()).is_some_and(|it| it == last) && *span != REMOVED
        };
        (0..).zip(&self.spans).filter(|(_, span)| may_be(span)).map(|it| it.0).find(is_named)
    }

    #[inline]
    fn places(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.spans).filter(|(_, span)| **span != REMOVED).map(|(place, _)| place)
    }

    /// Fields that still follow each other are copied together.
    fn encode(&self, places: impl Iterator<Item = u32>, mut out: FieldsBuf) -> Vec<u8> {
        let (mut run, mut expires) = (REMOVED, None);
        for place in places {
            let (span, own) = (self.spans[place as usize], self.expires(place));
            if span.start != run.end || own.is_some() {
                out.push_encoded(expires, self.within(run));
                (run, expires) = (span, own);
            }
            run.end = span.end;
        }
        out.push_encoded(expires, self.within(run));
        out.into_bytes()
    }
}

impl Table {
    /// The names in a stored hash are distinct.
    pub fn of_stored(stored: Fields<'_>) -> Self {
        let (mut spans, mut times, mut timed, mut unmarked) = (Vec::new(), Vec::new(), 0, 0);
        let mut rest = stored;
        while let Some((field, own)) = rest.take_first() {
            if let Some(at) = field.expires {
                times.resize(spans.len(), UnixMillis(0));
                times.push(at);
                timed += 1;
            }
            let end = (stored.as_bytes().len() - rest.as_bytes().len()) as u32;
            spans.push(Span { start: end - own.as_bytes().len() as u32, end });
            unmarked += own.as_bytes().len();
        }
        let (count, earliest) = (spans.len(), stored.earliest());
        // Without spare room, the first field that is set would have all of it copied again.
        let mut log = FieldsBuf::stored(None, stored.as_bytes().len() * 9 / 8 + SPARE_BYTES);
        log.push_encoded(None, stored);
        let list = List { log, spans, times };
        Self { list, count, timed, unmarked, earliest, ..Self::default() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn length(&self) -> usize {
        self.unmarked + MARK_BYTES * (self.timed + usize::from(self.timed > 0))
    }

    pub fn earliest(&self) -> Option<UnixMillis> {
        self.earliest
    }

    pub fn bytes(&self) -> &[u8] {
        self.encoded.get_or_init(|| {
            let start = FieldsBuf::stored(self.find_earliest(), self.length());
            self.list.encode(self.list.places(), start)
        })
    }

    fn find_earliest(&self) -> Option<UnixMillis> {
        self.list.times.iter().copied().filter(|at| at.0 != 0).min()
    }

    #[inline]
    pub fn find(&mut self, name: &[u8]) -> Option<u32> {
        let (list, hasher) = (&self.list, &self.hasher);
        let is_named = |place: &u32| is_same_name(list.field(*place).name, name);
        if self.searches < PLAIN_SEARCHES {
            self.searches += 1;
            return list.search(name);
        }
        let index = self.index.get_or_insert_with(|| {
            let hash = |place: &u32| hasher.hash_one(list.field(*place).name);
            let mut index = HashTable::with_capacity(self.count);
            list.places().for_each(|place| _ = index.insert_unique(hash(&place), place, hash));
            index
        });
        index.find(hasher.hash_one(name), is_named).copied()
    }

    pub fn at(&self, place: u32) -> Field<'_> {
        self.list.field(place)
    }

    pub fn get(&mut self, name: &[u8]) -> Option<Field<'_>> {
        self.find(name).map(|place| self.at(place))
    }

    /// Sets fields, and returns how many are new. Unless `replace` is set, those that existed are left
    /// alone. If the hash would then be longer than `most`, it changes nothing and returns `None`.
    pub fn set<'f>(
        &mut self,
        given: impl IntoIterator<Item = Field<'f>>,
        replace: bool,
        most: usize,
    ) -> Option<usize> {
        let (places, mut replaced) = (self.list.spans.len() as u32, Vec::new());
        for Field { name, value, expires } in given {
            let (found, start) = (self.find(name), self.list.end() as u32);
            if found.is_some_and(|place| place < places && !replace) {
                continue;
            }
            self.list.log.push(name, value);
            let span = Span { start, end: self.list.end() as u32 };
            match found {
                Some(place) => replaced.push((place, self.replace(place, (span, expires)))),
                None => self.add(span, expires),
            }
        }
        let added = self.list.spans.len() - places as usize;
        if added + replaced.len() == 0 || self.length() <= most {
            return Some(added);
        }
        replaced.into_iter().rev().for_each(|(place, old)| _ = self.replace(place, old));
        (places..places + added as u32).for_each(|place| self.unlist(place));
        self.list.spans.truncate(places as usize);
        None
    }

    /// Changes a field's expiry, and returns the one that it had.
    pub fn retime(&mut self, place: u32, expires: Option<UnixMillis>) -> Option<UnixMillis> {
        let (old, times) = (self.list.expires(place), &mut self.list.times);
        if old != expires {
            times.resize(times.len().max(place as usize + 1), UnixMillis(0));
            times[place as usize] = expires.map_or(UnixMillis(0), |at| at.max(UnixMillis(1)));
            self.timed = self.timed + usize::from(expires.is_some()) - usize::from(old.is_some());
            self.earliest = self.earliest.into_iter().chain(expires).min();
            self.encoded.take();
        }
        old
    }

    fn replace(&mut self, place: u32, (span, expires): Version) -> Version {
        let old = std::mem::replace(&mut self.list.spans[place as usize], span);
        self.unmarked += (span.end - span.start) as usize;
        self.unmarked -= (old.end - old.start) as usize;
        self.encoded.take();
        (old, self.retime(place, expires))
    }

    fn add(&mut self, span: Span, expires: Option<UnixMillis>) {
        let place = self.list.spans.len() as u32;
        self.list.spans.push(REMOVED);
        self.replace(place, (span, expires));
        let hash = |place: &u32| self.hasher.hash_one(self.list.field(*place).name);
        self.index.iter_mut().for_each(|index| _ = index.insert_unique(hash(&place), place, hash));
        self.count += 1;
    }

    fn unlist(&mut self, place: u32) {
        if let Some(index) = &mut self.index {
            let hash = self.hasher.hash_one(self.list.field(place).name);
            index.find_entry(hash, |it| *it == place).expect("every field is listed").remove();
        }
        self.replace(place, (REMOVED, None));
        self.count -= 1;
    }

    /// Says whether the field existed.
    pub fn remove(&mut self, name: &[u8]) -> bool {
        let Some(place) = self.find(name) else { return false };
        self.unlist(place);
        self.compact();
        true
    }

    /// Removes the fields whose time has come, and says whether there were any.
    pub fn expire(&mut self, wall: NotAhead) -> bool {
        let before = self.count;
        for place in 0..self.list.times.len() as u32 {
            if self.list.expires(place).is_some_and(|at| wall.has_reached(at)) {
                self.unlist(place);
            }
        }
        self.earliest = self.find_earliest();
        self.compact();
        self.count < before
    }

    /// Or else each read of what is left would pass all the places that were emptied. The values are
    /// copied only if that drops as many bytes, since a few fields can be most of a hash.
    fn compact(&mut self) {
        if self.list.spans.len() <= 4 * self.count + 64 {
            return;
        }
        if self.list.end() > 2 * self.length() {
            *self = Self::of_stored(Fields::new(self.bytes()));
        } else {
            let List { spans, times, .. } = &mut self.list;
            let mut kept = spans.iter().map(|span| *span != REMOVED);
            times.retain(|_| kept.next().unwrap_or(false));
            spans.retain(|span| *span != REMOVED);
            self.index = None;
        }
    }

    /// Those of the named fields that exist, encoded as a hash.
    pub fn select(&mut self, names: Fields<'_>) -> Vec<u8> {
        let places = self.places_of(names);
        self.list.encode(places.into_iter(), FieldsBuf::new())
    }

    /// The fields whose names pass `test`.
    pub fn filter(&self, test: impl Fn(&[u8]) -> bool, with_values: bool) -> Vec<u8> {
        let fields = self.list.places().map(|place| self.at(place)).filter(|it| test(it.name));
        let pairs = fields.map(|it| (it.name, if with_values { it.value } else { &[] }));
        FieldsBuf::from_iter(pairs).into_bytes()
    }

    /// Those of the named fields that exist, with no values.
    pub fn times(&mut self, names: Fields<'_>) -> Vec<u8> {
        let places = self.places_of(names).into_iter();
        FieldsBuf::from_iter(places.map(|place| Field { value: &[], ..self.at(place) }))
            .into_bytes()
    }

    fn places_of(&mut self, names: Fields<'_>) -> Vec<u32> {
        let mut places = Vec::from_iter(names.iter().filter_map(|(name, _)| self.find(name)));
        places.sort_unstable();
        places.dedup();
        places
    }

    /// The fields with only their `names`, or else only their values.
    pub fn half(&self, names: bool) -> Vec<u8> {
        let half = |place| match self.at(place) {
            Field { name, .. } if names => (name, &[][..]),
            Field { value, .. } => (&[][..], value),
        };
        FieldsBuf::from_iter(self.list.places().map(half)).into_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_fields_that_come_and_go_never_have_a_large_one_copied() {
        let stored = FieldsBuf::from_iter([("a", "1".into()), ("large", "v".repeat(1_000_000))]);
        let (mut table, mut end) = (Table::of_stored(stored.fields()), 0);
        for name in (0..2500).map(|nth: u32| nth.to_string()) {
            let small = FieldsBuf::from_iter([(&name, "1")]);
            assert_eq!(table.set(small.fields().entries(), true, usize::MAX), Some(1));
            assert!(table.remove(name.as_bytes()) && table.list.spans.len() < 100);
            assert!(table.list.end() > std::mem::replace(&mut end, table.list.end()));
            assert_eq!(table.get(b"a").unwrap().value, b"1");
        }
        assert_eq!(table.bytes(), stored.fields().as_bytes());
    }
}
