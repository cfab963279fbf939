//! Checks a JSON Lines file on several threads, since parsing it twice on one would halve a load's
//! speed. A line break always ends a row there, so the file can be cut at any of them.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::thread;

use anyhow::Result;
use indicatif::ProgressBar;

use super::{Columns, MAX_ROW_BYTES, Notes, Options, Rows, buffered, jsonl, text};

/// The file's columns, if every line is a valid row in UTF-8. If not, reading it in order tells why.
pub fn check_jsonl(
    path: &Path,
    parts: u64,
    options: &Options,
    bar: &ProgressBar,
) -> Option<Columns> {
    let cuts = cuts(path, parts).ok()?;
    thread::scope(|scope| {
        let start = |cut: &[u64]| {
            let (from, to) = (cut[0], cut[1]);
            scope.spawn(move || check(path, from, to, options, bar))
        };
        let threads: Vec<_> = cuts.windows(2).map(start).collect();
        let mut found = threads.into_iter().map(|thread| thread.join().ok()?.ok());
        found.try_fold(Columns::default(), |all, part| Some(all.merge(part?)))
    })
}

/// Where the parts begin, and where the last one ends.
fn cuts(path: &Path, parts: u64) -> Result<Vec<u64>> {
    let mut file = BufReader::new(File::open(path)?);
    let length = file.get_ref().metadata()?.len();
    let mut cuts = vec![0];
    for part in 1..parts {
        let at = file.seek(SeekFrom::Start(length / parts * part))?;
        let rest = file.by_ref().take(MAX_ROW_BYTES as u64).skip_until(b'\n')?;
        anyhow::ensure!(rest < MAX_ROW_BYTES, "a line is too long");
        cuts.push(at + rest as u64);
    }
    cuts.push(length);
    Ok(cuts)
}

fn check(path: &Path, from: u64, to: u64, options: &Options, bar: &ProgressBar) -> Result<Columns> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(from))?;
    let part = bar.wrap_read(file.take(to.saturating_sub(from)));
    let input: Box<dyn Read> =
        if from == 0 { Box::new(text::decoded(part)) } else { Box::new(part) };
    let (mut rows, mut notes) = (jsonl::Reader::new(buffered(input), options), Notes::default());
    let mut columns = Columns::default();
    while let Some(mut row) = rows.next_row(&mut notes)? {
        columns.compare(&mut row);
    }
    Ok(columns)
}
