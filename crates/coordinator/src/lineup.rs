//! What each coordinator keeps in its folder about who the coordinators are.
//!
//! It is not in the log, because a coordinator must know it before it can reach the log, and because
//! a replacement is often what lets the log go on. It travels with every roll call instead.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;

use hotshard_control::State;
use hotshard_format::ids::MapVersion;
use serde::{Deserialize, Serialize};

use crate::peer::{Account, Peer};
use crate::seat::{self, Claims};
use crate::shared::Shared;
use crate::stamps::position;
use crate::takeover::Takeover;
use crate::{Phase, Status};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineup {
    /// Raised by each newcomer, and marked in the pool. See [`crate::era`].
    pub era: u64,
    /// This coordinator has taken the place of one that may still exist, and has yet to shut it out.
    pub newcomer: bool,
    /// Each id's newest change of address.
    pub moves: BTreeMap<u64, Move>,
    /// Where each other coordinator last served.
    pub sockets: BTreeMap<u64, SocketAddr>,
    pub pool: Pool,
    pub takeover: Takeover,
    pub claims: Claims,
    /// This coordinator's log is to be emptied when its folder is next opened.
    pub log_is_void: bool,
}

/// The memory servers that bear the [stamps](crate::stamps), for use before the log is applied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool {
    /// The map that it was taken from.
    pub version: MapVersion,
    pub cluster: u64,
    /// By address and incarnation. One that is down and holds nothing is left out.
    pub servers: Vec<(String, u64)>,
    /// How many servers the map has, those that are left out included.
    pub listed: usize,
    /// Where each server that is listed by a name was last found, by incarnation.
    pub sockets: BTreeMap<u64, SocketAddr>,
    /// The [outages](State::outages) of the servers that were left out before any takeover began.
    pub excused: BTreeSet<(u64, MapVersion)>,
}

impl Pool {
    pub fn of(state: &State, status: &Status) -> Self {
        let map = state.map();
        let is_empty =
            |id| status.server_list.iter().any(|it| it.id == id && it.segments + it.tables == 0);
        let counting = map.servers.iter().filter(|(id, row)| row.up || !is_empty(**id));
        Self {
            version: map.version,
            cluster: map.settings.cluster,
            servers: counting.map(|(_, it)| (it.address.clone(), it.incarnation)).collect(),
            listed: map.servers.len(),
            sockets: state.sockets().collect(),
            excused: BTreeSet::new(),
        }
    }

    pub fn has(&self, server: u64) -> bool {
        self.servers.iter().any(|(_, it)| *it == server)
    }

    /// The server that is listed by this name, and where it was last found.
    pub fn home_of(&self, name: &str) -> Option<(u64, SocketAddr)> {
        let (_, server) = self.servers.iter().find(|(at, _)| at == name)?;
        Some((*server, *self.sockets.get(server)?))
    }

    /// The server that listened where a dial of `address` has just led. A name may lead to the wrong host.
    pub fn server_listening(&self, address: &str, socket: SocketAddr) -> Option<u64> {
        let (_, server) = self.servers.iter().find(|(at, _)| at == address)?;
        let is_name = address.parse::<SocketAddr>().is_err();
        (!is_name || self.sockets.get(server) == Some(&socket)).then_some(*server)
    }
}

