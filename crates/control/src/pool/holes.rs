//! The free bytes of one region.
//!
//! Segments take blocks of a fixed grid from the top, so a freed one always fits the next. Tables
//! fill the slivers that other tables left, or else start at the bottom, so they spoil few blocks
//! and the longest free run stays between the two.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hotshard_format::editable;
use hotshard_format::edits::Tracked;
use hotshard_wire::region::FIRST_EXTENT;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holes {
    block: u64,
    /// From start to end. No two touch.
    holes: Tracked<BTreeMap<u64, u64>>,
    /// The starts of the holes that hold a whole block.
    roomy: Tracked<BTreeSet<u64>>,
    /// The other holes, as length and start.
    slivers: Tracked<BTreeSet<(u64, u64)>>,
    blocks: u64,
    bytes: u64,
}

editable!(Holes { whole: block, blocks, bytes; in_parts: holes, roomy, slivers; });

impl Holes {
    pub fn new(region_bytes: u64, block: u64) -> Self {
        let mut holes = Self { block, ..Self::default() };
        holes.insert(FIRST_EXTENT, region_bytes);
        holes
    }

    /// How many segments fit.
    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn take_block(&mut self) -> Option<u64> {
        let start = *self.roomy.last()?;
        let end = self.holes[&start];
        let offset = end - (end - FIRST_EXTENT) % self.block - self.block;
        self.carve(start, offset, self.block);
        Some(offset)
    }

    /// Where a table of this size would go.
    pub fn find(&self, bytes: u64) -> Option<u64> {
        let sliver = self.slivers.range((bytes, 0)..).next().map(|&(_, start)| start);
        sliver.or_else(|| self.roomy.iter().copied().find(|at| self.holes[at] - at >= bytes))
    }

    pub fn take(&mut self, bytes: u64) -> Option<u64> {
        let start = self.find(bytes)?;
        self.carve(start, start, bytes);
        Some(start)
    }

    /// The free runs in a range, cut off at its ends.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let holes = self.holes.range(..range.end).rev();
        let runs = holes.map(move |(&start, &end)| start.max(range.start)..end.min(range.end));
        runs.take_while(|run| !run.is_empty())
    }

    /// Takes all that is free in a range.
    pub fn split_off(&mut self, range: Range<u64>) -> Self {
        let mut taken = Self { block: self.block, ..Self::default() };
        for run in self.within(range).collect::<Vec<Range<u64>>>() {
            let (&start, _) = self.holes.range(..run.end).next_back().expect("the run is free");
            self.carve(start, run.start, run.end - run.start);
            taken.insert(run.start, run.end);
        }
        taken
    }

    pub fn give_back(&mut self, offset: u64, bytes: u64) {
        if bytes == 0 {
            return;
        }
        let (mut start, mut end) = (offset, offset + bytes);
        if let Some((&before, &until)) = self.holes.range(..end).next_back() {
            assert!(until <= start, "an extent is freed twice");
            if until == start {
                self.remove(before);
                start = before;
            }
        }
        if self.holes.contains_key(&end) {
            end = self.remove(end);
        }
        self.insert(start, end);
    }

    fn carve(&mut self, start: u64, offset: u64, bytes: u64) {
        let end = self.remove(start);
        self.insert(start, offset);
        self.insert(offset + bytes, end);
    }

    fn blocks_in(&self, start: u64, end: u64) -> u64 {
        let first = (start - FIRST_EXTENT).div_ceil(self.block);
        ((end - FIRST_EXTENT) / self.block).saturating_sub(first)
    }

    fn insert(&mut self, start: u64, end: u64) {
        if start >= end {
            return;
        }
        self.blocks += self.list(start..end, Some(()));
        self.bytes += end - start;
    }

    /// Returns the hole's end.
    fn remove(&mut self, start: u64) -> u64 {
        let end = self.holes[&start];
        self.blocks -= self.list(start..end, None);
        self.bytes -= end - start;
        end
    }

    /// Lists a hole, or with `None` strikes it out, and returns how many blocks it holds.
    fn list(&mut self, Range { start, end }: Range<u64>, listed: Option<()>) -> u64 {
        let blocks = self.blocks_in(start, end);
        match blocks {
            0 => self.slivers.set((end - start, start), listed),
            _ => self.roomy.set(start, listed),
        }
        self.holes.set(start, listed.map(|()| end));
        blocks
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const BLOCK: u64 = 4096;
    const REGION: u64 = FIRST_EXTENT + 40 * BLOCK + 700;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn nothing_overlaps_and_freeing_everything_leaves_one_hole(
            steps in prop::collection::vec((0..3u8, 1..40u64), 0..300),
        ) {
            let mut holes = Holes::new(REGION, BLOCK);
            let mut taken: Vec<(u64, u64)> = Vec::new();
            for (kind, size) in steps {
                let got = match kind {
                    0 => {
                        let promised = holes.blocks() > 0;
                        let got = holes.take_block();
                        prop_assert_eq!(got.is_some(), promised);
                        got.map(|offset| (offset, BLOCK))
                    }
                    1 => holes.take(size * 256).map(|offset| (offset, size * 256)),
                    _ if taken.is_empty() => None,
                    _ => {
                        let (offset, bytes) = taken.swap_remove(size as usize % taken.len());
                        holes.give_back(offset, bytes);
                        None
                    }
                };
                if let Some((offset, bytes)) = got {
                    prop_assert!(offset >= FIRST_EXTENT && offset + bytes <= REGION);
                    prop_assert!(taken.iter().all(|&(o, b)| o + b <= offset || offset + bytes <= o));
                    taken.push((offset, bytes));
                }
                let used: u64 = taken.iter().map(|&(_, bytes)| bytes).sum();
                prop_assert_eq!(holes.bytes() + used, REGION - FIRST_EXTENT);
            }
            for (offset, bytes) in taken {
                holes.give_back(offset, bytes);
            }
            prop_assert_eq!(holes, Holes::new(REGION, BLOCK));
        }
    }
}
