//! How a coordinator starts without trusting its folder, which may be an older copy or empty.
//!
//! Whatever it voted for or acknowledged before is known to the coordinator that asked it to. So it
//! asks the others, and then acts as if it had done the most that their answers allow:
//!
//! - It has voted in the newest term, for nobody. It still follows that term's leader.
//! - It has acknowledged the newest log, whose end is its *floor*. It votes for no log that ends
//!   before the floor, its own included, and grants no lease until it has applied that far.
//!
//! Of five, it may do without one. The other three are a majority that goes on by itself, and must
//! include the leader of their newest term, whose log has all that can still be committed. Two more
//! rules keep the absent one from using what an earlier run told it: [`may_be_replaced`] and the
//! candidate's ballot. `journal/design/coordinators/coordinator-restarts.md` has the argument.
//!
//! The pool can also stand in for any minority that is away. Its [stamps](crate::stamps) bound all that an
//! earlier run has voted for or acknowledged, so a log that reaches them will do as the floor. That run must
//! be [dead or shut out](crate::seat). Unless a majority has run on, the answers too must reach the stamps.
//! If too few servers answer, an heir can go by its [host's stamp](HostStamp) beside a majority that has run on.
//!
//! A cluster's first start is no special case: every answer is an empty log.

use std::io;
use std::path::Path;
use std::time::Duration;

use hotshard_format::time::{Moment, less_drift};
use openraft::storage::RaftLogStorage;
use tokio::time::{Instant, sleep, sleep_until};

use crate::lineup::{self, Arrivals, Lineup};
use crate::peer::{self, Account, Peer, Roster};
use crate::raft::{LogId, Vote, first_entry};
use crate::shared::Shared;
use crate::stamps::{self, ANY_ENTRY, HostStamp, Position, Raise, Round, Stamp, position};
use crate::{Phase, blind, seat, takeover};

/// The id of no coordinator.
const NOBODY: u64 = u64::MAX;
/// How long a coordinator whose folder is vouched for still listens for answers.
const VOUCHED_WAIT: Duration = Duration::from_secs(1);
/// Where one answer may be missing, a run stops answering Raft this long after it was last confirmed,
/// and one that does without an answer waits this long for that. It covers a slow roll call.
const CONFIRMATION: Duration = Duration::from_millis(700);
/// How long the others get to answer before the pool is asked in their place, and again each time.
const POOL_PERIOD: Duration = Duration::from_millis(150);
const REMINDER: Duration = Duration::from_secs(10);

pub const MAJORITY_ADVICE: &str = "a majority of the coordinators may still be running, or may have \
    known more than the rest; bring one back, or if they are gone for good, restart the one that is \
    furthest along with --vouch";

/// What a coordinator starts on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Basis {
    Answers,
    Pool,
    OperatorsWord,
}

