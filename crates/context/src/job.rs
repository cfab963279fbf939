//! The work that callers give a node, and what they get back.

use std::fmt;
use std::time::Duration;

use hotshard_format::ids::ShardId;
use hotshard_format::packed::PackedWrite;
use hotshard_format::peer::Cursor;
use hotshard_format::record::Kind;
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_format::write::{Error, Outcome, Write};
use hotshard_reader::Lookups;

/// The driver's name for a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(pub u64);

/// When a job must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadline {
    /// A write takes effect by then or never.
    pub at: Moment,
    /// A write that its steward has not answered by then waits until this to learn what became of
    /// it. If the steward has failed, only its recovery can tell.
    pub in_doubt: Moment,
}

impl From<Moment> for Deadline {
    #[inline]
    fn from(at: Moment) -> Self {
        Self { at, in_doubt: at }
    }
}

/// One request.
#[derive(Debug)]
pub enum Job {
    /// Answers the keys that have no answer yet.
    Lookups(Lookups),
    Write {
        key: Vec<u8>,
        write: Write,
    },
    /// A write that yields to lookups and to other writes. It waits for at most `patience`, and for at
    /// most two fifths of the time that it has beyond the [least](hotshard_format::time::LEAST_WRITE_TIME).
    BulkWrite {
        key: Vec<u8>,
        write: Write,
        patience: Duration,
    },
    /// Lists about `count` keys from `cursor` on. A scan starts at cursor zero.
    Scan {
        cursor: u64,
        count: u32,
    },
    /// A scan whose entries may lack their values, so that it need not read long ones.
    ScanKeys {
        cursor: u64,
        count: u32,
    },
    /// Counts the keys, with expired ones that are not yet deleted.
    Count,
}

impl Job {
    /// Writes with this many bytes of values wait apart, since a caller makes them faster than any
    /// network takes them.
    #[doc(hidden)]
    pub const LARGE_WRITE: usize = 64 << 10;

    /// Whether it is a write, bulk or not.
    #[inline]
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::BulkWrite { .. })
    }

    /// Makes a write a bulk one if it has any `patience`, and leaves any other job as it is.
    #[inline]
    pub fn yielding(self, patience: Duration) -> Self {
        match self {
            Self::Write { key, write } if !patience.is_zero() => {
                Self::BulkWrite { key, write, patience }
            }
            other => other,
        }
    }

    /// A write as it travels, or the limit that it is past. `None` for any other job.
    #[doc(hidden)]
    #[inline]
    pub fn packed(&self) -> Option<Result<PackedWrite, Error>> {
        let (Self::Write { key, write } | Self::BulkWrite { key, write, .. }) = self else {
            return None;
        };
        let patience =
            if let Self::BulkWrite { patience, .. } = self { *patience } else { Duration::ZERO };
        Some(PackedWrite::new(key, write, patience))
    }
}

/// The end of the [`Job`] of the same name. A bulk write ends as any other write, and a scan of keys as any scan.
#[derive(Debug)]
pub enum Done {
    Lookups(Lookups),
    Write(Result<Outcome, Error>),
    Scan(Result<Page, Error>),
    Count(Result<u64, Error>),
}

/// A part of a scan. A key that exists from the scan's start to its end is on at least one page.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// Where the next page starts, or zero after the last. A page may be empty before that.
    ///
    /// It is below 2^53, so that a double holds it. Its bits mean nothing to a caller.
    pub cursor: u64,
}

impl Page {
    /// The cursor that starts a scan of one shard, which ends with cursor zero like any other.
    /// Several shards can so be scanned at once. `Status::shards` is their number.
    pub fn cursor_of_shard(shard: u32) -> u64 {
        Cursor::only(ShardId(shard)).0
    }

    /// Whether a page with so many keys, whose records take so many bytes, is to get no more.
    pub fn is_full(keys: u32, bytes: u64, wanted: u32) -> bool {
        const MOST_KEYS: u32 = 1024;
        const MOST_BYTES: u64 = 1 << 20;
        keys >= wanted.min(MOST_KEYS) || bytes >= MOST_BYTES
    }
}

/// A key with what it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: Vec<u8>,
    pub kind: Kind,
    /// A string's bytes, or what [`Fields::new`](hotshard_format::fields::Fields::new) reads.
    pub value: Vec<u8>,
    pub expires: Option<UnixMillis>,
}

/// What a request waits for. `S` names a steward or a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Awaited<S> {
    Steward(S),
    /// It has not been sent to this steward, which has no credit for it or is out of reach.
    Line(S),
    Server(S),
    /// A record, room or another try. It names a server that has stopped answering, if one has.
    Pool(Option<S>),
    /// The node did not run.
    Processor,
}

impl fmt::Display for Awaited<String> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Steward(address) => write!(f, "the steward {address}"),
            Self::Line(address) => write!(f, "its turn to go to the steward {address}"),
            Self::Server(address) => write!(f, "the memory server {address}"),
            Self::Pool(None) => f.write_str("the pool"),
            Self::Pool(Some(address)) => {
                write!(f, "the pool, with its silent memory server {address}")
            }
            Self::Processor => f.write_str("a core of this node's host"),
        }
    }
}
