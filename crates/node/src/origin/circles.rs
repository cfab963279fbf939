//! What a lookup finds in a table counts once a circle's [floor words](FloorCheck) let it pass, and if it
//! is [settled](Watermarks). One reading serves all the lookups whose buckets came before it.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::{MapVersion, RequestId, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_map::{Circle, FloorCheck, Shard, Watermarks};
use hotshard_wire::verb::Verb;

use super::Origin;
use crate::channel::pool::word_at;
use crate::context::Context;
use crate::floor::READ_FLOOR;
use crate::purpose::Purpose;

/// What a table had in the buckets of one tag.
#[derive(Default)]
pub struct Sighting {
    /// The visible slots with that tag.
    pub slots: Vec<Slot>,
    /// The highest version of a slot with that tag, and of an empty one.
    tagged: u64,
    empty: u64,
}

impl Sighting {
    /// Other keys' slots say nothing, since a slot takes a new key only after its delete is published.
    #[inline]
    pub fn add(&mut self, tag: u32, slot: Slot) {
        if slot.tag() == tag {
            self.tagged = self.tagged.max(slot.version());
            self.slots.extend(slot.is_visible().then_some(slot));
        } else if slot.is_empty() && upheld(Rule::SettledAbsence) {
            self.empty = self.empty.max(slot.version());
        }
    }

    pub fn is_settled(&self, watermarks: &Watermarks, shard: &Shard) -> bool {
        watermarks.settles(shard, self.tagged.max(self.empty))
    }

    /// The slots to try, unless only the steward can tell. An empty slot that is not settled may be the
    /// key's unpublished delete. Then the lookup begins again if no record is the key's.
    fn candidates(mut self, watermarks: &Watermarks, shard: &Shard) -> Option<Vec<Slot>> {
        if !self.is_settled(watermarks, shard) {
            (!self.slots.is_empty() && watermarks.settles(shard, self.tagged)).then_some(())?;
            self.slots.push(Slot::LOST);
        }
        Some(self.slots)
    }
}

type Found = Vec<(RequestId, Sighting)>;

struct Check {
    floor: FloorCheck,
    /// The servers whose watermarks it waits for.
    posts: BTreeSet<ServerId>,
    found: Found,
}

#[derive(Default)]
pub struct Checks {
    pub watermarks: Watermarks,
    /// These wait for the next check.
    unchecked: Found,
    /// The servers on which they have seen slots that are not settled.
    ahead: BTreeSet<ServerId>,
    /// By their numbers.
    under_way: BTreeMap<u64, Check>,
    count: u64,
}

impl Checks {
    #[inline]
    pub fn add(&mut self, request: RequestId, (server, shard): (ServerId, &Shard), seen: Sighting) {
        self.ahead.extend((!seen.is_settled(&self.watermarks, shard)).then_some(server));
        self.unchecked.push((request, seen));
    }
}

/// A circle whose servers all answer, with as many as can be on this node's side.
fn choose(ctx: &Context) -> Option<&Circle> {
    ctx.map.circle_for(ctx.seat, |id| (!ctx.pool.is_stuck(id, ctx.now)).then_some(()))
}

impl Origin {
    /// Begins a check for the lookups that have none, or whose circle has a server that is late. With
    /// no circle left they go to their stewards.
    pub(super) fn check_circles(&mut self, ctx: &mut Context) {
        let Checks { unchecked, ahead, under_way, count, .. } = &mut self.checks;
        let is_late = |_: &u64, check: &mut Check| {
            let mut awaited = check.floor.unanswered().iter().chain(&check.posts);
            awaited.any(|id| ctx.pool.is_stuck(*id, ctx.now))
        };
        unchecked.extend(under_way.extract_if(.., is_late).flat_map(|(_, check)| check.found));
        if unchecked.is_empty() {
            return;
        }
        let (found, mut posts) = (std::mem::take(unchecked), std::mem::take(ahead));
        let floor = choose(ctx).map(FloorCheck::new);
        *count += 1;
        let send = |id: &ServerId| ctx.pool.send(*id, &[READ_FLOOR], Purpose::Circle(*count));
        let Some(floor) = floor.filter(|floor| floor.unanswered().iter().all(send)) else {
            return found.into_iter().for_each(|(request, _)| self.leave_to_steward(ctx, request));
        };
        posts.retain(|id| {
            let (offset, length) = Watermarks::read(&ctx.map);
            ctx.pool.send(*id, &[Verb::Read { offset, length }], Purpose::Watermarks(*count))
        });
        under_way.insert(*count, Check { floor, posts, found });
    }

    /// Takes in a server's watermarks, or none if its link broke.
    pub fn watermarks_read(
        &mut self,
        ctx: &mut Context,
        number: u64,
        server: ServerId,
        posts: Option<&[u8]>,
    ) {
        posts.inspect(|posts| self.checks.watermarks.heard(&ctx.map, posts));
        let Some(mut check) = self.checks.under_way.remove(&number) else { return };
        check.posts.remove(&server);
        self.go_on_with(ctx, number, check);
    }

    /// Takes in a server's floor word, or none if its link broke.
    pub fn floor_read(
        &mut self,
        ctx: &mut Context,
        number: u64,
        server: ServerId,
        word: Option<&[u8]>,
    ) {
        let Some(mut check) = self.checks.under_way.remove(&number) else { return };
        let Some(word) = word else { return self.checks.unchecked.extend(check.found) };
        check.floor.heard(server, MapVersion(word_at(word)));
        self.go_on_with(ctx, number, check);
    }

    /// Judges the check's lookups, once it has all its answers.
    fn go_on_with(&mut self, ctx: &mut Context, number: u64, check: Check) {
        if !check.floor.unanswered().is_empty() || !check.posts.is_empty() {
            return drop(self.checks.under_way.insert(number, check));
        }
        let passes = check.floor.passes(ctx.map.version, &ctx.map.circles.current);
        for (request, seen) in check.found {
            let Some((lookups, part)) = self.open(request) else { continue };
            let shard = ctx.shard(lookups.fingerprint(part, &ctx.map.settings).shard());
            let counts =
                passes && lookups.asked(part).is_some_and(|it| shard.is_same_since(it.version));
            match seen.candidates(&self.checks.watermarks, shard).filter(|_| counts) {
                Some(slots) => self.found_among(ctx, request, slots),
                None => self.leave_to_steward(ctx, request),
            }
        }
    }
}
