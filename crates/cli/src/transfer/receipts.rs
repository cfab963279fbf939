//! A load that is spread over several hosts. Each stores some parts of a dump and leaves a receipt, and the
//! receipts together show whether the cluster has all of it.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hotshard_control::Era;
use serde::{Deserialize, Serialize};

use super::losses::Outset;
use super::summary::plural;
use crate::files::label::{self, Label, OtherParts, Sign};
use crate::files::{Notes, extension};

const EXTENSION: &str = "receipt";
/// The most parts that an error names.
const NAMED: usize = 20;

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    /// That of the cluster which has the rows. They are all there for as long as it lasts.
    era: Option<Era>,
    parts: Vec<Label>,
    rows: u64,
}

/// The parts of a dump that these signs show, if they are whole.
pub fn parts(signs: &[Sign]) -> Result<Vec<Label>> {
    let whole = |sign: &Sign| match sign {
        Sign::Start(label) if signs.contains(&Sign::End(label.clone())) => Some(label.clone()),
        _ => None,
    };
    let parts = Vec::from_iter(signs.iter().filter_map(whole));
    ensure!(!parts.is_empty(), "--receipts is for the parts of a dump, which `dump --part` makes");
    Ok(parts)
}

/// Makes the folder, and fails unless a receipt can be written there.
pub fn prepare(folder: &Path) -> Result<()> {
    let made = fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
    made.map(drop).with_context(|| format!("cannot write receipts in {}", folder.display()))
}

impl Receipt {
    pub fn new(era: Option<Era>, signs: &[Sign], rows: u64) -> Result<Self> {
        Ok(Self { era, parts: parts(signs)?, rows })
    }

    /// It replaces that of an earlier load which began with the same part.
    pub fn leave_in(&self, folder: &Path) -> Result<()> {
        let Label { part, parts, .. } = self.parts[0];
        let path = folder.join(format!("{part}-of-{parts}.{EXTENSION}"));
        let draft = path.with_added_extension("partial");
        let write = || {
            let mut file = fs::File::create(&draft)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.sync_all().and_then(|()| fs::rename(&draft, &path))
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read the receipt {}", path.display()))
    }
}

/// What the receipts of a whole dump add up to.
#[derive(Serialize)]
pub struct Verdict {
    parts: u32,
    rows: u64,
}

impl Verdict {
    /// Fails unless the receipts at these paths cover one dump, and the cluster has lost nothing since.
    pub fn reach(paths: &[PathBuf], outset: &Outset, within: Duration) -> Result<Self> {
        ensure!(
            outset.has_kept_writes()?,
            "data is lost or out of reach, so the dump may not be whole. See `hotshard status`"
        );
        let all = list(paths)?.iter().map(|it| Receipt::read(it)).collect::<Result<Vec<_>>>()?;
        Self::of(all, outset.status.era, within)
    }

    fn of(mut all: Vec<Receipt>, era: Option<Era>, within: Duration) -> Result<Self> {
        let void = all.extract_if(.., |it| it.era != era).count() as u64;
        let void = match void {
            0 => String::new(),
            _ => format!(
                ". That leaves out {} of another cluster, or from before a loss of data",
                plural(void, "receipt")
            ),
        };
        let labels = || all.iter().flat_map(|it| &it.parts);
        let first = labels().next().with_context(|| format!("no part has been loaded{void}"))?;
        ensure!(
            labels().all(|it| it.dump() == first.dump()),
            "the receipts are of several dumps; give each dump a folder of its own"
        );
        let (parts, found) = (first.parts, BTreeSet::from_iter(labels().map(|it| it.part)));
        let mut missing = (1..=parts).filter(|it| !found.contains(it)).map(|it| it.to_string());
        let named = Vec::from_iter(missing.by_ref().take(NAMED)).join(", ");
        ensure!(
            named.is_empty(),
            "only {} of {parts} parts have been loaded. Missing: {named}{}{void}",
            found.len(),
            missing.next().map_or("", |_| ", ...")
        );
        let signs = labels().flat_map(|it| [Sign::Start(it.clone()), Sign::End(it.clone())]);
        label::check(&Vec::from_iter(signs), OtherParts::Needed, within, &mut Notes::default())?;
        Ok(Self { parts, rows: all.iter().map(|it| it.rows).sum() })
    }

    pub fn text(&self) -> String {
        let (parts, rows) = (plural(self.parts.into(), "part"), plural(self.rows, "row"));
        format!("The whole dump is loaded: {parts}, {rows}.")
    }
}

/// The files that are named, and the receipts in the folders that are.
fn list(paths: &[PathBuf]) -> Result<BTreeSet<PathBuf>> {
    let mut files = BTreeSet::from_iter(paths.iter().filter(|it| !it.is_dir()).cloned());
    for folder in paths.iter().filter(|it| it.is_dir()) {
        for entry in
            folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?
        {
            files.extend(Some(entry?.path()).filter(|it| extension(it) == EXTENSION));
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::UnixMillis;

    use super::*;

    const NOW: Option<Era> = Some(Era(7));

    fn receipt(part: u32, began_s: u64) -> Receipt {
        let (began, prefixes) = (UnixMillis(began_s * 1000), BTreeSet::new());
        let label = Label { era: Era(1), part, parts: 3, began, prefixes };
        Receipt { era: NOW, parts: vec![label], rows: 10 }
    }

    fn verdict(all: impl Into<Vec<Receipt>>) -> String {
        let verdict = Verdict::of(all.into(), NOW, Duration::from_secs(60));
        verdict.map_or_else(|error| error.to_string(), |it| it.text())
    }

    #[test]
    fn only_all_parts_of_one_run_in_this_era_make_a_whole() {
        let with = |last| verdict([receipt(1, 0), receipt(2, 5), last]);
        assert_eq!(with(receipt(3, 9)), "The whole dump is loaded: 3 parts, 30 rows.");
        assert!(with(receipt(2, 5)).ends_with("2 of 3 parts have been loaded. Missing: 3"));
        assert!(with(receipt(3, 900)).contains("left from an earlier run"));
        let earlier = with(Receipt { era: Some(Era(6)), ..receipt(3, 9) });
        assert!(earlier.contains("Missing: 3. That leaves out 1 receipt"), "{earlier}");
        let mut other = receipt(3, 9);
        other.parts[0].era = Era(2);
        assert!(with(other).contains("several dumps"));
        assert_eq!(verdict([]), "no part has been loaded");
    }
}
