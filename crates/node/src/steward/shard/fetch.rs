//! Brings buckets from the tables into the index, and mends the tables on the way.
//!
//! The primary table is believed where its cells pass their checks. If one fails, or the table is of
//! an older pool format, the other table is read too, and the two are [reconciled](super::reconcile).
//!
//! What is read is current if it comes from a table of this epoch: write-backs travel on the same
//! link, and a bucket leaves memory only after its write-backs are answered.

use std::ops::Range;

use arrayvec::ArrayVec;
use hotshard_format::ids::{Epoch, ServerId};
use hotshard_format::slot::buckets_of;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use super::ShardState;
use super::reconcile::Reconciling;
use crate::channel::pool::Unreadable;
use crate::context::Context;
use crate::damage::Bounds;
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
        let bounds = Bounds::new(&ctx.map, self.index.buckets());
        if first.is_none() && !needs_both && bounds.are_plain(bytes, numbers()) {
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
        if let Some(page) = fetch.page {
            return self.index.install_page(page, bytes);
        }
        for (run, bytes) in self.runs(fetch).into_iter().zip(bytes.chunks(BUCKET_BYTES as usize)) {
            self.index.install_bucket(run.start, bytes);
        }
    }
}
