//! Taking over the state of an older release.
//!
//! A coordinator replays the older release's log, and must reach the very map by which the running
//! pool is laid out. So a stored type only ever gains variants at its end, and a change to what an
//! existing step does keeps the old way for as long as [`State::is_of_older_release`] holds.

use hotshard_format::POOL_FORMAT;
use hotshard_map::{Change, Settings};

use super::State;

impl State {
    /// Whether all commands so far came from an older release.
    pub(crate) fn is_of_older_release(&self) -> bool {
        self.created() && self.map.settings.pool_format < POOL_FORMAT
    }

    pub(super) fn upgrade(&mut self, pool_format: u16) {
        if self.map.settings.pool_format < pool_format {
            self.change(Change::Settings(Settings { pool_format, ..self.map.settings }));
        }
    }
}
