//! Brings stale tables up to date, in place, once their servers are back. It needs no other table,
//! no index in memory and no free space, and writes go on meanwhile.
//!
//! The steward reads the unsealed and kept segments of the shards' stewards, past and present, and
//! raises each slot that they name. Then it withholds new changes from the log, and when the table
//! has all others it asks the map to make it current.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::batch::{Entry, IN_TAIL, Stored, Unreadable, Update};
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Epoch, MapVersion, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{Proposal, Stale};

use crate::advance::Advancing;
use crate::channel::pool::CHUNKS;
use crate::context::Context;
use crate::pace::{Every, Pace};
use crate::purpose::{Purpose, Reader};
use crate::steward::log::missed::Missed;
use crate::steward::shard::load::bulk_rate;

const READS_IN_FLIGHT: usize = 4;
/// How often it looks for stale tables that are within reach.
const LOOK: Duration = Duration::from_millis(20);

/// A stale table that is catching up.
#[derive(Clone, Copy)]
struct Target {
    /// The shard's epoch and the table's `left`. A change of either defeats the proposal, and only
    /// that lets changes go to the log again.
    terms: (Epoch, MapVersion),
    /// Changes of earlier epochs may be for other tables.
    first_epoch: Epoch,
}

#[derive(Default)]
pub struct CatchUp {
    targets: BTreeMap<(ShardId, ServerId), Target>,
    /// Where to go on in each segment, and how much to read there.
    unread: Vec<(Address, u32)>,
    reading: usize,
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

    /// Takes in bytes of a segment, or none if the read failed.
    pub fn read(&mut self, ctx: &Context, mut at: Address, bytes: Option<&[u8]>) {
        self.reading -= 1;
        let Some(mut bytes) = bytes else { return self.unread.push((at, CHUNKS.0)) };
        loop {
            let room = ctx.map.settings.segment_bytes - at.offset;
            let batch = match Stored::decode(bytes, at, &ctx.checksums) {
                Ok(batch) => batch,
                Err(Unreadable::Short(length)) if length <= room.into() => {
                    return self.unread.push((at, (length as u32).max(CHUNKS.1)));
                }
                Err(_) => return,
            };
            // An update in a log may never have been committed. One in a tail that names these
            // shards is decided, or else their steward would still be the evicted node.
            let decided = batch.number == IN_TAIL && upheld(Rule::CatchUpWithTails);
            for entry in batch.entries {
                match entry {
                    Entry::Missed(update) => self.add(update),
                    Entry::Update(update) if decided => {
                        self.add(Update {
                            slot: update.slot.placed(at.segment, at.offset),
                            ..update
                        });
                    }
                    _ => {}
                }
            }
            (at, bytes) = (at.plus(batch.length), &bytes[batch.length as usize..]);
        }
    }

    fn begin(&mut self, ctx: &Context, shards: &[ShardId]) {
        let mut tables: Vec<&Stale> = Vec::new();
        for &shard in shards {
            let row = ctx.shard(shard);
            let is_back = |stale: &&Stale| ctx.map.servers[&stale.replica.server].up;
            for stale in row.tables.stale.iter().filter(is_back) {
                let target = Target { terms: (row.epoch, stale.left), first_epoch: stale.epoch };
                self.targets.insert((shard, stale.replica.server), target);
                if tables.iter().all(|other| other.writers != stale.writers) {
                    tables.push(stale);
                }
            }
        }
        if tables.is_empty() {
            return;
        }
        let needed = |writer| tables.iter().any(|stale| stale.writers.include(writer));
        let log = ctx.map.all_segments().filter(|(_, row)| row.state.writer().is_some_and(needed));
        let starts = log.map(|(segment, row)| Address { segment, born: row.born, offset: 0 });
        (self.unread, self.closing) = (starts.map(|at| (at, CHUNKS.0)).collect(), false);
    }

    fn read_log(&mut self, ctx: &mut Context) {
        // A segment that is gone was not needed: the map drops a stale table with any part of its log.
        self.unread.retain(|(at, _)| {
            let row = ctx.map.segment(at.segment);
            row.is_some_and(|row| row.born == at.born && !row.replicas.is_empty())
        });
        for which in (0..self.unread.len()).rev() {
            if self.reading >= READS_IN_FLIGHT || self.slots.is_backed_up() {
                return;
            }
            if self.pace.free_at() > ctx.now {
                return ctx.wake_at(self.pace.free_at());
            }
            let (at, length) = self.unread[which];
            let length = length.min(ctx.map.settings.segment_bytes - at.offset);
            if ctx
                .pool
                .read_segment(&ctx.map, at, length, Purpose::Segment(at, Reader::CatchUp))
                .is_ok()
            {
                self.unread.swap_remove(which);
                self.reading += 1;
                self.pace.spend(ctx.last_pool_round, length.into(), bulk_rate(ctx));
            }
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, shards: &[ShardId], missed: &Missed) {
        if self.is_idle() {
            if !self.every.due(ctx.now, LOOK) {
                return;
            }
            self.begin(ctx, shards);
            missed.uncommitted().for_each(|update| self.add(update));
        }
        if self.targets.is_empty() {
            self.unread.clear();
        }
        self.read_log(ctx);
        self.slots.poll(
            ctx,
            |slot, tables| {
                self.targets.get(&(slot.shard, slot.server))?;
                Some(tables.stale_on(slot.server)?.replica)
            },
            Purpose::CatchUp,
        );
        self.closing |= self.unread.is_empty() && self.reading == 0;
        if self.closing
            && self.slots.is_done()
            && !self.targets.is_empty()
            && self.every.proposal_due(ctx.now)
        {
            ctx.proposals.extend(self.targets.iter().map(|(&(shard, server), target)| {
                let (epoch, left) = target.terms;
                Proposal::CaughtUp { shard, epoch, server, left }
            }));
        }
    }

    fn is_idle(&self) -> bool {
        self.targets.is_empty() && self.reading == 0 && self.slots.is_done()
    }
}
