//! The pool as a witness of what the coordinators have decided.
//!
//! A coordinator gives no vote and acknowledges no entry until either half of the memory servers have a
//! [`Stamp`] that covers it, or every other coordinator has stored it. So whoever reads more than half of
//! the servers, and hears from any one of the coordinators, knows a bound on all that was decided.
//!
//! That lets a coordinator start without some of the others ([`crate::restart`]), and keeps newcomers
//! from taking over with a log that their predecessors have left behind ([`crate::takeover`]). A stamp
//! with a later era than the writer's covers nothing, so those predecessors then decide no more.

mod host;
mod mark;
mod stamp;
mod visit;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hotshard_format::time::Moment;
use hotshard_link::clock;
use hotshard_map::StampWords;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::Phase;
use crate::desk::Event;
use crate::lineup::Pool;
use crate::peer::Peer;
use crate::shared::Shared;
use crate::store::Notes;
pub use host::HostStamp;
pub use mark::{succeed, sweep};
pub use stamp::{ANY_ENTRY, Position, Stamp, position};
pub use visit::{Round, visit_all};

/// How often the nodes and the other coordinators are asked, while the pool does not answer.
const DETOUR: Duration = Duration::from_millis(15);
/// The pool's head start, which allows for two errands. Unlike the other coordinators' word, a stamp
/// outlasts the loss of several folders, and shows when all have been replaced.
const POOL_FIRST: Duration = DETOUR.saturating_mul(3);
/// Less than a caller waits for the answer.
const PATIENCE: Duration = Duration::from_millis(400);
/// The pause after a visit that has failed.
const RETRY: Duration = Duration::from_millis(100);
/// For how long an answer that had to be withheld is reported.
const REPORTED: Duration = Duration::from_secs(2);

pub const UNWITNESSED: &str = "it can decide nothing while another coordinator is away and \
    half of the memory servers are out of reach; bring either back, or replace that coordinator";

#[derive(Default)]
pub struct Stamps {
    known: watch::Sender<Known>,
    wanted: Mutex<Stamp>,
    wants_more: Notify,
    withheld: Mutex<Option<Instant>>,
    links: visit::Links,
}

#[derive(Default)]
struct Known {
    /// By incarnation.
    servers: BTreeMap<u64, Server>,
    /// All that has had its witnesses.
    witnessed: Stamp,
}

#[derive(Clone, Copy, Default)]
struct Server {
    last_seen: StampWords,
    /// What those words say, unless they are damaged.
    shown: Stamp,
    /// What it has shown while its era was no later than this coordinator's.
    holds: Stamp,
    /// Another process answers at its very socket, so nobody will read it.
    is_gone: bool,
}

/// How a visit changes a stamp.
#[derive(Clone, Copy, Debug, Default)]
pub struct Raise {
    pub to: Stamp,
    /// A stamp is left alone if its era is later than the first, or its entry than the second.
    pub unless_past: (u64, Position),
    /// What takes the place of a damaged one.
    pub mend: Option<Stamp>,
}

impl Raise {
    pub fn to(shared: &Shared, to: Stamp) -> Self {
        let is_current = shared.monitor.health().phase == Phase::Serving;
        let mend = is_current.then(|| shared.stamps.seen().join(to));
        Self { to, unless_past: (shared.log.era(), ANY_ENTRY), mend }
    }

    fn apply(self, words: StampWords) -> StampWords {
        let (era, last) = self.unless_past;
        let raised = match Stamp::decode(words) {
            Some(found) => (found.era <= era && found.last <= last).then(|| found.join(self.to)),
            None => self.mend,
        };
        raised.map_or(words, Stamp::encode)
    }
}

impl Stamps {
    /// Has this put in the pool, without waiting for it.
    pub fn want(&self, stamp: Stamp) {
        let wanted = &mut *self.wanted.lock();
        if !wanted.covers(stamp) {
            *wanted = wanted.join(stamp);
            self.wants_more.notify_one();
        }
    }

    /// The join of the last reading of each server.
    pub fn seen(&self) -> Stamp {
        self.known.borrow().servers.values().fold(Stamp::default(), |all, it| all.join(it.shown))
    }

    pub fn has_withheld(&self) -> bool {
        self.withheld.lock().is_some_and(|at| at.elapsed() < REPORTED)
    }

    fn server(&self, server: u64) -> Server {
        self.known.borrow().servers.get(&server).copied().unwrap_or_default()
    }

    fn last_seen(&self, server: u64) -> StampWords {
        self.server(server).last_seen
    }

    fn note_gone(&self, server: u64) {
        self.known.send_modify(|known| known.servers.entry(server).or_default().is_gone = true);
    }

    pub fn pool_covers(&self, pool: &Pool, stamp: Stamp) -> bool {
        let known = self.known.borrow();
        let servers =
            pool.servers.iter().map(|(_, it)| known.servers.get(it).copied().unwrap_or_default());
        servers.filter(|it| it.is_gone || it.holds.covers(stamp)).count() * 2 >= pool.servers.len()
    }
}

