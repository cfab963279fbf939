//! Which errors the faults so far can explain. Any other error fails the run.

use std::collections::BTreeMap;

use hotshard_format::ids::ShardId;
use hotshard_format::write::Error;
use hotshard_map::Space;

use crate::dice::{MILLI, Nanos, SECOND};
use crate::host::{Host, Hosts};

/// For how long after a fault the store may still refuse requests.
const AFTERMATH: Nanos = 2 * SECOND;

/// Wall clocks count whole milliseconds.
const ROUNDING: Nanos = 2 * MILLI;

/// The longest that the network takes to use a path that is back.
const RETRANSMISSION: Nanos = 400 * MILLI;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Crash(Host),
    /// A whole rack dies, which counts as one crash of each role.
    RackCrash,
    Pause(Host),
    /// Something that delays or loses messages.
    Other,
    /// A part turns slow.
    Onset,
    Short(Space),
    /// Callers ask for more than can be carried.
    Overload,
}

type ShardTimes = BTreeMap<ShardId, Vec<(Nanos, Nanos)>>;

/// Those of one shard, or else of all.
fn times_of(all: &ShardTimes, shard: Option<ShardId>) -> impl Iterator<Item = (Nanos, Nanos)> {
    let needed = all.iter().filter(move |(id, _)| shard.is_none_or(|it| it == **id));
    needed.flat_map(|(_, times)| times).copied()
}

#[derive(Default)]
pub struct Excuses {
    troubles: Vec<(Trouble, Nanos, Nanos)>,
    /// The times in which the map rationed ids.
    rations: Vec<(Nanos, Nanos)>,
    /// The times in which a shard had a loss that only an operator can accept.
    unaccepted: ShardTimes,
    wall_steps: Vec<(Host, i64)>,
    /// The pool has been damaged or has lost a server. Until then nothing excuses `DATALOSS`.
    pub pool_was_harmed: bool,
    /// A memory server is lost, and something that it held is still short of a replica.
    pub unrepaired_loss: bool,
    /// A second server was lost during such a time. One that is only away is no excuse.
    pub double_loss: bool,
    /// After such a double loss, or damage to both replicas, something had no good replica left.
    pub replicas_lost: bool,
    /// Some keys stay refused for the rest of the run: by that, or for want of an operator.
    pub data_lost: bool,
    /// An operator is to accept a loss.
    pub has_operator: bool,
}

/// Keeps the `times` in which something `holds`. The last is open while it does.
fn follow(times: &mut Vec<(Nanos, Nanos)>, holds: bool, now: Nanos) {
    match times.last_mut().filter(|(_, until)| *until == Nanos::MAX) {
        Some((_, until)) if !holds => *until = now,
        None if holds => times.push((now, Nanos::MAX)),
        _ => {}
    }
}

impl Excuses {
    pub fn new(has_operator: bool) -> Self {
        Self { has_operator, ..Self::default() }
    }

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

    pub fn ids_are_rationed(&mut self, are: bool, now: Nanos) {
        follow(&mut self.rations, are, now);
    }

    pub fn loss_is_unaccepted(&mut self, shard: ShardId, is: bool, now: Nanos) {
        follow(self.unaccepted.entry(shard).or_default(), is, now);
    }

    pub fn lose_replicas(&mut self) {
        (self.replicas_lost, self.data_lost) = (true, true);
    }

    pub fn wall_stepped(&mut self, host: Host, millis: i64) {
        self.wall_steps.push((host, millis));
    }

