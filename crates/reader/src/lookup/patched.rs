//! A hash that is stored as a [patch](hotshard_format::patch) and a base. Its slot has both addresses, so the two
//! are read at once, as [shared](super::shared) reads. A key whose copy has the base needs only the patch.

use std::sync::Arc;

use hotshard_format::checksum::Address;
use hotshard_format::fields::Large;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use rustc_hash::FxHashMap;

use super::Lookup;
use crate::Host;
use crate::batch::Key;

/// A base's value.
pub(crate) type Base = (Address, Arc<Large>);

/// The keys that wait for one patch and its base, and what has come of those.
pub(crate) struct Join {
    pub keys: Vec<Key>,
    /// The record's bytes.
    pub patch: Option<Vec<u8>>,
    pub base: Option<Base>,
}

#[derive(Default)]
pub(crate) struct Joins {
    by_patch: FxHashMap<Address, Join>,
    /// The patches that wait for each base.
    by_base: FxHashMap<Address, Vec<Address>>,
}

impl Joins {
    /// Takes in a shared read with its record, or its failure. Gives the joins that this ends, by their patches.
    pub fn take_in(
        &mut self,
        at: Address,
        read: Option<(&[u8], Record<'_>)>,
    ) -> Vec<(Address, Join)> {
        let mut patches = self.by_base.remove(&at).unwrap_or_default();
        let base = read
            .filter(|_| !patches.is_empty())
            .map(|it| (at, Arc::new(it.1.value.to_vec().into())));
        patches.extend(self.by_patch.contains_key(&at).then_some(at));
        Vec::from_iter(patches.into_iter().filter_map(|patch| {
            let join = self.by_patch.get_mut(&patch)?;
            match patch == at {
                true => join.patch = read.map(|(bytes, _)| bytes.to_vec()),
                false => join.base.clone_from(&base),
            }
            let has_ended = read.is_none() || join.patch.is_some() && join.base.is_some();
            has_ended.then(|| self.by_patch.remove_entry(&patch))?
        }))
    }
}

impl<H: Host> Lookup<'_, H> {
    /// Reads what the key lacks of the patch at `at` and of its base.
    #[inline(never)]
    pub(super) fn join(mut self, slot: Slot, (at, length): (Address, u32)) -> Option<()> {
        let (lookups, part) = (self.batch.lookups.as_mut()?, self.key.part());
        if lookups.is_for_length(part) {
            return self.read_record(at, length);
        }
        lookups.reserve_record(part, slot.size(), false).then_some(())?;
        if !self.means.joins.by_patch.contains_key(&at) {
            let (base_at, size) = self.host.map().known_record(slot.base(), self.batch.asked)?;
            let base = self.means.copies.of(self.key).and_then(|copy| copy.base(base_at));
            if base.is_none() {
                self.begin_shared(base_at, size)?;
            }
            self.begin_shared(at, length)?;
            let Joins { by_patch, by_base } = &mut self.means.joins;
            if base.is_none() {
                by_base.entry(base_at).or_default().push(at);
            }
            by_patch.insert(at, Join { keys: Vec::new(), patch: None, base });
        }
        self.means.joins.by_patch.get_mut(&at)?.keys.push(self.key);
        self.batch.reads += 1;
        Some(())
    }

    /// Answers with the `value` that the patch at `at` has made of this base.
    pub fn joined(
        self,
        (at, patch): (Address, Record<'_>),
        base: &Base,
        value: &Arc<Large>,
    ) -> Option<()> {
        let record = patch.joined(value);
        self.batch.answer(self.host, self.key.part(), record, Some(value))?;
        self.means.copies.keep(self.key, at, record, (Some(value), Some(base)));
        Some(())
    }
}
