//! The region and the verbs that act on it, with no sockets.

use std::thread;

use hotshard_wire::frame::{self, MAX_BODY};
use hotshard_wire::prefetch::{prefetch_at, prefetch_span};
use hotshard_wire::region::{CLOCK, FIRST_EXTENT, HEADER_BYTES, MAX_CONNECTIONS, REFUSAL_BYTES};
use hotshard_wire::verb::{DONE, Malformed, REFUSED, Verb};
use hotshard_wire::{Identity, Role};
use memmap2::{Advice, MmapMut};

use crate::{Error, Limits, Room};

/// Memory is asked for this many verbs ahead, and at most this many bytes of each.
const AHEAD: usize = 8;
const PREFETCHED: usize = 1024;

const SMALLEST_PAGE: usize = 4 << 10;
/// A page costs the kernel 8 bytes of page table.
const PAGE_TABLE_SHARE: u64 = SMALLEST_PAGE as u64 / 8;
const TAKEN_AT_ONCE: usize = 8 << 20;
/// A region gets a thread to take its memory for so many bytes, up to this many threads.
const FOR_TAKER: u64 = 1 << 30;
const MOST_TAKERS: usize = 16;
/// What must be left beside the region, for the connections' buffers.
const SPARE: u64 = 32 << 20;

/// A memory server's bytes, with the header that lists its connections.
pub struct Region {
    bytes: MmapMut,
    /// Who has each word of the header.
    places: Vec<Option<Identity>>,
}

/// A connection's word in the header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Place(usize);

/// The result of [`Region::attach`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attached {
    pub place: Place,
    /// The same node's older connection had this place. Close that one, without detaching it,
    /// before any more verbs run.
    pub supersedes: bool,
}

/// The verbs that ran.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub reads: u64,
    pub writes: u64,
    pub swaps: u64,
}

/// Why none of a frame's verbs ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("a range is outside the region")]
    OutOfRange,
    #[error("the header is read-only")]
    ReadOnly,
    #[error("the reply would not fit a frame")]
    ReplyTooLong,
}

/// Touches each page of fresh memory, with a thread for each part.
fn touch(step: &mut [u8]) {
    let (own, others) = step.split_at_mut(TAKEN_AT_ONCE.min(step.len()));
    thread::scope(|scope| {
        for part in others.chunks_mut(TAKEN_AT_ONCE) {
            scope.spawn(|| touch(part));
        }
        own.iter_mut().step_by(SMALLEST_PAGE).for_each(|byte| *byte = 0);
    });
}

impl Region {
    /// A region of zeros. Its pages are taken as they are first touched.
    pub fn new(bytes: u64) -> Result<Self, Error> {
        if bytes <= FIRST_EXTENT {
            return Err(Error::TooSmall(bytes));
        }
        let map = MmapMut::map_anon(bytes as usize);
        Ok(Self { bytes: map.map_err(|error| Error::NoMemory { bytes, error })?, places: vec![] })
    }

    /// With `prefault`, takes all the memory now, in huge pages. Without it those are declined: the
    /// first touch of one can stop the server's thread for milliseconds, and first writes touch many.
    pub(crate) fn tune(&mut self, prefault: bool) -> Result<(), Error> {
        let advice = if prefault { Advice::HugePage } else { Advice::NoHugePage };
        if let Err(error) = self.bytes.advise(advice) {
            tracing::warn!(%error, "no huge pages; random reads will be slower");
        }
        if prefault { self.take_memory() } else { Ok(()) }
    }

    /// Touching a page that does not fit gets some process killed. So the room is checked before
    /// each step, since other processes may be starting too. One core takes only 300 MB a second on some hosts, so several share a step.
    fn take_memory(&mut self) -> Result<(), Error> {
        let (limits, bytes) = (Limits::find(), self.bytes.len() as u64);
        tracing::info!(bytes, "taking the region's memory; a large one takes some time");
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let (threads, mut taken) =
            (cores.min(MOST_TAKERS).min(bytes.div_ceil(FOR_TAKER) as usize), 0);
        for step in self.bytes.chunks_mut(threads * TAKEN_AT_ONCE) {
            let spare = SPARE + (bytes - taken) / PAGE_TABLE_SHARE;
            let too_small = |room: &Room| room.bytes < (bytes - taken).saturating_add(spare);
            if let Some(mut room) = limits.room().filter(too_small) {
                room.bytes += taken;
                return Err(Error::DoesNotFit { bytes, spare, room });
            }
            touch(step);
            taken += step.len() as u64;
        }
        Ok(())
    }

