//! Finds the bytes that two versions of a hash share.
//!
//! Fields keep their order and new ones come last, so one pass finds nearly all. What it finds is shared
//! whatever the bytes are, so another kind of change only makes a patch longer.

use crate::fields::Fields;

/// A shorter run takes more bytes to name than to repeat.
const SHORTEST: usize = 6;
/// If no more than this is new between the first difference and the last, the fields are not gone through.
const ONE_PLACE: usize = 64;
/// Bytes are compared in blocks of these sizes, until one differs.
const BLOCKS: [usize; 3] = [1 << 10, 32, 1];

/// Bytes that an earlier value has at `from`, and a later one at `to`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Run {
    pub from: usize,
    pub to: usize,
    pub length: usize,
}

fn same_start(one: &[u8], other: &[u8]) -> usize {
    BLOCKS.into_iter().fold(0, |same, size| {
        let pairs = one[same..].chunks_exact(size).zip(other[same..].chunks_exact(size));
        same + size * pairs.take_while(|(one, other)| one == other).count()
    })
}

fn same_end(one: &[u8], other: &[u8]) -> usize {
    BLOCKS.into_iter().fold(0, |same, size| {
        let [one, other] = [one, other].map(|it| it[..it.len() - same].rchunks_exact(size));
        same + size * one.zip(other).take_while(|(one, other)| one == other).count()
    })
}

/// What two parts share at their two ends, given where each lies.
fn ends((from, old): (usize, &[u8]), (to, new): (usize, &[u8])) -> [Run; 2] {
    let start = same_start(old, new);
    let end = same_end(&old[start..], &new[start..]);
    let last = Run { from: from + old.len() - end, to: to + new.len() - end, length: end };
    [Run { from, to, length: start }, last]
}

/// The first field's name, and its length with any marks.
fn first_field(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let mut rest = Fields::new(bytes);
    let (field, _) = rest.take_first()?;
    Some((field.name, bytes.len() - rest.as_bytes().len()))
}

/// The runs rise in both values, and do not overlap in either.
pub fn between(old: &[u8], new: &[u8]) -> Vec<Run> {
    let [first, last] = ends((0, old), (0, new));
    if last.to - first.length <= ONE_PLACE {
        return tidied([first, last]);
    }
    let (mut runs, mut from, mut to) = (Vec::new(), 0, 0);
    loop {
        let length = Fields::new(&old[from..]).whole_within(same_start(&old[from..], &new[to..]));
        runs.push(Run { from, to, length });
        (from, to) = (from + length, to + length);
        let Some((was, is)) = first_field(&old[from..]).zip(first_field(&new[to..])) else {
            return tidied(runs);
        };
        if was.0 == is.0 {
            runs.extend(ends((from, &old[from..][..was.1]), (to, &new[to..][..is.1])));
            to += is.1;
        }
        from += was.1;
    }
}

/// What the first and the last of three values share, given what each shares with the second.
pub fn chained(mut earlier: &[Run], mut later: &[Run]) -> Vec<Run> {
    tidied(std::iter::from_fn(|| {
        let (one, other) = (*earlier.first()?, *later.first()?);
        let (start, ends) =
            (one.to.max(other.from), [one.to + one.length, other.from + other.length]);
        if ends[0] <= ends[1] {
            earlier = &earlier[1..];
        } else {
            later = &later[1..];
        }
        let (from, to) = (one.from + start - one.to, other.to + start - other.from);
        Some(Run { from, to, length: ends[0].min(ends[1]).saturating_sub(start) })
    }))
}

/// Joins the runs that follow each other, and drops the short ones.
fn tidied(runs: impl IntoIterator<Item = Run>) -> Vec<Run> {
    let mut all = Vec::from_iter(runs.into_iter().filter(|run| run.length > 0));
    all.dedup_by(|next, run| {
        let follows = (next.from, next.to) == (run.from + run.length, run.to + run.length);
        run.length += if follows { next.length } else { 0 };
        follows
    });
    all.retain(|run| run.length >= SHORTEST);
    all
}
