//! Gathers the changes of one fold, and gives each key's latest in the order of the keys.

use hotshard_format::encoding::append;
use serde::Serialize;

use crate::bundles::{Entry, push, take};

/// Keys are sorted by so many bytes at a time.
const DIGIT: usize = 7;

#[derive(Default)]
pub struct Latest {
    entries: Vec<u8>,
    /// For each entry, the [`digit`] of its key that is being sorted by, and its start.
    places: Vec<(u64, usize)>,
    content: Vec<u8>,
}

/// The first bytes of the `rest` of a key, and then how many it has, counted up to one more.
fn digit(rest: &[u8]) -> u64 {
    let bytes = rest.first_chunk().copied().unwrap_or_else(|| {
        std::array::from_fn::<_, { DIGIT + 1 }, _>(|at| rest.get(at).copied().unwrap_or(0))
    });
    u64::from_be_bytes(bytes) & !0xFF | rest.len().min(DIGIT + 1) as u64
}

impl Latest {
    pub fn add(&mut self, key: &[u8], content: &impl Serialize) {
        self.places.push((digit(key), self.entries.len()));
        self.content.clear();
        append(content, &mut self.content);
        push((key, &self.content), &mut self.entries);
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.entries.len() + size_of_val(&self.places[..])
    }

    pub fn sorted(&mut self) -> impl Iterator<Item = Entry<'_>> {
        let mut starts = Vec::new();
        sort(&self.entries, &mut self.places, 0, &mut starts);
        self.places.clear();
        starts.into_iter().map(|start| entry_at(&self.entries, start))
    }
}

fn entry_at(entries: &[u8], start: usize) -> Entry<'_> {
    take(&mut &entries[start..]).expect("an entry begins there")
}

/// Sorts keys that agree up to `depth`. Comparing whole keys would miss the processor's cache at each step.
fn sort(entries: &[u8], places: &mut [(u64, usize)], depth: usize, starts: &mut Vec<usize>) {
    places.sort_unstable_by_key(|place| place.0);
    for alike in places.chunk_by_mut(|a, b| a.0 == b.0) {
        if alike.len() == 1 || usize::from(alike[0].0 as u8) <= DIGIT {
            starts.extend(alike.iter().map(|place| place.1).max());
            continue;
        }
        for place in &mut *alike {
            place.0 = digit(&entry_at(entries, place.1).0[depth + DIGIT..]);
        }
        sort(entries, alike, depth + DIGIT, starts);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hotshard_format::MAX_KEY;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_key_comes_once_with_its_last_content(
            keys in vec((prop_oneof![0..3 * DIGIT, Just(MAX_KEY - 2)], vec(0u8..2, 0..3)), 0..250),
        ) {
            let (mut latest, mut twin) = (Latest::default(), BTreeMap::new());
            for (nth, (zeros, end)) in keys.into_iter().enumerate() {
                let key = [vec![0; zeros], end].concat();
                latest.add(&key, &(nth as u8));
                twin.insert(key, [nth as u8]);
            }
            prop_assert!(latest.sorted().eq(twin.iter().map(|(key, last)| (&key[..], &last[..]))));
        }
    }
}
