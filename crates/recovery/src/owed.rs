//! Writing to a replica what the map has kept for it while its server was out of reach.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Reply;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{MapVersion, SegmentId, ServerId};
use hotshard_format::time::Moment;
use hotshard_map::{Bytes, Proposal, SegmentState};
use hotshard_wire::verb::Verb;

/// How often long writes and proposals are tried again.
pub const REPEAT: Duration = Duration::from_millis(200);
/// Any member may reach the server, so all try, but each this much later than the one before.
const TURN: Duration = Duration::from_millis(20);

/// Bytes of one segment, by offset.
pub type Parts = BTreeMap<u32, Bytes>;

/// Parts on their way to one replica.
pub struct Writing {
    server: ServerId,
    /// Nothing if one could not be sent.
    replies: Option<Vec<Reply>>,
}

impl Writing {
    pub fn begin(ctx: &mut Context, server: ServerId, start: Address, parts: &Parts) -> Self {
        let send = |(&offset, bytes): (&u32, &Bytes)| {
            let (offset, reply) =
                (ctx.replica_offset(server, start.plus(offset))?, Reply::default());
            // A write has no result, so the read tells its answer from a broken link.
            let verbs = [Verb::Write { offset, bytes }, ctx.pool.fence_read()];
            ctx.pool.send(server, &verbs, Purpose::Log(reply.clone())).then_some(reply)
        };
        Self { server, replies: parts.iter().map(send).collect() }
    }

    /// Whether the replica has them all, or nothing while that is worth waiting for.
    pub fn outcome(&self, ctx: &Context) -> Option<bool> {
        let Some(replies) = &self.replies else { return Some(false) };
        let answers = replies.iter().map(|reply| reply.get().map(|bytes| !bytes.is_empty()));
        let answers: Option<Vec<bool>> = answers.collect();
        let is_silent = || ctx.pool.silent(ctx.now).contains(&self.server).then_some(false);
        answers.map(|all| all.into_iter().all(|stored| stored)).or_else(is_silent)
    }
}

struct Debt {
    born: MapVersion,
    /// When to begin, or to begin again if that fails.
    due: Moment,
    writing: Option<Writing>,
    repeat: Every,
}

#[derive(Default)]
pub struct Payer(BTreeMap<(SegmentId, ServerId), Debt>);

impl Payer {
    pub fn poll(&mut self, ctx: &mut Context) {
        // While a segment is open, its recoverer may add to what it is owed.
        let payable = ctx.map.owed.keys().filter_map(|&(id, server)| {
            let row =
                ctx.map.segment(id).filter(|row| !matches!(row.state, SegmentState::Open(_)))?;
            ctx.pool.is_ready(server).then_some(((id, server), row.born))
        });
        let payable = BTreeMap::from_iter(payable);
        self.0.retain(|replica, debt| payable.get(replica) == Some(&debt.born));
        for (replica @ (segment, server), born) in payable {
            let due = ctx.now + TURN * ctx.map.members.range(..ctx.me).count() as u32;
            let new = Debt { born, due, writing: None, repeat: Every::default() };
            let debt = self.0.entry(replica).or_insert(new);
            match debt.writing.as_ref().map_or(Some(false), |writing| writing.outcome(ctx)) {
                Some(false) if ctx.now >= debt.due => {
                    let (start, parts) =
                        (Address { segment, born, offset: 0 }, ctx.map.owed[&replica].clone());
                    debt.writing = Some(Writing::begin(ctx, server, start, &parts));
                    debt.due = ctx.now + REPEAT;
                }
                Some(true) if debt.repeat.proposal_due(ctx.now) => {
                    ctx.proposals.push(Proposal::Paid { replica, born });
                }
                _ => {}
            }
        }
    }
}
