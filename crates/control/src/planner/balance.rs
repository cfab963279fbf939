//! Moves hot shards from pressed nodes to idle ones.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::Incarnation;

use super::TURN;
use super::board::{Board, Node, Piece};
use super::pressure::Gauge;

/// Balancing starts when a node's pressure stays above the mean by a margin, and then goes on down to
/// [`EVEN`]. The gap between the two is what keeps a settled placement still.
const EVEN: f64 = 1.03;
/// The margin is at least this share of the mean, this share of a CPU, and this many times the usual
/// wander of a node's speed.
const LEAST_MARGIN: f64 = 0.12;
const LEAST_CPU: f64 = 0.05;
const WANDERS: f64 = 3.0;
/// A node that is busy for no more than this share of its time is not relieved, however idle the
/// others are. Latency climbs only at over twice that.
const AT_EASE: f64 = 0.25;
/// How much excess over the margin must add up, turn by turn, and the most that one turn adds. A
/// large shift is acted on in two turns, a slight one later, and one odd report never. But an excess
/// as large as the mean pressure cannot wait: such a node's backlog grows with every turn.
const EVIDENCE: f64 = 0.3;
const EVIDENCE_IN_TURN: f64 = 0.2;
const OBVIOUS: f64 = 1.0;
/// How many standard deviations of chance an excess must clear.
const DEVIATIONS: f64 = 3.0;
/// For how many turns balancing goes on once it has started, while reports catch up with the shift.
const EPISODE: u32 = 5;

/// A shard with less than this share of the mean shard's load stays. Such shards are all that can
/// move when no node has room for another table, and dozens of them would relieve nothing.
const SLIGHT: f64 = 0.25;
/// How long a shard is expected to stay as hot as it is: half of a typical spell of heat.
const LIFETIME_SECONDS: f64 = 5.0;
/// The CPU time of a move: a fixed part, and the reading of the table.
const MOVE_SECONDS: f64 = 200e-6;
const CPU_BYTES_PER_SECOND: f64 = 500e6;

#[derive(Debug, Default)]
pub(super) struct Balancer {
    evidence: BTreeMap<Incarnation, f64>,
    turns_left: u32,
    /// As it was when balancing started. A backlog that is being worked off makes every node busy.
    par: f64,
    /// The members that it has taken shards from.
    pub relieved: BTreeSet<Incarnation>,
}

/// The pressure that any node may have.
fn par(gauge: &Gauge) -> f64 {
    (AT_EASE / gauge.busy).max(1.0)
}

fn margin(gauge: &Gauge) -> f64 {
    LEAST_MARGIN.max(LEAST_CPU / gauge.busy).max(WANDERS * gauge.wander)
}

/// A pressure that is well short of starting any balancing.
pub(super) fn tolerated(gauge: &Gauge) -> f64 {
    par(gauge) + margin(gauge) / 2.0
}

/// The pressure that chance alone could add to a node in one turn's reports.
fn chance(node: &Node) -> f64 {
    DEVIATIONS * node.pressure.slope * (node.variance / TURN.as_secs_f64()).sqrt()
}

/// Whether taking `relief` of a CPU off the more pressed of two nodes is worth moving a shard. The
/// relief comes at once, however long the table takes to load.
fn pays(piece: &Piece, relief: f64) -> bool {
    let bytes = if piece.owned { piece.bytes as f64 } else { 0.0 };
    relief * LIFETIME_SECONDS > MOVE_SECONDS + bytes / CPU_BYTES_PER_SECOND
}

impl Balancer {
    pub fn plan(&mut self, board: &mut Board, gauge: &Gauge) {
        if !gauge.loaded {
            (self.evidence, self.turns_left) = Default::default();
            return;
        }
        let weigh = |at: usize| {
            let node = &board.nodes[at];
            let limit = par(gauge) + margin(gauge).max(EVEN - 1.0 + chance(node));
            let excess = node.pressure.at(node.newest_load) - limit;
            let before = self.evidence.get(&node.id).copied().unwrap_or(0.0);
            let added = if excess >= OBVIOUS { EVIDENCE } else { excess.min(EVIDENCE_IN_TURN) };
            let evidence = (before + added).max(0.0);
            // A node that no move can relieve must not keep all the others moving.
            let is_stuck = || node.shards.iter().all(|it| target(board, at, it, gauge).is_none());
            (node.id, if evidence >= EVIDENCE && is_stuck() { EVIDENCE_IN_TURN } else { evidence })
        };
        self.evidence = board.serving().map(weigh).collect();
        if self.evidence.values().any(|evidence| *evidence >= EVIDENCE) {
            self.evidence.clear();
            (self.turns_left, self.par) = (EPISODE, par(gauge));
        }
        if self.turns_left > 0 {
            self.turns_left -= 1;
            self.level(board, gauge);
        }
    }

    /// Always relieves the most pressed node next, so that a turn's allowance goes where it matters.
    fn level(&mut self, board: &mut Board, gauge: &Gauge) {
        self.relieved.retain(|id| board.view.map.members.contains_key(id));
        let pressed =
            |node: &Node| node.pressure_with(0.0) > self.par + (EVEN - 1.0).max(chance(node));
        let mut sources: Vec<(usize, Vec<Piece>)> = (board.serving())
            .filter(|at| pressed(&board.nodes[*at]))
            .map(|at| {
                let mut pieces = board.nodes[at].shards.clone();
                pieces.sort_by(|a, b| a.load().total_cmp(&b.load()));
                (at, pieces)
            })
            .collect();
        while !board.spent() {
            sources.retain(|(at, pieces)| !pieces.is_empty() && pressed(&board.nodes[*at]));
            let pressure = |at: usize| board.nodes[at].pressure_with(0.0);
            let most = sources.iter_mut().max_by(|a, b| pressure(a.0).total_cmp(&pressure(b.0)));
            let Some((from, pieces)) = most else { return };
            let piece = pieces.pop().expect("sources with no shards were dropped");
            if let Some(to) = target(board, *from, &piece, gauge) {
                board.place(&piece, *from, to, piece.owned);
                self.relieved.insert(board.nodes[*from].id);
            }
        }
    }
}

/// Where a shard should go, if anywhere. A move must not just carry the problem to another node.
fn target(board: &Board, from: usize, piece: &Piece, gauge: &Gauge) -> Option<usize> {
    let source = &board.nodes[from];
    let (before, left) = (source.pressure_with(0.0), source.pressure_with(-piece.load()));
    let is_slight = piece.load() < SLIGHT * gauge.shard_load;
    if is_slight || !pays(piece, (before - left) * gauge.busy) || !board.movable(piece) {
        return None;
    }
    let takers = board.open().filter(|to| *to != from && board.nodes[*to].can_take(piece));
    let (to, after) = (takers.map(|to| (to, board.nodes[to].pressure_with(piece.load()))))
        .min_by(|a, b| a.1.total_cmp(&b.1))?;
    // The taker may end up the more pressed if that is a clear gain, since it can shed small shards.
    let most = left.max(EVEN).max(before - margin(gauge));
    (after <= most && pays(piece, (before - left.max(after)) * gauge.busy)).then_some(to)
}
