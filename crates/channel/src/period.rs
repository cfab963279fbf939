//! The time between a node's rounds.
//!
//! A longer period makes fewer and fuller frames, which helps only those who are short of time for frames. So it follows
//! the [load](hotshard_wire::region::LOAD) that the memory servers report, or the node's own if that is higher. A late
//! answer says nothing of either, since the network or a host that wakes threads late may be the cause.

use std::time::Duration;

/// The least period is the first of these, and the second for each link that a round uses. An exchange of
/// frames takes about 15 µs of the two ends' time together, and a round's wake-ups twice that. So rounds take about a third
/// of a core for each node at any cluster size.
const LEAST: (Duration, Duration) = (Duration::from_micros(100), Duration::from_micros(40));
/// With this many keys for each link, frames are a small part of the work, and a longer period would relieve nobody.
const FULL: f32 = 64.0;
/// At this load an end is about to fall behind, and even a small saving counts. Frames may then be so many times as full.
const OVERLOAD: (f32, f32) = (0.97, 2.0);
/// Rounds of batches are further apart by up to this much, the emptier their frames are. That is a tenth of the 2 ms
/// that a lookup may take, and leaves the CPU to the node's callers while the load is light.
const FOR_EMPTY_FRAMES: Duration = Duration::from_micros(200);
/// The busier end should be idle for this share of their time, and for this long in each period. The second part makes nodes
/// whose periods differ come to the same one.
const IDLE: (f32, Duration) = (0.1, Duration::from_micros(50));
/// One server's load is read this often. Each reading changes the period by this part of the idle share that is lacking
/// or left over. Frames take up to half of a server's time, so the period settles in about 50 ms, and does not swing.
pub const READ_LOAD: Duration = Duration::from_millis(4);
const GAIN: f32 = 0.25;
/// The weight of the last round in the means.
const LATEST: f32 = 0.25;
/// With *time to spare*, the load has added at most one part in so many to the least period. With a period over this
/// long, a round has too many links to wake for each one's frame.
const SPARE: (u32, Duration) = (2, Duration::from_micros(500));
/// The *ceiling* is this many times the least period of a round, and this long for each frame that a memory server gets in a
/// period. Frames then take about a ninth of the node's core and under half of the server's. A longer period would save
/// less time than it adds to each lookup, and rounds that are late stretch by themselves.
const CEILING: (u32, Duration) = (3, Duration::from_micros(30));
/// In a cluster this small, processes often share a few cores, and the ceiling goes by the one with the most links.
const SMALL: usize = 8;
/// A node's timers must run at least this often.
pub const LONGEST_PERIOD: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub struct Period {
    length: Duration,
    is_fixed: bool,
    /// The means of recent rounds.
    links: f32,
    keys: f32,
    /// The part of those keys that a backlog or a late round explains. It says nothing of how full the period makes frames.
    surplus: f32,
    /// The last round with lookups had a job of several keys.
    pub has_batches: bool,
    /// The links and the members for each memory server that the ceiling allows for. A round reads one side and a circle.
    usual_links: f32,
    sharers: f32,
    /// It is no shorter than this.
    floor: Duration,
}

impl Period {
    /// One that was set by hand, or with zero one that follows the load.
    pub fn new(fixed: Duration) -> Self {
        Self { length: fixed.min(LONGEST_PERIOD), is_fixed: !fixed.is_zero(), ..Self::default() }
    }

    #[inline]
    pub fn get(&self) -> Duration {
        self.length
    }

    #[inline]
    pub fn is_fixed(&self) -> bool {
        self.is_fixed
    }

    pub fn set_cluster_size(&mut self, members: usize, servers: usize) {
        (self.usual_links, self.sharers) = match members.max(servers) {
            most @ ..=SMALL => (most as f32, 0.0),
            _ => ((servers / 2 + 1) as f32, members as f32 / servers.max(1) as f32),
        };
    }

    /// Takes note of a round that uses this many links for this many new keys.
    pub fn note_round(&mut self, links: usize, keys: usize) {
        self.links += (links as f32 - self.links) * LATEST;
        self.keys += (keys as f32 - self.keys) * LATEST;
        self.set(self.length);
    }

    /// Takes note that the same round has `begun` so many of its keys, this long after the last one.
    pub fn note_begun(&mut self, begun: usize, keys: usize, gap: Duration) {
        let on_time = begun as f32 * self.length.div_duration_f32(gap).min(1.0);
        self.surplus += (keys as f32 - on_time - self.surplus) * LATEST;
    }

    /// Takes in the load on the busier end of one link, as a share of its time.
    pub fn note_load(&mut self, load: f32) {
        let wanted = IDLE.0 + IDLE.1.div_duration_f32(self.length.max(LEAST.0));
        let lacking = wanted - (1.0 - load.min(1.0));
        let fullest = if load < OVERLOAD.0 { 1.0 } else { OVERLOAD.1 };
        let is_full = self.fullness(self.keys - self.surplus) >= fullest;
        let lacking = if is_full { lacking.min(-IDLE.0) } else { lacking };
        self.set(self.length.mul_f32(1.0 + lacking * GAIN));
    }

