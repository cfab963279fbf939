//! Rows that are good for a new key, but may take something from a live one by mistake.
//!
//! A blank expiry may be meant as none, `31.0` is a good feature, and hashes may be sparse. The file
//! alone cannot tell, so such a row is compared with its key before it replaces it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use hotshard_format::fields::Fields;
use hotshard_format::record::{Content, Kind};
use hotshard_format::write::{Expiry, parse_counter};
use xxhash_rust::xxh3::xxh3_64;

use super::distinct::Distinct;
use super::doubts::{is_stand_in, spoils_counter, spoils_text};
use super::expiry::TTL;
use super::label::Sign;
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
    /// Whether it has a place for the expiries of fields.
    pub field_expiry: ExpiryGap,
    /// A value is no counter, as what people write in place of one is.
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

/// What some row of a file has. Exporters of JSON leave out a member that is null, so only the other
/// rows show that something is missing.
#[derive(Clone, Debug, Default)]
pub struct Columns {
    has_expiry: bool,
    has_field_expiry: bool,
    /// The hashes of the fields' names.
    names: BTreeSet<u64>,
    /// Those that some row stores, as far as [`Self::of`] has read.
    pub keys: Distinct,
    /// Of the keys and values of those rows.
    pub bytes: u64,
    /// What dumps have said of themselves.
    pub signs: Vec<Sign>,
}

impl ExpiryGap {
    /// Learns whether any row has a place for the expiry. If one has, this row's is blank too.
    fn compare(&mut self, has_place: &mut bool) {
        *has_place |= *self != Self::Unmentioned;
        if *has_place && *self == Self::Unmentioned {
            *self = Self::Blank;
        }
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
        Ok(Self { signs: notes.signs, ..columns })
    }

    /// Learns from the row, and marks what it lacks of all that has been learnt.
    pub fn compare(&mut self, row: &mut Row) {
        let Some(gaps) = &mut row.gaps else { return };
        gaps.expiry.compare(&mut self.has_expiry);
        if row.kind != Kind::Hash {
            return;
        }
        gaps.field_expiry.compare(&mut self.has_field_expiry);
        let mut count = 0;
        for (name, _) in Fields::new(&row.value).iter() {
            if self.names.len() < MOST_NAMES {
                self.names.insert(xxh3_64(name));
            }
            count += 1;
        }
        gaps.fields = count < self.names.len() || self.names.len() >= MOST_NAMES;
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.names.extend(other.names);
        self.has_field_expiry |= other.has_field_expiry;
        self.signs.extend(other.signs);
        self.keys.merge(&other.keys);
        self.bytes += other.bytes;
        Self { has_expiry: self.has_expiry || other.has_expiry, ..self }
    }
}

impl Row<'_> {
    pub fn is_skipped(&self) -> bool {
        self.gaps.is_some_and(|gaps| gaps.value)
    }

    /// Whether there is a live key that it could [harm](Self::harm_to), or [take something](Self::note_loss) from.
    pub fn may_harm(&self) -> bool {
        let Some(gaps) = self.gaps else { return false };
        let may_take = self.kind.has_parts() || gaps.expiry == ExpiryGap::Blank;
        gaps.columns || !self.deletes() && (gaps.digits || may_take && !self.merges)
    }

    /// Notes what a key loses by being replaced, where that may well be meant. A value that is not known is empty.
    pub fn note_loss(&self, live: Content<'_>, mut note: impl FnMut(String, &'static str)) {
        let Some(Gaps { at, .. }) = self.gaps.filter(|_| !self.merges && !self.deletes()) else {
            return;
        };
        let key = || format!("{at}: the key {}", quoted(&self.key));
        if self.kind != live.kind {
            note(key(), "changes its type; so may others");
        } else if self.kind == Kind::Hash
            && let new = BTreeSet::from_iter(Fields::new(&self.value).iter().map(|it| it.0))
            && let Some((name, _)) = Fields::new(live.value).iter().find(|it| !new.contains(it.0))
        {
            note(
                format!("{} loses the field {},", key(), quoted(name)),
                "which its row lacks; so may others. --merge keeps such fields",
            );
        }
    }

    fn content_name(&self) -> &'static str {
        match self.kind {
            Kind::String => "a value",
            Kind::Hash => "fields",
            Kind::Set => "members",
        }
    }

    /// The harm of merging it into a key of another kind.
    pub fn clash(&self) -> String {
        let own = self.content_name();
        format!(
            "{own} cannot be merged into {}, which holds another type. Mend the row",
            quoted(&self.key)
        )
    }

    /// What the row would take from its key that the file's author may not have meant it to.
    pub fn harm_to(&self, live: Content<'_>) -> Option<String> {
        let (gaps, key) = (self.gaps.unwrap_or_default(), quoted(&self.key));
        let spoils = |new: &[u8], old: &[u8]| {
            let (what, whose, fix) = match gaps.digits && is_stand_in(new) {
                true if spoils_counter(new, old) => {
                    ("is no counter", "counter", "Write it in plain digits")
                }
                true if spoils_text(new, old) => {
                    ("looks like a placeholder", "value", "Fill it in")
                }
                _ => return None,
            };
            let (new, old) = (quoted(new), quoted(old));
            Some(format!(
                "the value {new} {what}, and would replace the {whose} {old} of {key}. {fix}"
            ))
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
            (Kind::String, Kind::Hash | Kind::Set) => spoils_text(&self.value, b"").then(|| {
                let (new, kind) = (quoted(&self.value), live.kind.name());
                format!("the value {new} looks like a placeholder, and would replace the {kind} {key}. Fill it in")
            }),
            (Kind::Hash | Kind::Set, Kind::String) => parse_counter(live.value).map(|old| {
                format!("{} would replace the counter {old} of {key}. Mend the row", self.content_name())
            }),
            (Kind::Set, _) | (_, Kind::Set) => None,
            (Kind::Hash, Kind::Hash) => {
                let new = BTreeMap::from_iter(Fields::new(&self.value).entries().map(|it| (it.name, it)));
                let states_expiry = self.states_expiry();
                let may_be_blank = !self.merges && gaps.field_expiry == ExpiryGap::Blank;
                Fields::new(live.value).entries().find_map(|old| match new.get(old.name) {
                    Some(new) if may_be_blank && !states_expiry(new) && old.expires.is_some() => {
                        Some(format!(
                            "the expiry of the field {} is missing, so in {key} it would lose the one that \
                             it has. Fill it in, with -1 for none",
                            quoted(old.name)
                        ))
                    }
                    Some(new) => spoils(new.value, old.value),
                    None => (gaps.fields && !self.merges).then(|| {
                        let (name, old) = (quoted(old.name), quoted(old.value));
                        format!(
                            "the field {name} is missing, so {key} would lose its value {old}. \
                             Fill it in"
                        )
                    }),
                })
            }
        }
    }
}
