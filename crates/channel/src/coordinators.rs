//! The links to the coordinators, and the lease that their grants add up to.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::encoding::append;
use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_format::time::{LEASE, Moment, RENEWAL, less_drift};
use hotshard_map::{Applicant, Grant, REDIAL_AFTER, Reach, Renewal, SUSPECT, ToCoordinator};
use hotshard_wire::{Identity, frame};

use crate::dial::{Dial, Links};
use crate::io::{LinkId, Sockets};
use crate::liveness::Pulse;
use crate::pace::Every;

/// A node in a long turn repeats its last renewal this often, and for this long. After that it is too slow
/// to answer a write in time, and is better evicted.
const REPEATS: (Duration, Duration) = (Duration::from_millis(125), LEASE.saturating_mul(2));

#[derive(Debug, Default)]
struct Coordinator {
    address: String,
    dial: Dial,
    pulse: Pulse,
    /// When it last granted, or the link was opened.
    heard: Moment,
    /// When the oldest renewal since its last answer was sent.
    asked: Option<Moment>,
    renewal: Every,
    /// The last one on this link.
    renewed: Option<Renewal>,
    /// Its clock in the last grant on this link.
    echo: Moment,
    leading: bool,
    /// The cluster and the id that it gave on this link, and when it first did.
    named: Option<((u64, u64), Moment)>,
    out: Vec<u8>,
}

impl Coordinator {
    fn progressed(&mut self, now: Moment) {
        self.pulse.hear(self.asked.unwrap_or(now), now);
    }

    fn say(&mut self, message: &ToCoordinator) {
        let start = frame::begin(&mut self.out);
        append(message, &mut self.out);
        frame::end(&mut self.out, start);
    }
}

#[derive(Debug)]
pub struct Coordinators {
    all: Vec<Coordinator>,
    /// The cluster that a majority of the list has named, or zero until then. It never changes.
    pub cluster: u64,
    /// The end of each coordinator's newest grant to this life, by its id.
    grants: BTreeMap<u64, Moment>,
    /// Grants for renewals sent before this were made to an earlier life.
    joined: Moment,
    /// As last told.
    stall: Duration,
    repeat_at: Moment,
}

impl Coordinators {
    pub fn new(addresses: &[String]) -> Self {
        let one = |address: &String| Coordinator { address: address.clone(), ..Default::default() };
        let all = addresses.iter().map(one).collect();
        Self {
            all,
            cluster: 0,
            grants: BTreeMap::new(),
            joined: Moment::NEVER,
            stall: Duration::ZERO,
            repeat_at: Moment::NEVER,
        }
    }

    pub fn find(&self, link: LinkId) -> Option<usize> {
        self.all.iter().position(|coordinator| coordinator.dial.is(link))
    }

    pub fn opened(&mut self, which: usize, link: LinkId, now: Moment, links: &mut Links) {
        let coordinator = &mut self.all[which];
        coordinator.dial.opened(link, links);
        (coordinator.heard, coordinator.asked) = (now, None);
        coordinator.renewal.reset();
    }

    pub fn close(&mut self, which: usize, now: Moment, links: &mut Links) {
        let coordinator = &mut self.all[which];
        coordinator.dial.close(now, links);
        (coordinator.leading, coordinator.named, coordinator.renewed) = (false, None, None);
        coordinator.echo = Moment::default();
        coordinator.out.clear();
    }

    /// Notes who a grant says it is from, and chooses the cluster once a majority agrees on it.
    pub fn identify(&mut self, which: usize, grant: &Grant, now: Moment) {
        let (coordinator, name) = (&mut self.all[which], (grant.cluster, grant.coordinator));
        if coordinator.named.is_none_or(|(before, _)| before != name) {
            coordinator.named = Some((name, now));
        }
        if self.cluster != 0 {
            return;
        }
        coordinator.dial.works();
        coordinator.asked = None;
        let names = self.all.iter().filter_map(|one| Some(one.named?.0));
        let agreeing = names.filter(|(cluster, _)| *cluster == grant.cluster).count();
        if grant.cluster != 0 && agreeing > self.all.len() / 2 {
            self.cluster = grant.cluster;
            self.all.iter_mut().for_each(|coordinator| coordinator.renewal.reset());
        }
    }

    /// Whether this link has long led to a coordinator that another link leads to, and is out of its
    /// place in the list. Its name may have been set right since.
    fn is_astray(&self, which: usize, now: Moment) -> bool {
        self.all[which].named.is_some_and(|(name, since)| {
            let same = self.all.iter().filter(|one| one.named.is_some_and(|(it, _)| it == name));
            name.1 != which as u64 && now - since > REDIAL_AFTER && same.count() > 1
        })
    }

    /// Forgets all grants. Only renewals sent from `joined` on can earn new ones.
    pub fn restart_lease(&mut self, joined: Moment) {
        self.grants.clear();
        self.joined = joined;
        self.all.iter_mut().for_each(|coordinator| coordinator.renewal.reset());
    }

    /// Takes note that a part of a message has come, behind which a grant may wait.
    pub fn progressed(&mut self, which: usize, now: Moment) {
        self.all[which].progressed(now);
    }

    pub fn pulses(&mut self) -> impl Iterator<Item = &mut Pulse> {
        self.all.iter_mut().map(|coordinator| &mut coordinator.pulse)
    }

