//! Which process counts as each coordinator, and what it last said.
//!
//! The run that counts for an id is the one that answers at that id's address. Once a later one has
//! answered there, the earlier one never counts again. So a replaced coordinator that comes back
//! can neither vote, lead nor report, and its leases run out with its last confirmation.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hotshard_control::Gossip;
use hotshard_format::time::Moment;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::{Account, Run};
use crate::Phase;

/// How many earlier runs of each coordinator are remembered.
const RETIRED_RUNS: usize = 64;

#[derive(Clone, Debug)]
pub struct Peer {
    pub id: u64,
    /// The address in the configuration, and the one in use.
    pub listed: String,
    pub address: String,
    pub run: Option<Run>,
    /// Where `run` answered.
    pub socket: Option<SocketAddr>,
    /// The last thing that `run` said.
    pub account: Option<Arc<Account>>,
    /// Why the last roll call failed, if it did.
    pub trouble: Option<String>,
    /// From then on at the latest, `run` has taken this coordinator for the run that it is.
    pub introduced: Option<Moment>,
    /// The last run to answer, and since when no run has had its seat that was not heard here.
    seated: Option<(Run, Moment)>,
    /// When the newest roll call was sent whose answer did so, and came from one that takes part.
    pub confirmed: Option<Moment>,
    /// When the pool last showed it no later era, going by the answers that confirmed this run.
    assured: Option<Moment>,
    /// When the roll call was sent that `account` or `trouble` came from.
    pub asked: Option<Moment>,
    /// About the shortest time that a roll call has lately taken.
    round_trip: Option<Duration>,
}

impl Peer {
    /// What it says now, if it answers.
    pub fn present(&self) -> Option<&Account> {
        self.account.as_deref().filter(|_| self.trouble.is_none())
    }

    /// Whether its seat has since then passed only from one run that was heard here to the next.
    pub fn has_kept_its_seat(&self, since: Option<Moment>) -> bool {
        self.seated.is_some_and(|(run, at)| Some(run) == self.run && Some(at) <= since)
    }
}

pub struct Roster {
    pub id: u64,
    pub run: Run,
    /// By id, this coordinator included.
    peers: watch::Sender<Vec<Peer>>,
    retired: Mutex<Vec<VecDeque<Run>>>,
    gossip: Mutex<Vec<Option<Gossip>>>,
    /// This coordinator's newest gossip.
    pub said: Mutex<Option<Gossip>>,
    nudges: Vec<Notify>,
}

impl Roster {
    pub fn new(id: u64, addresses: &[String]) -> Self {
        let run = Run(rand::random());
        let peer = |(place, address): (u64, &String)| Peer {
            id: place,
            listed: address.clone(),
            address: address.clone(),
            run: (place == id).then_some(run),
            account: None,
            trouble: None,
            introduced: None,
            seated: None,
            confirmed: None,
            socket: None,
            assured: None,
            asked: None,
            round_trip: None,
        };
        Self {
            id,
            run,
            peers: watch::Sender::new((0..).zip(addresses).map(peer).collect()),
            retired: Mutex::new(vec![VecDeque::new(); addresses.len()]),
            gossip: Mutex::new(vec![None; addresses.len()]),
            said: Mutex::default(),
            nudges: addresses.iter().map(|_| Notify::new()).collect(),
        }
    }

    pub fn voters(&self) -> u8 {
        self.nudges.len() as u8
    }

    pub fn all(&self) -> Vec<Peer> {
        self.peers.borrow().clone()
    }

    pub fn others(&self) -> Vec<Peer> {
        self.peers.borrow().iter().filter(|peer| peer.id != self.id).cloned().collect()
    }

    /// Looks at the last thing that the run of coordinator `id` has said.
    pub fn with_account<T>(&self, id: u64, look: impl FnOnce(Option<&Account>) -> T) -> T {
        look(self.peers.borrow()[id as usize].account.as_deref())
    }

    pub fn changes(&self) -> watch::Receiver<Vec<Peer>> {
        self.peers.subscribe()
    }

    pub fn address(&self, id: u64) -> String {
        self.peers.borrow()[id as usize].address.clone()
    }

    pub fn set_address(&self, id: u64, address: String) {
        tracing::info!(coordinator = id, ?address, "a coordinator has a new address");
        self.peers.send_modify(|peers| {
            let peer = &mut peers[id as usize];
            (peer.address, peer.trouble) = (address, Some("it has not answered there".into()));
        });
        self.nudge(id).notify_one();
    }

    pub fn runs(&self) -> Vec<Option<Run>> {
        self.peers.borrow().iter().map(|peer| peer.run).collect()
    }

