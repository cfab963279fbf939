//! What the reader needs of the process that it runs in.

use std::time::Duration;

use hotshard_format::checksum::Checksums;
use hotshard_format::ids::{Incarnation, Seat, ServerId};
use hotshard_format::lease::Lease;
use hotshard_format::peer::Message;
use hotshard_format::time::{Moment, NotAhead};
use hotshard_map::Map;
use hotshard_wire::verb::Encoded;

use crate::ParcelId;

/// How well a memory server answers, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Prompt,
    /// It answers, but the other replica is the better one to ask.
    Slow,
    /// It seems to have stopped. In an overload they all do at times, so only a part of what waits for it goes elsewhere.
    Stuck,
    /// It has no link, or has been silent for long.
    Gone,
}

/// A member's map, leases and links. No method may block or call back into the reader.
pub trait Host {
    fn now(&self) -> Moment;

    /// Every reply that had come by this time has been given to the reader.
    fn looked(&self) -> Moment {
        self.now()
    }

    /// For how long in all the member's clock has been found to have stood still.
    fn time_missed(&self) -> Duration;

    /// The newest map that the member has.
    fn map(&self) -> &Map;

    /// The member's seat, while that map has it and its lease holds.
    fn seat(&self) -> Option<Seat>;

    fn checksums(&self) -> &Checksums;

    /// The steward's lease on its tables, if that holds by the member's clock.
    fn lease(&self, steward: Incarnation) -> Option<Lease>;

    /// Whether a lease holds by the clock that came with this server's last parcel too.
    fn upholds(&self, lease: Lease, server: ServerId) -> bool;

    /// A key that has expired by this time is for its steward to judge, unless the map's final time has reached it too.
    fn doubted_from(&self) -> NotAhead;

    fn reach(&self, server: ServerId) -> Reach;

    /// Whether the member's budget for extra traffic has anything left.
    fn may_hedge(&self) -> bool;

    /// Takes from that budget for reads that are made again, with results of these bytes.
    fn charge_repeat(&self, reads: usize, bytes: usize);

    /// The bytes of results that may be on their way.
    fn window(&self) -> usize;

    /// The bytes of results that may gather for this server before it is asked for no more large records.
    fn room(&self, server: ServerId) -> usize;

    /// Sends these verbs after a read of the server's clock, or returns false. A parcel that was sent comes
    /// back exactly once, through [`Reader::received`](crate::Reader::received).
    #[must_use]
    fn send(&mut self, server: ServerId, reads: &Encoded, parcel: ParcelId) -> bool;

    /// The steward's seat, if it can be asked.
    fn seat_of(&self, steward: Incarnation) -> Option<Seat>;

    /// Sends an owner a question that names a parcel, or returns false.
    /// Its reply comes back in the same way, after all its earlier invalidations, unless it [goes](crate::Reader::owner_gone).
    #[must_use]
    fn ask(&mut self, owner: Incarnation, question: &Message<'_>) -> bool;
}
