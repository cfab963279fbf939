//! What stewards can carry, as far as their origins' refusals show it.
//!
//! A steward may be held back by its link or its host while its thread has time to spare. Whatever the cause, one whose
//! writes keep being refused has shown its *ceiling*, which is the load that it got through meanwhile.

use std::collections::BTreeMap;

use hotshard_format::ids::Incarnation;

use super::board::Board;
use super::heat::WRITE_COST;
use super::pressure::{FULL, median};
use crate::reports::Reports;

/// The weight of a turn in the share of turns with refusals, and the share from which they last. That takes 1.4 s
/// without a break, which outlasts a stall and its backlog.
const LASTING: (f64, f64) = (0.03, 0.35);
/// The weight of a turn in a ceiling.
const WEIGHT: f64 = 0.2;
/// In a turn without refusals a ceiling rises by this factor, which doubles it in a minute. It is forgotten at this many
/// times the mean load.
const RISE: f64 = 1.0012;
const FORGOTTEN: f64 = 8.0;

#[derive(Debug, Default)]
struct Record {
    /// The share of recent turns with refusals, and with refusals that a full thread does not explain.
    refusing: f64,
    held_back: f64,
    /// The load that it has lately got through while refusing, less the share that was refused.
    carried: f64,
    is_ceiling: bool,
}

#[derive(Debug, Default)]
pub(super) struct Ceilings {
    records: BTreeMap<Incarnation, Record>,
    /// If most stewards have one, it is no fault of theirs, and the others will meet it too.
    usual: Option<f64>,
    /// Some steward's refusals have lasted, and go on in this turn.
    pub are_met: bool,
}

impl Ceilings {
    /// Learns from the newest reports, and marks the nodes that are refusing.
    pub fn learn(&mut self, board: &mut Board, reports: &Reports, mean_load: f64) {
        let (mut origins, mut refused) = (0, BTreeMap::<_, (u32, f64)>::new());
        for (_, heard) in reports.fresh(board.view.awake) {
            origins += 1;
            for (steward, writes) in &heard.report.refused {
                let (witnesses, load) = refused.entry(*steward).or_default();
                *witnesses += 1;
                *load += f64::from(*writes as f32 * WRITE_COST * heard.per_second());
            }
        }
        // The few worst origins have no say, since they may be the ones at fault.
        refused.retain(|_, (witnesses, _)| witnesses.pow(2) > origins);
        self.records.retain(|id, _| board.view.map.members.contains_key(id));
        self.are_met = false;
        for node in board.nodes.iter_mut().filter(|it| it.serving) {
            let (record, refused) =
                (self.records.entry(node.id).or_default(), refused.get(&node.id));
            let lasts = |share: &mut f64, is_so: bool| {
                *share += (f64::from(is_so) - *share) * LASTING.0;
                *share >= LASTING.1
            };
            node.is_refusing = lasts(&mut record.refusing, refused.is_some());
            self.are_met |= node.is_refusing && refused.is_some();
            let is_held_back = lasts(&mut record.held_back, refused.is_some() && node.busy < FULL);
            match refused {
                // A stall must not lower a ceiling that is known.
                Some(_) if record.is_ceiling && !is_held_back => {}
                Some((_, refused)) => {
                    let carried = node.load * node.load / (node.load + refused).max(1.0);
                    let weight = if record.carried == 0.0 { 1.0 } else { WEIGHT };
                    record.carried += (carried.max(1.0) - record.carried) * weight;
                    record.is_ceiling = is_held_back;
                }
                None => {
                    record.carried = (record.carried * RISE).max(node.load);
                    record.is_ceiling &= record.carried < FORGOTTEN * mean_load;
                }
            }
        }
        let stewards = board.nodes.iter().filter(|it| it.serving && it.holding.shards() > 0);
        let known = Vec::from_iter(stewards.clone().filter_map(|it| self.own(it.id)));
        self.usual = (known.len() * 2 > stewards.count()).then(|| median(known.into_iter()));
    }

    fn own(&self, id: Incarnation) -> Option<f64> {
        self.records.get(&id).filter(|it| it.is_ceiling).map(|it| it.carried)
    }

    pub fn of(&self, id: Incarnation) -> Option<f64> {
        self.own(id).or(self.usual)
    }

    /// Whether a node has shown a ceiling that most have not.
    pub fn is_held_back(&self, id: Incarnation) -> bool {
        self.usual.is_none() && self.own(id).is_some()
    }
}
