//! Turns a file's bytes into UTF-8, and replaces nothing.

use std::io::{self, BufRead, Cursor, Read};

use anyhow::{Context, Result};
use encoding_rs::{Decoder, DecoderResult, UTF_8};

use super::{BUFFER_BYTES, buffered};

/// Stands for what could not be decoded. No UTF-8 has it, so the row's own check fails at that line.
const MALFORMED: u8 = 0xff;

/// UTF-8, or whatever a byte order mark names.
pub fn decoded(input: impl Read) -> impl Read {
    Strict { input: buffered(input), decoder: Some(UTF_8.new_decoder()), output: Cursor::default() }
}

/// A row's text. It fails if the file was not in its encoding there.
pub fn of_row(bytes: &[u8]) -> Result<&str> {
    let complaint = "it is not UTF-8, nor UTF-16 after a byte order mark; save the file as UTF-8";
    str::from_utf8(bytes).ok().context(complaint)
}

struct Strict<R> {
    input: R,
    /// Gone once the input has ended.
    decoder: Option<Decoder>,
    output: Cursor<Vec<u8>>,
}

impl<R: BufRead> Read for Strict<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.output.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let (bytes, text) = (self.input.fill_buf()?, self.output.get_mut());
            let is_last = bytes.is_empty();
            text.resize((2 * bytes.len() + 16).min(BUFFER_BYTES), 0);
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, text, is_last);
            text.truncate(written);
            if let DecoderResult::Malformed(..) = result {
                text.push(MALFORMED);
            }
            self.decoder.take_if(|_| is_last);
            self.input.consume(read);
            self.output.set_position(0);
        }
        self.output.read(buffer)
    }
}
