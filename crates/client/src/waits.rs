//! Asks the node now and then whom its late jobs wait for, for a log of slow requests.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_link::clock;
use hotshard_node::{Awaited, Node, Wait};

use crate::pile::Pile;

/// The asking takes at most one part in this many of an engine's time.
const SHARE: u32 = 200;
const SHORTEST: Duration = Duration::from_micros(500);

/// What the engines have seen, for one reader.
#[derive(Default)]
pub(crate) struct Waits {
    /// The shortest that counts, or zero while nobody wants any.
    nanos: AtomicU64,
    seen: Pile<(Vec<Wait>, Moment)>,
    /// How many lie on that pile. Nothing is added for a reader that has stopped taking them.
    untaken: AtomicU64,
}

impl Waits {
    /// A slow request has waited for at least two answers, so a part of its time is enough to count.
    pub fn watch(&self, slow: Duration) {
        self.nanos
            .store((slow / 3).max(SHORTEST).as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
    }

    #[inline]
    pub fn take(&self) -> impl Iterator<Item = (Wait, Moment)> {
        let seen = self.seen.is_filled().then(|| self.seen.take()).into_iter().flatten();
        seen.inspect(|_| _ = self.untaken.fetch_sub(1, Relaxed))
            .flat_map(|(waits, at)| waits.into_iter().map(move |it| (it, at)))
    }

    /// For the start of a turn, before the answers that end the waits are read. The turn was `due` then.
    /// Returns when to look again.
    #[cold]
    pub fn look(&self, node: &mut Node, due: Moment, now: Moment) -> Moment {
        const MOST_UNTAKEN: u64 = 64;
        let long = Duration::from_nanos(self.nanos.load(Relaxed));
        if long.is_zero() || self.untaken.load(Relaxed) >= MOST_UNTAKEN {
            return now + Duration::from_millis(100);
        }
        // The answers may have lain in its sockets all that time.
        let waits = match now - due >= long {
            true => vec![Wait { key: None, awaited: Awaited::Processor, since: due }],
            false => node.waits(now.before(long)),
        };
        if !waits.is_empty() {
            self.untaken.fetch_add(1, Relaxed);
            self.seen.add((waits, now));
        }
        now + long.max((clock::moment() - now).min(SHORTEST) * SHARE).min(Duration::from_secs(1))
    }
}
