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

/// A round in which the servers are late and the owners far quicker adds this much to the share of owners that are asked, and any other
/// takes it back. Rounds are paced so that a few are late anyway, so it rises only if pacing cannot relieve the servers.
const STEP: f32 = 1.0 / 64.0;
/// It falls this far, so that a server's short stall moves no lookup.
const LEAST_SHARE: f32 = -0.5;
/// Under a load that fills the servers nobody is prompt, so it is enough that the owners are this many times as quick.
const LEAD: u32 = 2;
/// Fewer keys for each owner and round would cost more in frames than they save in reads.
const KEYS_FOR_FRAME: f32 = 12.0;
/// An owner may take this many times as long as a prompt server, and at least this long.
const PATIENCE: (u32, Duration) = (4, Duration::from_millis(2));

/// With no budget for hedges, keys wait for an owner until it is more likely to have stopped than to be busy.
const THRIFTY_PATIENCE: Duration = Duration::from_millis(100);

/// Where the reader finds the slots of owned shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// Wherever answers come sooner.
    #[default]
    Auto,
    Table,
    /// At the owner, unless its reply is overdue.
    Owner,
}

/// How the time since the last round went.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// How long an answer may take and still be prompt.
    pub allowed: Duration,
    pub are_servers_late: bool,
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
    /// The budget for hedges was spent at the last poll.
    pub is_thrifty: bool,
    /// The stewards that this round has met, and the number of their keys.
    met: FxHashMap<Incarnation, Steward>,
    keys: usize,
    /// The recent means for a round.
    keys_for_round: f32,
    keys_for_steward: f32,
    /// The owners whose replies are overdue.
    overdue: Vec<Incarnation>,
}

impl Routes {
    pub fn new(route: Route) -> Self {
        Self { route, share: LEAST_SHARE, ..Self::default() }
    }

    /// How long a key waits for an owner before it tries a table.
    pub fn hedges_after(&self) -> Duration {
        if self.is_thrifty { THRIFTY_PATIENCE.max(self.patience()) } else { self.patience() }
    }

    /// How long an owner may take before new keys go to a table.
    pub fn patience(&self) -> Duration {
        (self.allowed * PATIENCE.0).max(PATIENCE.1)
    }

    pub fn begin_round(&mut self, host: &impl Host, parcels: &Parcels, pace: Pace) {
        if !self.met.is_empty() {
            let keys = std::mem::take(&mut self.keys) as f32;
            self.keys_for_round += (keys - self.keys_for_round) * STEP;
            self.keys_for_steward += (keys / self.met.len() as f32 - self.keys_for_steward) * STEP;
        }
        self.allowed = pace.allowed;
        self.met.clear();
        self.overdue.clear();
        for (owner, asked, is_awaited) in parcels.owed_by_owners() {
            let is_overdue = !is_awaited || host.looked() - asked >= self.patience();
            self.overdue.extend(is_overdue.then_some(owner));
        }
        let [servers, owners] = parcels.longest_waits(host.looked());
        let gains = pace.are_servers_late && owners <= pace.allowed.max(servers / LEAD);
        let step = if gains && self.keys_for_steward >= KEYS_FOR_FRAME { STEP } else { -STEP };
        self.share = (self.share + step).clamp(LEAST_SHARE, 1.0);
    }

    /// Whether the steward is evicted, or its reply was overdue when the round began.
    #[inline]
    pub fn is_silent(&self, host: &impl Host, id: Incarnation) -> bool {
        self.overdue.contains(&id) || host.seat_of(id).is_none()
    }

    #[inline(always)]
    pub fn meet(&mut self, host: &impl Host, id: Incarnation) -> Steward {
        self.keys += 1;
        self.met.get(&id).copied().unwrap_or_else(|| self.meet_first(host, id))
    }

    #[inline(never)]
    fn meet_first(&mut self, host: &impl Host, id: Incarnation) -> Steward {
        let seats = host.seat().zip(host.seat_of(id)).filter(|_| !self.overdue.contains(&id));
        let is_chosen = seats.is_some_and(|(own, seat)| match self.route {
            // Its own index saves a round trip, which counts while there is little else to do.
            Route::Auto if own == seat && self.keys_for_round < KEYS_FOR_FRAME => true,
            Route::Auto => turn(own, seat) < self.share && !hotshard_wire::trial::on(b'o'),
            route => route == Route::Owner,
        });
        let steward = Steward { lease: host.lease(id), is_there: seats.is_some(), is_chosen };
        self.met.insert(id, steward);
        steward
    }
}

/// The share from which a reader asks this owner. It is spread evenly over either seat.
fn turn(reader: Seat, owner: Seat) -> f32 {
    const GOLDEN: u16 = 40503;
    f32::from(owner.0.wrapping_sub(reader.0).wrapping_mul(GOLDEN)) / 65536.0
}
