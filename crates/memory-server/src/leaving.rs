//! Stopping without taking a needed replica away.
//!
//! The server asks through its region, which the leading coordinator probes. So it needs neither
//! its own name nor the coordinators', and no protocol but the verbs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hotshard_wire::region::{CLAIM, LEAVING, REFUSAL, RELEASED};

use crate::Region;

const REMINDER_NANOS: u64 = 10_000_000_000;

#[derive(Default)]
pub(crate) struct Leaving {
    pub requested: Arc<AtomicBool>,
    /// The refusal that was last logged, and when to log it again.
    refusal: Vec<u8>,
    next_reminder: u64,
}

impl Leaving {
    pub fn is_requested(&self) -> bool {
        self.requested.load(Ordering::Relaxed)
    }

    /// Passes on a request to leave, and says whether the server may stop now.
    pub fn is_done(&mut self, region: &mut Region, now: u64) -> bool {
        if !self.is_requested() {
            return false;
        }
        if [0, region.word(RELEASED)].contains(&region.word(CLAIM)) {
            return true;
        }
        region.set_word(LEAVING, 1);
        let refusal = region.text(REFUSAL);
        if refusal != self.refusal || now >= self.next_reminder {
            (self.refusal, self.next_reminder) = (refusal.to_vec(), now + REMINDER_NANOS);
            if refusal.is_empty() {
                tracing::info!(
                    "serving until the coordinators have moved the data away; a second signal \
                     stops at once and loses this server's replicas"
                );
            } else {
                tracing::warn!(
                    reason = ?String::from_utf8_lossy(refusal),
                    "the drain is refused, so this server keeps serving until it can be drained; \
                     a second signal stops at once and loses this server's replicas"
                );
            }
        }
        false
    }
}
