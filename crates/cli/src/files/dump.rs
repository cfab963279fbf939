//! The dump format. Numbers are little-endian.
//!
//! ```text
//! file  = "hotshard dump\n" version:u16 era:u64 label block* end
//! label = part:u32 parts:u32 began_at_ms:u64 length:u32 prefixes      those are a hash's names, with empty values
//! block = length:u32 checksum:u64 entry+        length counts the entries' bytes
//! end   = 0:u32      checksum:u64
//! entry = kind:u8 key_length:u16 value_length:u32 expires_at_ms:u64 key value      0 is never
//! ```
//!
//! Kind 0 is a string. Kind 1 is a hash, whose value is a name and a value for each field, each of
//! them after its length in LEB128. From version 4 on, [marks](hotshard_format::fields) say when
//! fields expire. From version 6 on, kind 2 is a set, encoded as a hash with empty values. In version 1 an entry has no kind, and is a string. Versions 1
//! and 2 have no [`Era`], and those before 5 no [`Label`].
//!
//! A checksum is XXH3-64 of the block's entries, seeded with the checksum before it; the first seed
//! is the checksum of the label, seeded with the version xor the era, or without a label just that. So a block that is changed, lost, repeated or out of place is caught, and so is
//! a file that ends early.

use std::collections::BTreeSet;
use std::io::{self, BufRead, Read, Write};

use anyhow::{Context, Result, anyhow, ensure};
use hotshard_control::Era;
use hotshard_format::fields::{Fields, FieldsBuf};
use hotshard_format::members::Members;
use hotshard_format::record::{Kind, Record};
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Expiry;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::label::{Label, Sign};
use super::{MAX_ROW_BYTES, Notes, Row, Rows, buffered, compression, head, jsonl, peek};

pub const MAGIC: &[u8; 14] = b"hotshard dump\n";
/// How the extension begins that an earlier dump gets if it must be kept.
pub const KEPT: &str = "kept-";
const VERSION: u16 = 6;
/// By their numbers in an entry.
const KINDS: [Kind; 3] = [Kind::String, Kind::Hash, Kind::Set];

/// A block is closed once it is this long. With the longest entry it stays under the limit.
const FULL_BLOCK: usize = 256 << 10;
const MAX_BLOCK: usize = 2 << 20;

/// What a file is that a new dump would replace.
#[derive(PartialEq, Eq)]
pub enum Earlier {
    Empty,
    /// In either format. It has no era if it is damaged, or if an older release made it, which may not read a new one.
    Dump(Option<Era>),
    Other,
}

impl Earlier {
    pub fn of(file: impl Read) -> Result<Self> {
        let input = peek(compression::unpacked(file)?, MAGIC.len() as u64 + 1)?;
        if MAGIC.starts_with(head(&input)) {
            return Ok(Self::Empty);
        }
        if head(&input).starts_with(MAGIC) {
            return Ok(Self::Dump(
                Reader::new(input).ok().filter(|it| it.version == VERSION).and_then(|it| it.era),
            ));
        }
        let mut line = Vec::new();
        buffered(input.take(MAX_ROW_BYTES as u64)).read_until(b'\n', &mut line)?;
        Ok(match jsonl::signs_of(&line).as_deref() {
            None => Self::Other,
            Some([Sign::Start(label), ..]) => Self::Dump(Some(label.era)),
            Some(_) => Self::Dump(None),
        })
    }
}

fn encode(Label { part, parts, began, prefixes, .. }: &Label) -> Vec<u8> {
    let prefixes = FieldsBuf::names(prefixes).into_bytes();
    let length = (prefixes.len() as u32).to_le_bytes();
    [&part.to_le_bytes()[..], &parts.to_le_bytes(), &began.0.to_le_bytes(), &length, &prefixes]
        .concat()
}

pub struct Writer<W> {
    output: W,
    block: Vec<u8>,
    checksum: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(mut output: W, label: Label) -> io::Result<Self> {
        let (Era(era), label) = (label.era, encode(&label));
        output.write_all(
            &[&MAGIC[..], &VERSION.to_le_bytes(), &era.to_le_bytes(), &label].concat(),
        )?;
        let checksum = xxh3_64_with_seed(&label, u64::from(VERSION) ^ era);
        Ok(Self { output, block: Vec::new(), checksum })
    }

    /// Adds an entry that came from the store, and so is within its limits.
    pub fn add(&mut self, Record { key, kind, value, expires, .. }: Record) -> io::Result<()> {
        self.block
            .push(KINDS.iter().position(|it| *it == kind).expect("each kind has a number") as u8);
        self.block.extend((key.len() as u16).to_le_bytes());
        self.block.extend((value.len() as u32).to_le_bytes());
        self.block.extend(expires.map_or(0, |at| at.0).to_le_bytes());
        self.block.extend_from_slice(key);
        self.block.extend_from_slice(value);
        if self.block.len() >= FULL_BLOCK { self.close_block() } else { Ok(()) }
    }

    /// Writes the end mark. A file without it counts as cut.
    pub fn finish(mut self) -> io::Result<()> {
        if !self.block.is_empty() {
            self.close_block()?;
        }
        self.close_block()?;
        self.output.flush()
    }

    fn close_block(&mut self) -> io::Result<()> {
        self.checksum = xxh3_64_with_seed(&self.block, self.checksum);
        self.output.write_all(&(self.block.len() as u32).to_le_bytes())?;
        self.output.write_all(&self.checksum.to_le_bytes())?;
        self.output.write_all(&self.block)?;
        self.block.clear();
        Ok(())
    }
}