/// Waits for the others' answers, and stores what follows from them. Raft may start afterwards.
pub async fn ask_the_others(shared: &Shared, folder: &Path, vouched: bool) -> io::Result<()> {
    let left = HostStamp::read(shared.seat, shared.log.notes().cluster);
    let basis = tokio::select! {
        basis = wait_for_answers(shared, vouched) => basis,
        asked = ask_the_pool(shared, left) => asked.map(|()| Basis::Pool)?,
    };
    match left {
        Some(left) => keep_on_host(shared, folder, left)?,
        None => HostStamp::void(shared.seat, shared.roster.run, folder)?,
    }
    let (term, mut floor) = newest(shared);
    let (cluster, accounts) = accounts(shared);
    let arrivals = Arrivals::of(&accounts, shared.roster.voters());
    let half = usize::from(shared.roster.voters() / 2);
    if basis == Basis::OperatorsWord {
        floor = floor.max(shared.log.notes().floor);
    }
    *shared.floor.lock() = floor;
    let has_better_log = takeover::outrun(shared).len() > half;
    let newcomer = has_better_log || arrivals.newcomers.contains(&shared.roster.id);
    shared.log.note(|notes| (notes.floor, notes.lineup.newcomer) = (floor, newcomer)).await?;
    join(shared, cluster).await?;
    // One that starts on the operator's word cannot know that those it leaves out are a minority.
    let mut takes_over = has_better_log
        || newcomer && (basis == Basis::OperatorsWord || arrivals.newcomers.len() > half);
    if arrivals.newcomers.is_empty() && !newcomer && most(shared, |it| it.vouched) {
        takeover::conclude(shared, shared.log.takeover()).await?;
    }
    let rivals = arrivals.most_are_unseated && !seat::is_heir(shared);
    let is_vouched_for = basis == Basis::OperatorsWord;
    if !takes_over
        && basis != Basis::Pool
        && blind::needs_takeover(shared, rivals, is_vouched_for).await
    {
        takes_over = newcomer || rivals;
        if !takes_over {
            takeover::begin(shared).await?;
        }
    }
    // A fence cannot be raised while a takeover is pending.
    if takes_over || rivals && shared.log.takeover().is_pending() {
        seat::take(shared);
        shared.era.take_over();
        takeover::begin(shared).await?;
    } else {
        take_seat(shared, is_vouched_for || rivals).await?;
    }
    // What the pool was compared with may be newer than the first answers.
    *shared.floor.lock() = floor.max(newest(shared).1);
    while !takeover::all_know(shared) {
        sleep(POOL_PERIOD).await;
    }
    let term = term.max(shared.stamps.seen().term).max(left.unwrap_or_default().term);
    if shared.log.vote().is_none_or(|vote| vote.leader_id.term < term) {
        shared.log.clone().save_vote(&Vote::new(term, NOBODY)).await?;
    }
    let bound = shared
        .log
        .stored()
        .join(Stamp { last: position(*shared.floor.lock()), ..Stamp::default() });
    keep_on_host(shared, folder, bound)
}

/// From now on, the host's stamp covers `bound` and all that is stored, or there is none.
fn keep_on_host(shared: &Shared, folder: &Path, bound: Stamp) -> io::Result<()> {
    match HostStamp::create(
        shared.seat,
        shared.roster.run,
        folder,
        shared.log.notes().cluster,
        bound,
    ) {
        Ok(host) => shared.log.stamp_in(host),
        Err(error) => {
            tracing::warn!(%error, "cannot keep a stamp on this host, so a restart will need the pool or all the others");
            HostStamp::void(shared.seat, shared.roster.run, folder)
        }
    }
}

/// Stores the cluster's id, and takes in the answers, which an empty folder could not before.
async fn join(shared: &Shared, cluster: u64) -> io::Result<()> {
    if shared.log.notes().cluster != cluster {
        shared.log.note(|notes| notes.cluster = cluster).await?;
    }
    for peer in shared.roster.others() {
        if let Some((socket, account)) = peer.socket.zip(peer.account) {
            lineup::learn(shared, peer.id, socket, &account);
        }
    }
    Ok(())
}

/// Whether this holds for a majority of the coordinators, going by their latest accounts.
pub fn most(shared: &Shared, holds: impl Fn(&Account) -> bool) -> bool {
    let count = accounts(shared).1.iter().filter(|(_, it)| holds(it)).count();
    count > usize::from(shared.roster.voters() / 2)
}

/// The furthest stamp that the coordinators can account for. If a majority's folders are vouched for,
/// an entry that none of them has was never committed.
fn accounted_for(shared: &Shared) -> Position {
    match most(shared, |it| it.vouched) {
        true => ANY_ENTRY,
        false => takeover::unforked(shared),
    }
}

/// Waits for as long as a server shows that the coordinators once had more than is left.
pub async fn reach_the_stamps(shared: &Shared) -> Round {
    loop {
        let pool = shared.log.notes().lineup.pool.clone();
        let round = stamps::visit_all(shared, &pool, Raise::default()).await;
        if round.stamp.last > accounted_for(shared) {
            // Those that run may have gone on since they last answered.
            sleep(takeover::RETRY).await;
        }
        let is_behind = round.stamp.last > accounted_for(shared);
        shared.era.set_refused(is_behind);
        if !is_behind {
            return round;
        }
    }
}

