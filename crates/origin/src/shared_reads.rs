//! Lookups of one fingerprint share a request while its frame has not left, so all of them began
//! before it was sent.

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

const RECENT: usize = 256;

/// The frame that a request is in: the steward, and the frame's number in the session with it.
pub type Frame = (Incarnation, u64);

pub type Followers = SmallVec<[RequestId; 2]>;

pub struct SharedReads {
    /// The latest request for each group of tags.
    recent: Box<[(Fingerprint, Frame, RequestId); RECENT]>,
    followers: FxHashMap<RequestId, (Incarnation, Followers)>,
}

impl Default for SharedReads {
    fn default() -> Self {
        Self { recent: Box::new([Default::default(); RECENT]), followers: FxHashMap::default() }
    }
}

impl SharedReads {
    /// Makes `request` follow one in the open `frame` if there is one, or else lets others follow it.
    #[inline]
    pub fn joins(&mut self, of: Fingerprint, frame: Frame, request: RequestId) -> bool {
        let recent = &mut self.recent[of.tag() as usize % RECENT];
        let joins = (recent.0, recent.1) == (of, frame);
        if joins {
            self.followers.entry(recent.2).or_insert((frame.0, Followers::new())).1.push(request);
        } else {
            *recent = (of, frame, request);
        }
        joins
    }

    #[inline]
    pub fn has_followers(&self, leader: RequestId) -> bool {
        self.followers.contains_key(&leader)
    }

    /// Takes the requests that the reply to `leader` also answers.
    #[inline]
    pub fn followers(&mut self, leader: RequestId) -> Followers {
        self.followers.remove(&leader).map(|(_, followers)| followers).unwrap_or_default()
    }

    /// Forgets the requests in a session that has ended.
    pub fn forget(&mut self, steward: Incarnation) {
        self.recent.fill(Default::default());
        self.followers.retain(|_, (asked, _)| *asked != steward);
    }
}
