//! What a node has gathered for its next report to the coordinators.

use hotshard_format::ids::Incarnation;
use hotshard_map::Survey;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Unreported {
    pub surveys: Vec<Survey>,
    /// See [`hotshard_map::Report::refused`].
    pub refused: FxHashMap<Incarnation, u32>,
}
