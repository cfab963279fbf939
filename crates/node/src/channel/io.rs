//! What a node asks of the layer that drives it.

use hotshard_wire::Identity;

use crate::{Done, Note, Ticket};

/// One connection, from dialling or accepting to closing. Never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// The node's outputs. No method may block or call back into the node.
pub trait Io {
    /// Connects and shakes hands as `local`. The driver then calls `Node::connected`, or
    /// `Node::closed` if that fails. The node gives up on a slow attempt by itself.
    fn dial(&mut self, link: LinkId, address: &str, local: Identity);

    /// Closes a link or ends an attempt. The node ignores anything more about it.
    fn close(&mut self, link: LinkId);

    /// Sends one or more whole frames, length prefixes included, after those sent before. The
    /// driver keeps what the socket does not take; the node bounds how much that can be.
    fn send(&mut self, link: LinkId, frames: &[u8]);

    /// Ends a job. Every job ends exactly once.
    fn complete(&mut self, ticket: Ticket, done: Done);

    /// Passes notes between a member and its [detached reader](crate::Node::detachable_reader). They come to
    /// `Node::noted` in order, before any frame that is read after this call. With `is_urgent`, a poll is to follow soon.
    fn post(&mut self, _: Vec<Note>, _is_urgent: bool) {}

    /// How many of the bytes that were sent on a link the other host has yet to acknowledge, if the driver can tell.
    fn undelivered(&self, _: LinkId) -> Option<usize> {
        None
    }
}
