//! Raises the [floor](hotshard_map::FloorCheck) over the nodes that confirm nothing: those that are
//! evicted, and those that are late.
//!
//! Every member does, so the floor rises if any member reaches a server of each circle. The map only
//! records that, so a member that has seen the words itself need not wait for the commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::time::Moment;
use hotshard_map::Proposal;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

use crate::channel::pool::word_at;
use crate::context::Context;
use crate::context::purpose::Purpose;
use crate::pace::Every;

/// How long the members have to confirm a version: for each of them, since they are told in turn, and at most.
/// Writes wait meanwhile. One that has the version by then has no lookup refused by the words.
const GRACE: (Duration, Duration) = (Duration::from_micros(500), Duration::from_millis(20));

pub const READ_FLOOR: Verb<'static> = Verb::Read { offset: region::FLOOR, length: 8 };

#[derive(Default)]
pub struct Raiser {
    /// A version that the floor has to reach, and when its grace ends.
    awaited: Option<(MapVersion, Moment)>,
    /// The least that each server's word is, from what was found there for this version.
    words: BTreeMap<ServerId, MapVersion>,
    asked: BTreeSet<ServerId>,
    repeat: Every,
}

impl Raiser {
    /// A node that `is_recovering` another gives no grace for evictions, since writes wait for it.
    pub fn poll(&mut self, ctx: &mut Context, is_recovering: bool) {
        self.shut_circles(ctx, is_recovering);
        if ctx.shut > ctx.map.globals.floor && self.repeat.proposal_due(ctx.now) {
            ctx.proposals.push(Proposal::Floor(ctx.shut));
        }
    }

    fn shut_circles(&mut self, ctx: &mut Context, is_recovering: bool) {
        let (floor, eviction) = (ctx.floor(), ctx.map.globals.last_eviction);
        let reached = |version| if version == ctx.to_shut { ctx.shut } else { floor };
        self.awaited.take_if(|(version, _)| *version <= reached(*version));
        if is_recovering && eviction > floor && self.awaited != Some((eviction, Moment::default()))
        {
            self.begin(eviction, Moment::default());
        } else if self.awaited.is_none() && ctx.to_shut > ctx.shut {
            self.begin(ctx.to_shut, Moment::default());
        } else if self.awaited.is_none() && ctx.map.awaited_floor() > floor {
            let grace = (GRACE.0 * ctx.map.members.len() as u32).min(GRACE.1);
            self.begin(ctx.map.awaited_floor(), ctx.now + grace);
        }
        let Some((version, due)) = self.awaited else { return };
        if ctx.now < due {
            return ctx.wake_at(due);
        }
        let is_raised = |id| self.words.get(&id) >= Some(&version);
        if !ctx.map.shuts_all_circles(is_raised) {
            self.raise(ctx, version);
        } else {
            ctx.shut = version;
            self.repeat.reset();
        }
    }

    fn begin(&mut self, version: MapVersion, due: Moment) {
        self.awaited = Some((version, due));
        self.words.clear();
    }

    /// Only a server that has just answered gets a swap, since one that hangs would hold up barriers.
    fn raise(&mut self, ctx: &mut Context, version: MapVersion) {
        for &id in ctx.map.circles.all().flatten() {
            let word = self.words.get(&id).copied();
            if word >= Some(version) || self.asked.contains(&id) {
                continue;
            }
            let [expected, new] = [word.unwrap_or_default(), version].map(|it| it.0.to_le_bytes());
            let swap = Verb::Swap { offset: region::FLOOR, expected: &expected, new: &new };
            let verbs = if word.is_some() { &[swap, READ_FLOOR][..] } else { &[READ_FLOOR] };
            if ctx.pool.send(id, verbs, Purpose::Floor) {
                self.asked.insert(id);
            }
        }
    }

    /// Takes in a result that ends with the server's word, or none if its link broke.
    pub fn word_found(&mut self, server: ServerId, result: Option<&[u8]>) {
        self.asked.remove(&server);
        match result {
            Some(bytes) => {
                self.words.insert(server, MapVersion(word_at(&bytes[bytes.len() - 8..])))
            }
            None => self.words.remove(&server),
        };
    }
}
