//! A network of packets under the links: ports with a rate and a queue that drops, jitter, loss, and
//! processes that pause. Without a [`Network`], a link only has a delay.

mod tcp;

use rustc_hash::FxHashMap;

pub use self::tcp::Tcp;
use crate::dice::{Dice, MICRO, MILLI, Nanos, SECOND};
use crate::host::{HOSTS, Host};
use crate::net::SocketId;
use crate::world::{Event, World};

/// Rates are in bits a second.
pub const MEGABIT: u64 = 1_000_000;

/// Those of Ethernet, IP and TCP.
const HEADERS: u64 = 66;
/// A path keeps its delay for this long. Its packets stay in order, so a draw for each would give every
/// burst the longest delay.
const EPOCH: Nanos = 10 * MILLI;
/// No delay is more than this many times the p99.
const LONGEST_TAIL: u64 = 5;
const PAUSES: (Nanos, Nanos) = (5 * MILLI, 30 * MILLI);
/// How long a host stays crowded or not, and what being so adds to each of its round trips.
const SPELLS: (Nanos, Nanos) = (50 * MILLI, 500 * MILLI);
const CROWDING: (Nanos, Nanos) = (10 * MILLI, 70 * MILLI);

/// What the network and the hosts do at all times. None of it is a fault, or excuses an error.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// The median, with no queue.
    pub round_trip: Nanos,
    pub round_trip_p99: Nanos,
    pub mtu: u64,
    /// TCP's. Links ask for 20 ms, and get 200 before Linux 6.15.
    pub least_time_out: Nanos,
    pub lost_in_a_million: u64,
    pub nodes: Rates,
    pub servers: Rates,
    /// A port drops a packet that would wait for longer.
    pub queue: Nanos,
    /// The share of its time for which each process is paused, for 5 to 30 ms at once.
    pub paused_percent: u64,
    /// The share of its time for which all of a host's packets are late, for 50 to 500 ms at once.
    pub crowded_percent: u64,
}

/// What a host's port carries, for all its connections together.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    pub inward: u64,
    pub outward: u64,
}

impl Rates {
    pub const WIDE: Self = Self { inward: 10_000 * MEGABIT, outward: 10_000 * MEGABIT };
}

impl Network {
    /// The benchmark's `--network cloud`.
    pub const CLOUD: Self = Self {
        round_trip: 2 * MILLI,
        round_trip_p99: 12 * MILLI,
        mtu: 1500,
        least_time_out: 200 * MILLI,
        lost_in_a_million: 1000,
        nodes: Rates { inward: 1000 * MEGABIT, ..Rates::WIDE },
        servers: Rates { outward: 4000 * MEGABIT, ..Rates::WIDE },
        queue: 20 * MILLI,
        paused_percent: 5,
        crowded_percent: 0,
    };

    /// Virtual machines whose hosts take their time. A round trip takes 7 ms, and about 70 at p99.
    pub const CROWDED: Self = Self {
        round_trip: 5 * MILLI,
        round_trip_p99: 30 * MILLI,
        mtu: 9000,
        lost_in_a_million: 0,
        paused_percent: 10,
        crowded_percent: 15,
        ..Self::CLOUD
    };

    /// One switch, where only a full port delays or loses anything.
    pub const QUIET: Self = Self {
        round_trip: 200 * MICRO,
        round_trip_p99: 400 * MICRO,
        mtu: 9000,
        least_time_out: 200 * MILLI,
        lost_in_a_million: 0,
        nodes: Rates::WIDE,
        servers: Rates::WIDE,
        queue: 40 * MILLI,
        paused_percent: 0,
        crowded_percent: 0,
    };

    /// Half of the median is distance, and the rest is log-normal.
    fn one_way(&self, dice: &mut Dice) -> Nanos {
        let quarter = self.round_trip as f64 / 4.0;
        // Either way can make a round trip long, so each has half of the tail: 2.576 deviations.
        let sigma = (self.round_trip_p99 as f64 / quarter - 3.0).max(1.0).ln() / 2.576;
        let delay = quarter * (1.0 + (sigma * dice.normal()).exp());
        (delay as Nanos).min(LONGEST_TAIL * self.round_trip_p99)
    }
}

/// One packet, on its way to a socket.
pub struct Parcel {
    to: SocketId,
    bytes: u64,
    header: tcp::Header,
}

#[derive(Clone, Copy)]
enum Side {
    In,
    Out,
}

#[derive(Clone, Copy, Default)]
struct Path {
    delay: Nanos,
    epoch_ends: Nanos,
    last_arrival: Nanos,
}

pub struct Fabric {
    /// When each host's port has sent what is in its queue, for each [`Side`].
    free_at: [[Nanos; 2]; HOSTS],
    /// The rates that a port has in place of the network's, and until when.
    narrowed: [Option<(Rates, Nanos)>; HOSTS],
    paths: FxHashMap<(usize, usize), Path>,
    /// What each host adds to its round trips, and until when.
    spells: [(Nanos, Nanos); HOSTS],
}

impl Fabric {
    pub fn new() -> Self {
        let (paths, spells) = (FxHashMap::default(), [(0, 0); HOSTS]);
        Self { free_at: [[0; 2]; HOSTS], narrowed: [None; HOSTS], paths, spells }
    }
}

impl World {
    fn network(&self) -> Network {
        self.setup.network.expect("only a plan with a network has packets")
    }

    pub(crate) fn narrow(&mut self, host: Host, rates: Rates, span: Nanos) {
        assert!(self.setup.network.is_some(), "only a plan with a network has ports");
        self.faults.healed_at = self.faults.healed_at.max(self.now() + span);
        self.net.fabric.narrowed[host.index()] = Some((rates, self.now() + span));
    }

