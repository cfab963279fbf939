//! What travels on a link before any meaning is given to it: frames, the handshake in which each end
//! proves its identity, and the three verbs of a memory server. Nothing here knows of keys, slots or
//! records.

pub mod frame;
pub mod handshake;
mod identity;
pub mod prefetch;
pub mod region;
pub mod verb;

pub use identity::{Identity, Role};

/// A trial's setting, from the environment.
#[macro_export]
macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default, |text| text.parse().expect("a number"))
        });
        *VALUE
    }};
}
