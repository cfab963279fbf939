//! The replicated state, and how a command changes it. Only the leader carries out commands, and the
//! others follow its [decisions](Decision).

mod ageing;
mod bequests;
mod berths;
mod bridged;
mod census;
mod crowd;
mod deal;
mod decision;
mod drained;
mod feed;
mod floor;
mod hand_over;
mod import;
mod in_place;
mod marks;
mod members;
mod recovery;
mod segments;
mod servers;
mod shards;
mod snapshot;
mod stale;
mod starts;
#[cfg(test)]
mod tests;
mod twins;
mod version;
mod victims;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use hotshard_format::edits::{Tracked, Watched};
use hotshard_format::ids::{Epoch, Incarnation, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_format::table::Geometry;
use hotshard_map::{Change, Delta, Map, Mark, MemberState, Proposal, Segment, Server, Shard};
use serde::{Deserialize, Serialize};

use crate::Policy;
use crate::command::{Command, Hints, Step};
use crate::pool::{Crew, Pool, Supply};
pub(crate) use berths::rack_domain;
pub(crate) use census::{Census, Homes, Kind, retained};
pub use decision::Decision;
pub(crate) use decision::Draft;
use drained::Drained;
pub(crate) use servers::Roster;
pub(crate) use shards::{poolable, survivor};
pub use snapshot::Unreadable;
use stale::Keeping;
pub(crate) use victims::Victim;

/// What the log's entries add up to. A snapshot is [`State::encode`] of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub(crate) map: Map,
    pub(crate) policy: Policy,
    /// How many members the cluster needs to form.
    pub(crate) first_nodes: u32,
    pub(crate) last_incarnation: Incarnation,
    pub(crate) roster: Roster,
    pub(crate) pool: Pool,
    pub(crate) census: Census,
    /// For each steward that has a shard.
    holdings: BTreeMap<Incarnation, Holding>,
    /// By segment id: the version that last sealed it.
    pub(crate) sealed_at: Tracked<Vec<MapVersion>>,
    keeping: Keeping,
    pub(crate) victims: Watched<SegmentId, Victim>,
    pub(crate) tally: Tally,
    pub(crate) drained: Drained,
    pub(crate) crew: Crew,
    /// Where the name of each server that has one last led to it.
    pub(crate) sockets: BTreeMap<ServerId, SocketAddr>,
    /// The incarnations that answer at addresses which are not theirs in the map.
    pub(crate) sightings: BTreeMap<String, u64>,
    /// The steward that last handed each shard over.
    givers: Watched<ShardId, Incarnation>,
    /// Both replicas may lie in one rack, since there is no second one or it has too little room.
    pub(crate) racks_are_waived: bool,
    /// The most that each member adds to its batches' numbers.
    leads: BTreeMap<Incarnation, u64>,
    /// For each evicted node that still has shards, the start that they will get.
    next_starts: BTreeMap<Incarnation, u64>,
    /// The holders of stranded indexes that a leader has heard, and so waits for. Its successors may never have.
    pub(crate) awaited: BTreeMap<Incarnation, hotshard_map::Applicant>,
    /// Who had each index when it was evicted with a table in reach, and the epoch in which that could be offered.
    former_holders: BTreeMap<ShardId, (Incarnation, Epoch)>,
    /// The stewards that may yet publish a change which they judged before the time that has passed.
    judging: BTreeSet<Incarnation>,
    /// See [`Self::checksum`].
    checksum: u64,
    /// Empty between commands.
    #[serde(skip)]
    effects: Effects,
}

/// The shards of one steward.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub owned: u32,
    pub pooled: u32,
    /// The tables of the owned ones.
    pub index_bytes: u64,
}

impl Holding {
    pub fn shards(&self) -> u32 {
        self.owned + self.pooled
    }

    pub fn add(&mut self, owned: bool, bytes: u64) {
        self.owned += u32::from(owned);
        self.pooled += u32::from(!owned);
        self.index_bytes += if owned { bytes } else { 0 };
    }

    pub fn remove(&mut self, owned: bool, bytes: u64) {
        self.owned -= u32::from(owned);
        self.pooled -= u32::from(!owned);
        self.index_bytes -= if owned { bytes } else { 0 };
    }
}

/// Totals since the cluster was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub moves: u64,
    pub evictions: u64,
    /// Batches of victims that were queued, and surveys that were finished.
    pub batches: u64,
    pub surveys: u64,
    pub segments_opened: u64,
    pub segments_sealed: u64,
    pub segments_cleaned: u64,
    pub segments_repaired: u64,
}

