//! What a client may use, beyond the store's own limits on keys and values.

use std::time::Duration;

use hotshard_client::MAX_KEYS;

/// The most words in a command: an `MSET` of the most keys.
pub const MAX_WORDS: usize = 2 * MAX_KEYS + 1;
/// The most bytes in a command.
pub const MAX_COMMAND: usize = 128 << 20;
/// The most bytes in a reply.
pub const MAX_REPLY: usize = 128 << 20;
/// The longest inline command.
pub const MAX_INLINE: usize = 64 << 10;

/// The most words in a command before authentication.
pub const STRANGER_WORDS: usize = 10;
/// The longest word, and the most unread replies, before authentication.
pub const STRANGER_BYTES: usize = 16 << 10;

/// The unread replies at which a connection's commands wait. It is this large because many clients
/// send a whole pipeline before they read anything.
pub const MAX_UNREAD: usize = 128 << 20;
/// The lookups and unsent replies of all connections together, apart from one long reply and from
/// what each may always hold.
pub const MAX_HELD: usize = 2 * MAX_UNREAD;
/// The part of that for results behind unfinished writes.
pub const MAX_BEHIND_WRITES: usize = MAX_HELD / 2;
/// What a connection may hold whatever the others do. It is room for an auction's values.
pub const LEAST_SHARE: usize = 16 << 10;
/// The unfinished writes of all connections together, apart from one command of each.
pub const MAX_WRITING: usize = 128 << 20;
/// The bytes that are read to find the end of a client's backlog of writes, and those of all clients together.
pub const MAX_AHEAD: usize = 16 << 20;
pub const MAX_ALL_AHEAD: usize = 4 * MAX_AHEAD;
/// All that and the unread commands together. Beyond it long writes are refused, and if that is not
/// enough, the connections with the most are closed.
pub const MAX_BUFFERED: usize = 512 << 20;

/// A client that leaves a full buffer of replies untouched for this long may be stuck in sending
/// the rest of its pipeline. That is then read ahead, as far as `MAX_BUFFERED` allows.
pub const STUCK: Duration = Duration::from_millis(200);
/// A client that leaves its replies untouched for this long may be closed, if others need the room.
pub const HOARDING: Duration = Duration::from_secs(1);
/// How often time limits are checked, refused writes are sent again and the stats are published.
pub const SWEEP: Duration = Duration::from_millis(100);
/// A client that is cut off is told why if no more than this is left of the reply that it is getting.
pub const MAX_PARTING: usize = 2 << 20;
/// How long a client may take to authenticate, or leave its replies untouched while the node stops.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// How long a closing connection waits for a client that has all its replies to close too.
pub const LINGER: Duration = Duration::from_millis(500);
/// The most clients beyond the limit that are being told so at one time.
pub const MAX_SURPLUS: usize = 256;
