//! Makes an unknown write final with no clock.
//!
//! A key's slot is first *marked*: it gets a new version, which the watermark does not pass, so every reader
//! comes to the steward. A write is logged only on a frame that its origin sent after it had heard of a later
//! time. So any read that begins after the write has ended meets the mark, and waits for the outcome.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::time::Moment;
use rustc_hash::FxHashMap;

/// How long reads wait for an origin's word. They are then answered, and it must speak again.
const PATIENCE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub enum Stage {
    Marking,
    /// Only a write with a later stamp may be logged.
    Marked(Moment),
    Logged,
}

/// Each with the version of its mark.
#[derive(Default)]
pub struct Intents(FxHashMap<Fingerprint, (u64, Stage)>);

impl Intents {
    pub fn stage(&self, of: Fingerprint) -> Option<Stage> {
        self.0.get(&of).map(|it| it.1)
    }

    pub fn mark(&mut self, of: Fingerprint, version: u64) {
        self.0.insert(of, (version, Stage::Marking));
    }

    pub fn set(&mut self, of: Fingerprint, stage: Stage) {
        self.0.entry(of).and_modify(|it| it.1 = stage);
    }

    pub fn end(&mut self, of: Fingerprint) {
        self.0.remove(&of);
    }

    pub fn published(&mut self, of: Fingerprint, now: Moment) {
        match self.stage(of) {
            Some(Stage::Marking) => self.set(of, Stage::Marked(now)),
            Some(Stage::Logged) => self.end(of),
            _ => {}
        }
    }

    /// Whether a read of the key must wait. If not, it is taken for answered.
    pub fn holds_read(&mut self, of: Fingerprint, now: Moment) -> bool {
        match self.stage(of) {
            Some(Stage::Marked(since)) if since == now || now - since >= PATIENCE => {
                self.set(of, Stage::Marked(now));
                false
            }
            Some(Stage::Marked(_) | Stage::Logged) => true,
            Some(Stage::Marking) | None => false,
        }
    }

    pub fn highest_watermark(&self) -> u64 {
        self.0.values().map(|it| it.0.saturating_sub(1)).min().unwrap_or(u64::MAX)
    }
}
