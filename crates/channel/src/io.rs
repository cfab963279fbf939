//! What a node asks of the sockets.

use hotshard_wire::Identity;

/// One connection, from dialling or accepting to closing. Never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// No method may block or call back into the node.
pub trait Sockets {
    /// Connects and shakes hands as `local`. The driver then calls `Node::connected`, or
    /// `Node::closed` if that fails. The node gives up on a slow attempt by itself.
    fn dial(&mut self, link: LinkId, address: &str, local: Identity);

    /// Closes a link or ends an attempt. The node ignores anything more about it.
    fn close(&mut self, link: LinkId);

    /// Sends one or more whole frames, length prefixes included, after those sent before. The
    /// driver keeps what the socket does not take; the node bounds how much that can be.
    fn send(&mut self, link: LinkId, frames: &[u8]);

    /// How many of the bytes that were sent on a link the other host has yet to acknowledge, if the driver can tell.
    fn undelivered(&self, _: LinkId) -> Option<usize> {
        None
    }
}