    /// Returns when the packet has passed the port, unless its queue is full.
    fn enqueue(&mut self, host: Host, side: Side, bytes: u64) -> Option<Nanos> {
        let (network, now) = (self.network(), self.now());
        let rates = match (self.net.fabric.narrowed[host.index()], host) {
            (Some((rates, until)), _) if now < until => rates,
            (_, Host::Node(_)) => network.nodes,
            (_, Host::Server(_)) => network.servers,
            (_, Host::Coordinator(_)) => Rates::WIDE,
        };
        let rate = [rates.inward, rates.outward][side as usize];
        let free_at = &mut self.net.fabric.free_at[host.index()][side as usize];
        let passed = now.max(*free_at) + bytes * 8 * SECOND / rate;
        if *free_at > now && passed > now + network.queue {
            self.tally.add("packets that a full port dropped", 1);
            return None;
        }
        *free_at = passed;
        Some(passed)
    }

    /// Returns when a packet that is sent now reaches the receiver's port, unless it is lost before.
    fn cross(&mut self, from: Host, to: Host, bytes: u64) -> Option<Nanos> {
        let network = self.network();
        self.tally.packets += 1;
        let left = self.enqueue(from, Side::Out, bytes)?;
        if (self.dice.below(1_000_000) as u64) < network.lost_in_a_million {
            self.tally.add("packets lost", 1);
            return None;
        }
        let crowding = (self.crowding(from) + self.crowding(to)) / 2;
        let path = self.net.fabric.paths.entry((from.index(), to.index())).or_default();
        if left >= path.epoch_ends {
            (path.delay, path.epoch_ends) = (network.one_way(&mut self.dice), left + EPOCH);
        }
        path.last_arrival = path.last_arrival.max(left + path.delay + crowding);
        Some(path.last_arrival)
    }

    fn crowding(&mut self, host: Host) -> Nanos {
        let (percent, now) = (self.network().crowded_percent, self.now());
        let (delay, until) = &mut self.net.fabric.spells[host.index()];
        if percent > 0 && now >= *until {
            let is_crowded = self.dice.percent(percent);
            *delay = if is_crowded { self.dice.between(CROWDING.0, CROWDING.1) } else { 0 };
            *until = now + self.dice.between(SPELLS.0, SPELLS.1);
        }
        *delay
    }

    fn post(&mut self, from: SocketId, payload: u64, header: tcp::Header) {
        let parcel = Parcel { to: from.other_end(), bytes: HEADERS + payload, header };
        if let Some(due) =
            self.cross(self.net.remote(parcel.to), self.net.remote(from), parcel.bytes)
        {
            self.queue.at(due, Event::AtPort(parcel));
        }
    }

    pub(crate) fn parcel_reaches_port(&mut self, parcel: Parcel) {
        let host = self.net.socket(parcel.to).host;
        if let Some(due) = self.enqueue(host, Side::In, parcel.bytes) {
            self.queue.at(due, Event::Parcel(parcel));
        }
    }

    pub(crate) fn parcel_arrives(&mut self, Parcel { to, header, .. }: Parcel) {
        self.segment_arrives(to, header);
    }

    /// The delay of a message whose link is only modelled, as the coordinators' are. It meets jitter and loss.
    pub(crate) fn modelled_delay(&mut self, network: Network) -> Nanos {
        let is_lost = (self.dice.below(1_000_000) as u64) < network.lost_in_a_million;
        network.one_way(&mut self.dice) + if is_lost { network.least_time_out } else { 0 }
    }

    /// What the ports add to an exchange on a new connection, as a probe's is. `None` if it is lost in the opening,
    /// which TCP repeats only after a second.
    pub(crate) fn modelled_exchange(&mut self, near: Host, far: Host) -> Option<Nanos> {
        let Some(time_out) = self.setup.network.map(|it| it.least_time_out) else { return Some(0) };
        let now = self.now();
        let mut leg = |from, to, bytes| {
            Some(self.cross(from, to, bytes)? + self.enqueue(to, Side::In, bytes)? - 2 * now)
        };
        let opening = leg(near, far, HEADERS)? + leg(far, near, HEADERS)?;
        let legs = [(near, far), (far, near)].into_iter().cycle().take(4);
        Some(legs.fold(opening, |sum, (from, to)| sum + leg(from, to, 1500).unwrap_or(time_out)))
    }

    /// Schedules the host's next short pause, if the network has them.
    pub(crate) fn await_hiccup(&mut self, host: Host, after: Nanos) {
        let Some(percent @ 1..) = self.setup.network.map(|it| it.paused_percent) else { return };
        let mean_gap = (PAUSES.0 + PAUSES.1) / 2 * (100 - percent) / percent;
        self.queue.after(after + self.dice.between(0, 2 * mean_gap), Event::Hiccup(host));
    }

    pub(crate) fn hiccup(&mut self, host: Host) {
        let span = self.dice.between(PAUSES.0, PAUSES.1);
        let until = self.paused_until(host).max(self.now() + span);
        self.faults.paused_until[host.index()] = until;
        self.queue.wake(host, until);
        self.await_hiccup(host, span);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cloud_has_the_round_trips_that_it_names() {
        let (cloud, dice) = (Network::CLOUD, &mut Dice::new(1));
        let mut all =
            Vec::from_iter((0..100_000).map(|_| cloud.one_way(dice) + cloud.one_way(dice)));
        all.sort_unstable();
        assert!((2 * MILLI..2600 * MICRO).contains(&all[50_000]), "{}", all[50_000]);
        assert!((11 * MILLI..14 * MILLI).contains(&all[99_000]), "{}", all[99_000]);
    }
}
