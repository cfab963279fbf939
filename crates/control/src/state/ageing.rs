//! The map's side of how ids age.

use hotshard_format::time::Uptime;
use hotshard_map::{Ageing, Change};

use super::State;

impl State {
    pub(super) fn count(&mut self, ended: Uptime) {
        let ageing = self.map.additions.ageing;
        if ageing.uptime == ended {
            self.change(Change::Ageing(Ageing { uptime: Uptime(ended.0 + 1), ..ageing }));
        }
    }
}
