//! Who waits for the steward.

use std::borrow::Cow;

use hotshard_channel::pool::Unreadable;
use hotshard_channel::session::Peer;
use hotshard_format::ids::RequestId;
use hotshard_format::peer::{Cursor, Message};
use hotshard_format::write::{Error, Outcome};

use crate::Context;
use crate::large_replies::large_bytes;

/// Whom to reply to.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    pub peer: Peer,
    pub request: RequestId,
}

impl Asker {
    /// It leaves with this turn, together with the rest of its cycle's.
    pub fn reply(self, ctx: &mut Context, result: Result<Outcome, Error>) {
        let bytes = large_bytes(&result);
        let message = match result {
            Ok(outcome) => Message::Written(self.request, Cow::Owned(outcome)),
            Err(error) => Message::Failed(self.request, error),
        };
        ctx.peers.send(self.peer, &message);
        if bytes > 0 {
            ctx.large_replies.sent(&mut ctx.peers, self.peer, bytes);
        }
    }

    /// Whether it may be given a large reply, besides those of so many bytes that are being made.
    pub fn has_room_for_reply(self, ctx: &mut Context, made: usize) -> bool {
        ctx.large_replies.has_room(&mut ctx.peers, self.peer, made)
    }

    /// Has a write wait for room at its origin, where it holds up no delete or repeat of its key.
    pub fn hand_back(self, ctx: &mut Context) {
        ctx.peers.send_patiently(self.peer, &Message::NoRoom(self.request));
    }

    pub fn turn_away(self, ctx: &mut Context, why: Unreadable) {
        match why {
            Unreadable::ForNow => ctx.peers.send(self.peer, &Message::Refused(self.request)),
            Unreadable::Lost => self.reply(ctx, Err(Error::DataLoss)),
        }
    }
}

/// Who waits for buckets from the primary table.
#[derive(Clone, Copy, Debug)]
pub enum Waiter {
    Lookup(Asker),
    Scan(Asker, Cursor, u32),
    KeyQueue,
    /// A key queue that needs only the tag's home, if its key is there.
    BlindWrite,
    Load,
    Cleaner,
    Relister,
    Reaper,
    Renewal,
}