/// What the command in hand has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Effects {
    changes: Vec<Change>,
    moved: Vec<ShardId>,
    /// A server has changed since the domains were settled.
    regroups: bool,
    /// The same, since the circles were drawn.
    redraws: bool,
    /// A server has come, gone or been labelled.
    redeals: bool,
    dealings: victims::Dealings,
}

impl State {
    pub fn map(&self) -> &Map {
        &self.map
    }

    #[cfg(test)]
    fn apply(&mut self, command: Command) -> Option<Delta> {
        self.apply_and_list_moves(command).0
    }

    /// Carries out a command, and returns what it changed in the map.
    fn apply_and_list_moves(&mut self, command: Command) -> (Option<Delta>, Vec<ShardId>) {
        let globals = self.map.globals;
        for step in command.steps {
            self.step(step, &command.hints);
            self.follow_servers();
            self.free_victims();
        }
        self.drop_useless_twins();
        self.release_kept();
        self.bound_feed();
        self.review_needed();
        self.review_stranded();
        self.review_false_floors();
        self.release_tails();
        self.pool.release(&self.map);
        self.follow_circles();
        self.remove_drained_servers();
        self.follow_servers();
        if self.effects.redeals {
            self.deal_sides();
            self.follow_circles();
        }
        self.staff_recoveries(&command.hints);
        self.note_crew();
        self.guard_reserve();
        self.finalize_passed();

        let Effects { mut changes, moved, .. } = std::mem::take(&mut self.effects);
        if self.map.globals != globals {
            changes.push(Change::Globals(self.map.globals));
        }
        (self.delta_of(changes), moved)
    }

    /// Ends a version of the map, if anything has changed.
    fn delta_of(&mut self, changes: Vec<Change>) -> Option<Delta> {
        changes.first()?;
        self.map.version = self.next_version();
        Some(Delta { version: self.map.version, changes })
    }

    fn follow_servers(&mut self) {
        if self.effects.regroups {
            self.settle_domains();
            self.effects.regroups = false;
        }
    }

    fn step(&mut self, step: Step, hints: &Hints) {
        match step {
            Step::Create { settings, nodes, policy, addresses } if !self.created() => {
                self.change(Change::Settings(settings));
                self.map.globals.cluster_version = hotshard_map::ClusterVersion::LATEST;
                (self.first_nodes, self.policy) = (nodes, policy);
                self.roster.addresses = addresses.into_iter().map(|each| (each, true)).collect();
            }
            Step::Create { .. } => {}
            _ if !self.created() => {}
            Step::Form => self.form(hints),
            Step::Join(applicant) => self.join(applicant),
            Step::Proposal(from, proposal) if self.may_propose(from) => {
                self.proposal(from, proposal, hints);
            }
            Step::Proposal(..) => {}
            Step::Evicting(member) => self.set_member_state(member, MemberState::Evicting),
            Step::Evicted(member) => self.evicted(member),
            Step::Reassign { evicted, attempt } => self.reassign(evicted, attempt, hints),
            Step::Forget(evicted) => self.forget(evicted),
            Step::Settle(version) => self.settle(version),
            Step::Space { from, to } if self.map.globals.space == from => {
                self.map.globals.space = to
            }
            Step::Space { .. } => {}
            Step::Queue { ordinal, victims, lasts_millis } => {
                self.queue_victims(ordinal, &victims, lasts_millis);
            }
            Step::Forfeit { ordinal, damaged } => self.forfeit(ordinal, &damaged),
            Step::Withdraw { ordinal } if ordinal == self.tally.batches => self.withdraw_victims(),
            Step::Withdraw { .. } => {}
            Step::BeginSurvey { is_exact } => self.begin_survey(is_exact),
            Step::EndSurvey { name, is_finished } => self.end_survey(name, is_finished),
            Step::Watch { address, watched, revision } => self.watch(address, watched, revision),
            Step::AddServer { address, incarnation, region_bytes } => {
                self.add_server(address, incarnation, region_bytes);
            }
            Step::ServerUp { server, since, up } => self.set_server_up(server, since, up),
            Step::DrainServer { server, draining, revision } => {
                self.drain_server(server, draining, revision);
            }
            Step::ServerGone(server) => self.remove_server(server),
            Step::Locate { server, socket } => self.locate(server, socket),
            Step::Sight { address, incarnation } => self.sight(address, incarnation),
            Step::Readdress { server, from, to } => self.readdress(server, from, to),
            Step::Finalize { version, evicted } => self.finalize(version, evicted),
            Step::MoveTables { shard, epoch, homes } => self.move_tables(shard, epoch, homes),
            Step::Import { run, after } => self.change_import(run, after),
            Step::AcceptDamage => self.note_accepted_damage(),
            Step::Count(ended) => self.count(ended),
            Step::Pack(is_packed) => self.pack(is_packed),
            Step::Ration(is_rationed) => self.ration(is_rationed),
            Step::KeepRoomFor(crew) => self.crew = crew,
            Step::Label { incarnation, from, to } => self.label(incarnation, from, to),
            Step::Furnish { evicted, avoid } => self.furnish(evicted, &avoid, hints),
            Step::WaiveRacks(are_waived) => {
                (self.racks_are_waived, self.effects.regroups) = (are_waived, true);
            }
            Step::BeginTwins { orders, least } => self.begin_twins(&orders, least),
            Step::RelieveCopier { copier, version } => self.relieve_copier(copier, version),
            Step::Restore(step) => self.restore_step(step),
            Step::Feed(step) => self.feed_step(step),
            Step::AwaitHolder(holder, applicant) => _ = self.awaited.insert(holder, applicant),
            Step::NodeGone(holder) => self.node_gone(holder),
            Step::Unkeep => self.unkeep(),
            Step::Favour { server, turns } => self.pool.favour(server, turns),
            Step::SetSite { server, range } => {
                if let Some(arena) = self.pool.arenas.get_mut(&server) {
                    arena.set_site(range);
                }
            }
        }
    }

