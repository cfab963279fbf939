//! The bytes that a connection has read and not yet turned into commands.

/// The first size of the buffer.
const SMALL: usize = 4 << 10;
/// The size that it grows to when reads keep filling it. Only a long command, or reading
/// ahead, takes it further.
pub const MAX_READ: usize = 128 << 10;

#[derive(Default)]
pub struct Input {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl Input {
    pub fn len(&self) -> usize {
        self.end - self.start
    }

    pub fn unread(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..self.end]
    }

    pub fn consume(&mut self, count: usize) {
        self.start += count;
    }

    /// Room for one read, which is never so large that it holds up other connections.
    pub fn room(&mut self) -> &mut [u8] {
        let was_full = self.end == self.bytes.len();
        self.compact();
        if self.end == self.bytes.len() || (was_full && self.bytes.len() < MAX_READ) {
            let more = self.bytes.len().clamp(SMALL, MAX_READ);
            self.bytes.resize(self.bytes.len() + more, 0);
        }
        let limit = self.bytes.len().min(self.end + MAX_READ);
        &mut self.bytes[self.end..limit]
    }

    /// Takes in the first `count` bytes of [`Input::room`].
    pub fn fill(&mut self, count: usize) {
        self.end += count;
    }

    /// Gives back memory that it does not use.
    pub fn shrink(&mut self) {
        let needed = 2 * self.len();
        if self.bytes.len() > needed {
            self.compact();
            self.bytes.truncate(needed);
            self.bytes.shrink_to_fit();
        }
    }

    fn compact(&mut self) {
        if self.start > 0 {
            self.bytes.copy_within(self.start..self.end, 0);
            self.end -= std::mem::take(&mut self.start);
        }
    }
}
