//! Gets [proofs](crate::proof) for the requests that are held, and passes on those that have one.

use hotshard_format::peer::Message;

use super::Node;
use crate::Io;
use crate::channel::pool::Unreadable;
use crate::proof::Held;

impl Node {
    pub(super) fn release_proven(&mut self) {
        let (ctx, steward) = (&mut self.ctx, &mut self.life.steward);
        while let Some(held) = ctx.proofs.next_proven(ctx.lease) {
            match held {
                Held::Lookup(asker, of) => steward.lookup(asker, of),
                Held::Scan(asker, cursor, count) => steward.scan(ctx, asker, cursor, count),
                Held::Survey(asker, shards) => steward.survey(ctx, asker, shards),
                Held::Vouch(peer, number) => {
                    ctx.peers.send(peer, &Message::Vouched(number, Some(ctx.shards_changed)));
                }
                Held::Reply(asker, result) => asker.reply(ctx, *result),
            }
        }
        while !(ctx.may_answer() && steward.has_shards())
            && let Some(held) = ctx.proofs.next()
        {
            match held {
                Held::Lookup(asker, _) | Held::Scan(asker, ..) | Held::Reply(asker, _) => {
                    asker.turn_away(ctx, Unreadable::ForNow);
                }
                Held::Vouch(peer, number) => ctx.peers.send(peer, &Message::Vouched(number, None)),
                Held::Survey(..) => {}
            }
        }
    }

    /// Lookups wait for what this sends, so it leaves at once.
    pub(super) fn seek_proof(&mut self, io: &mut impl Io) {
        let (ctx, steward) = (&mut self.ctx, &self.life.steward);
        if ctx.proofs.probe(&mut ctx.pool, |pool| steward.witnesses(pool)) {
            ctx.pool.send_all(ctx.now, &mut ctx.counters, io);
        }
        if ctx.proofs.appeal_due() <= ctx.now {
            ctx.proofs.appealed(ctx.now);
            self.coordinators.renew_with_all();
            self.keep_in_touch(io);
        }
    }
}