    fn proposal(&mut self, from: Incarnation, proposal: Proposal, hints: &Hints) {
        match proposal {
            Proposal::Allocate { ordinal, avoid } => self.allocate(from, ordinal, &avoid),
            Proposal::AllocateAhead { ordinal } => self.allocate(from, ordinal, &[None]),
            Proposal::Seal { trim, segments } => self.seal_log(from, trim, &segments, Self::seal),
            Proposal::SealPlain { trim, segments } => {
                self.seal_log(from, trim, &segments, Self::seal_plain);
            }
            Proposal::Footed { segments, .. } => self.footed(from, &segments),
            Proposal::Draft { shard, epoch, buckets, layout } => {
                self.draft(from, shard, epoch, Geometry::new(buckets, layout))
            }
            Proposal::EndEpoch { shard, epoch, placement, adopt, sees_table, start, fed } => {
                let was_steward = self.stewarded(from, shard, epoch).is_some();
                match sees_table {
                    Some(sees) => self.bequeath(from, (shard, epoch, start), placement, sees),
                    None => self.reshape(from, (shard, epoch, start), placement, adopt),
                }
                if was_steward {
                    self.note_move(from, shard, fed);
                }
            }
            Proposal::Offer { shard, epoch } => self.offer(from, shard, epoch),
            Proposal::Waive { shard, epoch } => self.waive(from, shard, epoch),
            Proposal::Cleaned { as_of, victims } => self.cleaned(from, as_of, &victims),
            Proposal::Copied { twins } => self.adopt_twins(&twins),
            Proposal::Flawed { segment, begun } => self.flawed(segment, begun),
            Proposal::Floor(version) => self.raise_floor(version),
            Proposal::Swept { server, version } => self.swept(server, version),
            Proposal::Room { evicted, attempt, segments, avoid } => {
                self.room(from, evicted, attempt, segments, &avoid);
            }
            Proposal::EndLog { evicted, attempt, tail, border } => {
                self.decide(from, evicted, attempt, (tail, border))
            }
            Proposal::Feed(proposal) => self.feed_proposal(from, proposal),
            Proposal::Recovered { evicted } => self.recovered(evicted, hints),
            Proposal::EndImport(began) => self.change_import(None, began),
            Proposal::Drain => self.set_member_state(from, MemberState::Draining),
            Proposal::Rack(rack) => self.label_member(from, rack),
            Proposal::Depart => self.depart(from),
            Proposal::LostRecords { segment, born } => self.lost_records(segment, born),
            Proposal::LostSlots { shard, epoch } => self.lost_slots(from, shard, epoch),
            Proposal::FalseFloor { server, word } => self.false_floor(server, word),
            Proposal::Doubtful { shard } => self.doubtful(shard),
            Proposal::Needed { server, place } => self.needed(server, place),
            Proposal::Renewed { shards } => self.renewed(from, &shards),
            Proposal::Spare { as_of, segment } => self.spare(as_of, segment),
            Proposal::Unused { evicted, attempt, segments } => {
                self.retire_unused(from, evicted, attempt, &segments);
            }
            Proposal::Owe { evicted, attempt, replica, part } => {
                self.owe(from, evicted, attempt, replica, part);
            }
            Proposal::Passed(time) => self.pass(time),
            Proposal::Judged { raised } => self.judged(from, raised),
            Proposal::Reaped { raised, shards } => self.reaped(raised, shards),
            Proposal::Paid { replica, born } => self.paid(replica, born),
            Proposal::TailDamaged { evicted } => self.tail_damaged(from, evicted),
            Proposal::LogDamaged { shard, epoch, server } => {
                self.log_damaged(from, shard, epoch, server);
            }
            Proposal::CaughtUp { shard, epoch, server, left } => {
                self.caught_up(from, shard, epoch, (server, left));
            }
        }
    }

