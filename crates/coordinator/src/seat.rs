//! Makes sure that an id's earlier run is dead or shut out before a later one takes part.
//!
//! An address proves nothing, since it may be a proxy's or a floating one. A *seat* does: it is one
//! listening socket of one boot of one host, which only one process has at a time. Each id has a
//! [`Claim`] that names its seat. A run in that seat is its predecessor's *heir*, and has nothing to do.
//!
//! Any other run makes a new claim. A coordinator that knows a claim has no dealings with a run that does
//! not, and a run that takes part exits rather than learn of a later claim to its own id. But the earlier
//! run may have a majority that never hears of the claim, or forgets it with its folder. So the new one
//! must also [`fence`] it by way of the pool. The era that does so is learnt only together with the claim.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fmt, fs, io};

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::lineup::{self, Lineup};
use crate::peer::Account;
use crate::shared::Shared;
use crate::stamps::{self, Position, Raise, Stamp};
use crate::{era, restart, takeover};

/// How long the others get to store a claim.
const SPREADING: Duration = Duration::from_secs(1);
/// A fence's era ends in this many random bits, so that two which are raised at once differ.
const RANDOM_BITS: u32 = 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat(u64);

impl Seat {
    /// For the process that listens at `socket`. Where the kernel does not say, no other run has the same.
    pub fn at(socket: SocketAddr) -> Self {
        let described = || {
            let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
            let network = fs::read_link("/proc/self/ns/net")?;
            io::Result::Ok(format!("{boot} {} {socket}", network.display()))
        };
        Self(described().map_or_else(|_| rand::random(), |it| xxh3_64(it.as_bytes())))
    }
}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Its order is that of events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    era: u64,
    serial: u64,
    seat: Seat,
    /// The runs before it can decide nothing more, and their leases have run out.
    is_settled: bool,
    /// An era has begun with it or since, or there was no pool to mark.
    has_era: bool,
}

impl Claim {
    pub fn is_inherited_by(self, seat: Seat) -> bool {
        self.is_settled && self.seat == seat
    }

    /// Whether it puts out a run that is in `seat` and knows `known` for its own id.
    fn ousts(self, seat: Seat, known: Option<&Self>) -> bool {
        self.seat != seat
            && known.is_none_or(|it| self > Self { is_settled: true, has_era: true, ..*it })
    }
}

/// By id.
pub type Claims = BTreeMap<u64, Claim>;

pub fn is_heir(shared: &Shared) -> bool {
    let claims = &shared.log.notes().lineup.claims;
    claims.get(&shared.roster.id).is_some_and(|it| it.is_inherited_by(shared.seat))
}

/// Whether the earlier runs cannot all be going on together, since one that counts this run is an heir,
/// or the operator has vouched for it.
pub fn one_remains(shared: &Shared) -> bool {
    let (roster, all) = (&shared.roster, restart::accounts(shared).1);
    let remains = |(id, it): &(u64, Account)| {
        roster.is_counted_by(it) && (it.vouched || lineup::is_heir(*id, it, &all))
    };
    all.iter().any(remains)
}

/// Whether half of the servers have an era that no folder from before any of the claims has.
pub fn claims_are_marked(shared: &Shared) -> bool {
    let Lineup { claims, pool, era, .. } = &shared.log.notes().lineup;
    claims.values().all(|it| it.has_era)
        && shared.stamps.pool_covers(pool, Stamp { era: *era, ..Stamp::default() })
}

/// From now on, a later claim to this id ends this run.
pub fn take(shared: &Shared) {
    shared.is_seated.store(true, Relaxed);
}

/// Whether the account shows that another run has claimed this one's id.
pub fn is_lost(shared: &Shared, account: &Account) -> bool {
    let notes = shared.log.notes();
    let (id, known) = (&shared.roster.id, &notes.lineup.claims);
    shared.is_seated.load(Relaxed)
        && account.cluster == notes.cluster
        && shared.roster.is_counted_by(account)
        && account.lineup.claims.get(id).is_some_and(|it| it.ousts(shared.seat, known.get(id)))
}

/// Whether the run of coordinator `id` that gave this account, if it gave one, may be older than a claim.
pub fn is_ousted(claims: &Claims, id: u64, account: Option<&Account>) -> bool {
    claims.get(&id).is_some_and(|claim| {
        account.is_none_or(|it| claim.ousts(it.seat, it.lineup.claims.get(&id)))
    })
}

