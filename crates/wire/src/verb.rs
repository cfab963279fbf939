//! The three verbs. A request frame is a run of them, and gets exactly one reply frame.
//!
//! A verb is its code (1 byte), offset (8) and length (4), then its operands. A reply is a status
//! byte, then each verb's result in order, with nothing between them.

/// The status of a reply whose verbs all ran.
pub const DONE: u8 = 0;
/// The status of a reply to a frame with a bad verb or range. None of its verbs ran.
pub const REFUSED: u8 = 1;

const READ: u8 = 1;
const WRITE: u8 = 2;
const SWAP: u8 = 3;
/// The length of a verb without its operands.
pub const HEAD: usize = 13;

/// One operation on a byte range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb<'a> {
    /// The result is the bytes.
    Read { offset: u64, length: u32 },
    /// The result is empty.
    Write { offset: u64, bytes: &'a [u8] },
    /// Compare-and-swap. The operands are equally long. The result is the bytes found.
    Swap { offset: u64, expected: &'a [u8], new: &'a [u8] },
}

/// Bytes that are not a verb.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed verb")]
pub struct Malformed;

impl<'a> Verb<'a> {
    /// Appends this verb to a frame.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let code = match self {
            Self::Read { .. } => READ,
            Self::Write { .. } => WRITE,
            Self::Swap { .. } => SWAP,
        };
        let (offset, length) = self.range();
        // Put together in an array, the head would be loaded across its stores, which stalls.
        out.push(code);
        out.extend_from_slice(&offset.to_le_bytes());
        out.extend_from_slice(&length.to_le_bytes());
        match self {
            Self::Read { .. } => {}
            Self::Write { bytes, .. } => out.extend_from_slice(bytes),
            Self::Swap { expected, new, .. } => {
                assert_eq!(expected.len(), new.len());
                out.extend_from_slice(expected);
                out.extend_from_slice(new);
            }
        }
    }

    /// Takes one verb from the front of `body`.
    #[inline]
    pub fn decode(body: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (&code, rest) = body.split_first().ok_or(Malformed)?;
        let (offset, rest) = rest.split_first_chunk().ok_or(Malformed)?;
        let (length, rest) = rest.split_first_chunk().ok_or(Malformed)?;
        let (offset, length) = (u64::from_le_bytes(*offset), u32::from_le_bytes(*length));
        *body = rest;
        let mut operand = || body.split_off(..length as usize).ok_or(Malformed);
        match code {
            READ => Ok(Self::Read { offset, length }),
            WRITE => Ok(Self::Write { offset, bytes: operand()? }),
            SWAP => Ok(Self::Swap { offset, expected: operand()?, new: operand()? }),
            _ => Err(Malformed),
        }
    }

    /// The offset and length of the bytes that this verb touches.
    #[inline]
    pub fn range(&self) -> (u64, u32) {
        match *self {
            Self::Read { offset, length } => (offset, length),
            Self::Write { offset, bytes } | Self::Swap { offset, new: bytes, .. } => {
                (offset, bytes.len() as u32)
            }
        }
    }

    /// The length of this verb's result.
    #[inline]
    pub fn result_length(&self) -> u32 {
        match self {
            Self::Write { .. } => 0,
            _ => self.range().1,
        }
    }
}
