//! The work that frees space in the pool, which no request waits for.

pub mod clean;
pub mod damage;
pub mod effort;
pub mod reap;
