//! An operator's acceptance that data is lost. It lasts only as long as the request is repeated.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_map::ToNode;

use super::{Leader, View};
use crate::cleaner::Cleaner;
use crate::clock::Awake;
use crate::command::Step;
use crate::feed::Feed;
use crate::pool::usable;
use crate::{Output, Progress, Refusal};

/// The whole map is searched for losses no more often than this.
const TURN: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Acceptance {
    next_turn: Awake,
    /// The stewards of lost shards are to be told.
    is_due: bool,
}

impl Acceptance {
    pub fn poll(&mut self, view: View, feed: &Feed, out: &mut Vec<Output>) {
        if std::mem::take(&mut self.is_due) {
            for (steward, shards) in Cleaner::lost_shards(view) {
                let link = feed.link_of(steward, view.map);
                out.extend(link.map(|link| Output::Send(link, ToNode::Forfeit(shards))));
            }
        }
    }
}

impl Leader {
    pub(super) fn accept_loss(
        &mut self,
        give_up_servers: bool,
        view: View,
    ) -> Result<Progress, Refusal> {
        let map = view.map;
        let losses = self.cleaner.losses(view);
        if !view.state.formed() || self.may_lose_more(view) {
            return Ok(Progress::Pending(losses));
        }
        let has_last_replica =
            |id: &&ServerId| !map.servers[*id].up && view.state.last_replicas(**id) > 0;
        let away = Vec::from_iter(map.servers.keys().filter(has_last_replica));
        if !away.is_empty() && !give_up_servers {
            let addresses = away.iter().map(|id| map.servers[id].address.clone());
            return Err(Refusal::MayReturn(addresses.collect()));
        }
        if away.is_empty() && losses == 0 {
            return Ok(Progress::Done);
        }
        if away.is_empty() && map.servers.values().filter(|row| usable(row)).count() < 2 {
            return Err(Refusal::NoPool);
        }
        if view.awake >= self.acceptance.next_turn {
            self.acceptance = Acceptance { next_turn: view.awake + TURN, is_due: true };
            let gone = away.into_iter().map(|id| Step::ServerGone(*id));
            gone.chain(self.cleaner.forfeit(view)).for_each(|step| self.batcher.push(step));
        }
        Ok(Progress::Pending(losses))
    }

    /// Whether a server seems about to go down, or a dead node's shards may yet turn out to be lost.
    fn may_lose_more(&self, view: View) -> bool {
        let is_missed = |id| self.servers.probes.failing(id, view) && view.group.missing(id) > 0;
        view.map.servers.iter().any(|(id, row)| row.up && is_missed(*id))
            || view.state.holdings().any(|(steward, _)| !view.state.may_propose(steward))
    }
}
