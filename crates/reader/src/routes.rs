//! Chooses between a shard's table and its owner.
//!
//! A table's reads join frames that leave anyway, and wait for no other node. An owner spares the pool half
//! of its verbs, but takes a frame each way. So owners are asked as far as the servers are the later ones to answer.

use std::time::Duration;

use hotshard_format::ids::{Incarnation, Seat};
use hotshard_format::lease::Lease;
use rustc_hash::FxHashMap;

use crate::Host;
use crate::parcels::Parcels;

/// A round in which only the servers are late adds this much to the share of owners that are asked.
const STEP: f32 = 1.0 / 32.0;
/// A round in which nobody is late takes this part of a step back.
const CALM: f32 = 1.0 / 32.0;
/// Fewer keys for each owner and round would cost more in frames than they save in reads.
const KEYS_FOR_FRAME: f32 = 12.0;
/// An owner may take this many times as long as a prompt server, and at least this long.
const PATIENCE: (u32, Duration) = (4, Duration::from_millis(2));

/// Where the reader finds the slots of owned shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// Wherever answers come sooner.
    #[default]
    Auto,
    Table,
    /// At the owner, unless it has stopped.
    Owner,
}

/// How the time since the last round went.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// How long an answer may take and still be prompt.
    pub allowed: Duration,
    pub are_servers_late: bool,
    /// The round itself begins late, so this host is short of CPU.
    pub is_late: bool,
    /// The host has had to leave other work undone.
    pub is_behind: bool,
}

/// What a round knows of one steward.
#[derive(Clone, Copy)]
pub(crate) struct Steward {
    pub lease: Option<Lease>,
    /// Whether it answers, and whether it is to be asked before a table.
    pub is_there: bool,
    pub is_chosen: bool,
}

#[derive(Default)]
pub(crate) struct Routes {
    route: Route,
    share: f32,
    allowed: Duration,
    /// The stewards that this round has met, and the number of their keys.
    met: FxHashMap<Incarnation, Steward>,
    keys: usize,
    keys_for_steward: f32,
    /// The owners whose replies are overdue.
    overdue: Vec<Incarnation>,
}

impl Routes {
    pub fn new(route: Route) -> Self {
        Self { route, ..Self::default() }
    }

    /// How long a key waits for an owner before it tries a table.
    pub fn patience(&self) -> Duration {
        let times = if self.route == Route::Owner { PATIENCE.0 } else { 1 };
        (self.allowed * PATIENCE.0).max(PATIENCE.1) * times
    }

    pub fn begin_round(&mut self, host: &impl Host, parcels: &Parcels, pace: Pace) {
        if !self.met.is_empty() {
            let keys = std::mem::take(&mut self.keys) as f32 / self.met.len() as f32;
            self.keys_for_steward += (keys - self.keys_for_steward) * STEP;
        }
        self.allowed = pace.allowed;
        self.met.clear();
        self.overdue.clear();
        let mut are_nodes_late = pace.is_late;
        for (owner, asked, is_awaited) in parcels.owed_by_owners() {
            are_nodes_late |= is_awaited && host.looked() - asked > pace.allowed;
            self.overdue.extend((!is_awaited).then_some(owner));
        }
        let steps = match (pace.are_servers_late, are_nodes_late) {
            _ if self.keys_for_steward < KEYS_FOR_FRAME => -1.0,
            (true, false) => 1.0,
            (_, true) => -1.0,
            _ => -CALM,
        };
        self.share = (self.share + steps * STEP).clamp(0.0, 1.0);
    }

    /// Whether the steward is evicted, or its reply was overdue when the round began.
    #[inline]
    pub fn is_silent(&self, host: &impl Host, id: Incarnation) -> bool {
        self.overdue.contains(&id) || host.seat_of(id).is_none()
    }

    #[inline]
    pub fn meet(&mut self, host: &impl Host, id: Incarnation) -> Steward {
        self.keys += 1;
        *self.met.entry(id).or_insert_with(|| {
            let seats = host.seat().zip(host.seat_of(id)).filter(|_| !self.overdue.contains(&id));
            let is_chosen = seats.is_some_and(|(own, seat)| match self.route {
                // Its own index saves a round trip, which counts while there is little else to do.
                Route::Auto if own == seat && self.keys_for_steward < KEYS_FOR_FRAME => true,
                Route::Auto => turn(own, seat) < self.share,
                route => route == Route::Owner,
            });
            Steward { lease: host.lease(id), is_there: seats.is_some(), is_chosen }
        })
    }
}

/// The share from which a reader asks this owner. It is spread evenly over either seat.
fn turn(reader: Seat, owner: Seat) -> f32 {
    const GOLDEN: u16 = 40503;
    f32::from(owner.0.wrapping_sub(reader.0).wrapping_mul(GOLDEN)) / 65536.0
}
