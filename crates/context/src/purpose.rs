//! Why a verb was sent, so that its result finds its way back.

use hotshard_channel::pool::Token;
use hotshard_format::Fingerprint;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{BatchNumber, Incarnation, MapVersion, RequestId, ShardId};
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_reader::ParcelId;

use crate::asker::Waiter;
use crate::owned_record::OwnedRecord;
use crate::tokens::{Advance, Bundle, Fetch, FreshRun, QueueId, Reply};

/// Each purpose comes back exactly once: with the result, or with none if the link broke.
#[derive(Debug, Default)]
pub enum Purpose {
    /// The result is of no use.
    #[default]
    Nothing,
    /// The fence word.
    Heartbeat,
    /// The same, for the probe with this number.
    Proof(u64),
    /// The server's clock, asked for at this time.
    Clock(Moment),
    /// The server's load.
    Load,
    /// Bytes of a segment, which either replica can give.
    Segment(Address, Reader),
    /// The same for the base of a patch that was read so.
    Base(Address, Box<Unjoined>),
    /// A part of one replica of a log, or other bytes that their reader polls for.
    Log(Reply),
    /// This life's own watermark.
    Post,
    /// The floor word as it was, when it was read or swapped in order to raise it.
    Floor,
    /// The reader's reads.
    Parcel(ParcelId),
    /// One of the member's frames, which its detached reader has taken along.
    Carried {
        link: hotshard_channel::io::LinkId,
        has_swaps: bool,
    },
    /// Buckets for the steward's index.
    Buckets(Fetch),
    /// Unused slots for one of a new cluster's tables.
    FreshRun(FreshRun),
    /// One replica of a batch. The result is the fence word, read after the write.
    Append {
        batch: BatchNumber,
        attempt: u32,
    },
    WriteBack(Bundle),
    /// A change that a stale table has missed.
    CatchUp(Advance),
    /// A part of one replica of a draft.
    Draft {
        shard: ShardId,
        born: MapVersion,
    },
    /// The header and the fence words, for a sweep.
    Header,
    /// The era, for the coordinator at this place in the list, with the time that it gave.
    Era(u8, Moment),
    Recovery(Incarnation, Step),
}

impl Purpose {
    /// The key queue that will take a step with the result.
    #[inline]
    pub fn key_queue(&self) -> Option<QueueId> {
        let Self::Segment(_, Reader::Write(id, _)) = self else { return None };
        Some(*id)
    }

    /// Whether it is one of many steps in turn, by which a table is read or written.
    #[inline]
    pub fn transfers_a_table(&self) -> bool {
        match self {
            Self::Buckets(fetch) => {
                matches!(
                    fetch.waiter,
                    Waiter::Load | Waiter::Scan(..) | Waiter::Cleaner | Waiter::Relister
                )
            }
            other => matches!(other, Self::FreshRun(_) | Self::CatchUp(_) | Self::Draft { .. }),
        }
    }
}

impl Token for Purpose {
    const HEARTBEAT: Self = Self::Heartbeat;

    fn clock(sent: Moment) -> Self {
        Self::Clock(sent)
    }

    fn address(&self) -> Option<Address> {
        if let Self::Segment(at, _) | Self::Base(at, _) = self { Some(*at) } else { None }
    }

    #[inline]
    fn holds_up_a_lookup(&self) -> bool {
        match self {
            Self::Segment(_, reader) => reader.is_lookup(),
            Self::Base(_, patch) => patch.reader.is_lookup(),
            Self::Buckets(fetch) => matches!(fetch.waiter, Waiter::Lookup(_)),
            other => matches!(other, Self::Parcel(_)),
        }
    }

    fn may_be_late(&self) -> bool {
        matches!(self, Self::Post | Self::Parcel(_))
    }

    /// Writes' reads are the last to wait, so that lookups cannot starve them.
    #[inline]
    fn refused_at(&self) -> Option<usize> {
        match self {
            Self::Segment(_, reader) => reader.refused_at(),
            Self::Base(_, patch) => patch.reader.refused_at(),
            Self::Buckets(Fetch { waiter: Waiter::Lookup(_), first: None, .. }) => Some(2),
            _ => None,
        }
    }
}

/// Who wants bytes of a segment.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    Lookup(RequestId),
    /// A lookup whose record, of this size, had to be admitted.
    LargeLookup(RequestId, u32),
    /// One try at a page of a scan.
    Scan(RequestId, u32),
    /// The same, for only the start of a record.
    ScanStart(RequestId, u32),
    /// A key's queue wants the record that its writes apply to.
    Write(QueueId, Slot),
    Cache(Fingerprint, Slot),
}

impl Reader {
    #[inline]
    fn is_lookup(&self) -> bool {
        matches!(self, Self::Lookup(_) | Self::LargeLookup(..))
    }

    #[inline]
    fn refused_at(&self) -> Option<usize> {
        match self {
            Self::Cache(..) => Some(1),
            Self::Lookup(_) => Some(2),
            Self::Write(..) => Some(3),
            _ => None,
        }
    }

    /// Whether it outlives an eviction, as the origin does.
    pub fn is_origins(&self) -> bool {
        !matches!(self, Self::Write(..) | Self::Cache(..))
    }
}

/// A patch that waits for its base.
#[derive(Debug)]
pub struct Unjoined {
    pub reader: Reader,
    pub patch: OwnedRecord,
}

/// A verb of a recovery.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Fence { expected: u64 },
    Write { attempt: u32 },
    Replay { attempt: u32, slot: Advance },
}