/// Claims this run's seat unless it has inherited it, with a fence if the pool answers. One that may have
/// `rivals` that are a majority does without only on the word of the operator or of a majority that runs.
async fn take_seat(shared: &Shared, rivals: bool) -> io::Result<()> {
    while !seat::is_heir(shared) {
        let Lineup { pool, takeover, .. } = shared.log.notes().lineup.clone();
        let must_fence = pool.listed > 0 && !seat::one_remains(shared);
        if pool.listed == 0 || takeover.is_pending() || !has_majority(shared) {
            if !must_fence {
                shared.era.set_blind(false);
                return seat::claim(shared).await;
            }
            pause().await;
            continue;
        }
        let round = match rivals {
            true => reach_the_stamps(shared).await,
            false => stamps::visit_all(shared, &pool, Raise::default()).await,
        };
        shared.era.set_blind(must_fence && !round.is_decisive);
        if !round.is_majority && !must_fence {
            return seat::claim(shared).await;
        }
        let is_outdated = round.stamp.era > shared.log.era();
        shared.era.set_refused(is_outdated);
        // Without rivals, the stamps are those of the others, which may be busy.
        let bound = || if rivals { accounted_for(shared) } else { ANY_ENTRY };
        if is_outdated || !round.is_decisive || !seat::fence(shared, rivals, bound).await? {
            pause().await;
        }
    }
    seat::take(shared);
    Ok(())
}

/// Its length varies, so that several which raise the era together do not go on spoiling each other's.
async fn pause() {
    sleep(POOL_PERIOD.mul_f64(rand::random_range(0.5..2.0))).await;
}

async fn wait_for_answers(shared: &Shared, vouched: bool) -> Basis {
    let mut changes = shared.roster.changes();
    let mut next = Instant::now() + VOUCHED_WAIT;
    while !has_answers(shared) || would_usurp(shared) {
        tokio::select! {
            _ = changes.changed() => {}
            () = sleep_until(next) => {
                let missing = obstacles(shared).join("; ");
                if vouched {
                    tracing::warn!(?missing, "starting on the operator's word for the folder");
                    return Basis::OperatorsWord;
                }
                tracing::warn!(?missing, "waiting for the other coordinators; start or replace \
                    those that are gone, or vouch for this one's folder");
                next += REMINDER;
            }
        }
    }
    Basis::Answers
}

/// Returns once the pool, or the stamp that an earlier run has `left` on this host, shows that the
/// coordinators which are away know no more, and no earlier run can stamp anything after that.
async fn ask_the_pool(shared: &Shared, left: Option<Stamp>) -> io::Result<()> {
    sleep(POOL_PERIOD).await;
    loop {
        if is_in_place_with_majority(shared) && pool_shows_no_more(shared, left).await {
            join(shared, accounts(shared).0).await?;
            if seat::is_heir(shared)
                || seat::fence(shared, true, || takeover::unforked(shared)).await?
            {
                seat::take(shared);
                return Ok(());
            }
        }
        pause().await;
    }
}

async fn pool_shows_no_more(shared: &Shared, left: Option<Stamp>) -> bool {
    let mut lineups = vec![shared.log.notes().lineup.clone()];
    lineups.extend(witnesses(shared).into_iter().map(|it| it.lineup));
    let pool = lineups.iter().map(|it| &it.pool).max_by_key(|it| (it.version, it.listed));
    let round = stamps::visit_all(shared, pool.expect("it has its own"), Raise::default()).await;
    // A pool that only an older release has used has no stamps.
    let reached = (1, 0)..=takeover::unforked(shared);
    // The restart is then no more than a pause, which the pool would not be asked about either.
    let has_run_on = witnesses(shared).into_iter().filter(|it| it.health.phase != Phase::Asking);
    let may_go_by_host = seat::is_heir(shared)
        && has_run_on.count() >= usize::from(shared.roster.voters() / 2)
        && lineups.iter().any(|it| it.pool.listed > 0);
    // An entry that all the others had stored may be in none of the servers that answer.
    let is_stale = left.is_some_and(|it| it.last > *reached.end());
    let left = left.filter(|_| may_go_by_host && !round.is_decisive);
    let stamp = round.stamp.join(left.unwrap_or_default());
    (round.is_decisive || left.is_some())
        && reached.contains(&stamp.last)
        && !is_stale
        && lineups.iter().any(|it| it.era >= stamp.era)
        && !lineups.iter().any(|it| it.takeover.is_pending())
        && is_in_place_with_majority(shared)
}