/// Stores a claim that is later than all that are known, in a new era if it is to be a fence.
async fn note(shared: &Shared, is_settled: bool) -> io::Result<Claim> {
    let mut claim = Claim::default();
    let stored = shared.log.note(|notes| {
        let lineup = &mut notes.lineup;
        if !is_settled {
            let tail = rand::random_range(0..1 << RANDOM_BITS);
            lineup.era = ((lineup.era >> RANDOM_BITS) + 1) << RANDOM_BITS | tail;
        }
        let newest = lineup.claims.entry(shared.roster.id).or_default();
        let (serial, has_era) = (newest.serial + 1, !is_settled || lineup.pool.listed == 0);
        claim = Claim { era: lineup.era, serial, seat: shared.seat, is_settled, has_era };
        *newest = claim;
    });
    stored.await.map(|()| claim)
}

/// Returns whether all that answer know the claim, and a majority has its era on disk.
async fn spread(shared: &Shared, claim: Claim) -> bool {
    let (roster, mut changes) = (&shared.roster, shared.roster.changes());
    let has_spread = || {
        let witnesses = restart::witnesses(shared);
        let has_era = witnesses.iter().filter(|it| it.stored.era >= claim.era);
        witnesses.iter().all(|it| it.lineup.claims.get(&roster.id) >= Some(&claim))
            && has_era.count() >= usize::from(roster.voters() / 2)
    };
    let waiting = async {
        while !has_spread() {
            changes.changed().await.ok();
        }
    };
    timeout(SPREADING, waiting).await.is_ok()
}

/// For a run whose predecessors have been shut out in another way, or cannot be.
pub async fn claim(shared: &Shared) -> io::Result<()> {
    let claim = note(shared, true).await?;
    take(shared);
    // Without a pool, no run relies on what only some of the others know.
    if shared.log.notes().lineup.pool.listed > 0 {
        spread(shared, claim).await;
    }
    Ok(())
}

/// Begins an era for the claims that were made without the pool, if that answers now and shows no others.
pub async fn fence_late(shared: &Shared) -> io::Result<()> {
    let Lineup { claims, pool, .. } = shared.log.notes().lineup.clone();
    if claims.values().all(|it| it.has_era) {
        return Ok(());
    }
    let round = stamps::visit_all(shared, &pool, Raise::default()).await;
    let is_behind =
        round.stamp.era > shared.log.era() || round.stamp.last > takeover::unforked(shared);
    if !round.is_majority || is_behind {
        return Ok(());
    }
    let begin = |lineup: &mut Lineup| {
        lineup.era += 1;
        lineup.claims.values_mut().for_each(|it| it.has_era = true);
    };
    shared.log.note(|notes| begin(&mut notes.lineup)).await
}

/// One try at shutting out whoever does not know this run's claim. The caller has just seen that
/// enough servers answer, with no later era and with no stamp past `bound`. With `rivals`, the
/// earlier run may have a majority already, whose leases must run out.
pub async fn fence(
    shared: &Shared,
    rivals: bool,
    bound: impl Fn() -> Position,
) -> io::Result<bool> {
    let known = shared.log.era();
    let claim = note(shared, false).await?;
    // A marked era that only this folder had would shut everyone out if the folder were lost.
    if !spread(shared, claim).await {
        return Ok(false);
    }
    let (to, bound) = (Stamp { era: claim.era, ..Stamp::default() }, bound());
    // An era that this run has not heard of comes with claims that its own would not pass on.
    let raise = Raise { to, unless_past: (known, bound), mend: None };
    let lineup = || shared.log.notes().lineup.clone();
    let round = stamps::visit_all(shared, &lineup().pool, raise).await;
    let is_own = [round.least_era, Some(round.stamp.era)] == [Some(claim.era); 2];
    let is_marked = round.is_decisive && is_own && round.stamp.last <= bound;
    if !is_marked || lineup().claims[&shared.roster.id] != claim {
        return Ok(false);
    }
    take(shared);
    if rivals {
        tracing::info!("waiting for the leases that an earlier run may have granted elsewhere");
        sleep(era::LAST_LEASES).await;
    }
    let settled = Claim { is_settled: true, ..claim };
    shared.log.note(|notes| _ = notes.lineup.claims.insert(shared.roster.id, settled)).await?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_ousts_only_runs_in_other_seats_that_began_without_it() {
        let first = Claim { era: 0, serial: 1, seat: Seat(1), ..Claim::default() };
        let second = Claim { serial: 2, seat: Seat(2), ..first };
        assert!(second.ousts(Seat(1), Some(&first)) && second.ousts(Seat(1), None));
        assert!(!second.ousts(Seat(2), Some(&first)));
        assert!(!first.ousts(Seat(2), Some(&second)));
        assert!(!Claim { is_settled: true, has_era: true, ..second }.ousts(Seat(3), Some(&second)));
        assert!(!second.is_inherited_by(Seat(2)));
    }
}
