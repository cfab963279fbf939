//! Where shards should be. The planner only advises: each steward carries out its own reshapes.

mod balance;
mod board;
mod ceilings;
mod division;
mod heat;
mod ownership;
mod pressure;
mod rank;
mod ration;
mod reserves;
mod spread;
mod trade;

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_map::Advice;

use crate::Policy;
use crate::ages::Aged;
use crate::clock::Awake;
use crate::reports::Reports;
use crate::view::View;
use balance::Balancer;
use board::{Board, DWELL, Node, Role};
use division::Divider;
use heat::Heat;
use ownership::Fitter;
use pressure::Gauge;
use rank::Ranker;
use ration::Ration;
use reserves::Reserves;
use spread::Filler;
use trade::Trader;

/// How often the planner runs.
const TURN: Duration = Duration::from_millis(100);
/// In an idle cluster that does not change, it runs this often.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// The rank rule runs once in this many turns.
const RANK_TURNS: u64 = 10;
/// Below this mean share of busy time, a node's pressure is no reason to deny it its share of shards.
const RELAXED: f64 = 0.15;
/// Advice that is not followed by then is planned afresh.
const ADVICE_LAPSES: Duration = Duration::from_secs(1);
/// The writes that waited for a failover are served in a burst, which looks like a hot set. Only shards that have to
/// leave their nodes move for this long.
const AFTER_FAILURE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Planner {
    pub heat: Heat,
    gauge: Gauge,
    balancer: Balancer,
    divider: Divider,
    filler: Filler,
    fitter: Fitter,
    ranker: Ranker,
    reserves: Reserves,
    trader: Trader,
    ration: Ration,
    /// The capacity of all tables, and until when they count as growing.
    capacity: (u64, Awake),
    outstanding: BTreeMap<ShardId, (Advice, Awake)>,
    /// What the last turn went by, if it had no heat and no advice to wait for.
    seen: Aged<(MapVersion, Vec<Role>)>,
    servers_in_use: usize,
    settles_at: Awake,
    next_turn: Awake,
    turns: u64,
}

impl Planner {
    /// Takes a turn if one is due, and returns the advice for each steward.
    pub fn poll(&mut self, view: View, reports: &Reports) -> BTreeMap<Incarnation, Vec<Advice>> {
        let mut by_steward: BTreeMap<Incarnation, Vec<Advice>> = BTreeMap::new();
        // Advice does not pass through the log, so stewards would follow a deposed leader's too.
        if view.awake < self.next_turn || !view.state.formed() || !view.leases.has_news {
            return by_steward;
        }
        self.next_turn =
            if view.awake - self.next_turn < TURN { self.next_turn } else { view.awake } + TURN;
        self.turns += 1;
        self.heat.update(view, reports);
        self.outstanding.retain(|id, (advice, given)| {
            view.map.shards[id.index()].epoch == advice.epoch && view.awake - *given < ADVICE_LAPSES
        });
        let allowance =
            (view.map.shards.len() / 32).max(128).saturating_sub(self.outstanding.len());
        let mut board = Board::new(view, reports, allowance);
        if self.may_rest(&board) {
            return by_steward;
        }
        board.deal(
            &self.heat,
            self.outstanding.iter().map(|(id, (advice, _))| (*id, advice.placement)),
        );
        self.divider.divide(&mut board, &reports.totals);
        self.reserves.withhold(&mut board);
        self.gauge.measure(&mut board, &self.heat, reports);
        if view.state.policy == Policy::Planner {
            self.reserves.watch(&board, &self.gauge, reports);
        }
        self.plan(&mut board);
        for (id, advice) in board.advice {
            self.outstanding.insert(id, (advice, view.awake));
            by_steward
                .entry(view.map.shards[id.index()].placement.steward)
                .or_default()
                .push(advice);
        }
        by_steward
    }

