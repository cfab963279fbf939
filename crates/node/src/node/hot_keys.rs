//! Finds the keys that this node's callers ask for most, for operators to see.
//!
//! It samples requests where they begin, since no later place sees them all: copies answer most
//! lookups of a hot key, and others share a request or go straight to the pool. Nothing that the store
//! does depends on it.

use std::cmp::Reverse;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::time::Moment;
use hotshard_map::{HotKey, Settings};
use hotshard_reader::Copies;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Lookups;
use crate::node::mirror::Mirror;

/// Rates are counted over this long.
const WINDOW: Duration = Duration::from_secs(1);
/// A key with a thousandth of the requests then has 16 samples in a window.
const SAMPLES_PER_SECOND: u64 = 16_000;
/// At most one request in so many is sampled, which keeps the cost of each to a few nanoseconds.
const LEAST_STRIDE: u32 = 8;
/// Each time that so many samples wait, the stride doubles, as many times as there is room for.
const SURGE: usize = 4096;
const MOST_WAITING: usize = 8 * SURGE;
const REPORTED_KEYS: usize = 32;
/// Counts of samples that differ by less than this may differ by chance.
const NOISE: u32 = 8;
/// A longer key is reported by its start.
const SHOWN_BYTES: usize = 128;

struct Sample {
    of: Fingerprint,
    /// The requests that it stands for.
    weight: u32,
    is_write: bool,
    shown_bytes: u8,
}

#[derive(Default)]
struct Samples {
    list: Vec<Sample>,
    /// The start of each one's key.
    keys: Vec<u8>,
}

/// Takes samples on any thread, and never waits.
pub struct Sampler {
    /// One request in so many is sampled.
    stride: AtomicU32,
    waiting: Apart,
}

/// Keeps the lock off the cache line that every request reads.
#[derive(Default)]
#[repr(align(128))]
struct Apart(Mutex<Samples>);

impl Default for Sampler {
    fn default() -> Self {
        Self { stride: LEAST_STRIDE.into(), waiting: Apart::default() }
    }
}

impl Sampler {
    /// The stride, and where in a run of requests the first sample lies. `chance` is any number that
    /// differs from call to call, so that threads need share no count.
    #[inline]
    fn draw(&self, chance: u64) -> (u32, usize) {
        let stride = self.stride.load(Relaxed);
        let mixed = (chance ^ chance >> 17).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        (stride, ((mixed * u64::from(stride)) >> 32) as usize)
    }

    #[inline]
    pub fn offer_lookups(&self, lookups: &mut Lookups, settings: &Settings, chance: u64) {
        let (stride, mut index) = self.draw(chance);
        while index < lookups.len() {
            if lookups.is_open(index) {
                let of = lookups.fingerprint(index, settings);
                self.take(of, lookups.key(index), stride, false);
            }
            index += stride as usize;
        }
    }

    #[inline]
    pub fn offer_write(&self, key: &[u8], settings: &Settings, chance: u64) {
        if let (stride, 0) = self.draw(chance) {
            self.take(Fingerprint::of(key, settings.seed, settings.shards), key, stride, true);
        }
    }

    #[cold]
    fn take(&self, of: Fingerprint, key: &[u8], weight: u32, is_write: bool) {
        let waiting = self.waiting.0.try_lock().filter(|it| it.list.len() < MOST_WAITING);
        let Some(mut waiting) = waiting else { return };
        let shown = &key[..key.len().min(SHOWN_BYTES)];
        waiting.keys.extend_from_slice(shown);
        waiting.list.push(Sample { of, weight, is_write, shown_bytes: shown.len() as u8 });
        if waiting.list.len() % SURGE == 0 {
            self.stride.store(weight.checked_mul(2).unwrap_or(weight), Relaxed);
        }
    }
}

#[derive(Default)]
struct Count {
    samples: u32,
    requests: u64,
    writes: u64,
    /// Kept from the second sample on. Most keys have only one, which says nothing of their rate.
    key: Option<Box<[u8]>>,
}

/// Adds the samples up, on the node's thread.
#[derive(Default)]
pub struct HotKeys {
    spare: Samples,
    collected: Moment,
    window_began: Moment,
    counts: FxHashMap<Fingerprint, Count>,
    /// Of the last whole window.
    hottest: Vec<HotKey>,
}

impl HotKeys {
    /// The keys that this node's callers ask for most.
    pub fn report(&mut self, mirror: &Mirror, copies: &Copies, now: Moment) -> Vec<HotKey> {
        let hottest = self.collect(&mirror.sampler, now).iter();
        hottest.map(|hot| HotKey { has_copy: copies.has(hot.of), ..hot.clone() }).collect()
    }

