//! How a node's messages and verbs travel, and when. The rest of the node sees no link or frame, and
//! nothing here knows of an origin, a steward or a recovery.
//!
//! # The contract
//!
//! To a member ([`peers`]):
//!
//! - Messages arrive in order and exactly once, whatever links break, until one of
//!   the two is evicted.
//! - A confirmation means that the member has acted on every message up to it.
//!
//! To a memory server ([`pool`]):
//!
//! - Verbs run in order and at most once. Fetched buckets are current because the write-backs before
//!   them took the same way, and each swap expects what the last one left.
//! - Each token comes back exactly once: with its result, or with none if the link broke. Verbs with no
//!   result may or may not run, but never after a verb that was sent later has run.
//! - No verb is sent on a link before the node's fence word has been read on it.
//! - [`pool::Pool::settled`] passes a version of the map only when no write or swap that was issued
//!   under an earlier one can still run.
//!
//! The [`scheduler`] alone says when anything leaves, and no promise depends on it. In turn the driver
//! owes the channel what [`io::Sockets`] says: ordered streams.

mod agenda;
mod budget;
pub mod clocks;
pub mod control;
pub mod coordinators;
pub mod credit;
mod detour;
pub mod dial;
mod heartbeat;
pub mod io;
pub mod liveness;
pub mod missed_time;
pub mod pace;
pub mod peers;
pub mod period;
pub mod pool;
pub mod read_leases;
pub mod scheduler;
pub mod session;
mod transit;