    pub fn counts(&self, id: u64, run: Run) -> bool {
        self.peers.borrow()[id as usize].run == Some(run)
    }

    /// Whether the account's giver takes this run for this coordinator.
    pub fn is_counted_by(&self, account: &Account) -> bool {
        account.runs.get(self.id as usize) == Some(&Some(self.run))
    }

    pub fn is_retired(&self, id: u64, run: Run) -> bool {
        self.retired.lock()[id as usize].contains(&run)
    }

    /// `run` has answered at the address of `id`.
    pub fn recognise(&self, id: u64, run: Run, socket: SocketAddr) {
        if self.counts(id, run) || self.is_retired(id, run) {
            return;
        }
        self.peers.send_modify(|peers| {
            let peer = &mut peers[id as usize];
            peer.socket = Some(socket);
            if let Some(earlier) = peer.run.replace(run) {
                (peer.account, peer.introduced) = (None, None);
                let retired = &mut self.retired.lock()[id as usize];
                retired.truncate(RETIRED_RUNS - 1);
                retired.push_front(earlier);
            }
        });
    }

    /// Records the outcome of a roll call that took this time.
    pub fn record(&self, id: u64, call: Range<Moment>, outcome: Result<Account, String>) {
        self.peers.send_modify(|peers| {
            let peer = &mut peers[id as usize];
            peer.asked = Some(call.start);
            let account = match outcome {
                Ok(account) => account,
                Err(trouble) => return peer.trouble = Some(trouble),
            };
            let took = call.end - call.start;
            peer.round_trip = Some(peer.round_trip.map_or(took, |it| took.min(it + it / 4)));
            if self.is_counted_by(&account) {
                peer.introduced.get_or_insert(call.end);
                let run = account.runs.get(id as usize).copied().flatten();
                let kept =
                    peer.seated.filter(|it| [run, account.predecessor].contains(&Some(it.0)));
                peer.seated = run.map(|run| (run, kept.map_or(call.end, |(_, since)| since)));
                // One that is still asking has yet to learn whether the others agree with it.
                if account.health.phase != Phase::Asking {
                    peer.confirmed = Some(call.start);
                    let before = |age: Duration| call.start.0.checked_sub(age.as_nanos() as u64);
                    peer.assured = account.assured_for.and_then(before).map(Moment);
                }
            }
            (peer.account, peer.trouble) = (Some(account.into()), None);
        });
    }

    /// How long ago this run was last known to be the one that counts. That takes enough others for
    /// a majority, since a replacement hears from at least one of any such.
    pub fn unconfirmed_for(&self, now: Moment) -> Duration {
        let peers = self.peers.borrow();
        let ages = || peers.iter().filter_map(|peer| Some(now - peer.confirmed?));
        let is_enough = |age: &Duration| ages().filter(|it| it <= age).count() >= peers.len() / 2;
        ages().chain([Duration::ZERO]).filter(is_enough).min().unwrap_or(Duration::MAX)
    }

    /// The round trip to the furthest coordinator that answers.
    pub fn round_trip(&self) -> Duration {
        let peers = self.peers.borrow();
        peers.iter().filter_map(|it| it.present().and(it.round_trip)).max().unwrap_or_default()
    }

    pub fn all_answer(&self) -> bool {
        self.peers.borrow().iter().all(|peer| peer.id == self.id || peer.present().is_some())
    }

    /// When every other coordinator last took this run for the one that counts.
    pub fn confirmed_by_all(&self, now: Moment) -> Option<Moment> {
        let peers = self.peers.borrow();
        let others = peers.iter().filter(|peer| peer.id != self.id);
        others.map(|peer| peer.confirmed).fold(Some(now), Option::min)
    }

    /// When the others last showed that no majority had been replaced, this run among it.
    pub fn assured(&self, now: Moment) -> Option<Moment> {
        self.assured_by_pool().max(self.confirmed_by_all(now))
    }

    /// When the pool last showed that to one of the others.
    pub fn assured_by_pool(&self) -> Option<Moment> {
        self.peers.borrow().iter().map(|peer| peer.assured).max().flatten()
    }

    /// Sends `gossip` to every other coordinator, in place of any that is still unsent.
    pub fn spread(&self, gossip: Gossip) {
        *self.said.lock() = Some(gossip.clone());
        self.gossip.lock().fill(Some(gossip));
        self.nudges.iter().for_each(Notify::notify_one);
    }

    pub fn take_gossip(&self, id: u64) -> Option<Gossip> {
        self.gossip.lock()[id as usize].take()
    }

    /// Notifying it brings the next roll call to `id` forward.
    pub fn nudge(&self, id: u64) -> &Notify {
        &self.nudges[id as usize]
    }
}
