//! Estimates how many distinct keys there are, to about 2%, with a HyperLogLog.

use xxhash_rust::xxh3::xxh3_64;

const CELLS: usize = 1 << 12;

/// Each cell has the most leading zeros, plus one, of the hashes that end in its number.
#[derive(Clone, Debug)]
pub struct Distinct(Box<[u8; CELLS]>);

impl Default for Distinct {
    fn default() -> Self {
        Self(Box::new([0; CELLS]))
    }
}

impl Distinct {
    pub fn add(&mut self, key: &[u8]) {
        let hash = xxh3_64(key);
        let cell = &mut self.0[hash as usize % CELLS];
        *cell = (*cell).max(hash.leading_zeros() as u8 + 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(*other.0).for_each(|(own, other)| *own = other.max(*own));
    }

    pub fn count(&self) -> u64 {
        let (cells, empty) = (CELLS as f64, self.0.iter().filter(|&&it| it == 0).count() as f64);
        let sum: f64 = self.0.iter().map(|&cell| 0.5f64.powi(cell.into())).sum();
        let are_few = empty > cells / 16.0;
        (cells * if are_few { (cells / empty).ln() } else { 0.721 * cells / sum }) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_counts_once_however_many_parts_have_it() {
        for keys in [0u64, 1, 1000, 12_000, 300_000] {
            let [mut all, mut half] = [(); 2].map(|()| Distinct::default());
            (keys / 4..keys).for_each(|key| all.add(&key.to_le_bytes()));
            (0..keys / 2).for_each(|key| half.add(&key.to_le_bytes()));
            all.merge(&half);
            assert!(all.count().abs_diff(keys) <= keys / 20, "{} for {keys}", all.count());
        }
    }
}
