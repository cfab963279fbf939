//! Brings buckets from the tables into the index, and mends the tables on the way.
//!
//! The primary table is believed where its cells pass their checks. If one fails, the other table is read
//! too, and the two are [reconciled](super::reconcile).
//!
//! An evicted steward would mend damage from what its successor has changed since. So nothing is reconciled before a
//! [proof](hotshard_context::proof) from after the reads.
//!
//! What is read is current if it comes from a table of this epoch: write-backs travel on the same
//! link, and a bucket leaves memory only after its write-backs are answered.

use std::ops::Range;

use arrayvec::ArrayVec;
use hotshard_channel::pool::Unreadable;
use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_context::proof::Held;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::{Fetch, Opinion};
use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::slot::Slot;
use hotshard_format::table::{BUCKET_CELLS, Cell, cells_in, positions_in};
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;
use smallvec::SmallVec;

use super::ShardState;
use super::reconcile::Reconciling;

/// What the tables held, while it is not known that they were still this steward's.
pub struct Unproven {
    born: MapVersion,
    runs: ArrayVec<Range<u32>, 3>,
    opinions: Vec<(Extent, Vec<u8>)>,
    /// A bit for each of the buckets that has been in memory since the reads.
    were_here: u64,
}

/// A bit for each bucket of the `runs` that `is_meant`.
fn bits(runs: &[Range<u32>], is_meant: impl Fn(u32) -> bool) -> u64 {
    let meant = runs.iter().cloned().flatten().enumerate().filter(|&(_, number)| is_meant(number));
    meant.fold(0, |all, (at, _)| all | 1 << at)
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
    /// Reads the buckets of a tag.
    pub fn fetch_buckets(
        &self,
        ctx: &mut Context,
        of: Fingerprint,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        self.fetch(ctx, of, None, waiter)
    }

    pub fn fetch_page(
        &self,
        ctx: &mut Context,
        page: u32,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        self.fetch(ctx, Fingerprint::new(self.id, 0), Some(page), waiter)
    }

    fn fetch(
        &self,
        ctx: &mut Context,
        of: Fingerprint,
        page: Option<u32>,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        let tables = &ctx.shard(self.id).tables;
        let missing = if self.has_no_source(ctx) { Unreadable::Lost } else { Unreadable::ForNow };
        let primary = *tables.replicas.first().ok_or(missing)?;
        let (epoch, behind) = (self.epoch, self.mends.before_read(ctx, self.id));
        let fetch = Fetch { of, epoch, page, waiter, behind, first: None, proof: None };
        self.read(ctx, primary, fetch).then_some(()).ok_or(Unreadable::ForNow)
    }

    fn read(&self, ctx: &mut Context, table: Extent, fetch: Fetch) -> bool {
        let reads = self.runs(&fetch).into_iter().map(|run| Verb::Read {
            offset: table.offset + u64::from(run.start) * BUCKET_BYTES,
            length: run.len() as u32 * BUCKET_BYTES as u32,
        });
        ctx.pool.send(table.server, &ArrayVec::<_, 3>::from_iter(reads), Purpose::Buckets(fetch))
    }

    fn runs(&self, fetch: &Fetch) -> ArrayVec<Range<u32>, 3> {
        let most = if matches!(fetch.waiter, Waiter::BlindWrite) { 1 } else { usize::MAX };
        match fetch.page {
            Some(page) => ArrayVec::from_iter([self.index.page_range(page)]),
            None => self
                .index
                .geometry()
                .buckets_of(fetch.of.tag())
                .take(most)
                .map(|at| at..at + 1)
                .collect(),
        }
    }

    /// Takes in what `server` answered, or nothing if its link broke. It gives nothing if the fetch
    /// goes on.
    pub fn fetched(
        &mut self,
        ctx: &mut Context,
        fetch: Fetch,
        (server, bytes): (ServerId, Option<&[u8]>),
    ) -> Option<Fetched> {
        let fetched = match bytes.filter(|_| self.epoch == fetch.epoch) {
            Some(bytes) => self.take_in(ctx, fetch, server, bytes)?,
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
        mut fetch: Fetch,
        server: ServerId,
        bytes: &[u8],
    ) -> Option<Fetched> {
        let (first, tables) = (fetch.first.take(), ctx.shard(self.id).tables.replicas.clone());
        let servers = first.iter().map(|first| first.server).chain([server]);
        if !servers.enumerate().all(|(at, id)| tables.get(at).is_some_and(|it| it.server == id)) {
            return Some(Fetched::Failed);
        }
        let (runs, checks) = (self.runs(&fetch), ctx.map.checks(self.id));
        let needs_both = matches!(fetch.waiter, Waiter::Renewal);
        let mut plain = SmallVec::<[_; 3]>::with_capacity(bytes.len() / BUCKET_BYTES as usize);
        if first.is_none()
            && !needs_both
            && (runs.iter().cloned().flatten().zip(bytes.chunks(BUCKET_BYTES as usize)))
                .all(|(at, it)| checks.bucket(at, it).map(|slots| plain.push(slots)).is_some())
        {
            self.install(&fetch, plain.as_flattened());
            return Some(Fetched::Installed { flaws: 0 });
        }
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
            (None, _) => vec![(tables[0], bytes)],
        };
        if self.are_only_unwritten(ctx, &runs, &opinions) {
            return Some(self.reconcile(ctx, &fetch, &opinions));
        }
        let opinions = opinions.into_iter().map(|(table, bytes)| (table, bytes.to_vec())).collect();
        let (number, born) = (ctx.proofs.next_number(), self.born);
        self.unproven.insert(number, Unproven { born, runs, opinions, were_here: here });
        ctx.proofs.hold(Held::Fetch(Box::new(Fetch { proof: Some(number), ..fetch })), ctx.now);
        None
    }

    /// Whether the buckets are plain but for cells that were never written, and differ only by
    /// write-backs. That is so in every table without damage, and leaves nothing to mend.
    fn are_only_unwritten(
        &self,
        ctx: &Context,
        runs: &[Range<u32>],
        opinions: &[(Extent, &[u8])],
    ) -> bool {
        let (checks, is_written) = (ctx.map.checks(self.id), ctx.map.is_written(self.id));
        opinions.iter().all(|(_, bytes)| {
            let [own, first] = [bytes, &opinions[0].1].map(|it| it.chunks(BUCKET_BYTES as usize));
            own.zip(first).zip(runs.iter().cloned().flatten()).all(|((own, first), number)| {
                let is_fine = |(position, cell): (u32, Cell)| {
                    let slot = checks.slot(position, &cell);
                    !is_written && cell == Cell::default() || slot.is_some_and(|it| !it.is_lost())
                };
                (own == first || self.index.has_bucket(number))
                    && positions_in(number..number + 1).zip(cells_in(own)).all(is_fine)
            })
        })
    }

    /// Ends a fetch that has waited for a proof.
    pub fn fetch_released(&mut self, ctx: &mut Context, fetch: Fetch, is_proven: bool) -> Fetched {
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
            self.reconcile(ctx, &fetch, &Vec::from_iter(opinions))
        });
        self.ended(fetched)
    }

    /// Installs what the tables' `opinions` come to, unless that cannot be told yet.
    #[cold]
    fn reconcile(
        &mut self,
        ctx: &mut Context,
        fetch: &Fetch,
        opinions: &[(Extent, &[u8])],
    ) -> Fetched {
        let numbers = self.runs(fetch).into_iter().flatten();
        let renews = matches!(fetch.waiter, Waiter::Renewal);
        let terms = (renews, fetch.behind);
        let Some((good, flaws)) = Reconciling::run(ctx, self, terms, numbers, opinions) else {
            return Fetched::Failed;
        };
        // What is kept in memory, and how fast it is loaded, is for the loader to say.
        if !renews {
            self.install(fetch, &good);
        }
        Fetched::Installed { flaws }
    }

    fn install(&mut self, fetch: &Fetch, slots: &[Slot]) {
        let runs = self.runs(fetch);
        for read in self.unproven.values_mut() {
            read.were_here |=
                bits(&read.runs, |number| runs.iter().any(|run| run.contains(&number)));
        }
        if let Some(page) = fetch.page {
            return self.index.install_page(page, slots);
        }
        for (run, slots) in runs.into_iter().zip(slots.chunks(BUCKET_CELLS)) {
            self.index.install_bucket(run.start, slots);
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;
    use hotshard_format::ids::ShardId;
    use hotshard_format::time::Moment;

    use super::*;

    #[test]
    fn a_damaged_slot_is_called_lost_only_after_a_proof() {
        for is_proven in [false, true] {
            let server = ServerId(1);
            let mut ctx = with_tables([Extent { server, offset: 0 }]);
            ctx.lease = Moment::NEVER;
            let mut shard = ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
            let bytes = [7; BUCKET_BYTES as usize];
            let (of, epoch, waiter) = (Fingerprint::new(shard.id, 0), shard.epoch, Waiter::Load);
            let (page, behind) = (Some(0), Some(0));
            let fetch = Fetch { of, epoch, page, waiter, behind, first: None, proof: None };
            shard.fetched(&mut ctx, fetch, (server, Some(&bytes)));
            assert!(ctx.counters.damaged_slots == 0 && !shard.index.has_bucket(0));

            let Some(Held::Fetch(fetch)) = ctx.proofs.pop() else { panic!("nothing is held") };
            shard.fetch_released(&mut ctx, *fetch, is_proven);
            assert_eq!(ctx.counters.damaged_slots > 0, is_proven);
            assert_eq!(shard.index.has_bucket(0), is_proven);
        }
    }
}
