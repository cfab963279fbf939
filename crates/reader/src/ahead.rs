//! Starts to load what the next keys' steps will need. A round trip lies between two steps of a key, and by
//! then little of that is still in the processor's caches.

use std::ops::Range;

use hotshard_format::Fingerprint;
use hotshard_map::Map;
use hotshard_wire::prefetch::{prefetch, prefetch_whole};
use slab::Slab;

use crate::Copies;
use crate::batch::Batch;
use crate::parcels::Want;

/// The results whose loads overlap.
pub const STRIDE: usize = 16;

#[inline]
fn shard(map: &Map, of: Fingerprint) {
    let row = &map.shards[of.shard().index()];
    prefetch_whole(&row.tables);
    prefetch(&row.placement);
    prefetch(&row.start);
}

/// For keys that are about to begin.
#[inline]
pub fn keys(map: &Map, copies: &Copies, batch: &mut Batch, parts: Range<usize>) {
    let Some(lookups) = &mut batch.lookups else { return };
    for part in parts.clone() {
        let of = lookups.fingerprint(part, &map.settings);
        shard(map, of);
        copies.prefetch_set(of);
    }
    parts.for_each(|part| copies.prefetch_copy(lookups.fingerprint(part, &map.settings)));
}

/// For results that are two strides away.
#[inline]
pub fn later(batches: &Slab<Batch>, wants: &[(Want, u32)]) {
    for key in wants.iter().filter_map(|(want, _)| want.key()) {
        let (batch, part) = (&batches[key.batch as usize], usize::from(key.part));
        prefetch(&batch.claims[part]);
        batch.lookups.iter().for_each(|lookups| lookups.prefetch_item(part));
    }
}

/// For those of the next stride.
#[inline]
pub fn next(map: &Map, copies: &Copies, batches: &mut Slab<Batch>, wants: &[(Want, u32)]) {
    for &(want, length) in wants {
        let Some(key) = want.key() else { continue };
        let Some(lookups) = &mut batches[key.batch as usize].lookups else { continue };
        let of = lookups.fingerprint(key.part.into(), &map.settings);
        match want {
            Want::Record(..) => {
                lookups.prefetch_key(key.part.into());
                lookups.expect(length);
            }
            Want::Cell(..) | Want::Silence(_) => {
                shard(map, of);
                copies.prefetch_copy(of);
                lookups.prefetch_key(key.part.into());
            }
            _ => shard(map, of),
        }
    }
}
