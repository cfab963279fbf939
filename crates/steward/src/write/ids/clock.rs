//! The time by which ids age. It is the map's count of seconds, so no wall clock can make a steward
//! forget an id early.

use hotshard_context::Context;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::{Horizon, Until};
use hotshard_format::time::Uptime;

#[inline]
fn uptime(ctx: &Context) -> Uptime {
    match upheld(Rule::SharedClock) {
        true => ctx.map.ageing.uptime,
        false => Uptime((ctx.walls.own.0 / 1000) as u32),
    }
}

/// How long to remember an id that comes now.
#[inline]
pub fn remember_until(ctx: &Context) -> Until {
    Until::after(uptime(ctx), ctx.config.remember_ids_for)
}

/// Ids that were to be remembered until this time may go.
#[inline]
pub fn forgetting_time(ctx: &Context) -> Horizon {
    Horizon::at(uptime(ctx), ctx.config.remember_ids_for)
}

/// Until when an id that was lost at that time may still be repeated, unless that is past.
#[inline]
pub fn lost_until(ctx: &Context, loss: Option<Uptime>) -> Option<Until> {
    let until = Until::after(loss?, ctx.config.remember_ids_for);
    (!until.has_come(forgetting_time(ctx)) && upheld(Rule::RefuseLostIds)).then_some(until)
}
