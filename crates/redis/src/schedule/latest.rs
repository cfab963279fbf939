//! Finds the latest unsettled read of a key.
//!
//! Every lookup passes through here, and reads leave in the order in which they came. So nothing is
//! ever removed: each bucket is a chain from its newest read to older ones, and a search stops at the
//! first that has left.

/// A read's number in its connection.
pub type Number = usize;

/// Buckets for each read, so that most searches end at once.
const BUCKETS: usize = 4;

#[derive(Default)]
pub struct Latest {
    /// One more than the number of each bucket's newest read, or zero.
    newest: Vec<Number>,
    /// By number, in a ring.
    links: Vec<Link>,
    end: Number,
}

#[derive(Clone, Copy, Default)]
struct Link {
    hash: u64,
    /// One more than the number of the next older read in the bucket, or zero.
    older: Number,
}

impl Latest {
    /// Loads the buckets of these hashes side by side. A search would wait for each in turn.
    #[inline]
    pub fn load(&self, hashes: &[u64]) {
        let buckets = hashes.iter().filter_map(|&hash| self.newest.get(self.bucket(hash)));
        std::hint::black_box(buckets.fold(0, |all, bucket| all ^ bucket));
    }

    /// The latest read of this hash from `oldest` on.
    #[inline]
    pub fn find(&self, hash: u64, oldest: Number) -> Option<Number> {
        let mask = self.links.len().checked_sub(1)?;
        let mut next = self.newest[self.bucket(hash)];
        while next > oldest {
            let link = self.links[(next - 1) & mask];
            if link.hash == hash {
                return Some(next - 1);
            }
            next = link.older;
        }
        None
    }

    /// Adds the next read. Those before `oldest` may be forgotten.
    #[inline(always)]
    pub fn push(&mut self, hash: u64, oldest: Number) {
        if self.end - oldest >= self.links.len() {
            self.resize((2 * self.links.len()).max(16), oldest);
        }
        let (mask, bucket) = (self.links.len() - 1, self.bucket(hash));
        let mut older = std::mem::replace(&mut self.newest[bucket], self.end + 1);
        // Leaving out the read that this one repeats keeps a hot key's chain short.
        if older > oldest && self.links[(older - 1) & mask].hash == hash {
            older = self.links[(older - 1) & mask].older;
        }
        self.links[self.end & mask] = Link { hash, older };
        self.end += 1;
    }

    /// Gives back the memory of the reads before `oldest`.
    pub fn shrink(&mut self, oldest: Number) {
        let length = (self.end - oldest + 1).next_power_of_two();
        if length < self.links.len() {
            self.resize(length, oldest);
        }
    }

    #[inline]
    fn bucket(&self, hash: u64) -> usize {
        hash as usize & self.newest.len().wrapping_sub(1)
    }

    #[cold]
    fn resize(&mut self, length: usize, oldest: Number) {
        let resized = Self {
            newest: vec![0; BUCKETS * length],
            links: vec![Link::default(); length],
            end: oldest,
        };
        let Self { links, end, .. } = std::mem::replace(self, resized);
        (oldest..end).for_each(|number| self.push(links[number % links.len()].hash, oldest));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_what_a_search_of_the_list_would() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut latest, mut all, mut oldest) = (Latest::default(), Vec::new(), 0);
        for _ in 0..100_000 {
            // Few hashes, many of which share a bucket.
            let hash = rng.u64(..8) << 32 | rng.u64(..20);
            let expected = (oldest..all.len()).rfind(|&number| all[number] == hash);
            assert_eq!(latest.find(hash, oldest), expected);
            latest.push(hash, oldest);
            all.push(hash);
            if rng.u8(..100) == 0 {
                oldest = rng.usize(oldest..=all.len());
                latest.shrink(oldest);
            }
        }
    }
}
