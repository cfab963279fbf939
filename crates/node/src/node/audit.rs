//! What the simulator asks of a node after each poll. It is too slow for a real one.

use hotshard_format::time::Moment;
use hotshard_map::MemberState;

use super::Node;

impl Node {
    /// Counts anew what the node keeps counts of, and compares its parts with the map.
    ///
    /// # Panics
    ///
    /// If an invariant is broken.
    pub fn audit(&self) {
        let (ctx, steward) = (&self.ctx, &self.life.steward);
        self.origin.audit();
        steward.audit();
        steward.audit_passed(ctx);
        ctx.pool.audit();
        ctx.peers.audit();
        if self.borrower.is_some() {
            let parts = (ctx.peers.count(), steward.has_shards(), self.origin.is_idle());
            return assert_eq!(parts, (0, false, true), "a detached reader only reads");
        }
        if !ctx.is_member() {
            assert_eq!(ctx.lease, Moment::default(), "only a member has a lease");
            let parts = (ctx.peers.count(), ctx.pool.count(), steward.has_shards());
            return assert_eq!(parts, (0, 0, false), "an evicted node keeps nothing");
        }
        let seat = ctx.map.members.get(&ctx.me).map(|member| member.seat);
        assert_eq!(seat, Some(ctx.seat), "a member is in its own map");
        assert_eq!(ctx.peers.count(), ctx.map.members.len(), "each member has a session");
        assert_eq!(ctx.pool.count(), ctx.map.servers.len(), "each server has a link");
        for (id, row) in ctx.map.all_shards() {
            let held = steward.serves(ctx, id).map(|(epoch, _)| epoch);
            let mapped = (row.placement.steward == ctx.me).then_some(row.epoch);
            assert_eq!(held, mapped, "shard {id} is held as the map says");
        }
    }

    /// The ways of coping with load that the node is using just now.
    pub fn strains(&self) -> impl Iterator<Item = &'static str> {
        let ctx = &self.ctx;
        let is_handing_over =
            ctx.map.members.get(&ctx.me).is_some_and(|me| me.state == MemberState::Draining);
        let strains = [
            ("pacing rounds", self.is_paced()),
            ("pool links congested", ctx.pool.is_congested(ctx.now)),
            ("reader detached", self.lender.is_reading()),
            ("hands over while detached", self.lender.is_reading() && is_handing_over),
            ("stays for a last index", self.departure.holds_last_index),
            ("steward behind", self.life.steward.is_behind()),
        ];
        let all = strains.into_iter().chain(self.origin.strains());
        all.filter_map(|(name, holds)| holds.then_some(name))
    }
}