    pub(crate) fn created(&self) -> bool {
        self.map.settings.cluster != 0
    }

    pub(crate) fn formed(&self) -> bool {
        !self.map.shards.is_empty()
    }

    pub(crate) fn may_propose(&self, id: Incarnation) -> bool {
        self.map.members.get(&id).is_some_and(|member| member.state != MemberState::Evicting)
    }

    pub(crate) fn holding(&self, steward: Incarnation) -> Holding {
        self.holdings.get(&steward).copied().unwrap_or_default()
    }

    pub(crate) fn holdings(&self) -> impl Iterator<Item = (Incarnation, Holding)> {
        self.holdings.iter().map(|(id, holding)| (*id, *holding))
    }

    pub(crate) fn supply(&self) -> Supply {
        self.pool.supply(&self.map)
    }

    /// The version that the command in hand makes.
    fn next_version(&self) -> MapVersion {
        self.map.version.next()
    }

    /// Asks for a barrier at the version in the making, and returns that version.
    fn barrier(&mut self) -> MapVersion {
        self.map.globals.awaited = self.next_version();
        self.map.globals.awaited
    }

    /// Every row changes through here, so that the delta cannot miss one. Globals change in place.
    fn change(&mut self, change: Change) {
        if let Change::Server(id, row) = &change {
            let rack = |row: Option<&Server>| row.map(|row| row.berth.rack);
            (self.effects.regroups, self.effects.redraws) = (true, true);
            self.effects.redeals |= rack(row.as_ref()) != rack(self.map.servers.get(id));
        }
        self.put(change.clone());
        self.effects.changes.push(change);
    }

    /// Changes a row, and the counts that follow from the map.
    fn put(&mut self, change: Change) {
        match &change {
            Change::Shard(id, row) => {
                let old = self.map.shards.get(id.index());
                self.census.replace_shard(old, row);
                let holding = self.holdings.entry(row.placement.steward).or_default();
                holding.add(row.placement.owned, row.tables.index_bytes());
                if let Some(old) = old {
                    let holding = self.holdings.entry(old.placement.steward).or_default();
                    holding.remove(old.placement.owned, old.tables.index_bytes());
                    if holding.shards() == 0 {
                        self.holdings.remove(&old.placement.steward);
                    }
                }
            }
            Change::Segment(id, row) => {
                let old = self.map.segment(*id).map(|old| &old.replicas);
                self.census.replace(Kind::Segment, old, row.as_ref().map(|row| &row.replicas));
            }
            _ => {}
        }
        self.map.change(change);
    }

    fn put_shard(&mut self, id: ShardId, row: Shard) {
        // A steward may have had in its memory what the tables lost.
        let is_news =
            |old: &Shard| !old.tables.are_lost() || old.placement.steward != row.placement.steward;
        if row.tables.are_lost() && self.map.shards.get(id.index()).is_some_and(is_news) {
            self.note_loss();
        }
        let old = self.map.shards.get(id.index());
        self.keeping.replace(old.map_or(&[], |old| &old.tables.stale), &row.tables.stale);
        let (giver, heir) = (old.map(victims::tenancy), row.placement.steward);
        self.note_start(&row);
        self.change(Change::Shard(id, row));
        if let Some(giver) = giver.filter(|it| it.0 != heir) {
            self.pass_debts_on(giver, heir);
        }
    }

    fn put_segment(&mut self, id: SegmentId, row: Option<Segment>) {
        let is_lost = |row: Option<&Segment>| row.is_some_and(|row| row.replicas.is_empty());
        if is_lost(row.as_ref()) && !is_lost(self.map.segment(id)) {
            self.note_loss();
        }
        let stays = |server| row.iter().flat_map(|row| &row.replicas).any(|it| it.server == server);
        self.write_off(id, |server| !stays(server));
        if row.is_none() {
            self.set_mark(Mark::LostRecords(id), false);
            self.set_mark(Mark::Flawed(id), false);
        }
        self.change(Change::Segment(id, row));
    }
}
