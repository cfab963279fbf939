//! Whether this node holds an index that nothing else does, and what outlives its eviction.

use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::LastIndex;

use super::Steward;
use super::shard::custody::pool_has_held;
use crate::context::Context;

impl Steward {
    /// Whether an index could be lost if the node stopped now, by what has been within reach after that
    /// moment. A recovery gives up the tables of all its shards if it cannot read a part of the log.
    pub fn holds_last_index(&self, ctx: &Context, since: Moment) -> bool {
        let own = self.shards.all().filter(|shard| shard.has_custody(ctx)).map(|shard| shard.id);
        let mut unheld =
            own.chain(self.bequests.shards()).filter(|&id| !pool_has_held(ctx, id, since));
        let log_is_held = self.log.segments.are_on(|server| ctx.pool.has_answered(server, since));
        let misses_log = !self.log.segments.are_on(|server| seems_there(ctx, server));
        (unheld.any(|id| may_have_records(ctx, misses_tables(ctx, id)))
            || self.has_shards() && !log_is_held && may_have_records(ctx, misses_log))
            && upheld(Rule::StayForLastIndex)
    }

    pub fn has_bequests(&self) -> bool {
        self.bequests.shards().next().is_some()
    }

    /// Whether the heir of a shard may yet need this node. An index of its last life counts before it is
    /// offered, since that life's recovery may yet give the tables up.
    pub fn is_needed_by_heirs(&self, ctx: &Context) -> bool {
        // Until its links are up, a node that has just joined again cannot tell the pool from an absent one.
        let is_out_of_reach = |id| ctx.pool.silent(ctx.now).contains(id);
        let has_pool = || ctx.map.servers.iter().any(|(id, row)| row.up && !is_out_of_reach(id));
        self.bequests.shards().any(|id| may_have_records(ctx, misses_tables(ctx, id)) || has_pool())
            || self.writes.ids.moved.bytes() > 0
    }

    fn lacks_log(&self, ctx: &Context) -> bool {
        !self.log.segments.are_on(|id| ctx.map.servers.get(&id).is_some_and(|row| row.up))
    }

    /// The shards whose index, as the map shows, would be lost with this node. They count as reported from now on.
    pub(super) fn last_indexes(&mut self, ctx: &Context) -> Vec<LastIndex> {
        let lacks_log = self.lacks_log(ctx);
        let last = self.shards.all().filter(|shard| match lacks_table(ctx, shard.id) {
            true => shard.index.keys().is_some(),
            false => lacks_log,
        });
        let last = Vec::from_iter(last.map(|shard| LastIndex {
            shard: shard.id,
            has_open_writes: shard.needed() > self.log.finished,
        }));
        for LastIndex { shard, .. } in &last {
            self.shards.get_mut(*shard).into_iter().for_each(|it| it.note_reported());
        }
        last
    }

    /// The steward of the node's next life.
    pub fn successor(mut self) -> Self {
        let logged = self.log.unpublished().map(|(_, it)| (it.of.shard(), it.position));
        let logged = std::collections::BTreeSet::from_iter(logged);
        for shard in self.shards.into_all() {
            let undecided = logged.range((shard.id, 0)..(shard.id.next(), 0));
            self.bequests.add(*shard, undecided.map(|&(_, position)| position));
        }
        self.bequests.life_ended();
        Self { bequests: self.bequests, ..Self::default() }
    }
}

fn lacks_table(ctx: &Context, id: ShardId) -> bool {
    !ctx.map.can_load(&ctx.shard(id).tables)
}

/// The map is late with a server's end, and stands still without the coordinators.
fn seems_there(ctx: &Context, server: ServerId) -> bool {
    ctx.map.servers.get(&server).is_some_and(|row| row.up) && !ctx.pool.has_ended(server)
}

fn misses_tables(ctx: &Context, id: ShardId) -> bool {
    lacks_table(ctx, id)
        || !ctx.shard(id).tables.replicas.iter().any(|it| seems_there(ctx, it.server))
}

/// Whether an index may be worth saving. Once a loss `is_seen`, any server that has not ended may come back with
/// records. A node that is cut off sees no loss, so even without one, silence is not the pool's end. Nor are
/// resets, which a firewall may send, while the coordinators run. The map is no second witness: a server is
/// down there if the stewards cannot reach it.
fn may_have_records(ctx: &Context, is_seen: bool) -> bool {
    ctx.map.servers.iter().any(|(&id, row)| match is_seen {
        _ if ctx.now < ctx.led_until && upheld(Rule::StayThroughCut) => true,
        true => !ctx.pool.has_ended(id),
        false if !upheld(Rule::StayThroughCut) => row.up && ctx.pool.is_ready(id),
        false => row.up && !ctx.pool.seems_ended(id),
    })
}
