//! When each shard last changed its steward. Followers note it too, so that a new leader keeps to
//! the dwell time.

use std::time::Duration;

use hotshard_format::ids::ShardId;
use hotshard_format::time::Moment;

#[derive(Debug, Default)]
pub(crate) struct Moves {
    /// By shard, with whether it was seen as it happened rather than replayed from the log.
    last: Vec<Option<(Moment, bool)>>,
    pub least_gap: Option<Duration>,
}

impl Moves {
    pub fn note(&mut self, shards: &[ShardId], now: Moment, live: bool) {
        for id in shards {
            if self.last.len() <= id.index() {
                self.last.resize(id.index() + 1, None);
            }
            if let Some((before, true)) = self.last[id.index()].replace((now, live)) {
                self.least_gap = Some(self.least_gap.unwrap_or(Duration::MAX).min(now - before));
            }
        }
    }

    pub fn within(&self, id: ShardId, span: Duration, now: Moment) -> bool {
        self.last.get(id.index()).copied().flatten().is_some_and(|(at, _)| now - at < span)
    }
}
