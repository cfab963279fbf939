//! A node's whole protocol as one state machine with no sockets, threads or clock.
//!
//! The *origin* takes callers' jobs and sends each part to its shard. The *steward* orders the
//! writes of this node's shards and answers their lookups. The *recoverer* finishes what an evicted
//! node left. A driver feeds [`Node`] frames and time, and carries out what it asks through [`Io`].
//!
//! Each part is a crate. They rest on `hotshard-context`, and that on `hotshard-channel`.

mod follower;
mod node;

pub use follower::{Beginning, Delivery, Follower, Hole, Keeper};
pub use hotshard_channel::io::{LinkId, Sockets};
pub use hotshard_channel::scheduler::start_by;
pub use hotshard_context::{Awaited, Config, Deadline, Done, Entry, Job, Page, Ticket, Tuning};
pub use hotshard_reader::{Account, Answer, Credit, Draft, Kept, Lookups, Route, Version};
pub use node::Node;
pub use node::departure::LAST_HAND_OVER;
pub use node::detached::Note;
pub use node::io::Io;
pub use node::mirror::Mirror;
pub use node::status::{Phase, Status};
pub use node::trouble::Trouble;
pub use node::waits::Wait;
