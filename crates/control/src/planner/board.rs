//! The placement as it will be once all advice is followed. Each rule of the planner works on it
//! in turn, and so sees what the earlier ones have planned.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ShardId};
use hotshard_map::{Advice, MemberState, Placement};

use super::TURN;
use super::heat::{ARRIVING, Heat, Rates};
use crate::reports::Reports;
use crate::state::{Holding, Kind, poolable};
use crate::view::View;

/// A shard stays with its steward for at least this long, unless that node leaves. Operators are
/// promised 10 s, which bounds the tables that are loaded whatever the traffic does, and coordinators
/// see a move up to a turn apart. The planner assumes nothing else about how long heat lasts.
pub(super) const DWELL: Duration = Duration::from_secs(10).saturating_add(TURN);
/// The most bytes of tables that one node is asked to load in a turn. The first table may be larger.
const INTAKE: u64 = 32 << 20;
/// A write costs this much more while its bucket has to be read from the pool first.
const WHILE_LOADING: f64 = 0.6;

/// A straight line from load to pressure. The mean pressure of the serving nodes is one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pressure {
    pub base: f64,
    pub slope: f64,
}

impl Pressure {
    pub fn at(self, load: f64) -> f64 {
        self.base + self.slope * load
    }
}

/// A member that is not being evicted.
#[derive(Debug, Default)]
pub(super) struct Node {
    pub id: Incarnation,
    pub draining: bool,
    /// It gives up its shards, since the judge says so, or some must reach it by relay.
    pub is_relieved: bool,
    /// It takes shards and reports, even if it is too swamped to hear its peers.
    pub serving: bool,
    /// It is also well, so it may be given shards.
    pub open: bool,
    /// It is late just now, and so is given no shards to relieve others.
    pub is_suspect: bool,
    /// It stewards only to take load off the others, so it is owed no share of the shards.
    pub is_extra: bool,
    /// Its writes keep being refused.
    pub is_refusing: bool,
    pub is_detached: bool,
    pub budget: u64,
    pub holding: Holding,
    /// In lookups a second: smoothed, and by the newest reports alone.
    pub load: f64,
    pub newest_load: f64,
    /// What the tables that it is still reading add to that.
    pub loading_load: f64,
    /// The bytes of those tables.
    pub unread: u64,
    /// The variance of the load that one second would show if requests came at random.
    pub variance: f64,
    pub pressure: Pressure,
    /// The share of a core that it can have, and the share of what it can do that it has needed, by its last few reports.
    pub capacity: f64,
    pub busy: f64,
    /// The part of its load that is known only from the reports of earlier stewards.
    pub hearsay: f64,
    /// Its shards that have no advice outstanding. One with a bequest is left out. So is one with no table to
    /// load, unless the node is leaving.
    pub shards: Vec<Piece>,
    /// The shards whose index is only in its memory.
    pub last_indexes: BTreeSet<ShardId>,
    intake: u64,
    /// The index that this turn has it give away. That stays in its memory until the map shows the move.
    leaving: u64,
    /// The owned shards that it could give up, the coldest first.
    coldest: OnceCell<Vec<Piece>>,
}

impl Node {
    pub fn room(&self) -> u64 {
        self.budget.saturating_sub(self.holding.index_bytes)
    }

    /// The bytes of the tables that it is reading, or has been asked to.
    pub fn to_read(&self) -> u64 {
        self.unread + self.intake
    }

    /// Whether it can be asked to own another table in this turn.
    pub fn can_load(&self, piece: &Piece) -> bool {
        self.room() >= piece.bytes && self.can_read(piece)
    }

    fn can_read(&self, piece: &Piece) -> bool {
        self.intake == 0 || self.intake + piece.table_bytes <= INTAKE
    }

    /// Whether it can take a shard as it is.
    pub fn can_take(&self, piece: &Piece) -> bool {
        self.open && (!piece.owned || self.can_load(piece))
    }

    /// By what share of their mean its shards' requests differ, beyond chance. A hot set makes them
    /// differ, while a stall or a backlog changes them all alike.
    pub fn skew(&self) -> f64 {
        let (mut sum, mut squares) = (0.0, 0.0);
        for piece in &self.shards {
            let load = f64::from(piece.rates.load(true));
            sum += load;
            squares += load * load - f64::from(piece.rates.variance(true)) / TURN.as_secs_f64();
        }
        (squares * self.shards.len() as f64 / (sum * sum).max(1.0) - 1.0).max(0.0).sqrt()
    }

