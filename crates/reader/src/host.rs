//! What the reader needs of the process that it runs in.

use hotshard_format::checksum::Checksums;
use hotshard_format::ids::{Incarnation, Seat, ServerId};
use hotshard_format::time::{Moment, NotAhead};
use hotshard_map::Map;
use hotshard_wire::verb::Verb;

use crate::ParcelId;

/// How well a memory server answers, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Prompt,
    /// It answers, but the other replica is the better one to ask.
    Slow,
    /// It has no link, or has stopped. What waits for it should go elsewhere.
    Stuck,
}

/// A member's map, leases and links. No method may block or call back into the reader.
pub trait Host {
    fn now(&self) -> Moment;

    /// The newest map that the member has.
    fn map(&self) -> &Map;

    /// The member's seat, while that map has it and its lease holds.
    fn seat(&self) -> Option<Seat>;

    fn checksums(&self) -> &Checksums;

    /// Whether the steward's lease on its tables holds, by the member's clock and by the one that came
    /// with this server's last parcel.
    fn is_leased(&self, steward: Incarnation, server: ServerId) -> bool;

    /// A key that has expired by this time is for its steward to judge.
    fn doubted_from(&self) -> NotAhead;

    fn reach(&self, server: ServerId) -> Reach;

    /// Sends these reads after one of the server's clock, or returns false. A parcel that was sent comes
    /// back exactly once, through [`Reader::received`](crate::Reader::received).
    #[must_use]
    fn send(&mut self, server: ServerId, reads: &[Verb<'_>], parcel: ParcelId) -> bool;
}