/// What should be in the pool. That is nothing while a takeover has yet to see what was there before.
pub fn wanted(shared: &Shared) -> Stamp {
    match shared.log.takeover().is_pending() {
        true => Stamp::default(),
        false => *shared.stamps.wanted.lock(),
    }
}

/// Takes in the stamp that one of the cluster's servers had at some time after `asked`.
pub fn note(shared: &Shared, server: u64, words: StampWords, asked: Moment) {
    let stamp = Stamp::decode(words);
    stamp.inspect(|stamp| shared.era.note(server, stamp.era, asked));
    let (own_era, stamps) = (shared.log.era(), &shared.stamps);
    stamps.known.send_modify(|known| {
        let known = known.servers.entry(server).or_default();
        let current = stamp.filter(|stamp| stamp.era <= own_era).unwrap_or_default();
        let (shown, holds) = (stamp.unwrap_or_default(), known.holds.join(current));
        *known = Server { last_seen: words, shown, holds, is_gone: false };
    });
}

/// The swaps that a node should make for this coordinator.
pub fn swaps(shared: &Shared) -> Vec<(u64, StampWords, StampWords)> {
    let (raise, notes) = (Raise::to(shared, wanted(shared)), shared.log.notes());
    let seen = notes
        .lineup
        .pool
        .servers
        .iter()
        .map(|(_, server)| (*server, shared.stamps.last_seen(*server)));
    seen.map(|(server, old)| (server, old, raise.apply(old))).filter(|it| it.1 != it.2).collect()
}

/// Returns once `stamp` has its witnesses. The error is for a caller whose answer is withheld.
pub async fn witness(shared: &Shared, stamp: Stamp) -> Result<(), String> {
    let (stamps, roster) = (&shared.stamps, &shared.roster);
    let (mut pool_news, mut peer_news) = (stamps.known.subscribe(), roster.changes());
    stamps.want(stamp);
    let settled = async {
        while !has_witnesses(shared, stamp, false) {
            pool_news.changed().await.ok();
        }
    };
    let detours = async {
        let others_count = Instant::now() + POOL_FIRST;
        sleep(DETOUR).await;
        let mut next = Instant::now();
        while !has_witnesses(shared, stamp, Instant::now() >= others_count) {
            if Instant::now() >= next {
                next = Instant::now() + DETOUR;
                roster.others().iter().for_each(|peer| roster.nudge(peer.id).notify_one());
                shared.desk.try_send(Event::Errand).ok();
            }
            timeout(DETOUR, peer_news.changed()).await.ok();
        }
    };
    tokio::select! {
        biased;
        () = settled => {}
        () = detours => {}
        () = sleep(PATIENCE) => {
            *stamps.withheld.lock() = Some(Instant::now());
            return Err(UNWITNESSED.into());
        }
    }
    stamps.known.send_if_modified(|known| {
        known.witnessed = known.witnessed.join(stamp);
        false
    });
    Ok(())
}

fn has_witnesses(shared: &Shared, stamp: Stamp, asks_others: bool) -> bool {
    if shared.stamps.known.borrow().witnessed.covers(stamp) {
        return true;
    }
    let lineup = &shared.log.notes().lineup;
    // One that does not count this run may have stored another log.
    let has_stored = |peer: &Peer| {
        peer.present().is_some_and(|it| shared.roster.is_counted_by(it) && it.stored.covers(stamp))
    };
    let by_pool = || shared.stamps.pool_covers(&lineup.pool, stamp);
    // The others may have been paused and replaced together with this one.
    let asks_others = asks_others && !shared.era.may_have_missed_a_takeover(clock::now().moment);
    let by_others = || asks_others && shared.roster.others().iter().all(has_stored);
    !shared.era.is_past(lineup.era) && (by_pool() || by_others())
}

/// Brings each server up to what is wanted. It never returns.
///
/// Every entry of the log comes by here for every server, so the end of a visit looks only at its own.
pub async fn keep_stamping(shared: &Shared) {
    let (mut visits, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
    let (mut notes, mut visited) = (Arc::<Notes>::default(), None);
    let mut review = interval(RETRY);
    review.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let before = std::mem::replace(&mut notes, shared.log.notes());
        let (pool, wanted) = (&notes.lineup.pool, wanted(shared));
        if !Arc::ptr_eq(&before, &notes) {
            shared.stamps.known.send_modify(|known| known.servers.retain(|it, _| pool.has(*it)));
            visited = None;
        }
        for nth in visited.map_or(0..pool.servers.len(), |nth| nth..nth + 1) {
            let server = pool.servers[nth].1;
            let lacks = move || !shared.stamps.server(server).holds.covers(wanted);
            if lacks() && busy.insert(server) {
                let notes = notes.clone();
                visits.push(async move {
                    let (pool, raise) = (&notes.lineup.pool, Raise::to(shared, wanted));
                    visit::visit(shared, pool, &pool.servers[nth].0, raise).await;
                    if lacks() {
                        sleep(RETRY).await;
                    }
                    server
                });
            }
        }
        visited = tokio::select! {
            Some(server) = visits.next() => {
                busy.remove(&server);
                pool.servers.iter().position(|(_, it)| *it == server)
            }
            () = shared.stamps.wants_more.notified() => None,
            _ = review.tick() => None,
        };
    }
}