    /// Takes in a grant, and returns the end of the lease.
    pub fn granted(&mut self, which: usize, grant: Grant, now: Moment) -> Moment {
        let coordinator = &mut self.all[which];
        coordinator.dial.works();
        coordinator.progressed(now);
        (coordinator.heard, coordinator.asked) = (now, None);
        (coordinator.leading, coordinator.echo) = (grant.leading, grant.clock);
        if let Some(from) = grant.lease_from.filter(|from| (self.joined..=now).contains(from)) {
            let end = self.grants.entry(grant.coordinator).or_default();
            *end = (from + less_drift(LEASE)).max(*end);
        }
        let mut ends: Vec<Moment> = self.grants.values().copied().collect();
        ends.sort_unstable_by(|a, b| b.cmp(a));
        ends.get(usize::from(grant.voters / 2)).copied().unwrap_or_default()
    }

    /// Sends a message to whoever says it leads. With no leader it is dropped; callers repeat.
    pub fn tell_leader(&mut self, message: &ToCoordinator) -> bool {
        let leaders = self.all.iter_mut().filter(|coordinator| coordinator.leading);
        leaders.map(|coordinator| coordinator.say(message)).count() > 0
    }

    /// Sends a message to one coordinator, if a grant has come on its present link.
    pub fn tell(&mut self, which: usize, message: &ToCoordinator) {
        if self.all[which].named.is_some() {
            self.all[which].say(message);
        }
    }

    /// The same to each coordinator, for what the next leader must know too.
    pub fn tell_all(&mut self, message: &ToCoordinator) {
        // A survey can be megabytes long, so it is encoded once.
        let mut named = self.all.iter_mut().filter(|coordinator| coordinator.named.is_some());
        let Some(first) = named.next() else { return };
        let start = first.out.len();
        first.say(message);
        named.for_each(|other| other.out.extend_from_slice(&first.out[start..]));
    }

    /// Makes the next poll renew with whoever leads.
    pub fn hurry_renewal(&mut self) {
        self.all.iter_mut().filter(|one| one.leading).for_each(|leader| leader.renewal.reset());
    }

    /// Makes the next poll renew with each coordinator that owes no answer.
    pub fn renew_with_all(&mut self) {
        self.all.iter_mut().filter(|one| one.asked.is_none()).for_each(|one| one.renewal.reset());
    }

    /// Asks whoever leads to admit this node, unless that link seems to work only one way: the node
    /// would be evicted again.
    pub fn apply(&mut self, applicant: &Applicant, have: MapVersion, now: Moment) {
        let answers = |one: &&mut Coordinator| one.leading && now - one.heard < SUSPECT;
        for leader in self.all.iter_mut().filter(answers) {
            leader.say(&ToCoordinator::Join(applicant.clone(), have));
        }
    }

    /// Tells every coordinator what this member reaches, and renews, so that both take one write.
    pub fn tell_reach(&mut self, me: Incarnation, reach: Reach) {
        self.stall = reach.stall;
        let message = &ToCoordinator::Reach(me, reach);
        for coordinator in self.all.iter_mut().filter(|one| one.dial.open().is_some()) {
            coordinator.say(message);
            coordinator.renewal.reset();
        }
    }

    /// Sends the last renewals again if the next are overdue. The coordinators then wait for a whole lease from
    /// now. The node's own lease gets no longer and nothing is proved, so this is safe in the middle of any work.
    #[inline]
    pub fn repeat_renewals(&mut self, now: Moment, mut send: impl FnMut(LinkId, &[u8])) {
        if now < self.repeat_at {
            return;
        }
        self.repeat_at = now + REPEATS.0;
        for coordinator in &mut self.all {
            let recent = coordinator.renewed.filter(|renewal| now - renewal.sent < REPEATS.1);
            if let Some((renewal, link)) = recent.zip(coordinator.dial.open()) {
                coordinator.say(&ToCoordinator::Renew(renewal));
                send(link, &coordinator.out);
                coordinator.out.clear();
            }
        }
    }

    /// Dials, renews and sends.
    pub fn poll(
        &mut self,
        renewal: Renewal,
        local: Identity,
        links: &mut Links,
        io: &mut impl Sockets,
    ) {
        let now = renewal.sent;
        // A coordinator sends its map to nobody who names another cluster or has every version.
        let have = if self.cluster == 0 { MapVersion(u64::MAX) } else { renewal.have };
        let renewal = Renewal { cluster: self.cluster, have, ..renewal };
        for which in 0..self.all.len() {
            let is_astray = self.is_astray(which, now);
            let coordinator = &mut self.all[which];
            let Some(link) = coordinator.dial.open() else {
                coordinator.dial.poll(now, &coordinator.address, local, links, io);
                continue;
            };
            if now - coordinator.heard > REDIAL_AFTER || is_astray {
                self.close(which, now, links);
                continue;
            }
            if coordinator.renewal.due(now, RENEWAL) {
                // A node that is slow to attend to its links may have left the answer unread.
                let silence = coordinator.pulse.silence(*coordinator.asked.get_or_insert(now), now);
                let unanswered = silence.saturating_sub(2 * self.stall);
                let renewal = Renewal { unanswered, echo: coordinator.echo, ..renewal };
                coordinator.renewed = Some(renewal);
                coordinator.say(&ToCoordinator::Renew(renewal));
                self.repeat_at = now + REPEATS.0;
            }
            if !coordinator.out.is_empty() {
                io.send(link, &coordinator.out);
                coordinator.out.clear();
            }
        }
    }
}
