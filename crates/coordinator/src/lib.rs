//! One coordinator process: Raft with a real disk and real sockets around
//! [`hotshard_control::Control`], which makes every decision. Also the [`admin::Client`].
//!
//! Three threads keep each other's delays apart. The first does Raft and talks to the
//! other coordinators and to operators. The desk runs `Control` and talks to nodes. The third
//! writes the log, and is the only one that waits for the disk.

pub mod admin;
mod blind;
mod checksums;
mod config;
mod connection;
mod desk;
mod drain;
mod era;
mod error;
mod fitness;
mod leadership;
mod lineup;
mod listener;
mod monitor;
mod peer;
mod place;
mod raft;
mod restart;
mod run;
mod seat;
mod shared;
mod stamps;
mod store;
mod takeover;
mod turns;

pub use config::Config;
pub use era::Doubt;
pub use error::Error;
pub use hotshard_control::{Config as ClusterConfig, Policy, Status};
pub use monitor::{Counters, Health, Monitor, Phase};
pub use run::run;
pub use stamps::Stamp;
