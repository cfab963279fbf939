//! Checks a text file on several threads, since parsing it twice on one would halve a load's speed.
//!
//! It is cut at line breaks. If one of those is inside a quoted field, the part before it has a quote
//! that is never closed. So when all parts pass, each began with a row.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;
use std::thread;

use anyhow::Result;
use encoding_rs::{Encoding, UTF_8};
use indicatif::ProgressBar;

use super::{
    Columns, Format, MAX_ROW_BYTES, Notes, Options, Rows, buffered, csv, format, head, jsonl, peek,
    text,
};

/// The file's columns, if every row is valid and in UTF-8. If not, reading it in order tells why.
pub fn check(path: &Path, parts: u64, options: &Options, bar: &ProgressBar) -> Option<Columns> {
    let format = format_in_utf8(path, options).ok()?;
    let cuts = cuts(path, parts).ok()?;
    thread::scope(|scope| {
        let start = |cut: &[u64]| {
            let (from, to) = (cut[0], cut[1]);
            scope.spawn(move || check_part(path, format, from..to, options, bar))
        };
        let threads: Vec<_> = cuts.windows(2).map(start).collect();
        let mut found = threads.into_iter().map(|thread| thread.join().ok()?.ok());
        found.try_fold(Columns::default(), |all, part| Some(all.merge(part?)))
    })
}

fn format_in_utf8(path: &Path, options: &Options) -> Result<Format> {
    let input = peek(File::open(path)?, format::HEAD_BYTES)?;
    let chosen = options.format.or(Format::of_binary(head(&input))?);
    let is_text =
        matches!(chosen.unwrap_or_else(|| Format::named_by(path)), Format::Csv | Format::Jsonl);
    let marked = Encoding::for_bom(head(&input));
    anyhow::ensure!(is_text && marked.is_none_or(|(it, _)| it == UTF_8), "it cannot be cut");
    let input = peek(text::decoded(input), format::HEAD_BYTES)?;
    chosen.map_or_else(|| Format::of_text(head(&input), path), Ok)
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

fn check_part(
    path: &Path,
    format: Format,
    part: Range<u64>,
    options: &Options,
    bar: &ProgressBar,
) -> Result<Columns> {
    let (mut file, mut notes) = (File::open(path)?, Notes::default());
    file.seek(SeekFrom::Start(part.start))?;
    // A blank line keeps a later part's first bytes from counting as a byte order mark.
    let lead: &[u8] = if part.start == 0 { b"" } else { b"\n" };
    let input =
        text::decoded(lead.chain(bar.wrap_read(file.take(part.end.saturating_sub(part.start)))));
    let mut rows: Box<dyn Rows> = match format {
        Format::Jsonl => Box::new(jsonl::Reader::new(buffered(input), options)),
        _ if part.start == 0 => Box::new(csv::Reader::new(input, options, &mut notes)?),
        _ => {
            let start = text::decoded(File::open(path)?);
            Box::new(csv::Reader::new(start, options, &mut notes)?.skip_to(input)?)
        }
    };
    Columns::of(&mut *rows)
}