    /// How early and how late a key may expire. One clock that is ahead must make no difference, and
    /// while the nodes' clocks are right, nor may any delay or one coordinator's clock.
    pub fn expiry_slack(&self) -> [Nanos; 2] {
        let stepped = match self.wall_steps[..] {
            [(_, 0..)] => 0,
            _ => self.wall_steps.iter().map(|(_, millis)| millis.unsigned_abs()).sum(),
        };
        // The coordinators' time is as old as the grant that carried it, so at most a lease old.
        let delayed =
            self.troubles.iter().any(|(trouble, ..)| !matches!(trouble, Trouble::Short(_)));
        let most = (stepped + if delayed { 600 } else { 50 }) * MILLI;
        let wrong = |role: Hosts| {
            role.iter().filter(|host| self.wall_steps.iter().any(|(it, _)| it == host)).count()
        };
        match (wrong(Hosts::NODES), wrong(Hosts::COORDINATORS)) {
            (0, ..=1) => [ROUNDING; 2],
            (0, _) => [ROUNDING, most],
            (1, 0) => [most.min(600 * MILLI), most],
            _ => [most; 2],
        }
    }

    /// Whether a job ended within 2 s of a part turning slow.
    pub fn follows_onset(&self, end: Nanos) -> bool {
        let mut onsets = self.troubles.iter().filter(|each| each.0 == Trouble::Onset);
        onsets.any(|&(_, from, _)| (from..=from + AFTERMATH).contains(&end))
    }

    /// Whether the map ever had a loss in that shard. A steward refuses before it reports one, and ids stay refused after.
    pub fn explain_loss(&self, shard: Option<ShardId>) -> bool {
        times_of(&self.unaccepted, shard).next().is_some()
    }

    /// Whether a job with the longest deadline may end in `error`.
    pub fn explain(&self, error: Error, origin: Host, call: Nanos, end: Nanos) -> bool {
        let overlaps = |from: Nanos, until: Nanos| {
            from <= end && call <= until.saturating_add(RETRANSMISSION + AFTERMATH)
        };
        let overlapping = self.troubles.iter().filter(|&&(_, from, until)| overlaps(from, until));
        let any = |wanted: fn(Trouble) -> bool| overlapping.clone().any(|each| wanted(each.0));
        let crashes = |role: Hosts| {
            overlapping
                .clone()
                .filter(move |each| matches!(each.0, Trouble::Crash(host) if role.contains(host)))
        };
        let racks = || overlapping.clone().filter(|each| each.0 == Trouble::RackCrash);
        let short = any(|trouble| matches!(trouble, Trouble::Short(space) if !space.has_room()));
        let ever_crashed = self
            .troubles
            .iter()
            .any(|each| matches!(each.0, Trouble::Crash(_) | Trouble::RackCrash));
        // The promises cover one crash of each role, even all at once, given room for two replicas.
        let roles = [Hosts::NODES, Hosts::SERVERS, Hosts::COORDINATORS];
        // So they do another node's or a coordinator's pause, with no other trouble.
        let is_lone_pause = overlapping.clone().count() == 1
            && overlapping.clone().all(|each| each.0 != Trouble::Pause(origin))
            && any(|it| matches!(it, Trouble::Pause(Host::Node(_) | Host::Coordinator(_))));
        let beyond_promise = any(|trouble| trouble == Trouble::Other)
            || any(|trouble| matches!(trouble, Trouble::Pause(_))) && !is_lone_pause
            || roles.into_iter().any(|role| crashes(role).count() + racks().count() > 1);
        match error {
            _ if self.replicas_lost => true,
            Error::TryAgain => {
                let crashed =
                    crashes(Hosts::ALL).chain(racks()).any(|each| end <= each.1 + AFTERMATH);
                let paused = is_lone_pause && overlapping.clone().any(|it| end <= it.1 + AFTERMATH);
                let crashed = crashed || paused || self.follows_onset(end);
                beyond_promise || short || crashed || any(|trouble| trouble == Trouble::Overload)
            }
            Error::Unknown => beyond_promise || short && ever_crashed,
            Error::OutOfMemory => {
                any(|trouble| matches!(trouble, Trouble::Short(Space::Full | Space::Crowded)))
            }
            Error::TooManyIds => self.rations.iter().any(|&(from, until)| overlaps(from, until)),
            _ => false,
        }
    }
}
