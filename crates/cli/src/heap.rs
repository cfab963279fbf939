//! Keeps page faults from the threads that serve requests.
//!
//! The first touch of a huge page takes 5 ms or more in a virtual machine whose host has yet to back it.

use std::hint::black_box;
use std::time::Duration;
use std::{io, thread};

/// The heap may grow by this much in this time without a fault.
const SPARE: (usize, Duration) = (16 << 20, Duration::from_millis(50));
const PAGE: usize = 4 << 10;

/// Starts a thread that touches a block and frees it, again and again. The allocator gives nothing back to the
/// kernel, so the other threads get that memory next.
pub fn keep_warm() -> io::Result<()> {
    let warm = || {
        loop {
            let mut block = Box::<[u8]>::new_uninit_slice(SPARE.0);
            block.iter_mut().step_by(PAGE).for_each(|byte| _ = byte.write(0));
            drop(black_box(block));
            thread::sleep(SPARE.1);
        }
    };
    thread::Builder::new().name("hotshard-heap".into()).spawn(warm).map(drop)
}
