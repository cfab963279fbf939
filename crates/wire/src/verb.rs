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
    #[inline(always)]
    fn code(&self) -> u8 {
        match self {
            Self::Read { .. } => READ,
            Self::Write { .. } => WRITE,
            Self::Swap { .. } => SWAP,
        }
    }

    /// Appends this verb to a frame.
    #[inline(always)]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let ((offset, length), at) = (self.range(), out.len());
        // Put together in an array, the head would be loaded across its stores, which stalls.
        out.extend_from_slice(&[self.code(); HEAD]);
        let head = &mut out[at..][..HEAD];
        head[1..9].copy_from_slice(&offset.to_le_bytes());
        head[9..].copy_from_slice(&length.to_le_bytes());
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

/// Verbs as a frame has them, with all that a link needs to know of them. So they are encoded only once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Encoded<B = Vec<u8>> {
    bytes: B,
    count: u32,
    result_length: u32,
    /// A bit for each code that is among them.
    codes: u8,
}

impl Encoded {
    /// Adds a verb.
    #[inline(always)]
    pub fn push(&mut self, verb: Verb<'_>) {
        verb.encode(&mut self.bytes);
        self.note(verb);
    }

    /// Forgets the verbs, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.count, self.result_length, self.codes) = (0, 0, 0);
    }
}

impl<'a> Encoded<&'a [u8]> {
    /// The verbs of a frame's body.
    pub fn of(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (mut all, mut rest) = (Self { bytes, ..Self::default() }, bytes);
        while !rest.is_empty() {
            all.note(Verb::decode(&mut rest)?);
        }
        Ok(all)
    }
}

impl<B: AsRef<[u8]>> Encoded<B> {
    #[inline(always)]
    fn note(&mut self, verb: Verb<'_>) {
        self.count += 1;
        self.result_length += verb.result_length();
        self.codes |= 1 << verb.code();
    }

    /// What goes into the frame.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        self.bytes.as_ref()
    }

    /// The number of verbs.
    pub fn count(&self) -> usize {
        self.count as usize
    }

    /// The length of all their results.
    pub fn result_length(&self) -> u32 {
        self.result_length
    }

    /// Whether any is a write or a swap.
    pub fn has_changes(&self) -> bool {
        self.codes & !(1 << READ) != 0
    }

    /// Whether any is a swap.
    pub fn has_swaps(&self) -> bool {
        self.codes & 1 << SWAP != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoded_verbs_say_what_each_would() {
        let read = Verb::Read { offset: 1 << 40, length: 300 };
        let write = Verb::Write { offset: 7, bytes: b"abc" };
        let swap = Verb::Swap { offset: 9, expected: b"ab", new: b"cd" };
        let mut all = Encoded::default();
        for (verbs, expected) in [
            ([read, swap], (302, true, true)),
            ([write, read], (300, true, false)),
            ([read, read], (600, false, false)),
        ] {
            all.clear();
            verbs.into_iter().for_each(|verb| all.push(verb));
            let (again, mut bytes) = (Encoded::of(all.bytes()).unwrap(), all.bytes());
            assert_eq!((all.result_length(), all.has_changes(), all.has_swaps()), expected);
            assert_eq!((again.result_length(), again.has_changes(), again.has_swaps()), expected);
            assert_eq!([all.count(), again.count()], [2, 2]);
            assert_eq!(verbs.map(|_| Verb::decode(&mut bytes).unwrap()), verbs);
            assert_eq!(Encoded::of(&all.bytes()[..2 * HEAD - 1]), Err(Malformed));
        }
    }
}
