//! The primitives of the hand-off between callers and the engine, which its tests swap for loom's.

#[cfg(all(test, feature = "loom"))]
pub(crate) use crate::interleavings::{AtomicBool, Mutex};
#[cfg(not(all(test, feature = "loom")))]
pub(crate) use {parking_lot::Mutex, std::sync::atomic::AtomicBool};