    /// Takes in the samples since the last call, which should be a small part of a window ago.
    pub fn collect(&mut self, sampler: &Sampler, now: Moment) -> &[HotKey] {
        if let Some(mut waiting) = sampler.waiting.0.try_lock() {
            std::mem::swap(&mut *waiting, &mut self.spare);
            drop(waiting);
            let rate = per_second(self.count_spare(), now - self.collected);
            let stride = (rate / SAMPLES_PER_SECOND).clamp(LEAST_STRIDE.into(), 1 << 30) as u32;
            sampler.stride.store(stride, Relaxed);
            self.collected = now;
            if now - self.window_began >= WINDOW {
                self.close_window(now);
            }
        }
        &self.hottest
    }

    /// Returns the requests that the samples stand for.
    fn count_spare(&mut self) -> u64 {
        let (mut keys, mut requests) = (&self.spare.keys[..], 0);
        for Sample { of, weight, is_write, shown_bytes } in self.spare.list.drain(..) {
            let (count, key) =
                (self.counts.entry(of).or_default(), keys.split_off(..shown_bytes.into()));
            count.samples += 1;
            count.requests += u64::from(weight);
            count.writes += u64::from(weight) * u64::from(is_write);
            if count.samples == 2 {
                count.key = key.map(Box::from);
            }
            requests += u64::from(weight);
        }
        self.spare.keys.clear();
        requests
    }

    fn close_window(&mut self, now: Moment) {
        let span = now - std::mem::replace(&mut self.window_began, now);
        let mut repeated = Vec::from_iter(self.counts.drain().filter(|(_, it)| it.key.is_some()));
        // Among keys that are about equally hot, each node would otherwise report those that chance
        // has favoured there. This way all report the same ones, and the sums come out right.
        let rank = |(of, count): &(Fingerprint, Count)| (Reverse(count.samples / NOISE), of.tag());
        if repeated.len() > REPORTED_KEYS {
            repeated.select_nth_unstable_by_key(REPORTED_KEYS, rank);
        }
        let hot = |(of, count): (Fingerprint, Count)| HotKey {
            key: count.key.unwrap_or_default().into(),
            of,
            requests_per_s: per_second(count.requests, span),
            writes_per_s: per_second(count.writes, span),
            has_copy: false,
        };
        self.hottest = repeated.into_iter().take(REPORTED_KEYS).map(hot).collect();
    }
}

fn per_second(count: u64, span: Duration) -> u64 {
    (count as f64 / span.as_secs_f64().max(1e-3)) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs batches at this rate for two windows, with every tenth one's last key also written.
    fn hottest(rate: u64, mut batch: impl FnMut(u64) -> Vec<String>) -> Vec<HotKey> {
        let (sampler, mut hot, mut lookups) =
            (Sampler::default(), HotKeys::default(), Lookups::new());
        let settings = Settings { shards: 64, ..Settings::default() };
        for number in 1..=2 * rate {
            // Some clocks tick only in whole microseconds.
            let (now, keys) = (Moment(number * 1_000_000 / rate * 1000), batch(number));
            lookups.clear();
            keys.iter().for_each(|key| lookups.push(key.as_bytes()).unwrap());
            sampler.offer_lookups(&mut lookups, &settings, now.0);
            if number % 10 == 0 {
                sampler.offer_write(keys.last().unwrap().as_bytes(), &settings, number);
            }
            if number % (rate / 10) == 0 {
                assert!(sampler.waiting.0.lock().list.len() < MOST_WAITING);
                hot.collect(&sampler, now);
            }
        }
        hot.hottest.sort_by_key(|hot| Reverse(hot.requests_per_s));
        hot.hottest
    }

    #[test]
    fn a_hot_key_gets_its_rate_wherever_it_is_in_its_batches() {
        for rate in [20_000, 200_000] {
            let cold = |number: u64, at| format!("user:{}", number * 8 + at);
            let found = hottest(rate, |number| {
                let site = if number % 4 == 0 { "site".into() } else { cold(number, 7) };
                [site]
                    .into_iter()
                    .chain((0..6).map(|at| cold(number, at)))
                    .chain(["sale".into()])
                    .collect()
            });
            let [sale, site] = &found[..] else { panic!("{found:?}") };
            assert_eq!((&sale.key[..], &site.key[..]), (&b"sale"[..], &b"site"[..]));
            let near = |found: u64, true_rate: u64| found.abs_diff(true_rate) < true_rate / 6;
            assert!(
                near(sale.requests_per_s, rate * 11 / 10) && near(sale.writes_per_s, rate / 10),
                "{sale:?}"
            );
            assert!(near(site.requests_per_s, rate / 4) && site.writes_per_s == 0, "{site:?}");
        }
    }

    #[test]
    fn thousands_of_equally_hot_keys_are_not_reported_at_their_luckiest() {
        let found = hottest(300_000, |number| vec![format!("sale:{}", number * number % 6007)]);
        let mean = found.iter().map(|hot| hot.requests_per_s).sum::<u64>() / REPORTED_KEYS as u64;
        assert!(found.len() == REPORTED_KEYS && (80..220).contains(&mean), "{mean}: {found:?}");
    }
}