    /// The members to deal shards to, and to give recoveries.
    pub fn takers(&self, view: View) -> Vec<Incarnation> {
        let reserves = self.reserves.list(view);
        let is_slow = |id| view.group.judge.suspects(id) || self.gauge.ceilings.is_held_back(id);
        let fit = view.group.fit().filter(|id| !reserves.contains(id));
        let (slow, mut takers): (Vec<_>, Vec<_>) = fit.partition(|id| is_slow(*id));
        if slow.len() >= takers.len() {
            takers.extend(slow);
        }
        takers
    }

    /// Whether a turn would find what the last one did. Only time could change that, so one is still taken now and then.
    fn may_rest(&mut self, board: &Board) -> bool {
        let (now, seen) = (board.view.awake, (board.view.map.version, board.roles()));
        let is_quiet =
            self.heat.is_cold && self.outstanding.is_empty() && now >= self.settles_at + TURN;
        let rests = is_quiet && self.seen.value == seen && now - self.seen.since < LONGEST_REST;
        if !rests {
            // A turn that was not quiet may leave work for the next.
            self.seen =
                Aged { value: if is_quiet { seen } else { Default::default() }, since: now };
        }
        rests
    }

    fn tables_grow(&mut self, board: &Board) -> bool {
        let (view, capacity) = (board.view, board.capacity);
        let (before, until) = &mut self.capacity;
        if (1..capacity).contains(&std::mem::replace(before, capacity)) {
            *until = view.awake + DWELL;
        }
        view.awake < *until
    }

    /// Whether the last failure is so long past that the loads show the traffic again, and not its backlog.
    fn has_settled(&mut self, view: View) -> bool {
        let is_orphaned = view.state.holdings().any(|(id, _)| !view.state.may_propose(id));
        let in_use = view
            .map
            .servers
            .iter()
            .filter(|(id, row)| row.up && view.group.uses(**id) != Some(false));
        let in_use = in_use.count();
        if is_orphaned || in_use < std::mem::replace(&mut self.servers_in_use, in_use) {
            self.settles_at = view.awake + AFTER_FAILURE;
            self.balancer.forget();
        }
        view.awake >= self.settles_at
    }

    fn plan(&mut self, board: &mut Board) {
        let policy = board.view.state.policy;
        let by_pressure =
            policy == Policy::Planner && self.gauge.loaded && self.gauge.busy >= RELAXED;
        // While a node is dead or dying, its shards are about to land on the others.
        let has_settled = self.has_settled(board.view);
        let calm = has_settled
            && board.view.state.holdings().all(|(id, _)| {
                board.nodes.iter().any(|node| node.id == id && (node.serving || node.draining))
            });
        spread::drain(board, policy != Policy::Pooled);
        if self.gauge.loaded {
            board.pace = board.pace.min(balance::PACE);
        }
        match policy {
            Policy::Planner if calm && !self.fitter.catching_up() => {
                self.balancer.plan(board, &self.gauge, &mut self.ration)
            }
            Policy::Rank if self.turns.is_multiple_of(RANK_TURNS) => self.ranker.plan(board),
            _ => {}
        }
        // These get shards only when the others need their help.
        let is_spared = |node: &Node| {
            self.balancer.relieved.contains(&node.id) || node.is_extra || node.is_suspect
        };
        if has_settled {
            self.filler.plan(board, by_pressure, is_spared);
        }
        match policy {
            Policy::Pooled => ownership::pool_all(board),
            Policy::Static => self.fitter.plan(board, false),
            Policy::Rank => self.fitter.plan(board, true),
            Policy::Planner => {
                self.fitter.plan(board, true);
                let ration = self.tables_grow(board).then_some(&mut self.ration);
                if has_settled {
                    ownership::rehome(board, by_pressure, ration);
                }
                if calm && self.gauge.loaded && self.gauge.is_steady() {
                    self.trader.plan(board, &self.fitter, balance::tolerated(&self.gauge));
                }
            }
        }
    }
}
