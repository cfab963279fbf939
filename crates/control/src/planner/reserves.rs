//! Which of the members that could take shards get none for now.
//!
//! A node sends a frame to each steward that its requests touch, so fewer stewards mean fewer and
//! fuller frames. The rest are reserves. Whoever has shards is a steward, so the set changes only when
//! the load has lastingly changed.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_format::table::Geometry;
use hotshard_map::{INDEX_BYTES_PER_KEY, Report};

use super::board::{Board, DWELL};
use super::pressure::{Gauge, busy_share, mean};
use crate::Config;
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
/// Refusals may have a cause that no steward changes. They call more only if the last call let this many times as much through.
const HELPED: f64 = 1.05;
/// Up to a quarter are released when the rest would have been half as busy as that for this long. The time doubles whenever
/// some are called back, so many times at most.
const LULL: (Duration, u32) = (Duration::from_secs(60), 6);
/// None is released unless the rest have memory for this many thirds of the index.
const AMPLE_THIRDS: u128 = 5;

#[derive(Debug, Default)]
pub(super) struct Reserves {
    /// How many stewards the load has been found to need.
    needed: usize,
    too_busy: Streak,
    /// The stewards' load when more were last called for refusals, until those have ended.
    carried: f64,
    served: Streak,
    /// Those that have been released, and still have shards.
    released: BTreeSet<Incarnation>,
    lull: Streak,
    /// Whether the last change was a release, and how often a call has followed one.
    has_shrunk: bool,
    regrets: u32,
}

impl Reserves {
    /// The reserves, once enough are called to stand in for stewards that are gone, leaving or slow.
    pub fn list(&self, view: View) -> BTreeSet<Incarnation> {
        self.list_for(view, index_bytes(view))
    }

    fn list_for(&self, view: View, index_bytes: u64) -> BTreeSet<Incarnation> {
        let can_steward =
            |id: &Incarnation| view.map.members.get(id).is_some_and(|it| it.takes_shards());
        let wanted = least_stewards(view).max(self.needed);
        let shards = |id: &Incarnation| view.state.holding(*id).shards();
        let is_steward = |id: &Incarnation| shards(id) > 0 && !self.released.contains(id);
        let (mut stewards, mut reserves): (Vec<_>, Vec<_>) =
            view.group.fit().filter(can_steward).partition(is_steward);
        reserves.sort_by_key(|id| {
            (shards(id), !view.group.judge.has_emptied(*id), budget(view, *id), Reverse(*id))
        });
        let suffice = |stewards: &[Incarnation]| {
            stewards.len() >= wanted && can_hold(view, stewards, index_bytes, THIRDS)
        };
        while let Some(called) = reserves.pop_if(|_| !suffice(&stewards)) {
            stewards.push(called);
        }
        reserves.into_iter().collect()
    }

    /// Keeps the reserves off the board. While a steward awaits its eviction or recovery, so are those
    /// that are called for it: they will be dealt its shards, and need no others.
    pub fn withhold(&mut self, board: &mut Board) {
        let view = board.view;
        let stays = |id| view.group.has(id) || view.group.steps_aside(id);
        let is_whole = view.state.holdings().all(|(id, _)| stays(id));
        let reserves = self.list_for(view, board.capacity * INDEX_BYTES_PER_KEY);
        self.released.retain(|id| reserves.contains(id) && view.state.holding(*id).shards() > 0);
        for node in &mut board.nodes {
            let is_withheld = reserves.contains(&node.id) || !is_whole && !node.draining;
            if node.holding.shards() == 0 && is_withheld {
                (node.open, node.serving) = (false, false);
            } else if self.released.contains(&node.id) {
                // They give their shards away one after the other.
                node.is_relieved |= is_whole
                    && self.released.first() == Some(&node.id)
                    && node.shards.iter().all(|it| !view.moves.within(it.id, DWELL, view.now));
                node.open = false;
            }
        }
        let extras = extras(board);
        board.nodes.iter_mut().for_each(|node| node.is_extra |= extras.contains(&node.id));
    }

