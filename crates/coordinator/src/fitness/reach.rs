//! Which memory servers this coordinator can dial, as a leader's probes would have to.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use hotshard_control::State;
use hotshard_format::time::Moment;
use hotshard_link::Secret;
use hotshard_wire::verb::Verb;
use hotshard_wire::{Role, region};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::connection::{Connection, within};
use crate::peer::Account;

/// A round takes at least this long. Its dials are this far apart, so that they cost the same in any pool.
const LEAST_ROUND: Duration = Duration::from_millis(500);
const DIAL_GAP: Duration = Duration::from_millis(10);
const DIAL_LIMIT: Duration = Duration::from_secs(1);

/// An address is dialled for this long after an operator last asked to add it.
const ASKED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reach(Mutex<Known>);

/// Servers are named by their incarnations.
#[derive(Default)]
struct Known {
    addresses: BTreeSet<String>,
    /// When an operator last asked to add each address.
    asked: BTreeMap<String, Instant>,
    in_map: BTreeSet<u64>,
    /// Each that answered the last round.
    answers: BTreeMap<u64, Answer>,
    /// Those of them that the cluster uses or would add.
    useful: Vec<u64>,
    /// Since when others have reached each server that this coordinator does not.
    missed: BTreeMap<u64, Moment>,
}

struct Answer {
    bytes: u64,
    /// The cluster that has claimed it.
    claim: u64,
    is_leaving: bool,
}

impl Reach {
    /// An operator's requests go to every coordinator, so each can try the address for itself.
    pub fn ask_for(&self, address: &str) {
        self.0.lock().asked.insert(address.to_owned(), Instant::now());
    }

    pub fn follow(&self, state: &State, configured: &[String]) {
        let (known, map) = (&mut *self.0.lock(), state.map());
        let in_use = map.servers.values().map(|it| &it.address);
        known.addresses = in_use.chain(state.sought(configured)).cloned().collect();
        known.in_map = map.servers.values().map(|it| it.incarnation).collect();
        let useful = known.answers.iter().filter(|(server, Answer { bytes, claim, .. })| {
            known.in_map.contains(server)
                || state.would_add(**server, *bytes) && [0, map.settings.cluster].contains(claim)
        });
        known.useful = useful.map(|(server, _)| *server).collect();
    }

    pub fn reached(&self) -> Vec<u64> {
        self.0.lock().useful.clone()
    }

    /// Those that it reaches and that have been told to stop.
    pub fn leaving(&self) -> Vec<u64> {
        self.0.lock().answers.iter().filter(|(_, it)| it.is_leaving).map(|(it, _)| *it).collect()
    }

    /// Counts the servers that only the others have reached for a while, and those that wait for a leader.
    pub(super) fn missed<'a>(
        &self,
        others: impl Iterator<Item = &'a Account> + Clone,
        now: Moment,
    ) -> (usize, usize) {
        let known = &mut *self.0.lock();
        let by_others = others.clone().flat_map(|it| &it.reaches_servers);
        let missed = by_others.filter(|server| !known.answers.contains_key(server));
        known.missed = missed.map(|it| (*it, *known.missed.get(it).unwrap_or(&now))).collect();
        // Coordinators see a server go or come up to two rounds apart, and the second may wait for a dial.
        let lag = 2 * LEAST_ROUND.max(DIAL_GAP * known.addresses.len() as u32) + DIAL_LIMIT;
        let lasting = || known.missed.iter().filter(|(_, since)| now - **since >= lag);
        let waits = |server: &u64| {
            !known.in_map.contains(server) || others.clone().any(|it| it.leaving.contains(server))
        };
        (lasting().count(), lasting().filter(|(it, _)| waits(it)).count())
    }

    /// It never returns.
    pub(super) async fn measure(&self, secret: Option<&Secret>) {
        loop {
            let addresses: BTreeSet<String> = {
                let known = &mut *self.0.lock();
                known.asked.retain(|_, at| at.elapsed() < ASKED_FOR);
                known.addresses.iter().chain(known.asked.keys()).cloned().collect()
            };
            let dials = addresses.iter().zip(0..).map(|(at, nth)| async move {
                sleep(DIAL_GAP * nth).await;
                within(DIAL_LIMIT, dial(at, secret)).await
            });
            let (answers, ()) = tokio::join!(join_all(dials), sleep(LEAST_ROUND));
            self.0.lock().answers = answers.into_iter().flatten().collect();
        }
    }
}

async fn dial(address: &str, secret: Option<&Secret>) -> io::Result<(u64, Answer)> {
    let (mut connection, server) =
        Connection::dial(address, Role::Coordinator, Role::MemoryServer, secret).await?;
    let reads = [region::CLAIM, region::LEAVING].map(|offset| Verb::Read { offset, length: 8 });
    let [claim, leaving] = connection.run(&reads).await?;
    Ok((server.incarnation, Answer { bytes: server.region_bytes, claim, is_leaving: leaving != 0 }))
}
