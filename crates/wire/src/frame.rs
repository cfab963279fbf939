//! A frame is a little-endian `u32` length and then that many bytes, its body.

/// The size of the length prefix.
pub const PREFIX: usize = 4;

/// The largest body on a link to a memory server or between nodes.
pub const MAX_BODY: usize = 8 << 20;

/// The largest body on a link to a coordinator, which may carry a whole map, or a survey of all its segments.
pub const MAX_CONTROL_BODY: usize = 256 << 20;

/// Starts a frame at the end of `buffer`, and returns where it starts.
pub fn begin(buffer: &mut Vec<u8>) -> usize {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; PREFIX]);
    start
}

/// Ends the frame that was begun at `start`.
pub fn end(buffer: &mut [u8], start: usize) {
    let length = u32::try_from(buffer.len() - start - PREFIX).expect("a frame is under 4 GiB");
    buffer[start..start + PREFIX].copy_from_slice(&length.to_le_bytes());
}

/// A length prefix over the link's limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame of {length} bytes is over the limit of {limit}")]
pub struct TooLong {
    pub length: usize,
    pub limit: usize,
}

/// The body length that `prefix` announces, unless it is over `limit`.
#[inline]
pub fn body_length(prefix: [u8; PREFIX], limit: usize) -> Result<usize, TooLong> {
    let length = u32::from_le_bytes(prefix) as usize;
    if length > limit { Err(TooLong { length, limit }) } else { Ok(length) }
}

/// Takes one frame from the front of `bytes` and returns its body, if all of it is there.
#[inline]
pub fn take<'a>(bytes: &mut &'a [u8], limit: usize) -> Result<Option<&'a [u8]>, TooLong> {
    let Some((prefix, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let Some((body, rest)) = rest.split_at_checked(body_length(*prefix, limit)?) else {
        return Ok(None);
    };
    *bytes = rest;
    Ok(Some(body))
}
