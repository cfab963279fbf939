//! Shuts evicted and late nodes out of the pool, as readers and as writers.

pub mod floor;
pub mod sweep;