    /// Its pressure with `extra` load, where the mean is one.
    pub fn pressure_with(&self, extra: f64) -> f64 {
        self.pressure.at(self.load + extra)
    }
}

pub(super) type Role = (Incarnation, [bool; 5]);

/// A shard as the planner sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub id: ShardId,
    pub owned: bool,
    /// The memory that its index takes, and what has to be read to load that.
    pub bytes: u64,
    pub table_bytes: u64,
    pub rates: Rates,
    /// Requests a second, over a longer time than `rates`, and the variance of a second's count.
    pub heat: f32,
    pub noise: f32,
}

impl Piece {
    /// What it adds to its load while its new steward reads its table, if that takes over a turn.
    pub fn loading_load(&self) -> f64 {
        if self.owned && self.table_bytes > INTAKE { self.load() * WHILE_LOADING } else { 0.0 }
    }

    pub fn load(&self) -> f64 {
        self.rates.load(self.owned).into()
    }
}

pub(super) struct Board<'a> {
    pub view: View<'a>,
    pub nodes: Vec<Node>,
    /// This turn's advice.
    pub advice: BTreeMap<ShardId, Advice>,
    /// How much more advice this turn may give.
    allowance: usize,
    /// How much of that may be moves that could wait.
    pub pace: usize,
    /// The keys that all tables are made for.
    pub capacity: u64,
}

impl<'a> Board<'a> {
    /// The nodes, as yet without their shards.
    pub fn new(view: View<'a>, reports: &Reports, allowance: usize) -> Self {
        let members = view.map.members.iter().filter(|(id, _)| view.state.may_propose(**id));
        let nodes: Vec<Node> = members
            .map(|(&id, member)| Node {
                id,
                draining: member.state == MemberState::Draining,
                is_relieved: view.group.relieves(id) || view.group.steps_aside(id),
                serving: member.takes_shards() && reports.is_fresh(id, view.awake),
                open: member.takes_shards()
                    && view.group.has(id)
                    && !view.group.relieves(id)
                    && reports.last(id).is_some(),
                is_suspect: view.group.judge.suspects(id),
                is_extra: view.group.judge.has_emptied(id),
                is_detached: reports.last(id).is_some_and(|report| report.is_detached),
                budget: member.applicant.index_budget,
                last_indexes: reports.last_indexes(id).map(|last| last.shard).collect(),
                ..Node::default()
            })
            .collect();
        Self { view, nodes, advice: BTreeMap::new(), allowance, pace: allowance, capacity: 0 }
    }

    /// All that the rules know of the nodes, apart from their shards and loads.
    pub fn roles(&self) -> Vec<Role> {
        let role =
            |it: &Node| (it.id, [it.draining, it.is_relieved, it.serving, it.open, it.is_suspect]);
        self.nodes.iter().map(role).collect()
    }

    /// Gives each node its shards. This is the one pass over the map, so it looks nothing up for a shard.
    pub fn deal(&mut self, heat: &Heat, outstanding: impl Iterator<Item = (ShardId, Placement)>) {
        let (view, nodes) = (self.view, &mut self.nodes);
        for node in nodes.iter_mut() {
            node.shards.reserve(view.state.holding(node.id).shards() as usize);
        }
        let (mut outstanding, mut bequests) =
            (outstanding.peekable(), view.map.bequests().peekable());
        let is_short = |kind, _| kind == Kind::Tables;
        let can_load_all = view.state.census.count_short(view.map, is_short) == 0;
        for ((id, row), heat) in view.map.all_shards().zip(&heat.shards) {
            self.capacity += row.tables.geometry().capacity();
            let advised = outstanding.next_if(|it| it.0 == id).map(|it| it.1);
            let has_bequest = std::iter::from_fn(|| bequests.next_if(|it| it.0 == id)).count() > 0;
            let Placement { steward, owned } = advised.unwrap_or(row.placement);
            let Ok(at) = nodes.binary_search_by_key(&steward, |node| node.id) else { continue };
            let node = &mut nodes[at];
            // A table that is being rebuilt will soon need its new size.
            let tables = row.draft.as_ref().unwrap_or(&row.tables);
            let (bytes, table_bytes) = (tables.index_bytes(), tables.bytes());
            let (rates, noise) = (heat.quick, heat.noise);
            let piece = Piece { id, owned, bytes, table_bytes, rates, heat: heat.calm, noise };
            node.holding.add(owned, bytes);
            node.load += piece.load();
            node.loading_load += if has_bequest { piece.loading_load() } else { 0.0 };
            node.unread += if has_bequest && owned { table_bytes } else { 0 };
            node.newest_load += f64::from(heat.newest.load(owned));
            let is_new = advised.is_some() || view.moves.within(id, ARRIVING, view.now);
            node.hearsay += if is_new { piece.load() } else { 0.0 };
            node.variance += f64::from(heat.quick.variance(owned));
            if advised.is_some() {
                node.intake += if owned { table_bytes } else { 0 };
            } else if !has_bequest
                && (node.draining
                    || row.draft.is_none() && (can_load_all || view.map.can_load(&row.tables)))
            {
                node.shards.push(piece);
            }
        }
    }

