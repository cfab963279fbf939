//! A batch of keys to look up, which also carries their answers back.

mod hints;
mod kept;
mod room;
mod spare;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use hotshard_format::fields::{Fields, Large};
use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_format::members::Members;
use hotshard_format::record::{Content, Kind};
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Error;
use hotshard_format::{Fingerprint, MAX_KEY, MAX_KEYS};
use hotshard_map::Settings;
use hotshard_wire::prefetch::claim;

pub use self::kept::Kept;
use crate::Version;
use crate::credit::Loan;

/// The most bytes to prefetch at once.
const CLAIM: usize = 1024;
/// The most bytes of values to make room for, or to load, ahead of need.
const FORESEEN: usize = 16 << 10;
/// A value this long is kept apart. In the one buffer, it would be copied each time that grew.
pub(crate) const LARGE: usize = 4 << 10;

/// What a lookup found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer<'a> {
    Value {
        value: &'a [u8],
        expires: Option<UnixMillis>,
    },
    Absent,
    /// No answer: [`Error::TryAgain`] if it came too late, or [`Error::DataLoss`]. With
    /// [`Error::WrongType`] the key holds a hash, which [`Lookups::fields`] gives.
    Unavailable(Error),
}

/// Keys and their answers. Clear it and fill it again to avoid allocating, except for values of
/// 4 KiB or more.
#[derive(Clone, Debug, Default)]
pub struct Lookups(Box<Contents>);

impl Deref for Lookups {
    type Target = Contents;

    #[inline]
    fn deref(&self) -> &Contents {
        &self.0
    }
}

impl DerefMut for Lookups {
    #[inline]
    fn deref_mut(&mut self) -> &mut Contents {
        &mut self.0
    }
}

/// These are boxed, since every job and result takes the room of the largest, and is moved a dozen times.
#[doc(hidden)]
#[derive(Clone, Debug, Default)]
pub struct Contents {
    bytes: Vec<u8>,
    items: Vec<Item>,
    open: usize,
    /// How much of `bytes` the node's core has asked for.
    claimed: usize,
    last_key_length: usize,
    /// A bit for each of the first keys, if a copy answered it.
    copied: u64,
    allowance: Option<Allowance>,
    rare: Option<Box<Rare>>,
    /// By key, what has been taken from the allowance for its records.
    reserved: Vec<u32>,
    was_begun: bool,
    is_recycled: bool,
    /// The lookups that its caller had under way when it sent this batch.
    ahead: usize,
    /// The cluster that its fingerprints and answers belong to.
    cluster: u64,
}

// With one key in a batch, these are most of what crosses between cores.
const _: () = assert!(size_of::<Contents>() <= 3 * 64);

/// What most batches do without.
#[derive(Clone, Debug, Default)]
struct Rare {
    /// The later keys that copies answered.
    copied: Vec<u16>,
    /// By key, if its caller wants them.
    versions: Vec<Version>,
    /// Shared with copies, with other batches, and with the clone that a caller keeps of a batch in flight.
    large: Vec<Arc<Large>>,
    large_bytes: usize,
    /// The keys whose values are not wanted, in order.
    for_length: Vec<u16>,
}

impl Contents {
    #[inline]
    fn rare(&self) -> &Rare {
        static NONE: Rare = Rare {
            copied: Vec::new(),
            versions: Vec::new(),
            large: Vec::new(),
            large_bytes: 0,
            for_length: Vec::new(),
        };
        self.rare.as_deref().unwrap_or(&NONE)
    }

    fn rare_mut(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }
}

/// The bytes that a batch may still take in, and the bytes of records that it may still ask for.
#[derive(Clone, Debug)]
struct Allowance {
    values: usize,
    records: usize,
    loan: Option<Loan>,
}

impl Allowance {
    /// Takes `bytes` from one of the two, if it has that many or can borrow the rest.
    #[inline]
    fn take(&mut self, from: fn(&mut Self) -> &mut usize, bytes: u32) -> bool {
        let lacking = (bytes as usize).saturating_sub(*from(self));
        if lacking > 0 && !self.loan.as_mut().is_some_and(|loan| loan.draw(lacking)) {
            return false;
        }
        (self.values, self.records) = (self.values + lacking, self.records + lacking);
        *from(self) -= bytes as usize;
        true
    }
}

