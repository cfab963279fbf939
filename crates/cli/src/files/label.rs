//! What a dump says of itself, by which a load knows whether it has all of it, and each key only once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hotshard_control::Era;
use hotshard_format::time::UnixMillis;
use serde::{Deserialize, Serialize};

use super::Notes;

const HINT: &str = "Pass --as-written to load what there is";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub era: Era,
    /// It is this one, from 1, of so many parts.
    pub part: u32,
    pub parts: u32,
    pub began: UnixMillis,
    /// It has only the keys that begin with one of these, or all if there are none.
    pub prefixes: BTreeSet<Vec<u8>>,
}

impl Label {
    /// What the parts of one dump have in common.
    pub fn dump(&self) -> (u32, u64, &BTreeSet<Vec<u8>>) {
        (self.parts, self.era.0, &self.prefixes)
    }

    fn may_share_keys(&self, other: &Self) -> bool {
        let covers = |wide: &Self, narrow: &Self| {
            let has = |key: &Vec<u8>| wide.prefixes.iter().any(|it| key.starts_with(it));
            wide.prefixes.is_empty() || narrow.prefixes.iter().any(has)
        };
        let is_cut_alike = (self.era, self.parts) == (other.era, other.parts);
        (!is_cut_alike || self.part == other.part) && (covers(self, other) || covers(other, self))
    }
}

/// A place in a dump that a load has come by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sign {
    Start(Label),
    End(Label),
}

/// What to make of it if a load lacks some parts of a dump.
#[derive(Clone, Copy, Default)]
pub enum OtherParts {
    Needed,
    #[default]
    Noted,
    /// Other hosts load them.
    Elsewhere,
}

/// Fails if a dump lacks its start or its end, or two may have the same keys.
/// It also fails if parts did not begin `within` that time of each other, or if one is missing that is needed.
pub fn check(
    signs: &[Sign],
    others: OtherParts,
    within: Duration,
    notes: &mut Notes,
) -> Result<()> {
    let (mut starts, mut ends) = (BTreeSet::new(), BTreeSet::new());
    // For each dump, when each part began.
    let mut dumps = BTreeMap::<_, BTreeMap<u32, u64>>::new();
    for sign in signs {
        let (Sign::Start(label) | Sign::End(label)) = sign;
        let (dump, began) = (label.dump(), label.began.0);
        let places = if let Sign::Start(_) = sign { &mut starts } else { &mut ends };
        places.insert((dump, label.part, began));
        dumps.entry(dump).or_default().insert(label.part, began);
    }
    ensure!(starts.is_subset(&ends), "a dump is cut short, or lacks its last line. {HINT}");
    ensure!(ends.is_subset(&starts), "a dump lacks its first line. {HINT}");
    for ((parts, ..), found) in dumps.into_iter().filter(|((parts, ..), _)| *parts > 1) {
        if let Some(missing) = (1..=parts).find(|part| !found.contains_key(part)) {
            match others {
                OtherParts::Needed => bail!(
                    "part {missing}/{parts} of a dump is missing, or parts of different dumps are mixed. {HINT}"
                ),
                OtherParts::Noted => notes.add(
                    || format!("the dump has {parts} parts,"),
                    "and not all of them are loaded",
                ),
                OtherParts::Elsewhere => {}
            }
        } else if let Some((oldest, began)) = found.iter().min_by_key(|(_, began)| **began) {
            let seconds = found.values().map(|it| (it - began) / 1000).max().unwrap_or(0);
            ensure!(
                seconds <= within.as_secs(),
                "part {oldest}/{parts} of the dump is {seconds} s older than another, so it may be \
                 left from an earlier run. If all are from one run, pass --parts-within {seconds}s"
            );
        }
    }
    refuse_overlap(signs)
}

/// Whichever came last would win, and the older would bring back the keys that have been deleted since.
pub fn refuse_overlap(signs: &[Sign]) -> Result<()> {
    let labels = Vec::from_iter(signs.iter().filter_map(|sign| match sign {
        Sign::Start(label) => Some(label),
        Sign::End(_) => None,
    }));
    for (nth, one) in labels.iter().enumerate() {
        if let Some(other) = labels[..nth].iter().find(|it| *it != one && it.may_share_keys(one)) {
            bail!(
                "two dumps that began {} s apart may have the same keys, so older values could win. \
                 Load only the one that you mean. {HINT}",
                one.began.0.abs_diff(other.began.0) / 1000
            );
        }
    }
    Ok(())
}
