//! What every coordinator knows, and the view of it that the leader's parts decide from.

use std::ops::Deref;
use std::time::Duration;

use hotshard_format::ids::MapVersion;
use hotshard_format::time::{Moment, Now};
use hotshard_map::{Map, Rack};

use crate::ages::Ages;
use crate::clock::{Awake, Clock};
use crate::group::Group;
use crate::leases::Leases;
use crate::moves::Moves;
use crate::roll::Roll;
use crate::stock::Stock;
use crate::uptime::Second;
use crate::{Config, Seed, State};

/// What every coordinator keeps, and the leader's parts read.
pub(crate) struct Shared {
    pub seed: Seed,
    pub config: Config,
    pub state: State,
    pub leases: Leases,
    pub roll: Roll,
    pub group: Group,
    pub moves: Moves,
    pub second: Second,
    pub ages: Ages,
    pub stock: Stock,
    /// See [`crate::Control::set_forked`].
    pub is_forked: bool,
    /// See [`crate::Control::set_coordinator_racks`].
    pub coordinator_racks: Vec<Option<Rack>>,
    /// See [`crate::Control::set_sync_time`].
    pub sync_time: Duration,
    /// The version of the map in which the first tables were found not to fit.
    pub unfit_at: Option<MapVersion>,
    pub clock: Clock,
}

impl Shared {
    pub fn view(&self, now: Now) -> View<'_> {
        View {
            shared: self,
            map: &self.state.map,
            now: now.moment,
            awake: self.clock.at(now.moment),
        }
    }
}

/// What the leader's parts may read, at one moment.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub shared: &'a Shared,
    pub map: &'a Map,
    pub now: Moment,
    pub awake: Awake,
}

impl Deref for View<'_> {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        self.shared
    }
}

impl View<'_> {
    /// What the cluster lacks to form, if anything.
    pub fn lacks_to_form(&self) -> Option<String> {
        let is_unfit = self.unfit_at == Some(self.map.version);
        self.state.lacks_parts().or_else(|| is_unfit.then(|| self.state.lack_of_room()))
    }
}
