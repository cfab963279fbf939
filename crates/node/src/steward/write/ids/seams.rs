//! What a key held after the last id of each chunk of 0.2.0 or 0.3.0, which is the [clue](Found) to the next id.

use hotshard_format::seen::{Found, Seen};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Seams(FxHashMap<u64, i64>);

impl Seams {
    pub fn read(&mut self, number: u64, ids: &[Seen]) {
        self.0.extend(ids.last().and_then(Seen::left).map(|left| (number, left)));
    }

    /// Completes the first id of this chunk, or that of the record if the chunk is still to come.
    pub fn join(&self, first: Found, number: u64) -> Found {
        Found { before: self.0.get(&number.wrapping_sub(1)).copied(), ..first }
    }
}
