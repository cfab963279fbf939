//! Which members this coordinator hears, and what it knows of the others' leases.
//!
//! Two clocks are in play. Whether a grant has run out is a matter of safety, and is judged by the
//! real one. Whether a node seems dead is judged by [`Awake`], which stands still while this process
//! does, so that its own pause is not held against the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{LEASE, Moment};
use hotshard_map::{MOST_GRACE, Map, Renewal, SUSPECT};

use crate::clock::{Awake, Streak};
use crate::standing::Standing;
use crate::{Gossip, Grantor, LinkId, Output, Seed};

const GOSSIP_EVERY: Duration = Duration::from_millis(50);
/// Gossip and renewals older than this say nothing of the present.
const RECENT: Duration = Duration::from_millis(250);
/// The extra time for a member's first renewal: it may have to connect, or find itself in the map.
const FIRST_RENEWAL: Duration = Duration::from_millis(500);
/// The wait when most members fall silent together, which more likely has another cause.
const MASS_SILENCE: Duration = Duration::from_millis(1500);

#[derive(Debug)]
struct Holder {
    renewed: Option<Awake>,
    /// Its silence counts from here.
    silent_from: Awake,
    /// The link of its last renewal, and the grace that it asked for there.
    grace: (LinkId, Duration),
    settled: MapVersion,
    has_seen: MapVersion,
    /// The other coordinators whose last grant to it has run out.
    expired_at: BTreeSet<u64>,
    /// By their ids: when each other coordinator last said that it hears this member, or else when that joined.
    heard_at: Vec<Awake>,
}

#[derive(Debug)]
pub(crate) struct Leases {
    id: u64,
    voters: u8,
    pub started: Moment,
    pub caught_up: bool,
    pub grantor: Grantor,
    /// The members have changed since the grantor was told of them.
    has_new_members: bool,
    holders: BTreeMap<Incarnation, Holder>,
    /// The last renewal from anyone.
    heard: Option<Awake>,
    /// Members that fell silent together do not all come back in the same instant.
    stragglers_until: Awake,
    /// The recent renewals on each link, from members or not.
    callers: BTreeMap<LinkId, (Option<Incarnation>, Awake)>,
    /// Each other coordinator's newest gossip.
    opinions: BTreeMap<u64, (Awake, Gossip)>,
    /// When one coordinator was last known to hear another.
    listened: BTreeMap<(u64, u64), Awake>,
    said: Option<(Awake, Gossip)>,
    in_touch: Streak,
    /// It has been in touch with a majority for long enough to have learnt of a newer leader.
    pub has_news: bool,
}

impl Leases {
    pub fn new(seed: Seed, started: Moment) -> Self {
        Self {
            id: seed.id,
            voters: seed.voters,
            started,
            caught_up: false,
            grantor: Grantor::new(seed, started),
            has_new_members: false,
            holders: BTreeMap::new(),
            heard: None,
            stragglers_until: Awake::default(),
            callers: BTreeMap::new(),
            opinions: BTreeMap::new(),
            listened: BTreeMap::new(),
            said: None,
            in_touch: Streak::default(),
            has_news: false,
        }
    }

    /// Keeps one holder for each member.
    pub fn follow(&mut self, map: &Map, awake: Awake) {
        self.has_new_members = true;
        self.holders.retain(|id, _| map.members.contains_key(id));
        for id in map.members.keys() {
            self.holders.entry(*id).or_insert_with(|| Holder {
                renewed: None,
                silent_from: awake + FIRST_RENEWAL,
                grace: (LinkId(0), Duration::ZERO),
                settled: MapVersion(0),
                has_seen: MapVersion(0),
                expired_at: BTreeSet::new(),
                heard_at: vec![awake; self.voters.into()],
            });
        }
    }

    pub fn tell_grantor(&mut self, map: &Map, leading: bool) {
        if std::mem::take(&mut self.has_new_members) {
            self.grantor.follow_members(map);
        }
        self.grantor.follow_version(map);
        self.grantor.follow_coordinator(map.settings.cluster, self.caught_up, leading);
    }

