//! Shuts replaced coordinators out by way of the pool, which is all that they are sure to share with
//! their successors.
//!
//! A replaced minority is refused by the others. A replaced majority needs nobody else, and cannot
//! tell its replacement from an outage of the rest. So each newcomer raises the *era*, and every
//! coordinator marks the era in the memory servers. A coordinator grants leases only while:
//!
//! - no server has shown it a later era than its own, and
//! - within [`ASSURANCE`], either half of the servers have shown no later era, or one has and every
//!   other coordinator has confirmed it, and no seat has been free for a stranger since half were last read.
//!   Nodes read them for a coordinator that is cut from the pool.
//!
//! The others' word alone is not enough for a lease, since copies of all their folders may run
//! elsewhere. It is enough to keep the members and send them the map, so that no index is lost.
//!
//! Newcomers that are a majority mark more than half of the servers, or all if no coordinator
//! [remains](seat::one_remains). They then wait until the assurance and the leases of those before them
//! have run out. A server that is down and holds nothing is left out of these counts, unless it has
//! become so only during the takeover.
//!
//! All may have been paused together and replaced by copies of their folders. So after a pause that is
//! long enough for that, the others' confirmation counts only once the pool has been read again.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use hotshard_format::time::{LEASE, Moment, less_drift};
use hotshard_link::clock;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::lineup::{Lineup, Pool};
use crate::peer::Account;
use crate::shared::Shared;
use crate::stamps::{self, Position, Raise, Stamp};
use crate::{Phase, seat, takeover};

const ASSURANCE: Duration = Duration::from_secs(3);
/// How long after an era is marked the leases of those that it shuts out may last.
pub const LAST_LEASES: Duration = ASSURANCE.saturating_add(LEASE);
/// The pause between rounds of visits while all the other coordinators answer, and otherwise.
const PAUSE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(200));
const REVIEW: Duration = Duration::from_millis(20);

pub const NO_LEASES: &str = "too few memory servers answer, so it cannot tell whether it has been \
    replaced; bring one back, or restart or remove those that are gone";

/// Why a coordinator serves no node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("the pool shows that other coordinators have taken over since its folder was written")]
    Outdated,
    #[error("{}", takeover::LEFT_BEHIND)]
    LeftBehind,
    #[error(
        "it must first read and mark more than half of the memory servers that held the data, or all if no coordinator has stayed in place, to check its folder and shut out any coordinators that were replaced; bring them back, or for each that is off for good start an empty one at its IP address and port"
    )]
    TakingOver,
    #[error("it reaches too few memory servers, so it cannot tell whether it has been replaced")]
    Unassured,
    #[error(
        "another coordinator has made another state from the same log, and no majority shows which is right"
    )]
    Differs,
}

#[derive(Default)]
pub struct Watch {
    known: Mutex<Known>,
    servers_changed: Notify,
}

#[derive(Default)]
struct Known {
    /// The servers that count, by address and incarnation, once this coordinator has caught up.
    servers: Option<Vec<(String, u64)>>,
    /// The latest era that any server has shown.
    marked: u64,
    /// When the newest reading of each server was asked for, by its incarnation.
    read: BTreeMap<u64, Moment>,
    /// When half of the servers had last been read.
    visited: Option<Moment>,
    /// The servers that counted then. Successors may not know of any that have come since.
    anchors: Vec<u64>,
    /// When those were last taken from another coordinator instead.
    adopted: Option<Moment>,
    /// When one of those had last been read.
    touched: Option<Moment>,
    /// The pool has had its chance to object since this process started.
    consulted: bool,
    /// When the last round of visits began that has ended, whatever it found.
    tried: Option<Moment>,
    /// When this process was last seen to run, and when it last woke from a long pause.
    ran: Option<Moment>,
    woke: Option<Moment>,
    taking_over: bool,
    /// The pool has refused the last attempt to start.
    refused: bool,
    /// See [`crate::blind`].
    blind: bool,
    /// The latest entry that the last round of visits found stamped.
    furthest: Position,
}

