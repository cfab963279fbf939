//! Which memory servers this coordinator can dial, as a leader's probes would have to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use hotshard_format::time::Moment;
use hotshard_link::Secret;
use hotshard_map::Map;
use hotshard_wire::Role;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::connection::{Connection, within};

const ROUND: Duration = Duration::from_millis(500);
const DIAL_LIMIT: Duration = Duration::from_secs(1);
/// Coordinators see a server go or come up to two rounds apart, and the second may wait for a dial.
const LASTING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Reach(Mutex<Known>);

/// Servers are named by their incarnations.
#[derive(Default)]
struct Known {
    addresses: BTreeSet<String>,
    in_map: BTreeSet<u64>,
    reached: BTreeSet<u64>,
    /// Since when others have reached each server that this coordinator does not.
    missed: BTreeMap<u64, Moment>,
}

impl Reach {
    /// `configured` has the addresses at which a cluster that has yet to form looks for servers.
    pub fn follow(&self, map: &Map, configured: &[String]) {
        let known = &mut *self.0.lock();
        let sought = configured.iter().filter(|_| map.shards.is_empty());
        known.addresses =
            map.servers.values().map(|it| &it.address).chain(sought).cloned().collect();
        known.in_map = map.servers.values().map(|it| it.incarnation).collect();
    }

    pub fn reached(&self) -> Vec<u64> {
        self.0.lock().reached.iter().copied().collect()
    }

    /// Counts the servers that only the others have reached for a while, and those that the map lacks.
    pub(super) fn missed<'a>(
        &self,
        by_others: impl Iterator<Item = &'a u64>,
        now: Moment,
    ) -> (usize, usize) {
        let known = &mut *self.0.lock();
        let missed = by_others.filter(|server| !known.reached.contains(server));
        known.missed = missed.map(|it| (*it, *known.missed.get(it).unwrap_or(&now))).collect();
        let lasting = || known.missed.iter().filter(|(_, since)| now - **since >= LASTING);
        (lasting().count(), lasting().filter(|(it, _)| !known.in_map.contains(it)).count())
    }

    /// It never returns.
    pub(super) async fn measure(&self, secret: Option<&Secret>) {
        loop {
            let addresses = self.0.lock().addresses.clone();
            let dial = |at| Connection::dial(at, Role::Coordinator, Role::MemoryServer, secret);
            let dials = join_all(addresses.iter().map(|at| within(DIAL_LIMIT, dial(at))));
            let (answers, ()) = tokio::join!(dials, sleep(ROUND));
            let answers = answers.into_iter().flatten();
            self.0.lock().reached = answers.map(|(_, server)| server.incarnation).collect();
        }
    }
}
