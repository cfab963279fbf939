//! Measures how short of time an event loop is, for nodes to pace their frames by.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::{self, ThreadId};

use hotshard_wire::region::FULL_LOAD;

/// The time that one figure covers.
const SPAN_NANOS: u64 = 10_000_000;
/// Threads that share a core have filled it when each waits for it for about a fifth of the time, and works for a third.
const WEIGHT_OF_WAITS: u64 = 3;
/// A thread is *crowded* if it waits for a core for this share of its time, as a mean over about so many figures.
const CROWDED: (f32, f32) = (0.1, 32.0);

/// The share of its time for which a loop works, plus that for which it waits for a core that other threads have.
/// A host that is slow to wake an idle core adds nothing.
#[derive(Debug, Default)]
pub struct Load {
    since: u64,
    worked: u64,
    waiting: f32,
    /// The thread that last ran the loop, the kernel's account of it if there is one, and its waits so far.
    account: Option<(ThreadId, Option<File>, u64)>,
}

impl Load {
    /// Notes a turn from `start` to `end`, and gives a new figure if one is due. It is in parts of [`FULL_LOAD`].
    pub fn worked(&mut self, start: u64, end: u64) -> Option<u64> {
        self.worked += end - start;
        let span = Some(end - self.since).filter(|span| *span >= SPAN_NANOS)?;
        let waited = self.waited();
        let wanted = self.worked + u64::from(hotshard_wire::trial::or(b'w', WEIGHT_OF_WAITS as u32)) * waited;
        self.waiting += (waited as f32 / span as f32 - self.waiting) / CROWDED.1;
        (self.since, self.worked) = (end, 0);
        Some(FULL_LOAD.min(wanted / (span / FULL_LOAD)))
    }

    pub fn is_crowded(&self) -> bool {
        self.waiting > CROWDED.0
    }

    /// Since the last call, if this thread made that.
    fn waited(&mut self) -> u64 {
        let thread = thread::current().id();
        let known = self.account.take().filter(|(last, ..)| *last == thread);
        let (_, file, before) = known
            .unwrap_or_else(|| (thread, File::open("/proc/thread-self/schedstat").ok(), u64::MAX));
        let waits = file.as_ref().and_then(read_waits).unwrap_or(before);
        self.account = Some((thread, file, waits));
        waits.saturating_sub(before)
    }
}

fn read_waits(account: &File) -> Option<u64> {
    let mut text = [0; 64];
    let length = account.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_figure_is_the_share_of_its_own_span() {
        let mut load = Load { account: Some((thread::current().id(), None, 0)), ..Load::default() };
        let turns = (1..=200).map(|nth| (nth * 100_000, if nth <= 100 { 80_000 } else { 25_000 }));
        let figures = turns.filter_map(|(end, took)| load.worked(end - took, end));
        assert_eq!(Vec::from_iter(figures), [800, 250]);
    }
}
