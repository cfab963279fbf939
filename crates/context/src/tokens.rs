//! What the node's parts send along with a verb, and get back with its result.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrayvec::ArrayVec;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, Epoch, MapVersion, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::table::{Cell, Checks};

use super::asker::Waiter;

/// Takes the result of one read, which is empty if the link broke.
#[derive(Clone, Debug, Default)]
pub struct Reply(Arc<OnceLock<Vec<u8>>>);

impl Reply {
    pub fn get(&self) -> Option<&[u8]> {
        self.0.get().map(Vec::as_slice)
    }

    pub fn set(self, result: Option<&[u8]>) {
        self.0.get_or_init(|| result.unwrap_or_default().to_vec());
    }
}

/// Names a key queue for as long as it has work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QueueId {
    pub of: Fingerprint,
    pub place: u32,
}

/// A read of buckets for the index: a page if `page`, else those of the fingerprint's tag.
#[derive(Debug)]
pub struct Fetch {
    pub of: Fingerprint,
    pub epoch: Epoch,
    pub page: Option<u32>,
    pub waiter: Waiter,
    /// It was sent behind this many of its steward's mends in the shard. Nothing, if an earlier steward's could follow it.
    pub behind: Option<u64>,
    /// Set while the second table is read.
    pub first: Option<Box<Opinion>>,
    /// The number of the proof that it waits for.
    pub proof: Option<u64>,
}

/// What the primary table held.
#[derive(Debug)]
pub struct Opinion {
    pub server: ServerId,
    pub bytes: Vec<u8>,
    /// A bit for each of the buckets that was in memory, and so may have had changes on their way.
    pub were_here: u64,
}

/// A run on its way to one table after the other.
#[derive(Debug)]
pub struct FreshRun {
    pub shard: ShardId,
    pub born: MapVersion,
    pub pages: Range<u32>,
    /// The cells for those pages.
    pub unused: Arc<[u8]>,
    /// The servers whose tables have it.
    pub done: ArrayVec<ServerId, 2>,
}

/// One change of one slot in one table.
#[derive(Clone, Copy, Debug)]
pub struct Swap {
    pub of: Fingerprint,
    pub batch: BatchNumber,
    /// Which of the batch's changes it is.
    pub nth: u32,
    pub server: ServerId,
    /// The birth of the tables.
    pub born: MapVersion,
    pub position: u32,
    pub old: Cell,
    pub new: Slot,
    /// The change is not published before the table has it, or is out of use.
    pub awaited: bool,
}

/// What a [`Swap`] has that its bundle and its change do not say, apart from the cell that it expects.
#[derive(Clone, Copy, Debug)]
pub struct Brief {
    pub born: MapVersion,
    pub nth: u32,
    pub awaited: bool,
}

/// The swaps that one server has been sent for one batch.
#[derive(Debug)]
pub struct Bundle {
    pub batch: BatchNumber,
    pub swaps: Box<[(Brief, Cell)]>,
}

/// One slot of one table that must reach `new`.
#[derive(Clone, Copy, Debug)]
pub struct Advance {
    pub shard: ShardId,
    pub server: ServerId,
    pub position: u32,
    /// What the cell was last seen to hold. At first it is taken to be unused.
    pub seen: Cell,
    pub is_seen: bool,
    pub new: Slot,
    /// Those of the table when the swap left.
    pub checks: Checks,
    /// It only makes sure that no correction or late mend makes an older slot of `seen`.
    pub ruins: bool,
}

impl Advance {
    pub fn new(shard: ShardId, server: ServerId, position: u32, new: Slot) -> Self {
        let checks = Checks::new(0, shard, MapVersion::default());
        let (seen, is_seen, ruins) = Default::default();
        Self { shard, server, position, seen, is_seen, new, checks, ruins }
    }

    pub fn replaces(&self, found: Slot, is_sound: bool) -> bool {
        let has_it = is_sound && found.version() == self.new.version();
        !has_it && (!found.is_after(self.new) || !upheld(Rule::ForwardOnly))
    }
}
