//! Brings stale tables up to date, in place, once their servers are back. It needs no other table,
//! no index in memory and no free space, and writes go on meanwhile.
//!
//! The steward reads the unsealed and kept segments of the shards' stewards, past and present, and
//! raises each slot that they name. Then it withholds new changes from the log and from readers, and when
//! the table has all others it asks the map to make it current.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_channel::pace::{Every, Pace};
use hotshard_context::Context;
use hotshard_context::log_reader::{Checked, Found, LogReader};
use hotshard_context::purpose::Purpose;
use hotshard_format::batch::{Entry, IN_TAIL, Update};
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Epoch, Incarnation, MapVersion, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{Proposal, SegmentState, Stale, Writers};
use hotshard_recovery::Changes;
use hotshard_recovery::advance::Advancing;

use crate::log::missed::Missed;
use crate::log::segments::Segments;
use crate::shard::load::bulk_rate;

const SEGMENTS_AT_ONCE: usize = 4;
/// How often it looks for stale tables that are within reach.
const LOOK: Duration = Duration::from_millis(20);

/// A stale table that is catching up.
struct Target {
    /// The shard's epoch and the table's `left`. A change of either defeats the proposal, and only
    /// that lets changes go to the log again.
    terms: (Epoch, MapVersion),
    /// Changes of earlier epochs may be for other tables.
    first_epoch: Epoch,
    writers: Writers,
    /// A batch that it may need is damaged in every replica, so it can never be current again.
    doomed: bool,
}

#[derive(Default)]
pub struct CatchUp {
    targets: BTreeMap<(ShardId, ServerId), Target>,
    /// The segments that are not read to their ends, each with its writer.
    unread: Vec<(LogReader, Incarnation)>,
    /// The same for the tails that were decided in place.
    tails: Vec<(Changes, Incarnation)>,
    pub slots: Advancing,
    /// All of the log is read, and `slots` takes no more.
    closing: bool,
    pace: Pace,
    every: Every,
}

impl CatchUp {
    /// Whether changes for this stale table must wait, and not go to the log.
    pub fn withholds(&self, shard: ShardId, server: ServerId) -> bool {
        self.closing
            && self.targets.contains_key(&(shard, server))
            && upheld(Rule::HoldAfterCatchUp)
    }

    /// Takes in a committed change.
    pub fn add(&mut self, Update { shard, epoch, position, slot }: Update) {
        let tables = self.targets.range((shard, ServerId(0))..(shard.next(), ServerId(0)));
        for (&(_, server), _) in tables.filter(|(_, it)| !self.closing && it.first_epoch <= epoch) {
            self.slots.push(shard, server, position, slot);
        }
    }

    /// Forgets the tables that have turned current, are gone, or must start again.
    pub fn follow_map(&mut self, ctx: &mut Context) {
        self.targets.retain(|&(shard, server), target| {
            let row = &ctx.map.shards[shard.index()];
            let current = row.tables.replicas.iter().any(|replica| replica.server == server);
            ctx.counters.catch_ups += u64::from(current && row.epoch == target.terms.0);
            row.tables.stale_on(server).is_some_and(|it| (row.epoch, it.left) == target.terms)
        });
    }

    fn add_batch(&mut self, Checked { at, stored, .. }: Checked) {
        // An update in a log may never have been committed. One in a tail that names these
        // shards is decided, or else their steward would still be the evicted node.
        let decided = stored.number == IN_TAIL && upheld(Rule::CatchUpWithTails);
        for entry in stored.entries {
            match entry {
                Entry::Missed(update) => self.add(update),
                Entry::Update(update) if decided => {
                    self.add(Update { slot: update.slot.placed(at.segment, at.offset), ..update });
                }
                _ => {}
            }
        }
    }

    fn begin(&mut self, ctx: &Context, shards: &[ShardId], own: &Segments) {
        let mut tables: Vec<&Stale> = Vec::new();
        for &shard in shards {
            let row = ctx.shard(shard);
            let is_back = |stale: &&Stale| ctx.map.servers[&stale.replica.server].up;
            for stale in row.tables.stale.iter().filter(is_back) {
                let target = Target {
                    terms: (row.epoch, stale.left),
                    first_epoch: stale.epoch,
                    writers: stale.writers.clone(),
                    doomed: false,
                };
                self.targets.insert((shard, stale.replica.server), target);
                if tables.iter().all(|other| other.writers != stale.writers) {
                    tables.push(stale);
                }
            }
        }
        if tables.is_empty() {
            return;
        }
        let needed = |writer: &_| tables.iter().any(|stale| stale.writers.include(*writer));
        let log = ctx.map.all_segments().filter_map(|(segment, row)| {
            let writer = row.state.writer().filter(needed)?;
            if row.state == SegmentState::Open(ctx.me) && !own.has_missed(segment) {
                return None;
            }
            let start = Address { segment, born: row.born, offset: 0 };
            let reader = LogReader::new(&ctx.map, start, |server| ctx.pool.rank(server));
            Some((reader, writer))
        });
        let tails = ctx.map.tails_in_place.iter();
        let tails = tails.filter(|(writer, _)| needed(writer) && upheld(Rule::CatchUpWithTails));
        self.tails = Vec::from_iter(
            tails.map(|(&writer, tail)| (Changes::new(&ctx.map, writer, &tail.records), writer)),
        );
        (self.unread, self.closing) = (log.collect(), false);
    }

