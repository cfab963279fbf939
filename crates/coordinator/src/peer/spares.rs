//! Links to the other coordinators that are open before they are needed.
//!
//! Raft takes a new client for each pre-vote, vote and stream of entries, and opening a link takes
//! several round trips. The links are renewed all the time, which also shows who cannot be dialled.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::client::{Link, dial};
use crate::shared::Shared;

/// A new leader sends entries and heartbeats on two, while its vote may still have a third.
const WANTED: usize = 4;
const RENEWAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Spares(Mutex<BTreeMap<u64, Stock>>);

#[derive(Default)]
struct Stock {
    /// The one that worked last comes first.
    links: VecDeque<Link>,
    failing: bool,
}

impl Spares {
    /// The coordinators that the last attempt to dial did not reach.
    pub fn failing(&self) -> Vec<u64> {
        self.0.lock().iter().filter(|(_, stock)| stock.failing).map(|(id, _)| *id).collect()
    }

    pub(super) fn take(&self, id: u64, is_usable: impl Fn(&Link) -> bool) -> Option<Link> {
        let stocks = &mut *self.0.lock();
        let links = &mut stocks.get_mut(&id)?.links;
        links.retain(is_usable);
        links.pop_front()
    }

    pub(super) fn put(&self, id: u64, link: Link) {
        let stocks = &mut *self.0.lock();
        let links = &mut stocks.entry(id).or_default().links;
        links.truncate(WANTED - 1);
        links.push_front(link);
    }

    /// For when one link has failed, since whatever broke it may have broken the rest.
    pub(super) fn discard(&self, id: u64) {
        self.0.lock().entry(id).or_default().links.clear();
    }
}

/// It never returns.
pub async fn keep_spares(shared: Arc<Shared>, id: u64) {
    let spares = &shared.spares;
    loop {
        sleep(RENEWAL).await;
        let stocked = spares.0.lock().get(&id).filter(|it| !it.failing).map(|it| it.links.len());
        let lacking = stocked.map_or(1, |count| (WANTED - count).max(1));
        let dialled = join_all((0..lacking).map(|_| dial(&shared, id))).await;
        spares.0.lock().entry(id).or_default().failing = dialled.iter().all(Result::is_err);
        dialled.into_iter().flatten().for_each(|link| spares.put(id, link));
    }
}
