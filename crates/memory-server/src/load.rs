//! Measures the [load](hotshard_wire::region::LOAD) by which nodes pace their frames.

use std::fs::File;
use std::os::unix::fs::FileExt;

use hotshard_wire::region::FULL_LOAD;

/// The time that one figure covers.
const SPAN_NANOS: u64 = 10_000_000;

/// A thread has work while it serves, and while it waits for a core that others have.
#[derive(Default)]
pub(crate) struct Load {
    /// Without the kernel's account of those waits, only the serving counts.
    account: Option<File>,
    since: u64,
    worked: u64,
    /// The sum of the waits at that time.
    waited: u64,
}

impl Load {
    pub fn of_this_thread() -> Self {
        Self { account: File::open("/proc/thread-self/schedstat").ok(), ..Self::default() }
    }

    /// Notes a turn from `start` to `end`, and gives a new figure if one is due.
    pub fn worked(&mut self, start: u64, end: u64) -> Option<u64> {
        self.worked += end - start;
        let span = Some(end - self.since).filter(|span| *span >= SPAN_NANOS)?;
        let waited = self.waits().unwrap_or(self.waited);
        let wanted = self.worked + waited.saturating_sub(self.waited) * hotshard_wire::trial::or(1, 100) / 100;
        (self.since, self.worked, self.waited) = (end, 0, waited);
        Some(FULL_LOAD.min(wanted / (span / FULL_LOAD)))
    }

    fn waits(&self) -> Option<u64> {
        let mut text = [0; 64];
        let length = self.account.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_figure_is_the_share_of_its_own_span() {
        let mut load = Load::default();
        let turns = (1..=200).map(|nth| (nth * 100_000, if nth <= 100 { 80_000 } else { 25_000 }));
        let figures = turns.filter_map(|(end, took)| load.worked(end - took, end));
        assert_eq!(Vec::from_iter(figures), [800, 250]);
    }
}
