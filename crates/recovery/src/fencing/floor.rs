//! Raises the [floor](hotshard_map::FloorCheck) over the nodes that confirm nothing: those that are
//! evicted, and those that are late.
//!
//! Every member does, so the floor rises if any member reaches a server of each circle. The map only
//! records that, so a member that has seen the words itself need not wait for the commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_channel::pool::word_at;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::time::Moment;
use hotshard_map::{Mark, Proposal};
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

/// How long the members have to confirm a version: for each of them, since they are told in turn, and at most.
/// Writes wait meanwhile. One that has the version by then has no lookup refused by the words.
const GRACE: (Duration, Duration) = (Duration::from_micros(500), Duration::from_millis(20));

/// A word that is ahead of this node's map for so long may be damaged.
const AHEAD_FOR: Duration = Duration::from_millis(500);

/// How often the words are read with no other cause, so that the first lookups after a rest find them sound.
const PATROL: Duration = Duration::from_secs(8);

pub const READ_FLOOR: Verb<'static> = Verb::Read { offset: region::FLOOR, length: 8 };

#[derive(Default)]
pub struct Raiser {
    /// A version that the floor has to reach, and when its grace ends.
    awaited: Option<(MapVersion, Moment)>,
    /// The least that each server's word is, from what was found there for this version.
    words: BTreeMap<ServerId, MapVersion>,
    asked: BTreeSet<ServerId>,
    repeat: Every,
    /// When to look at the words next, while one has been seen above the map's version.
    suspicion: Option<Moment>,
    next_patrol: Option<Moment>,
}

impl Raiser {
    /// A node that `is_recovering` another gives no grace for evictions, since writes wait for it.
    pub fn poll(&mut self, ctx: &mut Context, is_recovering: bool) {
        self.shut_circles(ctx, is_recovering);
        if ctx.shut > ctx.map.globals.floor && self.repeat.proposal_due(ctx.now) {
            ctx.proposals.push(Proposal::Floor(ctx.shut));
        }
    }

    /// Reports and mends the words that damage has put above every version. Lookups have last seen the `highest`.
    pub fn watch(&mut self, ctx: &mut Context, highest: MapVersion) {
        if ctx.now >= *self.next_patrol.get_or_insert(ctx.now + PATROL) {
            self.next_patrol = None;
            Vec::from_iter(ctx.map.servers.keys().copied())
                .into_iter()
                .for_each(|id| self.ask(ctx, id, None));
        }
        self.words
            .retain(|server, _| ctx.map.servers.contains_key(server) || self.awaited.is_some());
        let highest = self.words.values().copied().fold(highest, Ord::max);
        if highest <= ctx.map.version || !ctx.holds_lease() {
            self.suspicion = None;
            return;
        }
        if ctx.now < *self.suspicion.get_or_insert(ctx.now + AHEAD_FOR) {
            return;
        }
        self.suspicion = None;
        for server in Vec::from_iter(ctx.map.servers.keys().copied()) {
            let ahead = self.words.get(&server).copied().filter(|word| *word > ctx.map.version);
            let false_word =
                ahead.filter(|word| ctx.map.is_marked(Mark::FalseFloor(server, *word)));
            match ahead {
                Some(word) if false_word.is_none() => {
                    ctx.proposals.push(Proposal::FalseFloor { server, word })
                }
                Some(_) => tracing::warn!(%server, "mending a damaged floor word"),
                None => {}
            }
            self.ask(ctx, server, false_word.map(|word| [word, ctx.map.version]));
        }
    }

    fn is_raised(&self, ctx: &Context, server: ServerId, version: MapVersion) -> bool {
        let is_false = |word| ctx.map.is_marked(Mark::FalseFloor(server, word));
        self.words.get(&server).is_some_and(|&word| word >= version && !is_false(word))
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
        let is_raised = |id| self.is_raised(ctx, id, version);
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
        for id in BTreeSet::from_iter(ctx.map.circles.all().flatten().copied()) {
            if !self.is_raised(ctx, id, version) {
                // Others may have relied on a false word for any version before its mark.
                let new = |word| if word < version { version } else { ctx.map.version };
                let swap = self.words.get(&id).map(|&word| [word, new(word)]);
                self.ask(ctx, id, swap);
            }
        }
    }

    /// Reads the server's word, after a `swap` of an old one for a new one.
    fn ask(&mut self, ctx: &mut Context, server: ServerId, swap: Option<[MapVersion; 2]>) {
        let [expected, new] = swap.unwrap_or_default().map(|it| it.0.to_le_bytes());
        let verbs =
            [Verb::Swap { offset: region::FLOOR, expected: &expected, new: &new }, READ_FLOOR];
        let verbs = &verbs[usize::from(swap.is_none())..];
        if !self.asked.contains(&server) && ctx.pool.send(server, verbs, Purpose::Floor) {
            self.asked.insert(server);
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