    pub fn keep_over(&mut self, floor: Duration) {
        self.floor = floor;
        self.set(self.length);
    }

    fn set(&mut self, length: Duration) {
        if !self.is_fixed {
            let emptiness =
                if self.has_batches { (1.0 - self.fullness(self.keys)).max(0.0) } else { 0.0 };
            let floor = least(self.links) + FOR_EMPTY_FRAMES.mul_f32(emptiness);
            let links = self.links.max(self.usual_links);
            let ceiling =
                least(links) * CEILING.0 + CEILING.1 * (links * self.sharers).round() as u32;
            self.length = length.max(floor).min(ceiling).max(self.floor).min(LONGEST_PERIOD);
        }
    }

    fn fullness(&self, keys: f32) -> f32 {
        keys / (FULL * self.links.max(1.0))
    }

    /// Whether both ends could take more frames than rounds need. If those fill their time, this ends.
    pub fn has_time_to_spare(&self) -> bool {
        let least = least(self.links);
        !self.is_fixed && self.length <= SPARE.1.min(least + least / SPARE.0)
    }
}

fn least(links: f32) -> Duration {
    LEAST.0 + Duration::from_micros((LEAST.1.as_micros() as f32 * links).round() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a node's rounds for 2 s. Each has so many `links`, and the keys of its time at a `rate` for each second.
    fn settle(period: &mut Period, (links, rate): (usize, f32), load: impl Fn(f32) -> f32) -> u128 {
        for _ in 0..500 {
            period.note_round(links, (rate * period.get().as_secs_f32()) as usize);
            period.note_load(load(period.get().as_secs_f32()));
        }
        period.get().as_micros()
    }

    fn among(members: usize, has_batches: bool) -> Period {
        let mut period = Period { has_batches, ..Period::default() };
        period.set_cluster_size(members, 2);
        period
    }

    #[test]
    fn nearly_empty_rounds_of_batches_are_further_apart() {
        let period = |rate, has_batches| settle(&mut among(4, has_batches), (2, rate), |_| 0.0);
        assert!((360..380).contains(&period(20e3, true)), "{}", period(20e3, true));
        assert_eq!([period(1e6, true), period(20e3, false)], [180; 2]);
    }

    #[test]
    fn nodes_come_to_the_period_that_leaves_the_servers_some_idle_time() {
        // The verbs take 40% of a server's time, and 26 nodes send it frames of 12 µs.
        let load = |period| 0.4 + 26.0 * 12e-6 / period;
        let mut periods = [100, 3000]
            .map(|micros| Period { length: Duration::from_micros(micros), ..among(26, true) });
        for _ in 0..1000 {
            let shared: f32 = periods.iter().map(|it| load(it.get().as_secs_f32()) / 2.0).sum();
            for period in &mut periods {
                period.note_round(2, 60);
                period.note_load(shared);
            }
        }
        assert!(periods.iter().all(|it| (700..750).contains(&it.get().as_micros())), "{periods:?}");
        assert!(settle(&mut periods[0], (2, 1e3), |_| 0.3) < 400);
    }

    #[test]
    fn load_lengthens_the_period_only_as_far_as_there_are_frames_to_save() {
        let period = |members, rate| settle(&mut among(members, true), (2, rate), |_| 1.0);
        assert_eq!([period(4, 1e3), period(40, 1e3), period(128, 1e3)], [780, 1740, 4380]);
        let full = [0.95, 1.0].map(|load| settle(&mut among(128, true), (2, 100e3), |_| load));
        assert!((1150..1400).contains(&full[0]) && (2300..2800).contains(&full[1]), "{full:?}");
    }

    #[test]
    fn three_periods_of_a_crowded_cluster_leave_an_auction_time() {
        let mut period = among(40, true);
        period.set_cluster_size(40, 12);
        assert_eq!(settle(&mut period, (7, 150e3), |_| 1.0), 1830);
    }

    #[test]
    fn a_period_that_is_set_by_hand_stays() {
        let mut period = Period::new(Duration::from_micros(490));
        assert_eq!([0.0, 1.0].map(|load| settle(&mut period, (22, 1e3), |_| load)), [490; 2]);
    }

    #[test]
    fn there_is_time_to_spare_only_with_few_links_and_servers_that_have_some() {
        let spares = |mut period: Period, links, load| {
            settle(&mut period, (links, 1e3), |_| load);
            period.has_time_to_spare()
        };
        assert!(spares(among(10, false), 1, 0.5) && spares(among(10, false), 6, 0.5));
        assert!(!spares(among(10, false), 1, 0.9) && !spares(among(10, false), 22, 0.0));
        assert!(!spares(Period::new(Duration::from_micros(100)), 1, 0.0));
    }
}
