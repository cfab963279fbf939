//! Lets writes go on when only one rack is usable.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use tracing::warn;

use super::{Leader, View};
use crate::command::Step;
use crate::pool::{has_one_domain, usable_servers};

/// By then the nodes have reported a server that was dead at the start.
const NODES_NOTICE: Duration = Duration::from_millis(500);

impl Leader {
    /// That rack may be the one that has died, while the others are only away. A segment that was opened
    /// there would be lost, so two of its servers must first answer the leader or the nodes.
    pub(super) fn go_on_in_last_rack(&mut self, view: View) -> Option<Step> {
        let since = self.one_rack_since.unwrap_or(view.now);
        self.one_rack_since = has_one_domain(view.map).then_some(since);
        self.muster.call(self.one_rack_since?);
        let span = view.now - since;
        let answers = |id: &ServerId| {
            self.servers.probes.confirms(*id, span, view)
                || span >= NODES_NOTICE && view.group.uses(*id) == Some(true)
        };
        usable_servers(view.map).filter(answers).nth(1)?;
        warn!("only one rack is usable, so both replicas go there");
        Some(Step::WaiveRacks(true))
    }
}
