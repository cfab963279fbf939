//! Embeds a hotshard node in a Rust program.
//!
//! [`Store::join`] starts the node on a thread of its own and gives a handle that any thread or
//! task can share. Each request is on its way when its method returns: call [`Pending::wait`] or
//! `.await` for the result. A [`Pipeline`] serves a thread that keeps many requests in flight.
//!
//! ```no_run
//! use std::time::Duration;
//! use hotshard_client::{Answer, Config, Store};
//!
//! let store = Store::join(Config::new(["127.0.0.1:7100", "127.0.0.1:7101", "127.0.0.1:7102"]))?;
//! assert!(store.wait_ready(Duration::from_secs(10)));
//!
//! store.put("budget:7", "5000").wait()?;
//! let found = store.get_many(["budget:7", "user:42"], Duration::from_millis(2)).wait()?;
//! if let Answer::Value { .. } = found.answer(0) {
//!     let spent = store.spend_once("budget:7", 120, "auction-81f3").wait()?;
//!     println!("charged: {}, left: {}", spent.applied, spent.number);
//! }
//! store.leave(Duration::from_secs(10));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![warn(missing_docs)]

mod alarm;
mod catching_up;
mod config;
mod cores;
mod engine;
mod flights;
mod flow;
mod give_up;
mod habits;
mod hashes;
mod helm;
mod inlet;
#[cfg(all(test, feature = "loom"))]
mod interleavings;
mod jobs;
mod links;
mod mailbox;
mod metrics;
mod pending;
mod pile;
mod pipeline;
mod queue;
mod requests;
mod resolver;
mod sets;
mod shared;
mod store;
mod sync;
mod timer;
mod waits;
mod wakes;

pub use config::{Config, JoinError};
pub use flow::Flow;
pub use give_up::less_hand_back;
#[doc(hidden)]
pub use hotshard_format::feed::SURE_NOTE_BYTES;
#[doc(hidden)]
pub use hotshard_format::fields::Large;
pub use hotshard_format::fields::{Field, Fields, FieldsBuf};
pub use hotshard_format::members::{Members, MembersBuf};
pub use hotshard_format::record::{Content, Kind};
pub use hotshard_format::time::{LEAST_WRITE_TIME, REMEMBER_IDS_FOR, REQUEST_LIMIT, UnixMillis};
pub use hotshard_format::write::{
    BadRate, Condition, Decision, Error, Expiry, ExpiryGuard, Outcome, Rate, Retimed, Write,
    WriteId, parse_counter,
};
#[doc(hidden)]
pub use hotshard_format::write::{IdDigest, Outline};
pub use hotshard_format::{MAX_ID, MAX_KEY, MAX_KEYS, MAX_LIST_BYTES, MAX_STEPS, MAX_VALUE};
pub use hotshard_link::{Secret, SecretError, ask_for_short_slices};
#[doc(hidden)]
pub use hotshard_link::{Spin, clock::boot_nanos, clock::moment};
pub use hotshard_map::{BadRack, Counters, Rack};
pub use hotshard_metrics::Endpoint;
pub use hotshard_node::{
    Answer, Done, Entry, Job, Lookups, Page, Phase, Route, Status, Trouble, Tuning,
};
pub use metrics::Metrics;
pub use pending::Pending;
pub use pipeline::Pipeline;
pub use store::Store;
#[doc(hidden)]
pub use {
    hotshard_format::glob::Glob, hotshard_format::time::Moment,
    hotshard_format::write::most_returned, hotshard_node::Account, hotshard_node::Credit,
    hotshard_node::Version, hotshard_node::Wait,
};
