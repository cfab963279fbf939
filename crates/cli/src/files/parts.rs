//! Checks a JSON Lines file on several threads, since parsing it twice on one would halve a load's
//! speed. A line break always ends a row there, so the file can be cut at any of them.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::thread;

use anyhow::Result;
use indicatif::ProgressBar;

use super::{MAX_ROW_BYTES, Notes, Rows, buffered, jsonl, text};

/// Whether every line is a valid row in UTF-8. If not, reading the file in order tells why.
pub fn are_valid_jsonl(path: &Path, parts: u64, as_written: bool, bar: &ProgressBar) -> bool {
    let Ok(cuts) = cuts(path, parts) else { return false };
    thread::scope(|scope| {
        let start = |cut: &[u64]| {
            let (from, to) = (cut[0], cut[1]);
            scope.spawn(move || check(path, from, to, as_written, bar))
        };
        let threads: Vec<_> = cuts.windows(2).map(start).collect();
        threads.into_iter().all(|thread| matches!(thread.join(), Ok(Ok(()))))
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

fn check(path: &Path, from: u64, to: u64, as_written: bool, bar: &ProgressBar) -> Result<()> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(from))?;
    let part = bar.wrap_read(file.take(to.saturating_sub(from)));
    let input: Box<dyn Read> =
        if from == 0 { Box::new(text::decoded(part)?) } else { Box::new(part) };
    let (mut rows, mut notes) = (jsonl::Reader::new(buffered(input), as_written), Notes::default());
    while rows.next_row(&mut notes)?.is_some() {}
    Ok(())
}
