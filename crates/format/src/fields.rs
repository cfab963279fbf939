//! The value of a hash: its fields in the order in which they were added, each as a name and a value
//! with their lengths before them, so that a reader finds one in place.
//!
//! A field that expires has a *mark* with its time before it, and a hash with such fields begins with a
//! mark of the earliest. A mark starts as a length in a spelling that no length has.

mod index;

use std::collections::HashMap;
use std::fmt;

use indexmap::IndexMap;
use memchr::arch::all::packedpair::HeuristicFrequencyRank;
use memchr::memmem::FinderBuilder;
use serde::{Deserialize, Serialize};

use self::index::Index;
pub use self::index::Large;
use crate::encoding::append;
use crate::time::{NotAhead, UnixMillis};

/// Past this many names, a table finds them sooner than a search for each.
const FEW_NAMES: usize = 16;
/// Or past this many, in a hash of this length.
const FEW_IN: (usize, usize) = (4, 4 << 10);
/// From this length on, it pays to look for a name's bytes before going through the fields.
const LONG: usize = 1 << 10;
/// One byte in so many shows which are rare, up to this many.
const SAMPLE: (usize, usize) = (64, 128);
/// Fields of equal lengths are passed this many at a time. Where they differ, that is tried again after so many.
const RUN: usize = 8;
const BETWEEN_RUNS: usize = 64;

const EXPIRES: [u8; 2] = [0x80, 0];
const EARLIEST: [u8; 2] = [0x81, 0];
/// The length of either mark.
pub const MARK_BYTES: usize = EXPIRES.len() + size_of::<UnixMillis>();

/// One field of a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    pub name: &'a [u8],
    pub value: &'a [u8],
    pub expires: Option<UnixMillis>,
}

/// The fields of a hash, borrowed from where its value lies.
#[derive(Clone, Copy, Default)]
pub struct Fields<'a>(&'a [u8], Option<&'a Large>);

impl PartialEq for Fields<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for Fields<'_> {}

/// Fields to send with a write. If a name comes twice, its last value counts.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldsBuf(#[serde(with = "serde_bytes")] Vec<u8>);

impl<'a> Fields<'a> {
    /// Their length without the mark that a steward puts first, so that what it stored is within the limit
    /// when it is given back.
    #[doc(hidden)]
    #[inline]
    pub fn given_length(self) -> usize {
        self.0.len() - self.earliest().map_or(0, |_| MARK_BYTES)
    }

    /// The fields in the value of a key that holds a hash.
    #[inline]
    pub fn new(value: &'a [u8]) -> Self {
        Self(value, None)
    }

    /// Lets searches use the index of `large`, for as long as these fields are the whole of that.
    #[doc(hidden)]
    #[inline]
    pub fn within(self, large: Option<&'a Large>) -> Self {
        Self(self.0, large)
    }

