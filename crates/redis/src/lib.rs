//! The Redis front end: one thread that speaks RESP2 and RESP3 on TCP, TLS and a Unix socket, and
//! turns commands into jobs for a [`Store`](hotshard_client::Store).
//!
//! A command's way through a connection: `resp::parse` cuts it from the input, `commands` checks it
//! and splits it into jobs, `schedule` runs the jobs as early as their keys allow, and `replies`
//! writes the results in the order of the commands. `budget` bounds the bytes that all
//! connections hold on that way.
//!
//! ```no_run
//! # fn example(store: hotshard_client::Store) -> Result<(), Box<dyn std::error::Error>> {
//! let config = hotshard_redis::Config::new("127.0.0.1:6379".parse()?);
//! let server = hotshard_redis::serve(store, config)?;
//! // ... until the process is told to stop ...
//! server.shutdown();
//! # Ok(()) }
//! ```

mod acl;
mod backend;
mod backlog;
mod budget;
mod census;
mod commands;
mod config;
mod connection;
mod delivery;
mod driving;
mod event_loop;
mod input;
mod limits;
mod listener;
mod lookahead;
mod replies;
mod resp;
mod schedule;
mod server;
mod slice;
mod slow_log;
mod standbys;
mod stats;
mod stream;
mod surplus;
mod tls;
mod waiting;

pub use acl::Users;
#[doc(hidden)]
pub use commands::{SLOTS, slot_of};
pub use config::{Config, Password, ServeError};
pub use server::{Server, serve};
pub use stats::Stats;
pub use tls::Tls;

#[cfg(test)]
mod tests;
