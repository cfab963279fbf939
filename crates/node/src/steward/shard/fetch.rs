//! Brings buckets from the tables into the index, and mends the tables on the way.
//!
//! The primary table is believed where its cells pass their checks. If one fails, or the table is of
//! an older pool format, the other table is read too, and the two are [reconciled](super::reconcile).
//!
//! To an evicted steward, its successor's slots look like damage. So nothing is reconciled before a
//! [proof](crate::proof) from after the reads.
//!
//! What is read is current if it comes from a table of this epoch: write-backs travel on the same
//! link, and a bucket leaves memory only after its write-backs are answered.

use std::ops::Range;

use arrayvec::ArrayVec;
use hotshard_format::cell::Cell;
use hotshard_format::ids::{Epoch, MapVersion, ServerId};
use hotshard_format::slot::buckets_of;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use super::ShardState;
use super::reconcile::Reconciling;
use crate::channel::pool::Unreadable;
use crate::context::Context;
use crate::damage::Bounds;
use crate::proof::Held;
use crate::purpose::Purpose;
use crate::steward::Waiter;
use crate::steward::write::key_queue::KeyQueues;

/// A read of buckets for the index: a page if `page`, else the two of the fingerprint's tag.
#[derive(Debug)]
pub struct Fetch {
    pub of: Fingerprint,
    epoch: Epoch,
    pub page: Option<u32>,
    pub waiter: Waiter,
    /// Set while the second table is read.
    first: Option<Box<Opinion>>,
    /// The number of the proof that it waits for.
    proof: Option<u64>,
}

/// What the tables held, while it is not known that they were still this steward's.
pub struct Unproven {
    born: MapVersion,
    runs: ArrayVec<Range<u32>, 2>,
    opinions: Vec<(Extent, Vec<u8>)>,
    /// A bit for each of the buckets that has been in memory since the reads.
    were_here: u64,
}

/// A bit for each bucket of the `runs` that `is_meant`.
fn bits(runs: &[Range<u32>], is_meant: impl Fn(u32) -> bool) -> u64 {
    let meant = runs.iter().cloned().flatten().enumerate().filter(|&(_, number)| is_meant(number));
    meant.fold(0, |all, (at, _)| all | 1 << at)
}

/// What the primary table held.
#[derive(Debug)]
struct Opinion {
    server: ServerId,
    bytes: Vec<u8>,
    /// A bit for each of the buckets that was in memory, and so may have had changes on their way.
    were_here: u64,
}

/// How a fetch has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fetched {
    Failed,
    /// The buckets are in memory, unless they were only renewed. This many runs of their cells were not as they should be in a table.
    Installed {
        flaws: u32,
    },
}

impl ShardState {
    /// Reads the two buckets of a tag.
    pub fn fetch_buckets(
        &self,
        ctx: &mut Context,
        of: Fingerprint,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        self.fetch(
            ctx,
            Fetch { of, epoch: self.epoch, page: None, waiter, first: None, proof: None },
        )
    }

    pub fn fetch_page(
        &self,
        ctx: &mut Context,
        page: u32,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        let of = Fingerprint::new(self.id, 0);
        self.fetch(
            ctx,
            Fetch { of, epoch: self.epoch, page: Some(page), waiter, first: None, proof: None },
        )
    }

    fn fetch(&self, ctx: &mut Context, fetch: Fetch) -> Result<(), Unreadable> {
        let tables = &ctx.shard(self.id).tables;
        let missing = if self.has_no_source(ctx) { Unreadable::Lost } else { Unreadable::ForNow };
        let primary = *tables.replicas.first().ok_or(missing)?;
        self.read(ctx, primary, fetch).then_some(()).ok_or(Unreadable::ForNow)
    }

    fn read(&self, ctx: &mut Context, table: Extent, fetch: Fetch) -> bool {
        let reads = self.runs(&fetch).into_iter().map(|run| Verb::Read {
            offset: table.offset + u64::from(run.start) * BUCKET_BYTES,
            length: run.len() as u32 * BUCKET_BYTES as u32,
        });
        ctx.pool.send(table.server, &ArrayVec::<_, 2>::from_iter(reads), Purpose::Buckets(fetch))
    }

    fn runs(&self, fetch: &Fetch) -> ArrayVec<Range<u32>, 2> {
        match fetch.page {
            Some(page) => ArrayVec::from_iter([self.index.page_range(page)]),
            None => buckets_of(fetch.of.tag(), self.index.buckets()).map(|at| at..at + 1).into(),
        }
    }

