//! Moves hot shards from pressed nodes to idle ones.
//!
//! An excess that a hot set explains is levelled at once. Any other must last, and its moves are rationed
//! unless the node is short of time that another has. The hottest shards go first, so that few need to.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::Incarnation;

use super::TURN;
use super::board::{Board, DWELL, Node, Piece};
use super::pressure::{FULL, Gauge, SATURATED};
use super::ration::Ration;

/// Balancing starts when a node's pressure stays above the mean by a margin, and then goes on down to
/// [`EVEN`]. The gap between the two is what keeps a settled placement still.
const EVEN: f64 = 1.03;
/// The margin is at least this share of the mean, this share of a CPU, and this many times the usual
/// wander of a node's speed.
const LEAST_MARGIN: f64 = 0.12;
const LEAST_CPU: f64 = 0.05;
const WANDERS: f64 = 3.0;
/// A node whose queue adds less than a round trip to the pool is not relieved, however idle the others are. Work
/// waits this long at one that is half busy. Whatever the network, that begins within these shares of busy time.
const HALF_BUSY_WAIT: f64 = 600e-6;
const AT_EASE: (f64, f64) = (0.25, 0.75);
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

/// The most that one turn adds if no hot set explains the excess, so that it has to last for 2 s.
const EVIDENCE_WITHOUT_HEAT: f64 = 0.015;
/// What a turn adds in which a node needs help, so that it has to for 0.6 s.
const EVIDENCE_OF_NEED: f64 = 0.05;
/// A node has a hot set if its shards' loads differ by this share of their mean, and by this many
/// times the jitter more. Real nodes have 1.1 with a hot set, and mostly under 0.4 in a bulk load.
const SKEW: f64 = 0.2;
const SKEW_JITTERS: f64 = 2.0;
/// Its load must also be this many times the mean.
const MORE: f64 = 2.0 * EVEN - 1.0;
/// With fewer shards than this, each has many of the hot keys, and they differ too little to tell.
const FEW_SHARDS: usize = 16;

/// While all nodes are saturated, only a hot node with this many times the mean load is relieved. It
/// may be the cause, since requests that wait for it keep their origins busy.
const STANDS_OUT: f64 = 2.0;
/// A steward that cannot keep up reports only what it gets through, and a shard that it gives away
/// cannot move again. So in choosing among takers, their new shards count this many times more.
const DOUBT: f64 = 2.0;

/// The CPU time of a move: a fixed part, each member's following of the map, and the reading of the table.
const MOVE_SECONDS: f64 = 200e-6;
const MEMBER_SECONDS: f64 = 10e-6;
const CPU_BYTES_PER_SECOND: f64 = 500e6;
/// A node is cramped if its program leaves it under this share of a core.
const CRAMPED: f64 = 0.8;
/// A node is of help to one that is short of time if it has under this share of that one's pressure.
const SLACK: f64 = 0.7;
/// Under load, following the moves may take this share of each member's time, so that they add nothing to an overload.
const FOLLOWING: f64 = 0.0128;
pub(super) const PACE: usize = (FOLLOWING * TURN.as_secs_f64() / MEMBER_SECONDS) as usize;

#[derive(Debug, Default)]
pub(super) struct Balancer {
    evidence: BTreeMap<Incarnation, f64>,
    turns_left: u32,
    /// As they were when balancing started. A backlog that is being worked off makes every node
    /// busy, and the moves themselves change every node's load.
    par: f64,
    jitter: f64,
    /// Whether a hot set started it, or a node that is swamped or needs help.
    is_urgent: bool,
    /// The members that it has taken shards from.
    pub relieved: BTreeSet<Incarnation>,
}

/// The pressure that any node may have.
fn par(gauge: &Gauge) -> f64 {
    let at_ease = gauge.round_trip / (gauge.round_trip + HALF_BUSY_WAIT);
    (at_ease.clamp(AT_EASE.0, AT_EASE.1) / gauge.busy).max(1.0)
}

fn margin(gauge: &Gauge) -> f64 {
    LEAST_MARGIN.max(LEAST_CPU / gauge.busy).max(WANDERS * gauge.wander)
}

/// A pressure that is well short of starting any balancing.
pub(super) fn tolerated(gauge: &Gauge) -> f64 {
    par(gauge) + margin(gauge) / 2.0
}

/// The pressure that chance alone could add to a node in one turn's reports, with that `jitter`.
fn chance(node: &Node, gauge: &Gauge, jitter: f64) -> f64 {
    let random = (node.variance / TURN.as_secs_f64()).sqrt();
    DEVIATIONS * node.pressure.slope * random.max(jitter * gauge.node_load)
}

/// Whether a hot set explains a node's pressure.
fn is_hot(node: &Node, gauge: &Gauge) -> bool {
    let has_heat = || match node.shards.len() {
        ..FEW_SHARDS => gauge.is_steady(),
        _ => node.skew() > SKEW + SKEW_JITTERS * gauge.jitter,
    };
    node.newest_load > MORE * gauge.node_load && has_heat()
}

