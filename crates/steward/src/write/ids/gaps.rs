//! Tells a chunk that was given up with other lost data from one that has expired. Both are just absent.
//!
//! A chunk begins with the last id of the one before, so it shows when that one's time comes.

use std::collections::BTreeMap;

use hotshard_format::ids::MapVersion;
use hotshard_format::seen::{Horizon, Seen, Until};

/// Only a chunk that [stands in](super::Recent::regain_some) for a lost record's ids has a multiple of this.
pub const STAND_IN: u64 = 1 << 32;

/// What the reads of one key's chunks have shown while lost ids may still be repeated.
#[derive(Default)]
pub struct Gaps {
    /// The newest chunk that was absent. All older ones expire before it.
    absent: Option<u64>,
    ends: BTreeMap<u64, Until>,
    /// The best [receipt](Seen::receipt).
    receipt: Option<(MapVersion, u64)>,
}

impl Gaps {
    pub fn read(&mut self, number: u64, ids: &[Seen]) {
        self.note_receipts(ids);
        match ids.first() {
            Some(first) => {
                number.checked_sub(1).into_iter().for_each(|it| self.ends(it, first.until()))
            }
            None => self.absent = self.absent.max(Some(number)),
        }
    }

    pub fn note_receipts(&mut self, ids: &[Seen]) {
        self.receipt = self.receipt.max(ids.iter().filter_map(Seen::as_receipt).max());
    }

    /// Whether no id that is still missing has charged the key's value. That is so if they were lost together
    /// with it, or if a restore in this `era` has given all back. `listed` are the ids in its record.
    #[cold]
    pub fn are_harmless(&mut self, era: MapVersion, listed: &[Seen]) -> bool {
        let Some(number) = self.absent else { return false };
        if self.receipt <= Some((era, number)) {
            self.note_receipts(listed);
        }
        self.receipt > Some((era, number)) || number > 0 && number.is_multiple_of(STAND_IN)
    }

    /// Whether a chunk that is absent may have been lost.
    pub fn may_cover(&self, number: u64) -> bool {
        self.absent >= Some(number)
    }

    /// Takes note that none of a chunk's ids outlasts `until`.
    pub fn ends(&mut self, number: u64, until: Until) {
        self.ends.insert(number, until);
    }

    /// Whether ids may be missing whose time has not come. It means nothing until all chunks are read.
    #[inline]
    pub fn hide_ids(&self, horizon: Horizon) -> bool {
        self.absent.is_some_and(|it| !self.ends.get(&it).is_some_and(|end| end.has_come(horizon)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hotshard_format::seen::IdUse;
    use hotshard_format::time::Uptime;
    use hotshard_format::write::{Outcome, WriteId};

    use super::*;

    #[test]
    fn an_absent_chunk_is_lost_unless_the_next_shows_that_it_has_expired() {
        let until = Until::after(Uptime(10), Duration::ZERO);
        let ids = [Seen::new(
            WriteId::new("a").unwrap().digest(),
            IdUse::Spend,
            &Ok(Outcome::default()),
            until,
        )];
        let hides = |chunks: &[&[Seen]], uptime| {
            let mut gaps = Gaps::default();
            (0..chunks.len()).rev().for_each(|at| gaps.read(at as u64, chunks[at]));
            gaps.hide_ids(Horizon::at(Uptime(uptime), Duration::ZERO))
        };
        assert!(hides(&[&[], &[], &ids], 13) && !hides(&[&[], &[], &ids], 14));
        assert!(hides(&[&[], &ids, &[]], 14) && !hides(&[&ids, &ids], 13));
    }
}
