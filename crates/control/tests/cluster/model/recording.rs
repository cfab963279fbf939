//! What 40 real nodes reported under even traffic and static placement, to be played back.
//!
//! Each file is 12 s of `hotshard bench steady --nodes 40 --nodes-sharing 4 --shards 4096` on a
//! crowded host. A line is 100 ms, and has for each node its load over the run's mean and its busy
//! time, both in percent.

/// Lines of each node's load and busy time.
#[derive(Clone, Debug)]
pub struct Recording(Vec<Vec<(f64, f64)>>);

impl Recording {
    /// Loading and overwriting keys as fast as the store takes them.
    pub fn bulk_load() -> Self {
        Self::parse(include_str!("recordings/bulk-load.txt"))
    }

    /// Twice the lookups that the nodes could answer.
    pub fn overload() -> Self {
        Self::parse(include_str!("recordings/overload.txt"))
    }

    fn parse(text: &str) -> Self {
        let share = |percent: &str| percent.parse::<f64>().unwrap() / 100.0;
        let cell = |cell: &str| cell.split_once('/').map(|(a, b)| (share(a), share(b))).unwrap();
        Self(text.lines().map(|line| line.split(' ').map(cell).collect()).collect())
    }

    /// What the `nth` node shows in one of its reports. With each repeat the nodes change parts.
    pub fn at(&self, nth: usize, report: usize) -> (f64, f64) {
        let line = &self.0[report % self.0.len()];
        line[(nth + report / self.0.len()) % line.len()]
    }
}
