//! What a lookup finds in a table counts once a circle's [floor words](FloorCheck) let it pass. One
//! reading serves all the lookups whose buckets came before it.

use std::collections::BTreeMap;

use hotshard_format::ids::{MapVersion, RequestId, ServerId};
use hotshard_format::slot::Slot;
use hotshard_map::{Circle, FloorCheck};

use super::Origin;
use crate::channel::pool::word_at;
use crate::context::Context;
use crate::floor::READ_FLOOR;
use crate::purpose::Purpose;

/// Lookups, each with the slots that have its tag.
type Found = Vec<(RequestId, Vec<Slot>)>;

#[derive(Default)]
pub struct Checks {
    /// These wait for the next check.
    unchecked: Found,
    /// By their numbers.
    under_way: BTreeMap<u64, (FloorCheck, Found)>,
    count: u64,
}

impl Checks {
    #[inline]
    pub fn add(&mut self, request: RequestId, slots: Vec<Slot>) {
        self.unchecked.push((request, slots));
    }
}

/// A circle whose servers all answer, with as many as can be on this node's side.
fn choose(ctx: &Context) -> Option<&Circle> {
    let (all, seat) = (&ctx.map.circles.current, ctx.seat.index());
    let is_far = |id: &&ServerId| {
        ctx.map.side_for(ctx.seat).is_some_and(|own| ctx.map.side_of(**id) != Some(own))
    };
    // Neighbouring seats are on different sides, so each side's nodes begin at all places in turn.
    let in_turn = all.iter().cycle().skip(seat % all.len().max(1)).take(all.len());
    let prompt = in_turn.filter(|circle| circle.iter().all(|id| !ctx.pool.is_stuck(*id, ctx.now)));
    prompt.min_by_key(|circle| circle.iter().filter(is_far).count())
}

impl Origin {
    /// Begins a check for the lookups that have none, or whose circle has a server that is late. With
    /// no circle left they go to their stewards.
    pub(super) fn check_circles(&mut self, ctx: &mut Context) {
        let Checks { unchecked, under_way, count } = &mut self.checks;
        let is_late = |_: &u64, (check, _): &mut (FloorCheck, Found)| {
            check.unanswered().iter().any(|id| ctx.pool.is_stuck(*id, ctx.now))
        };
        unchecked.extend(under_way.extract_if(.., is_late).flat_map(|(_, (_, found))| found));
        if unchecked.is_empty() {
            return;
        }
        let (found, check) = (std::mem::take(unchecked), choose(ctx).map(FloorCheck::new));
        *count += 1;
        let send = |id: &ServerId| ctx.pool.send(*id, &[READ_FLOOR], Purpose::Circle(*count));
        match check.filter(|check| check.unanswered().iter().all(send)) {
            Some(check) => drop(under_way.insert(*count, (check, found))),
            None => found.into_iter().for_each(|(request, _)| self.leave_to_steward(ctx, request)),
        }
    }

    /// Takes in a server's floor word, or none if its link broke.
    pub fn floor_read(
        &mut self,
        ctx: &mut Context,
        number: u64,
        server: ServerId,
        word: Option<&[u8]>,
    ) {
        let Some((mut check, found)) = self.checks.under_way.remove(&number) else { return };
        let Some(word) = word else { return self.checks.unchecked.extend(found) };
        check.heard(server, MapVersion(word_at(word)));
        if !check.unanswered().is_empty() {
            return drop(self.checks.under_way.insert(number, (check, found)));
        }
        let passes = check.passes(ctx.map.version, &ctx.map.circles.current);
        for (request, slots) in found {
            let Some((lookups, part)) = self.open(request) else { continue };
            let shard = ctx.shard(lookups.fingerprint(part, &ctx.map.settings).shard());
            match passes && lookups.asked(part).is_some_and(|it| shard.is_same_since(it.version)) {
                true => self.found_among(ctx, request, slots),
                false => self.leave_to_steward(ctx, request),
            }
        }
    }
}
