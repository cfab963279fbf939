//! This node's part of repair: writing the twins that the map gives it.
//!
//! A checksum is bound to a segment and an offset, and not to a server. So the same bytes are good in
//! the twin, and no slot changes.

mod ceiling;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::{MapVersion, SegmentId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{FeedProposal, Proposal};

use crate::background::{Class, GENTLE};
use crate::context::Context;
use crate::pace::Every;
use ceiling::Ceiling;
use transfer::{Outcome, Transfer};

/// The longest read or write. A lookup on the same link waits for at most one of them from each twin.
const PIECE: u32 = 64 << 10;
/// Each twin that is under way adds a few pieces to the longest turn.
const AT_ONCE: usize = 2;

#[derive(Default)]
pub struct Copier {
    /// The version of the map that `transfers` follows.
    followed: MapVersion,
    /// By the version that began each twin. The oldest goes first, so that they end one by one.
    transfers: BTreeMap<(MapVersion, SegmentId), Transfer>,
    ceiling: Ceiling,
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
        ctx.background.follow(ctx.now, ctx.last_pool_round, ctx.counters.busy_micros);
        ctx.background.assure(Class::Repair, GENTLE, true);
        let (mut twins, mut failed) = (Vec::new(), Vec::new());
        let mut under_way = 0;
        for (&(begun, segment), transfer) in &mut self.transfers {
            match transfer.poll(ctx, &mut self.ceiling) {
                Some(Outcome::Written) => twins.push((segment, begun)),
                Some(Outcome::Flawed) => failed.push(Proposal::Flawed { segment, begun }),
                Some(Outcome::Outgrown(end)) => {
                    failed.push(Proposal::Feed(FeedProposal::Outgrown { segment, begun, end }));
                }
                None => under_way += 1,
            }
            if under_way == AT_ONCE {
                break;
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
        self.ceiling.copiers =
            BTreeSet::from_iter(ctx.map.twins.values().map(|it| it.copier)).len();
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
