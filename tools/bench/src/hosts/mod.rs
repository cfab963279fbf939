//! A benchmark across machines. Someone starts a generator on each; they share nothing but their
//! arguments, the clock and the store. Each writes a file, and `merge` makes the report from those.

mod generate;
mod merge;
mod results;

pub use generate::{GeneratorArgs, generate};
pub use merge::{MergeArgs, merge};