impl Known {
    fn has_pool(&self) -> bool {
        self.servers.as_ref().is_some_and(|servers| !servers.is_empty())
    }

    /// Whether a whole takeover could have passed in a pause, and the pool has not been read since.
    fn has_slept(&mut self, now: Moment) -> bool {
        if self.ran.is_some_and(|at| now - at >= LAST_LEASES) {
            self.woke = Some(now);
        }
        self.ran = self.ran.max(Some(now));
        self.has_pool() && self.visited < self.woke
    }
}

impl Watch {
    /// For the desk, with each new map once it has caught up.
    pub fn follow(&self, Pool { servers, .. }: Pool) {
        let known = &mut *self.known.lock();
        known.consulted |= servers.is_empty();
        if known.servers.as_ref() != Some(&servers) {
            known.read.retain(|server, _| servers.iter().any(|(_, it)| it == server));
            known.servers = Some(servers);
            self.servers_changed.notify_one();
        }
    }

    /// Takes in the era that one of the cluster's servers had at some time after `asked`.
    pub fn note(&self, server: u64, era: u64, asked: Moment) {
        let known = &mut *self.known.lock();
        known.marked = known.marked.max(era);
        let Some(servers) = known.servers.as_ref() else { return };
        if servers.iter().any(|(_, it)| *it == server) {
            let newest = known.read.entry(server).or_insert(asked);
            *newest = asked.max(*newest);
            let newer = known.read.values().copied().filter(|at| Some(*at) > known.visited);
            let mut newer = Vec::from_iter(newer);
            if let Some(spare) = newer.len().checked_sub(servers.len().div_ceil(2)) {
                known.visited = Some(*newer.select_nth_unstable(spare).1);
                known.anchors = servers.iter().map(|(_, it)| *it).collect();
            }
            known.touched = known.touched.max(known.anchors.contains(&server).then_some(asked));
            known.consulted |= known.visited.is_some();
        }
    }

    pub fn take_over(&self) {
        self.known.lock().taking_over = true;
    }

    pub fn set_refused(&self, refused: bool) {
        self.known.lock().refused = refused;
    }

    pub fn is_refused(&self) -> bool {
        self.known.lock().refused
    }

    pub fn set_blind(&self, blind: bool) {
        self.known.lock().blind = blind;
    }

    pub fn is_blind(&self) -> bool {
        self.known.lock().blind
    }

    /// Whether the pool has shown a later era than this.
    pub fn is_past(&self, era: u64) -> bool {
        self.known.lock().marked > era
    }

    pub fn is_taking_over(&self) -> bool {
        self.known.lock().taking_over
    }

    /// Whether a whole takeover could have passed in a pause, or since it last tried the pool.
    pub fn may_have_missed_a_takeover(&self, now: Moment) -> bool {
        let known = &mut *self.known.lock();
        known.has_slept(now) || known.tried.is_some_and(|at| now - at >= LAST_LEASES)
    }

    /// How long ago the pool last showed nothing later than `era`.
    pub fn assured_for(&self, era: u64, now: Moment) -> Option<Duration> {
        let known = self.known.lock();
        known.visited.filter(|_| known.marked <= era).map(|at| now - at)
    }
}

/// Whether its assurance is ageing, so that nodes should read the pool for it.
pub fn needs_help(shared: &Shared, now: Moment) -> bool {
    let known = shared.era.known.lock();
    known.has_pool() && known.visited.is_none_or(|at| now - at > ASSURANCE / 3)
}

fn is_recent(assured: Option<Moment>, now: Moment) -> bool {
    assured.is_some_and(|at| now - at < less_drift(ASSURANCE))
}

/// Whether the pool itself has lately shown that nobody has taken over, which every lease needs.
pub fn may_grant(shared: &Shared, now: Moment) -> bool {
    let (has_pool, visited, touched) = {
        let known = shared.era.known.lock();
        (known.has_pool(), known.visited, known.touched)
    };
    !has_pool
        || is_recent(visited.max(shared.roster.assured_by_pool()), now)
        || is_recent(touched, now) && no_seat_was_free(shared)
}

