//! What a memory server counts. Any thread can read it without delaying the server.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A number that only the server's thread changes, so that it needs no locked instruction.
#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.set(self.get() + amount);
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

macro_rules! counters {
    ($(#[doc = $help:literal] $name:ident,)*) => {
        /// A memory server's totals since it started.
        #[derive(Debug, Default)]
        pub struct Counters {
            pub(crate) connections: Counter,
            $(pub(crate) $name: Counter,)*
        }

        impl Counters {
            /// The number of connections that are open now.
            pub fn connections(&self) -> u64 {
                self.connections.get()
            }

            $(#[doc = $help] pub fn $name(&self) -> u64 { self.$name.get() })*

            /// Each total's name, description and value.
            pub fn list(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($name), $help.trim(), self.$name()),)*]
            }
        }
    };
}

counters! {
    /// Request frames
    frames,
    /// Frames refused for a bad verb or range
    refused_frames,
    /// Reads
    reads,
    /// Writes
    writes,
    /// Compare-and-swaps
    swaps,
    /// Bytes of request frames
    received_bytes,
    /// Bytes of reply frames
    sent_bytes,
    /// Connections closed before they proved themselves
    failed_handshakes,
    /// Connections closed for silence
    idle_timeouts,
    /// Nanoseconds spent on reading, executing and sending
    busy_nanos,
}
