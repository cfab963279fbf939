//! Checks what a Parquet file says of itself. No checksum covers that.

use std::fs::File;
use std::io::{Read, Seek};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use parquet::basic::Compression;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::reader::{FileReader, SerializedFileReader};

use super::{DAMAGED, decoding};
use crate::files::buffered;

/// The library goes through a schema by recursion, so a deep one would use up the stack.
const MOST_DEPTH: usize = 100;

pub fn open(mut file: File) -> Result<SerializedFileReader<File>> {
    let (start, footer) = read(&file).context(DAMAGED)?;
    ensure!(
        Thrift(&footer).schema_depth().context(DAMAGED)? <= MOST_DEPTH,
        "this Parquet file nests its columns over {MOST_DEPTH} deep. Export them as text"
    );
    let own = file.try_clone()?;
    let reader = decoding(|| SerializedFileReader::new(own))?;
    check_groups(reader.metadata())?;
    // The footer of joined files is that of the last, and accounts for as many bytes as that has.
    let columns = reader.metadata().row_groups().iter().flat_map(|group| group.columns());
    let unaccounted = start.saturating_sub(columns.map(end_of).max().unwrap_or(0));
    file.rewind()?;
    let mut last = 0;
    for byte in buffered(file.take(unaccounted + 4)).bytes() {
        last = last << 8 | u64::from(byte?);
        ensure!(
            &last.to_be_bytes() != b"PAR1PAR1",
            "these are several Parquet files, which cannot be joined. Name each, or their folder"
        );
    }
    Ok(reader)
}

/// Where the footer starts, and its bytes.
fn read(file: &File) -> Option<(u64, Vec<u8>)> {
    let (end, mut tail) = (file.metadata().ok()?.len().checked_sub(8)?, [0; 8]);
    file.read_exact_at(&mut tail, end).ok()?;
    let length = u32::from_le_bytes(tail.strip_suffix(b"PAR1")?.try_into().ok()?);
    let (start, mut footer) = (end.checked_sub(length.into())?, vec![0; length as usize]);
    file.read_exact_at(&mut footer, start).ok().map(|()| (start, footer))
}

fn check_groups(metadata: &ParquetMetaData) -> Result<()> {
    let counts = metadata.row_groups().iter().map(|group| i128::from(group.num_rows()));
    let (stated, sum) = (metadata.file_metadata().num_rows(), counts.clone().sum::<i128>());
    ensure!(
        sum == stated.into() && counts.min().is_none_or(|least| least >= 0),
        "{DAMAGED}: it counts {stated} rows, and its row groups {sum}"
    );
    for column in metadata.row_groups().iter().flat_map(|group| group.columns()) {
        let codec = match column.compression() {
            Compression::BROTLI(_) => "Brotli",
            Compression::LZO => "LZO",
            _ => continue,
        };
        bail!(
            "this Parquet file is compressed with {codec}. Write it with snappy, zstd, gzip or lz4"
        );
    }
    Ok(())
}

/// The end of all that is known to belong to the column.
fn end_of(column: &ColumnChunkMetaData) -> u64 {
    let start = column.dictionary_page_offset().unwrap_or(column.data_page_offset());
    let extras = [
        column.column_index_offset().zip(column.column_index_length()),
        column.offset_index_offset().zip(column.offset_index_length()),
        column.bloom_filter_offset().zip(column.bloom_filter_length()),
    ];
    let ends = extras.into_iter().flatten().map(|(at, length)| at.saturating_add(length.into()));
    ends.fold(start.saturating_add(column.compressed_size()), i64::max).max(0).cast_unsigned()
}

/// Just enough of Thrift's compact protocol to measure a schema.
struct Thrift<'a>(&'a [u8]);

const I32: u8 = 5;
const LIST: u8 = 9;
/// The fields for the footer's list of schema elements, and for an element's number of children.
const SCHEMA: u64 = 2;
const CHILDREN: (u64, u8) = (5, I32);
/// How deep a footer's own structures may lie.
const NESTING: u8 = 16;

impl Thrift<'_> {
    fn schema_depth(&mut self) -> Option<usize> {
        // For each group above the next element, how many children it has left.
        let (mut open, mut depth) = (Vec::<u64>::new(), 0);
        self.each_field(|footer, field| {
            if field.0 != SCHEMA {
                return footer.skip(field.1, NESTING);
            }
            for _ in 0..footer.list()?.0 {
                while open.pop_if(|left| *left == 0).is_some() {}
                open.last_mut().into_iter().for_each(|left| *left -= 1);
                footer.each_field(|element, field| match field {
                    CHILDREN => element.number().map(|zigzag| open.push(zigzag / 2)),
                    (_, kind) => element.skip(kind, NESTING),
                })?;
                depth = depth.max(open.len());
            }
            Some(())
        })?;
        Some(depth)
    }

    fn number(&mut self) -> Option<u64> {
        let length = 1 + self.0.iter().take(10).position(|byte| *byte < 0x80)?;
        let bytes = self.0.split_off(..length)?.iter().rev();
        Some(bytes.fold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f)))
    }

    /// A list's length, and the kind of its items.
    fn list(&mut self) -> Option<(u64, u8)> {
        let head = *self.0.split_off_first()?;
        Some((if head >> 4 == 15 { self.number()? } else { u64::from(head >> 4) }, head & 15))
    }

    /// `take` gets the number and the kind of each field of a struct, and must pass its value.
    fn each_field(
        &mut self,
        mut take: impl FnMut(&mut Self, (u64, u8)) -> Option<()>,
    ) -> Option<()> {
        let mut number = 0;
        while let head @ 1.. = *self.0.split_off_first()? {
            number =
                if head >> 4 == 0 { self.number()? / 2 } else { number + u64::from(head >> 4) };
            take(self, (number, head & 15))?;
        }
        Some(())
    }

    fn skip(&mut self, kind: u8, nesting: u8) -> Option<()> {
        let nesting = nesting.checked_sub(1)?;
        let bytes = match kind {
            // A field's kind holds a boolean, which in a list takes a byte.
            1 | 2 => 0,
            3 => 1,
            4..=6 => return self.number().map(drop),
            7 => 8,
            8 => self.number()? as usize,
            LIST => {
                let (length, kind) = self.list()?;
                return (0..length).try_for_each(|_| self.skip(kind.max(3), nesting));
            }
            12 => return self.each_field(|it, (_, kind)| it.skip(kind, nesting)),
            _ => return None,
        };
        self.0.split_off(..bytes).map(drop)
    }
}