/// Stores the pool of this coordinator's own map, if that is news.
pub fn follow_pool(shared: &Shared, state: &State, mut pool: Pool) {
    let Lineup { pool: own, takeover, .. } = &shared.log.notes().lineup;
    let is_alone = !takeover.is_pending() && !shared.era.is_taking_over();
    let is_excused = |outage: &(u64, MapVersion)| {
        own.excused.contains(outage) || is_alone && !pool.has(outage.0)
    };
    pool.excused = state.outages().filter(is_excused).collect();
    if pool.version >= own.version && pool != (Pool { version: pool.version, ..own.clone() }) {
        shared.log.note_soon(|notes| notes.lineup.pool = pool.clone());
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Move {
    /// Counts the moves of this id.
    pub serial: u64,
    pub to: String,
    /// A list that gives any other address is newer than the move.
    pub left: BTreeSet<String>,
}

/// Dials each coordinator where it went, unless the list has been given a new address for it since.
pub fn follow_moves(shared: &Shared) {
    let moves = &shared.log.notes().lineup.moves;
    for peer in shared.roster.others() {
        if let Some(newest) = moves.get(&peer.id).filter(|it| it.left.contains(&peer.address)) {
            shared.roster.set_address(peer.id, newest.to.clone());
        }
    }
}

/// Stores the operator's word that a coordinator has a new address.
pub async fn readdress(shared: &Shared, peer: &Peer, serial: u64, to: String) -> io::Result<()> {
    let stored = shared.log.note(|notes| {
        let newest = notes.lineup.moves.entry(peer.id).or_default();
        if newest.serial <= serial {
            newest.left.extend([peer.listed.clone(), peer.address.clone()]);
            newest.left.remove(&to);
            (newest.serial, newest.to) = (serial, to);
        }
    });
    stored.await.map(|()| follow_moves(shared))
}

/// Takes in what a coordinator at `socket` has just said. It does not wait for the disk.
pub fn learn(shared: &Shared, id: u64, socket: SocketAddr, account: &Account) {
    let (notes, roster) = (shared.log.notes(), &shared.roster);
    if notes.cluster == 0 || notes.cluster != account.cluster || account.caller_replaced {
        return;
    }
    let last = position(shared.log.last());
    let theirs = account.lineup.takeover;
    if roster.is_counted_by(account)
        && notes.lineup.takeover.gives_way(last, theirs, position(account.last))
    {
        shared.log_is_void.notify_one();
    }
    let merge = |lineup: &mut Lineup| {
        for (id, theirs) in &account.lineup.moves {
            let own = lineup.moves.entry(*id).or_default();
            *own = theirs.max(own).clone();
        }
        // One that has been replaced must never learn the era that shuts it out.
        if roster.is_counted_by(account) {
            lineup.era = lineup.era.max(account.lineup.era);
            for (id, theirs) in &account.lineup.claims {
                let own = lineup.claims.entry(*id).or_default();
                *own = *theirs.max(own);
            }
            lineup.takeover.learn(theirs, last);
            if account.lineup.pool.version > lineup.pool.version
                && theirs.is_open_to(lineup.takeover)
            {
                lineup.pool = account.lineup.pool.clone();
            }
            if account.health.phase == Phase::Serving && !account.lineup.newcomer {
                lineup.sockets.insert(id, socket);
            }
        }
    };
    let mut merged = notes.lineup.clone();
    merge(&mut merged);
    if merged != notes.lineup {
        shared.log.note_soon(|notes| merge(&mut notes.lineup));
        follow_moves(shared);
    }
}

/// Whether Raft and the leases may go by the word of the run that counts as coordinator `id`.
pub fn may_deal(shared: &Shared, id: u64) -> Result<(), &'static str> {
    let Lineup { claims, takeover, .. } = &shared.log.notes().lineup;
    shared.roster.with_account(id, |account| {
        if seat::is_ousted(claims, id, account) {
            Err("another process may have claimed that coordinator's id")
        } else if !takeover.is_open_to(account.map(|it| it.lineup.takeover).unwrap_or_default()) {
            Err("the two logs may have forked in a takeover that the pool has not confirmed")
        } else {
            Ok(())
        }
    })
}

/// The coordinators that answer at another socket than the one where they last served.
pub fn displaced(shared: &Shared) -> Vec<u64> {
    let sockets = &shared.log.notes().lineup.sockets;
    let has_moved = |peer: &&Peer| {
        sockets.get(&peer.id).zip(peer.socket).is_some_and(|(before, now)| *before != now)
    };
    shared.roster.others().iter().filter(has_moved).map(|peer| peer.id).collect()
}

/// Whether the run that gave this account has inherited the newest claim to its id that any of `all` knows.
pub fn is_heir(id: u64, account: &Account, all: &[(u64, Account)]) -> bool {
    let claim = all.iter().filter_map(|(_, it)| it.lineup.claims.get(&id)).max();
    claim.is_some_and(|it| it.is_inherited_by(account.seat))
}

/// How a starting coordinator and the others stand to those that served before.
#[derive(Debug, PartialEq, Eq)]
pub struct Arrivals {
    /// The ids that have been replaced: those that are not at the socket where they last served, and
    /// those with an empty folder in a new seat if together they are a majority.
    pub newcomers: BTreeSet<u64>,
    /// So many are not their predecessors' [heirs](crate::seat) that those could be a majority.
    pub most_are_unseated: bool,
    /// A majority has both a new socket and an empty folder, and nobody has vouched for what is left.
    /// Their predecessors may be alive and may have committed entries that nobody here has.
    pub usurp: bool,
}

impl Arrivals {
    /// From the accounts of one cluster's coordinators, by id.
    pub fn of(accounts: &[(u64, Account)], voters: u8) -> Self {
        let exists = accounts.iter().any(|(_, it)| it.cluster != 0);
        let (mut newcomers, mut renewed) = (BTreeSet::new(), BTreeSet::new());
        let (mut strangers, mut unseated) = (0, 0);
        for (id, account) in accounts {
            let moved = accounts.iter().any(|(_, witness)| witness.displaced.contains(id));
            let empty = exists && !account.has_log();
            let has_served = accounts.iter().any(|(_, it)| it.lineup.sockets.contains_key(id));
            let is_new = moved || empty && !has_served || account.lineup.newcomer;
            newcomers.extend(is_new.then_some(*id));
            let is_heir = is_heir(*id, account, accounts);
            renewed.extend((is_new || empty && !is_heir).then_some(*id));
            unseated += u8::from(!is_heir);
            // One that has given up a fork was let in when its takeover began.
            strangers += u8::from(moved && empty && !account.lineup.takeover.is_pending());
        }
        let vouched = accounts.iter().any(|(_, it)| it.vouched);
        Self {
            newcomers: if renewed.len() > usize::from(voters / 2) { renewed } else { newcomers },
            most_are_unseated: unseated > voters / 2,
            usurp: strangers > voters / 2 && !vouched,
        }
    }
}
