//! Bounds the moves that nothing urgent explains, so that no noise in the reports can cause thrash.

use std::collections::VecDeque;
use std::time::Duration;

use crate::clock::Awake;
use crate::view::View;

/// One shard in so many may be moved in any such span. It leaves a little of 5% for urgent moves.
const ONE_IN: usize = 30;
const SPAN: Duration = Duration::from_secs(60);

/// When each recent move of that kind was advised.
#[derive(Debug, Default)]
pub(super) struct Ration(VecDeque<Awake>);

impl Ration {
    /// Takes one move, and says whether there was one left.
    pub fn take(&mut self, view: View) -> bool {
        let (shards, now) = (view.map.shards.len(), view.awake);
        while self.0.pop_front_if(|at| now - *at >= SPAN).is_some() {}
        let is_left = self.0.len() < shards.div_ceil(ONE_IN);
        self.0.extend(is_left.then_some(now));
        is_left
    }
}
