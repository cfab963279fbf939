//! Lookups that are led to one record share one read of it.
//!
//! A record never changes, so it does not matter that the read may have left before a lookup began. Each lookup
//! reads its own slot, and its claim rests on that alone.

use hotshard_format::checksum::Address;
use rustc_hash::FxHashMap;

use super::{Lookup, Means};
use crate::Host;
use crate::batch::Key;
use crate::lookups::LARGE;
use crate::parcels::Step;

/// Large records are shared, and those of hot keys from this length on. A shorter one costs no more to read again.
pub(super) const LEAST_HOT: u32 = 512;

/// The keys that wait for each shared read.
pub(crate) type Fetches = FxHashMap<Address, Vec<Key>>;

impl Means {
    /// Adds a shared read, unless it is large and there is no room for it.
    pub fn fetch(&mut self, host: &impl Host, at: Address, length: u32, toss: u32) -> Option<()> {
        let (server, offset) = self.parcels.replica(host.map(), at, toss)?;
        let has_room = || self.parcels.gathered(server) < host.room(server);
        ((length as usize) < LARGE || has_room()).then_some(())?;
        self.parcels.read(server, [(offset, length)], Key::NONE, Step::Shared(at));
        Some(())
    }
}

impl<H: Host> Lookup<'_, H> {
    #[inline(never)]
    pub(super) fn share(mut self, at: Address, length: u32, is_plain: bool) -> Option<()> {
        let (lookups, key) = (self.batch.lookups.as_mut()?, self.key);
        lookups.reserve_record(key.part(), length, is_plain).then_some(())?;
        self.begin_shared(at, length)?.push(key);
        self.batch.reads += 1;
        Some(())
    }

    /// Has the record read, unless that is under way or there is no room. Gives the keys that wait for it.
    pub(super) fn begin_shared(&mut self, at: Address, length: u32) -> Option<&mut Vec<Key>> {
        if !self.means.fetches.contains_key(&at) {
            let bytes = length as usize;
            (bytes < LARGE || self.means.parcels.bytes + bytes <= self.means.window)
                .then_some(())?;
            self.means.fetch(self.host, at, length, self.key.toss())?;
        }
        Some(self.means.fetches.entry(at).or_default())
    }
}
