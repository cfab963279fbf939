//! What links lead to: a node, or one of its fetchers.

use hotshard_format::time::Now;
use hotshard_node::{Fetcher, LinkId, Node};
use hotshard_wire::Identity;

/// The methods of [`Node`] that have these names, and the node itself for all that concerns peers.
pub(crate) trait Endpoint {
    fn connected(&mut self, link: LinkId, remote: Identity, now: Now);
    fn received(&mut self, link: LinkId, body: &[u8], now: Now);
    fn closed(&mut self, link: LinkId, now: Now);
    fn node(&mut self) -> Option<&mut Node>;
}

macro_rules! endpoint {
    ($machine:ty, $node:expr) => {
        impl Endpoint for $machine {
            fn connected(&mut self, link: LinkId, remote: Identity, now: Now) {
                self.connected(link, remote, now);
            }

            #[inline]
            fn received(&mut self, link: LinkId, body: &[u8], now: Now) {
                self.received(link, body, now);
            }

            fn closed(&mut self, link: LinkId, now: Now) {
                self.closed(link, now);
            }

            fn node(&mut self) -> Option<&mut Node> {
                $node(self)
            }
        }
    };
}

endpoint!(Node, Some);
endpoint!(Fetcher, |_| None);
