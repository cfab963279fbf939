//! A node's whole protocol as one state machine with no sockets, threads or clock.
//!
//! The *origin* takes callers' jobs and sends each part to its shard. The *steward* orders the
//! writes of this node's shards and answers their lookups. The *recoverer* finishes what an evicted
//! node left. A driver feeds [`Node`] frames and time, and carries out what it asks through [`Io`].
//!
//! Imports point one way: from `node` to the parts, from those to `context`, and from that to `channel`.

mod background;
mod channel;
mod clocks;
mod config;
mod context;
mod copier;
mod fencing;
mod follower;
mod job;
mod log_reader;
mod node;
mod origin;
mod pace;
mod recovery;
mod steward;

pub use channel::io::{Io, LinkId};
pub use channel::scheduler::start_by;
pub use config::{Config, Phase, Status, Tuning};
pub use follower::{Beginning, Delivery, Follower, Hole, Keeper};
pub use hotshard_reader::{Account, Answer, Credit, Draft, Kept, Lookups, Route, Version};
pub use job::{Deadline, Done, Entry, Job, Page, Ticket};
pub use node::Node;
pub use node::departure::LAST_HAND_OVER;
pub use node::detached::Note;
pub use node::mirror::Mirror;
pub use node::trouble::Trouble;
pub use node::waits::{Awaited, Wait};
