//! A node's whole protocol as one state machine with no sockets, threads or clock.
//!
//! The *origin* takes callers' jobs and sends each part to its shard. The *steward* orders the
//! writes of this node's shards and answers their lookups. The *recoverer* finishes what an evicted
//! node left. A driver feeds [`Node`] frames and time, and carries out what it asks through [`Io`].

mod advance;
mod channel;
mod config;
mod context;
mod coordinators;
mod copier;
mod cutoff;
mod damage;
mod departure;
mod floor;
mod follower;
mod hot_keys;
mod job;
mod large_replies;
mod log_reader;
mod mend;
mod mirror;
mod node;
mod origin;
mod owned_record;
mod pace;
mod proof;
mod purpose;
mod recovery;
mod steward;
mod sweep;
mod trouble;
mod turn;
mod wall;

pub use channel::io::{Io, LinkId};
pub use channel::scheduler::start_by;
pub use config::{Config, Phase, Status, Tuning};
pub use follower::{Delivery, Follower, Keeper};
pub use hotshard_reader::{Account, Answer, Credit, Lookups, Route, Version};
pub use job::{Deadline, Done, Entry, Job, Page, Ticket};
pub use mirror::Mirror;
pub use node::Node;
pub use trouble::Trouble;