    /// Notes whether the stewards need help, or fewer would do. A bulk load keeps any number of them busy.
    pub fn watch(&mut self, board: &Board, gauge: &Gauge, reports: &Reports) {
        let (view, index_bytes) = (board.view, board.capacity * INDEX_BYTES_PER_KEY);
        let reserves = self.list_for(view, index_bytes);
        let serving = board.serving().map(|at| &board.nodes[at]);
        let mut stewards = Vec::from_iter(serving.filter(|it| !self.released.contains(&it.id)));
        // What a steward has to do even with no shards.
        let own = reserves.iter().filter_map(|id| reports.last(*id));
        let has_thread = |it: &Report| it.is_detached || gauge.would_detach(it);
        let own = mean(own.map(|it| if has_thread(it) { 0.0 } else { busy_share(it) }));
        let is_refusing = stewards.iter().any(|it| it.is_refusing);
        let carried: f64 = stewards.iter().map(|it| it.load).sum();
        if self.served.lasted(!is_refusing, FOR, view.awake) {
            self.carried = 0.0;
        }
        let most = gauge.busy * if is_refusing && gauge.is_live { WHEN_REFUSING } else { 0.5 };
        let too_busy = gauge.busy > TOO_BUSY
            && !reserves.is_empty()
            && own < most
            && carried > HELPED * self.carried;
        let is_telling = gauge.is_live || gauge.has_been_steady();
        let (count, least) = (stewards.len(), least_stewards(view));
        // An outage leaves ceilings too, which more stewards would not have raised.
        let is_still_so = gauge.threads_busy > TOO_BUSY || gauge.ceilings.are_met;
        if self.too_busy.lasted(too_busy && is_telling, FOR, view.awake) && is_still_so {
            (self.needed, self.too_busy) = ((count * 5).div_ceil(4), Streak::default());
            self.carried = if is_refusing { carried } else { 0.0 };
            self.regrets += u32::from(std::mem::take(&mut self.has_shrunk));
        }

        stewards.sort_by_key(|it| Reverse((it.budget, it.holding.shards())));
        let stewards = Vec::from_iter(stewards.iter().map(|it| it.id));
        let (kept, spare) = stewards.split_at((count * 3).div_ceil(4).max(least).min(count));
        // A node that comes or goes changes the least number by less than a quarter.
        let is_lull = count * 4 > least * 5
            && gauge.loaded
            && gauge.is_live
            && !is_refusing
            && self.released.is_empty()
            && (gauge.busy - own) * (count as f64) < (TOO_BUSY - own) / 2.0 * kept.len() as f64
            && can_hold(view, kept, index_bytes, AMPLE_THIRDS);
        if self.lull.lasted(is_lull, LULL.0 * (1 << self.regrets.min(LULL.1)), view.awake) {
            self.released.extend(spare);
            (self.needed, self.has_shrunk) = (self.needed.min(kept.len()), true);
        }
    }
}

/// The nodes beyond those that their least number and the index call for. They have the fewest shards.
fn extras(board: &Board) -> Vec<Incarnation> {
    let (view, index_bytes) = (board.view, board.capacity * INDEX_BYTES_PER_KEY);
    let mut open = Vec::from_iter(board.nodes.iter().filter(|it| it.open));
    open.sort_by_key(|it| Reverse((it.holding.shards(), it.budget)));
    let mut open = Vec::from_iter(open.iter().map(|it| it.id));
    let suffice = |count: &usize| can_hold(view, &open[..*count], index_bytes, THIRDS);
    let needed = (least_stewards(view)..open.len()).find(suffice);
    open.split_off(needed.unwrap_or(open.len()))
}

fn least_stewards(view: View) -> usize {
    Config::stewards_among(view.map.members.values().filter(|it| it.takes_shards()).count())
}

fn budget(view: View, id: Incarnation) -> u64 {
    view.map.members[&id].applicant.index_budget
}

/// Whether they have memory for so many thirds of the index, even if the largest is lost.
fn can_hold(view: View, stewards: &[Incarnation], index_bytes: u64, thirds: u128) -> bool {
    let budgets = stewards.iter().map(|id| u128::from(budget(view, *id)));
    let room = budgets.clone().sum::<u128>() - budgets.max().unwrap_or(0);
    room >= u128::from(index_bytes) * thirds / 3
}

fn index_bytes(view: View) -> u64 {
    let settings = view.map.settings;
    match view.state.formed() {
        true => view.map.shards.iter().map(|row| row.tables.index_bytes()).sum(),
        false => {
            u64::from(settings.shards)
                * Geometry::wide(settings.first_buckets).capacity()
                * INDEX_BYTES_PER_KEY
        }
    }
}
