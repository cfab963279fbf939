//! Follows the map, and takes in leases and advice.

use hotshard_channel::missed_time::Witness;
use hotshard_channel::peers::Peers;
use hotshard_channel::pool::Pool;
use hotshard_channel::session::Peer;
use hotshard_format::checksum::Checksums;
use hotshard_format::ids::{SegmentId, ShardId};
use hotshard_map::{Change, Delta, Map, ToNode};

use super::Node;
use super::detached::ForReader;
use crate::Trouble;

/// The rows that a new version of the map may have changed.
#[derive(Default)]
pub(super) struct Touched {
    pub shards: Vec<ShardId>,
    segments: Vec<SegmentId>,
}

impl Touched {
    /// Applies the delta of the map's next version.
    pub fn by(delta: Delta, map: &mut Map) -> Self {
        let mut touched = Self::default();
        for change in delta.changes {
            match change {
                Change::Shard(id, _) => touched.shards.push(id),
                Change::Segment(id, _) => touched.segments.push(id),
                _ => {}
            }
            map.change(change);
        }
        map.version = delta.version;
        touched
    }

    pub fn everything(map: &Map) -> Self {
        let shards = (0..map.shards.len() as u32).map(ShardId).collect();
        Self { shards, segments: (0..map.segments.len() as u32).map(SegmentId).collect() }
    }
}

impl Node {
    pub(super) fn coordinator_frame(&mut self, which: usize, body: &[u8]) -> Option<()> {
        let message = postcard::from_bytes(body).ok()?;
        if let ToNode::Grant(grant) = &message {
            self.coordinators.identify(which, grant, self.ctx.now);
        }
        let cluster = self.coordinators.cluster;
        match message {
            _ if cluster == 0 => {}
            ToNode::Grant(grant) => {
                let refusal = match grant.cluster {
                    0 => None,
                    other if other != cluster => Some(Trouble::OtherCluster),
                    _ => grant.cluster_version.check().err().map(Trouble::Release),
                };
                if let Some(trouble) = refusal {
                    if self.refusal.replace(trouble) != refusal {
                        tracing::error!("{trouble}");
                    }
                    return None;
                }
                self.refusal.take_if(|_| grant.lease_from.is_some());
                if let Some(asked) = grant.lease_from.filter(|asked| *asked <= self.ctx.now) {
                    self.clock_heard(
                        Witness::Coordinator(grant.coordinator, grant.started),
                        grant.clock,
                        asked,
                    );
                }
                let lease = self.coordinators.granted(which, grant, self.ctx.now);
                if !self.departure.has_given_up(self.ctx.me) {
                    self.ctx.lease = lease;
                }
                if self.ctx.holds_lease()
                    && let Some(freeze) = self.ctx.missed.leased(lease)
                {
                    tracing::warn!("evicted while coordinators restarted; assuming a freeze");
                    self.mirror.add_freeze(freeze);
                }
                self.wall_clocks.granted(&grant, self.ctx.now);
            }
            ToNode::Deltas(deltas) => deltas.into_iter().for_each(|delta| self.apply(delta)),
            ToNode::Map(map) if map.version > self.ctx.map.version => {
                self.ctx.map = map.unpack().filter(|map| map.settings.cluster == cluster)?;
                self.pass_on(|node| ForReader::Map(Box::new(node.ctx.map.clone())));
                self.follow(Touched::everything(&self.ctx.map));
            }
            ToNode::Map(_) => {}
            ToNode::Forfeit(all) => {
                for (shard, epoch) in all {
                    self.life.steward.forfeit(&self.ctx, shard, epoch);
                }
            }
            ToNode::Close(all) => self.life.steward.close_segments(&all),
            ToNode::ReadEra(errand) => self.read_era(which, errand),
            ToNode::Advice(all) => {
                all.into_iter().for_each(|advice| self.life.steward.advised(&mut self.ctx, advice))
            }
        }
        Some(())
    }

    fn apply(&mut self, delta: Delta) {
        if delta.version != self.ctx.map.version.next() {
            return;
        }
        self.pass_on(|_| ForReader::Delta(delta.clone()));
        let touched = Touched::by(delta, &mut self.ctx.map);
        self.follow(touched);
    }

    /// Brings every part in line with the map. No verb is issued between the two.
    fn follow(&mut self, mut touched: Touched) {
        self.reader.follow(&self.ctx.map, &touched.shards);
        self.ctx.set_walls(self.ctx.walls.judging, self.ctx.walls.setting);
        self.mirror.follow_passed(self.ctx.map.passed_here());
        self.loss.follow(&self.ctx.map, &touched.shards, &touched.segments);
        if self.ctx.is_member() && !self.ctx.map.members.contains_key(&self.ctx.me) {
            return self.end_life();
        }
        if !self.ctx.is_member() {
            if self.begin_life().is_none() {
                return;
            }
            touched = Touched::everything(&self.ctx.map);
        }
        let (ctx, steward) = (&mut self.ctx, &mut self.life.steward);
        steward.follow_passed(ctx);
        ctx.pool.follow(&ctx.map, ctx.now, &mut self.links);
        let gone = ctx.peers.follow(&ctx.map, ctx.now, &mut self.links);
        if !touched.shards.is_empty() {
            ctx.shards_changed = ctx.map.version;
            self.origin.nudge();
        }
        for id in touched.shards {
            ctx.peers.note_steward(ctx.shard(id).placement.steward);
            steward.follow_shard(ctx, id);
        }
        touched.segments.into_iter().for_each(|id| steward.follow_segment(ctx, id));
        self.fail_broken();
        self.life.steward.follow_map(&mut self.ctx);
        for peer in gone {
            self.wall_clocks.forget(peer.incarnation);
            self.reader.owner_gone(&self.ctx, peer.incarnation);
            self.pass_on(|_| ForReader::OwnerGone(peer.incarnation));
            self.origin.steward_gone(&mut self.ctx, peer.incarnation);
        }
    }

    /// Takes up the incarnation that the map has for this life's nonce, if it has one.
    fn begin_life(&mut self) -> Option<()> {
        let ctx = &mut self.ctx;
        let (&me, member) =
            ctx.map.members.iter().find(|(_, member)| member.applicant.nonce == self.nonce)?;
        let settings = ctx.map.settings;
        tracing::info!(incarnation = me.0, "joined");
        (ctx.me, ctx.seat, ctx.checksums) = (me, member.seat, Checksums::new(settings.seed));
        (ctx.pool, ctx.peers) = (
            Pool::new(ctx.seat, me),
            Peers::new(Peer { seat: ctx.seat, incarnation: me }, ctx.config.is_guest()),
        );
        self.mirror.set_settings(settings);
        if ctx.counters.rejoins > 0 {
            self.origin.refuse_unsent_writes(ctx);
        }
        self.coordinators.restart_lease(ctx.now);
        Some(())
    }
}
