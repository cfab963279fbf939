//! What arrives on the Redis port.

use redis_protocol::resp2::decode::decode;
use redis_protocol::resp2::types::OwnedFrame;

use crate::resp::{Parsed, Parser, integer};

/// A stream gives the same commands however it is cut into packets, and `redis-protocol` reads each
/// array in it as this parser does.
pub fn commands(bytes: &[u8]) {
    let piece = usize::from(bytes.last().copied().unwrap_or(0)) % 16 + 1;
    for stranger in [false, true] {
        assert_eq!(frames(bytes, piece, stranger), frames(bytes, bytes.len(), stranger));
    }
    if let Some(number) = integer(bytes) {
        assert_eq!(number.to_string().as_bytes(), bytes);
    }
}

/// The commands, with a null for each that is too large and an error for what ends the stream.
fn frames(stream: &[u8], piece: usize, stranger: bool) -> Vec<OwnedFrame> {
    let (mut parser, mut buffer, mut frames) = (Parser::default(), stream.to_vec(), Vec::new());
    let mut unread = 0..0;
    loop {
        match parser.parse(&mut buffer[unread.clone()], stranger) {
            Ok(Parsed::Incomplete) if unread.end < stream.len() => {
                unread.end = stream.len().min(unread.end + piece);
            }
            Ok(Parsed::Incomplete) => return frames,
            Ok(Parsed::Nothing(length)) => unread.start += length,
            Ok(Parsed::Oversized(length, _)) => {
                frames.push(OwnedFrame::Null);
                unread.start += length;
            }
            Ok(Parsed::Command(length)) => {
                let words = parser.words(&buffer[unread.start..]).iter();
                let frame =
                    OwnedFrame::Array(words.map(|it| OwnedFrame::BulkString(it.into())).collect());
                if let sent @ [b'*', ..] = &stream[unread.start..] {
                    assert_eq!(decode(sent).ok(), Some(Some((frame.clone(), length))));
                }
                frames.push(frame);
                unread.start += length;
            }
            Err(why) => return [frames, vec![OwnedFrame::Error(why.to_string())]].concat(),
        }
    }
}
