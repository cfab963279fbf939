//! When an event loop with nothing to do should look again rather than sleep.

use crate::clock::boot_nanos;

/// How long to keep looking after the last work. A caller that waits for each write comes back to one process within this.
const WINDOW_NANOS: u64 = 400_000;
/// Work that comes further apart than this is heartbeats, and not worth spinning for.
const DENSE_NANOS: u64 = 1_000_000;
/// A yield that takes longer than this gave the core to another thread.
const CROWDED_NANOS: u64 = 100_000;
/// After losing the core for some time, the loop does not spin for this many times as long.
const PENALTY: u64 = 100;
const MAX_PENALTY_NANOS: u64 = 1_000_000_000;

/// Spins only while work is dense and the core is free. On a busy core a thread that yields waits
/// out the other's time slice, where one that sleeps is woken ahead of it.
#[derive(Debug, Default)]
pub struct Spin {
    last_work: u64,
    until: u64,
    crowded_until: u64,
}

impl Spin {
    /// Notes a turn that had work and ended at `now`, in [`boot_nanos`].
    pub fn worked(&mut self, now: u64) {
        if now - self.last_work < DENSE_NANOS && now >= self.crowded_until {
            self.until = now + WINDOW_NANOS;
        }
        self.last_work = now;
    }

    /// Whether [`Self::again`] would look again at `now`.
    pub fn is_on(&self, now: u64) -> bool {
        now < self.until
    }

    /// After a turn with no work: offers the core to other threads and returns true to look again,
    /// or returns false to sleep.
    pub fn again(&mut self) -> bool {
        let before = boot_nanos();
        if before >= self.until {
            return false;
        }
        std::thread::yield_now();
        let after = boot_nanos();
        if after - before > CROWDED_NANOS {
            self.crowded_until = after + ((after - before) * PENALTY).min(MAX_PENALTY_NANOS);
            self.until = 0;
        }
        true
    }
}
