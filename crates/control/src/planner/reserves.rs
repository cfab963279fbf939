//! Which of the members that could take shards get none for now.
//!
//! A node sends a frame to each steward that its requests touch, so fewer stewards mean fewer and
//! fuller frames. The rest are reserves. Whoever has shards is a steward, so the set never churns.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_map::INDEX_BYTES_PER_BUCKET;

use super::board::Board;
use super::pressure::{Gauge, busy_share, mean};
use crate::Config;
use crate::ages::Aged;
use crate::clock::Streak;
use crate::reports::Reports;
use crate::view::View;

/// The stewards have memory for this many thirds of the index, which leaves room for values and for
/// tables that grow while more stewards are filled.
const THIRDS: u128 = 4;
/// A quarter more stewards are called when they stay this busy on average while the reserves are under
/// half of that. The wait outlasts the filling of those that were called before.
const TOO_BUSY: f64 = 0.7;
const FOR: Duration = Duration::from_secs(3);
/// A reserve's own lookups can take most of its time. So once writes are refused, this share is enough.
const WHEN_REFUSING: f64 = 0.85;

#[derive(Debug, Default)]
pub(super) struct Reserves {
    /// How many stewards the load has been found to need.
    needed: usize,
    too_busy: Streak,
    refusals: Aged<u64>,
}

impl Reserves {
    /// The reserves, once enough are called to stand in for stewards that are gone, leaving or slow.
    pub fn list(&self, view: View) -> BTreeSet<Incarnation> {
        self.list_for(view, index_bytes(view))
    }

    fn list_for(&self, view: View, index_bytes: u64) -> BTreeSet<Incarnation> {
        let budget = |id: &Incarnation| view.map.members[id].applicant.index_budget;
        let can_steward =
            |id: &Incarnation| view.map.members.get(id).is_some_and(|it| it.takes_shards());
        let members = view.map.members.keys().filter(|id| can_steward(id)).count();
        let wanted = Config::stewards_among(members).max(self.needed);
        let (mut stewards, mut reserves): (Vec<_>, Vec<_>) = view
            .group
            .fit()
            .filter(can_steward)
            .partition(|id| view.state.holding(*id).shards() > 0);
        reserves.sort_by_key(|id| (!view.group.judge.has_emptied(*id), budget(id), Reverse(*id)));
        let index = u128::from(index_bytes) * std::env::var("HS_THIRDS").map_or(THIRDS, |it| it.parse().unwrap()) / 3;
        let suffice = |stewards: &[Incarnation]| {
            let budgets = stewards.iter().map(|id| u128::from(budget(id)));
            // The rest must hold the index if the largest is lost.
            let room = budgets.clone().sum::<u128>() - budgets.max().unwrap_or(0);
            stewards.len() >= wanted && room >= index
        };
        while let Some(called) = reserves.pop_if(|_| !suffice(&stewards)) {
            stewards.push(called);
        }
        reserves.into_iter().collect()
    }

    /// Keeps the reserves off the board. While a steward awaits its eviction or recovery, so are those
    /// that are called for it: they will be dealt its shards, and need no others.
    pub fn withhold(&self, board: &mut Board) {
        let view = board.view;
        let stays = |id| view.group.has(id) || view.group.steps_aside(id);
        let is_whole = view.state.holdings().all(|(id, _)| stays(id));
        let reserves = self.list_for(view, board.buckets * INDEX_BYTES_PER_BUCKET);
        for node in board.nodes.iter_mut().filter(|node| node.holding.shards() == 0) {
            if reserves.contains(&node.id) || !is_whole && !node.draining {
                (node.open, node.serving) = (false, false);
            }
        }
    }

    /// Notes whether the stewards need help. A bulk load keeps any number of them busy.
    pub fn watch(&mut self, board: &Board, gauge: &Gauge, reports: &Reports) {
        let view = board.view;
        let reserves = self.list_for(view, board.buckets * INDEX_BYTES_PER_BUCKET);
        let theirs = mean(reserves.iter().filter_map(|id| reports.last(*id)).map(busy_share));
        self.refusals.follow(reports.totals.writes_refused, view.awake);
        let is_refusing = gauge.is_live && view.awake - self.refusals.since < FOR / 3;
        let most = gauge.busy * if is_refusing { WHEN_REFUSING } else { 0.5 };
        let too_busy = gauge.busy > TOO_BUSY && !reserves.is_empty() && theirs < most;
        if self.too_busy.lasted(
            too_busy && (gauge.is_live || gauge.has_been_steady()),
            FOR,
            view.awake,
        ) {
            let stewards = board.serving();
            (self.needed, self.too_busy) = ((stewards.count() * 5).div_ceil(4), Streak::default());
        }
    }
}

fn index_bytes(view: View) -> u64 {
    let settings = view.map.settings;
    match view.state.formed() {
        true => view.map.shards.iter().map(|row| row.tables.index_bytes()).sum(),
        false => {
            u64::from(settings.shards) * u64::from(settings.first_buckets) * INDEX_BYTES_PER_BUCKET
        }
    }
}
