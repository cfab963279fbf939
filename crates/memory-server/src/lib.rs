//! A memory server: one region of bytes that clients read, write and compare-and-swap over TCP, on
//! one thread. It knows nothing of keys, shards or leases.
//!
//! [`Region`] runs the verbs and has no sockets. [`Server`] puts it on the network.

mod client;
mod config;
mod counters;
mod leaving;
mod network;
mod readiness;
mod region;
mod room;
mod server;

pub use config::{Config, Error};
pub use counters::Counters;
pub use readiness::{Question, Readiness};
pub use region::{Attached, Place, Refusal, Region, Tally};
pub use room::{Limits, Room};
pub use server::{Running, Server};

/// Serves until the process ends.
pub fn run(config: Config) -> Result<(), Error> {
    Server::bind(config)?.run()
}
