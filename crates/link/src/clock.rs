//! The two clocks.

#[cfg(feature = "now")]
use hotshard_format::time::{Moment, Now, UnixMillis};
use rustix::time::{ClockId, clock_gettime};

/// Nanoseconds on `CLOCK_BOOTTIME`, which never steps and goes on while the machine is suspended.
#[inline]
pub fn boot_nanos() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// The present on that clock.
#[cfg(feature = "now")]
#[inline]
pub fn moment() -> Moment {
    Moment(boot_nanos())
}

/// Reads both clocks.
#[cfg(feature = "now")]
#[inline]
pub fn now() -> Now {
    at(moment())
}

/// Reads the wall clock, to go with a reading of [`boot_nanos`] that was just made.
#[cfg(feature = "now")]
#[inline]
pub fn at(moment: Moment) -> Now {
    let wall = clock_gettime(ClockId::Realtime);
    Now { moment, wall: UnixMillis(wall.tv_sec as u64 * 1000 + wall.tv_nsec as u64 / 1_000_000) }
}
