//! Exhaustive models of the rules that make lookups linearizable with no clock and no proof.
//!
//! Any step may wait for ever, which stands for every crash, freeze, cut and delay. The models
//! share no code with the product, which the simulator tests. The journal has the argument, in
//! `journal/design/lookups/floors-and-watermarks.md`.

pub mod absence;
pub mod expiry;
pub mod shard;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model};

/// The name of each model's one property.
const LINEARIZABLE: &str = "linearizable";

/// Visits every state. Returns how many there are, or else the steps to a wrong answer.
pub fn search<M>(model: M) -> Result<usize, Vec<M::Action>>
where
    M: Model + Send + Sync + 'static,
    M::State: Debug + Hash + Send + Sync + Clone + PartialEq + 'static,
    M::Action: Debug + Clone + PartialEq,
{
    let checker = model.checker().spawn_bfs().join();
    match checker.discovery(LINEARIZABLE) {
        Some(path) => Err(path.into_actions()),
        None => Ok(checker.unique_state_count()),
    }
}
