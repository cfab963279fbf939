//! Which memory servers this coordinator can dial, as a leader's probes would have to.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use hotshard_control::State;
use hotshard_format::time::Moment;
use hotshard_link::Secret;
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
    /// Each that answered the last round, with its size and the cluster that has claimed it.
    answers: BTreeMap<u64, (u64, u64)>,
    /// Those of them that the cluster uses or would add.
    useful: Vec<u64>,
    /// Since when others have reached each server that this coordinator does not.
    missed: BTreeMap<u64, Moment>,
}

impl Reach {
    pub fn follow(&self, state: &State, configured: &[String]) {
        let (known, map) = (&mut *self.0.lock(), state.map());
        let in_use = map.servers.values().map(|it| &it.address);
        known.addresses = in_use.chain(state.sought(configured)).cloned().collect();
        known.in_map = map.servers.values().map(|it| it.incarnation).collect();
        let useful = known.answers.iter().filter(|(server, (bytes, claim))| {
            known.in_map.contains(server)
                || state.would_add(**server, *bytes) && [0, map.settings.cluster].contains(claim)
        });
        known.useful = useful.map(|(server, _)| *server).collect();
    }

    pub fn reached(&self) -> Vec<u64> {
        self.0.lock().useful.clone()
    }

    /// Counts the servers that only the others have reached for a while, and those that the map lacks.
    pub(super) fn missed<'a>(
        &self,
        by_others: impl Iterator<Item = &'a u64>,
        now: Moment,
    ) -> (usize, usize) {
        let known = &mut *self.0.lock();
        let missed = by_others.filter(|server| !known.answers.contains_key(server));
        known.missed = missed.map(|it| (*it, *known.missed.get(it).unwrap_or(&now))).collect();
        let lasting = || known.missed.iter().filter(|(_, since)| now - **since >= LASTING);
        (lasting().count(), lasting().filter(|(it, _)| !known.in_map.contains(it)).count())
    }

    /// It never returns.
    pub(super) async fn measure(&self, secret: Option<&Secret>) {
        loop {
            let addresses = self.0.lock().addresses.clone();
            let dials = join_all(addresses.iter().map(|at| within(DIAL_LIMIT, dial(at, secret))));
            let (answers, ()) = tokio::join!(dials, sleep(ROUND));
            self.0.lock().answers = answers.into_iter().flatten().collect();
        }
    }
}

async fn dial(address: &str, secret: Option<&Secret>) -> io::Result<(u64, (u64, u64))> {
    let (mut connection, server) =
        Connection::dial(address, Role::Coordinator, Role::MemoryServer, secret).await?;
    Ok((server.incarnation, (server.region_bytes, connection.claim().await?)))
}