/// What those of this cluster say that take this run for the one that counts.
pub fn witnesses(shared: &Shared) -> Vec<Account> {
    let (others, cluster) = (shared.roster.others(), accounts(shared).0);
    let present = others.iter().filter_map(Peer::present);
    let counting = present.filter(|it| shared.roster.is_counted_by(it));
    counting.filter(|it| [0, cluster].contains(&it.cluster)).cloned().collect()
}

pub fn has_majority(shared: &Shared) -> bool {
    witnesses(shared).len() >= usize::from(shared.roster.voters() / 2)
}

/// Whether enough others for a majority take this run for the one that counts, and one of them finds it at
/// the socket where it last served.
fn is_in_place_with_majority(shared: &Shared) -> bool {
    let (id, witnesses) = (&shared.roster.id, witnesses(shared));
    has_majority(shared)
        && witnesses.iter().any(|it| it.lineup.sockets.contains_key(id))
        && !witnesses.iter().any(|it| it.displaced.contains(id))
        && !would_usurp(shared)
}

fn has_answers(shared: &Shared) -> bool {
    let (roster, all) = (&shared.roster, shared.roster.all());
    let without = |absent: &Peer| suffice(roster.id, &all, absent.id);
    missing_answers(shared).is_empty()
        || can_spare_one(roster) && roster.others().iter().any(without)
}

/// Whether the others, less one, are a majority.
fn can_spare_one(roster: &Roster) -> bool {
    roster.voters() / 2 + 2 < roster.voters()
}

/// Whether a later run may have started without this one's knowledge. Then this one's word to a
/// coordinator that the later one could not reach would be a second word from the same id.
pub fn may_be_replaced(roster: &Roster, now: Moment) -> bool {
    can_spare_one(roster) && roster.unconfirmed_for(now) >= less_drift(CONFIRMATION)
}

/// Whether the answers of all but the `absent` one are enough for coordinator `own`.
fn suffice(own: u64, all: &[Peer], absent: u64) -> bool {
    let group = || all.iter().filter(|peer| peer.id != absent);
    let others = || group().filter(|peer| peer.id != own);
    let Some(introduced) = others().map(|peer| peer.introduced).max().flatten() else {
        return false;
    };
    let counts = |account: &&Account| {
        account.health.phase != Phase::Asking
            && group().all(|peer| account.runs.get(peer.id as usize) == Some(&peer.run))
    };
    let is_late = |peer: &Peer| peer.confirmed >= Some(introduced + CONFIRMATION);
    let accounts = others().map(|peer| peer.present().filter(counts).filter(|_| is_late(peer)));
    accounts.collect::<Option<Vec<&Account>>>().is_some_and(|accounts| {
        let newest = accounts.iter().map(|account| account.term).max();
        accounts.iter().any(|it| it.health.leading && Some(it.health.term) == newest)
    })
}

fn would_usurp(shared: &Shared) -> bool {
    Arrivals::of(&accounts(shared).1, shared.roster.voters()).usurp
}

/// What a coordinator that is still asking waits for.
pub fn obstacles(shared: &Shared) -> Vec<String> {
    let word = || format!("the operator's word: {MAJORITY_ADVICE}");
    let is_refused = shared.era.is_refused() || !takeover::all_know(shared);
    let refusal = is_refused.then(|| format!("a newer log: {}", takeover::LEFT_BEHIND));
    missing_answers(shared)
        .into_iter()
        .chain(would_usurp(shared).then(word))
        .chain(refusal)
        .chain(shared.era.is_blind().then(|| blind::OUT_OF_REACH.into()))
        .collect()
}

/// Says, for each coordinator whose answer cannot be used yet, why not. An answer is of use only
/// if it agrees on which process is each coordinator, since then no earlier one can still act.
fn missing_answers(shared: &Shared) -> Vec<String> {
    let runs = shared.roster.runs();
    let lacking = |peer: &Peer| {
        let why = match (&peer.account, &peer.trouble) {
            (Some(account), _) if account.runs == runs => return None,
            (_, Some(trouble)) => trouble,
            (Some(_), None) => "its list of addresses does not lead to the same processes",
            (None, None) => "it has not answered",
        };
        Some(format!("coordinator {} at {}: {why}", peer.id, peer.address))
    };
    shared.roster.others().iter().filter_map(lacking).collect()
}

