//! A batch while the reader has it, and the verdict on its claims.

use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::time::Moment;
use hotshard_map::Map;

use crate::Lookups;
use crate::circles::{CheckNumber, Circles};

/// The longest that a batch waits only for watermarks. A steward that is later may have a table out of reach,
/// and can then still answer with the value from before.
const SETTLING: Duration = Duration::from_millis(5);

/// One key of one batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Key {
    pub batch: u32,
    pub part: u16,
}

/// What must be so for a key's answer to count. The default always is.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Claim {
    /// This reading of a circle, or a later one, has passed.
    pub check: CheckNumber,
    /// Its shard's slots are settled up to this version.
    pub version: u64,
}

pub(crate) struct Batch {
    pub ticket: u64,
    pub deadline: Moment,
    /// `None` once it has left. Its place is kept until no parcel names it.
    pub lookups: Option<Lookups>,
    /// How many of its keys were open when it came.
    pub open: usize,
    /// The map by which its first bucket was asked for.
    pub asked: MapVersion,
    /// By key.
    pub claims: Vec<Claim>,
    /// The latest check of any claim.
    pub check: CheckNumber,
    /// While some claim is not known to be settled, a server that gave such a slot.
    pub fresh_on: Option<ServerId>,
    /// Its keys that wait for a result.
    pub reads: u32,
    /// When it stops waiting for watermarks, once it has begun to.
    settling_ends: Option<Moment>,
}

impl Batch {
    pub fn new(ticket: u64, deadline: Moment, lookups: Lookups, claims: Vec<Claim>) -> Self {
        let (open, lookups) = (lookups.unanswered(), Some(lookups));
        let (asked, check, fresh_on, reads, settling_ends) = Default::default();
        Self {
            ticket,
            deadline,
            lookups,
            open,
            asked,
            claims,
            check,
            fresh_on,
            reads,
            settling_ends,
        }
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
        let is_fresh = self.claims.iter().enumerate().any(|(part, claim)| {
            let shard = &map.shards[lookups.fingerprint(part, &map.settings).shard().index()];
            !lookups.is_open(part) && !circles.watermarks.settles(shard, claim.version)
        });
        let ends = *self.settling_ends.get_or_insert(now + SETTLING.min((self.deadline - now) / 2));
        self.fresh_on = is_fresh.then_some(server);
        let waits = is_fresh && now < ends;
        if waits {
            circles.watch(server);
        }
        waits
    }

    /// Gives the batch up, without the answers whose claims do not hold by now.
    pub fn close(&mut self, map: &Map, circles: &Circles) -> Option<Lookups> {
        let mut lookups = self.lookups.take()?;
        if self.check <= circles.passed && self.fresh_on.is_none() && map.is_same_since(self.asked)
        {
            return Some(lookups);
        }
        for (part, claim) in self.claims.iter().enumerate() {
            if claim.check == CheckNumber::default() {
                continue;
            }
            let shard = &map.shards[lookups.fingerprint(part, &map.settings).shard().index()];
            if claim.check > circles.passed
                || !shard.is_same_since(self.asked)
                || !circles.watermarks.settles(shard, claim.version)
            {
                lookups.take_back(part);
            }
        }
        Some(lookups)
    }
}