/// Whether no copy of a folder can have passed for an heir since the anchors were found. With an heir
/// among them, copies need not mark the one server that is still read here.
fn no_seat_was_free(shared: &Shared) -> bool {
    let (visited, adopted) = {
        let known = shared.era.known.lock();
        (known.visited, known.adopted)
    };
    shared.roster.others().iter().all(|peer| peer.has_kept_its_seat(visited.max(adopted)))
        && (adopted > visited || seat::claims_are_marked(shared))
}

pub fn anchors(shared: &Shared) -> Vec<u64> {
    match no_seat_was_free(shared) {
        true => shared.era.known.lock().anchors.clone(),
        false => Vec::new(),
    }
}

/// Lets a run that has yet to read half of the servers go by a coordinator that knows the same runs.
pub fn adopt_anchors(shared: &Shared, account: &Account) {
    let is_of_use = !account.anchors.is_empty()
        && account.cluster == shared.log.notes().cluster
        && account.runs == shared.roster.runs();
    let known = &mut *shared.era.known.lock();
    if is_of_use && known.visited.is_none() {
        (known.anchors, known.adopted) = (account.anchors.clone(), Some(clock::now().moment));
    }
}

/// Whether these coordinators could go on without the word of all the others.
pub fn pool_assures<'a>(shared: &Shared, mut rest: impl Iterator<Item = &'a Account>) -> bool {
    !shared.era.known.lock().has_pool()
        || rest.any(|it| it.assured_for.is_some_and(|age| age < ASSURANCE))
}

/// It is called many times a second, which is how a pause is noticed.
pub fn doubt(shared: &Shared, now: Moment) -> Option<Doubt> {
    if !shared.monitor.edit().checksums.is_upheld(shared.roster.voters()) {
        return Some(Doubt::Differs);
    }
    let (era, takeover) = (shared.log.era(), shared.log.takeover());
    let known = &mut *shared.era.known.lock();
    let by_others = match known.has_slept(now) {
        true => shared.roster.assured_by_pool(),
        false => shared.roster.assured(now),
    };
    let assured = || known.consulted && is_recent(known.visited.max(by_others), now);
    if known.marked > era {
        Some(Doubt::Outdated)
    } else if takeover.is_refused_by(known.furthest) {
        Some(Doubt::LeftBehind)
    } else if known.taking_over || takeover.is_pending() {
        Some(Doubt::TakingOver)
    } else {
        (known.has_pool() && !assured()).then_some(Doubt::Unassured)
    }
}

/// Reads and marks the pool. It returns only if the folder cannot be written.
pub async fn keep_watch(shared: &Shared) -> io::Error {
    tokio::select! {
        () = shared.era.servers_changed.notified() => {}
        error = finish_early(shared) => return error,
    }
    let settling = async {
        loop {
            if let Err(error) = settle_in(shared).await {
                return error;
            }
            sleep(PAUSE.1).await;
        }
    };
    let watching = async {
        loop {
            let (marked, began) = (agreed_era(shared), clock::now().moment);
            visit_all(shared, marked).await;
            let is_due = |now: Moment| {
                let all_confirm = shared.roster.confirmed_by_all(now) >= Some(began);
                let pause =
                    if all_confirm && shared.roster.all_answer() { PAUSE.0 } else { PAUSE.1 };
                now - began >= pause || agreed_era(shared) > marked
            };
            while !is_due(clock::now().moment)
                && timeout(REVIEW, shared.era.servers_changed.notified()).await.is_err()
            {
            }
        }
    };
    tokio::select! {
        error = settling => error,
        error = watching => error,
    }
}

/// Catching up needs a leader, and during a takeover a vote needs every coordinator. So one that knows
/// where the pool is does not wait for that.
async fn finish_early(shared: &Shared) -> io::Error {
    loop {
        let Lineup { takeover, pool, .. } = shared.log.notes().lineup.clone();
        if takeover.is_pending()
            && pool.listed > 0
            && let Err(error) = takeover::try_to_finish(shared, takeover).await
        {
            return error;
        }
        sleep(takeover::RETRY).await;
    }
}