    #[inline]
    fn index(self) -> Option<&'a Index> {
        self.1.filter(|large| std::ptr::eq(&large[..], self.0))?.index()
    }

    /// The names and values, oldest field first.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone {
        self.entries().map(|field| (field.name, field.value))
    }

    /// The same, with their expiry times.
    #[inline]
    pub fn entries(self) -> impl Iterator<Item = Field<'a>> + Clone {
        Entries(self)
    }

    /// When the first of a stored hash's fields expires. This reads only its start.
    #[inline]
    pub fn earliest(mut self) -> Option<UnixMillis> {
        take_mark(&mut self.0, EARLIEST)
    }

    /// The value of one field.
    #[inline]
    pub fn get(self, name: impl AsRef<[u8]>) -> Option<&'a [u8]> {
        let field = match self.index() {
            Some(index) => index.find(self.0, name.as_ref()),
            None => self.find_from(&mut { self }, name.as_ref()),
        };
        Some(field?.value)
    }

    /// The value of each of these fields. However many they are, the time is linear.
    pub fn get_many(
        self,
        names: impl ExactSizeIterator<Item = impl AsRef<[u8]>>,
    ) -> impl ExactSizeIterator<Item = Option<&'a [u8]>> {
        self.find_many(names).map(|field| Some(field?.value))
    }

    /// The same, with their expiry times.
    pub fn find_many(
        self,
        mut names: impl ExactSizeIterator<Item = impl AsRef<[u8]>>,
    ) -> impl ExactSizeIterator<Item = Option<Field<'a>>> {
        let (count, few) =
            (names.len(), if self.0.len() < FEW_IN.1 { FEW_NAMES } else { FEW_IN.0 });
        let (index, mut rest) = (self.index(), self);
        let in_one_pass = count > few && index.is_none();
        let found = if in_one_pass { self.find_all(names.by_ref()) } else { Vec::new() };
        (0..count).map(move |nth| match (found.get(nth), index) {
            (Some(&field), _) => field,
            (None, Some(index)) => index.find(self.0, names.next()?.as_ref()),
            (None, None) => self.find_from(&mut rest, names.next()?.as_ref()),
        })
    }

    /// Goes through the fields once. A name's length and last bytes spare most of them the table.
    fn find_all(self, names: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<Option<Field<'a>>> {
        const CLASSES: usize = 1 << 10;
        let class = |name: &[u8]| {
            let [one, last] = name.last_chunk::<2>().copied().unwrap_or_default().map(usize::from);
            (name.len() * 101 + one * 37 + last) % CLASSES
        };
        let (names, mut is_wanted) = (Vec::from_iter(names), [false; CLASSES]);
        names.iter().for_each(|name| is_wanted[class(name.as_ref())] = true);
        let mut found: HashMap<&[u8], Option<Field<'a>>> =
            names.iter().map(|name| (name.as_ref(), None)).collect();
        for field in self.entries().filter(|field| is_wanted[class(field.name)]) {
            found.get_mut(field.name).into_iter().for_each(|it| _ = it.get_or_insert(field));
        }
        names.iter().map(|name| found[name.as_ref()]).collect()
    }

    /// Goes round once from `rest`, since fields tend to be asked for in their order.
    #[inline]
    fn find_from(self, rest: &mut Self, name: &[u8]) -> Option<Field<'a>> {
        for (mut from, stop) in [(*rest, 0), (self, rest.0.len())] {
            if from.0.len() >= stop + LONG {
                from = from.skip_toward(name, stop);
            }
            while from.0.len() > stop
                && let Some((field, _)) = from.take_first()
            {
                if is_same_name(field.name, name) {
                    *rest = from;
                    return Some(field);
                }
            }
        }
        None
    }

    /// Leaves out the fields that end before the bytes of `name` first occur, short of the last `stop` bytes.
    ///
    /// Each step to the next field waits for the last one's load. The search does not, so it also brings
    /// the fields into the cache, and for an absent name it is nearly always all the work.
    #[inline(never)]
    fn skip_toward(mut self, name: &[u8], stop: usize) -> Self {
        let bytes = &self.0[..self.0.len() - stop];
        let finder = FinderBuilder::new().build_forward_with_ranker(Sample::of(bytes), name);
        let Some(at) = finder.find(bytes) else { return Self::default() };
        self.skip(self.0.len() - at + 1);
        self
    }

    /// Takes fields away for as long as that leaves `least` bytes, and counts them.
    #[inline]
    fn skip(&mut self, least: usize) -> usize {
        let mut count = 0;
        loop {
            for _ in 0..BETWEEN_RUNS {
                let mut next = *self;
                if next.take_first().is_none() || next.0.len() < least {
                    return count;
                }
                (*self, count) = (next, count + 1);
            }
            count += self.skip_run(least);
        }
    }

    /// The same, for whole groups of fields that have the first one's short lengths. It knows where to look
    /// for those, so no load waits for another.
    #[inline]
    fn skip_run(&mut self, least: usize) -> usize {
        let Some(&name @ ..0x80) = self.0.first() else { return 0 };
        let second = 1 + usize::from(name);
        let Some(&value @ ..0x80) = self.0.get(second) else { return 0 };
        let (width, mut count) = (second + 1 + usize::from(value), 0);
        while self.0.len() >= least + RUN * width {
            let differs =
                |nth: usize| (self.0[nth * width] ^ name) | (self.0[nth * width + second] ^ value);
            if (0..RUN).fold(0, |any, nth| any | differs(nth)) != 0 {
                break;
            }
            (self.0, count) = (&self.0[RUN * width..], count + RUN);
        }
        count
    }

    /// The length of the fields that lie wholly within so many first bytes.
    pub(crate) fn whole_within(self, bytes: usize) -> usize {
        let mut rest = self;
        rest.skip(self.0.len() - bytes);
        self.0.len() - rest.0.len()
    }

    /// Counts the fields.
    pub fn len(mut self) -> usize {
        self.index().map_or_else(|| self.skip(0), |index| index.count)
    }

    /// Finds a field of a stored hash, and its place.
    #[doc(hidden)]
    pub fn cut(mut self, name: &'a [u8]) -> Cut<'a> {
        let earliest = take_mark(&mut self.0, EARLIEST);
        let mut after = self;
        let Some(field) = self.find_from(&mut after, name) else {
            return Cut { field: None, name, earliest, others: [self, Self::default()] };
        };
        let length = field.expires.map_or(0, |_| MARK_BYTES)
            + encoded_length(field.name)
            + encoded_length(field.value);
        let before = Self::new(&self.0[..self.0.len() - after.0.len() - length]);
        Cut { field: Some(field), name, earliest, others: [before, after] }
    }

    /// Whether there are no fields. A hash that has none does not exist.
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// The encoded fields. Their length is what the limit on a value applies to.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// A stored hash without the fields that have expired by this time.
    #[doc(hidden)]
    pub fn left_at(self, wall: NotAhead) -> FieldsBuf {
        let left = self.entries().filter(|it| !it.expires.is_some_and(|at| wall.has_reached(at)));
        let mut all =
            FieldsBuf::stored(left.clone().filter_map(|it| it.expires).min(), self.0.len());
        all.extend(left);
        all
    }

    /// Whether these bytes are a hash as the store keeps one.
    #[doc(hidden)]
    pub fn is_whole(self) -> bool {
        let mut again = FieldsBuf::stored(self.entries().filter_map(|it| it.expires).min(), 0);
        again.extend(self.entries());
        !self.is_empty() && again.0 == self.0
    }

    /// Takes the oldest field away. Also gives its encoding, less any marks.
    #[doc(hidden)]
    #[inline(always)]
    pub fn take_first(&mut self) -> Option<(Field<'a>, Self)> {
        let mut expires = None;
        if *self.0.first()? >= EXPIRES[0] {
            take_mark(&mut self.0, EARLIEST);
            expires = take_mark(&mut self.0, EXPIRES);
        }
        let (start, name, value) = (self.0, take_part(&mut self.0)?, take_part(&mut self.0)?);
        Some((Field { name, value, expires }, Self::new(&start[..start.len() - self.0.len()])))
    }

    /// These fields with the `given` ones set, and the number of those that are new. Unless
    /// `replace` is set, a field that exists keeps its value.
    pub fn with(self, given: Fields<'_>, replace: bool) -> (FieldsBuf, usize) {
        let mut all = FieldsBuf(Vec::with_capacity(self.0.len() + given.0.len()));
        let mut unused: IndexMap<_, _> = given.entries().map(|new| (new.name, Some(new))).collect();
        all.extend(self.entries().map(|old| {
            let new = unused.get_mut(old.name).and_then(Option::take);
            new.filter(|_| replace).unwrap_or(old)
        }));
        all.extend(unused.values().flatten().copied());
        (all, unused.values().flatten().count())
    }

    /// The fields whose names are among `names`, or with `named` false, those that are not.
    pub fn select(self, names: Fields<'_>, named: bool) -> FieldsBuf {
        let names: IndexMap<_, _> = names.iter().collect();
        self.entries().filter(|field| names.contains_key(field.name) == named).collect()
    }
}

