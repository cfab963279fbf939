//! The time that one connection gets in one half of a turn.
//!
//! It is time, and not a count of commands or bytes, so that a command pays whatever makes it costly.

use std::time::Duration;

use hotshard_client::{Moment, moment};

const SLICE: Duration = Duration::from_millis(1);
/// The clock is read once commands and values of this many bytes have been gone through.
const BYTES_BETWEEN_LOOKS: usize = 4 << 10;
/// What each counts for besides its bytes.
const OVERHEAD: usize = 64;

#[derive(Default)]
pub struct Slice {
    /// When the clock was first read. Most turns never get that far.
    began: Option<Moment>,
    bytes: usize,
    pub is_spent: bool,
}

impl Slice {
    /// Does work on this many bytes.
    #[inline]
    pub fn spend(&mut self, bytes: usize, work: impl FnOnce()) {
        self.bytes += bytes + OVERHEAD;
        let is_timed = self.bytes >= BYTES_BETWEEN_LOOKS;
        let began = is_timed.then(|| *self.began.get_or_insert_with(moment));
        work();
        if let Some(began) = began {
            (self.bytes, self.is_spent) = (0, moment() - began >= SLICE);
        }
    }
}
