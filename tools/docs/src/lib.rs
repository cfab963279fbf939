//! Has `cargo test --doc` compile the README's Rust program.

#[cfg(doctest)]
#[doc = include_str!("../../../README.md")]
struct Readme;
