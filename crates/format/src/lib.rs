//! The formats that nodes share: slots and records in the pool, batches in the log, and messages
//! between peers, with the ids and times that they are made of.

pub mod batch;
pub mod checksum;
pub mod cursor;
pub mod edits;
pub mod encoding;
pub mod feed;
pub mod fields;
pub mod footer;
pub mod glob;
pub mod ids;
pub mod lateness;
pub mod lease;
pub mod location;
pub mod members;
pub mod packed;
pub mod patch;
pub mod peer;
pub mod record;
pub mod rules;
pub mod seen;
pub mod slot;
pub mod table;
pub mod time;
pub mod write;

pub use slot::Fingerprint;

/// The longest key.
pub const MAX_KEY: usize = 4 << 10;
/// The longest value.
pub const MAX_VALUE: usize = 1 << 20;
/// The most keys in one request.
pub const MAX_KEYS: usize = 10_000;
/// The longest id of a write that is safe to repeat.
pub const MAX_ID: usize = 64;
/// The most steps in an atomic list.
pub const MAX_STEPS: usize = 10_000;
/// The most that the steps of an atomic list carry, and the most that they return.
pub const MAX_LIST_BYTES: usize = MAX_VALUE + MAX_VALUE / 4;
/// No float that is read or printed is this long.
pub const LONGEST_FLOAT: usize = 5 << 10;
/// The size of a bucket, in every pool format.
pub const BUCKET_BYTES: u64 = 256;
/// The most segments that a slot can address.
pub const MAX_SEGMENTS: u32 = 1 << 22;
/// The largest segment that a slot can address.
pub const MAX_SEGMENT_BYTES: u32 = 16 << 20;
/// The smallest segment that holds a write of the longest key and value with its reply.
pub const MIN_SEGMENT_BYTES: u32 = 4 << 20;
