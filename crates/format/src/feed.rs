//! The *feed*: what stewards log for the ledgers about each change to a followed key.
//!
//! A steward's feed is a run of numbered *pages*. A page has a [`Group`] for each record that writes have
//! left, with a [`Note`] for each of those writes. It lies in an earlier batch than the records do, so the
//! log has the notes of every change that counts. Ledgers keep groups on disk as they are.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::encoding::append;
use crate::fields::{Field, FieldsBuf, MARK_BYTES};
use crate::ids::{BatchNumber, Incarnation, LedgerId, MapVersion};
use crate::members::MembersBuf;
use crate::record::{Content, Kind};
use crate::seen::Seen;
use crate::time::{NotBehind, UnixMillis};
use crate::write::{Error, Expiry, Outcome, Write};
use crate::{LONGEST_FLOAT, MAX_ID, MAX_VALUE, MIN_SEGMENT_BYTES};

/// The most notes that a group holds. With a value and an open batch they fit in a segment.
pub const fn room_for_notes(segment_bytes: u32) -> usize {
    segment_bytes as usize / 2
}

/// In every cluster, a group's first write has room for notes of this length, behind that of the fields that have expired.
pub const SURE_NOTE_BYTES: usize = room_for_notes(MIN_SEGMENT_BYTES) - MAX_VALUE - MOST_FRAMING;

/// The keys that a ledger follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub prefixes: Vec<Vec<u8>>,
    /// It takes this one, from 1, of so many parts of those keys.
    pub part: (NonZeroU32, NonZeroU32),
}

impl Selection {
    pub fn has(&self, key: &[u8]) -> bool {
        let [part, parts] = [self.part.0, self.part.1].map(|it| u64::from(it.get()));
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
            && xxh3_64(key) % parts + 1 == part
    }

    /// Whether these have between them every key with the prefix.
    pub fn cover(all: &[Self], prefix: &[u8]) -> bool {
        let sharers =
            || all.iter().filter(|it| it.prefixes.iter().any(|it| prefix.starts_with(it)));
        sharers().any(|Self { part: (_, parts), .. }| {
            (1..=parts.get())
                .all(|nth| sharers().any(|it| (it.part.0.get(), it.part.1) == (nth, *parts)))
        })
    }
}

/// A ledger that is not behind has read a page after this time.
pub const AGED: Duration = Duration::from_secs(1);

/// How far a steward's feed has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    pub pages: u64,
    /// The version of the map that the last page was written under.
    pub version: MapVersion,
    /// The batches before this count.
    pub committed: BatchNumber,
}

impl Progress {
    /// Stands for a count that only the steward knew.
    pub const ALL_PAGES: u64 = u64::MAX;
}

/// One entry of the feed in a batch's trailer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// Begins a page, which ends with the next or with the batch.
    Page { before: Progress, version: MapVersion, time: UnixMillis },
    /// An encoded [`Group`]. It counts if that batch does, which has its record.
    Group(BatchNumber, #[serde(with = "serde_bytes")] Vec<u8>),
    /// Says what the next page would, when there is none to write.
    Lull(Progress),
}

/// What a run of writes did to one key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Group<'a> {
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// What they left.
    #[serde(borrow)]
    pub left: Option<Held<'a>>,
    #[serde(with = "serde_bytes")]
    notes: &'a [u8],
}

/// A [`Content`] as the feed has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held<'a> {
    pub kind: Kind,
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
    pub expires: Option<UnixMillis>,
}

impl<'a> Group<'a> {
    /// The groups in bytes that have passed a checksum, each with its own bytes.
    pub fn all_in(bytes: &'a [u8]) -> impl Iterator<Item = (Self, &'a [u8])> {
        all_in(bytes)
    }

    pub fn notes(&self) -> impl Iterator<Item = Note<'a>> + use<'a> {
        all_in(self.notes).map(|(note, _)| note)
    }

    /// Whether the key is certain to hold what is [left](Self::left) because a client meant it to. A refused
    /// spend also leaves a key absent that was only lost.
    pub fn is_decisive(&self) -> bool {
        self.notes().any(|note| note.is_change() || note.asked.op == Op::Delete)
    }
}

