//! The times by which writes become final and keys expire.

pub mod cutoff;
pub mod wall;
