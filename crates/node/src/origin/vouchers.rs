//! A copy counts only once its owner has vouched for it. One request to each owner serves all such
//! lookups of a round.
//!
//! The request leaves after those lookups began, and the owner answers only with a
//! [proof](crate::proof). Its reply follows the invalidations of all writes that it has published. No clock
//! has a part in that.

use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::peer::Message;
use rustc_hash::FxHashMap;

use super::Origin;
use crate::context::Context;

#[derive(Default)]
pub struct Vouchers {
    /// By the number of the request.
    awaited: FxHashMap<u64, (Incarnation, Vec<RequestId>)>,
    /// For each steward, the newest request and the frame that it is in.
    newest: FxHashMap<Incarnation, (u64, u64)>,
    count: u64,
}

impl Vouchers {
    /// Returns false if the steward is out of reach.
    #[inline]
    pub fn ask(&mut self, ctx: &mut Context, steward: Incarnation, request: RequestId) -> bool {
        let Some(session) = ctx.peers.responsive(steward, ctx.now) else { return false };
        let (number, frame) = self.newest.entry(steward).or_default();
        if *frame != session.open_number() {
            self.count += 1;
            session.ask(&Message::Vouch(self.count));
            (*number, *frame) = (self.count, session.last_number());
        }
        self.awaited.entry(*number).or_insert((steward, Vec::new())).1.push(request);
        true
    }

    /// Forgets the requests in a session that has ended.
    pub fn forget(&mut self, steward: Incarnation) {
        self.newest.remove(&steward);
        self.awaited.retain(|_, (asked, _)| *asked != steward);
    }
}

impl Origin {
    /// Takes in a steward's reply. What it does not bear out is asked of it in the ordinary way.
    pub fn vouched(&mut self, ctx: &mut Context, number: u64, vouches: bool) {
        let Some((steward, requests)) = self.vouchers.awaited.remove(&number) else { return };
        for request in requests {
            match vouches {
                true => self.read_copy(ctx, request, steward),
                false => self.retry(ctx, request),
            }
        }
    }

    #[inline]
    fn read_copy(&mut self, ctx: &mut Context, request: RequestId, owner: Incarnation) {
        let Some((lookups, part)) = self.open(request) else { return };
        let of = lookups.fingerprint(part, &ctx.map.settings);
        let Some(copy) = ctx.sharer.read(of, lookups.key(part), owner) else {
            return self.leave_to_steward(ctx, request);
        };
        if !self.admits_value(ctx, request, copy.get().value.len()) {
            return self.retry(ctx, request);
        }
        ctx.counters.lookups_local += 1;
        self.open(request).into_iter().for_each(|(lookups, part)| lookups.note_copied(part));
        self.read(ctx, request, copy.get());
    }
}
