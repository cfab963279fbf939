//! Begins and ends an [`Import`].

use hotshard_format::ids::MapVersion;
use hotshard_map::Import;

use super::State;

impl State {
    /// Lets this run write, or none, unless the import has changed `after` that version.
    pub(super) fn change_import(&mut self, run: Option<u64>, after: MapVersion) {
        if self.map.globals.import.changed == after {
            self.map.globals.import = Import { run, changed: self.barrier() };
        }
    }
}
