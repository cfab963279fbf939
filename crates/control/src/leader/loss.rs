//! An operator's acceptance that data is lost. It lasts only as long as the request is repeated.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::time::LEASE;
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
            let lost =
                Cleaner::lost_shards(view).into_iter().map(|(id, all)| (id, ToNode::Forfeit(all)));
            let open = Cleaner::open_and_damaged(view)
                .into_iter()
                .map(|(id, all)| (id, ToNode::Close(all)));
            for (steward, message) in lost.chain(open) {
                out.extend(feed.link_of(steward, view.map).map(|link| Output::Send(link, message)));
            }
        }
    }
}

impl Leader {
    pub(super) fn accept_loss(
        &mut self,
        give_up_servers: bool,
        waited: Duration,
        view: View,
    ) -> Result<Progress, Refusal> {
        let map = view.map;
        if !view.state.formed() {
            return Err(Refusal::Unformed);
        }
        let losses = Cleaner::losses(view);
        let has_last_replica =
            |id: &&ServerId| !map.servers[*id].up && view.state.last_replicas(**id) > 0;
        let away = Vec::from_iter(map.servers.keys().filter(has_last_replica));
        if !away.is_empty() && (view.is_forked || !give_up_servers) {
            let addresses = |ids: Vec<&ServerId>| {
                Vec::from_iter(ids.into_iter().map(|id| map.servers[id].address.clone()))
            };
            if view.is_forked {
                return Err(Refusal::MayBeInUse(addresses(away)));
            }
            // Those that need starting come first, since giving up takes in all of them.
            let (replaced, down): (Vec<_>, Vec<_>) =
                away.into_iter().partition(|id| self.servers.probes.may_be_elsewhere(**id, view));
            return Err(match down.is_empty() {
                true => Refusal::MayBeElsewhere(addresses(replaced)),
                false => Refusal::MayReturn(addresses(down)),
            });
        }
        self.servers.probes.confirm(waited, view)?;
        // Servers are given up first, since a recovery may be waiting for one of them.
        if away.is_empty() {
            // A dead node's shards may yet turn out to be lost.
            let is_recovering = view.state.holdings().any(|(id, _)| !view.state.may_propose(id));
            if losses == 0 && !is_recovering {
                return Ok(Progress::Done);
            }
            if map.servers.values().filter(|row| usable(row)).count() < 2 {
                return Err(Refusal::NoPool);
            }
            let mut stewards = map.members.iter().filter(|(_, row)| row.takes_shards());
            if !stewards.any(|(id, _)| view.leases.renewed_within(*id, LEASE, view.awake)) {
                return Err(Refusal::NoSteward);
            }
            if is_recovering {
                return Err(Refusal::Recovering);
            }
            let holders = view.roll.awaited_holders(map, view.now);
            if !holders.is_empty() && !give_up_servers {
                return Err(Refusal::MayHoldIndexes(holders));
            }
        }
        if view.awake >= self.acceptance.next_turn {
            self.acceptance = Acceptance { next_turn: view.awake + TURN, is_due: true };
            let gone = away.into_iter().map(|id| Step::ServerGone(*id));
            let holders = map.index_holders().into_iter().filter(|_| give_up_servers);
            let gone = gone.chain(holders.map(Step::NodeGone));
            let slots = map.shards_with_lost_slots().next().map(|_| Step::AcceptDamage);
            gone.chain(slots)
                .chain(Cleaner::forfeit(view))
                .for_each(|step| self.batcher.push(step));
        }
        Ok(Progress::Pending(losses))
    }
}