    pub fn spent(&self) -> bool {
        self.allowance == 0
    }

    /// Whether a shard may still get advice in this turn.
    pub fn free(&self, piece: &Piece) -> bool {
        !self.spent() && !self.advice.contains_key(&piece.id)
    }

    /// Whether a shard may change its steward in this turn.
    pub fn movable(&self, piece: &Piece) -> bool {
        self.pace > 0 && self.free(piece) && !self.view.moves.within(piece.id, DWELL, self.view.now)
    }

    /// The shard that a node which is full of owned ones could give `from` in exchange for a far hotter one.
    pub fn change_for(&self, hot: &Piece, from: usize, to: usize) -> Option<Piece> {
        let (giver, taker) = (&self.nodes[from], &self.nodes[to]);
        if !(hot.owned && giver.open && taker.holding.pooled == 0 && taker.can_read(hot)) {
            return None;
        }
        let coldest = taker.coldest.get_or_init(|| {
            let mut all = taker.shards.clone();
            all.retain(|it| !self.view.moves.within(it.id, DWELL, self.view.now));
            all.sort_by(|a, b| a.load().total_cmp(&b.load()));
            all
        });
        let cold = *coldest.iter().find(|it| !self.advice.contains_key(&it.id))?;
        let fits = taker.room() + cold.bytes >= hot.bytes && giver.room() + hot.bytes >= cold.bytes;
        // Either may arrive first, so it borrows the memory that is kept for values.
        let can_borrow = |node: &Node, piece: &Piece| {
            let budget = self.view.map.members[&node.id].applicant.index_budget;
            node.holding.index_bytes + node.leaving + piece.bytes <= budget
        };
        let can_cross = can_borrow(taker, hot) && can_borrow(giver, &cold) && giver.can_read(&cold);
        (fits && can_cross && 2.0 * cold.load() <= hot.load()).then_some(cold)
    }

    pub fn poolable(&self, piece: &Piece) -> bool {
        poolable(&self.view.map.shards[piece.id.index()].tables, self.view.map)
    }

    /// The positions of the nodes that may be relieved.
    pub fn serving(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|at| self.nodes[*at].serving)
    }

    /// The positions of the nodes that may be given shards.
    pub fn open(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|at| self.nodes[*at].open)
    }

    /// Advises that a shard of node `from` go to node `to`, which may be the same.
    pub fn place(&mut self, piece: &Piece, from: usize, to: usize, owned: bool) {
        let source = &mut self.nodes[from];
        source.holding.remove(piece.owned, piece.bytes);
        source.load -= piece.load();
        source.leaving += if piece.owned { piece.bytes } else { 0 };
        let target = &mut self.nodes[to];
        target.holding.add(owned, piece.bytes);
        target.load += f64::from(piece.rates.load(owned));
        target.hearsay += f64::from(piece.rates.load(owned));
        target.intake += if owned { piece.table_bytes } else { 0 };
        let placement = Placement { steward: target.id, owned };
        let epoch = self.view.map.shards[piece.id.index()].epoch;
        self.advice.insert(piece.id, Advice { shard: piece.id, epoch, placement });
        self.allowance = self.allowance.saturating_sub(1);
        self.pace = self.pace.saturating_sub(usize::from(from != to));
    }
}