/// Ends a pending takeover, whose authors may be cut from the pool, and has a newcomer begin a new era.
async fn settle_in(shared: &Shared) -> io::Result<()> {
    takeover::finish(shared).await?;
    if !shared.log.notes().lineup.newcomer && !shared.era.is_taking_over() {
        return seat::fence_late(shared).await;
    }
    // Otherwise a group that has been shut out could count its way past its successors.
    visit_until_unopposed(shared, 0).await;
    shared.log.note(|notes| notes.lineup.era += 1).await?;
    let era = shared.log.era();
    while agreed_era(shared) < era {
        sleep(REVIEW).await;
    }
    let has_pool = visit_until_unopposed(shared, era).await;
    if has_pool && shared.era.is_taking_over() {
        sleep(LAST_LEASES).await;
    }
    if !seat::is_heir(shared) {
        seat::claim(shared).await?;
    }
    shared.log.note(|notes| notes.lineup.newcomer = false).await?;
    shared.era.known.lock().taking_over = false;
    Ok(())
}

/// Returns whether there is a pool.
async fn visit_until_unopposed(shared: &Shared, mark: u64) -> bool {
    loop {
        if visit_all(shared, mark).await && !shared.era.is_past(shared.log.era()) {
            return shared.log.notes().lineup.pool.listed > 0;
        }
        sleep(PAUSE.1).await;
    }
}

/// The era that a majority has, and so do all others that take part. Marking a later one would shut
/// out coordinators that belong.
fn agreed_era(shared: &Shared) -> u64 {
    let (roster, others) = (&shared.roster, shared.roster.others());
    let accounts = others.iter().filter_map(|peer| peer.present());
    let eras: Vec<u64> = accounts
        .filter(|it| it.health.phase != Phase::Asking && roster.is_counted_by(it))
        .map(|it| it.lineup.era)
        .collect();
    match eras.len() >= usize::from(roster.voters() / 2) {
        true => eras.into_iter().fold(shared.log.era(), u64::min),
        false => 0,
    }
}

/// Returns whether enough servers have answered for a takeover. It also refills a stamp that was wiped.
async fn visit_all(shared: &Shared, era: u64) -> bool {
    let began = clock::now().moment;
    let raise = Raise::to(shared, Stamp { era, ..stamps::wanted(shared) });
    let round = stamps::visit_all(shared, &shared.log.notes().lineup.pool, raise).await;
    let known = &mut *shared.era.known.lock();
    (known.consulted, known.furthest) = (true, round.stamp.last);
    known.tried = known.tried.max(Some(began));
    round.is_decisive
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_server_counts_only_if_it_did_when_half_were_last_read() {
        let watch = Watch::default();
        let list = |count| Some((1..=count).map(|it| (String::new(), it)).collect());
        watch.known.lock().servers = list(3);
        (1..=2).for_each(|it| watch.note(it, 0, Moment(10)));
        watch.known.lock().servers = list(7);
        let touched = [(4, 20), (3, 30)].map(|(server, at)| {
            watch.note(server, 0, Moment(at));
            watch.known.lock().touched
        });
        assert_eq!(touched, [Some(Moment(10)), Some(Moment(30))]);
    }

    #[test]
    fn assurance_takes_half_of_the_servers_and_is_as_old_as_their_oldest_reading() {
        let watch = Watch::default();
        watch.known.lock().servers = Some((1..=3).map(|it| (String::new(), it)).collect());
        let age = || watch.assured_for(0, Moment(100)).map(|age| age.as_nanos());
        [(1, 10), (1, 20), (7, 20)].into_iter().for_each(|(it, at)| watch.note(it, 0, Moment(at)));
        assert_eq!(age(), None);
        watch.note(2, 0, Moment(90));
        assert_eq!(age(), Some(80));
        watch.note(3, 1, Moment(90));
        assert_eq!(age(), None);
    }
}