#[derive(Clone, Copy, Debug)]
struct Item {
    key_at: u32,
    key_length: u16,
    /// Zero until it has been worked out.
    fingerprint: Fingerprint,
    state: State,
}

// Each item crosses between cores twice, so its size counts.
const _: () = assert!(size_of::<Item>() == 32);

/// How a key that has no answer yet was last asked for.
#[derive(Clone, Copy, Debug, Default)]
#[repr(Rust, packed)]
pub struct Asked {
    /// The asker's map at that time.
    pub version: MapVersion,
    /// The steward whose reply is awaited, or zero.
    pub steward: Incarnation,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Open(Asked),
    Value(Stored),
    /// All but the value's bytes.
    Length(Stored),
    Absent,
    Failed(Error),
    /// The value, of about this many bytes, is past the allowance.
    PutOff([u8; 4]),
}

#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed)]
struct Stored {
    /// A place in `bytes`, or for a large value in `large`.
    at: u32,
    length: u32,
    kind: Kind,
    expires: UnixMillis,
}

impl Lookups {
    /// An empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a key, unless it is too long or one too many.
    #[inline]
    pub fn push(&mut self, key: &[u8]) -> Result<(), Error> {
        if key.len() > MAX_KEY {
            return Err(Error::KeyTooLong);
        }
        if self.items.len() == MAX_KEYS {
            return Err(Error::TooManyKeys);
        }
        let (key_at, key_length) = (self.bytes.len() as u32, key.len() as u16);
        self.items.push(Item {
            key_at,
            key_length,
            fingerprint: Fingerprint(0),
            state: State::Open(Asked::default()),
        });
        self.bytes.extend_from_slice(key);
        (self.open, self.last_key_length) = (self.open + 1, key.len());
        Ok(())
    }

    /// Says that only the kind, the expiry time and the [length](Self::value_length) of the last key's value are
    /// wanted. Its answer may then have none of the value's bytes.
    #[doc(hidden)]
    pub fn spare_last_value(&mut self) {
        let last = self.len() as u16 - 1;
        self.rare_mut().for_length.push(last);
    }

    #[inline]
    pub(crate) fn is_for_length(&self, index: usize) -> bool {
        self.rare().for_length.binary_search(&(index as u16)).is_ok()
    }

    /// The length of the value at `index`, or zero.
    #[doc(hidden)]
    #[inline]
    pub fn value_length(&self, index: usize) -> usize {
        match self.items[index].state {
            State::Value(stored) | State::Length(stored) => stored.length as usize,
            _ => 0,
        }
    }

    /// Answers a key whose value is not wanted.
    pub(crate) fn set_length(&mut self, index: usize, content: Content<'_>, length: usize) {
        let (kind, expires) = (content.kind, content.expires.unwrap_or_default());
        self.open -= 1;
        self.items[index].state =
            State::Length(Stored { at: 0, length: length as u32, kind, expires });
    }

    /// Has the answers for the keys so far come with their [versions](Self::version).
    #[doc(hidden)]
    pub fn keep_versions(&mut self) {
        let keys = self.len();
        self.rare_mut().versions.resize(keys, Version::default());
    }

    #[inline]
    pub(crate) fn versions_kept(&self) -> usize {
        self.rare().versions.len()
    }

    #[doc(hidden)]
    #[inline]
    pub fn version(&self, index: usize) -> Version {
        self.rare().versions.get(index).copied().unwrap_or_default()
    }

    #[doc(hidden)]
    #[inline]
    pub fn set_version(&mut self, index: usize, version: Version) {
        let kept = self.rare.as_mut().and_then(|rare| rare.versions.get_mut(index));
        kept.into_iter().for_each(|kept| *kept = version);
    }