fn all_in<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = (T, &'a [u8])> {
    std::iter::from_fn(move || {
        bytes.first()?;
        let (next, rest) = postcard::take_from_bytes(bytes).expect("a checked feed can be read");
        Some((next, bytes.split_off(..bytes.len() - rest.len())?))
    })
}

/// The kind of a change. It is stored, so new ones go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Op {
    /// Stands for notes that no batch had room for.
    Gap,
    Set,
    SetHash,
    Delete,
    DeleteIf,
    /// The key's time has come.
    Expire,
    SetExpiry,
    Spend,
    Add,
    AddFloat,
    SetFields,
    AddNewFields,
    DeleteFields,
    AddToField,
    AddFloatToField,
    /// The operand is the encoded names and amounts, and the text has the numbers that are left.
    SpendFields,
    /// In these two the amount is the fields' expiry time, zero for none, or negative if it stays.
    PutFields,
    SetFieldExpiry,
    /// The time of these fields has come.
    ExpireFields,
    /// A restore has given the key an id back.
    Remember,
    PutSet,
    AddMembers,
    RemoveMembers,
    Throttle,
}

impl Op {
    /// Whether such a change, which left this `number`, might as well have been the key's first.
    pub fn starts_anew(self, amount: i128, number: i64) -> bool {
        matches!(self, Self::Set | Self::SetHash | Self::PutSet | Self::Delete | Self::DeleteIf)
            || self == Self::Add && amount == number.into()
    }

    fn returns_text(self) -> bool {
        matches!(self, Self::AddFloat | Self::AddFloatToField | Self::SpendFields)
    }
}

/// One write, or an expiry.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Note<'a> {
    #[serde(borrow)]
    pub asked: Asked<'a>,
    #[serde(borrow)]
    pub ended: Ended<'a>,
}

impl<'a> Note<'a> {
    /// The operand of an [`Op::Remember`] that follows a [new start](Op::starts_anew) which older ids have outlived.
    pub const KEPT_IDS: &'static [u8] = b"kept";

