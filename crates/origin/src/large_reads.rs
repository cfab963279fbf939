//! Admits the reads of large records by their bytes, for the whole node.
//!
//! A lookup's size is known only once its slot has come, so this is a second gate after admission.
//! Few large reads are on the links at once, since a small one cannot overtake them there. And
//! unfinished batches hold only so many large values together.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use hotshard_format::ids::RequestId;
use hotshard_format::slot::Slot;

use super::split;

/// Smaller records are bounded by their number: the admission window holds 32 MiB of them.
pub const LARGE: u32 = 4 << 10;
/// The most bytes that may be on their way. That fills a link of 25 Gbit/s with a round trip of 1 ms.
const IN_FLIGHT: usize = 3 << 20;
/// Past this many bytes in unfinished batches, only the oldest gets more, so that one always ends.
const HELD: usize = 64 << 20;
/// So do the batches that hold less than this, which need not wait for those that are much longer,
/// until all but the oldest hold twice as much.
const MODEST: usize = 1 << 20;

#[derive(Default)]
struct Batch {
    waiting: VecDeque<(RequestId, Slot)>,
    held: usize,
}

#[derive(Default)]
pub struct LargeReads {
    /// By job, so the oldest is first.
    batches: BTreeMap<u64, Batch>,
    /// The job that was served last. Batches take turns, so a short one passes a long one.
    last: u64,
    waiting: usize,
    in_flight: usize,
    /// By how much the links fall short of carrying `IN_FLIGHT` in a short while.
    shortfall: usize,
    held: usize,
}

impl LargeReads {
    pub fn push(&mut self, request: RequestId, slot: Slot) {
        self.batches.entry(split(request).0).or_default().waiting.push_back((request, slot));
        self.waiting += 1;
    }

    /// Keeps the bytes on their way to about this many, which is not zero.
    #[inline]
    pub fn limit(&mut self, bytes: usize) {
        self.shortfall = IN_FLIGHT.saturating_sub(bytes);
    }

    /// The next read that there is room for. [`Self::ended`] must follow it.
    #[inline]
    pub fn next(&mut self) -> Option<(RequestId, Slot)> {
        if self.waiting == 0 || self.in_flight + self.shortfall >= IN_FLIGHT {
            return None;
        }
        let later = self.batches.range((Excluded(self.last), Unbounded));
        let mut turns = later.chain(self.batches.range(..=self.last));
        let (&job, _) = turns.find(|(job, batch)| {
            !batch.waiting.is_empty() && self.may_hold_more(**job, batch.held)
        })?;
        let batch = self.batches.get_mut(&job)?;
        let (request, slot) = batch.waiting.pop_front()?;
        let bytes = slot.size() as usize;
        batch.held += bytes;
        (self.last, self.waiting) = (job, self.waiting - 1);
        (self.in_flight, self.held) = (self.in_flight + bytes, self.held + bytes);
        Some((request, slot))
    }

    fn may_hold_more(&self, job: u64, held: usize) -> bool {
        self.held < HELD
            || self.batches.first_key_value().is_none_or(|(&first, oldest)| {
                job <= first || held < MODEST && self.held - oldest.held < 2 * HELD
            })
    }

    /// A read of this many bytes has come back, or could not be sent.
    pub fn ended(&mut self, bytes: u32) {
        self.in_flight -= bytes as usize;
    }

    /// Accounts for a large value that a steward sent, unless its batch may not have it now.
    pub fn admits_value(&mut self, request: RequestId, bytes: usize) -> bool {
        let job = split(request).0;
        let admits = self.may_hold_more(job, self.batches.get(&job).map_or(0, |it| it.held));
        if admits {
            self.batches.entry(job).or_default().held += bytes;
            self.held += bytes;
        }
        admits
    }

    #[inline]
    pub fn job_ended(&mut self, job: u64) {
        if let Some(batch) = self.batches.remove(&job) {
            self.waiting -= batch.waiting.len();
            self.held -= batch.held;
        }
    }

    /// Stops counting the values of a job that waits for no read, since another bound has them.
    pub fn set_aside(&mut self, job: u64) {
        if self.batches.get(&job).is_some_and(|batch| batch.waiting.is_empty()) {
            self.job_ended(job);
        }
    }

    /// Whether no read can start until a batch gives up its values.
    pub fn is_stuck(&self) -> bool {
        self.waiting > 0 && self.in_flight == 0
    }

    pub fn has_queue(&self) -> bool {
        self.waiting > 0
    }

    pub fn audit(&self, is_running: impl Fn(u64) -> bool) {
        assert!(
            self.batches.keys().copied().all(is_running),
            "only running jobs hold large values"
        );
        let sum = |part: fn(&Batch) -> usize| self.batches.values().map(part).sum();
        let sums = (sum(|batch| batch.waiting.len()), sum(|batch| batch.held));
        assert_eq!((self.waiting, self.held), sums, "large reads");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request_of;

    const MIB: u32 = 1 << 20;

    fn with_batches(sizes: &[usize]) -> LargeReads {
        let mut reads = LargeReads::default();
        for (job, &keys) in (1..).zip(sizes) {
            let slot = Slot::in_batch(1, 0, MIB, false);
            (0..keys).for_each(|part| reads.push(request_of(job, part), slot));
        }
        reads
    }

    /// The jobs that get reads, if each read ends at once.
    fn served(reads: &mut LargeReads) -> Vec<u64> {
        let next = || reads.next().inspect(|_| reads.ended(MIB));
        std::iter::from_fn(next).map(|(request, _)| split(request).0).collect()
    }

    #[test]
    fn few_reads_are_in_flight_and_batches_take_turns() {
        let mut reads = with_batches(&[5, 1]);
        let first: Vec<_> = std::iter::from_fn(|| reads.next()).map(|it| split(it.0).0).collect();
        assert_eq!(first, [1, 2, 1]);
        reads.ended(MIB);
        assert_eq!(served(&mut reads), [1, 1, 1]);
    }

    #[test]
    fn at_the_bound_only_the_oldest_batch_goes_on() {
        let mut reads = with_batches(&[100, 100]);
        let jobs = served(&mut reads);
        assert_eq!([1, 2].map(|job| jobs.iter().filter(|&&it| it == job).count()), [100, 32]);
        assert!(
            !reads.admits_value(request_of(2, 0), 1) && reads.admits_value(request_of(1, 0), 1)
        );
        reads.job_ended(1);
        assert_eq!(served(&mut reads), [2; 68]);
        reads.job_ended(2);
        assert_eq!((reads.waiting, reads.in_flight, reads.held), (0, 0, 0));
    }

    #[test]
    fn at_the_bound_a_short_batch_passes_the_long_ones_but_many_cannot() {
        let mut reads = with_batches(&[100, 100]);
        served(&mut reads);
        (3..200).for_each(|job| reads.push(request_of(job, 0), Slot::in_batch(1, 0, MIB, false)));
        assert_eq!(served(&mut reads), Vec::from_iter(3..3 + 96));
    }
}