/// A stored hash without one field.
#[doc(hidden)]
pub struct Cut<'a> {
    pub field: Option<Field<'a>>,
    name: &'a [u8],
    earliest: Option<UnixMillis>,
    /// Those before it, and those after.
    others: [Fields<'a>; 2],
}

impl Cut<'_> {
    /// The hash with this value and expiry in that place, or with nothing.
    pub fn with(&self, new: Option<(&[u8], Option<UnixMillis>)>) -> Vec<u8> {
        let new = new.map(|(value, expires)| Field { name: self.name, value, expires });
        let [was, is] = [self.field, new].map(|it| it.and_then(|field| field.expires));
        let of_others = match was.is_some() && was == self.earliest && was != is {
            true => {
                self.others.iter().flat_map(|it| it.entries()).filter_map(|it| it.expires).min()
            }
            false => self.earliest,
        };
        let [before, after] = self.others;
        let own = new.map_or(0, |it| encoded_length(it.name) + encoded_length(it.value));
        let length = before.0.len() + own + after.0.len() + 2 * MARK_BYTES;
        let mut all = FieldsBuf::stored(of_others.into_iter().chain(is).min(), length);
        all.push_encoded(None, before);
        all.extend(new);
        all.push_encoded(None, after);
        all.0
    }
}

