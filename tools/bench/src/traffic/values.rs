//! Values that describe themselves.
//!
//! A feature's value is six little-endian words (key id, version, writer, serial, length, and a
//! checksum of those five) and then a cut from a pool of random bytes. The checksum picks the cut,
//! so a reader can compare every byte with what was written. As a hash, it has those words in its
//! first field and the cut in equal pieces in the others.

use hotshard_client::{Content, Fields, FieldsBuf, Kind, MAX_VALUE};
use hotshard_wire::prefetch::prefetch_span;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Workload;
use super::keys::KEY_BYTES;

const HEADER_BYTES: usize = 24;
const MARK_BYTES: usize = 4;
const CHECKED_BYTES: usize = 20;
pub const LEAST_FEATURE_BYTES: usize = KEY_BYTES + HEADER_BYTES;
/// Few enough that the pool stays in the processor's nearest cache.
const CUTS: usize = 8192;
/// How many lengths values are given. A heavy tail needs more, so that it reaches far.
const LENGTHS: usize = 1 << 12;
const TAILED_LENGTHS: usize = 1 << 16;
/// It leaves room for the names of fields, or for a mark.
const LONGEST: usize = MAX_VALUE - 1024;
/// Most values are shorter than this.
const USUAL_BYTES: usize = 1024;

pub fn field_name(nth: u8) -> [u8; 2] {
    [b'f', b'a' + nth]
}

/// Which write made a value. The default is the preload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// Counts the key's writes in the order in which they began, in the writer's ledger.
    pub version: u32,
    pub writer: u32,
    /// Counts the writer's puts.
    pub serial: u32,
}

/// Makes and verifies the values of one data set.
pub struct Values {
    seed: u64,
    pool: Vec<u8>,
    /// As many as a power of two.
    lengths: Vec<u32>,
    hash_fields: u8,
}

impl Values {
    pub fn new(workload: &Workload, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let sizes: Vec<f64> = match workload.data.pareto {
            Some(shape) => {
                let rarer = |nth| (nth as f64 + 0.5) / TAILED_LENGTHS as f64;
                (0..TAILED_LENGTHS).map(|nth| rarer(nth).powf(-shape.recip())).collect()
            }
            None => {
                let draw = |_| (workload.data.sigma * rng.sample::<f64, _>(StandardNormal)).exp();
                (0..LENGTHS).map(draw).collect()
            }
        };
        let lengths = lengths(&sizes, f64::from(workload.data.feature_bytes) - KEY_BYTES as f64);
        let mut pool = vec![0; CUTS + lengths.iter().fold(0, |most, &it| most.max(it as usize))];
        rng.fill_bytes(&mut pool);
        Self { seed, pool, lengths, hash_fields: workload.data.hash_fields }
    }

    /// The length of what a writer's put number `serial` gives to feature `id`.
    #[inline]
    pub fn length(&self, id: u32, serial: u32) -> &u32 {
        let choice = xxh3_64_with_seed(&id.to_le_bytes(), serial.into());
        &self.lengths[choice as usize & (self.lengths.len() - 1)]
    }

