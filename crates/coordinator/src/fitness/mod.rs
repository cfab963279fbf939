//! Whether a coordinator can do a leader's work, and whether another could do it better.
//!
//! Raft elects whoever can call a majority, and `Control` prefers whoever hears the best group of
//! nodes. A leader must also write, be dialled, run, and reach the pool. Each coordinator finds its own
//! [`Flaws`] and tells them in roll calls. One that [`outranks`] the leader is given the lead, and one
//! that the leader outranks is never offered it.

mod disks;
mod pace;
mod reach;

use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_link::clock;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::leadership;
use crate::peer::{self, Account, Peer};
use crate::shared::Shared;
use disks::Disks;
use pace::Pace;
pub use reach::Reach;

const REVIEW: Duration = Duration::from_millis(50);
/// A write that takes this long has outlasted an election on a slow disk.
pub const SLOWEST_WRITE: Duration = Duration::from_secs(1);
/// Longer than it takes the others to dial again after a link has healed.
const UNDIALLED: Duration = Duration::from_millis(800);
/// Longer than it takes all to hear of a change, so that the lead does not move on old news.
const OUTRANKED: Duration = Duration::from_millis(200);

/// What keeps a coordinator from a leader's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flaws {
    pub disk_hangs: bool,
    /// Most of the coordinators that it calls cannot dial it.
    pub unreachable: bool,
    /// It is kept from running for most of the time.
    pub starved: bool,
    /// Its disk is late, and a majority could do without it.
    pub disk_is_late: bool,
    /// The memory servers that others reach and it does not, and those of them that the map lacks or
    /// that are told to stop. Only a leader that reaches one of the latter can add it or let it go.
    pub missed: usize,
    pub missed_new: usize,
}

impl Flaws {
    /// Those that are worth a smaller group of nodes, the worst first.
    fn grave(self) -> (bool, bool, usize, bool) {
        (self.unreachable, self.starved, self.missed_new, self.disk_is_late)
    }

    /// What an operator has to mend.
    pub fn complaint(self) -> Option<&'static str> {
        let disk = self.disk_hangs.then_some("has a disk that hangs or is very slow");
        disk.or(self.unreachable.then_some("cannot be dialled by the others"))
    }
}

#[derive(Default)]
pub struct Fitness {
    flaws: Mutex<Flaws>,
    /// The coordinators that this one outranks.
    lesser: Mutex<Vec<u64>>,
    pub reach: Reach,
    majority_sync: Mutex<Duration>,
}

impl Fitness {
    pub fn flaws(&self) -> Flaws {
        *self.flaws.lock()
    }

    /// How long the slowest disk takes that a majority of those present needs.
    pub fn majority_sync(&self) -> Duration {
        *self.majority_sync.lock()
    }

    pub fn outranks(&self, id: u64) -> bool {
        self.lesser.lock().contains(&id)
    }
}

/// Whether `one` should lead rather than `other`, whatever `Control` would prefer.
fn outranks(one: &Account, other: &Account) -> bool {
    let (own, theirs) = (one.flaws, other.flaws);
    if own.disk_hangs != theirs.disk_hangs {
        theirs.disk_hangs
    } else if own.grave() != theirs.grave() {
        own.grave() < theirs.grave()
            && one.hears().len() * 2 >= other.hears().len()
            && one.health.node_links * 2 >= other.health.node_links
    } else {
        let both = one.said.as_ref().zip(other.said.as_ref());
        own.missed < theirs.missed && both.is_some_and(|(one, other)| one.stands_as_well_as(other))
    }
}

/// Keeps this coordinator's flaws up to date, and gives up the lead for them. It never returns.
pub async fn keep_fit(shared: &Shared) {
    let pace = Pace::default();
    tokio::join!(
        pace.measure(),
        shared.fitness.reach.measure(shared.secret.as_ref()),
        examine(shared, &pace),
        give_way(shared)
    );
}

async fn examine(shared: &Shared, pace: &Pace) {
    let (mut undialled, mut disks) = (None, Disks::new(clock::now().moment));
    loop {
        let (now, others) = (clock::now().moment, shared.roster.others());
        let accounts = || others.iter().filter_map(Peer::present);
        let failing = accounts().filter(|it| it.cannot_dial.contains(&shared.roster.id)).count();
        let (missed, missed_new) = shared.fitness.reach.missed(accounts(), now);
        *shared.fitness.majority_sync.lock() = disks.review(shared, &others, now);
        // While every commit waits for this disk anyway, a hand-over would only add an election.
        let prompt = accounts().filter(|it| !it.health.disk.late).count();
        let can_be_spared = prompt * 2 > shared.roster.voters().into();
        let disk_is_late = shared.monitor.health().disk.late && can_be_spared;
        *shared.fitness.flaws.lock() = Flaws {
            disk_is_late,
            disk_hangs: shared.log.write_time() >= SLOWEST_WRITE,
            unreachable: lasted(&mut undialled, failing * 2 > accounts().count(), now) >= UNDIALLED,
            starved: pace.is_starved(now),
            missed,
            missed_new,
        };
        let own = peer::own_account(shared);
        let lesser = others.iter().filter(|it| it.present().is_some_and(|it| outranks(&own, it)));
        *shared.fitness.lesser.lock() = lesser.map(|it| it.id).collect();
        sleep(REVIEW).await;
    }
}

/// It goes by Raft's word for who leads, since one whose disk hangs may never get to act as the leader.
async fn give_way(shared: &Shared) {
    let mut outranked = None;
    loop {
        sleep(REVIEW).await;
        if !shared.raft.get().is_some_and(|raft| raft.is_leader()) {
            outranked = None;
            continue;
        }
        let (own, mut better) = (peer::own_account(shared), leadership::successors(shared));
        better.retain(|peer| peer.present().is_some_and(|it| outranks(it, &own)));
        if lasted(&mut outranked, !better.is_empty(), clock::now().moment) >= OUTRANKED {
            let rank = |it: &Account| (it.flaws.grave(), !it.hears().len(), it.flaws.missed);
            better.sort_by_key(|peer| peer.present().map(rank));
            tracing::warn!(flaws = ?own.flaws, "another coordinator is fitter to lead");
            leadership::hand_over(shared, &Vec::from_iter(better.iter().map(|it| it.id))).await;
            outranked = None;
        }
    }
}

/// Notes whether something holds now, and returns for how long it has without a break.
fn lasted(since: &mut Option<Moment>, holds: bool, now: Moment) -> Duration {
    *since = holds.then(|| since.unwrap_or(now));
    since.map_or(Duration::ZERO, |since| now - since)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Health;

    fn account(flaws: Flaws, node_links: u64) -> Account {
        Account { flaws, health: Health { node_links, ..Health::default() }, ..Account::default() }
    }

    #[test]
    fn only_a_hung_disk_is_worth_losing_most_nodes() {
        let sound = Flaws::default();
        let (hung, starved) =
            (Flaws { disk_hangs: true, ..sound }, Flaws { starved: true, ..sound });
        assert!(outranks(&account(starved, 0), &account(hung, 9)));
        assert!(outranks(&account(sound, 5), &account(starved, 9)));
        assert!(!outranks(&account(sound, 4), &account(starved, 9)));
        assert!(!outranks(&account(starved, 9), &account(sound, 4)));
        assert!(!outranks(&account(hung, 9), &account(hung, 9)));
    }
}
