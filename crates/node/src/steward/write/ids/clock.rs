//! The time by which ids age. It is the coordinators', so that no node's wall clock, and no minority
//! of theirs, can make a steward forget an id early.

use std::time::Duration;

use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::Until;
use hotshard_format::time::{LEASE, REQUEST_LIMIT, UnixMillis};

use crate::context::Context;

/// The coordinators' time is up to a lease old, and a caller counts from when its request ends.
const SLACK: Duration = LEASE.saturating_add(REQUEST_LIMIT);

/// The earlier and the later median of the coordinators' clocks. They differ if an even number is known.
#[inline]
fn medians(ctx: &Context) -> [UnixMillis; 2] {
    let at = |offset| UnixMillis((ctx.now.0 / 1_000_000).saturating_add_signed(offset));
    let offsets = ctx.wall_offsets.filter(|_| upheld(Rule::SharedClock));
    offsets.map_or([ctx.wall; 2], |offsets| offsets.map(at))
}

/// How long to remember an id that comes now.
#[inline]
pub fn remember_until(ctx: &Context) -> Until {
    Until::after(medians(ctx)[1], ctx.config.remember_ids_for.saturating_add(SLACK))
}

/// Ids that were to be remembered until this time may go. The time by which records expire is no later.
#[inline]
pub fn forgetting_time(ctx: &Context) -> UnixMillis {
    medians(ctx)[0]
}
