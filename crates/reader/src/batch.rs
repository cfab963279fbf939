//! A batch while the reader has it, and the verdict on its claims.

use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::lease::Lease;
use hotshard_format::record::Record;
use hotshard_format::time::Moment;
use hotshard_map::Map;

use crate::circles::{CheckNumber, Circles};
use crate::{Host, Lookups, Version};

/// A batch waits only for watermarks for this long, and for this many readings of them. A steward that is later
/// may have a table out of reach, and can then still answer with the value from before.
const SETTLING: (Duration, u64) = (Duration::from_millis(5), 4);

/// The same for its wait before it finds out whether those stewards are silent.
const DOUBTING: (Duration, u64) = (Duration::from_micros(1500), 2);

/// One key of one batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Key {
    pub batch: u32,
    pub part: u16,
}

/// Where an answer came from.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Way {
    #[default]
    Table,
    Owner,
    Copy,
}

/// What must be so for a key's answer to count. The default always is.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Claim {
    /// This reading of a circle, or a later one, has passed.
    pub check: CheckNumber,
    /// Its shard's slots are settled up to this version, which is zero if they were when it was read.
    pub version: u64,
    /// That of the slot which it was last led to.
    pub of_slot: Version,
    /// An owner gave the slot, and is still a member. Only its tables get the tail of one that is evicted.
    pub is_told: bool,
    pub way: Way,
    pub has_copy: bool,
    /// The key has begun anew, since its steward is silent.
    pub is_repeated: bool,
}

#[derive(Default)]
pub(crate) struct Batch {
    pub ticket: u64,
    pub deadline: Moment,
    /// `None` once it has left. Its place is kept until no parcel names it.
    pub lookups: Option<Lookups>,
    /// How many of its keys have begun.
    pub begun: usize,
    /// The map, and the time that the host had missed, when the first did.
    pub asked: MapVersion,
    missed: Duration,
    /// The oldest lease under which any did.
    pub lease: Lease,
    /// By key.
    pub claims: Vec<Claim>,
    /// The latest check of any claim.
    pub check: CheckNumber,
    /// While some claim is not known to be settled, a server that gave such a slot.
    pub fresh_on: Option<ServerId>,
    /// Its keys that wait for a result, and one more while any has not begun.
    pub reads: u32,
    /// When it began to wait only for watermarks, and the last check then.
    settling: Option<(Moment, CheckNumber)>,
    /// When it called the stewards whose watermarks it waits for.
    pub called: Option<Moment>,
}

impl Batch {
    pub fn new(ticket: u64, deadline: Moment, lookups: Lookups, claims: Vec<Claim>) -> Self {
        let (lookups, lease) = (Some(lookups), Lease { asked: Moment::NEVER });
        Self { ticket, deadline, lookups, claims, lease, reads: 1, ..Self::default() }
    }

    /// Gives the next keys that are to begin, up to `most`.
    #[inline]
    pub fn begin(&mut self, host: &impl Host, most: usize) -> std::ops::Range<usize> {
        if self.begun == 0 {
            (self.asked, self.missed) = (host.map().version, host.time_missed());
        }
        let end = self.begun + most.min(self.claims.len() - self.begun);
        std::mem::replace(&mut self.begun, end)..end
    }

    /// Answers a key from a record, unless that is another's or may have expired.
    #[inline]
    pub fn answer(&mut self, host: &impl Host, key: Key, record: Record<'_>) -> Option<()> {
        self.for_answer(host, key, record)?
            .set_content(key.part.into(), Ok(Some(record.content())));
        Some(())
    }

    /// The same from the start of a record, if the key's value is not wanted.
    pub fn answer_length(
        &mut self,
        host: &impl Host,
        key: Key,
        start: Record<'_>,
        length: usize,
    ) -> Option<()> {
        self.lookups.as_ref().filter(|lookups| lookups.is_for_length(key.part.into()))?;
        self.for_answer(host, key, start)?.set_length(key.part.into(), start.content(), length);
        Some(())
    }

    #[inline]
    fn for_answer(
        &mut self,
        host: &impl Host,
        key: Key,
        record: Record<'_>,
    ) -> Option<&mut Lookups> {
        let (lookups, part) = (self.lookups.as_mut()?, key.part.into());
        (record.key == lookups.key(part) && !is_doubted(host, record)).then_some(())?;
        lookups.set_version(part, self.claims[part].of_slot);
        Some(lookups)
    }

    /// Whether a batch that has all its results must wait for more readings of a circle.
    pub fn waits(&mut self, map: &Map, circles: &mut Circles, now: Moment) -> bool {
        let Some(lookups) = &mut self.lookups else { return false };
        if self.check > circles.decided {
            return true;
        }
        let Some(server) = self.fresh_on.filter(|_| self.check <= circles.passed) else {
            return false;
        };
        let mut doubted = self.claims.iter().enumerate().filter(|(_, claim)| claim.version > 0);
        let is_fresh = doubted.any(|(part, claim)| {
            let shard = &map.shards[lookups.fingerprint(part, &map.settings).shard().index()];
            !lookups.is_open(part) && !circles.watermarks.settles(shard, claim.version)
        });
        let (since, check) = *self.settling.get_or_insert((now, circles.decided));
        self.fresh_on = is_fresh.then_some(server);
        let is_early = now - since < SETTLING.0 || circles.decided.0 < check.0 + SETTLING.1;
        let waits = is_fresh && is_early && now - since < self.deadline - now;
        if waits {
            circles.watch_again(server);
        }
        waits
    }

    /// Whether a batch has waited long for watermarks, or is about to give them up.
    pub fn has_doubts(&self, waits: bool, circles: &Circles, now: Moment) -> bool {
        let is_long = |(since, check): (Moment, CheckNumber)| {
            !waits || now - since >= DOUBTING.0 && circles.decided.0 >= check.0 + DOUBTING.1
        };
        self.fresh_on.is_some()
            && self.check <= circles.passed
            && self.settling.is_some_and(is_long)
    }

    /// Gives the batch up, without the answers whose claims do not hold by now.
    pub fn close(&mut self, host: &impl Host, circles: &Circles) -> Option<Lookups> {
        let (mut lookups, map) = (self.lookups.take()?, host.map());
        if self.check == CheckNumber::default() {
            return Some(lookups);
        }
        // The circle's servers read their clocks after each claim that it bears out was made.
        let is_timely = host.time_missed() == self.missed
            && circles.passed_by.iter().any(|server| host.upholds(self.lease, *server));
        let is_checked = self.check <= circles.passed && map.is_same_since(self.asked);
        let has_all_owners = map.globals.last_eviction <= self.asked && !circles.doubts_tails;
        if is_timely && is_checked && has_all_owners && self.fresh_on.is_none() {
            return Some(lookups);
        }
        for (part, claim) in self.claims.iter().enumerate() {
            let shard = &map.shards[lookups.fingerprint(part, &map.settings).shard().index()];
            let holds = is_timely
                && claim.check <= circles.passed
                && shard.is_same_since(self.asked)
                && (!claim.is_told || map.members.contains_key(&shard.placement.steward))
                && !(circles.doubts_tails && map.is_replaying(shard.placement.steward))
                && circles.watermarks.settles(shard, claim.version);
            if !holds && claim.check != CheckNumber::default() {
                lookups.take_back(part);
            }
        }
        Some(lookups)
    }
}

/// Most records never expire, and need no time worked out.
#[inline]
fn is_doubted(host: &impl Host, record: Record<'_>) -> bool {
    record.first_expiry().is_some_and(|at| host.doubted_from().has_reached(at))
}