    fn read_tails(&mut self, ctx: &mut Context) {
        // The map keeps a tail for as long as a stale table may need it.
        self.tails.retain(|(_, writer)| ctx.map.tails_in_place.contains_key(writer));
        while let Some((tail, writer)) = self.tails.last_mut()
            && let Some((changes, is_whole)) = tail.poll(ctx)
        {
            let writer = *writer;
            self.tails.pop();
            changes.for_each(|update| self.add(update));
            if !is_whole {
                self.doom(writer);
            }
        }
    }

    fn doom(&mut self, writer: Incarnation) {
        tracing::error!("a log that stale tables need is damaged in every replica");
        for target in self.targets.values_mut() {
            target.doomed |= target.writers.include(writer);
        }
    }

    fn read_log(&mut self, ctx: &mut Context) {
        let mut waiting = 0;
        while waiting < self.unread.len().min(SEGMENTS_AT_ONCE) && !self.slots.is_backed_up() {
            if self.pace.free_at() > ctx.now {
                return ctx.wake_at(self.pace.free_at());
            }
            let which = self.unread.len() - 1 - waiting;
            let (reader, _) = &mut self.unread[which];
            let found = reader.next(ctx);
            if let asked @ 1.. = std::mem::take(&mut reader.asked_bytes) {
                self.pace.spend(ctx.pacing.last_pool_round, asked, bulk_rate(ctx));
            }
            match found {
                Some(Found::Batch(batch)) => self.add_batch(batch),
                Some(Found::Damaged) if reader.unasked.is_empty() => {
                    let (_, writer) = self.unread.remove(which);
                    self.doom(writer);
                }
                // The segment is not footed, so it was never appended to.
                Some(Found::Unsure) if reader.place().offset == 0 => {
                    drop(self.unread.remove(which))
                }
                Some(Found::Damaged | Found::Unsure) | None => waiting += 1,
                // A segment that is gone was not needed: the map drops a stale table with any part
                // of its log.
                Some(Found::End | Found::Lost | Found::Freed) => drop(self.unread.remove(which)),
            }
        }
    }

    pub fn poll(
        &mut self,
        ctx: &mut Context,
        shards: &[ShardId],
        (own, missed): (&Segments, &Missed),
    ) {
        if self.is_idle() {
            if !self.every.due(ctx.now, LOOK) {
                return;
            }
            self.begin(ctx, shards, own);
            missed.uncommitted().for_each(|update| self.add(update));
        }
        if self.targets.is_empty() {
            self.unread.clear();
            self.tails.clear();
        }
        self.read_tails(ctx);
        self.read_log(ctx);
        self.slots.poll(
            ctx,
            |slot, tables| {
                self.targets.get(&(slot.shard, slot.server))?;
                Some(tables.stale_on(slot.server)?.replica)
            },
            Purpose::CatchUp,
        );
        if !self.closing && self.unread.is_empty() && self.tails.is_empty() {
            // They may be published, so they cannot wait for the table to turn current.
            for swap in missed.unlogged().filter(|_| upheld(Rule::PublishAfterCatchUp)) {
                if self.targets.contains_key(&(swap.of.shard(), swap.server)) {
                    self.slots.push(swap.of.shard(), swap.server, swap.position, swap.new);
                    ctx.wake_at(ctx.now);
                }
            }
            self.closing = true;
        }
        if self.closing
            && self.slots.is_done()
            && !self.targets.is_empty()
            && self.every.proposal_due(ctx.now)
        {
            ctx.proposals.extend(self.targets.iter().map(|(&(shard, server), target)| {
                let (epoch, left) = target.terms;
                match target.doomed {
                    true => Proposal::LogDamaged { shard, epoch, server },
                    false => Proposal::CaughtUp { shard, epoch, server, left },
                }
            }));
        }
    }

    fn is_idle(&self) -> bool {
        self.targets.is_empty() && self.slots.is_done()
    }
}
