//! Which errors the faults so far can explain. Any other error fails the run.

use hotshard_format::time::LEASE;
use hotshard_format::write::Error;
use hotshard_map::Space;

use crate::dice::{MILLI, Nanos, SECOND};
use crate::host::{Host, Hosts};

/// For how long after a fault the store may still refuse requests.
const AFTERMATH: Nanos = 2 * SECOND;

/// Wall clocks count whole milliseconds.
const ROUNDING_MILLIS: u64 = 2;

/// The longest that the network takes to use a path that is back.
const RETRANSMISSION: Nanos = 400 * MILLI;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Crash(Host),
    /// A pause, or something that delays or loses messages.
    Other,
    Short(Space),
    /// Callers ask for more than can be carried.
    Overload,
}

#[derive(Default)]
pub struct Excuses {
    troubles: Vec<(Trouble, Nanos, Nanos)>,
    wall_steps: Vec<(Host, i64)>,
    /// A memory server is lost, and something that it held is still short of a replica.
    pub unrepaired_loss: bool,
    /// A second server was lost during such a time. One that is only away is no excuse.
    pub double_loss: bool,
    /// After such a double loss, the map had something with no replica left.
    pub data_lost: bool,
}

impl Excuses {
    pub fn note(&mut self, trouble: Trouble, from: Nanos, until: Nanos) {
        self.troubles.push((trouble, from, until));
    }

    pub fn space_is(&mut self, space: Space, now: Nanos) {
        let open = self.troubles.iter_mut().rfind(|(.., until)| *until == Nanos::MAX);
        match open {
            Some((trouble, ..)) if *trouble == Trouble::Short(space) => return,
            Some((.., until)) => *until = now,
            None => {}
        }
        if space != Space::Ample {
            self.note(Trouble::Short(space), now, Nanos::MAX);
        }
    }

    pub fn wall_stepped(&mut self, host: Host, millis: i64) {
        self.wall_steps.push((host, millis));
    }

    /// How early and how late a key may expire. No delay makes a difference, and nor does the clock
    /// of a memory server or of one coordinator.
    pub fn expiry_slack(&self) -> [Nanos; 2] {
        let of = |role: Hosts| self.wall_steps.iter().filter(move |(host, _)| role.contains(*host));
        let sum = |role| of(role).map(|(_, millis)| millis.unsigned_abs()).sum::<u64>();
        let first = of(Hosts::COORDINATORS).next().map(|(host, _)| host);
        let is_minority = of(Hosts::COORDINATORS).all(|(host, _)| Some(host) == first);
        let (nodes, coordinators) = (sum(Hosts::NODES), sum(Hosts::COORDINATORS));
        let late = match self.wall_steps.len() {
            // The other nodes outvote one wrong clock, once it is off by more than a frame's delay.
            1 if self.troubles.is_empty() => nodes.min(2 * LEASE.as_millis() as u64),
            _ => nodes + if is_minority && nodes == 0 { 0 } else { coordinators },
        };
        // A node's error is mended only if it is beyond the round trip and the age of a grant.
        let unnoticed = if nodes > 0 { 2 * LEASE.as_millis() as u64 } else { 0 };
        let early = if coordinators > 0 { nodes + unnoticed } else { nodes.min(unnoticed) };
        [early, late + if late > 0 { 2 * LEASE.as_millis() as u64 } else { 0 }]
            .map(|millis| (millis + ROUNDING_MILLIS) * MILLI)
    }

    /// Whether a job with the longest deadline may end in `error`.
    pub fn explain(&self, error: Error, call: Nanos, end: Nanos) -> bool {
        let overlapping = self.troubles.iter().filter(|&&(_, from, until)| {
            from <= end && call <= until.saturating_add(RETRANSMISSION + AFTERMATH)
        });
        let any = |wanted: fn(Trouble) -> bool| overlapping.clone().any(|each| wanted(each.0));
        let crashes = |role: Hosts| {
            overlapping
                .clone()
                .filter(move |each| matches!(each.0, Trouble::Crash(host) if role.contains(host)))
        };
        let short = any(|trouble| matches!(trouble, Trouble::Short(space) if !space.has_room()));
        let ever_crashed = self.troubles.iter().any(|each| matches!(each.0, Trouble::Crash(_)));
        // The promises cover one crash of each role, even all at once, given room for two replicas.
        let roles = [Hosts::NODES, Hosts::SERVERS, Hosts::COORDINATORS];
        let beyond_promise = any(|trouble| trouble == Trouble::Other)
            || roles.into_iter().any(|role| crashes(role).count() > 1);
        match error {
            _ if self.data_lost => true,
            Error::TryAgain => {
                let crashed = crashes(Hosts::ALL).any(|each| end <= each.1 + AFTERMATH);
                beyond_promise || short || crashed || any(|trouble| trouble == Trouble::Overload)
            }
            Error::Unknown => beyond_promise || short && ever_crashed,
            Error::OutOfMemory => {
                any(|trouble| matches!(trouble, Trouble::Short(Space::Full | Space::Crowded)))
            }
            _ => false,
        }
    }
}
