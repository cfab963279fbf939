//! A thread's spare buffers.
//!
//! With a buffer for each connection, every frame would go to memory that has left the processor's
//! cache since the last. So connections borrow one only while they have bytes, the last used first.

use std::cell::RefCell;

/// What a thread's spare buffers may take in all. Large frames stretch them.
pub(crate) const MAX_IDLE_CAPACITY: usize = 4 << 20;
const MOST_SPARE: usize = 16;

thread_local!(static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) });

/// A thread that is ending has none.
#[inline]
fn with_spare<T>(work: impl FnOnce(&mut Vec<Vec<u8>>) -> T) -> Option<T> {
    SPARE.try_with(|spare| work(&mut spare.borrow_mut())).ok()
}

/// Gives `buffer` the memory of a spare one, unless it has some.
#[inline]
pub fn borrow(buffer: &mut Vec<u8>) {
    if buffer.capacity() == 0 {
        *buffer = with_spare(Vec::pop).flatten().unwrap_or_default();
    }
}

/// Leaves `buffer` with no bytes and no memory.
#[inline]
pub fn give_back(buffer: &mut Vec<u8>) {
    let mut buffer = std::mem::take(buffer);
    buffer.clear();
    if (1..=MAX_IDLE_CAPACITY).contains(&buffer.capacity()) {
        with_spare(|spare| {
            spare.push(buffer);
            while spare.len() > MOST_SPARE
                || spare.iter().map(Vec::capacity).sum::<usize>() > MAX_IDLE_CAPACITY
            {
                spare.remove(0);
            }
        });
    }
}
