//! What callers' threads need of the node's state, and the sample of requests that they take for it.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;

use hotshard_format::time::{Moment, NotAhead, Now, UnixMillis};
use hotshard_map::Settings;

use crate::Lookups;
use crate::node::hot_keys::Sampler;

/// What callers' threads share with the node's.
#[derive(Default)]
pub struct Mirror {
    settings: OnceLock<Settings>,
    /// By how many milliseconds the node last found its wall clock to be ahead.
    wall_ahead: AtomicI64,
    /// The time that has [passed](hotshard_map::Passed) for every node.
    passed: AtomicU64,
    /// The nanoseconds of all the freezes that the node has found.
    frozen: AtomicU64,
    is_detached: AtomicBool,
    pub(crate) sampler: Sampler,
}

impl Mirror {
    /// Samples a batch and works out its fingerprints, which spares the node's thread that work.
    pub fn prepare(&self, lookups: &mut Lookups, now: Moment) {
        let Some(settings) = self.settings.get() else { return };
        self.sampler.offer_lookups(lookups, settings, now.0);
        (0..lookups.len()).for_each(|index| _ = lookups.fingerprint(index, settings));
    }

    /// The time by which callers' threads judge expiry. It follows a step of the clock a little late,
    /// which is harmless: they leave a key that seems to have expired to its steward.
    #[inline]
    pub fn wall(&self, now: Now) -> NotAhead {
        let own = now.wall.0.saturating_sub_signed(self.wall_ahead.load(Relaxed));
        NotAhead(UnixMillis(own.max(self.passed.load(SeqCst))))
    }

    /// For how long this host has stood still together with its clocks, as far as the node has found.
    #[inline]
    pub fn frozen(&self) -> Duration {
        Duration::from_nanos(self.frozen.load(SeqCst))
    }

    /// Whether new lookups are for the node's [detached reader](crate::Node::detachable_reader).
    #[inline]
    pub fn is_detached(&self) -> bool {
        self.is_detached.load(Relaxed)
    }

    pub(crate) fn set_detached(&self, is_detached: bool) {
        self.is_detached.store(is_detached, Relaxed);
    }

    pub(crate) fn add_freeze(&self, length: Duration) {
        self.frozen.fetch_add(length.as_nanos() as u64, SeqCst);
    }

    pub(crate) fn follow_passed(&self, time: UnixMillis) {
        self.passed.store(time.0, SeqCst);
    }

    /// Tells callers' threads what the node has made of this reading of its clocks.
    pub(crate) fn follow_wall(&self, now: Now, judging: NotAhead) {
        let ahead = now.wall.0.wrapping_sub(judging.0.0).cast_signed();
        if self.wall_ahead.load(Relaxed) != ahead {
            self.wall_ahead.store(ahead, Relaxed);
        }
    }

    pub(crate) fn set_settings(&self, settings: Settings) {
        self.settings.get_or_init(|| settings);
    }

    /// Counts the node's `nth` write towards the hot keys.
    #[inline]
    pub(crate) fn written(&self, key: &[u8], nth: u64) {
        if let Some(settings) = self.settings.get() {
            self.sampler.offer_write(key, settings, nth);
        }
    }
}
