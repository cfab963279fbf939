//! Cuts commands from a stream of bytes.
//!
//! The parser goes on where it stopped, so a command costs the same however it is split across
//! reads. It judges a command's size from the announced lengths, before the bytes arrive.

use std::ops::{Index, Range};

use hotshard_client::MAX_VALUE;
/// Valkey reads a number as the store reads a counter.
pub use hotshard_client::parse_counter as integer;

use super::inline;
use crate::limits::{MAX_COMMAND, MAX_INLINE, MAX_WORDS, STRANGER_BYTES, STRANGER_WORDS};

/// A longer bulk string is taken for a broken stream, as Valkey takes it.
const MAX_SKIPPED: i64 = 512 << 20;
/// The length of the longest `i64` in decimal.
const MAX_DIGITS: usize = 20;

/// Input after which the start of the next command cannot be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("invalid multibulk length")]
    Count,
    #[error("invalid bulk length")]
    Length,
    #[error("expected '$', got '{}'", char::from(*.0))]
    NotBulk(u8),
    #[error("invalid CRLF in request")]
    LineEnd,
    #[error("unbalanced quotes in request")]
    UnbalancedQuotes,
    #[error("too big inline request")]
    LongInline,
    #[error("unauthenticated multibulk length")]
    StrangerCount,
    #[error("unauthenticated bulk length")]
    StrangerLength,
}

/// A well-formed command that is past a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Oversized {
    #[error("a request has at most 10,000 keys, and a command 20,001 words")]
    Words,
    #[error("a value is at most 1 MiB, and a key at most 4 KiB")]
    Word,
    #[error("a command is at most {} MiB; split it", MAX_COMMAND >> 20)]
    Command,
}

/// What the front of the input holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parsed {
    /// Too little to say.
    Incomplete,
    /// A command of this many bytes. [`Parser::words`] has its words.
    Command(usize),
    /// This many bytes to throw away: an empty command, or a part of an oversized one.
    Nothing(usize),
    /// The first bytes, this many, of a command to refuse. Its rest will be `Nothing`.
    Oversized(usize, Oversized),
}

/// The state of one stream.
#[derive(Debug, Default)]
pub struct Parser {
    words: Vec<Range<usize>>,
    /// How much of the input is parsed.
    at: usize,
    /// The words of the current command that have not begun.
    words_left: usize,
    /// While throwing a command away: the bytes left of its current word.
    skipping: Option<usize>,
}

impl Parser {
    /// Looks at `input`, which starts after the bytes that earlier calls have counted.
    /// A `stranger` has yet to authenticate, and may send only small commands.
    pub fn parse(&mut self, input: &mut [u8], stranger: bool) -> Result<Parsed, Malformed> {
        if let Some(bytes_left) = self.skipping {
            return self.skip(input, bytes_left);
        }
        if self.words_left == 0 {
            self.words.clear();
            match input.first() {
                None => return Ok(Parsed::Incomplete),
                Some(b'*') => {}
                Some(_) => return self.inline(input, stranger),
            }
            let Some((count, length)) = header(input, Malformed::Count)? else {
                return Ok(Parsed::Incomplete);
            };
            self.words_left = match count {
                ..=0 => return Ok(Parsed::Nothing(length)),
                0x8000_0000.. => return Err(Malformed::Count),
                count => count as usize,
            };
            self.at = length;
            if stranger && self.words_left > STRANGER_WORDS {
                return Err(Malformed::StrangerCount);
            }
            if self.words_left > MAX_WORDS {
                return Ok(self.refuse(Oversized::Words));
            }
        }
        self.bulks(input, stranger)
    }

    /// The words of the command that the last call found at the front of `input`.
    pub fn words<'a>(&'a self, input: &'a [u8]) -> Words<'a> {
        Words { input, places: &self.words }
    }

    /// Gives back the memory of the last command's words.
    pub fn shrink(&mut self) {
        if self.words_left == 0 {
            self.words = Vec::new();
        }
    }

    fn bulks(&mut self, input: &[u8], stranger: bool) -> Result<Parsed, Malformed> {
        while self.words_left > 0 {
            let Some((length, header)) = bulk_header(&input[self.at..])? else {
                return Ok(Parsed::Incomplete);
            };
            let start = self.at + header;
            let end = start + length;
            if stranger && length > STRANGER_BYTES {
                return Err(Malformed::StrangerLength);
            } else if length > MAX_VALUE {
                return Ok(self.refuse(Oversized::Word));
            } else if end > MAX_COMMAND {
                return Ok(self.refuse(Oversized::Command));
            }
            match input.get(end..end + 2) {
                None => return Ok(Parsed::Incomplete),
                Some(b"\r\n") => self.words.push(start..end),
                Some(_) => return Err(Malformed::LineEnd),
            }
            self.at = end + 2;
            self.words_left -= 1;
        }
        Ok(Parsed::Command(std::mem::take(&mut self.at)))
    }

