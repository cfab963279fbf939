//! Keeps ids from filling a packed pool, where they would stop every write until they are forgotten.

use std::time::Duration;

use hotshard_channel::pace::Pace;
use hotshard_context::Context;
use hotshard_format::ids::MapVersion;
use hotshard_format::time::Moment;

/// The count of seconds runs slow and has a margin, so an id is kept this much longer than it must be.
const OVERSTAY: (f64, Duration) = (1.1, Duration::from_secs(6));
/// How far it may draw on the future, so that a short burst is not refused.
const AHEAD: Duration = Duration::from_secs(1);

/// A steward takes new ids in place of whatever has gone since the rationing began. Beyond that, it
/// takes one segment of them in the time for which they are kept. That is the room of a spare that it
/// has given up, and at this pace spends never stop.
#[derive(Default)]
pub struct Ration {
    /// The version that began it, and how much the data had grown here by then.
    began: Option<(MapVersion, i64)>,
    pace: Pace,
}

impl Ration {
    /// Whether a write may add so many bytes of ids, which it is then charged for.
    pub fn admits(&mut self, ctx: &Context, bytes: usize) -> bool {
        let Some(since) = ctx.map.rationed else { return true };
        self.began.take_if(|(version, _)| *version != since);
        if ctx.grown < self.began.get_or_insert((since, ctx.grown)).1 {
            return true;
        }
        let kept =
            ctx.config.remember_ids_for.as_secs_f64() * OVERSTAY.0 + OVERSTAY.1.as_secs_f64();
        let rate = f64::from(ctx.map.settings.segment_bytes) / kept;
        self.take(ctx.now, bytes as u64, rate as u64)
    }

    fn take(&mut self, now: Moment, bytes: u64, per_second: u64) -> bool {
        let is_free = self.pace.free_at() <= now + AHEAD;
        if is_free {
            self.pace.spend(now, bytes, per_second);
        }
        is_free
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::Config;

    use super::*;

    const SEGMENT: i64 = 4 << 20;

    /// Offers 100,000 ids a second, and returns the bytes that were taken.
    fn offer(ration: &mut Ration, ctx: &mut Context, seconds: u64) -> i64 {
        let before = ctx.grown;
        for _ in 0..seconds * 100_000 {
            ctx.now = ctx.now + Duration::from_micros(10);
            ctx.grown += if ration.admits(ctx, 29) { 29 } else { 0 };
        }
        ctx.grown - before
    }

    #[test]
    fn rationed_ids_are_taken_slowly_and_in_place_of_what_has_gone() {
        let (mut ration, mut ctx) = (Ration::default(), Context::new(Config::for_tests()));
        ctx.map.settings.segment_bytes = SEGMENT as u32;
        ctx.config.remember_ids_for = Duration::from_secs(60);
        assert_eq!(offer(&mut ration, &mut ctx, 2), 2 * 100_000 * 29);

        ctx.map.rationed = Some(MapVersion(7));
        let taken = Vec::from_iter((0..70).map(|_| offer(&mut ration, &mut ctx, 1)));
        assert!(taken.iter().all(|bytes| *bytes > SEGMENT / 80));
        assert!(taken.iter().sum::<i64>() <= SEGMENT);

        ctx.grown -= 2 * SEGMENT;
        assert!((SEGMENT..SEGMENT * 5 / 4).contains(&offer(&mut ration, &mut ctx, 3)));
    }
}
