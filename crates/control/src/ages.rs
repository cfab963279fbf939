//! For how long things in the log have been as they are.
//!
//! Some of the leader's waits are longer than a leader may last. So every coordinator times them, from
//! when it applied the entry that began each, which is no sooner than that was committed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_map::Recovery;

use crate::State;
use crate::clock::Awake;
use crate::leases::Leases;
use crate::tenure::Tenure;

/// The least part of a wait that a new leader watches for itself. What it waits for may only have
/// lacked a leader, or may show in reports and probes, which the log does not have.
pub(crate) const OWN_WATCH: Duration = Duration::from_millis(900);

/// The start of a wait of `patience` that the log has shown `since` then, for a leader that first
/// looks at it `now`.
pub(crate) fn taken_over(since: Awake, patience: Duration, now: Awake) -> Awake {
    since.max(now.less(patience.saturating_sub(OWN_WATCH)))
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Aged<T> {
    pub value: T,
    pub since: Awake,
}

impl<T: PartialEq> Aged<T> {
    pub fn follow(&mut self, value: T, now: Awake) {
        if self.value != value {
            *self = Self { value, since: now };
        }
    }
}

/// A recovery's attempt, whether its tail is decided, and whether it is done.
type Reached = (u32, bool, bool);

fn reached(row: &Recovery) -> Reached {
    (row.attempt, row.tail.is_some(), row.done)
}

#[derive(Debug, Default)]
pub(crate) struct Stage {
    pub reached: Aged<Reached>,
    recoverer: Option<Incarnation>,
    /// How often a recoverer that is still a member has been replaced.
    pub reassigned: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Ages {
    pub recoveries: BTreeMap<Incarnation, Stage>,
    /// Unsettled versions that something waits for, the oldest first.
    pub barriers: VecDeque<Aged<MapVersion>>,
    /// While any victim is queued: how many have been freed, and when the queue was last withdrawn.
    pub queue: Aged<Option<(u64, MapVersion)>>,
    pub survey: Aged<Option<MapVersion>>,
    /// How many replicas the draining servers have left, unless a table is on its way.
    pub drain: Aged<Option<u64>>,
    /// The unexpected process at each address that has one.
    pub sightings: BTreeMap<String, Aged<u64>>,
    pub tenure: Tenure,
}

impl Ages {
    pub fn follow(&mut self, state: &State, leases: &Leases, now: Awake) {
        self.follow_recoveries(state, now);
        self.follow_barriers(state, leases, now);
        let cleaning = state.map.globals.cleaning;
        let progress = (state.tally.segments_cleaned, cleaning.withdrawn);
        self.queue.follow((!state.victims.is_empty()).then_some(progress), now);
        self.survey.follow(cleaning.survey, now);
        self.drain.follow(state.left_to_drain(), now);
        self.tenure.follow(state, now);
        let sightings = &state.sightings;
        self.sightings.retain(|address, aged| sightings.get(address) == Some(&aged.value));
        for (address, &value) in sightings {
            self.sightings.entry(address.clone()).or_insert(Aged { value, since: now });
        }
    }

    fn follow_recoveries(&mut self, state: &State, now: Awake) {
        self.recoveries.retain(|id, _| state.map.recoveries.contains_key(id));
        for (&evicted, row) in &state.map.recoveries {
            let first = Aged { value: reached(row), since: now };
            let new = Stage { reached: first, ..Stage::default() };
            let stage = self.recoveries.entry(evicted).or_insert(new);
            stage.reached.follow(reached(row), now);
            let last = std::mem::replace(&mut stage.recoverer, row.recoverer);
            stage.reassigned +=
                u32::from(last != row.recoverer && last.is_some_and(|id| state.may_propose(id)));
        }
    }

    fn follow_barriers(&mut self, state: &State, leases: &Leases, now: Awake) {
        let globals = state.map.globals;
        // Nobody can confirm a barrier to a coordinator that hears nobody.
        let hears =
            state.map.members.keys().any(|id| state.may_propose(*id) && leases.hears(*id, now));
        self.barriers.retain(|aged| hears && aged.value > globals.settled);
        let newest = self.barriers.back().map_or(globals.settled, |aged| aged.value);
        // Only the oldest few can be overdue, so the rest need not be timed yet.
        if globals.awaited > newest && self.barriers.len() < 256 {
            self.barriers.push_back(Aged { value: globals.awaited, since: now });
        }
    }
}