/// Gives out an entry only after its whole block has passed the checksum.
pub struct Reader<R> {
    input: R,
    version: u16,
    era: Option<Era>,
    label: Option<Label>,
    /// How much of the file has been read.
    offset: u64,
    block: Vec<u8>,
    /// How much of the block has been given out.
    taken: usize,
    checksum: u64,
}

impl<R: Read> Reader<R> {
    pub fn new(input: R) -> Result<Self> {
        let (version, era, label, offset, block, taken, checksum) = Default::default();
        let mut reader = Self { input, version, era, label, offset, block, taken, checksum };
        ensure!(&reader.array()? == MAGIC, "this is not a hotshard dump, or its start is damaged");
        let version = u16::from_le_bytes(reader.array()?);
        ensure!(
            (1..=VERSION).contains(&version),
            "the dump has version {version}, and this program reads versions 1 to {VERSION}"
        );
        (reader.version, reader.checksum) = (version, version.into());
        if version >= 3 {
            let era = u64::from_le_bytes(reader.array()?);
            (reader.era, reader.checksum) = (Some(Era(era)), reader.checksum ^ era);
        }
        if let Some(era) = reader.era.filter(|_| version >= 5) {
            let [part, parts] = [reader.array()?, reader.array()?].map(u32::from_le_bytes);
            let began = UnixMillis(u64::from_le_bytes(reader.array()?));
            let prefixes = reader.prefixes()?;
            let label = reader.label.insert(Label { era, part, parts, began, prefixes });
            reader.checksum = xxh3_64_with_seed(&encode(label), reader.checksum);
        }
        Ok(reader)
    }

    fn prefixes(&mut self) -> Result<BTreeSet<Vec<u8>>> {
        const DAMAGED: &str = "the dump is damaged at its start";
        let length = u32::from_le_bytes(self.array()?) as usize;
        ensure!(length <= MAX_ROW_BYTES, DAMAGED);
        let mut bytes = vec![0; length];
        Self::fill(&mut self.input, &mut self.offset, &mut bytes)?;
        ensure!(bytes.is_empty() || Fields::new(&bytes).is_whole(), DAMAGED);
        Ok(Fields::new(&bytes).iter().map(|(name, _)| name.to_vec()).collect())
    }

    fn fill(input: &mut R, offset: &mut u64, buffer: &mut [u8]) -> Result<()> {
        input.read_exact(buffer).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => anyhow!("the dump is cut short after byte {offset}"),
            _ => anyhow!(error).context("cannot read"),
        })?;
        *offset += buffer.len() as u64;
        Ok(())
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        Self::fill(&mut self.input, &mut self.offset, &mut bytes).map(|()| bytes)
    }

    /// False at the end mark.
    fn next_block(&mut self) -> Result<bool> {
        let damaged = format!("the dump is damaged in the block at byte {}", self.offset);
        let length = u32::from_le_bytes(self.array()?) as usize;
        let checksum = u64::from_le_bytes(self.array()?);
        ensure!(length <= MAX_BLOCK, damaged);
        self.block.resize(length, 0);
        Self::fill(&mut self.input, &mut self.offset, &mut self.block)?;
        ensure!(xxh3_64_with_seed(&self.block, self.checksum) == checksum, damaged);
        (self.checksum, self.taken) = (checksum, 0);
        if length == 0 {
            let more = self.input.read(&mut [0]).context("cannot read")?;
            ensure!(
                more == 0,
                "the dump goes on after its end, at byte {}; if dumps were joined, load each by itself",
                self.offset
            );
        }
        Ok(length > 0)
    }
}

impl<R: Read> Rows for Reader<R> {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        // Its checksums show whether it is whole, and its label must be known before its first row.
        if let Some(label) = self.label.take() {
            notes.signs.extend([Sign::Start(label.clone()), Sign::End(label)]);
        }
        if self.taken == self.block.len() && !self.next_block()? {
            return Ok(None);
        }
        let mut rest = &self.block[self.taken..];
        let row = split_entry(&mut rest, self.version)
            .with_context(|| format!("the dump has a bad entry before byte {}", self.offset))?;
        self.taken = self.block.len() - rest.len();
        Row { era: self.era, ..row }.within_limits().map(Some)
    }
}

fn split_entry<'a>(rest: &mut &'a [u8], version: u16) -> Option<Row<'a>> {
    let mut take = |length: usize| rest.split_off(..length);
    let kind = if version == 1 { Kind::String } else { *KINDS.get(usize::from(take(1)?[0]))? };
    let key_length = u16::from_le_bytes(take(2)?.try_into().ok()?);
    let value_length = u32::from_le_bytes(take(4)?.try_into().ok()?);
    let expiry = match u64::from_le_bytes(take(8)?.try_into().ok()?) {
        0 => Expiry::Never,
        at => Expiry::At(UnixMillis(at)),
    };
    let (key, value) = (take(key_length.into())?, take(value_length as usize)?);
    let row = Row { key: key.into(), kind, value: value.into(), expiry, ..Row::default() };
    let is_whole = match kind {
        Kind::String => true,
        Kind::Hash => Fields::new(value).is_whole(),
        Kind::Set => Members::new(value).is_whole(),
    };
    is_whole.then_some(row)
}
