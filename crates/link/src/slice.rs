//! Asks the scheduler for short turns on a shared core.

/// Under the usual slice of a host with four cores or more, and enough for a turn. A thread that is stopped in the
/// middle of one comes back to cold caches, and others wait for what it had not sent yet.
const SLICE_NANOS: u64 = 2_000_000;

/// Has the calling thread run in short slices. It gets no more of a shared core, but when it wakes
/// it need not wait out a neighbour's slice of several milliseconds, nor a neighbour its.
///
/// Kernels before 6.12 ignore the request, and a refusal only leaves things as they were.
pub fn ask_for_short_slices() {
    let Ok(nice) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: SLICE_NANOS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which is whole and says its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
