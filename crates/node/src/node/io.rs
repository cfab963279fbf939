//! What a node asks of the layer that drives it.

use hotshard_channel::io::Sockets;

use crate::{Done, Note, Ticket};

/// The node's outputs. No method may block or call back into the node.
pub trait Io: Sockets {
    /// Ends a job. Every job ends exactly once.
    fn complete(&mut self, ticket: Ticket, done: Done);

    /// Passes notes between a member and its [detached reader](crate::Node::detachable_reader). They come to
    /// `Node::noted` in order, before any frame that is read after this call. With `is_urgent`, a poll is to follow soon.
    fn post(&mut self, _: Vec<Note>, _is_urgent: bool) {}
}
