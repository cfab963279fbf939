//! When a key that is deleted or expires may be absent, and when it must be.
//!
//! A delete takes a version as a put does, so a value that it removed is stale by the ledger's usual
//! rule. Absence is right if a delete may be the latest write, or if a put that may be the latest can
//! have expired. All puts have the same lifetime, so one that began later expires later.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use hotshard_client::UnixMillis;

use super::ledger::{ALIVE_UNTIL, BEGUN, DELETE_REACH, OPEN_DELETES, OPEN_PUTS};
use crate::generator::unix_now;

/// How far the store's clock may be from the generator's.
const SLACK_MS: i32 = 250;

/// Milliseconds since 1970, cut to 32 bits. Zero stands for no time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Millis(pub u32);

impl Millis {
    pub fn is_clearly_before(self, other: Self) -> bool {
        self.0 != 0 && other.0 != 0 && other.0.wrapping_sub(self.0).cast_signed() > SLACK_MS
    }
}

impl From<UnixMillis> for Millis {
    fn from(time: UnixMillis) -> Self {
        Self(time.0 as u32)
    }
}

pub fn from_now(ms: u32) -> UnixMillis {
    UnixMillis(unix_now().as_millis() as u64 + u64::from(ms))
}

/// The ledger's words for one such key.
pub struct Life<'a>(pub &'a [AtomicU32]);

impl Life<'_> {
    /// Call it before reading the clock for the put's expiry. A put that overlaps no earlier one
    /// replaces them all, so it returns a time before which neither it nor a later one expires.
    pub fn begin_put(&self, lifetime_ms: u32) -> Millis {
        let earliest = from_now(lifetime_ms).into();
        if self.0[OPEN_PUTS].fetch_add(1, SeqCst) == 0 { earliest } else { Millis::default() }
    }

    /// For a put that has a definite end. One that was refused proves nothing.
    pub fn end_put(&self, alive_until: Millis) {
        if alive_until != Millis::default() {
            self.0[ALIVE_UNTIL].store(alive_until.0, SeqCst);
        }
        self.0[OPEN_PUTS].fetch_sub(1, SeqCst);
    }

    pub fn begin_delete(&self) {
        self.0[OPEN_DELETES].fetch_add(1, SeqCst);
    }

    /// For a delete that has a definite end.
    pub fn end_delete(&self, acknowledged: bool) {
        if acknowledged {
            self.0[DELETE_REACH].fetch_max(self.0[BEGUN].load(SeqCst), SeqCst);
        }
        self.0[OPEN_DELETES].fetch_sub(1, SeqCst);
    }

    pub fn alive_until(&self) -> Millis {
        Millis(self.0[ALIVE_UNTIL].load(SeqCst))
    }

    /// Whether a lookup that has just ended had to find the key, given what held when it began.
    pub fn must_exist(&self, floor: u32, alive_until: Millis) -> bool {
        self.0[OPEN_DELETES].load(SeqCst) == 0
            && self.0[DELETE_REACH].load(SeqCst) < floor
            && Millis::from(from_now(0)).is_clearly_before(alive_until)
    }
}