/// This coordinator's cluster, and the latest account of each that does not belong to another, its own
/// included. An empty folder is admitted by any cluster, and takes the one that most answers name.
pub fn accounts(shared: &Shared) -> (u64, Vec<(u64, Account)>) {
    let (own, others) = (peer::own_account(shared), shared.roster.others());
    let mut all: Vec<_> =
        others.into_iter().filter_map(|it| Some((it.id, Account::clone(&*it.account?)))).collect();
    let named = || all.iter().map(|(_, account)| account.cluster).filter(|cluster| *cluster != 0);
    let cluster = match own.cluster {
        0 => named().max_by_key(|one| named().filter(|it| it == one).count()).unwrap_or(0),
        known => known,
    };
    all.retain(|(_, account)| [0, cluster].contains(&account.cluster));
    all.push((shared.roster.id, own));
    (cluster, all)
}

/// The newest term and the newest log that anyone has reported or this folder holds. Once a cluster
/// is known to exist, no empty log will do, even if the last folder that had more is gone. The fork of a
/// takeover that this coordinator has no part in does not count.
pub fn newest(shared: &Shared) -> (u64, Option<LogId>) {
    let (cluster, accounts) = accounts(shared);
    let least = (cluster != 0).then(|| LogId { index: 1, ..first_entry(1).log_id });
    let own = shared.log.takeover();
    let end = |it: &Account| it.last.filter(|_| it.lineup.takeover.is_open_to(own));
    accounts.iter().fold((0, least), |(term, last), (_, it)| (term.max(it.term), last.max(end(it))))
}

/// Whether the cluster exists, and every coordinator has said that it has none of its log.
pub fn log_is_lost(shared: &Shared) -> bool {
    let (cluster, accounts) = accounts(shared);
    cluster != 0
        && accounts.len() == shared.roster.voters().into()
        && !accounts.iter().any(|(_, it)| it.has_log())
}

/// Lowers the floor to what the latest answers give, which is as sound as starting again now.
/// Without this, an entry that was reported and then lost before it was committed would leave the
/// floor above every log, and nobody could be elected.
pub fn review_floor(shared: &Shared) {
    if has_answers(shared) {
        let (_, newest) = newest(shared);
        let mut floor = shared.floor.lock();
        *floor = floor.min(newest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Health;

    /// Coordinator 0 hears from 1, which leads, and from 2 and 3, twice and this far apart.
    fn may_start(apart: Duration, edit: impl Fn(u64, &mut Account)) -> bool {
        let rosters: Vec<Roster> =
            (0..5).map(|id| Roster::new(id, &vec![String::new(); 5])).collect();
        let own = &rosters[0];
        (1..4)
            .for_each(|id| own.recognise(id, rosters[id as usize].run, ([127, 0, 0, 1], 1).into()));
        for (at, id) in
            [Moment(1), Moment(1) + apart].into_iter().flat_map(|at| (1..4).map(move |id| (at, id)))
        {
            let health =
                Health { phase: Phase::Serving, leading: id == 1, term: 7, ..Health::default() };
            let mut account = Account { runs: own.runs(), term: 7, health, ..Account::default() };
            edit(id, &mut account);
            own.record(id, at..at, Ok(account));
        }
        (1..5).any(|absent| suffice(0, &own.all(), absent))
    }

    #[test]
    fn three_answers_do_only_with_their_leader_and_once_an_earlier_run_has_lapsed() {
        let stranger = Some(Roster::new(0, &[String::new()]).run);
        let unless = |edit: &dyn Fn(&mut Account)| {
            may_start(CONFIRMATION, |id, account| {
                if id == 2 {
                    edit(account)
                }
            })
        };
        assert!(unless(&|account| account.runs[4] = stranger));
        assert!(!unless(&|account| account.runs[3] = stranger));
        assert!(!unless(&|account| account.runs[0] = stranger));
        assert!(!unless(&|account| account.term = 8));
        assert!(!unless(&|account| account.health.phase = Phase::Asking));
        assert!(!may_start(CONFIRMATION, |_, account| account.health.leading = false));
        assert!(!may_start(CONFIRMATION / 2, |_, _| {}));
    }
}
