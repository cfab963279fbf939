//! Looks keys up in the pool, as a state machine with no sockets, threads or clock.
//!
//! ```text
//!   first round     a cold key's home bucket   ┐
//!                   or a hot key's cell        ├─► a slot, or a miss
//!                   or its owner's word        ┘
//!   second round    its record, unless a copy has it, or the overflow buckets   ┐ side by side
//!                   a circle's floor words, and watermarks                      ┘
//! ```
//!
//! An answer goes into its batch as soon as it is read, but only as a *claim*. The batch leaves the reader
//! when each claim has been borne out or taken back. A claim holds if:
//!
//! - the steward's lease was held before the slot was read, so no write that has ended can still change it;
//! - a circle's floor words were read after that, so the table was still getting every write;
//! - the slot is settled, so the other table has it too, and no later read can return what it replaced;
//! - an owner that gave the slot has not been evicted since.
//!
//! The reader knows only the usual case. It leaves any other key open, and its driver gives the batch to the node.

mod ahead;
mod atlas;
mod batch;
mod circles;
mod copies;
mod credit;
mod heat;
mod host;
mod lookup;
mod lookups;
mod parcels;
mod reader;
mod routes;
mod spills;
mod steps;
mod suspects;
mod version;
mod waiting;

pub use copies::Copies;
pub use credit::{Account, Credit};
pub use heat::Heat;
pub use host::{Host, Reach};
pub use lookups::{Answer, Asked, Kept, Lookups};
pub use parcels::{ParcelId, Source};
pub use reader::{Draft, Finished, Held, Reader, Tally};
pub use routes::{Pace, Route};
#[doc(hidden)]
pub use spills::Spills;
#[doc(hidden)]
pub use suspects::Suspects;
pub use version::Version;
pub use waiting::SHALLOW;
