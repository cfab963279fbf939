//! Which of the batches that were found in an evicted node's segments count, and whether one that
//! may have been committed is missing.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_context::log_reader::Checked;
use hotshard_format::batch::{Entry, Marks};
use hotshard_format::checksum::Address;
use hotshard_format::feed::{Part, Progress};
use hotshard_format::footer::Footer;
use hotshard_format::ids::{BatchNumber, SegmentId, ServerId};
use hotshard_map::{Border, Span, Tail};
use rustc_hash::FxHashSet;

/// What one segment holds.
pub struct Scan {
    pub start: Address,
    /// If its first batches were not read, a trim mark that they are all below.
    pub left_out_below: Option<BatchNumber>,
    pub batches: Vec<Checked>,
    pub holes: Vec<Hole>,
    /// Both replicas are gone.
    pub is_lost: bool,
    /// Two replicas showed where the batches end.
    pub ends_in_both: bool,
    /// The servers that were silent while some of it was read.
    pub unasked: BTreeSet<ServerId>,
    /// Each was read after its server was fenced, so it covers every batch that committed here.
    pub footers: Vec<Footer>,
}

/// Batches that are damaged in every replica that was asked.
pub struct Hole {
    /// If it is one batch, the numbers that it may have.
    pub numbers: Option<Vec<BatchNumber>>,
    /// How many of the segment's good batches lie before it.
    pub batches_before: usize,
}

impl Scan {
    pub fn new(start: Address) -> Self {
        let (left_out_below, batches, holes, is_lost, ends_in_both, unasked, footers) =
            Default::default();
        Self { start, left_out_below, batches, holes, is_lost, ends_in_both, unasked, footers }
    }

    /// Whether the batch with the number `missing` may be in a hole. The batches below `finished`
    /// were committed when one before `missing` was closed, so all that was appended ahead of any of
    /// them is older still.
    fn may_hide(&self, missing: BatchNumber, finished: BatchNumber) -> bool {
        self.footers.iter().all(|footer| missing < footer.next)
            && self.holes.iter().any(|hole| {
                let later = &self.batches[hole.batches_before..];
                hole.numbers.as_ref().is_none_or(|numbers| numbers.contains(&missing))
                    && later.iter().all(|batch| batch.stored.number >= finished)
            })
    }
}

#[derive(Default)]
pub struct Survivors {
    /// The batches from the trim mark on, which have no gap from the first unfinished one on.
    pub run: Vec<Checked>,
    /// The rest of the batches, and the numbers of all that were found more than once.
    pub others: Vec<Checked>,
    pub repeated: BTreeSet<BatchNumber>,
    /// A batch below this may have another copy, which was not read.
    pub read_from: BatchNumber,
    /// The newest that a batch or a footer has.
    pub marks: Marks,
    /// A batch that may have been committed is in no replica.
    pub lost: bool,
    /// A finished batch is missing that an origin may not have had its reply from.
    pub lacks_replies: bool,
    /// The segments in which neither replica has a sign of a batch.
    pub unused: Vec<SegmentId>,
    /// The first batch that does not count.
    end: BatchNumber,
}

impl Survivors {
    pub fn lost() -> Self {
        Self { lost: true, ..Self::default() }
    }

    /// The tail for these spans of it.
    pub fn tail(&self, records: Vec<Span>, mut replies: Vec<Span>) -> Tail {
        replies.extend(self.lacks_replies.then_some(Span::LOST));
        Tail { records, replies, lost: self.lost }
    }

    /// Where the feed ends. A page of the run may be on one server only, so ledgers must know of it.
    pub fn border(&self) -> Border {
        let mut entries = self.run.iter().flat_map(|batch| &batch.stored.entries).rev();
        let last = entries.find_map(|entry| match entry {
            Entry::Feed(Part::Page { before, version, .. }) => Some((before.pages + 1, *version)),
            _ => None,
        });
        let (pages, version) = last.unwrap_or_default();
        if self.lost {
            Border::Lost
        } else {
            Border::End(Progress { pages, version, committed: self.end })
        }
    }

    /// Fails with the silent servers that must be heard before something is called lost.
    pub fn of(scans: Vec<Scan>, trim: BatchNumber) -> Result<Self, Vec<ServerId>> {
        let batches = || scans.iter().flat_map(|scan| &scan.batches);
        // A batch that was appended again has several copies, and the last one here counts.
        let mut copies: Vec<&Checked> = batches().collect();
        copies.sort_by_key(|batch| batch.is_whole);
        let found: BTreeMap<_, _> = copies.into_iter().map(|it| (it.stored.number, it)).collect();
        // The writer's own mark is as true as the one in the map, and newer.
        let marks = found.values().next_back().map(|batch| batch.stored.marks).unwrap_or_default();
        let marks =
            scans.iter().flat_map(|scan| &scan.footers).fold(marks, |marks, footer| Marks {
                trim: marks.trim.max(footer.marks.trim),
                finished: marks.finished.max(footer.marks.finished),
            });
        let trim = trim.max(marks.trim);
        // All tables have the batches up to here, so one that is missing takes only replies with it.
        let unfinished = trim.max(marks.finished);
        let replied = found.range(trim..unfinished).map(|(_, batch)| batch);
        let lacks_replies = (replied.clone().count() as u64) < unfinished.0 - trim.0;
        let needed = (unfinished.0..).map_while(|number| found.get(&BatchNumber(number)));
        let missing = BatchNumber(unfinished.0 + needed.clone().count() as u64);
        let run: FxHashSet<Address> = replied.chain(needed).map(|batch| batch.at).collect();
        let last = found.range(..missing).next_back();
        let finished = last.map(|(_, batch)| batch.stored.marks.finished).unwrap_or_default();

        let lost = scans.iter().any(|scan| scan.may_hide(missing, finished));
        let lacks_a_record = |batch: &Checked| {
            !batch.is_whole && batch.stored.number >= unfinished && run.contains(&batch.at)
        };
        let doubtful = scans.iter().filter(|scan| {
            scan.may_hide(missing, finished) || scan.batches.iter().any(lacks_a_record)
        });
        let awaited: Vec<ServerId> = doubtful.flat_map(|scan| &scan.unasked).copied().collect();
        if !awaited.is_empty() {
            tracing::warn!(
                ?awaited,
                "a log is damaged, and its recovery waits for the other replica"
            );
            return Err(awaited);
        }
        if lost {
            tracing::error!(batch = missing.0, "a batch of a log is damaged in every replica");
            return Ok(Self::lost());
        }
        let is_blank = |scan: &&Scan| {
            scan.left_out_below.is_none() && scan.batches.is_empty() && scan.holes.is_empty()
        };
        let read_from =
            scans.iter().filter_map(|scan| scan.left_out_below).max().unwrap_or_default();
        let unused = scans.iter().filter(is_blank).filter(|scan| scan.ends_in_both);
        let unused = unused.map(|scan| scan.start.segment).collect();
        let is_in_run = |batch: &Checked| run.contains(&batch.at);
        let mut seen = BTreeSet::new();
        let repeated =
            batches().map(|it| it.stored.number).filter(|it| !seen.insert(*it)).collect();
        let (mut run, others): (Vec<_>, _) =
            scans.into_iter().flat_map(|it| it.batches).partition(is_in_run);
        run.sort_by_key(|batch| batch.stored.number);
        Ok(Self {
            run,
            others,
            repeated,
            read_from,
            marks,
            lost,
            lacks_replies,
            unused,
            end: missing,
        })
    }
}
