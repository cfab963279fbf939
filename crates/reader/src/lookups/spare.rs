//! The memory of the batches that a thread has dropped, for its next ones.
//!
//! A caller that makes a new batch for each call would otherwise have the node's thread grow it, and then free
//! what that thread allocated.

use std::cell::RefCell;
use std::mem::take;

use super::{Contents, Item, Lookups};

/// The most bytes that are kept of one batch, and by one thread.
const MOST_OF_ONE: usize = 32 << 10;
const MOST: usize = 512 << 10;

struct Buffers {
    bytes: Vec<u8>,
    items: Vec<Item>,
}

impl Buffers {
    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.items.capacity() * size_of::<Item>()
    }
}

// With their size in all.
thread_local!(static SPARE: RefCell<(Vec<Buffers>, usize)> = RefCell::default());

impl Lookups {
    /// An empty batch that takes its memory from this thread's last, and leaves it to the next.
    #[doc(hidden)]
    pub fn recycled() -> Self {
        let mut batch = Self::new();
        batch.is_recycled = true;
        // A thread that is ending has none.
        let _ = SPARE.try_with(|spare| {
            let (all, size) = &mut *spare.borrow_mut();
            if let Some(last) = all.pop() {
                *size -= last.size();
                (batch.bytes, batch.items) = (last.bytes, last.items);
                batch.clear();
            }
        });
        batch
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        let buffers = Buffers { bytes: take(&mut self.bytes), items: take(&mut self.items) };
        if self.is_recycled && buffers.size() <= MOST_OF_ONE {
            let _ = SPARE.try_with(|spare| {
                let (all, size) = &mut *spare.borrow_mut();
                if *size + buffers.size() <= MOST {
                    *size += buffers.size();
                    all.push(buffers);
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Answer;

    #[test]
    fn a_thread_keeps_a_bounded_amount_and_no_answer() {
        let answered = |_| {
            let mut batch = Lookups::recycled();
            batch.push(b"key").unwrap();
            batch.set(0, Answer::Value { value: &[7; 1000], expires: None });
            batch.note_copied(0);
            batch
        };
        drop(Vec::from_iter((0..1000).map(answered)));
        let next = Vec::from_iter((0..1000).map(|_| Lookups::recycled()));
        assert!(next.iter().all(|it| it.is_empty() && it.held() == 0 && it.copied().count() == 0));
        assert!((MOST / 2..MOST).contains(&next.iter().map(|it| it.bytes.capacity()).sum()));
    }
}
