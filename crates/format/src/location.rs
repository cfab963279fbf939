//! What an owner tells a reader of one fingerprint.

use crate::slot::{SLOT_BYTES, Slot};

/// A code, and a slot.
pub const BYTES: usize = 1 + SLOT_BYTES;

/// It is what the owner had published, and counts only once the reader's map is shown to be good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    /// It cannot say at once.
    Unknown,
    Absent,
    At(Slot),
    /// The same, and the reader will be told before the key changes.
    Granted(Slot),
}

impl Location {
    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        let (code, slot) = match self {
            Self::Unknown => (0, Slot::UNUSED),
            Self::Absent => (1, Slot::UNUSED),
            Self::At(slot) => (2, slot),
            Self::Granted(slot) => (3, slot),
        };
        out.push(code);
        out.extend_from_slice(&slot.to_bytes());
    }

    #[inline]
    pub fn from_bytes([code, slot @ ..]: [u8; BYTES]) -> Self {
        match code {
            1 => Self::Absent,
            2 => Self::At(Slot::from_bytes(slot)),
            3 => Self::Granted(Slot::from_bytes(slot)),
            _ => Self::Unknown,
        }
    }
}
