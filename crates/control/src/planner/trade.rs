//! Moves hot shards that stay pooled, because their stewards own only hot ones, to nodes that own
//! cold ones. They move as they are, and then displace those as any pooled shard would.

use super::board::{Board, Piece};
use super::ownership::{BEATEN_TURNS, Fitter, density, displaceable, displaced};

/// For how many turns running there has been a shard to move.
#[derive(Debug, Default)]
pub(super) struct Trader(u32);

impl Trader {
    /// No taker's pressure ends up above `limit`.
    pub fn plan(&mut self, board: &mut Board, fitter: &Fitter, limit: f64) {
        let turns = std::mem::take(&mut self.0) + 1;
        let is_settled = |at: &usize| {
            let node = &board.nodes[*at];
            !fitter.is_swapping(node.id) && node.shards.len() == node.holding.shards() as usize
        };
        let settled: Vec<usize> = board.open().filter(is_settled).collect();
        let stranded = stranded(board, &settled);
        if stranded.is_empty() {
            return;
        }
        let mut takers: Vec<(usize, Vec<Piece>)> =
            settled.iter().map(|&at| (at, displaceable(board, at))).collect();

        for (from, hot) in stranded {
            let offers = takers.iter_mut().filter_map(|(to, owned)| {
                let count = displaced(&hot, owned, hot.bytes).filter(|_| *to != from)?;
                let pressure = board.nodes[*to].pressure_with(hot.rates.load(true).into());
                (pressure <= limit).then_some((pressure, *to, owned, count))
            });
            // The rest are colder.
            let Some((_, to, owned, count)) = offers.min_by(|a, b| a.0.total_cmp(&b.0)) else {
                return;
            };
            self.0 = turns;
            if turns < BEATEN_TURNS || board.spent() {
                return;
            }
            owned.truncate(owned.len() - count);
            board.place(&hot, from, to, false);
        }
    }
}

/// The pooled shards that these nodes have no room for, the most requests for each byte first.
fn stranded(board: &Board, nodes: &[usize]) -> Vec<(usize, Piece)> {
    let all = nodes.iter().flat_map(|&at| board.nodes[at].shards.iter().map(move |it| (at, *it)));
    let mut stranded: Vec<(usize, Piece)> = all
        .filter(|(at, piece)| !piece.owned && piece.bytes > board.nodes[*at].room())
        .filter(|(_, piece)| board.movable(piece))
        .collect();
    stranded.sort_by(|a, b| density(&b.1).total_cmp(&density(&a.1)));
    stranded
}