/// Whether a node has no time left for live traffic that the others carry with ease. Callers that wait for their
/// answers, as those of a bulk load do, make whichever node is slowest look so.
fn is_swamped(node: &Node, gauge: &Gauge) -> bool {
    node.busy >= FULL && gauge.is_live && gauge.has_been_steady() && !gauge.is_saturated()
}

/// What a turn adds to the evidence against a node that is short of time which another has. Its speed is only a guess, so
/// that takes a reason: its program takes its core, its writes are refused, or most are short and the other stands by.
fn need(node: &Node, board: &Board, gauge: &Gauge) -> f64 {
    let pressure = node.pressure_with(0.0);
    if node.busy.min(pressure * gauge.busy) < SATURATED {
        return 0.0;
    }
    let is_held_back = node.capacity < CRAMPED && gauge.is_live
        || node.is_refusing && gauge.ceilings.of(node.id).is_some();
    let has_time =
        |it: &&Node| it.open && it.busy < SATURATED && it.pressure_with(0.0) < SLACK * pressure;
    let evidence = |it: &Node| match is_held_back || gauge.is_saturated() && gauge.stands_by(it) {
        true if !node.is_suspect => EVIDENCE_OF_NEED,
        _ => EVIDENCE_WITHOUT_HEAT * f64::from(node.is_refusing),
    };
    board.nodes.iter().filter(has_time).map(evidence).fold(0.0, f64::max)
}

/// The mean length of the queue at a node that is this busy, as in M/M/1, and its slope. Beyond [`FULL`] it goes on
/// in a straight line, since a real node refuses what it cannot carry.
fn queue(busy: f64) -> (f64, f64) {
    let idle = 1.0 - busy.min(FULL);
    let slope = idle.powi(-2);
    ((1.0 - idle) / idle + slope * (busy - FULL).max(0.0), slope)
}

/// Whether a move saves requests more waiting than it causes them, before the shard may move again. Each node is
/// given by its share of busy time before the move and after it.
///
/// Moved work is no less work, so all the gain is that it waits in a shorter queue. That comes at once, however long the
/// table takes to load. The move's own work joins the taker's queue.
fn pays(pieces: [Option<&Piece>; 2], giver: [f64; 2], taker: [f64; 2], members: usize) -> bool {
    let growth = |[before, after]: [f64; 2]| queue(after).0 - queue(before).0;
    let work = |piece: &Piece| {
        let bytes = if piece.owned { piece.table_bytes as f64 } else { 0.0 };
        MOVE_SECONDS + MEMBER_SECONDS * members as f64 + bytes / CPU_BYTES_PER_SECOND
    };
    let work: f64 = pieces.into_iter().flatten().map(work).sum();
    -(growth(giver) + growth(taker)) * DWELL.as_secs_f64() > work * queue(taker[1]).1
}

impl Balancer {
    /// Drops the evidence, and ends any balancing that is under way.
    pub fn forget(&mut self) {
        (self.evidence, self.turns_left) = Default::default();
    }

    pub fn plan(&mut self, board: &mut Board, gauge: &Gauge, ration: &mut Ration) {
        if !gauge.loaded {
            return self.forget();
        }
        let weigh = |at: usize| {
            let node = &board.nodes[at];
            let limit =
                par(gauge) + margin(gauge).max(EVEN - 1.0 + chance(node, gauge, gauge.jitter));
            let excess = node.pressure.at(node.newest_load) - limit;
            let before = self.evidence.get(&node.id).copied().unwrap_or(0.0);
            let stands_out = node.newest_load
                >= STANDS_OUT * (1.0 + DEVIATIONS * gauge.jitter) * gauge.node_load;
            let need = need(node, board, gauge);
            let is_hot = excess > 0.0 && is_hot(node, gauge);
            let added = match is_hot && (stands_out || !gauge.is_saturated()) {
                true if excess >= OBVIOUS && gauge.is_steady() => EVIDENCE,
                true => excess.clamp(need, EVIDENCE_IN_TURN),
                false if need > 0.0 => need,
                // Whether a node that is only late is worth any moves is for the judge to say.
                false if gauge.is_saturated() || node.is_suspect => -EVIDENCE,
                false => excess.min(EVIDENCE_WITHOUT_HEAT),
            };
            let evidence = (before + added).max(0.0);
            // A node that no move can relieve must not keep all the others moving.
            let is_stuck = || node.shards.iter().all(|it| target(board, at, it, gauge).is_none());
            (node.id, if evidence >= EVIDENCE && is_stuck() { EVIDENCE_IN_TURN } else { evidence })
        };
        self.evidence = board.serving().map(weigh).collect();
        let is_proven =
            |node: &&Node| self.evidence.get(&node.id).is_some_and(|it| *it >= EVIDENCE);
        let proven = board.nodes.iter().filter(is_proven);
        let is_urgent =
            |node| is_hot(node, gauge) || is_swamped(node, gauge) || need(node, board, gauge) > 0.0;
        if let Some(is_urgent) = proven.map(is_urgent).max() {
            self.is_urgent = is_urgent;
            self.evidence.clear();
            if self.turns_left == 0 {
                self.jitter = gauge.jitter;
            }
            (self.turns_left, self.par) = (EPISODE, par(gauge));
        }
        if self.turns_left > 0 {
            self.level(board, gauge, ration);
            self.turns_left -= u32::from(board.pace > 0);
        }
    }