/// What a name or a value takes together with its length.
#[doc(hidden)]
#[inline]
pub fn encoded_length(part: &[u8]) -> usize {
    1 + part.len().max(1).ilog2() as usize / 7 + part.len()
}

/// How often each byte occurs in the middle of a value. A search looks for a name's two rarest bytes first, and
/// names have common parts, such as leading zeros, that no table for text would expect.
struct Sample([u8; 256]);

impl Sample {
    fn of(bytes: &[u8]) -> Self {
        let mut counts = [0; 256];
        let sample = &bytes[bytes.len() / 2..][..SAMPLE.1.min(bytes.len() / SAMPLE.0)];
        sample.iter().for_each(|&it| counts[usize::from(it)] += 1);
        Self(counts)
    }
}

impl HeuristicFrequencyRank for Sample {
    fn rank(&self, byte: u8) -> u8 {
        self.0[usize::from(byte)]
    }
}

#[derive(Clone)]
struct Entries<'a>(Fields<'a>);

impl<'a> Iterator for Entries<'a> {
    type Item = Field<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Field<'a>> {
        Some(self.0.take_first()?.0)
    }
}

/// Names tend to differ at their ends, and that test needs no call.
#[inline]
pub fn is_same_name(one: &[u8], other: &[u8]) -> bool {
    one.last() == other.last() && one == other
}

#[inline]
fn take_mark(bytes: &mut &[u8], mark: [u8; 2]) -> Option<UnixMillis> {
    let time;
    (time, *bytes) = bytes.strip_prefix(&mark)?.split_first_chunk()?;
    Some(UnixMillis(u64::from_le_bytes(*time)))
}

#[inline(always)]
fn take_part<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    #[inline(never)]
    fn split_long(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
        postcard::take_from_bytes(bytes).ok()
    }
    let (part, rest) = match bytes.split_first()? {
        (&short @ ..0x80, rest) => rest.split_at_checked(short.into())?,
        _ => split_long(bytes)?,
    };
    *bytes = rest;
    Some(part)
}

impl FieldsBuf {
    /// No fields.
    pub fn new() -> Self {
        Self::default()
    }

    /// Fields with empty values, for a write that needs only names.
    pub fn names(names: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        names.into_iter().map(|name| (name, [])).collect()
    }

    /// Adds a field.
    pub fn push(&mut self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        for part in [name.as_ref(), value.as_ref()] {
            append(&serde_bytes::Bytes::new(part), &mut self.0);
        }
    }

    /// The start of a hash to store, with room for its `length`.
    #[doc(hidden)]
    pub fn stored(earliest: Option<UnixMillis>, length: usize) -> Self {
        let mut all = Self(Vec::with_capacity(length));
        all.push_mark(EARLIEST, earliest);
        all
    }

    /// Adds fields as they are, with a mark before the first if that `expires`.
    #[doc(hidden)]
    #[inline]
    pub fn push_encoded(&mut self, expires: Option<UnixMillis>, fields: Fields<'_>) {
        self.push_mark(EXPIRES, expires);
        self.0.extend_from_slice(fields.0);
    }

    #[inline]
    fn push_mark(&mut self, mark: [u8; 2], time: Option<UnixMillis>) {
        if let Some(time) = time {
            self.0.extend(mark);
            self.0.extend(time.0.to_le_bytes());
        }
    }

    /// The fields, to read.
    #[inline]
    pub fn fields(&self) -> Fields<'_> {
        Fields::new(&self.0)
    }

    /// The encoded fields.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }
}

impl From<Fields<'_>> for FieldsBuf {
    fn from(fields: Fields<'_>) -> Self {
        Self(fields.0.to_vec())
    }
}

impl<N: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(N, V)> for FieldsBuf {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(fields: I) -> Self {
        let mut all = Self::new();
        fields.into_iter().for_each(|(name, value)| all.push(name, value));
        all
    }
}

impl<'a> Extend<Field<'a>> for FieldsBuf {
    fn extend<I: IntoIterator<Item = Field<'a>>>(&mut self, fields: I) {
        for Field { name, value, expires } in fields {
            self.push_mark(EXPIRES, expires);
            self.push(name, value);
        }
    }
}

