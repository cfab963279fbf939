//! The machines of a run, and their clocks.

use std::fmt;

use hotshard_format::time::{Moment, Now, UnixMillis};

use crate::dice::{Dice, MILLI, Nanos, SECOND};

pub const MOST_NODES: usize = 40;
pub const MOST_SERVERS: usize = 12;
pub const COORDINATORS: usize = 3;
pub const HOSTS: usize = FIRST_COORDINATOR + COORDINATORS;
const FIRST_COORDINATOR: usize = MOST_NODES + MOST_SERVERS;

/// What a correct wall clock shows when a run begins.
pub const FIRST_WALL: u64 = 1_800_000_000_000;

/// A machine, which runs one process at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Host {
    Node(usize),
    Server(usize),
    Coordinator(usize),
}

impl Host {
    pub fn index(self) -> usize {
        match self {
            Self::Node(n) => n,
            Self::Server(s) => MOST_NODES + s,
            Self::Coordinator(c) => FIRST_COORDINATOR + c,
        }
    }

    pub fn at(index: usize) -> Self {
        match index {
            ..MOST_NODES => Self::Node(index),
            MOST_NODES..FIRST_COORDINATOR => Self::Server(index - MOST_NODES),
            _ => Self::Coordinator(index - FIRST_COORDINATOR),
        }
    }

    /// The host that displays as `address`.
    pub fn parse(address: &str) -> Self {
        let role = address.trim_end_matches(|letter: char| letter.is_ascii_digit());
        let number = address[role.len()..].parse().expect("an address ends in a number");
        match role {
            "node" => Self::Node(number),
            "server" => Self::Server(number),
            "coordinator" => Self::Coordinator(number),
            _ => panic!("no host has the address {address:?}"),
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(n) => write!(f, "node{n}"),
            Self::Server(s) => write!(f, "server{s}"),
            Self::Coordinator(c) => write!(f, "coordinator{c}"),
        }
    }
}

/// A set of hosts, as one bit for each [`Host::index`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Hosts(pub u64);

impl Hosts {
    pub const NODES: Self = Self((1 << MOST_NODES) - 1);
    pub const SERVERS: Self = Self(((1 << MOST_SERVERS) - 1) << MOST_NODES);
    pub const COORDINATORS: Self = Self(((1 << COORDINATORS) - 1) << FIRST_COORDINATOR);
    pub const ALL: Self = Self((1 << HOSTS) - 1);

    pub fn only(host: Host) -> Self {
        Self(1 << host.index())
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn contains(self, host: Host) -> bool {
        self.0 & Self::only(host).0 != 0
    }

    pub fn iter(self) -> impl Iterator<Item = Host> {
        (0..HOSTS).map(Host::at).filter(move |&host| self.contains(host))
    }
}

impl fmt::Debug for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rest = *self;
        let mut names = f.debug_set();
        let roles = [
            (Self::NODES, "nodes"),
            (Self::SERVERS, "servers"),
            (Self::COORDINATORS, "coordinators"),
        ];
        for (role, name) in roles {
            if rest.0 & role.0 == role.0 {
                names.entry(&format_args!("{name}"));
                rest = rest.without(role);
            }
        }
        for host in rest.iter() {
            names.entry(&format_args!("{host}"));
        }
        names.finish()
    }
}

/// One host's boot clock, which may drift, and its wall clock, which may be stepped.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    boot: u64,
    /// Its ticks in `UNIT` true ones.
    rate: u64,
    pub wall_error_millis: i64,
    /// The true time that the boot clock has missed, and what it had counted when it last stopped.
    missed: Nanos,
    stopped_at: Nanos,
}

const UNIT: u64 = 1000;

/// Linux lets a time daemon change a clock's rate by a tenth either way.
const RATES: [u64; 2] = [900, 1100];

impl Clock {
    /// Most drifting clocks run at one end of that range, which is hardest on a lease.
    pub fn new(dice: &mut Dice, drifts: bool) -> Self {
        let ([slow, fast], any) = (RATES, dice.between(RATES[0], RATES[1]));
        let rate = if drifts { dice.pick(&[slow, slow, fast, fast, any]) } else { UNIT };
        Self {
            boot: dice.spread(SECOND, 100_000 * SECOND),
            rate,
            wall_error_millis: 0,
            missed: 0,
            stopped_at: 0,
        }
    }

    pub fn freeze(&mut self, time: Nanos, span: Nanos) {
        let counted = self.counted(time);
        (self.stopped_at, self.missed) = (counted, self.missed.max(time + span - counted));
    }

    /// Whether it has stood still, and has run for less than `span` since.
    pub fn stopped_within(&self, span: Nanos, time: Nanos) -> bool {
        self.missed > 0 && self.counted(time) < self.stopped_at + span
    }

    fn counted(&self, time: Nanos) -> Nanos {
        time.saturating_sub(self.missed).max(self.stopped_at)
    }

    pub fn read(&self, time: Nanos) -> Now {
        let wall = (FIRST_WALL + time / MILLI).saturating_add_signed(self.wall_error_millis);
        Now {
            moment: Moment(self.boot + self.counted(time) * self.rate / UNIT),
            wall: UnixMillis(wall),
        }
    }

    /// The true time at which this clock reaches `moment`.
    pub fn when(&self, moment: Moment) -> Nanos {
        moment
            .0
            .saturating_sub(self.boot)
            .saturating_mul(UNIT)
            .div_ceil(self.rate)
            .saturating_add(self.missed)
    }
}
