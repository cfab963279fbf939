//! What a dump says of itself, by which a load knows whether it has all of it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use hotshard_control::Era;
use hotshard_format::time::UnixMillis;

use super::Notes;

/// Parts that began further apart are taken to be from different nights.
const MOST_HOURS_APART: u64 = 12;
const HINT: &str = "Pass --as-written to load what there is";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub era: Era,
    /// It is this one, from 1, of so many parts.
    pub part: u32,
    pub parts: u32,
    pub began: UnixMillis,
}

/// A place in a dump that a load has come by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Start(Label),
    End(Label),
}

/// Fails if a dump lacks its start or its end. If it `needs_all` parts, it also fails if one is missing or stale.
pub fn check(signs: &[Sign], needs_all: bool, notes: &mut Notes) -> Result<()> {
    let (mut starts, mut ends) = (BTreeSet::new(), BTreeSet::new());
    // For each era and number of parts, when the newest of each part began.
    let mut dumps = BTreeMap::<_, BTreeMap<u32, u64>>::new();
    for sign in signs {
        let (Sign::Start(label) | Sign::End(label)) = *sign;
        let (dump, began) = ((label.era.0, label.parts), label.began.0);
        let places = if let Sign::Start(_) = sign { &mut starts } else { &mut ends };
        places.insert((dump, label.part, began));
        let newest = dumps.entry(dump).or_default().entry(label.part).or_default();
        *newest = began.max(*newest);
    }
    ensure!(starts.is_subset(&ends), "a dump is cut short, or lacks its last line. {HINT}");
    ensure!(ends.is_subset(&starts), "a dump lacks its first line. {HINT}");
    for ((_, parts), found) in dumps.into_iter().filter(|((_, parts), _)| *parts > 1) {
        if let Some(missing) = (1..=parts).find(|part| !found.contains_key(part)) {
            if needs_all {
                bail!(
                    "part {missing}/{parts} of a dump is missing, or parts of different dumps are mixed. {HINT}"
                );
            }
            notes.add(|| format!("the dump has {parts} parts,"), "and not all of them are loaded");
        } else if let Some((oldest, began)) = found.iter().min_by_key(|(_, began)| **began) {
            let seconds = found.values().map(|it| (it - began) / 1000).max().unwrap_or(0);
            let age =
                || format!("part {oldest}/{parts} of the dump is {seconds} s older than another,");
            ensure!(
                seconds <= MOST_HOURS_APART * 3600,
                "{} so it seems to be left from an earlier run. {HINT}",
                age()
            );
            if seconds > 0 {
                notes.add(age, "so make sure that all are from one run");
            }
        }
    }
    Ok(())
}
