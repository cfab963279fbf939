//! Finds the keys that are asked for again and again, in fixed memory.
//!
//! Each fingerprint has one cell, which it shares with many others and takes over when it comes. A
//! key is hot if it comes back several times before the cell is lost. Time is thus measured in
//! requests, so the sketch forgets as fast as traffic passes and needs no clock.

use hotshard_format::Fingerprint;

const CELLS: usize = 1 << 15;
/// The sightings that make a key hot.
const SIGHTINGS: u16 = 3;
const COUNT: u16 = 0b11;

pub struct Sketch {
    /// 14 bits of the fingerprint's hash, then a count.
    cells: Box<[u16; CELLS]>,
}

impl Default for Sketch {
    fn default() -> Self {
        Self { cells: Box::new([0; CELLS]) }
    }
}

/// The fingerprint's cell, and the mark by which the cell knows it.
#[inline]
fn locate(of: Fingerprint) -> (usize, u16) {
    let hash = of.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    ((hash >> 16) as usize % CELLS, hash as u16 & !COUNT)
}

impl Sketch {
    #[inline]
    pub fn prefetch(&self, of: Fingerprint) {
        hotshard_wire::prefetch::prefetch(&self.cells[locate(of).0]);
    }

    /// Notes a request, and says whether it makes the key hot. The count then starts again.
    #[inline]
    pub fn sees(&mut self, of: Fingerprint) -> bool {
        let (at, mark) = locate(of);
        let cell = &mut self.cells[at];
        let count = if *cell & !COUNT == mark { (*cell & COUNT) + 1 } else { 1 };
        *cell = mark | (count % SIGHTINGS);
        count == SIGHTINGS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_rare_hot_key_among_cold_ones() {
        let of = |key: u64| Fingerprint::of(&key.to_le_bytes(), 1, 64);
        let mut sketch = Sketch::default();
        let (mut hot, mut cold) = (0, 0);
        for round in 0..60 {
            cold += (1..5000).filter(|key| sketch.sees(of(round * 5000 + key))).count();
            hot += usize::from(sketch.sees(of(0)));
        }
        assert!(hot >= 12 && cold == 0, "hot {hot}, cold {cold}");
    }
}
