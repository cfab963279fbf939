//! Reads and raises the stamps in the memory servers.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use hotshard_link::clock;
use hotshard_map::StampWords;
use hotshard_wire::verb::Verb;
use hotshard_wire::{Role, region};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Raise, Stamp, note};
use crate::connection::{Connection, within};
use crate::lineup::Pool;
use crate::shared::Shared;
use crate::{place, seat};

const LIMIT: Duration = Duration::from_secs(1);
/// A server closes a connection that has been silent for longer.
const IDLE: Duration = Duration::from_millis(1500);

/// The idle links, by address.
#[derive(Default)]
pub struct Links(Mutex<BTreeMap<String, Link>>);

struct Link {
    connection: Connection,
    server: u64,
    used: Instant,
}

impl Link {
    fn is_open(&self) -> bool {
        self.used.elapsed() < IDLE
    }
}

/// What a round of visits has found.
pub struct Round {
    /// The join of the stamps, as they were left.
    pub stamp: Stamp,
    /// The earliest era among them.
    pub least_era: Option<u64>,
    /// More than half of the servers have shown a sound stamp, or the map has none.
    pub is_majority: bool,
    /// So many have that any earlier coordinators must read one of them to grant a lease.
    pub is_decisive: bool,
    /// Fewer than half have.
    pub is_blind: bool,
    /// The test for a map that may have forked. Every server in it has shown a sound stamp, or a coordinator
    /// remains and those that have not are fewer than those with an entry. One that was added in the fork has
    /// none, and one that was down and empty before the fork is not counted.
    pub outweighs_the_rest: bool,
}

pub async fn visit_all(shared: &Shared, pool: &Pool, raise: Raise) -> Round {
    shared.stamps.links.0.lock().retain(|_, link| link.is_open());
    let visits = pool.servers.iter().map(|(address, _)| visit(shared, pool, address, raise));
    let found: Vec<(u64, Stamp)> = join_all(visits).await.into_iter().flatten().collect();
    let servers = BTreeMap::from_iter(found.iter().copied().filter(|it| pool.has(it.0)));
    let with_an_entry = servers.values().filter(|it| it.last > (0, 0)).count();
    let excused = pool.excused.iter().filter(|(it, _)| !servers.contains_key(it)).count();
    let unread = pool.listed - servers.len() - excused;
    let is_majority = servers.len() > pool.servers.len() / 2 || pool.listed == 0;
    let leaves_no_rival = unread == 0 || seat::one_remains(shared);
    Round {
        stamp: found.iter().fold(Stamp::default(), |all, (_, one)| all.join(*one)),
        least_era: found.iter().map(|(_, it)| it.era).min(),
        is_majority,
        is_decisive: is_majority && leaves_no_rival,
        is_blind: servers.len() * 2 < pool.servers.len(),
        outweighs_the_rest: unread == 0 && !servers.is_empty()
            || unread < with_an_entry && leaves_no_rival
            || pool.listed == 0,
    }
}

/// Returns the server's incarnation and its stamp afterwards, if it is this cluster's and that is sound.
pub async fn visit(
    shared: &Shared,
    pool: &Pool,
    address: &str,
    raise: Raise,
) -> Option<(u64, Stamp)> {
    let links = &shared.stamps.links.0;
    let idle = links.lock().remove(address).filter(Link::is_open);
    let visit = async {
        let mut link = match idle {
            Some(link) => link,
            None => open(shared, pool, address).await?,
        };
        let stamp = exchange(shared, &mut link, raise).await?;
        let server = link.server;
        // What answers in a server's place is looked at afresh each time.
        if pool.has(server) {
            links.lock().insert(address.to_owned(), Link { used: Instant::now(), ..link });
        }
        Ok(stamp.map(|stamp| (server, stamp)))
    };
    within(LIMIT, visit).await.ok()?
}

async fn open(shared: &Shared, pool: &Pool, address: &str) -> io::Result<Link> {
    let (mut connection, server) =
        Connection::dial(address, Role::Coordinator, Role::MemoryServer, shared.secret.as_ref())
            .await?;
    let server = server.incarnation;
    if !pool.has(server) {
        let socket = place::of(shared, address, server, connection.peer_address()?).await;
        if let Some(gone) = pool.server_listening(address, socket) {
            shared.stamps.note_gone(gone);
        }
        if connection.claim().await? != pool.cluster {
            return Err(io::Error::other("its region is not this cluster's"));
        }
    }
    Ok(Link { connection, server, used: Instant::now() })
}

async fn exchange(shared: &Shared, link: &mut Link, raise: Raise) -> io::Result<Option<Stamp>> {
    let read = Verb::Read { offset: region::ERA, length: size_of::<StampWords>() as u32 };
    let mut found = shared.stamps.last_seen(link.server);
    loop {
        let asked = clock::now().moment;
        let [expected, new] = [found, raise.apply(found)].map(|it| it.map(u64::to_le_bytes));
        let (expected, new) = (expected.as_flattened(), new.as_flattened());
        let verbs = [Verb::Swap { offset: region::ERA, expected, new }, read];
        found = link.connection.run(&verbs).await?;
        note(shared, link.server, found, asked);
        if raise.apply(found) == found {
            return Ok(Stamp::decode(found));
        }
    }
}
