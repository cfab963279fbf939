//! Recovery of an evicted node: fence it, read the tail of its log, have that decided, and replay it
//! into the tables. The tail is copied if the pool can spare the room, and else stays in place. Every
//! step may be repeated, by this node or the next.
//!
//! Nodes also do [fencing] and [repair](copier) for the cluster.

pub mod advance;
mod changes;
pub mod copier;
mod copy;
pub mod fencing;
mod in_place;
mod owed;
mod read;
mod replay;
mod survivors;

use std::collections::BTreeMap;

use hotshard_channel::pace::Every;
use hotshard_channel::peers::FOREBODING;
use hotshard_context::Context;
use hotshard_context::purpose::Step;
use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_map::{Proposal, Recovery};

pub use self::changes::Changes;
use self::copy::Copying;
use self::in_place::Placing;
use self::owed::Payer;
use self::read::Reading;
use self::replay::Replaying;
use self::survivors::Survivors;

/// The most logs that are read while their writers' leases run out. A node to which more stewards are silent is
/// likely to be cut off itself.
const MOST_FORESEEN: usize = 2;

enum Stage {
    Reading(Reading),
    Copying(Copying, Survivors),
    Placing(Placing),
    Replaying(Replaying),
}

struct Task {
    stage: Stage,
    repeat: Every,
}

/// The recoveries that the map gives to this node.
#[derive(Default)]
pub struct Recoverer {
    tasks: BTreeMap<Incarnation, Task>,
    /// For silent stewards that this node would probably be given.
    foreseen: BTreeMap<Incarnation, Reading>,
    payer: Payer,
}

impl Recoverer {
    pub fn is_busy(&self) -> bool {
        !self.tasks.is_empty()
    }

    /// Looks for silent stewards. The map gives a recovery to the oldest of the others, as a rule.
    pub fn foresee(&mut self, ctx: &Context) {
        let is_silent = |id: &Incarnation| ctx.peers.is_silent(*id, ctx.now, FOREBODING);
        self.foreseen.retain(|id, _| {
            is_silent(id) || ctx.map.recoveries.get(id).is_some_and(|row| row.tail.is_none())
        });
        for silent in ctx.peers.stewards().filter(is_silent) {
            if ctx.peers.stewards().filter(|id| !is_silent(id)).min() == Some(ctx.me)
                && self.foreseen.len() < MOST_FORESEEN
            {
                self.foreseen.entry(silent).or_default();
            }
        }
    }

    pub fn poll(&mut self, ctx: &mut Context) {
        self.payer.poll(ctx);
        self.foreseen.iter_mut().for_each(|(&silent, reading)| reading.read_ahead(ctx, silent));
        let is_own = |row: &Recovery| !row.done && row.recoverer == Some(ctx.me);
        let own: Vec<_> = ctx
            .map
            .recoveries
            .iter()
            .filter(|(_, row)| is_own(row))
            .map(|(&id, row)| (id, row.clone()))
            .collect();
        self.tasks.retain(|evicted, _| own.iter().any(|(id, _)| id == evicted));
        for (evicted, row) in own {
            let begin = || Task {
                stage: Stage::Reading(self.foreseen.remove(&evicted).unwrap_or_default()),
                repeat: Every::default(),
            };
            self.tasks.entry(evicted).or_insert_with(begin).poll(ctx, evicted, &row);
        }
    }

    /// Takes in the result of a recovery's verb, or none if its link broke.
    pub fn answered(
        &mut self,
        evicted: Incarnation,
        server: ServerId,
        step: Step,
        result: Option<&[u8]>,
    ) {
        match (self.tasks.get_mut(&evicted).map(|task| &mut task.stage), step) {
            (Some(Stage::Reading(reading)), Step::Fence { expected }) => {
                reading.fence_swapped(evicted, server, expected, result)
            }
            (Some(Stage::Copying(copying, _)), Step::Write { attempt }) => {
                copying.written(attempt, result.is_some())
            }
            (Some(Stage::Replaying(replaying)), Step::Replay { attempt, slot }) => {
                replaying.swapped(attempt, slot, result)
            }
            _ => {}
        }
    }
}

impl Task {
    fn poll(&mut self, ctx: &mut Context, evicted: Incarnation, row: &Recovery) {
        if let Some(tail) = row.tail.as_ref().filter(|_| !matches!(self.stage, Stage::Replaying(_)))
        {
            let own = match &mut self.stage {
                Stage::Copying(copying, _) => copying.changes(ctx, row, tail),
                _ => None,
            };
            let changes = own.unwrap_or_else(|| Changes::new(&ctx.map, evicted, &tail.records));
            (self.stage, self.repeat) =
                (Stage::Replaying(Replaying::new(changes, row.attempt)), Every::default());
        }
        if let Stage::Reading(reading) = &mut self.stage
            && let Some(log) = reading.poll(ctx, evicted, row)
        {
            self.stage = Stage::Copying(Copying::new(ctx, evicted, &log), log);
        }
        if let Stage::Copying(copying, log) = &self.stage
            && copying.is_refused(row)
        {
            (self.stage, self.repeat) = (Stage::Placing(Placing::new(ctx, log)), Every::default());
        }
        if matches!(&self.stage, Stage::Placing(placing) if placing.is_outdated(ctx, evicted)) {
            self.stage = Stage::Reading(Reading::default());
        }
        let proposal = match &mut self.stage {
            Stage::Reading(_) => None,
            Stage::Copying(copying, log) => copying.poll(ctx, evicted, row, log),
            Stage::Placing(placing) => placing.poll(ctx, evicted, row.attempt),
            Stage::Replaying(replaying) => replaying.poll(ctx, evicted, row).filter(|proposal| {
                !matches!(proposal, Proposal::Recovered { .. })
                    || ctx.map.is_out_of_sight(evicted, ctx.floor())
            }),
        };
        match proposal {
            Some(proposal) if self.repeat.proposal_due(ctx.now) => {
                if let Stage::Copying(copying, _) = &self.stage {
                    let segments = copying.unused.clone();
                    ctx.proposals.push(Proposal::Unused {
                        evicted,
                        attempt: row.attempt,
                        segments,
                    });
                }
                ctx.proposals.push(proposal);
            }
            Some(_) => {}
            None => self.repeat.reset(),
        }
    }
}