    /// Takes in what `server` answered, or nothing if its link broke. It gives nothing if the fetch
    /// goes on.
    pub fn fetched(
        &mut self,
        ctx: &mut Context,
        queues: &mut KeyQueues,
        fetch: Fetch,
        (server, bytes): (ServerId, Option<&[u8]>),
    ) -> Option<Fetched> {
        let fetched = match bytes.filter(|_| self.epoch == fetch.epoch) {
            Some(bytes) => self.take_in(ctx, queues, fetch, server, bytes)?,
            None => Fetched::Failed,
        };
        Some(self.ended(fetched))
    }

    fn ended(&mut self, fetched: Fetched) -> Fetched {
        if fetched == Fetched::Failed {
            self.loading.cursor = 0;
        }
        fetched
    }

    fn take_in(
        &mut self,
        ctx: &mut Context,
        queues: &mut KeyQueues,
        mut fetch: Fetch,
        server: ServerId,
        bytes: &[u8],
    ) -> Option<Fetched> {
        let (first, tables) = (fetch.first.take(), ctx.shard(self.id).tables.replicas.clone());
        let servers = first.iter().map(|first| first.server).chain([server]);
        if !servers.enumerate().all(|(at, id)| tables.get(at).is_some_and(|it| it.server == id)) {
            return Some(Fetched::Failed);
        }
        let numbers = || self.runs(&fetch).into_iter().flatten();
        let needs_both = !ctx.map.has_checks(self.id) || matches!(fetch.waiter, Waiter::Renewal);
        let bounds = Bounds::new(&ctx.map, self.index.buckets());
        if first.is_none() && !needs_both && bounds.are_plain(bytes, numbers()) {
            self.install(&fetch, bytes);
            return Some(Fetched::Installed { flaws: 0 });
        }
        let runs = self.runs(&fetch);
        let here = bits(&runs, |number| self.index.has_bucket(number));
        let opinions = match (&first, tables.get(1)) {
            // Without the lease, a successor may be writing. And a bucket that has left memory since
            // the first read may have had changes which that did not see.
            _ if !ctx.holds_lease() => return Some(Fetched::Failed),
            (Some(first), _) if first.were_here & !here != 0 => return Some(Fetched::Failed),
            (Some(first), _) => vec![(tables[0], &first.bytes[..]), (tables[1], bytes)],
            (None, Some(&other)) if ctx.pool.is_ready(other.server) => {
                let first = Opinion { server, bytes: bytes.to_vec(), were_here: here };
                let fetch = Fetch { first: Some(Box::new(first)), ..fetch };
                return (!self.read(ctx, other, fetch)).then_some(Fetched::Failed);
            }
            (None, Some(_)) if needs_both => return Some(Fetched::Failed),
            (None, None) if self.needs_stale_table(ctx, &runs, bytes) => {
                return Some(Fetched::Failed);
            }
            (None, _) => vec![(tables[0], bytes)],
        };
        if self.are_only_unwritten(ctx, &runs, &opinions) {
            return Some(self.reconcile(ctx, queues, &fetch, &opinions));
        }
        let opinions = opinions.into_iter().map(|(table, bytes)| (table, bytes.to_vec())).collect();
        let (number, born) = (ctx.proofs.next_number(), self.born);
        self.unproven.insert(number, Unproven { born, runs, opinions, were_here: here });
        ctx.proofs.hold(Held::Fetch(Box::new(Fetch { proof: Some(number), ..fetch })), ctx.now);
        None
    }

    /// Whether the only current table has cells of an older format here, while a stale one may return.
    /// Such a cell has no check, and a wiped one is the same as an unused one.
    fn needs_stale_table(&self, ctx: &Context, runs: &[Range<u32>], bytes: &[u8]) -> bool {
        let mut buckets = bytes.chunks(BUCKET_BYTES as usize).zip(runs.iter().cloned().flatten());
        let is_old = |cell: Cell| cell.sound().is_none() && !cell.has_a_check();
        !ctx.map.has_checks(self.id)
            && !ctx.shard(self.id).tables.stale.is_empty()
            && buckets
                .any(|(bytes, at)| !self.index.has_bucket(at) && Cell::all_in(bytes).any(is_old))
    }