    pub fn renewed(&mut self, link: LinkId, renewal: &Renewal, map: &Map, awake: Awake) {
        if renewal.is_one_way() {
            return;
        }
        // A link that has stopped working in either direction counts as silent from then on.
        let worked = awake.less(renewal.unanswered);
        // A tool that only asks for the time claims to have every version.
        if renewal.have < MapVersion(u64::MAX) {
            self.callers.insert(link, (renewal.member, worked));
        }
        if self.deaf(awake) {
            // The fault may have been on this side, so the others get time to come back too.
            for holder in self.holders.values_mut() {
                holder.silent_from = holder.silent_from.max(awake);
            }
        }
        self.heard = self.heard.max(Some(worked));
        let Some(id) = renewal.member.filter(|_| renewal.cluster == map.settings.cluster) else {
            return;
        };
        let Some(holder) = self.holders.get_mut(&id) else { return };
        holder.silent_from = holder.renewed.map_or(worked, |_| holder.silent_from.max(worked));
        holder.renewed = holder.renewed.max(Some(worked));
        holder.grace = (link, renewal.grace.min(MOST_GRACE));
        holder.settled = holder.settled.max(renewal.settled);
        holder.has_seen = holder.has_seen.max(renewal.have);
    }

    /// A process that ends has its links closed, so lost packets do not explain that silence.
    pub fn closed(&mut self, link: LinkId) {
        let holders = self.holders.values_mut().filter(|it| it.grace.0 == link);
        holders.for_each(|holder| holder.grace.1 = Duration::ZERO);
    }

    /// How much longer than usual a member's links may be silent.
    pub fn grace(&self, id: Incarnation) -> Duration {
        self.holders.get(&id).map_or(Duration::ZERO, |holder| holder.grace.1)
    }

    pub fn gossip(&mut self, gossip: Gossip, map: &Map, awake: Awake) {
        let known = gossip.from != self.id && gossip.from < self.voters.into();
        if !known || gossip.cluster != map.settings.cluster {
            return;
        }
        for id in &gossip.expired {
            if let Some(holder) = self.holders.get_mut(id) {
                holder.expired_at.insert(gossip.from);
            }
        }
        for id in &gossip.heard {
            self.holders.entry(*id).and_modify(|it| it.heard_at[gossip.from as usize] = awake);
        }
        let links = gossip.listens_to.iter().map(|to| (gossip.from, *to));
        self.listened.extend(links.chain([(self.id, gossip.from)]).map(|link| (link, awake)));
        self.opinions.insert(gossip.from, (awake, gossip));
    }

    /// Tells the others at once when something has changed, and now and then anyway.
    pub fn poll(
        &mut self,
        map: &Map,
        (now, awake): (Moment, Awake),
        standing: Standing,
        out: &mut Vec<Output>,
    ) {
        self.callers.retain(|_, (_, worked)| awake - *worked < SUSPECT);
        if self.most_are_silent(awake) {
            self.stragglers_until = awake + RECENT;
        }
        self.has_news = self.in_touch.lasted(self.is_in_touch(awake), RECENT, awake);
        if self.voters == 1 {
            return;
        }
        let gossip = Gossip {
            from: self.id,
            cluster: map.settings.cluster,
            quiet: self.quiet(awake),
            expired: self.grantor.expired(now),
            heard: self.holders.keys().copied().filter(|id| self.hears(*id, awake)).collect(),
            listens_to: self.recent(awake).map(|gossip| gossip.from).collect(),
            standing,
        };
        if !self
            .said
            .as_ref()
            .is_some_and(|(at, said)| *said == gossip && awake - *at < GOSSIP_EVERY)
        {
            self.said = Some((awake, gossip.clone()));
            out.push(Output::Gossip(gossip));
        }
    }

    fn deaf(&self, awake: Awake) -> bool {
        self.heard.is_none_or(|heard| awake - heard > RECENT)
    }

