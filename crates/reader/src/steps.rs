//! Takes many keys through one [step](crate::lookup) each.

use std::sync::Arc;

use hotshard_format::checksum::Address;
use hotshard_format::record::Record;

use crate::atlas::Atlas;
use crate::batch::{Batch, Key};
use crate::lookup::patched::Join;
use crate::lookup::{Lookup, Means};
use crate::lookups::LARGE;
use crate::parcels::{Source, Step, Want};
use crate::{Host, ahead};

pub(crate) struct Steps<'a, H> {
    pub host: &'a H,
    pub atlas: &'a Atlas,
    pub means: &'a mut Means,
    pub batches: &'a mut [Batch],
    /// Gets each batch whose last step ends.
    pub unjudged: &'a mut Vec<u32>,
}

/// Goes on with a key whose wait has ended. A closure would not always be inlined.
macro_rules! step {
    ($steps:ident, $key:expr, |$lookup:pat_param| $next:expr) => {{
        let batch = &mut $steps.batches[$key.batch()];
        batch.reads -= 1;
        if let Some($lookup) = Lookup::new($steps.host, $steps.atlas, $steps.means, batch, $key) {
            $next;
        }
        if batch.reads == 0 {
            $steps.unjudged.push($key.batch() as u32);
        }
    }};
}

impl<H: Host> Steps<'_, H> {
    #[inline(never)]
    pub fn begin(self, keys: &[Key]) {
        ahead::keys(self.atlas, self.means, keys);
        for &key in keys {
            step!(self, key, |it| it.begin());
        }
    }

    /// Takes the results for `wants` from the front of `results`, and returns the rest.
    #[inline(never)]
    pub fn take_in<'r>(mut self, from: Source, wants: &[Want], mut results: &'r [u8]) -> &'r [u8] {
        use Source::{Owner, Server};
        ahead::answers(self.batches, wants);
        for &Want { key, ref step, length } in wants {
            let bytes = results.split_off(..length as usize).expect("each request has its result");
            let Means { circles, spills, .. } = &mut *self.means;
            match (step, from) {
                (Step::Home, Server(id)) => step!(self, key, |it| it.home_read(id, bytes)),
                (&Step::Record(at), _) => step!(self, key, |it| it.record_read(at, bytes)),
                (&Step::Cell(at), Server(id)) => step!(self, key, |it| it.cell_read(id, at, bytes)),
                (Step::Overflow, Server(id)) => step!(self, key, |it| it.overflow_read(id, bytes)),
                (Step::All, Server(id)) => step!(self, key, |it| it.all_read(id, bytes)),
                (Step::Location, Owner(id)) => step!(self, key, |it| it.located(id, bytes)),
                (Step::Silence, Owner(id)) => step!(self, key, |it| it.vouched(id)),
                (&Step::Other(at, is_second), Server(id)) => {
                    step!(self, key, |it| it.compared(id, (at, is_second), bytes));
                }
                (&Step::Shared(at), _) => self.end_fetch(at, Some(bytes)),
                (&Step::Floor(check), Server(id)) => circles.heard(self.host, check, id, bytes),
                (Step::Watermarks, _) => circles.watermarks.heard(self.host.map(), bytes),
                (&Step::Sweep(shard), _) => spills.swept(shard, bytes),
                (&Step::Tags(shard), _) => spills.told(shard, results),
                (Step::Presence, _) => {}
                _ => unreachable!("{step:?} is not asked of {from:?}"),
            }
        }
        results
    }

    /// Gives a record to all who wait for it, or leaves them open.
    #[inline(never)]
    fn end_fetch(&mut self, at: Address, bytes: Option<&[u8]>) {
        let record = bytes.and_then(|bytes| Record::decode(bytes, at, self.host.checksums()));
        if let (Some(bytes), None) = (bytes, record) {
            self.means.suspects.records.push((at, bytes.len() as u32));
        }
        let keys = self.means.fetches.remove(&at).expect("a shared read has its keys");
        let large = record.map(|it| it.value).filter(|it| it.len() >= LARGE && !keys.is_empty());
        let large = large.map(|value| Arc::new(value.to_vec().into()));
        for key in keys {
            step!(self, key, |it| record.map(|record| it.answer(at, record, large.as_ref())));
        }
        for (at, join) in self.means.joins.take_in(at, bytes.zip(record)) {
            self.end_join(at, join);
        }
    }

    /// The same for the value that a patch makes of its base.
    fn end_join(&mut self, at: Address, Join { keys, patch, base }: Join) {
        let record = patch.as_ref().and_then(|it| Record::decode(it, at, self.host.checksums()));
        let all = record.zip(base).and_then(|(record, base)| {
            let patch = record.as_patch().filter(|it| it.base().0 == base.0)?;
            Some((record, Arc::new(patch.applied_to(&base.1)?.into()), base))
        });
        for key in keys {
            step!(self, key, |it| all.as_ref().map(|(patch, value, base)| it.joined(
                (at, *patch),
                base,
                value
            )));
        }
    }

    #[inline(never)]
    pub fn follow_found(self) {
        for nth in 0..self.means.found.len() {
            let (key, slot) = self.means.found[nth];
            step!(self, key, |it| it.follow(slot));
        }
        self.means.found.clear();
    }

    /// Makes up for a request that will have no result.
    pub fn repeat(mut self, Want { key, step, length }: Want) {
        use Step::*;
        match step {
            Home | All | Cell(_) | Other(..) | Location | Silence => {
                step!(self, key, |mut it| it.read_home());
            }
            Overflow => step!(self, key, |it| it.read_overflow()),
            Record(at) => step!(self, key, |it| it.read_record(at, length)),
            Shared(at) if self.means.fetch(self.host, at, length, 0).is_some() => {}
            Shared(at) => self.end_fetch(at, None),
            Floor(number) => self.means.circles.lost(number),
            Sweep(shard) | Tags(shard) => self.means.spills.lost(shard),
            Watermarks | Presence => {}
        }
    }
}