    /// Whether the buckets are plain but for cells that were never written, and differ only by
    /// write-backs. That is so in every new table, and leaves nothing to be judged by the map.
    fn are_only_unwritten(
        &self,
        ctx: &Context,
        runs: &[Range<u32>],
        opinions: &[(Extent, &[u8])],
    ) -> bool {
        let bounds = Bounds::new(&ctx.map, self.index.buckets());
        let is_written = ctx.map.is_written(self.id);
        ctx.map.has_checks(self.id)
            && opinions.iter().all(|(_, bytes)| {
                let [own, first] =
                    [bytes, &opinions[0].1].map(|it| it.chunks(BUCKET_BYTES as usize));
                own.zip(first).zip(runs.iter().cloned().flatten()).all(|((own, first), number)| {
                    let is_fine = |cell: Cell| {
                        !is_written && cell == Cell::default()
                            || bounds.are_plain(cell.as_bytes(), [number])
                    };
                    (own == first || self.index.has_bucket(number))
                        && Cell::all_in(own).all(is_fine)
                })
            })
    }

    /// Ends a fetch that has waited for a proof.
    pub fn fetch_released(
        &mut self,
        ctx: &mut Context,
        queues: &mut KeyQueues,
        fetch: Fetch,
        is_proven: bool,
    ) -> Fetched {
        let read = fetch.proof.and_then(|number| self.unproven.remove(&number));
        let is_current = |read: &Unproven| {
            let tables = &ctx.shard(self.id).tables.replicas;
            (self.epoch, self.born) == (fetch.epoch, read.born)
                && read.opinions.iter().enumerate().all(|(at, it)| tables.get(at) == Some(&it.0))
                && read.were_here & !bits(&read.runs, |number| self.index.has_bucket(number)) == 0
        };
        let read = read.filter(|read| is_proven && ctx.holds_lease() && is_current(read));
        let fetched = read.map_or(Fetched::Failed, |read| {
            let opinions = read.opinions.iter().map(|(table, bytes)| (*table, &bytes[..]));
            self.reconcile(ctx, queues, &fetch, &Vec::from_iter(opinions))
        });
        self.ended(fetched)
    }

    /// Installs what the tables' `opinions` come to, unless that cannot be told yet.
    #[cold]
    fn reconcile(
        &mut self,
        ctx: &mut Context,
        queues: &mut KeyQueues,
        fetch: &Fetch,
        opinions: &[(Extent, &[u8])],
    ) -> Fetched {
        let numbers = self.runs(fetch).into_iter().flatten();
        let renews = matches!(fetch.waiter, Waiter::Renewal);
        let Some((good, flaws)) = Reconciling::run(ctx, (self, queues), renews, numbers, opinions)
        else {
            return Fetched::Failed;
        };
        // What is kept in memory, and how fast it is loaded, is for the loader to say.
        if !renews {
            self.install(fetch, &good);
        }
        Fetched::Installed { flaws }
    }

    fn install(&mut self, fetch: &Fetch, bytes: &[u8]) {
        let runs = self.runs(fetch);
        for read in self.unproven.values_mut() {
            read.were_here |=
                bits(&read.runs, |number| runs.iter().any(|run| run.contains(&number)));
        }
        if let Some(page) = fetch.page {
            return self.index.install_page(page, bytes);
        }
        for (run, bytes) in runs.into_iter().zip(bytes.chunks(BUCKET_BYTES as usize)) {
            self.index.install_bucket(run.start, bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::{SegmentId, ShardId};
    use hotshard_format::slot::{BUCKET_SLOTS, Slot};
    use hotshard_format::time::Moment;

    use super::super::judge::tests::with_tables;
    use super::*;

    #[test]
    fn a_slot_in_an_unknown_segment_is_called_lost_only_after_a_proof() {
        for is_proven in [false, true] {
            let server = ServerId(1);
            let mut ctx = with_tables([Extent { server, offset: 0 }]);
            ctx.lease = Moment::NEVER;
            let mut shard = ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
            let heirs = Slot::in_batch(7, 0, 24, false).placed(SegmentId(5), 0).after(Slot::UNUSED);
            let bytes = Cell::of(heirs).as_bytes().repeat(BUCKET_SLOTS);
            let (of, epoch, waiter) = (Fingerprint::new(shard.id, 0), shard.epoch, Waiter::Load);
            let fetch = Fetch { of, epoch, page: Some(0), waiter, first: None, proof: None };
            shard.fetched(&mut ctx, &mut KeyQueues::default(), fetch, (server, Some(&bytes)));
            assert!(ctx.counters.damaged_slots == 0 && !shard.index.has_bucket(0));

            let Some(Held::Fetch(fetch)) = ctx.proofs.next() else { panic!("nothing is held") };
            shard.fetch_released(&mut ctx, &mut KeyQueues::default(), *fetch, is_proven);
            assert_eq!(ctx.counters.damaged_slots > 0, is_proven);
            assert_eq!(shard.index.has_bucket(0), is_proven);
        }
    }
}
