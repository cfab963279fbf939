//! Relieves a node that stays far busier or slower than the others, whatever the cause and the cost.
//!
//! The balancer cannot. A node at its limit reports only the load that it gets through, its speed is
//! learnt slowly, and CPU time says too little of what its backlog costs the callers.

use std::collections::BTreeMap;

use hotshard_format::ids::Incarnation;
use hotshard_format::time::REQUEST_LIMIT;

use super::TURN;
use super::balance::is_hot;
use super::board::{Board, DWELL, Node, Piece};
use super::pressure::{Gauge, Strain};
use super::ration::Ration;
use crate::clock::Awake;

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
/// leaves time for the rounds within 2 s.
const LASTED: u32 = 8;
/// The same when traffic comes in fits and starts. As it pauses, the nodes that are behind work off
/// their backlog while the rest idle, which ends within the longest deadline.
const OUTLASTS_BACKLOG: u32 = LASTED + (REQUEST_LIMIT.as_millis() / TURN.as_millis()) as u32;
/// A round takes half of the node's load away. Reports show the effect this many turns later.
const ROUND: u32 = 3;
/// A node with up to this many times the mean load has no backlog or hot set to blame for long waits.
const USUAL_LOAD: f64 = 1.5;

pub(super) fn is_swamped(node: &Node, gauge: &Gauge) -> bool {
    let has_time = gauge.is_steady() && gauge.typical.busy <= FULL - 2.0 * CLEARLY;
    keeps_waiting(node, gauge) || node.strain.busy >= FULL && has_time || is_far_busier(node, gauge)
}

fn keeps_waiting(node: &Node, gauge: &Gauge) -> bool {
    let (Strain { busy, wait }, typical) = (node.strain, gauge.typical);
    // A node with little to do sleeps between its laps, which is no wait for anyone.
    wait >= (SLOWER * typical.wait).max(LONG_WAIT) && busy >= typical.busy / 2.0
}

/// Whether the node itself makes auctions late, while the others are well. That needs no steady
/// traffic, since such a node is enough to unsettle it.
fn is_slow(node: &Node, gauge: &Gauge) -> bool {
    let others_are_well = gauge.typical.wait < LONG_WAIT && !gauge.is_saturated();
    let has_usual_load = node.load <= USUAL_LOAD * gauge.node_load;
    gauge.is_live && others_are_well && has_usual_load && keeps_waiting(node, gauge)
}

fn is_far_busier(node: &Node, gauge: &Gauge) -> bool {
    node.strain.busy >= gauge.typical.busy + gauge.typical.busy.max(GAP)
}

/// The nodes that could be given a shard of node `from`. One that has just turned slow still has the
/// pressure of a fast one.
pub(super) fn takers(board: &Board, from: usize, piece: &Piece, gauge: &Gauge) -> Vec<usize> {
    let can_take =
        |node: &Node| node.can_take(piece) && !node.is_suspect && !is_swamped(node, gauge);
    board.open().filter(|to| *to != from && can_take(&board.nodes[*to])).collect()
}

/// A node that has been swamped without a break.
#[derive(Clone, Copy, Debug)]
struct Spell {
    turns_to_round: u32,
    /// It began in steady, live traffic, or the node has been slow.
    is_clear: bool,
    rounds: u32,
}

impl Spell {
    fn new(is_clear: bool) -> Self {
        Self {
            turns_to_round: if is_clear { LASTED } else { OUTLASTS_BACKLOG },
            is_clear,
            rounds: 0,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Rescuer {
    spells: BTreeMap<Incarnation, Spell>,
    /// The nodes that were emptied, each with the last time that it kept requests waiting.
    suspects: BTreeMap<Incarnation, Awake>,
}

impl Rescuer {
    /// An empty node has the least pressure and can seem well for a moment, and shards that it took then
    /// could not leave again within the dwell time. So it must stay well for as long.
    fn mark_suspects(&mut self, board: &mut Board, gauge: &Gauge) {
        let now = board.view.awake;
        self.suspects.retain(|_, seen| now - *seen < DWELL);
        for node in &mut board.nodes {
            let Some(seen) = self.suspects.get_mut(&node.id) else { continue };
            node.is_suspect = true;
            if node.strain.wait >= (SLOWER / 2.0 * gauge.typical.wait).max(LONG_WAIT / 2.0) {
                *seen = now;
            }
        }
    }

    /// Returns the nodes that it has taken shards from, each with whether the traffic may be to blame.
    pub fn plan(
        &mut self,
        board: &mut Board,
        gauge: &Gauge,
        ration: &mut Ration,
    ) -> Vec<(Incarnation, bool)> {
        let (before, mut relieved) = (std::mem::take(&mut self.spells), Vec::new());
        self.mark_suspects(board, gauge);
        for from in 0..board.nodes.len() {
            let (node, id) = (&board.nodes[from], board.nodes[from].id);
            let (is_slow, is_hot) = (is_slow(node, gauge), is_hot(node, gauge));
            // Callers that wait for their answers, as those of a bulk load do, make whichever node is
            // slowest look swamped.
            let begun = before.get(&id).copied().filter(|spell| spell.is_clear || !is_slow);
            let mut spell = begun
                .unwrap_or_else(|| Spell::new(is_slow || gauge.is_live && gauge.has_been_steady()));
            // Long waits are usual in a bulk load, and do harm only if they leave the others idle.
            let counts = spell.is_clear || is_far_busier(node, gauge);
            if !gauge.loaded || !counts || !is_swamped(node, gauge) {
                continue;
            }
            spell.turns_to_round -= 1;
            if spell.turns_to_round == 0 {
                // Nearly every auction needs a node that has a few shards, so a slow one keeps none.
                let empties = is_slow && spell.rounds > 0;
                self.suspects.extend(empties.then_some((id, board.view.awake)));
                let ration = (!spell.is_clear && !is_hot).then_some(&mut *ration);
                if relieve(board, from, gauge, empties, ration) {
                    relieved.push((id, is_hot || !spell.is_clear));
                }
                (spell.turns_to_round, spell.rounds) =
                    (if empties { 1 } else { ROUND }, spell.rounds + 1);
            }
            self.spells.insert(id, spell);
        }
        relieved
    }
}

/// Moves all of a node's shards or up to about half of its load, the hottest first, and says whether
/// any moved.
fn relieve(
    board: &mut Board,
    from: usize,
    gauge: &Gauge,
    all: bool,
    mut ration: Option<&mut Ration>,
) -> bool {
    let (whole, advised) = (board.nodes[from].load, board.advice.len());
    // A taker must end up clearly better off than the giver is, or the trouble only moves.
    let most = board.nodes[from].strain.busy.max(gauge.typical.busy + GAP).min(1.0) - CLEARLY;
    let mut pieces = board.nodes[from].shards.clone();
    pieces.retain(|piece| all || !gauge.is_slight(piece));
    pieces.sort_by(|a, b| b.load().total_cmp(&a.load()));
    for piece in pieces {
        let is_past_half = board.nodes[from].load - piece.load() / 2.0 < whole / 2.0 - 1.0;
        if !board.movable(&piece) || is_past_half && !all {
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
    board.advice.len() > advised
}