    /// What was asked, cut down to what has happened: a guard may leave some fields alone, and a time that has
    /// passed deletes them.
    pub fn effect(&self) -> Option<Asked<'a>> {
        let stated = if self.asked.op.returns_text() { &[] } else { self.ended.text };
        match all_in::<(Op, &[u8])>(stated).next() {
            _ if !self.is_change() => None,
            Some(((_, []), _)) => None,
            Some(((op, operand), _)) => Some(Asked { op, operand, ..self.asked }),
            None => Some(self.asked),
        }
    }

    /// The others are noted only for their ids, or to say that the key is meant to be absent.
    pub fn is_change(&self) -> bool {
        self.ended.applied && self.asked.op != Op::Remember
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Asked<'a> {
    pub op: Op,
    #[serde(borrow, with = "serde_bytes")]
    pub id: Option<&'a [u8]>,
    pub amount: i128,
    /// The value, the fields or the name that the write carries.
    #[serde(with = "serde_bytes")]
    pub operand: &'a [u8],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ended<'a> {
    pub applied: bool,
    pub number: i64,
    /// A result that is no single integer, or the [effect](Note::effect) on fields.
    #[serde(with = "serde_bytes")]
    pub text: &'a [u8],
    pub expires: Option<UnixMillis>,
    /// The [`Seen`] ids that it added to the key.
    #[serde(with = "serde_bytes")]
    pub seen: &'a [u8],
}

impl<'a> Asked<'a> {
    fn plain(op: Op) -> Self {
        Self { op, id: None, amount: 0, operand: &[] }
    }

    /// `None` if the write changes nothing by itself. Its expiries count `from` that time.
    pub fn of(write: &'a Write, from: NotBehind, scratch: &'a mut Vec<u8>) -> Option<Self> {
        let with = |op, operand| Self { operand, ..Self::plain(op) };
        let listing = |op, it: &'a MembersBuf| with(op, it.members().as_fields().as_bytes());
        let count = |op, amount, id| Self { amount, id, ..Self::plain(op) };
        let timed = |op, fields: &'a FieldsBuf, expiry| {
            let amount = match expiry {
                Expiry::Keep => -1,
                Expiry::Never => 0,
                Expiry::AfterMillis(millis) => from.plus_millis(millis).0.into(),
                Expiry::At(UnixMillis(time)) => time.max(1).into(),
            };
            Self { amount, ..with(op, fields.fields().as_bytes()) }
        };
        Some(match write {
            Write::Put { value, .. } => with(Op::Set, value),
            Write::PutHash { fields, .. } => with(Op::SetHash, fields.fields().as_bytes()),
            Write::Delete { .. } => Self::plain(Op::Delete),
            Write::DeleteIfEquals(_) => Self::plain(Op::DeleteIf),
            Write::Expire { .. } | Write::GetAndExpire(_) => Self::plain(Op::SetExpiry),
            Write::Spend(amount) => count(Op::Spend, (*amount).into(), None),
            Write::SpendOnce { amount, id } => {
                count(Op::Spend, (*amount).into(), Some(id.as_bytes()))
            }
            Write::Increment(by) => count(Op::Add, (*by).into(), None),
            Write::IncrementOnce { by, id, .. } | Write::IncrementUpTo { by, id, .. } => {
                count(Op::Add, (*by).into(), Some(id.as_bytes()))
            }
            Write::IncrementFloat(by) => with(Op::AddFloat, by),
            Write::SetFields { fields, replace } => with(
                if *replace { Op::SetFields } else { Op::AddNewFields },
                fields.fields().as_bytes(),
            ),
            Write::DeleteFields(names) => with(Op::DeleteFields, names.fields().as_bytes()),
            Write::IncrementField { name, by } => {
                Self { amount: (*by).into(), ..with(Op::AddToField, name) }
            }
            Write::IncrementFieldFloat { name, .. } => with(Op::AddFloatToField, name),
            Write::SpendFieldsOnce { amounts, id } => {
                append(amounts, scratch);
                Self { id: Some(id.as_bytes()), ..with(Op::SpendFields, scratch) }
            }
            Write::PutFields { fields, expiry, .. } => timed(Op::PutFields, fields, *expiry),
            Write::ExpireFields { names, expiry, .. }
            | Write::GetAndExpireFields { names, expiry } => {
                timed(Op::SetFieldExpiry, names, *expiry)
            }
            Write::PutSet { members, .. } => listing(Op::PutSet, members),
            Write::AddMembers(members) => listing(Op::AddMembers, members),
            Write::RemoveMembers(members) => listing(Op::RemoveMembers, members),
            Write::Throttle { quantity, .. } => count(Op::Throttle, (*quantity).into(), None),
            Write::Remember(_) => Self::plain(Op::Remember),
            Write::Inspect
            | Write::Describe
            | Write::GetFields(_)
            | Write::Atomic(_)
            | Write::ReturnAtMost(_)
            | Write::AllOrNone
            | Write::Unguarded(_)
            | Write::Restoring { .. }
            | Write::Outline(_) => return None,
        })
    }
}

impl Write {
    /// The most that it adds to its key's notes, whatever the key holds. Whatever puts writes together
    /// must count this, since notes that pass a group's room all give way to a gap.
    #[doc(hidden)]
    pub fn most_noted(&self) -> usize {
        let of_step = |step: &Self| match step {
            // Fields are noted as they were asked for and as they took effect, and again if they expire at once.
            Self::SetFields { replace: false, .. } => 3 * step.payload() + MARK_BYTES,
            Self::SetFields { .. }
            | Self::PutHash { .. }
            | Self::DeleteFields(_)
            | Self::AddMembers(_)
            | Self::RemoveMembers(_)
            | Self::ExpireFields { .. }
            | Self::GetAndExpireFields { .. } => 2 * step.payload() + MARK_BYTES,
            Self::PutFields { fields, .. } => {
                2 * step.payload() + MARK_BYTES * (1 + fields.fields().len())
            }
            Self::IncrementFloat(_) | Self::IncrementFieldFloat { .. } => {
                step.payload() + LONGEST_FLOAT
            }
            Self::SpendFieldsOnce { amounts, .. } => {
                step.payload() + MAX_ID + amounts.len() * (size_of::<Seen>() + SPENT_FIELD)
            }
            Self::SpendOnce { .. }
            | Self::IncrementOnce { .. }
            | Self::IncrementUpTo { .. }
            | Self::Remember(_) => MAX_ID + size_of::<Seen>(),
            _ => step.payload(),
        };
        self.steps().iter().map(|step| MOST_FRAMING + of_step(step)).sum()
    }
}

