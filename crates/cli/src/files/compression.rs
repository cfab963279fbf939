//! Files in gzip or zstd.

use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use flate2::bufread::MultiGzDecoder;
use flate2::write::GzEncoder;

use super::format::extension;
use super::{BUFFER_BYTES, buffered, head, peek};

/// What `zstd --long=31` needs. Only a file that was made that way takes so much memory.
const LARGEST_WINDOW_BITS: u32 = 31;

#[derive(Clone, Copy)]
enum Compression {
    Gzip,
    Zstd,
}

impl Compression {
    fn named_by(path: &Path) -> Option<Self> {
        match extension(path).as_str() {
            "gz" | "gzip" => Some(Self::Gzip),
            "zst" | "zstd" => Some(Self::Zstd),
            _ => None,
        }
    }
}

/// The name that the file would have if it were not compressed.
pub fn plain_name(path: &Path) -> PathBuf {
    Compression::named_by(path).map_or_else(|| path.into(), |_| path.with_extension(""))
}

/// Undoes the compression that the first bytes show. Streams that were joined read as one.
pub fn unpacked<'a>(input: impl Read + 'a) -> Result<Box<dyn Read + 'a>> {
    let input = peek(input, 4)?;
    Ok(match head(&input) {
        [0x1f, 0x8b, ..] => Box::new(Unpacking("gzip", MultiGzDecoder::new(buffered(input)))),
        [0x28, 0xb5, 0x2f, 0xfd] | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => {
            let mut decoder = zstd::Decoder::with_buffer(buffered(input))?;
            decoder.window_log_max(LARGEST_WINDOW_BITS)?;
            Box::new(Unpacking("zstd", decoder))
        }
        _ => Box::new(input),
    })
}

/// Names the compression in each error.
struct Unpacking<R>(&'static str, R);

impl<R: Read> Read for Unpacking<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.read(buffer).map_err(|error| match error.raw_os_error() {
            Some(_) => error,
            None => {
                io::Error::other(format!("the {} file is damaged or cut short: {error}", self.0))
            }
        })
    }
}

/// An output that is compressed if its name says so.
pub enum Packing<W: Write> {
    Plain(W),
    Gzip(Box<GzEncoder<W>>),
    Zstd(zstd::Encoder<'static, W>),
}

impl<W: Write> Packing<W> {
    pub fn new(output: W, path: &Path) -> io::Result<Self> {
        Ok(match Compression::named_by(path) {
            None => Self::Plain(output),
            Some(Compression::Gzip) => {
                Self::Gzip(GzEncoder::new(output, flate2::Compression::default()).into())
            }
            Some(Compression::Zstd) => {
                let mut encoder = zstd::Encoder::new(output, zstd::DEFAULT_COMPRESSION_LEVEL)?;
                encoder.include_checksum(true)?;
                Self::Zstd(encoder)
            }
        })
    }

    pub fn writer(&mut self) -> BufWriter<&mut dyn Write> {
        let output: &mut dyn Write = match self {
            Self::Plain(output) => output,
            Self::Gzip(output) => output,
            Self::Zstd(output) => output,
        };
        BufWriter::with_capacity(BUFFER_BYTES, output)
    }

    pub fn finish(self) -> io::Result<()> {
        match self {
            Self::Plain(mut output) => output.flush(),
            Self::Gzip(output) => output.finish()?.flush(),
            Self::Zstd(output) => output.finish()?.flush(),
        }
    }
}