    /// Adds many keys, and stops at the first that [`push`](Self::push) refuses.
    #[doc(hidden)]
    #[inline]
    pub fn push_all(
        &mut self,
        mut keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), Error> {
        let (count, Some(first)) = (keys.size_hint().0.min(MAX_KEYS), keys.next()) else {
            return Ok(());
        };
        self.items.reserve(count);
        self.bytes.reserve(count.saturating_mul(first.as_ref().len()).min(FORESEEN));
        self.push(first.as_ref())?;
        keys.try_for_each(|key| self.push(key.as_ref()))
    }

    /// Forgets keys and answers, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.items.clear();
        self.reserved.clear();
        if let Some(rare) = &mut self.rare {
            rare.copied.clear();
            rare.versions.clear();
            rare.large.clear();
            rare.large_bytes = 0;
            rare.for_length.clear();
        }
        (self.was_begun, self.copied, self.ahead) = (false, 0, 0);
        (self.open, self.claimed, self.allowance) = (0, 0, None);
    }

    /// Readies the batch for a node of this cluster, or with zero for one that has yet to find its
    /// own. Of an earlier attempt, only the same cluster's final answers are kept.
    #[doc(hidden)]
    #[inline]
    pub fn begin(&mut self, cluster: u64) {
        let earlier = std::mem::replace(&mut self.cluster, cluster);
        if std::mem::replace(&mut self.was_begun, true) {
            self.reopen(earlier == cluster && cluster != 0);
        }
    }

    #[cold]
    fn reopen(&mut self, keeps_answers: bool) {
        self.copied = 0;
        if let Some(rare) = &mut self.rare {
            rare.versions.fill(Version::default());
            rare.copied.clear();
        }
        for item in &mut self.items {
            let is_final =
                !matches!(item.state, State::Open(_) | State::PutOff(_) | State::Failed(_));
            if !(is_final && keeps_answers) {
                (item.fingerprint, item.state) = (Fingerprint(0), State::Open(Asked::default()));
            }
        }
        self.open = (0..self.len()).filter(|index| self.is_open(*index)).count();
    }

    /// The number of keys.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// The number of keys that nothing has answered yet.
    pub fn unanswered(&self) -> usize {
        self.open
    }

    /// The key at `index`.
    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        let item = &self.items[index];
        &self.bytes[item.key_at as usize..][..item.key_length.into()]
    }

    /// The answer for the key at `index`, taken as a string.
    #[inline]
    pub fn answer(&self, index: usize) -> Answer<'_> {
        match self.content(index) {
            Ok(Some(Content { kind: Kind::String, value, expires })) => {
                Answer::Value { value, expires }
            }
            Ok(Some(_)) => Answer::Unavailable(Error::WrongType),
            Ok(None) => Answer::Absent,
            Err(error) => Answer::Unavailable(error),
        }
    }

    /// The answer for the key at `index`, taken as a hash. An absent key has no fields.
    #[inline]
    pub fn fields(&self, index: usize) -> Result<Fields<'_>, Error> {
        let fields = self.content(index)?.map_or(Ok(Fields::default()), |it| it.fields())?;
        Ok(fields.within(self.large(index)))
    }

    /// The answer for the key at `index`, taken as a set. An absent key has no members.
    #[inline]
    pub fn members(&self, index: usize) -> Result<Members<'_>, Error> {
        let members = self.content(index)?.map_or(Ok(Members::default()), |it| it.members())?;
        Ok(members.within(self.large(index)))
    }

    /// The value at `index`, if it is one that copies share.
    #[doc(hidden)]
    #[inline]
    pub fn large(&self, index: usize) -> Option<&Large> {
        let State::Value(Stored { at, length, .. }) = self.items[index].state else { return None };
        (length as usize >= LARGE).then(|| &*self.rare().large[at as usize])
    }

    /// What the key at `index` holds, of any kind, or `None` if it is absent.
    #[inline(always)]
    pub fn content(&self, index: usize) -> Result<Option<Content<'_>>, Error> {
        match self.items[index].state {
            State::Open(_) | State::PutOff(_) => Err(Error::TryAgain),
            State::Failed(error) => Err(error),
            State::Absent => Ok(None),
            State::Length(Stored { kind, expires, .. }) => {
                Ok(Some(Content { kind, value: &[], expires: (expires.0 != 0).then_some(expires) }))
            }
            State::Value(Stored { at, length, kind, expires }) => Ok(Some(Content {
                kind,
                value: match length as usize {
                    LARGE.. => &self.rare().large[at as usize],
                    length => &self.bytes[at as usize..][..length],
                },
                expires: (expires.0 != 0).then_some(expires),
            })),
        }
    }

    /// The answers, in the order of the keys.
    pub fn answers(&self) -> impl ExactSizeIterator<Item = Answer<'_>> {
        (0..self.len()).map(|index| self.answer(index))
    }

    /// The answer for the only key. A large value is moved out, and the batch is left empty.
    #[doc(hidden)]
    #[inline]
    pub fn take_only(&mut self) -> Result<Option<Vec<u8>>, Error> {
        debug_assert_eq!(self.len(), 1);
        let only = match self.answer(0) {
            Answer::Value { value, .. } if value.len() < LARGE => Ok(Some(value.to_vec())),
            Answer::Value { .. } => {
                Ok(self.rare_mut().large.pop().map(|it| Arc::unwrap_or_clone(it).into()))
            }
            Answer::Absent => Ok(None),
            Answer::Unavailable(error) => Err(error),
        };
        self.clear();
        only
    }

    /// Gives the key at `index` its answer.
    #[doc(hidden)]
    #[inline]
    pub fn set(&mut self, index: usize, answer: Answer<'_>) {
        let found = match answer {
            Answer::Value { value, expires } => {
                Ok(Some(Content { kind: Kind::String, value, expires }))
            }
            Answer::Absent => Ok(None),
            Answer::Unavailable(error) => Err(error),
        };
        self.set_content(index, found);
    }

    /// The same, for a key of either kind.
    #[doc(hidden)]
    #[inline(always)]
    pub fn set_content(&mut self, index: usize, found: Result<Option<Content<'_>>, Error>) {
        self.set_sharing(index, found, None);
    }

    /// The same. If a large value is given as `shared` too, it is not copied.
    #[inline(always)]
    pub(crate) fn set_sharing(
        &mut self,
        index: usize,
        found: Result<Option<Content<'_>>, Error>,
        shared: Option<&Arc<Large>>,
    ) {
        debug_assert!(self.is_open(index));
        self.open -= 1;
        self.items[index].state = match found {
            Ok(None) => State::Absent,
            Err(error) => State::Failed(error),
            Ok(Some(Content { value, .. }))
                if (self.allowance.as_mut())
                    .is_some_and(|left| !left.take(|it| &mut it.values, value.len() as u32)) =>
            {
                State::PutOff((value.len() as u32).to_ne_bytes())
            }
            Ok(Some(Content { kind, value, expires })) => {
                let at = if value.len() >= LARGE {
                    let rare = self.rare_mut();
                    rare.large
                        .push(shared.cloned().unwrap_or_else(|| Arc::new(value.to_vec().into())));
                    rare.large_bytes += value.len();
                    rare.large.len() - 1
                } else {
                    if self.bytes.spare_capacity_mut().len() < value.len() {
                        // The values to come may well be as long, and each growth copies all so far.
                        let others = (self.open * value.len()).min(FORESEEN);
                        self.bytes.reserve(value.len() + others);
                    }
                    self.bytes.extend_from_slice(value);
                    self.bytes.len() - value.len()
                };
                State::Value(Stored {
                    at: at as u32,
                    length: value.len() as u32,
                    kind,
                    expires: expires.unwrap_or_default(),
                })
            }
        };
    }

    /// A copy, if it has any answer.
    #[doc(hidden)]
    pub fn draft(&self) -> Option<Self> {
        (self.unanswered() < self.len()).then(|| self.clone())
    }

    /// Opens the key at `index` again, since its answer turned out not to count. Its next answer gets the room.
    pub(crate) fn take_back(&mut self, index: usize) {
        if let State::Value(Stored { at, length, .. }) = self.items[index].state {
            self.allowance.iter_mut().for_each(|left| left.values += length as usize);
            if length as usize >= LARGE {
                let rare = self.rare_mut();
                rare.large_bytes -= std::mem::take(&mut rare.large[at as usize]).len();
            }
        }
        self.set_version(index, Version::default());
        self.open += usize::from(!self.is_open(index));
        self.items[index].state = State::Open(Asked::default());
    }

    /// For benchmarks: the places of the keys that copies answered in the last attempt.
    #[doc(hidden)]
    pub fn copied(&self) -> impl Iterator<Item = usize> {
        let left =
            std::iter::successors(Some(self.copied), |bits| Some(bits & bits.wrapping_sub(1)));
        let first = left.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize);
        first.chain(self.rare().copied.iter().map(|&index| index.into()))
    }

    #[doc(hidden)]
    #[inline]
    pub fn note_copied(&mut self, index: usize) {
        match 1u64.checked_shl(index as u32) {
            Some(bit) => self.copied |= bit,
            None => self.rare_mut().copied.push(index as u16),
        }
    }

    /// Whether nothing has answered the key at `index` yet.
    #[inline]
    pub fn is_open(&self, index: usize) -> bool {
        matches!(self.items[index].state, State::Open(_))
    }

    /// Starts to move the memory that the next value will go to. Done for each key, a round trip
    /// before its value comes, this spreads the moves out and hides them.
    #[doc(hidden)]
    #[inline]
    pub fn expect(&mut self, length: u32) {
        let from = self.claimed.max(self.bytes.len());
        self.claimed = (from + (length as usize).min(CLAIM)).min(self.bytes.capacity());
        claim(self.bytes.as_ptr().wrapping_add(from), self.claimed.saturating_sub(from));
    }

    /// How the key at `index` was asked for, if there is such a key and it has no answer yet.
    #[doc(hidden)]
    #[inline]
    pub fn asked(&mut self, index: usize) -> Option<&mut Asked> {
        match &mut self.items.get_mut(index)?.state {
            State::Open(asked) => Some(asked),
            _ => None,
        }
    }

    #[doc(hidden)]
    #[inline(always)]
    pub fn fingerprint(&mut self, index: usize, settings: &Settings) -> Fingerprint {
        match self.items[index].fingerprint {
            Fingerprint(0) => self.hash(index, settings),
            known => known,
        }
    }

    fn hash(&mut self, index: usize, settings: &Settings) -> Fingerprint {
        let of = Fingerprint::of(self.key(index), settings.seed, settings.shards);
        (self.cluster, self.items[index].fingerprint) = (settings.cluster, of);
        of
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_and_records_past_the_allowance_are_put_off() {
        let mut lookups = Lookups::new();
        (0..4).for_each(|_| lookups.push(b"key").unwrap());
        lookups.allow(10);
        assert!(lookups.reserve(0, 8) && !lookups.reserve(1, 8));
        for (index, length) in [(0, 6), (2, 6), (3, 4)] {
            lookups.set(index, Answer::Value { value: &vec![0; length], expires: None });
        }
        assert_eq!(
            [0, 1, 2, 3].map(|index| lookups.put_off(index)),
            [None, Some(8), Some(6), None]
        );
        assert_eq!(lookups.unanswered(), 0);
    }

    #[test]
    fn an_answer_that_is_taken_back_leaves_its_room_to_the_next() {
        let (mut lookups, answer) =
            (Lookups::new(), Answer::Value { value: &[7; LARGE], expires: None });
        lookups.push(b"k").unwrap();
        lookups.allow(LARGE);
        lookups.set(0, answer);
        lookups.take_back(0);
        lookups.set(0, answer);
        assert_eq!((lookups.answer(0), lookups.held()), (answer, 1 + LARGE));
    }

    #[test]
    fn a_key_that_was_lost_is_tried_again() {
        let mut lookups = Lookups::new();
        (0..2).for_each(|key| lookups.push(&[key]).unwrap());
        lookups.begin(1);
        lookups.set(0, Answer::Unavailable(Error::DataLoss));
        lookups.set(1, Answer::Absent);
        lookups.begin(1);
        assert!(lookups.is_open(0) && !lookups.is_open(1));
    }

    #[test]
    fn copied_keys_are_listed_until_the_next_attempt() {
        for forget in [Lookups::clear, |lookups: &mut Lookups| lookups.begin(1)] {
            let (mut lookups, places) = (Lookups::new(), [0, 5, 63, 64, 99]);
            (0..100).for_each(|key| lookups.push(&[key]).unwrap());
            lookups.begin(1);
            places.into_iter().for_each(|index| lookups.note_copied(index));
            assert!(lookups.copied().eq(places));
            forget(&mut lookups);
            assert_eq!(lookups.copied().count(), 0);
        }
    }

    #[test]
    fn a_key_that_tries_several_records_pays_for_the_largest() {
        let mut lookups = Lookups::new();
        (0..3).for_each(|_| lookups.push(b"key").unwrap());
        lookups.allow(10);
        assert!([6, 8, 8, 3].into_iter().all(|bytes| lookups.reserve(0, bytes)));
        assert!(lookups.reserve(1, 2) && !lookups.reserve(2, 1));
    }

    /// The keys end up with a value, absent, refused, put off and still awaited.
    fn after_an_attempt(settings: &Settings) -> Lookups {
        let mut lookups = Lookups::new();
        (0..5).for_each(|key| lookups.push(&[key]).unwrap());
        lookups.allow(4);
        lookups.begin(0);
        (0..5).for_each(|index| _ = lookups.fingerprint(index, settings));
        let value = Answer::Value { value: b"four", expires: None };
        let answers = [value, Answer::Absent, Answer::Unavailable(Error::TryAgain), value];
        answers.into_iter().enumerate().for_each(|(index, answer)| lookups.set(index, answer));
        lookups.asked(4).unwrap().steward = Incarnation(9);
        lookups
    }

    #[test]
    fn another_attempt_keeps_only_final_answers() {
        let mut lookups =
            after_an_attempt(&Settings { cluster: 1, shards: 64, ..Settings::default() });
        lookups.begin(1);
        assert_eq!([0, 1, 2, 3, 4].map(|at| lookups.is_open(at)), [false, false, true, true, true]);
        assert_eq!(lookups.unanswered(), 3);
        assert_eq!({ lookups.asked(4).unwrap().steward }, Incarnation(0));
    }

    #[test]
    fn nothing_from_one_cluster_is_used_in_another() {
        let old = Settings { cluster: 1, seed: 1, shards: 64, ..Settings::default() };
        let new = Settings { cluster: 2, seed: 2, shards: 16, ..old };
        for known in [0, new.cluster] {
            let mut lookups = after_an_attempt(&old);
            lookups.begin(known);
            assert_eq!(lookups.unanswered(), 5);
            for key in 0..5 {
                let expected = Fingerprint::of(&[key], new.seed, new.shards);
                assert_eq!(lookups.fingerprint(key.into(), &new), expected);
            }
        }
    }

    #[test]
    fn values_of_any_size_come_back_in_their_places() {
        let values = [LARGE, 0, 3 * LARGE, LARGE - 1].map(|length| vec![length as u8 ^ 7; length]);
        let answers = values.each_ref().map(|value| Answer::Value { value, expires: None });
        let mut lookups = Lookups::new();
        answers.iter().for_each(|_| lookups.push(b"key").unwrap());
        (0..answers.len()).rev().for_each(|index| lookups.set(index, answers[index]));
        assert!(lookups.answers().eq(answers));
        lookups.clear();
        for (value, answer) in values.iter().zip(answers) {
            lookups.push(b"key").unwrap();
            lookups.set(0, answer);
            assert_eq!(lookups.take_only(), Ok(Some(value.clone())));
        }
    }
}