    /// Always relieves the most pressed node next, so that a turn's allowance goes where it matters.
    fn level(&mut self, board: &mut Board, gauge: &Gauge, ration: &mut Ration) {
        self.relieved.retain(|id| board.view.map.members.contains_key(id));
        let pressed = |node: &Node| {
            let chance = if node.is_refusing { 0.0 } else { chance(node, gauge, self.jitter) };
            node.pressure_with(0.0) > self.par + (EVEN - 1.0).max(chance)
        };
        let mut sources: Vec<(usize, Vec<Piece>)> = (board.serving())
            .filter(|at| pressed(&board.nodes[*at]))
            .map(|at| {
                let mut pieces = board.nodes[at].shards.clone();
                pieces.sort_by(|a, b| a.load().total_cmp(&b.load()));
                (at, pieces)
            })
            .collect();
        while !board.spent() && board.pace > 0 {
            sources.retain(|(at, pieces)| !pieces.is_empty() && pressed(&board.nodes[*at]));
            let pressure = |at: usize| board.nodes[at].pressure_with(0.0);
            let most = sources.iter_mut().max_by(|a, b| pressure(a.0).total_cmp(&pressure(b.0)));
            let Some((from, pieces)) = most else { return };
            let piece = pieces.pop().expect("sources with no shards were dropped");
            // Cold shards take many moves to gain little, so they stop short.
            let is_enough = board.nodes[*from].pressure_with(0.0) < self.par + LEAST_MARGIN / 2.0;
            if is_enough && !gauge.is_weighty(&piece) && board.nodes.iter().any(|it| it.is_extra) {
                pieces.clear();
            } else if let Some((to, change)) = target(board, *from, &piece, gauge) {
                if !self.is_urgent
                    && !change.iter().chain([&piece]).all(|_| ration.take(board.view))
                {
                    return;
                }
                board.place(&piece, *from, to, piece.owned);
                change.iter().for_each(|cold| board.place(cold, to, *from, true));
                self.relieved.insert(board.nodes[*from].id);
            }
        }
    }
}

/// Where a shard should go, if anywhere, and which comes back if that node has no room. A move must not just carry the
/// problem to another node, even for the time that its table takes to load.
fn target(
    board: &Board,
    from: usize,
    piece: &Piece,
    gauge: &Gauge,
) -> Option<(usize, Option<Piece>)> {
    if gauge.is_slight(piece) || !board.movable(piece) {
        return None;
    }
    let source = &board.nodes[from];
    let before = source.pressure_with(0.0);
    // One that has just turned slow still has the pressure of a fast one.
    let is_well = |node: &Node| {
        !node.is_suspect && !node.is_refusing && (node.busy < FULL || gauge.is_saturated())
    };
    let busy = |pressures: [f64; 2]| pressures.map(|it| it * gauge.busy);
    let offer = |to: usize| {
        let taker = Some(&board.nodes[to]).filter(|it| is_well(it))?;
        let change = match taker.can_take(piece) {
            true => None,
            false if gauge.is_weighty(piece) => Some(board.change_for(piece, from, to)?),
            false => return None,
        };
        let added = piece.load() - change.map_or(0.0, |it| it.load());
        let (left, after) = (source.pressure_with(-added), taker.pressure_with(added));
        let (giver, taking) = (busy([before, left]), busy([taker.pressure_with(0.0), after]));
        let loading = taker.pressure_with(added + taker.loading_load + piece.loading_load());
        // The taker may end up the more pressed if that is a clear gain, since it can shed small shards. Two that are
        // about as pressed gain too little by cold ones.
        let level = if gauge.is_weighty(piece) { left.max(EVEN) } else { EVEN };
        let gains = after <= level.max(before - margin(gauge))
            && (loading <= after || loading * gauge.busy < FULL.max(giver[0]))
            && pays([Some(piece), change.as_ref()], giver, taking, board.nodes.len());
        gains.then(|| ((to, change), taker.pressure_with(added + DOUBT * taker.hearsay)))
    };
    let offers = board.open().filter(|to| *to != from).filter_map(offer);
    offers.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(target, _)| target)
}
