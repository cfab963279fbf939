//! Bounds the large replies to writes that are on their way to each origin.
//!
//! A short write can return a whole value. If it changes nothing, the log's window does not slow it.

use std::collections::VecDeque;

use hotshard_channel::peers::Peers;
use hotshard_channel::session::Peer;
use hotshard_format::ids::Incarnation;
use hotshard_format::write::{Error, Outcome};
use rustc_hash::FxHashMap;

/// Shorter replies are bounded by the number of writes that an origin has under way.
pub const LARGE_REPLY: usize = 1 << 10;
/// Past this many bytes, an origin's writes that may return more are sent back to wait there.
const MOST_BYTES: usize = 8 << 20;

/// The length of the value in a result if that is large, or else zero.
#[inline]
pub fn large_bytes(result: &Result<Outcome, Error>) -> usize {
    let old = result.as_ref().ok().and_then(|outcome| outcome.old.as_ref());
    old.map(Vec::len).filter(|&bytes| bytes >= LARGE_REPLY).unwrap_or(0)
}

#[derive(Default)]
struct Unconfirmed {
    /// The number of each reply's frame, and its bytes.
    replies: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Unconfirmed {
    fn confirm(&mut self, frame: u64) {
        while let Some((_, bytes)) = self.replies.pop_front_if(|first| first.0 <= frame) {
            self.bytes -= bytes;
        }
    }
}

#[derive(Default)]
pub struct LargeReplies(FxHashMap<Incarnation, Unconfirmed>);

impl LargeReplies {
    /// Takes note of the reply that has just been sent.
    pub fn sent(&mut self, peers: &mut Peers, to: Peer, bytes: usize) {
        let Some(session) = peers.session(to) else { return };
        let (frame, confirmed) = (session.last_number(), session.confirmed);
        if !self.0.contains_key(&to.incarnation) {
            self.0.retain(|&origin, _| peers.named(origin).is_some());
        }
        let unconfirmed = self.0.entry(to.incarnation).or_default();
        unconfirmed.confirm(confirmed);
        unconfirmed.replies.push_back((frame, bytes));
        unconfirmed.bytes += bytes;
    }

    /// Whether the origin may have another, given the bytes of replies that are yet to be sent.
    pub fn has_room(&mut self, peers: &mut Peers, to: Peer, unsent: usize) -> bool {
        let Some((sent, session)) = self.0.get_mut(&to.incarnation).zip(peers.session(to)) else {
            return unsent < MOST_BYTES;
        };
        sent.confirm(session.confirmed);
        sent.bytes + unsent < MOST_BYTES
    }
}