    fn inline(&mut self, input: &mut [u8], stranger: bool) -> Result<Parsed, Malformed> {
        let searched = input.len().min(MAX_INLINE);
        let Some(rest) = input[self.at..searched].iter().position(|&byte| byte == b'\n') else {
            self.at = searched;
            return if searched == MAX_INLINE {
                Err(Malformed::LongInline)
            } else {
                Ok(Parsed::Incomplete)
            };
        };
        let end = std::mem::take(&mut self.at) + rest;
        inline::split(&mut input[..end], &mut self.words)?;
        if stranger && self.words.len() > STRANGER_WORDS {
            return Err(Malformed::StrangerCount);
        } else if stranger && self.words.iter().any(|word| word.len() > STRANGER_BYTES) {
            return Err(Malformed::StrangerLength);
        }
        Ok(if self.words.is_empty() { Parsed::Nothing(end + 1) } else { Parsed::Command(end + 1) })
    }

    fn refuse(&mut self, why: Oversized) -> Parsed {
        self.skipping = Some(0);
        Parsed::Oversized(std::mem::take(&mut self.at), why)
    }

    fn skip(&mut self, input: &[u8], mut bytes_left: usize) -> Result<Parsed, Malformed> {
        if bytes_left == 0 {
            let Some((length, header)) = bulk_header(input)? else {
                return Ok(Parsed::Incomplete);
            };
            self.words_left -= 1;
            bytes_left = header + length + 2;
        }
        let skipped = bytes_left.min(input.len());
        self.skipping =
            (skipped < bytes_left || self.words_left > 0).then_some(bytes_left - skipped);
        Ok(if skipped == 0 { Parsed::Incomplete } else { Parsed::Nothing(skipped) })
    }
}

/// The announced length of a bulk string, and the length of the announcement.
#[inline]
fn bulk_header(input: &[u8]) -> Result<Option<(usize, usize)>, Malformed> {
    match input.first() {
        None => Ok(None),
        Some(b'$') => match header(input, Malformed::Length)? {
            None => Ok(None),
            Some((length @ 0..=MAX_SKIPPED, header)) => Ok(Some((length as usize, header))),
            Some(_) => Err(Malformed::Length),
        },
        Some(&other) => Err(Malformed::NotBulk(other)),
    }
}

/// The number on a line that starts with a type byte, and the length of that line.
#[inline(always)]
fn header(input: &[u8], invalid: Malformed) -> Result<Option<(i64, usize)>, Malformed> {
    // Nearly every number is the length of a key.
    match *input {
        [_, ones @ b'0'..=b'9', b'\r', b'\n', ..] => Ok(Some(((ones - b'0').into(), 4))),
        [_, tens @ b'1'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((((tens - b'0') * 10 + (ones - b'0')).into(), 5)))
        }
        _ => any_header(input, invalid),
    }
}

fn any_header(input: &[u8], invalid: Malformed) -> Result<Option<(i64, usize)>, Malformed> {
    let digits = input[1..].iter().take(MAX_DIGITS + 1).take_while(|&&byte| byte != b'\r').count();
    if digits > MAX_DIGITS {
        return Err(invalid);
    }
    match input.get(digits + 2) {
        None => Ok(None),
        Some(b'\n') => Ok(Some((integer(&input[1..=digits]).ok_or(invalid)?, digits + 3))),
        Some(_) => Err(Malformed::LineEnd),
    }
}

/// A command's name and arguments, or some of them.
#[derive(Clone, Copy, Debug)]
pub struct Words<'a> {
    input: &'a [u8],
    places: &'a [Range<usize>],
}

impl<'a> Words<'a> {
    pub fn len(self) -> usize {
        self.places.len()
    }

    /// The words from `index` on.
    pub fn from(self, index: usize) -> Self {
        Self { places: &self.places[index..], ..self }
    }

    /// The words before `index`.
    pub fn before(self, index: usize) -> Self {
        Self { places: &self.places[..index], ..self }
    }

    /// The word at `index` alone.
    pub fn only(self, index: usize) -> Self {
        Self { places: &self.places[index..=index], ..self }
    }

    pub fn iter(self) -> impl ExactSizeIterator<Item = &'a [u8]> + Clone {
        self.places.iter().map(move |place| &self.input[place.clone()])
    }
}

impl Index<usize> for Words<'_> {
    type Output = [u8];

    fn index(&self, index: usize) -> &[u8] {
        &self.input[self.places[index].clone()]
    }
}
