//! Moves that follow membership: off nodes that are leaving or late, and onto nodes that have too few.

use std::collections::BTreeSet;

use hotshard_format::ids::Incarnation;

use super::board::{Board, Node};

/// In how many turns a new node is given its fair number of shards.
const FILL_TURNS: u32 = 16;
/// Under load, filling starts only below this pressure. A slow node is right to have few shards, and
/// the balancer may leave it somewhat under the mean.
const SLACK: f64 = 0.75;
/// Filling waits while the node has this many bytes of tables yet to read, since no victim is freed until it has.
const MOST_UNREAD: u64 = 256 << 20;
/// For that reason too, a drain goes to the nodes with the least to read, in steps of about a second's reading.
const READ_STEP: u64 = 64 << 20;

/// Gives away the shards of nodes that are draining or relieved, whatever their dwell time.
pub(super) fn drain(board: &mut Board, offload: bool) {
    for from in 0..board.nodes.len() {
        if !board.nodes[from].draining && !board.nodes[from].is_relieved {
            continue;
        }
        let mut pieces = std::mem::take(&mut board.nodes[from].shards);
        let last = std::mem::take(&mut board.nodes[from].last_indexes);
        pieces.sort_by(|a, b| b.heat.total_cmp(&a.heat));
        pieces.sort_by_key(|piece| !last.contains(&piece.id));
        for piece in pieces {
            let poolable = board.poolable(&piece);
            // A shard with no index anywhere takes no memory.
            let lost = board.view.map.shards[piece.id.index()].tables.replicas.is_empty()
                && !last.contains(&piece.id);
            let owns =
                |at: usize| lost || (offload || !poolable) && board.nodes[at].room() >= piece.bytes;
            let takers = board.open().filter(|at| poolable || owns(*at));
            let best = takers.min_by_key(|&at| {
                let node = &board.nodes[at];
                (!owns(at), node.to_read() / READ_STEP, node.holding.shards())
            });
            if let Some(to) = best.filter(|_| board.free(&piece)) {
                board.place(&piece, from, to, owns(to));
            }
        }
    }
}

/// The nodes that are being brought up to their fair number of shards.
#[derive(Debug, Default)]
pub(super) struct Filler(BTreeSet<Incarnation>);

impl Filler {
    /// With `by_pressure`, a node that is as pressed as the rest has enough, however few it has.
    /// So has one that `is_spared`, whose shards would be taken away again.
    pub fn plan(
        &mut self,
        board: &mut Board,
        by_pressure: bool,
        is_spared: impl Fn(&Node) -> bool,
    ) {
        let open: Vec<usize> = board.open().collect();
        let total: u32 = open.iter().map(|at| board.nodes[*at].holding.shards()).sum();
        let fair = total.checked_div(open.len() as u32).unwrap_or(0);
        let wants = |board: &Board, at: usize, shards: u32, pressure: f64| {
            let node = &board.nodes[at];
            node.holding.shards() < shards && !(by_pressure && node.pressure_with(0.0) >= pressure)
        };
        let filling = std::mem::take(&mut self.0);
        for &to in &open {
            let id = board.nodes[to].id;
            let is_short = filling.contains(&id) || wants(board, to, (fair * 3).div_ceil(4), SLACK);
            if !is_short || is_spared(&board.nodes[to]) {
                continue;
            }
            for _ in 0..fair.div_ceil(FILL_TURNS) {
                let has_time = board.nodes[to].unread < MOST_UNREAD;
                if !(has_time && wants(board, to, fair, 1.0) && give_one(board, to, by_pressure)) {
                    break;
                }
            }
            if wants(board, to, fair, 1.0) {
                self.0.insert(id);
            }
        }
    }
}

/// Takes a shard from the node that has the most, and says whether there was one.
fn give_one(board: &mut Board, to: usize, by_pressure: bool) -> bool {
    let shards = |at: usize| board.nodes[at].holding.shards();
    let mut sources: Vec<usize> = board.open().filter(|at| shards(*at) > shards(to) + 1).collect();
    sources.sort_by_key(|at| std::cmp::Reverse(shards(*at)));
    let target = &board.nodes[to];
    let found = sources.into_iter().find_map(|from| {
        let source = &board.nodes[from];
        let piece = source.shards.iter().rfind(|piece| {
            let overloads = by_pressure
                && target.pressure_with(piece.load()) > source.pressure_with(0.0).max(1.0);
            target.can_take(piece) && !overloads && board.movable(piece)
        })?;
        Some((from, *piece))
    });
    let Some((from, piece)) = found else { return false };
    board.place(&piece, from, to, piece.owned);
    true
}
