//! What is asked for, and when: workloads, keys, values, hot sets and arrivals.

mod arrivals;
mod heat;
mod keys;
mod profile;
mod recipe;
mod values;
mod workload;
mod zipf;

pub use arrivals::{Arrivals, Pick};
pub use heat::{Heat, Layout};
pub use keys::{Key, Keyspace, Kind};
pub use profile::Profile;
pub use values::{Stamp, Values, field_name};
pub use workload::{Rewrite, Workload};
