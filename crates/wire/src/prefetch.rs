//! Hints that memory will be used soon.
//!
//! Values stream through a busy process so fast that whatever it has not touched for a millisecond has
//! left the processor's caches. So each step over a batch first asks for what the next will need.

/// Starts to load the cache line that holds `value`.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).cast());
}

/// Starts to load the cache line at an address, which need not be valid.
#[inline(always)]
pub fn prefetch_at(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts to load the lines at scattered addresses.
///
/// A hint for a page that the processor has to look up holds back what follows it, and only those overlap that
/// are a few hundred instructions apart. So all addresses are worked out first.
#[inline(always)]
pub fn prefetch_each<const N: usize>(mut addresses: impl Iterator<Item = [*const u8; N]>) {
    loop {
        let (mut burst, mut count) = ([[std::ptr::null(); N]; 32], 0);
        for (place, next) in burst.iter_mut().zip(&mut addresses) {
            (*place, count) = (next, count + 1);
        }
        burst[..count].as_flattened().iter().for_each(|&address| prefetch_at(address));
        if count < burst.len() {
            return;
        }
    }
}

/// The addresses of a value's first and last byte, for [`prefetch_each`].
#[inline(always)]
pub fn ends<T: ?Sized>(value: &T) -> [*const u8; 2] {
    let start = std::ptr::from_ref(value).cast::<u8>();
    [start, start.wrapping_add(size_of_val(value).saturating_sub(1))]
}

/// Starts to load every cache line of `bytes` bytes from `start`.
#[inline(always)]
pub fn prefetch_span(start: *const u8, bytes: usize) {
    let before = start.addr() % 64;
    let first = start.wrapping_sub(before);
    (0..before + bytes).step_by(64).for_each(|line| prefetch_at(first.wrapping_add(line)));
}

/// Starts to load a slice. Past 1 KiB, the processor keeps ahead of a copy by itself.
#[inline(always)]
pub fn prefetch_start(bytes: &[u8]) {
    prefetch_span(bytes.as_ptr(), bytes.len().min(1024));
}

/// Starts to load all of a small value.
#[inline(always)]
pub fn prefetch_whole<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>()).step_by(64).for_each(|line| prefetch_at(start.wrapping_add(line)));
    prefetch_at(start.wrapping_add(size_of::<T>() - 1));
}

/// Starts to take over, for writing, the cache lines of `bytes` bytes from `start`.
#[inline]
pub fn claim<T>(start: *const T, bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in (0..bytes).step_by(64) {
        // SAFETY: the instruction touches no memory and cannot fault, and a processor that lacks it
        // takes it for a no-op.
        unsafe {
            let address = start.wrapping_byte_add(line);
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (start, bytes);
}

/// Keeps ahead of a buffer that is filled in small pieces, the last of which had `added` bytes.
#[inline]
pub fn claim_next(buffer: &Vec<u8>, added: usize) {
    const AHEAD: usize = 1024;
    if added <= AHEAD && buffer.len() + AHEAD <= buffer.capacity() {
        claim(buffer.as_ptr().wrapping_add(buffer.len() + AHEAD - added), added);
    }
}
