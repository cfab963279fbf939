//! A node's readings of the wall clock, by which keys expire.

use hotshard_format::lease::WallBound;
use hotshard_format::time::{NotAhead, NotBehind, UnixMillis};

#[derive(Default)]
pub struct Walls {
    /// The time by which expiry is judged.
    pub judging: NotAhead,
    /// The time from which expiry is set.
    pub setting: NotBehind,
    /// What this host's wall clock shows, right or wrong.
    pub own: UnixMillis,
    pub bound: WallBound,
}
