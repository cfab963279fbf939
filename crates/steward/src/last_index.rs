//! Whether this node holds an index that nothing else does, and what outlives its eviction.

use hotshard_context::Context;
use hotshard_format::ids::ShardId;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::LastIndex;

use super::Steward;
use super::shard::custody::pool_has_held;

impl Steward {
    /// Whether an index could be lost if the node stopped now, by what has been within reach after that
    /// moment. A recovery gives up the tables of all its shards if it cannot read a part of the log.
    pub fn holds_last_index(&self, ctx: &Context, since: Moment) -> bool {
        let own = self.shards.all().filter(|shard| shard.has_custody(ctx)).map(|shard| shard.id);
        let mut unheld =
            own.chain(self.bequests.shards()).filter(|&id| !pool_has_held(ctx, id, since));
        let log_is_held = self.log.segments.are_on(|server| ctx.pool.has_answered(server, since));
        (unheld.any(|id| may_have_records(ctx, lacks_table(ctx, id)))
            || self.has_shards() && !log_is_held && may_have_records(ctx, self.lacks_log(ctx)))
            && upheld(Rule::StayForLastIndex)
    }

    pub fn has_bequests(&self) -> bool {
        self.bequests.shards().next().is_some()
    }

    /// Whether the heir of a shard may yet need this node. An index of its last life counts before it is
    /// offered, since that life's recovery may yet give the tables up.
    pub fn is_needed_by_heirs(&self, ctx: &Context) -> bool {
        self.bequests.shards().any(|id| may_have_records(ctx, lacks_table(ctx, id)))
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

/// Whether an index may be worth saving. Nothing that a node can see shows that the pool has ended: a firewall sends
/// the same resets as an ended process, and behind it no loss `is_seen`. So only a second signal stops such a node.
fn may_have_records(ctx: &Context, is_seen: bool) -> bool {
    let counts = |id| is_seen || upheld(Rule::StayThroughCut) || ctx.pool.is_ready(id);
    ctx.map.servers.keys().copied().any(counts)
}
