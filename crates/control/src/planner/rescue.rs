//! Relieves a node that stays far busier or slower than the others, whatever the cause and the cost.
//!
//! The balancer cannot. A node at its limit reports only the load that it gets through, its speed is
//! learnt slowly, and CPU time says too little of what its backlog costs the callers.

use std::collections::BTreeMap;

use hotshard_format::ids::Incarnation;
use hotshard_format::time::REQUEST_LIMIT;

use super::TURN;
use super::balance::is_hot;
use super::board::{Board, Node, Piece};
use super::pressure::{Gauge, Strain};
use super::ration::Ration;

/// A node is swamped if it is twice as busy as the typical one, and busier by this share of its time.
/// On a crowded host the busiest of 40 is up to 0.3 over the median for a second, under even load.
const GAP: f64 = 0.35;
/// So is one that has no time left, while the typical one has and the traffic is steady.
const FULL: f64 = 0.9;
/// So is one that keeps requests waiting this many times as long as the typical one, and this many
/// seconds, which is two fifths of an auction. Real nodes reach up to 3 times by chance, and 6 to 15
/// times when they run for only a fifth of the time.
const SLOWER: f64 = 5.0;
const LONG_WAIT: f64 = 0.004;
/// One node is clearly less busy than another by this share of its time.
const CLEARLY: f64 = 0.12;
/// For how many turns that must hold. It outlasts a stall and its backlog, which a lease bounds, and
/// leaves time for three rounds within 2 s.
const LASTED: u32 = 8;
/// The same when traffic comes in fits and starts. As it pauses, the nodes that are behind work off
/// their backlog while the rest idle, which ends within the longest deadline.
const OUTLASTS_BACKLOG: u32 = LASTED + (REQUEST_LIMIT.as_millis() / TURN.as_millis()) as u32;
/// A round takes half of the node's load away. Reports show the effect this many turns later.
const ROUND: u32 = 3;

fn is_swamped(node: &Node, gauge: &Gauge) -> bool {
    let (Strain { busy, wait }, typical) = (node.strain, gauge.typical);
    // A node with little to do sleeps between its pool rounds, which is no wait for anyone.
    let is_slow = wait >= (SLOWER * typical.wait).max(LONG_WAIT) && busy >= typical.busy / 2.0;
    let is_full = busy >= FULL && gauge.is_steady() && typical.busy <= FULL - 2.0 * CLEARLY;
    is_slow || is_full || is_far_busier(node, gauge)
}

fn is_far_busier(node: &Node, gauge: &Gauge) -> bool {
    node.strain.busy >= gauge.typical.busy + gauge.typical.busy.max(GAP)
}

/// The nodes that could be given a shard of node `from`. One that has just turned slow still has the
/// pressure of a fast one.
pub(super) fn takers(board: &Board, from: usize, piece: &Piece, gauge: &Gauge) -> Vec<usize> {
    let can_take = |node: &Node| node.can_take(piece) && !is_swamped(node, gauge);
    board.open().filter(|to| *to != from && can_take(&board.nodes[*to])).collect()
}

/// A node that has been swamped without a break.
#[derive(Clone, Copy, Debug)]
struct Spell {
    turns_to_round: u32,
    began_steady: bool,
}

#[derive(Debug, Default)]
pub(super) struct Rescuer(BTreeMap<Incarnation, Spell>);

impl Rescuer {
    /// Returns the nodes that it has taken shards from, each with whether the traffic may be to blame.
    pub fn plan(
        &mut self,
        board: &mut Board,
        gauge: &Gauge,
        ration: &mut Ration,
    ) -> Vec<(Incarnation, bool)> {
        let (before, mut relieved) = (std::mem::take(&mut self.0), Vec::new());
        let began_steady = gauge.has_been_steady();
        let turns_to_round = if began_steady { LASTED } else { OUTLASTS_BACKLOG };
        for from in 0..board.nodes.len() {
            let (node, id) = (&board.nodes[from], board.nodes[from].id);
            let spell = before.get(&id).copied().unwrap_or(Spell { turns_to_round, began_steady });
            // Long waits are usual in a bulk load, and do harm only if they leave the others idle.
            let counts = spell.began_steady || is_far_busier(node, gauge);
            if !gauge.loaded || !counts || !is_swamped(node, gauge) {
                continue;
            }
            let is_due = spell.turns_to_round == 1;
            let turns_to_round = if is_due { ROUND } else { spell.turns_to_round - 1 };
            self.0.insert(id, Spell { turns_to_round, ..spell });
            // Callers that wait for their answers make whichever node is slowest look swamped.
            let is_hot = is_hot(node, gauge);
            let is_urgent = spell.began_steady || is_hot;
            if is_due && halve(board, from, gauge, (!is_urgent).then_some(&mut *ration)) {
                relieved.push((id, is_hot || !spell.began_steady));
            }
        }
        relieved
    }
}

/// Moves up to about half of a node's load, the hottest shards first, and says whether any moved.
fn halve(board: &mut Board, from: usize, gauge: &Gauge, mut ration: Option<&mut Ration>) -> bool {
    let whole = board.nodes[from].load;
    // A taker must end up clearly better off than the giver is, or the trouble only moves.
    let most = board.nodes[from].strain.busy.max(gauge.typical.busy + GAP).min(1.0) - CLEARLY;
    let mut pieces = board.nodes[from].shards.clone();
    pieces.retain(|piece| !gauge.is_slight(piece));
    pieces.sort_by(|a, b| b.load().total_cmp(&a.load()));
    for piece in pieces {
        if !board.movable(&piece) || board.nodes[from].load - piece.load() / 2.0 < whole / 2.0 - 1.0
        {
            continue;
        }
        let takers = takers(board, from, &piece, gauge).into_iter();
        let offers = takers.map(|to| (to, gauge.busy_with(&board.nodes[to], piece.load())));
        if let Some((to, _)) = offers.filter(|it| it.1 <= most).min_by(|a, b| a.1.total_cmp(&b.1)) {
            if ration.as_mut().is_some_and(|ration| !ration.take(board.view)) {
                break;
            }
            board.place(&piece, from, to, piece.owned);
        }
    }
    board.nodes[from].load < whole
}