    /// Starts to load the bytes that values are cut from.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_span(self.pool.as_ptr(), self.pool.len().min(CUTS + USUAL_BYTES));
    }

    /// The value that the write `stamp` gives to feature `id`, in the memory of `value`.
    #[inline]
    pub fn make(&self, id: u32, stamp: Stamp, mut value: Vec<u8>) -> Vec<u8> {
        let length = *self.length(id, stamp.serial);
        value.clear();
        value.reserve(USUAL_BYTES.max(length as usize + MARK_BYTES));
        for word in [id, stamp.version, stamp.writer, stamp.serial, length] {
            value.extend_from_slice(&word.to_le_bytes());
        }
        let checksum = self.checksum(&value);
        value.extend_from_slice(&checksum.to_le_bytes());
        let cut = checksum as usize % CUTS;
        value.extend_from_slice(&self.pool[cut..][..length as usize - HEADER_BYTES]);
        value
    }

    /// A feature's value as the fields of a hash, if features are hashes.
    #[inline]
    pub fn split(&self, value: &[u8]) -> Option<FieldsBuf> {
        let (header, body) = value.split_at(HEADER_BYTES);
        (self.hash_fields > 0).then(|| self.fields(header, body).collect())
    }

    #[inline]
    fn fields<'a>(
        &self,
        header: &'a [u8],
        body: &'a [u8],
    ) -> impl Iterator<Item = ([u8; 2], &'a [u8])> {
        let piece = body.len().div_ceil(usize::from(self.hash_fields) - 1);
        let edge = move |nth: u8| (usize::from(nth) * piece).min(body.len());
        let pieces = (1..self.hash_fields).map(move |nth| &body[edge(nth - 1)..edge(nth)]);
        (0..).map(field_name).zip([header].into_iter().chain(pieces))
    }

    /// The write that made `content`, if it is whole and belongs to feature `id`.
    #[inline(always)]
    pub fn verify(&self, id: u32, content: Content<'_>) -> Option<Stamp> {
        match (content.kind, self.hash_fields) {
            (Kind::String, 0) => self.verify_string(id, content.value),
            (Kind::Hash, 1..) => self.verify_hash(id, Fields::new(content.value)),
            _ => None,
        }
    }

    #[inline(always)]
    fn verify_string(&self, id: u32, value: &[u8]) -> Option<Stamp> {
        let (header, body) = value.split_first_chunk()?;
        self.read_header(id, header).filter(|(_, cut)| *cut == body).map(|(stamp, _)| stamp)
    }

    fn verify_hash(&self, id: u32, fields: Fields<'_>) -> Option<Stamp> {
        let header = fields.iter().next()?.1;
        let (stamp, cut) = self.read_header(id, header.try_into().ok()?)?;
        let mut found = fields.iter();
        let same = |(name, piece): ([u8; 2], _)| found.next() == Some((&name[..], piece));
        (self.fields(header, cut).all(same) && found.next().is_none()).then_some(stamp)
    }

    /// The write that a header names, and the bytes that must follow it.
    #[inline(always)]
    fn read_header(&self, id: u32, header: &[u8; HEADER_BYTES]) -> Option<(Stamp, &[u8])> {
        let words = header.as_chunks::<4>().0;
        let [key, version, writer, serial, length, checksum] =
            std::array::from_fn(|at| u32::from_le_bytes(words[at]));
        let whole = key == id && checksum == self.checksum(&header[..CHECKED_BYTES]);
        let cut = self.pool[checksum as usize % CUTS..]
            .get(..(length as usize).checked_sub(HEADER_BYTES)?)?;
        whole.then_some((Stamp { version, writer, serial }, cut))
    }

    /// A string that also carries `mark`. It is mixed into the id, so the checksum covers it.
    pub fn make_marked(&self, id: u32, stamp: Stamp, mark: u32) -> Vec<u8> {
        let mut value = self.make(id ^ mark, stamp, Vec::new());
        value.extend_from_slice(&mark.to_le_bytes());
        value
    }

    /// The write that made a marked string, and its mark.
    pub fn verify_marked(&self, id: u32, content: Content<'_>) -> Option<(Stamp, u32)> {
        let (value, mark) =
            content.value.split_last_chunk().filter(|_| content.kind == Kind::String)?;
        let mark = u32::from_le_bytes(*mark);
        Some((self.verify_string(id ^ mark, value)?, mark))
    }

    #[inline(always)]
    fn checksum(&self, words: &[u8]) -> u32 {
        xxh3_64_with_seed(words, self.seed) as u32
    }
}

/// Lengths in proportion to `sizes`, as far as a value's bounds allow. They are scaled to have this
/// mean themselves, so that no seed and no shape makes the data lighter than another.
fn lengths(sizes: &[f64], mean: f64) -> Vec<u32> {
    let bounded = |length: f64| length.clamp(HEADER_BYTES as f64, LONGEST as f64);
    let total = |scale: f64| sizes.iter().map(|size| bounded(size * scale)).sum::<f64>();
    let scale = (0..16).fold(mean, |scale, _| scale * mean * sizes.len() as f64 / total(scale));
    sizes.iter().map(|size| bounded(size * scale).round() as u32).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_change_to_a_string_or_a_hash_is_seen() {
        let stamp = Stamp { version: 3, writer: 2, serial: 77 };
        for (name, kind, other) in
            [("auction", Kind::String, Kind::Hash), ("auction-hashes", Kind::Hash, Kind::String)]
        {
            let [values, foreign] = [1, 2].map(|seed| Values::new(&Workload::named(name), seed));
            let value = values.make(5, stamp, Vec::new());
            let value = values.split(&value).map_or(value, FieldsBuf::into_bytes);
            let whole = Content { kind, value: &value, expires: None };
            assert_eq!(values.verify(5, whole), Some(stamp));
            assert_eq!(values.verify(6, whole), None);
            assert_eq!(values.verify(5, Content { kind: other, ..whole }), None);
            assert_eq!(foreign.verify(5, whole), None);
            for at in 0..value.len() {
                let mut flipped = value.clone();
                flipped[at] ^= 1;
                assert_eq!(values.verify(5, Content { value: &flipped, ..whole }), None);
                assert_eq!(values.verify(5, Content { value: &value[..at], ..whole }), None);
            }
        }
    }

    #[test]
    fn features_have_the_mean_size() {
        let values = Values::new(&Workload::named("auction"), 3);
        let size = |id| KEY_BYTES + values.make(id, Stamp::default(), Vec::new()).len();
        let mean = (0..200_000).map(size).sum::<usize>() as f64 / 200_000.0;
        assert!((mean - 375.0).abs() < 2.0, "{mean}");
    }

    #[test]
    fn a_heavy_tail_reaches_far_and_keeps_the_mean() {
        for seed in 0..5 {
            let lengths = Values::new(&Workload::find("heavy-tail", seed).unwrap(), seed).lengths;
            let mean = lengths.iter().copied().map(f64::from).sum::<f64>() / lengths.len() as f64;
            assert!((mean - 359.0).abs() < 1.0 && lengths[0] > 200_000, "{mean} {}", lengths[0]);
        }
    }
}
