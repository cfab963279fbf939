//! The layout of the start of a memory server's region, which is all zeros when the server starts.
//!
//! The server itself knows the header, its clock, its load, and the words by which it talks to its coordinators.

/// The read-only header: one little-endian `u64` for each connection that the server can hold,
/// with the incarnation of the node that has it open, or zero.
///
/// A node is listed before any verb of its connection runs, and until none can run any more.
/// When a node's handshake completes, the server closes that incarnation's older connection.
pub const HEADER_BYTES: u64 = MAX_CONNECTIONS as u64 * 8;

/// The most connections that a memory server holds.
pub const MAX_CONNECTIONS: usize = 1024;

/// A word that a cluster swaps from zero to its id, so that two clusters never share a region.
pub const CLAIM: u64 = HEADER_BYTES;

/// The number of fence words, and so the most nodes in a cluster.
pub const FENCE_WORDS: u16 = 512;

/// The word that holds the highest fenced incarnation of the nodes that sat in `seat`.
pub const fn fence(seat: u16) -> u64 {
    CLAIM + 8 + seat as u64 * 8
}

/// A word that the server sets to one when it has been told to stop.
pub const LEAVING: u64 = fence(FENCE_WORDS);

/// A word that the cluster sets to its id when it will never need this region again.
pub const RELEASED: u64 = LEAVING + 8;

/// Why the cluster cannot let a leaving server go, as text that is padded with zeros.
pub const REFUSAL: u64 = RELEASED + 8;
pub const REFUSAL_BYTES: usize = 256;

/// Five words in which the coordinators say how far they have come. The first is their era.
pub const ERA: u64 = REFUSAL + REFUSAL_BYTES as u64;

/// The server's boot clock in nanoseconds, read after the frame in hand came. A server that leaves it zero is refused.
pub const CLOCK: u64 = ERA + 40;

/// A word that the server raises to ask whether the pool could lose a server.
pub const QUESTION: u64 = CLOCK + 8;

/// The cluster's answer, written in one verb: the word of the question, and then why the pool could
/// not, as text that is padded with zeros.
pub const ANSWER: u64 = QUESTION + 8;
pub const ANSWER_BYTES: usize = 8 + REFUSAL_BYTES;

/// The name of the server's rack, padded with zeros. The server writes it before it serves.
pub const RACK: u64 = ANSWER + ANSWER_BYTES as u64;
pub const RACK_BYTES: usize = 64;

/// How short of time the server has lately been, in parts of [`FULL_LOAD`]. Up to 0.5.0 it stays zero.
pub const LOAD: u64 = RACK + RACK_BYTES as u64;
pub const FULL_LOAD: u64 = 1000;

/// The server's [release](crate::Release), which it writes before it serves.
pub const RELEASE: u64 = bypass(0) - 8;

/// The oldest version of the map that may be read by. Nodes raise it, by compare-and-swap.
pub const FLOOR: u64 = CLOCK + 8 + 512;

/// The word that a reader changes when it believes a slot beyond the watermark of the steward with this incarnation.
/// Stewards share these words, which costs only time.
pub const fn bypass(steward: u64) -> u64 {
    FLOOR - 8 * (16 - steward % 16)
}

/// The size of a watermark, and the number of seats that have room for one.
pub const WATERMARK_BYTES: usize = 12;
pub const WATERMARK_SEATS: u16 = ((FIRST_EXTENT - watermark(0)) / WATERMARK_BYTES as u64) as u16;

/// Where the node in `seat` says how far its changes are published.
pub const fn watermark(seat: u16) -> u64 {
    FLOOR + 8 + seat as u64 * WATERMARK_BYTES as u64
}

/// Where the space for tables and segments begins.
pub const FIRST_EXTENT: u64 = 16 << 10;

const _: () = assert!(LOAD + 8 <= RELEASE && FLOOR + 8 <= FIRST_EXTENT);
