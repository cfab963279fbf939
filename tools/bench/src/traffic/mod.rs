//! What is asked for, and when: workloads, keys, values, hot sets and arrivals.

mod arrivals;
mod heat;
mod keys;
mod values;
mod workload;
mod zipf;

pub use arrivals::{Arrivals, Pick};
pub use heat::{Heat, Layout};
pub use keys::{Key, Keyspace, Kind};
pub use values::{Stamp, Values};
pub use workload::Workload;
