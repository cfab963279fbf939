//! Gives new segments their first footers, and has the map say so. No batch goes there before that, so
//! a replica that is all zeros cannot pass for an empty one.

use arrayvec::ArrayVec;
use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Reply;
use hotshard_format::batch::Marks;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{BatchNumber, ServerId};
use hotshard_format::time::Moment;
use hotshard_map::{Extents, Proposal};

use super::footers::Footing;
use super::retry_pause;

/// The writes to one segment's replicas, once they are sent.
#[derive(Default)]
pub struct FirstFooters(ArrayVec<(ServerId, Reply), 2>);

impl FirstFooters {
    fn send(&mut self, ctx: &mut Context, start: Address, replicas: &Extents) {
        let footing = Footing::new(ctx, (0, start), BatchNumber(0), Marks::default());
        for &replica in replicas {
            // A write has no result, so the read tells its answer from a broken link.
            let (verbs, reply) =
                ([footing.write(replica), ctx.pool.fence_read()], Reply::default());
            let sent = ctx.pool.send(replica.server, &verbs, Purpose::Log(reply.clone()));
            assert!(sent, "footers go only to servers that are ready");
            self.0.push((replica.server, reply));
        }
    }

    /// Whether one was sent to this server, and is not known to be stored.
    pub fn awaits(&self, server: ServerId) -> bool {
        self.0.iter().any(|(to, reply)| *to == server && reply.get().is_none_or(<[u8]>::is_empty))
    }

    fn are_stored(&self) -> bool {
        self.0.is_full() && self.0.iter().all(|(server, _)| !self.awaits(*server))
    }
}

#[derive(Default)]
pub struct Preparer {
    /// The links that have broken under first footers since some were last stored.
    failures: u32,
    retry_at: Moment,
    proposed: Vec<Address>,
    proposing: Every,
}

impl Preparer {
    /// Notes that a broken link has cost segments.
    pub fn failed(&mut self) {
        self.failures += 1;
    }

    /// Goes on with the segments that are not footed, each given by its start.
    pub fn poll<'a>(
        &mut self,
        ctx: &mut Context,
        new: impl Iterator<Item = (Address, &'a Extents, &'a mut FirstFooters)>,
        is_urgent: bool,
    ) {
        let mut stored = Vec::new();
        for (start, replicas, footers) in new {
            if footers.are_stored() {
                stored.push(start);
            } else if footers.0.is_empty()
                && ctx.now >= self.retry_at
                && replicas.iter().all(|replica| ctx.pool.is_ready(replica.server))
            {
                footers.send(ctx, start, replicas);
                self.retry_at = ctx.now + retry_pause(self.failures);
            }
        }
        if stored.iter().any(|start| !self.proposed.contains(start)) {
            *self = Self::default();
        }
        if !stored.is_empty() && self.proposing.proposal_due(ctx.now) {
            let segments = stored.iter().map(|start| (start.segment, start.born)).collect();
            ctx.proposals.push(Proposal::Footed { segments, is_urgent });
            self.proposed = stored;
        }
    }
}
