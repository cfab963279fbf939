//! What `hotshard upgrade` waits for.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_map::{Server, Space};

use super::{Leader, View};
use crate::Progress;
use crate::command::Step;

pub(crate) const FROZEN: &str = "the map is frozen for the next release; stop all nodes, ledgers and \
    coordinators and start that, or run `hotshard upgrade --undo`";
const DUMP_AND_LOAD: &str =
    "stop all writers, run `hotshard dump`, and `hotshard load` the file into a new cluster";
/// Stewards repeat every second that a shard cannot be converted.
const COMPLAINT_LASTS: Duration = Duration::from_secs(5);

/// How far the leader is from freezing the state.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// What only the operator can change, in sentences.
    pub refusals: Vec<String>,
    pub leftovers: Vec<String>,
    /// Each must show a clock.
    pub servers: Vec<Server>,
    pub last_server: ServerId,
}

impl Leader {
    pub(super) fn freeze(&mut self, wanted: bool, step: Step, view: View) -> Progress {
        if view.state.is_bridged() == wanted {
            return Progress::Done;
        }
        self.batcher.push(step);
        Progress::Pending(0)
    }

    pub fn outlook(&self, view: View) -> Outlook {
        let mut refusals = Vec::new();
        let former = view.map.shards.iter().filter(|row| row.tables.is_former()).count();
        let is_crowded = matches!(view.map.globals.space, Space::Crowded | Space::Full);
        if former > 0 && (is_crowded || self.cleaner.conversions_lack_room(view)) {
            refusals.push(format!(
                "the pool has no room for the new tables of {former} shards; add a memory server or \
                 delete keys, or else {DUMP_AND_LOAD}"
            ));
        }
        if let Some((shard, _)) =
            self.unconvertible.filter(|it| view.awake - it.1 < COMPLAINT_LASTS)
        {
            refusals.push(format!(
                "shard {shard} has more keys than a table can be converted with, which is about 20 \
                 million; {DUMP_AND_LOAD} that has more --shards"
            ));
        }
        Outlook {
            refusals,
            leftovers: view.state.leftovers().into_iter().map(Into::into).collect(),
            servers: view.map.servers.values().cloned().collect(),
            last_server: view.state.roster.last_server,
        }
    }
}
