//! Tells what kind of file a load was given.

use std::path::Path;

use anyhow::{Result, bail};

use super::{compression, dump};

/// How much of a file's start tells its kind.
pub const HEAD_BYTES: u64 = 512;

const REDIS_EXPORT: &str =
    "a Redis or Valkey RDB file. Start a server on it, and copy that with `hotshard sync`";

const UTF_32: &str = "text in UTF-32. Save it as UTF-8";

/// The binary files that people have their data in: where the mark is, the mark, and what to do.
const FOREIGN: [(usize, &[u8], &str); 20] = [
    (0, b"\x1f\x8b", "a gzip file inside a compressed one. Unpack the outer one first"),
    (0, b"\x28\xb5\x2f\xfd", "a zstd file inside a compressed one. Unpack the outer one first"),
    (0, b"\xfd7zXZ\0", "an xz file. Pipe it in: xz -dc FILE | hotshard load -"),
    (0, b"BZh", "a bzip2 file. Pipe it in: bzip2 -dc FILE | hotshard load -"),
    (0, b"\x04\x22\x4d\x18", "an lz4 file. Pipe it in: lz4 -dc FILE | hotshard load -"),
    (0, b"PK\x03\x04", "an xlsx or ods workbook, or a zip file. Save the sheet as CSV, or unzip"),
    (0, b"\xd0\xcf\x11\xe0", "an xls workbook. Save the sheet as CSV"),
    (0, b"PARE", "an encrypted Parquet file. Write it without encryption"),
    (0, b"\xff\x06\0\0sNaPpY", "a snappy file. Write it with gzip or zstd"),
    (0, b"SEQ\x06", "a Hadoop sequence file. Export it as Parquet, CSV or JSON Lines"),
    (0, b"ARROW1", "an Arrow file. Export it as Parquet, CSV or JSON Lines"),
    (0, b"ORC", "an ORC file. Export it as Parquet, CSV or JSON Lines"),
    (0, b"Obj\x01", "an Avro file. Export it as Parquet, CSV or JSON Lines"),
    (0, b"SQLite format 3\0", "an SQLite database. Export a table with sqlite3 -csv -header"),
    (0, b"PGDMP", "a PostgreSQL dump. Export a table with COPY ... TO STDOUT CSV HEADER"),
    (0, b"REDIS0", REDIS_EXPORT),
    (0, b"VALKEY0", REDIS_EXPORT),
    (0, b"\xff\xfe\0\0", UTF_32),
    (0, b"\0\0\xfe\xff", UTF_32),
    (257, b"ustar", "a tar archive. Unpack it, and load each file"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Csv,
    Jsonl,
    Parquet,
    Dump,
}

impl Format {
    /// The format that a binary file's first bytes show, or an error if it is not one of ours.
    pub fn of_binary(head: &[u8]) -> Result<Option<Self>> {
        if head.starts_with(dump::MAGIC) {
            return Ok(Some(Self::Dump));
        }
        // Some marks are letters, which a key may begin with too.
        let is_text = head.iter().all(|&byte| matches!(byte, b'\t' | b'\n' | b'\r' | 32..0xf5));
        let has =
            |at: usize, mark: &[u8]| head.get(at..).is_some_and(|rest| rest.starts_with(mark));
        match FOREIGN.iter().find(|&&(at, mark, _)| !is_text && has(at, mark)) {
            Some((.., kind)) => bail!("this is {kind}"),
            None => Ok((!is_text && has(0, b"PAR1")).then_some(Self::Parquet)),
        }
    }

    /// The format that the start of a text shows, or else the one that its file's name does.
    pub fn of_text(head: &[u8], path: &Path) -> Result<Self> {
        // These have no mark.
        if let codec @ ("snappy" | "deflate" | "lz4" | "lzo" | "br") = extension(path).as_str() {
            bail!("by its name, this is compressed with {codec}. Write it with gzip or zstd");
        }
        let marks: Vec<u8> =
            head.iter().copied().filter(|byte| !byte.is_ascii_whitespace()).take(4).collect();
        Ok(match marks[..] {
            [1..=255, 0, 1..=255, 0] | [0, 1..=255, 0, 1..=255] => {
                bail!("this seems to be UTF-16 without a byte order mark. Save it as UTF-8")
            }
            // A key may begin with a brace too, but not with a quote after it.
            [b'{', b'"', ..] | [b'[', b'{', b'"', ..] => Self::Jsonl,
            [b'*', b'1'..=b'9', b'$', b'1'..=b'9'] => {
                bail!("these are Redis commands. Send them to a node with redis-cli --pipe")
            }
            _ => Self::named_by(path),
        })
    }

    pub fn named_by(path: &Path) -> Self {
        match extension(&compression::plain_name(path)).as_str() {
            "jsonl" | "ndjson" | "json" => Self::Jsonl,
            "parquet" => Self::Parquet,
            "dump" => Self::Dump,
            _ => Self::Csv,
        }
    }
}

/// In lower case.
pub fn extension(path: &Path) -> String {
    path.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase()
}
