//! A patch: what a long hash's record holds in place of its value, when most of that lies in an earlier record.
//!
//! That record is its *base*, and is always whole. A patch has every change since, so there are no chains.
//! After its head it is a list of steps, each of which adds some bytes of its own and then a *run* of the base's.

mod runs;

use serde_bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use self::runs::Run;
use crate::checksum::Address;
use crate::encoding::append;
use crate::fields::MARK_BYTES;
use crate::ids::{MapVersion, SegmentId};

#[derive(Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    /// The value's own first bytes, which say when the first of its fields expires.
    start: [u8; MARK_BYTES],
    length: U32,
    /// The base's address, and the size that its slot had.
    born: U64,
    segment: U32,
    offset: U32,
    size: U32,
    written: U32,
}

/// Bytes of its own, then how many of the base's to skip and how many to take.
type Step<'a> = (&'a Bytes, u32, u32);

/// The value of a record whose [role](crate::record::Role) is that of a patch.
#[derive(Clone, Copy, Debug)]
pub struct Patch<'a> {
    head: &'a Head,
    steps: &'a [u8],
}

impl<'a> Patch<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        Head::ref_from_prefix(bytes).ok().map(|(head, steps)| Self { head, steps })
    }

    /// The patch that gives `new`, for a hash that holds `old`. That is the value of the base at this
    /// address and of this size, or else what the `last` patch makes of it.
    pub fn encode(
        (at, size): (Address, u32),
        last: Option<Patch<'_>>,
        old: &[u8],
        new: &[u8],
    ) -> Option<Vec<u8>> {
        let head = Head {
            start: *new.first_chunk()?,
            length: (new.len() as u32).into(),
            born: at.born.0.into(),
            segment: at.segment.0.into(),
            offset: at.offset.into(),
            size: size.into(),
            written: last.map_or(0, Patch::written).into(),
        };
        let kept = runs::between(old, new);
        let kept = if let Some(last) = last { runs::chained(&last.runs(), &kept) } else { kept };
        let (mut bytes, mut from, mut to) = (head.as_bytes().to_vec(), 0, 0);
        let mut add = |step: Step<'_>| append(&step, &mut bytes);
        for run in kept {
            add((Bytes::new(&new[to..run.to]), (run.from - from) as u32, run.length as u32));
            (from, to) = (run.from + run.length, run.to + run.length);
        }
        if to < new.len() {
            add((Bytes::new(&new[to..]), 0, 0));
        }
        Some(bytes)
    }

    /// Where the base lies, and its size.
    #[inline]
    pub fn base(self) -> (Address, u32) {
        let Head { born, segment, offset, size, .. } = self.head;
        let (segment, born) = (SegmentId(segment.get()), MapVersion(born.get()));
        (Address { segment, born, offset: offset.get() }, size.get())
    }

    /// The length of the value that it gives.
    pub fn length(self) -> usize {
        self.head.length.get() as usize
    }

    /// The bytes that it and all earlier patches of its base have taken.
    pub fn written(self) -> u32 {
        self.head.written.get().saturating_add((size_of::<Head>() + self.steps.len()) as u32)
    }

    /// The value that it makes of its base's.
    pub fn applied_to(self, mut base: &[u8]) -> Option<Vec<u8>> {
        let mut value = Vec::with_capacity(self.length().min(base.len() + self.steps.len()));
        for (own, skipped, taken) in self.steps() {
            base.split_off(..skipped as usize)?;
            value.extend_from_slice(own);
            value.extend_from_slice(base.split_off(..taken as usize)?);
        }
        (value.len() == self.length()).then_some(value)
    }

    fn steps(self) -> impl Iterator<Item = Step<'a>> {
        let mut rest = self.steps;
        std::iter::from_fn(move || {
            let step;
            (step, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(step)
        })
    }

    fn runs(self) -> Vec<Run> {
        let mut last = Run::default();
        Vec::from_iter(self.steps().map(|(own, skipped, taken)| {
            let (from, to) = (last.from + last.length, last.to + last.length);
            last =
                Run { from: from + skipped as usize, to: to + own.len(), length: taken as usize };
            last
        }))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::fields::{Field, Fields, FieldsBuf};
    use crate::time::UnixMillis;

    const BASE: (Address, u32) =
        (Address { segment: SegmentId(3), born: MapVersion(9), offset: 64 }, 4096);

    type Model = Vec<(String, Vec<u8>, Option<UnixMillis>)>;

    fn stored(model: &Model) -> Vec<u8> {
        let mut all = FieldsBuf::stored(model.iter().filter_map(|it| it.2).min(), 0);
        all.extend(model.iter().map(|(name, value, expires)| Field {
            name: name.as_bytes(),
            value,
            expires: *expires,
        }));
        all.into_bytes()
    }

    proptest! {
        #[test]
        fn a_patch_gives_the_value_and_takes_about_what_has_changed(
            width in 0usize..300,
            groups in vec(vec((0u8..4, 0usize..320, vec(0u8..3, 0..20), 0u64..4), 0..5), 1..20),
        ) {
            let mut model = Model::from_iter((0..300).map(|nth| (format!("f{nth}"), vec![1; width], None)));
            let (base, mut patch, mut changes, mut written) = (stored(&model), Vec::new(), 0, 0);
            for group in groups {
                let old = stored(&model);
                for (action, nth, value, time) in group {
                    let (name, expires) = (format!("f{nth}"), (time > 0).then_some(UnixMillis(time)));
                    match (action, model.iter().position(|it| it.0 == name)) {
                        (0, Some(at)) => drop(model.remove(at)),
                        (1, Some(at)) => model[at].2 = expires,
                        (_, Some(at)) => model[at].1 = value,
                        (_, None) => model.push((name, value, expires)),
                    }
                    changes += 1;
                }
                let new = stored(&model);
                patch = Patch::encode(BASE, Patch::decode(&patch), &old, &new).unwrap();
                let (read, length) = (Patch::decode(&patch).unwrap(), patch.len());
                written += length as u32;
                prop_assert_eq!((read.base(), read.written()), (BASE, written));
                prop_assert_eq!(Fields::new(&patch).earliest(), Fields::new(&new).earliest());
                prop_assert_eq!(read.applied_to(&base), Some(new));
                prop_assert!(length <= 64 + 128 * changes, "{length} bytes for {changes} changes");
            }
        }

        #[test]
        fn any_bytes_can_be_patched_to_any_others(
            values in vec(vec(prop_oneof![0u8..3, 0x7Fu8..0x83], MARK_BYTES..400), 2..6),
        ) {
            let mut patch = Vec::new();
            for [old, new] in values.windows(2).map(|pair| [&pair[0], &pair[1]]) {
                patch = Patch::encode(BASE, Patch::decode(&patch), old, new).unwrap();
                prop_assert_eq!(&Patch::decode(&patch).unwrap().applied_to(&values[0]).unwrap(), new);
            }
        }

        #[test]
        fn noise_gives_no_more_than_it_and_the_base_hold(noise in vec(0u8..9, 0..99), base: Vec<u8>) {
            let value = Patch::decode(&noise).and_then(|patch| patch.applied_to(&base));
            prop_assert!(value.is_none_or(|it| it.len() <= noise.len() + base.len()));
        }
    }
}
