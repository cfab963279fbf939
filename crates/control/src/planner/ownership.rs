//! Which shards are owned and which are pooled.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::Incarnation;

use super::board::{Board, Piece};
use super::ration::Ration;

/// A pooled shard displaces an owned one only if it has this many times the requests for each byte.
const ADVANTAGE: f32 = 2.0;
/// About the time over which heat is measured.
const WINDOW: Duration = Duration::from_millis(700);
/// How many standard deviations of chance the difference must clear. Of a hundred equal shards, the two
/// that seem furthest apart now and then differ by four.
const DEVIATIONS: f32 = 4.5;
/// For how many turns that must hold. Every node reports on a pooled shard but only one on an owned
/// shard, so when load rises, or a new leader starts to listen, pooled shards seem hotter at first.
pub(super) const BEATEN_TURNS: u32 = 3;

pub(super) fn density(piece: &Piece) -> f32 {
    piece.heat / piece.bytes as f32
}

/// A node's shards of one mode, the most requests for each byte first.
fn ranked(board: &Board, at: usize, owned: bool) -> Vec<Piece> {
    let all = board.nodes[at].shards.iter().copied();
    let mut pieces: Vec<Piece> = all.filter(|p| p.owned == owned && board.free(p)).collect();
    pieces.sort_by(|a, b| density(b).total_cmp(&density(a)));
    pieces
}

/// A node's owned shards that could be pooled, in the same order.
pub(super) fn displaceable(board: &Board, at: usize) -> Vec<Piece> {
    let mut owned = ranked(board, at, true);
    owned.retain(|piece| board.poolable(piece));
    owned
}

/// Pools every shard that can be.
pub(super) fn pool_all(board: &mut Board) {
    for at in 0..board.nodes.len() {
        for piece in displaceable(board, at) {
            if board.free(&piece) {
                board.place(&piece, at, at, false);
            }
        }
    }
}

/// For each node, in how many turns running a pooled shard has clearly beaten an owned one.
#[derive(Debug, Default)]
pub(super) struct Fitter(BTreeMap<Incarnation, u32>);

impl Fitter {
    /// Whether ownership is just now following a shift, so that the nodes' loads are about to change.
    pub fn catching_up(&self) -> bool {
        self.0.values().any(|turns| (1..4 * BEATEN_TURNS).contains(turns))
    }

    /// Whether one of the node's pooled shards beats one that it owns.
    pub fn is_swapping(&self, node: Incarnation) -> bool {
        self.0.get(&node).is_some_and(|turns| *turns > 0)
    }

    /// Keeps each node within its budget and fills what is left of it. With `by_heat`, also pools
    /// cold shards to make room for hot ones, which are then owned in the next turn.
    pub fn plan(&mut self, board: &mut Board, by_heat: bool) {
        let before = std::mem::take(&mut self.0);
        for at in board.open().collect::<Vec<usize>>() {
            let over = |board: &Board| board.nodes[at].holding.index_bytes > board.nodes[at].budget;
            if board.nodes[at].holding.pooled == 0 && !over(board) {
                continue;
            }
            let mut owned = displaceable(board, at);
            if over(board) {
                while let Some(coldest) = owned.pop_if(|piece| over(board) && board.free(piece)) {
                    board.place(&coldest, at, at, false);
                }
                continue;
            }
            let pooled = ranked(board, at, false);
            let beaten =
                by_heat && pooled.iter().any(|hot| displaced(hot, &owned, hot.bytes).is_some());
            let id = board.nodes[at].id;
            let turns = if beaten { before.get(&id).map_or(1, |turns| turns + 1) } else { 0 };
            self.0.insert(id, turns);
            promote(board, at, &pooled, if turns >= BEATEN_TURNS { owned } else { Vec::new() });
        }
    }
}

/// Gives a node's room to its hottest pooled shards, and makes more from the coldest of `owned`.
fn promote(board: &mut Board, at: usize, pooled: &[Piece], mut owned: Vec<Piece>) {
    // `room` is not yet promised to a hotter shard. `present` is free before this turn's advice.
    let mut room = board.nodes[at].room();
    let mut present = room;
    for piece in pooled {
        if !board.free(piece) {
            return;
        }
        if piece.bytes > room {
            let Some(count) = displaced(piece, &owned, piece.bytes - room) else { continue };
            for cold in owned.split_off(owned.len() - count) {
                board.place(&cold, at, at, false);
                room += cold.bytes;
            }
        }
        room -= piece.bytes;
        if piece.bytes <= present && board.nodes[at].can_load(piece) {
            board.place(piece, at, at, true);
        }
        present = present.saturating_sub(piece.bytes);
    }
}

/// How many of the coldest `owned` shards make `bytes` of room, if `hot` clearly beats them.
pub(super) fn displaced(hot: &Piece, owned: &[Piece], bytes: u64) -> Option<usize> {
    let (mut freed, mut heat, mut noise) = (0, 0.0, hot.noise);
    for (count, cold) in (1..).zip(owned.iter().rev()) {
        (freed, heat, noise) = (freed + cold.bytes, heat + cold.heat, noise + cold.noise);
        let chance = DEVIATIONS * (noise / WINDOW.as_secs_f32()).sqrt();
        let needed = (ADVANTAGE * heat).max(heat + chance);
        if hot.heat < needed || density(hot) <= ADVANTAGE * density(cold) {
            return None;
        }
        if freed >= bytes {
            return Some(count);
        }
    }
    None
}

/// Moves shards that their stewards have no room to own to nodes that have room to spare. While
/// tables grow, the takers will soon need that room themselves, so the caller gives a `ration`.
pub(super) fn rehome(board: &mut Board, by_pressure: bool, mut ration: Option<&mut Ration>) {
    let spare: Vec<usize> =
        board.open().filter(|at| board.nodes[*at].holding.pooled == 0).collect();
    if spare.is_empty() {
        return;
    }
    for from in board.open().collect::<Vec<usize>>() {
        for piece in ranked(board, from, false) {
            if board.nodes[from].room() >= piece.bytes || !board.movable(&piece) {
                continue;
            }
            let takers = spare.iter().copied().filter(|to| {
                let node = &board.nodes[*to];
                let pressed =
                    by_pressure && node.pressure_with(piece.rates.load(true).into()) > 1.0;
                node.can_load(&piece) && !pressed
            });
            if let Some(to) = takers.min_by_key(|to| board.nodes[*to].holding.shards()) {
                if ration.as_mut().is_some_and(|ration| !ration.take(board.view)) {
                    return;
                }
                board.place(&piece, from, to, true);
            }
        }
    }
}
