//! A connection's unsent bytes. They are kept in chunks, so that no step copies or frees many.

use std::collections::VecDeque;

/// A chunk of this size takes no more replies.
const CHUNK: usize = 256 << 10;
/// The end of a reply is noted if it is this far past the last that was.
const BETWEEN_ENDS: usize = 4 << 10;

/// Whole replies, and then the start of one more.
#[derive(Default)]
pub struct Output {
    full: VecDeque<Vec<u8>>,
    full_bytes: usize,
    last: Vec<u8>,
    /// A chunk that has been sent, to fill again.
    spare: Vec<u8>,
    /// How much of the first chunk has been sent.
    sent: usize,
    /// How many of the unsent bytes belong to whole replies.
    whole: usize,
    /// The bytes sent so far, and by that count, where some of the unsent replies end.
    gone: usize,
    ends: VecDeque<usize>,
}

impl Output {
    pub fn len(&self) -> usize {
        self.full_bytes + self.last.len() - self.sent
    }

    pub fn whole(&self) -> usize {
        self.whole
    }

    /// The length of the reply that is not whole.
    pub fn partial(&self) -> usize {
        self.len() - self.whole
    }

    /// The buffer to append to.
    #[inline]
    pub fn end(&mut self) -> &mut Vec<u8> {
        if self.last.len() >= CHUNK {
            self.full_bytes += self.last.len();
            self.full.push_back(std::mem::replace(&mut self.last, std::mem::take(&mut self.spare)));
            // It is likely to fill too, and growing to that would copy each of its bytes again.
            self.last.reserve(CHUNK + CHUNK / 4);
        }
        &mut self.last
    }

    /// All that was appended is whole replies.
    pub fn commit(&mut self) {
        self.whole = self.len();
        if self.gone + self.whole >= self.ends.back().unwrap_or(&self.gone) + BETWEEN_ENDS {
            self.ends.push_back(self.gone + self.whole);
        }
    }

    /// The next bytes to send, up to the end of a reply, unless those are more than `most`.
    pub fn up_to_an_end(&self, most: usize) -> Option<Vec<u8>> {
        let length = self.ends.front().map_or(self.whole, |end| end - self.gone);
        let bytes = self.full.iter().chain([&self.last]).flatten().skip(self.sent);
        (length <= most).then(|| bytes.take(length).copied().collect())
    }

    /// Takes back the reply that is not whole.
    pub fn roll_back(&mut self) {
        while self.partial() > self.last.len() {
            self.last = self.full.pop_back().expect("the bytes are in some chunk");
            self.full_bytes -= self.last.len();
        }
        self.last.truncate(self.last.len() - self.partial());
    }

    /// The next bytes to send.
    pub fn unsent(&self) -> &[u8] {
        let rest = &self.full.front().unwrap_or(&self.last)[self.sent..];
        &rest[..rest.len().min(self.whole)]
    }

    /// Forgets the first `count` bytes of [`Output::unsent`].
    pub fn mark_sent(&mut self, count: usize) {
        self.sent += count;
        self.whole -= count;
        self.gone += count;
        while self.ends.pop_front_if(|end| *end < self.gone).is_some() {}
        if let Some(mut chunk) = self.full.pop_front_if(|chunk| chunk.len() == self.sent) {
            self.full_bytes -= chunk.len();
            self.sent = 0;
            if chunk.capacity() <= 2 * CHUNK {
                chunk.clear();
                self.spare = chunk;
            }
        } else if self.full.is_empty() && 2 * self.sent >= self.last.len() {
            // Moving the rest only once it is the smaller part keeps the cost linear.
            self.last.drain(..std::mem::take(&mut self.sent));
            if self.last.is_empty() && self.last.capacity() > 2 * CHUNK {
                self.last = Vec::new();
            }
        }
    }

    /// Gives back memory that long replies took.
    pub fn shrink(&mut self) {
        self.last.shrink_to(2 * self.last.len());
        self.full.shrink_to_fit();
        self.ends.shrink_to_fit();
        self.spare = Vec::new();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_sends_what_one_buffer_would() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut output, mut twin, mut whole) = (Output::default(), Vec::new(), 0);
        for step in 0..5000 {
            match rng.u8(..8) {
                0..3 => {
                    let bytes = vec![step as u8; rng.usize(..CHUNK)];
                    output.end().extend(&bytes);
                    twin.extend(bytes);
                }
                3 => whole = (output.commit(), twin.len()).1,
                4 => _ = (output.roll_back(), twin.truncate(whole)),
                _ => {
                    let unsent = output.unsent();
                    assert!(twin.starts_with(unsent) && unsent.is_empty() == (whole == 0));
                    let count = unsent.len().min(rng.usize(..2 * CHUNK));
                    output.mark_sent(count);
                    whole -= twin.drain(..count).len();
                }
            }
            assert_eq!((output.len(), output.whole()), (twin.len(), whole));
        }
    }
}
