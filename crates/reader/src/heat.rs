//! Counts each shard's lookups for the planner, by a sample of about the same size at any rate.

use hotshard_format::ids::ShardId;
use hotshard_map::Report;
use rustc_hash::FxHashMap;

/// About how many lookups each shard has had that no steward saw, since the driver last took them.
#[derive(Debug)]
pub struct Heat {
    counts: FxHashMap<ShardId, u32>,
    lookups: u64,
    /// How many lookups each sample stands for.
    stride: u32,
    /// How many come before the next sample.
    gap: usize,
    random: u32,
}

impl Default for Heat {
    fn default() -> Self {
        Self { counts: FxHashMap::default(), lookups: 0, stride: 1, gap: 0, random: 0 }
    }
}

impl Heat {
    /// Samples a batch of so many `keys`. `shard_of` gives the shard of each one that counts.
    #[inline]
    pub(crate) fn note(&mut self, keys: usize, mut shard_of: impl FnMut(usize) -> Option<ShardId>) {
        self.lookups += keys as u64;
        while self.gap < keys {
            if let Some(shard) = shard_of(self.gap) {
                *self.counts.entry(shard).or_default() += self.stride;
            }
            // Even gaps could keep step with the batches, and always fall on the same keys.
            self.random = self.random.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            self.gap += 1 + (((self.random >> 16) * (2 * self.stride - 1)) >> 16) as usize;
        }
        self.gap -= keys;
    }

    /// Takes the counts for a report, and expects as many lookups before the next.
    pub fn drain(&mut self) -> impl Iterator<Item = (ShardId, u32)> {
        self.stride = Report::stride_for(std::mem::take(&mut self.lookups));
        self.counts.drain()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_every_batch_is_counted_about_right_at_any_rate() {
        for (batches, keys) in (5..300).flat_map(|it| [16, 20, 31].map(|keys| (it, keys))) {
            let (mut heat, mut counted) = (Heat::default(), 0);
            for _ in 0..7 {
                (0..batches).for_each(|_| heat.note(keys, |part| Some(ShardId(part as _))));
                let report = Report { direct: heat.drain().collect(), ..Report::default() };
                counted += report.direct.iter().find(|it| it.0 == ShardId(0)).map_or(0, |it| it.1);
            }
            assert!((2 * batches..14 * batches).contains(&counted), "{counted} in 7 x {batches}");
        }
    }
}