    /// The whole region.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Lists a connection whose handshake has completed, unless the header is full.
    pub fn attach(&mut self, remote: Identity) -> Option<Attached> {
        let listed = if remote.role == Role::Node { remote.incarnation } else { 0 };
        let position = |wanted| self.places.iter().position(|place| *place == wanted);
        let older = position(Some(remote)).filter(|_| listed != 0);
        let index = older.or_else(|| position(None)).unwrap_or(self.places.len());
        if index == MAX_CONNECTIONS {
            return None;
        }
        self.places.resize(self.places.len().max(index + 1), None);
        self.set(Place(index), Some(remote), listed);
        Some(Attached { place: Place(index), supersedes: older.is_some() })
    }

    /// Takes a connection off the header. No verb of it may run afterwards.
    pub fn detach(&mut self, place: Place) {
        self.set(place, None, 0);
    }

    fn set(&mut self, Place(index): Place, holder: Option<Identity>, listed: u64) {
        self.places[index] = holder;
        self.set_word(index as u64 * 8, listed);
    }

    /// Shows a reading of the boot clock, which must be later than the frames that run next.
    #[inline]
    pub fn set_clock(&mut self, nanos: u64) {
        self.set_word(CLOCK, nanos);
    }

    pub(crate) fn set_word(&mut self, offset: u64, word: u64) {
        self.set_bytes(offset, &word.to_le_bytes());
    }

    #[inline]
    pub(crate) fn set_bytes(&mut self, offset: u64, bytes: &[u8]) {
        self.bytes[offset as usize..][..bytes.len()].copy_from_slice(bytes);
    }

    pub(crate) fn word(&self, offset: u64) -> u64 {
        u64::from_le_bytes(*self.bytes[offset as usize..].first_chunk().expect("it is reserved"))
    }

    /// What the coordinators wrote there, without its padding.
    pub(crate) fn text(&self, offset: u64) -> &[u8] {
        let padded = &self.bytes[offset as usize..][..REFUSAL_BYTES];
        padded.split(|byte| *byte == 0).next().unwrap_or_default()
    }

    /// Runs all the verbs in a request's `body`, or none, and appends the reply to `out` as a whole
    /// frame, prefix included.
    pub fn execute(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<Tally, Refusal> {
        let start = frame::begin(out);
        let outcome = match self.check(body) {
            Ok(reply_length) => {
                out.reserve(reply_length);
                out.push(DONE);
                Ok(self.run(body, out))
            }
            Err(refusal) => {
                out.push(REFUSED);
                Err(refusal)
            }
        };
        frame::end(out, start);
        outcome
    }

    /// Returns the length of the reply's body. It also asks for each verb's first byte, since finding
    /// a page takes longer than loading from it, and the processor can look for many at once.
    fn check(&self, mut body: &[u8]) -> Result<usize, Refusal> {
        let mut reply_length = 1;
        while !body.is_empty() {
            let verb = Verb::decode(&mut body)?;
            let (offset, length) = verb.range();
            if offset.saturating_add(length.into()) > self.bytes.len() as u64 {
                return Err(Refusal::OutOfRange);
            }
            if offset < HEADER_BYTES && !matches!(verb, Verb::Read { .. }) {
                return Err(Refusal::ReadOnly);
            }
            prefetch_at(self.bytes[offset as usize..].as_ptr());
            reply_length += verb.result_length() as usize;
        }
        if reply_length > MAX_BODY { Err(Refusal::ReplyTooLong) } else { Ok(reply_length) }
    }

    /// Lengths vary, so the processor mispredicts each copy and cannot run ahead to the next verb's
    /// cache misses. They are started here instead.
    fn run(&mut self, mut body: &[u8], out: &mut Vec<u8>) -> Tally {
        let region = &mut self.bytes[..];
        let mut tally = Tally::default();
        let mut ahead = body;
        (0..AHEAD).for_each(|_| prefetch_next(region, &mut ahead));
        while let Ok(verb) = Verb::decode(&mut body) {
            prefetch_next(region, &mut ahead);
            let (offset, length) = verb.range();
            let target = &mut region[offset as usize..][..length as usize];
            match verb {
                Verb::Read { .. } => {
                    tally.reads += 1;
                    out.extend_from_slice(target);
                }
                Verb::Write { bytes, .. } => {
                    tally.writes += 1;
                    target.copy_from_slice(bytes);
                }
                Verb::Swap { expected, new, .. } => {
                    tally.swaps += 1;
                    out.extend_from_slice(target);
                    if target == expected {
                        target.copy_from_slice(new);
                    }
                }
            }
        }
        tally
    }
}

#[inline(always)]
fn prefetch_next(region: &[u8], verbs: &mut &[u8]) {
    if let Ok(verb) = Verb::decode(verbs) {
        let (offset, length) = verb.range();
        prefetch_span(region[offset as usize..].as_ptr(), (length as usize).min(PREFETCHED));
    }
}
