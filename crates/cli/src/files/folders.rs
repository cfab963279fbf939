//! Finds the files of a load among those that Spark, Hive and warehouses leave in a folder.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use walkdir::WalkDir;

use super::columns::means_expiry;
use super::dump::KEPT;
use super::format::extension;
use super::{Notes, Options};

/// The folders of these tables also hold files whose rows have been replaced or deleted.
const TABLES: [(&str, &str); 4] = [
    ("_delta_log", "a Delta Lake table"),
    (".hoodie", "a Hudi table"),
    (".metadata.json", "an Iceberg table"),
    ("_spark_metadata", "the output of a Spark stream"),
];

/// The files in the order given, and those of a folder in the order of their names.
pub fn files(paths: &[PathBuf], options: &Options, notes: &mut Notes) -> Result<Vec<PathBuf>> {
    let (mut files, mut seen) = (Vec::new(), BTreeSet::new());
    for path in paths {
        if !options.as_written {
            check_above(path, &mut seen, options, notes)
                .with_context(|| path.display().to_string())?;
        }
        if path.is_dir() {
            files.extend(walk(path, options, notes).with_context(|| path.display().to_string())?);
        } else {
            files.push(path.clone());
        }
    }
    // A shell's `out/*` names the mark too.
    files.retain(|file| paths.len() == 1 || !file.ends_with("_SUCCESS"));
    ensure!(!files.is_empty(), "there are no files with data");
    if !options.as_written {
        refuse_replaced(&files)?;
    }
    Ok(files)
}

/// A shell's `backup/*` names a kept dump after the one that replaced it, and one of an older release has no label.
fn refuse_replaced(files: &[PathBuf]) -> Result<()> {
    let mut names = BTreeMap::new();
    for file in files {
        let is_kept = extension(file).starts_with(KEPT);
        let name = if is_kept { file.with_extension("") } else { file.clone() };
        if let Some(other) = names.insert(name, file).filter(|other| *other != file) {
            bail!(
                "of {} and {}, one is a dump that the other has replaced, so older values could \
                 win. Name only the one that you mean, or their folder",
                other.display(),
                file.display()
            );
        }
    }
    Ok(())
}

fn walk(folder: &Path, options: &Options, notes: &mut Notes) -> Result<Vec<PathBuf>> {
    let (mut files, mut has_succeeded, mut is_of_a_job) = (Vec::new(), false, false);
    let mut entries =
        WalkDir::new(folder).min_depth(1).follow_links(true).sort_by_file_name().into_iter();
    while let Some(entry) = entries.next().transpose()? {
        let (name, path) = (entry.file_name().to_string_lossy(), entry.path());
        let shown = || path.display().to_string();
        refuse_table(&name)?;
        refuse_unfinished(path)?;
        if name == "_SUCCESS" {
            has_succeeded = true;
        } else if name.starts_with(['_', '.']) || extension(path).starts_with(KEPT) {
            if extension(path) != "crc" && !name.ends_with("_metadata") {
                notes.add(shown, "is not loaded; nor is any other hidden file or earlier dump");
            }
            if entry.file_type().is_dir() {
                entries.skip_current_dir();
            }
        } else if !entry.file_type().is_dir() {
            ensure!(entry.file_type().is_file(), "{} is not a regular file", path.display());
            is_of_a_job |= name.starts_with("part-00");
            files.extend((extension(path) != "crc").then(|| path.to_owned()));
        } else {
            check_column(path, options, notes)?;
        }
    }
    ensure!(!files.is_empty(), "the folder has no files with data");
    if is_of_a_job && !has_succeeded {
        let shown = || folder.display().to_string();
        notes.add(shown, "has no _SUCCESS, so make sure that the job that wrote it has finished");
    }
    Ok(files)
}

/// A path may name a part of what a job wrote, as each of a shell's `out/*` does. The folders above it then
/// count as they would if it named the whole. `seen` has those that have been listed.
fn check_above(
    path: &Path,
    seen: &mut BTreeSet<PathBuf>,
    options: &Options,
    notes: &mut Notes,
) -> Result<()> {
    let Ok(path) = path.canonicalize() else { return Ok(()) };
    let is_of_a_job =
        path.is_dir() || extension(&path) == "parquet" || name_of(&path).starts_with("part-");
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    // Whether only partitions lie between the path and the folder.
    let mut is_near = true;
    for (part, folder) in path.ancestors().zip(path.ancestors().skip(1)) {
        if part.is_dir() {
            is_near &= check_column(part, options, notes)?;
        }
        if !is_of_a_job {
            continue;
        }
        let mut marks = TABLES.iter().map(|(mark, _)| *mark).filter(|it| folder.join(it).is_dir());
        marks.try_for_each(refuse_table)?;
        if part.ends_with("data") && seen.insert(folder.join("metadata")) {
            list(&folder.join("metadata")).try_for_each(|it| refuse_table(&name_of(&it.path())))?;
        }
        if is_near && seen.insert(folder.into()) {
            list(folder).try_for_each(|entry| refuse_unfinished(&entry.path()))?;
        }
    }
    refuse_unfinished(&path)
}

fn name_of(path: &Path) -> Cow<'_, str> {
    path.file_name().unwrap_or_default().to_string_lossy()
}

fn refuse_table(name: &str) -> Result<()> {
    if let Some((_, table)) = TABLES.iter().find(|(mark, _)| name.ends_with(mark)) {
        bail!("this is from {table}, whose files may hold old rows. Export it as plain Parquet");
    }
    Ok(())
}

fn refuse_unfinished(path: &Path) -> Result<()> {
    let name = name_of(path);
    ensure!(
        name != "_temporary" && !name.starts_with(".spark-staging"),
        "the job that writes it has not finished, since {} exists. Wait for it or run it again",
        path.display()
    );
    Ok(())
}

/// Says whether the folder's name has a column.
fn check_column(folder: &Path, options: &Options, notes: &mut Notes) -> Result<bool> {
    let name = name_of(folder);
    let Some((column, _)) = name.split_once('=') else { return Ok(false) };
    ensure!(
        options.as_written || !options.columns.reads(column) && !means_expiry(column),
        "the column {column:?} is only in the names of folders, which are not read. Partition \
         by another column, or pass --as-written to ignore it"
    );
    notes.add(|| format!("the column {column:?}"), "is in the folders' names, and is ignored");
    Ok(true)
}
