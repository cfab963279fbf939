//! The work that frees space in the pool, which no request waits for.

mod allowance;
pub mod census;
pub mod clean;
mod effort;
mod moves;
pub mod passed;
pub mod reap;
pub mod relist;
pub mod slack;
mod survey;
pub mod timers;
mod under_way;
pub mod victims;
