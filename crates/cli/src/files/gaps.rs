//! Rows that are good for a new key, but may take something from a live one by mistake.
//!
//! A blank expiry may be meant as none, `31.0` is a good feature, and hashes may be sparse. The file
//! alone cannot tell, so such a row is compared with its key before it replaces it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use hotshard_format::fields::Fields;
use hotshard_format::record::{Content, Kind};
use hotshard_format::write::{Expiry, parse_counter};
use memchr::memchr;
use xxhash_rust::xxh3::xxh3_64;

use super::distinct::Distinct;
use super::doubts::is_stand_in;
use super::expiry::TTL;
use super::{Notes, Place, Row, Rows, quoted};

/// The most names that are learnt. A file with that many is taken to have all names.
const MOST_NAMES: usize = 1 << 16;

/// What a row of text may lack. A row of a dump lacks nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    pub at: Place,
    /// It has no value, and is to be skipped.
    pub value: bool,
    /// It has fewer columns than the header, so those that it has may have shifted.
    pub columns: bool,
    pub expiry: ExpiryGap,
    /// Other hashes in the file have fields that it has not.
    pub fields: bool,
    /// A value is no counter, though it looks nearly like one or other rows have one in its place.
    pub digits: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExpiryGap {
    /// The row has an expiry, or says that it has none.
    #[default]
    Stated,
    /// The row has no place for one, and as far as is known, no row of the file has.
    Unmentioned,
    Blank,
}

/// What some row of a file has. Exporters of JSON leave out a member that is null, and people write
/// any word for a number that they lack, so only the other rows show that something is missing.
#[derive(Clone, Debug, Default)]
pub struct Columns {
    has_expiry: bool,
    /// The hashes of the fields' names.
    names: BTreeSet<u64>,
    /// Those of the fields that hold a counter, and of the keys that do, up to their first colon.
    counters: BTreeSet<u64>,
    /// Those that some row stores, as far as [`Self::of`] has read.
    pub keys: Distinct,
    /// Of the keys and values of those rows.
    pub bytes: u64,
}

fn add(names: &mut BTreeSet<u64>, name: u64) {
    if names.len() < MOST_NAMES {
        names.insert(name);
    }
}

impl Columns {
    /// Reads to the end.
    pub fn of(rows: &mut dyn Rows) -> Result<Self> {
        let (mut columns, mut notes) = (Self::default(), Notes::default());
        while let Some(mut row) = rows.next_row(&mut notes)? {
            columns.compare(&mut row);
            if !row.deletes() && !row.is_skipped() && !row.has_expired() {
                columns.keys.add(&row.key);
                columns.bytes += (row.key.len() + row.value.len()) as u64;
            }
        }
        Ok(columns)
    }

    /// Learns from the row, and marks what it lacks of all that has been learnt.
    pub fn compare(&mut self, row: &mut Row) {
        let Some(gaps) = &mut row.gaps else { return };
        self.has_expiry |= gaps.expiry != ExpiryGap::Unmentioned;
        if self.has_expiry && gaps.expiry == ExpiryGap::Unmentioned {
            gaps.expiry = ExpiryGap::Blank;
        }
        if row.kind == Kind::String {
            let family = &row.key[..memchr(b':', &row.key).unwrap_or(0)];
            gaps.digits |= self.stands_among_counters(xxh3_64(family), &row.value);
            return;
        }
        let mut count = 0;
        for (name, value) in Fields::new(&row.value).iter() {
            let name = xxh3_64(name);
            add(&mut self.names, name);
            gaps.digits |= self.stands_among_counters(name, value);
            count += 1;
        }
        gaps.fields = count < self.names.len() || self.names.len() >= MOST_NAMES;
    }

    fn stands_among_counters(&mut self, place: u64, value: &[u8]) -> bool {
        if parse_counter(value).is_some() {
            add(&mut self.counters, place);
            return false;
        }
        (self.counters.contains(&place) || self.counters.len() >= MOST_NAMES) && is_stand_in(value)
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.names.extend(other.names);
        self.counters.extend(other.counters);
        self.keys.merge(&other.keys);
        self.bytes += other.bytes;
        Self { has_expiry: self.has_expiry || other.has_expiry, ..self }
    }
}

impl Row<'_> {
    pub fn is_skipped(&self) -> bool {
        self.gaps.is_some_and(|gaps| gaps.value)
    }

    /// Whether there is a live key that it could [harm](Self::harm_to).
    pub fn may_harm(&self) -> bool {
        let gaps = self.gaps.unwrap_or_default();
        match self.merges {
            _ if self.deletes() => gaps.columns,
            // Fields that fail on a string would not stop the change of expiry that goes with them.
            true if self.kind == Kind::Hash && self.expiry != Expiry::Keep => true,
            true => gaps.columns || gaps.digits,
            false => gaps.columns || gaps.digits || gaps.fields || gaps.expiry == ExpiryGap::Blank,
        }
    }

    /// The harm of merging it into a key of the other kind.
    pub fn clash(&self) -> String {
        let (own, other) =
            if self.kind == Kind::Hash { ("fields", "a string") } else { ("a value", "a hash") };
        format!(
            "{own} cannot be merged into {}, which holds {other}. Mend the row",
            quoted(&self.key)
        )
    }

    /// What the row would take from its key that the file's author may not have meant it to.
    pub fn harm_to(&self, live: Content<'_>) -> Option<String> {
        let (gaps, key) = (self.gaps.unwrap_or_default(), quoted(&self.key));
        let spoils = |new: &[u8], old: &[u8]| {
            (gaps.digits && parse_counter(old).is_some() && is_stand_in(new)).then(|| {
                let (new, old) = (quoted(new), quoted(old));
                format!(
                    "the value {new} is no counter, and would replace the counter {old} of {key}. \
                     Write it in plain digits"
                )
            })
        };
        let loses_expiry = live.expires.is_some() && self.expiry == Expiry::Never;
        match (self.kind, live.kind) {
            (own, other) if self.merges && own != other => Some(self.clash()),
            _ if gaps.columns && (live.value != &*self.value || loses_expiry) => Some(format!(
                "the row has fewer fields than the header, and would give {key} the value {} and \
                 {} expiry. Give it all its fields",
                quoted(&self.value),
                if self.expiry == Expiry::Never { "no" } else { "an" }
            )),
            _ if gaps.expiry == ExpiryGap::Blank && loses_expiry => Some(format!(
                "the expiry is missing, so {key} would lose the one that it has. Fill it in, with \
                 -1 as {TTL} for none"
            )),
            (Kind::String, Kind::String) => spoils(&self.value, live.value),
            (Kind::Hash, Kind::Hash) => {
                let new = BTreeMap::from_iter(Fields::new(&self.value).iter());
                Fields::new(live.value).iter().find_map(|(name, old)| match new.get(name) {
                    Some(new) => spoils(new, old),
                    None => (gaps.fields && !self.merges).then(|| {
                        let (name, old) = (quoted(name), quoted(old));
                        format!(
                            "the field {name} is missing, so {key} would lose its value {old}. \
                             Fill it in"
                        )
                    }),
                })
            }
            _ => None,
        }
    }
}