/// The most that the numbers and lengths take in a step's note, and in the notes that it brings about.
const MOST_FRAMING: usize = 128;
/// The most that a field's length of name and what is left in it take.
const SPENT_FIELD: usize = 16;

/// The notes of a group in the making.
#[derive(Clone, Debug, Default)]
pub struct Notes(Vec<u8>);

/// A note that lacks its end, and where it lies.
pub struct Begun {
    place: Range<usize>,
    op: Op,
    amount: i128,
    /// The key remembers some ids already.
    pub has_ids: bool,
}

impl Notes {
    pub fn length(&self) -> usize {
        self.0.len()
    }

    pub fn begin(&mut self, write: &Write, from: NotBehind) -> Option<Begun> {
        let mut scratch = Vec::new();
        let asked = Asked::of(write, from, &mut scratch)?;
        let start = self.0.len();
        self.0.reserve(USUAL_NOTE);
        append(&asked, &mut self.0);
        Some(Begun {
            place: start..self.0.len(),
            op: asked.op,
            amount: asked.amount,
            has_ids: false,
        })
    }

    /// Gives the note that is begun its [effect](Note::effect).
    pub fn add_effect<'f>(&mut self, op: Op, fields: impl IntoIterator<Item = Field<'f>>) {
        append(&(op, FieldsBuf::from_iter(fields)), &mut self.0);
    }

    /// Ends the note, or takes it back if no ledger needs it. Says whether it stays.
    pub fn end(
        &mut self,
        Begun { place: Range { start, end }, op, amount, has_ids }: Begun,
        result: &Result<Outcome, Error>,
        expires: Option<UnixMillis>,
        seen: &[Seen],
    ) -> bool {
        let effect = self.0.split_off(end);
        let mut ended = Ended { expires, seen: seen.as_bytes(), ..Ended::default() };
        if let Ok(outcome) = result {
            (ended.applied, ended.number) = (outcome.applied, outcome.number);
            ended.text = outcome.old.as_deref().filter(|_| op.returns_text()).unwrap_or(&effect);
        }
        let stays = ended.applied || !seen.is_empty() || op == Op::Delete && result.is_ok();
        if stays {
            append(&ended, &mut self.0)
        } else {
            self.0.truncate(start)
        }
        if has_ids && ended.applied && op.starts_anew(amount, ended.number) {
            self.add(Op::Remember, Note::KEPT_IDS, None);
        }
        stays
    }

    /// Notes a change that no write asked for, after which the key `expires` then.
    pub fn add(&mut self, op: Op, operand: &[u8], expires: Option<UnixMillis>) {
        append(
            &(
                Asked { operand, ..Asked::plain(op) },
                Ended { applied: true, expires, ..Ended::default() },
            ),
            &mut self.0,
        );
    }

    /// The encoded group. Notes that are longer than `room` give way to a gap.
    pub fn into_group(mut self, key: &[u8], left: Option<Content<'_>>, room: usize) -> Vec<u8> {
        if self.0.len() > room {
            self.0.clear();
            self.add(Op::Gap, &[], None);
        }
        let left = left.map(|Content { kind, value, expires }| Held { kind, value, expires });
        let mut group = Vec::with_capacity(key.len() + self.0.len() + USUAL_NOTE);
        append(&Group { key, left, notes: &self.0 }, &mut group);
        group
    }
}

const USUAL_NOTE: usize = 96;

/// The groups of one page that count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub version: MapVersion,
    pub time: UnixMillis,
    #[serde(with = "serde_bytes")]
    pub groups: Vec<u8>,
}

/// How far a ledger has come. It stores this together with the pages, and goes on from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Rises with all that has to be stored.
    pub number: u64,
    pub cluster: u64,
    pub id: LedgerId,
    /// The id that it had before its last gap.
    pub former: LedgerId,
    /// It has every change that was made under this version of the map or a later one.
    pub since: Option<MapVersion>,
    /// The next page of each steward that has written one since then.
    pub next: BTreeMap<Incarnation, u64>,
}

impl Position {
    /// Whether the ledger needs none of that steward's pages up to there.
    pub fn has_reached(&self, writer: Incarnation, progress: Progress) -> bool {
        Some(progress.version) < self.since || self.next.get(&writer) >= Some(&progress.pages)
    }
}
