//! The keys of a data set, and their names in the store.

use serde::{Deserialize, Serialize};

use super::Workload;

pub const KEY_BYTES: usize = 16;
const PREFIXES: [[u8; 8]; 4] = [*b"budgets:", *b"feature:", *b"missing:", *b"session:"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    Budget,
    Feature,
    /// Asked for, and never written.
    Missing,
    /// Absent at first. It is put with a short expiry, and deleted.
    Fleeting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key {
    pub kind: Kind,
    pub id: u32,
}

impl Key {
    /// Its kind and its id in hex, such as `feature:0001e240`.
    #[inline]
    pub fn name(self) -> [u8; KEY_BYTES] {
        const ONES: u64 = 0x0101_0101_0101_0101;
        // Spreads the eight nibbles over eight bytes, then turns all into digits at once.
        let mut nibbles = u64::from(self.id);
        nibbles = (nibbles | nibbles << 16) & 0x0000_ffff_0000_ffff;
        nibbles = (nibbles | nibbles << 8) & 0x00ff_00ff_00ff_00ff;
        nibbles = (nibbles | nibbles << 4) & (15 * ONES);
        let letters = ((nibbles + 6 * ONES) >> 4) & ONES;
        let digits = nibbles + u64::from(b'0') * ONES + letters * u64::from(b'a' - b'9' - 1);
        let prefix = u64::from_be_bytes(PREFIXES[self.kind as usize]);
        (u128::from(prefix) << 64 | u128::from(digits)).to_be_bytes()
    }

    /// Whether a name is that of a feature, be it one that does not exist.
    #[inline]
    pub fn names_feature(name: &[u8]) -> bool {
        [Kind::Feature, Kind::Missing]
            .iter()
            .any(|&kind| name.starts_with(&PREFIXES[kind as usize]))
    }

    /// What a budget holds before its first increment. No two budgets ever hold the same number,
    /// so a counter too says which key it belongs to.
    #[inline]
    pub fn opening_balance(self) -> i64 {
        (i64::from(self.id) + 1) << 32
    }
}

impl std::fmt::Display for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.name().escape_ascii().fmt(f)
    }
}

/// How many keys of each kind exist.
#[derive(Clone, Copy, Debug)]
pub struct Keyspace {
    pub budgets: u32,
    pub features: u32,
    /// These come on top of the data set's keys.
    pub fleeting: u32,
}

impl Keyspace {
    pub fn new(workload: &Workload, keys: u32) -> Self {
        let part = |share: f64| (f64::from(keys) * share).ceil() as u32;
        let budgets = part(workload.data.budget_share);
        let fleeting = workload.fleeting.map_or(0, |fleeting| part(fleeting.key_share));
        Self { budgets, features: keys - budgets, fleeting }
    }

    /// The number of ids that keys of this kind can have.
    #[inline]
    pub fn count(&self, kind: Kind) -> u32 {
        match kind {
            Kind::Budget => self.budgets,
            Kind::Feature | Kind::Missing => self.features,
            Kind::Fleeting => self.fleeting,
        }
    }

    /// The keys that generator `index` of `count` loads.
    pub fn share(self, index: u32, count: u32) -> impl Iterator<Item = Key> {
        [Kind::Budget, Kind::Feature, Kind::Fleeting].into_iter().flat_map(move |kind| {
            (index..self.count(kind)).step_by(count as usize).map(move |id| Key { kind, id })
        })
    }

    /// The size of all keys and values. A budget's value has about 16 digits, and a field has 4
    /// bytes beside its value.
    pub fn data_bytes(&self, workload: &Workload) -> u64 {
        u64::from(self.budgets) * (KEY_BYTES as u64 + 16)
            + u64::from(self.features)
                * u64::from(workload.data.feature_bytes + 4 * u32::from(workload.data.hash_fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_the_id_in_hex() {
        for id in [0, 9, 10, 0x0123_4567, 0x89ab_cdef, u32::MAX] {
            assert_eq!(Key { kind: Kind::Feature, id }.to_string(), format!("feature:{id:08x}"));
        }
    }

    #[test]
    fn shares_cover_each_key_once() {
        let space = Keyspace { budgets: 2, features: 100, fleeting: 1 };
        let all: Vec<Key> = (0..7).flat_map(|index| space.share(index, 7)).collect();
        assert_eq!(all.len(), 103);
        assert_eq!(all.iter().collect::<std::collections::HashSet<_>>().len(), 103);
    }
}