    /// The members that have stopped renewing here. A coordinator that hears nobody blames nobody.
    fn quiet(&self, awake: Awake) -> Vec<Incarnation> {
        let limit = if self.deaf(awake) {
            Duration::MAX
        } else if self.most_are_silent(awake) || awake < self.stragglers_until {
            MASS_SILENCE
        } else if upheld(Rule::EvictAfterLease) {
            LEASE
        } else {
            RECENT
        };
        let limit = |it: &Holder| limit.max(LEASE.min(limit) + it.grace.1);
        let quiet = self.holders.iter().filter(|(_, it)| awake - it.silent_from >= limit(it));
        quiet.map(|(id, _)| *id).collect()
    }

    fn most_are_silent(&self, awake: Awake) -> bool {
        let silent = self.holders.values().filter(|it| awake - it.silent_from >= RECENT);
        silent.count() * 2 > self.holders.len()
    }

    pub fn majority(&self) -> usize {
        usize::from(self.voters) / 2 + 1
    }

    fn recent(&self, awake: Awake) -> impl Iterator<Item = &Gossip> {
        self.opinions.values().filter(move |(at, _)| awake - *at <= RECENT).map(|(_, said)| said)
    }

    /// What the coordinators say that this one is in touch with, both ways.
    pub fn neighbours(&self, awake: Awake) -> impl Iterator<Item = &Gossip> {
        self.recent(awake).filter(|gossip| gossip.listens_to.contains(&self.id))
    }

    /// Whether this coordinator is in touch with a majority. If not, it may be the one that is cut off.
    pub fn is_in_touch(&self, awake: Awake) -> bool {
        self.neighbours(awake).count() + 1 >= self.majority()
    }

    /// Whether two coordinators are known to hear each other, but for a busy moment.
    pub fn are_in_touch(&self, one: u64, other: u64, awake: Awake) -> bool {
        let is_recent =
            |pair| self.listened.get(&pair).is_some_and(|at| awake - *at <= MASS_SILENCE);
        is_recent((one, other)) && is_recent((other, one))
    }

    /// Whether this coordinator is granting the member leases.
    pub fn hears(&self, id: Incarnation, awake: Awake) -> bool {
        self.caught_up && self.renewed_within(id, SUSPECT, awake)
    }

    /// Whether a coordinator has granted the member nothing for longer than a busy moment explains.
    pub fn is_cut_from(&self, id: Incarnation, coordinator: usize, awake: Awake) -> bool {
        match coordinator as u64 == self.id {
            true => !self.renewed_within(id, MASS_SILENCE, awake),
            false => awake - self.holders[&id].heard_at[coordinator] > MASS_SILENCE,
        }
    }

    /// How many nodes renew here, those that have yet to join included. A link that heals may deliver
    /// a member's old renewals beside those on its new link.
    pub fn callers(&self) -> usize {
        let callers = self.callers.iter().map(|(link, (member, _))| member.ok_or(*link));
        BTreeSet::from_iter(callers).len()
    }

    /// The members that so many coordinators have stopped hearing that they can hold no lease.
    pub fn lapsed(&self, awake: Awake) -> Vec<Incarnation> {
        let own = self.quiet(awake);
        let lists: Vec<_> =
            self.neighbours(awake).map(|gossip| &gossip.quiet).chain([&own]).collect();
        let hearing =
            |id| usize::from(self.voters) - lists.iter().filter(|it| it.contains(id)).count();
        self.holders.keys().filter(|id| hearing(*id) < self.majority()).copied().collect()
    }

    /// Whether a member that is being evicted can no longer hold a lease.
    pub fn run_out(&self, id: Incarnation, now: Moment) -> bool {
        let has_expired = self.grantor.expired(now).contains(&id);
        let reports = self.holders[&id].expired_at.len() + usize::from(has_expired);
        reports >= self.majority() || !upheld(Rule::EvictAfterLease)
    }

    pub fn renewed_within(&self, id: Incarnation, span: Duration, awake: Awake) -> bool {
        self.holders[&id].renewed.is_some_and(|at| awake - at <= span)
    }

    /// The newest version of the map that a member has said it has.
    pub fn has_seen(&self, id: Incarnation) -> MapVersion {
        self.holders[&id].has_seen
    }

    /// A member's part of the barrier.
    pub fn settled(&self, id: Incarnation) -> MapVersion {
        self.holders[&id].settled
    }
}