impl<'a> FromIterator<Field<'a>> for FieldsBuf {
    fn from_iter<I: IntoIterator<Item = Field<'a>>>(fields: I) -> Self {
        let mut all = Self::new();
        all.extend(fields);
        all
    }
}

impl fmt::Debug for Fields<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = |bytes: &[u8]| bytes.escape_ascii().to_string();
        f.debug_map().entries(self.iter().map(|(name, value)| (text(name), text(value)))).finish()
    }
}

impl fmt::Debug for FieldsBuf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fields().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

    fn pairs() -> impl Strategy<Value = Pairs> {
        vec((vec(0u8..3, 0..3), vec(any::<u8>(), 0..200)), 0..2 * FEW_NAMES)
    }

    fn listed(fields: &FieldsBuf) -> Pairs {
        fields.fields().iter().map(|(name, value)| (name.to_vec(), value.to_vec())).collect()
    }

    proptest! {
        #[test]
        fn a_hash_is_a_list_of_pairs_with_distinct_names(steps in vec((0..3, pairs()), 1..8)) {
            let (mut hash, mut twin) = (FieldsBuf::new(), Pairs::new());
            for (action, pairs) in steps {
                let (given, before) = (FieldsBuf::from_iter(pairs.clone()), twin.len());
                let names = pairs.iter().map(|(name, _)| name);
                let value_of = |name| twin.iter().find(|pair| pair.0 == name).map(|pair| &pair.1[..]);
                prop_assert!(hash.fields().get_many(names.clone()).eq(names.cloned().map(value_of)));
                if action == 0 {
                    hash = hash.fields().select(given.fields(), false);
                    twin.retain(|(name, _)| pairs.iter().all(|pair| pair.0 != *name));
                } else {
                    for (name, value) in pairs {
                        match twin.iter().position(|pair| pair.0 == name) {
                            Some(at) if action == 1 || at >= before => twin[at].1 = value,
                            Some(_) => {}
                            None => twin.push((name, value)),
                        }
                    }
                    let (all, added) = hash.fields().with(given.fields(), action == 1);
                    prop_assert_eq!(added, twin.len() - before);
                    hash = all;
                }
                prop_assert_eq!(&listed(&hash), &twin);
            }
        }

        #[test]
        fn a_name_is_not_found_in_a_value_or_a_mark(pairs in pairs(), time in 1u64..3) {
            let decoy = FieldsBuf::from_iter(pairs.clone()).into_bytes();
            let mut hash = FieldsBuf::from_iter([(&b"long"[..], &[9; LONG][..]), (b"decoy", &decoy)]);
            let expires = Some(UnixMillis(time));
            hash.extend(pairs.iter().step_by(2).map(|(name, value)| Field { name, value, expires }));
            for (name, _) in &pairs {
                let first = pairs.iter().step_by(2).find(|pair| pair.0 == *name);
                prop_assert_eq!(hash.fields().get(name), first.map(|pair| &pair.1[..]));
            }
        }

        #[test]
        fn runs_of_equal_lengths_hide_no_field(
            runs in vec((0usize..200, prop_oneof![0usize..3, 126usize..130], 0u64..4), 1..6),
            cut_off in 0usize..2,
        ) {
            let (mut hash, mut names) = (FieldsBuf::new(), (0u16..).map(u16::to_be_bytes));
            for (count, length, time) in runs {
                let (value, expires) = (&vec![length as u8; length][..], (time == 1).then_some(UnixMillis(1)));
                names.by_ref().take(count).for_each(|name| hash.extend([Field { name: &name, value, expires }]));
            }
            let hash = Fields::new(&hash.0[..hash.0.len().saturating_sub(cut_off)]);
            prop_assert_eq!(hash.len(), hash.iter().count());
            for (name, value) in hash.iter().skip(cut_off).step_by(7) {
                prop_assert_eq!(hash.get(name).map(<[u8]>::as_ptr_range), Some(value.as_ptr_range()));
            }
        }

        #[test]
        fn noise_reads_as_no_more_than_it_holds(noise: Vec<u8>) {
            let read: FieldsBuf = Fields::new(&noise).iter().collect();
            prop_assert_eq!(Fields::new(&noise).len(), read.fields().iter().count());
            prop_assert!(read.into_bytes().len() <= noise.len());
        }
    }
}
