//! Brings buckets from the tables into the index, and mends the tables on the way.
//!
//! The primary table is believed where its cells pass their checks. If one fails, or the table is of
//! an older pool format, the other table is read too, and each position is [judged](super::judge).
//!
//! What is read is current if it comes from a table of this epoch: write-backs travel on the same
//! link, and a bucket leaves memory only after its write-backs are answered.

use std::ops::Range;

use arrayvec::ArrayVec;
use hotshard_format::cell::Cell;
use hotshard_format::ids::{Epoch, ServerId};
use hotshard_format::slot::{BUCKET_SLOTS, SLOT_BYTES, Slot, buckets_of};
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use super::ShardState;
use super::judge::Case;
use crate::channel::pool::Unreadable;
use crate::context::Context;
use crate::damage::are_plain;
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
    /// The buckets are in memory. This many of their cells were not as they should be in all tables.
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
        self.fetch(ctx, Fetch { of, epoch: self.epoch, page: None, waiter, first: None })
    }

    pub fn fetch_page(
        &self,
        ctx: &mut Context,
        page: u32,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        let of = Fingerprint::new(self.id, 0);
        self.fetch(ctx, Fetch { of, epoch: self.epoch, page: Some(page), waiter, first: None })
    }

    fn fetch(&self, ctx: &mut Context, fetch: Fetch) -> Result<(), Unreadable> {
        let tables = &ctx.shard(self.id).tables;
        let missing = if tables.are_lost() { Unreadable::Lost } else { Unreadable::ForNow };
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
        if fetched == Fetched::Failed {
            self.loading.cursor = 0;
        }
        Some(fetched)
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
        if first.is_none() && !needs_both && are_plain(bytes, numbers(), self.index.buckets()) {
            self.install(&fetch, bytes);
            return Some(Fetched::Installed { flaws: 0 });
        }
        let here = numbers().enumerate().filter(|&(_, number)| self.index.has_bucket(number));
        let here = here.fold(0, |all, (at, _)| all | 1 << at);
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
        Some(self.reconcile(ctx, queues, &fetch, &opinions))
    }

    /// Finds out what each position holds, installs that, and writes it where a table has something else.
    #[cold]
    fn reconcile(
        &mut self,
        ctx: &mut Context,
        queues: &mut KeyQueues,
        fetch: &Fetch,
        opinions: &[(Extent, &[u8])],
    ) -> Fetched {
        let (shard, buckets, has_checks) =
            (self.id, self.index.buckets(), ctx.map.has_checks(self.id));
        let are_all = opinions.len() == ctx.shard(shard).tables.all_replicas().count();
        let slots = BUCKET_SLOTS as u32;
        let numbers = self.runs(fetch).into_iter().flatten();
        let positions = numbers.flat_map(|bucket| bucket * slots..(bucket + 1) * slots);
        let (mut good, mut flaws, mut damaged, mut is_settled) = (Vec::new(), 0, 0, true);
        for (at, position) in positions.enumerate() {
            let cells = opinions
                .iter()
                .flat_map(|(_, bytes)| Cell::all_in(&bytes[at * SLOT_BYTES..]).next());
            let (cells, bucket) = (ArrayVec::<_, 2>::from_iter(cells), position / slots);
            let is_here = self.index.has_bucket(bucket);
            let slot = match is_here {
                true => self.index.slots(bucket).nth((position % slots) as usize),
                false => self
                    .witnesses
                    .judge(ctx, Case { shard, bucket, buckets, cells: &cells, are_all }),
            };
            let Some(slot) = slot else {
                is_settled = false;
                continue;
            };
            self.index.note_loss(position, slot);
            let new = Cell::of(slot);
            good.push(*new.as_bytes());
            for (&(table, _), &cell) in opinions.iter().zip(&cells) {
                // Beside a bucket in memory, a sound cell that differs is a write-back on its way.
                let is_sound = cell.sound().is_some_and(|it| it.fits(bucket, buckets));
                if cell == new || is_here && is_sound && (has_checks || cell.has_a_check()) {
                    continue;
                }
                flaws += 1;
                let is_only_old = !has_checks && cell.is_bare() && cell.unchecked() == slot;
                if is_only_old && !matches!(fetch.waiter, Waiter::Renewal)
                    || is_here && self.is_changing(queues, position, slot)
                {
                    continue;
                }
                damaged += u64::from(!is_only_old && (has_checks || !is_here));
                // A swap cannot replace a newer slot. The table is in the map, so the barrier keeps
                // its memory from other use until the swap has run.
                let offset = table.offset + u64::from(position) * SLOT_BYTES as u64;
                let swap = Verb::Swap { offset, expected: cell.as_bytes(), new: new.as_bytes() };
                let _ = ctx.pool.send(table.server, &[swap], Purpose::Nothing);
            }
        }
        ctx.note_damaged_slots(shard, damaged);
        if !is_settled {
            return Fetched::Failed;
        }
        self.install(fetch, good.as_flattened());
        Fetched::Installed { flaws }
    }

    /// Whether the tables may be ahead of the index at this position, which holds `slot`.
    fn is_changing(&self, queues: &mut KeyQueues, position: u32, slot: Slot) -> bool {
        self.unpublished.reserved.contains(&position)
            || queues.logged_mut(Fingerprint::new(self.id, slot.tag())).is_some()
    }

    fn install(&mut self, fetch: &Fetch, bytes: &[u8]) {
        if let Some(page) = fetch.page {
            return self.index.install_page(page, bytes);
        }
        for (run, bytes) in self.runs(fetch).into_iter().zip(bytes.chunks(BUCKET_BYTES as usize)) {
            self.index.install_bucket(run.start, bytes);
        }
    }
}
