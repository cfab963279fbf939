//! Gets [proofs](crate::proof) for the requests that are held, and passes on those that have one.

use hotshard_format::ids::{MapVersion, ServerId};
use hotshard_format::peer::Message;
use hotshard_format::time::{LEASE, Moment, less_drift};

use super::Node;
use crate::Io;
use crate::channel::missed_time::Witness;
use crate::channel::pool::Unreadable;
use crate::context::Context;
use crate::proof::{Held, HeldWrite};
use crate::steward::{Steward, Swap};

/// Acts on a request that has its proof.
#[inline]
fn serve(ctx: &mut Context, steward: &mut Steward, held: Held) {
    match held {
        Held::Lookup(asker, of) => steward.lookup(asker, of),
        Held::Scan(asker, cursor, count) => steward.scan(ctx, asker, cursor, count),
        Held::Survey(asker, shards) => steward.survey(ctx, asker, shards),
        Held::Vouch(peer, number) => {
            // No reader has that version, so what it found in a table does not count.
            let doubted = ctx.missed.was_frozen_lately(ctx.now);
            let changed = if doubted { MapVersion(u64::MAX) } else { ctx.shards_changed };
            let word = ctx.may_answer().then_some(changed);
            ctx.peers.send(peer, &Message::Vouched(number, word));
        }
        Held::Fetch(fetch) => steward.fetch_released(ctx, *fetch, true),
        Held::Swap(held) => steward.send_swap_again(ctx, Swap { old: held.1, ..held.0 }),
        Held::Write(asker, held) => {
            let HeldWrite { limit, patience, key, write } = *held;
            steward.write(ctx, asker, (limit, patience), &key, write);
        }
    }
}

impl Node {
    pub(super) fn release_proven(&mut self) {
        let (ctx, steward, untimed) =
            (&mut self.ctx, &mut self.life.steward, &mut self.life.untimed);
        let granted = ctx.lease.min(ctx.missed.known_until() + less_drift(LEASE));
        // A proof from the pool comes with a server's clock. After one from grants, that is still to be read.
        while let Some((held, is_timed)) =
            (ctx.proofs.next_proven(Moment::default()).map(|held| (held, true)))
                .or_else(|| Some((ctx.proofs.next_proven(granted)?, false)))
        {
            if let Some(held) = untimed.pass(ctx, steward, held, is_timed) {
                serve(ctx, steward, held);
            }
        }
        while let Some(held) = untimed.next_timed(ctx) {
            serve(ctx, steward, held);
        }
        untimed.overtaking(ctx).into_iter().for_each(|held| serve(ctx, steward, held));
        while !(ctx.may_answer() && steward.has_shards())
            && let Some(held) = untimed.next().or_else(|| ctx.proofs.next())
        {
            match held {
                Held::Lookup(asker, _) | Held::Scan(asker, ..) | Held::Write(asker, _) => {
                    asker.turn_away(ctx, Unreadable::ForNow);
                }
                Held::Vouch(peer, number) => ctx.peers.send(peer, &Message::Vouched(number, None)),
                Held::Fetch(fetch) => steward.fetch_released(ctx, *fetch, false),
                Held::Swap(held) => steward.send_swap_again(ctx, held.0),
                Held::Survey(..) => {}
            }
        }
    }

    /// A lease that was counted on a clock that stood still may have ended, so it is asked for anew.
    pub(super) fn clock_heard(&mut self, witness: Witness, clock: Moment, asked: Moment) {
        let ctx = &mut self.ctx;
        if let Some(stop) = ctx.missed.heard(witness, clock, [asked, ctx.now]) {
            tracing::warn!(missed = ?stop.frozen, "this host's clock may have stood still");
            self.wall_clocks.stood_still(stop, ctx.now);
            ctx.missed.dropped_lease = ctx.missed.dropped_lease.max(std::mem::take(&mut ctx.lease));
            if ctx.is_member() {
                self.coordinators.restart_lease(ctx.now);
            }
        }
    }

    /// Lookups wait for what this sends, so it leaves at once.
    pub(super) fn seek_proof(&mut self, io: &mut impl Io) {
        let (ctx, steward) = (&mut self.ctx, &self.life.steward);
        let has_clock =
            |servers: &[ServerId]| servers.iter().any(|id| ctx.missed.is_shown_by(*id, ctx.now));
        let witnesses = |pool: &_| steward.witnesses(pool).filter(|servers| has_clock(servers));
        if ctx.proofs.probe(&mut ctx.pool, ctx.now, witnesses) | self.life.untimed.ask(ctx) {
            ctx.pool.send_all(ctx.now, &mut ctx.counters, io);
        }
        if ctx.proofs.appeal_due() <= ctx.now {
            ctx.proofs.appealed(ctx.now);
            self.coordinators.renew_with_all();
            self.keep_in_touch(io);
        }
    }
}
