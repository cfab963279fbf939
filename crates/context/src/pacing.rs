//! What the parts of a node know of its polls and rounds, and what they ask of the next one.

use std::time::Duration;

use hotshard_format::time::Moment;

#[derive(Default)]
pub struct Pacing {
    /// When the driver last looked at its sockets. What has come since is not known yet.
    pub looked: Moment,
    /// By how much polls have lately come after they were due, because turns or waits for a core were long.
    pub lag: Duration,
    /// When the pool round before this one began, or 5 ms ago if that is later. Background work catches
    /// up from there, so it keeps its pace however far apart they are.
    pub last_pool_round: Moment,
    /// For how long the steward lets writes gather between two cycles.
    pub gathering: Duration,
    /// Swaps or a watermark are to leave for the pool without waiting for its next round.
    pub pool_is_due: bool,
    /// When callers' jobs were last left waiting, because the steward was behind or the pool congested.
    pub callers_held: Moment,
    /// The steward has had nothing left over at some time since the last round.
    pub has_caught_up: bool,
    /// The earliest time that any part asked for in this poll.
    pub wake: Moment,
}

impl Pacing {
    pub(crate) fn new() -> Self {
        Self { looked: Moment::NEVER, wake: Moment::NEVER, ..Self::default() }
    }
}
