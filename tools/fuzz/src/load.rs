//! The files that `hotshard load` reads.

use std::io::{self, Read};
use std::path::Path;
use std::sync::LazyLock;

use clap::Parser;
use hotshard_format::{MAX_KEY, MAX_VALUE};

use crate::files::{Notes, Options, open};

#[derive(Parser)]
struct Load {
    file: String,
    #[command(flatten)]
    options: Options,
}

static LOADS: LazyLock<[Load; 3]> = LazyLock::new(|| {
    ["load a.csv", "load a.jsonl", "load a.tsv --as-written"]
        .map(|it| Load::parse_from(it.split(' ')))
});

/// A file gives the same rows and the same end however its reads are cut, and no row past a limit.
pub fn file(bytes: &[u8]) {
    for load in &*LOADS {
        assert_eq!(rows(load, Trickle(bytes)), rows(load, bytes));
    }
}

/// The rows, and whether the file ended properly.
fn rows(load: &Load, input: impl Read) -> (Vec<String>, bool) {
    let (mut notes, mut rows) = (Notes::default(), Vec::new());
    let read =
        open(input, Path::new(&load.file), &load.options, &mut notes).and_then(|mut file| {
            while let Some(row) = file.next_row(&mut notes)? {
                assert!(row.key.len() <= MAX_KEY && row.value.len() <= MAX_VALUE);
                rows.push(format!("{row:?}"));
            }
            Ok(())
        });
    (rows, read.is_ok())
}

/// Gives a few bytes at a time, as a pipe may.
struct Trickle<'a>(&'a [u8]);

impl Read for Trickle<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let most = buffer.len().min(self.0.len() % 7 + 1);
        self.0.read(&mut buffer[..most])
    }
}
