//! This node's part of repair: writing the twins that the map gives it.
//!
//! A checksum is bound to a segment and an offset, and not to a server. So the same bytes are good in
//! the twin, and no slot changes.

mod flow;
mod transfer;

use std::collections::BTreeMap;

use flow::Flow;
use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_context::background::{Class, GENTLE};
use hotshard_format::ids::{MapVersion, SegmentId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{FeedProposal, Proposal};
use transfer::{Outcome, Transfer};

#[derive(Default)]
pub struct Copier {
    /// The version of the map that `transfers` follows.
    followed: MapVersion,
    /// By the version that began each twin. The oldest goes first, so that they end one by one.
    transfers: BTreeMap<(MapVersion, SegmentId), Transfer>,
    flow: Flow,
    /// How many of them had ended at the last poll.
    ended: usize,
    proposing: Every,
}

impl Copier {
    pub fn is_busy(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn poll(&mut self, ctx: &mut Context) {
        if std::mem::replace(&mut self.followed, ctx.map.version) != ctx.map.version {
            self.follow(ctx);
        }
        ctx.background.follow(ctx.now, ctx.pacing.last_pool_round, ctx.counters.busy_micros);
        ctx.background.assure(Class::Repair, GENTLE, true);
        let (mut twins, mut failed) = (Vec::new(), Vec::new());
        self.flow.in_flight = self.transfers.values().map(Transfer::in_flight).sum();
        let mut under_way = 0;
        for (&(begun, segment), transfer) in &mut self.transfers {
            transfer.take_answers(ctx, &mut self.flow);
            if under_way >= self.flow.twins_at_once() {
                continue;
            }
            match transfer.poll(ctx, &mut self.flow) {
                Some(Outcome::Written) => twins.push((segment, begun)),
                Some(Outcome::Flawed) => failed.push(Proposal::Flawed { segment, begun }),
                Some(Outcome::Outgrown(end)) => {
                    failed.push(Proposal::Feed(FeedProposal::Outgrown { segment, begun, end }));
                }
                None => under_way += 1,
            }
        }
        let ended = twins.len() + failed.len();
        if std::mem::replace(&mut self.ended, ended) < ended {
            self.proposing.reset();
        }
        if ended > 0 && self.proposing.proposal_due(ctx.now) {
            ctx.proposals.extend((!twins.is_empty()).then_some(Proposal::Copied { twins }));
            ctx.proposals.append(&mut failed);
        }
    }

    fn follow(&mut self, ctx: &Context) {
        self.transfers.retain(|(begun, id), _| {
            ctx.map.twins.get(id).is_some_and(|twin| twin.begun == *begun)
                || !upheld(Rule::TwinInMap)
        });
        for (&id, twin) in ctx.map.twins.iter().filter(|(_, twin)| twin.copier == ctx.me) {
            let new = || Transfer::new(ctx, id, twin.extent);
            self.transfers.entry((twin.begun, id)).or_insert_with(new);
        }
    }
}
