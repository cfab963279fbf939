//! As much of a node as it takes to get leases and to have entries committed.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use hotshard_format::ids::{BatchNumber, Incarnation, MapVersion};
use hotshard_format::time::RENEWAL;
use hotshard_link::{clock, start_handshake};
use hotshard_map::{Applicant, Grant, Map, Proposal, Renewal, ToCoordinator, ToNode};
use hotshard_wire::handshake::Side;
use hotshard_wire::{Identity, Role};

use crate::group::{Group, eventually};

pub struct Link(pub TcpStream);

impl Link {
    pub fn dial(address: &str, role: Role) -> io::Result<Self> {
        Self::open(TcpStream::connect(address)?, Side::Dialer, Identity::anonymous(role))
    }

    pub fn open(stream: TcpStream, side: Side, local: Identity) -> io::Result<Self> {
        let mut link = Self(stream);
        link.0.set_nodelay(true)?;
        link.0.set_read_timeout(Some(Duration::from_secs(2)))?;
        let mut out = Vec::new();
        let mut handshake = start_handshake(side, local, None, &mut out);
        loop {
            link.0.write_all(&std::mem::take(&mut out))?;
            if handshake.receive(&link.frame()?, &mut out).unwrap().is_some() {
                return link.0.write_all(&out).map(|()| link);
            }
        }
    }

    pub fn frame(&mut self) -> io::Result<Vec<u8>> {
        let mut prefix = [0; 4];
        self.0.read_exact(&mut prefix)?;
        let mut body = vec![0; u32::from_le_bytes(prefix) as usize];
        self.0.read_exact(&mut body).map(|()| body)
    }

    pub fn send(&mut self, message: &ToCoordinator) -> io::Result<()> {
        self.send_frame(&postcard::to_stdvec(message).unwrap())
    }

    pub fn send_frame(&mut self, body: &[u8]) -> io::Result<()> {
        self.0.write_all(&[&(body.len() as u32).to_le_bytes()[..], body].concat())
    }
}

/// A member that follows the map of the coordinator that led when it joined.
pub struct Node {
    pub map: Map,
    pub member: Option<Incarnation>,
    pub leader: Link,
    others: Vec<Link>,
    renewed: Instant,
}

impl Node {
    pub fn join(group: &Group) -> Self {
        eventually("a node joins", || Self::try_join(group, group.leader()).ok())
    }

    pub fn try_join(group: &Group, leader: usize) -> io::Result<Self> {
        let link = Link::dial(&group.addresses[leader], Role::Node)?;
        let (map, others, renewed) = (Map::default(), Vec::new(), Instant::now());
        let mut node = Self { map, member: None, leader: link, others, renewed };
        let nonce = rand::random();
        let applicant = Applicant {
            nonce,
            release: hotshard_wire::Release::THIS,
            redis_address: None,
            address: format!("node:{nonce}"),
            index_budget: 1 << 30,
        };
        node.leader.send(&node.renewal())?;
        // It has only one life, so no map is too old to ask with.
        node.repeat(&ToCoordinator::Join(applicant, MapVersion(u64::MAX)), |map| {
            map.members.iter().find(|(_, it)| it.applicant.nonce == nonce).map(|(id, _)| *id)
        })
        .map(|member| Self { member: Some(member), ..node })
    }

    /// Renews with all the coordinators from now on, so that it stays a member while it is busy.
    pub fn stay(mut self, group: &Group) -> Self {
        let dial = |address: &String| Link::dial(address, Role::Node).ok();
        self.others = group.addresses.iter().filter_map(dial).collect();
        self
    }

    pub fn renewal(&self) -> ToCoordinator {
        ToCoordinator::Renew(Renewal {
            member: self.member,
            cluster: self.map.settings.cluster,
            sent: clock::now().moment,
            have: self.map.version,
            settled: self.map.version,
            ..Renewal::default()
        })
    }

    /// Sends `message` once in each period of renewal, until the map shows its effect.
    pub fn repeat<T>(
        &mut self,
        message: &ToCoordinator,
        effect: impl Fn(&Map) -> Option<T>,
    ) -> io::Result<T> {
        for _ in 0..20 {
            self.leader.send(message)?;
            let sent = Instant::now();
            while sent.elapsed() < RENEWAL {
                self.follow()?;
                if let Some(found) = effect(&self.map) {
                    return Ok(found);
                }
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Renews if that is due, and takes the leader's next message if one comes soon.
    pub fn follow(&mut self) -> io::Result<Option<ToNode>> {
        if self.renewed.elapsed() >= RENEWAL / 2 {
            let renewal = self.renewal();
            self.renewed = Instant::now();
            self.leader.send(&renewal)?;
            self.others.retain_mut(|link| link.send(&renewal).is_ok());
        }
        self.leader.0.set_read_timeout(Some(RENEWAL / 4))?;
        let quiet = self.leader.0.peek(&mut [0]).is_err();
        self.leader.0.set_read_timeout(Some(Duration::from_secs(2)))?;
        if quiet {
            return Ok(None);
        }
        let message = postcard::from_bytes(&self.leader.frame()?).unwrap();
        match &message {
            ToNode::Map(map) => self.map = map.unpack().unwrap(),
            ToNode::Deltas(deltas) => {
                for delta in deltas.clone() {
                    if delta.version == self.map.version.next() {
                        delta.changes.iter().for_each(|change| self.map.change(change.clone()));
                        self.map.version = delta.version;
                    }
                }
            }
            _ => {}
        }
        Ok(Some(message))
    }

    /// Has one entry committed.
    pub fn commit(&mut self) -> io::Result<()> {
        let member = self.member.unwrap();
        let trim = self.map.members.get(&member).ok_or(io::ErrorKind::NotFound)?.trim;
        let trim = BatchNumber::next(trim);
        let seal = ToCoordinator::Propose(member, vec![Proposal::Seal { trim, segments: vec![] }]);
        self.repeat(&seal, |map| (map.members.get(&member)?.trim >= trim).then_some(()))
    }

    /// The answer of the coordinator at `address` to one renewal.
    pub fn ask_for_lease(&self, address: &str) -> io::Result<Grant> {
        let mut link = Link::dial(address, Role::Node)?;
        link.send(&self.renewal())?;
        loop {
            if let ToNode::Grant(grant) = postcard::from_bytes(&link.frame()?).unwrap() {
                return Ok(grant);
            }
        }
    }
}

/// Shows that the log only grows: a lost entry would let an incarnation be given out twice.
#[derive(Default)]
pub struct Witness {
    pub cluster: Option<u64>,
    pub newest: Option<Incarnation>,
}

impl Witness {
    #[track_caller]
    pub fn commit(&mut self, group: &Group) {
        let node = Node::join(group);
        let cluster = node.map.settings.cluster;
        assert_eq!(*self.cluster.get_or_insert(cluster), cluster, "the cluster was created again");
        assert!(node.member > self.newest, "{:?} came after {:?}", node.member, self.newest);
        self.newest = node.member;
    }
}

/// Has entries committed until `enough` says so, which it is asked now and then.
pub fn commit_until(group: &Group, mut enough: impl FnMut() -> bool) {
    for _ in 0..500 {
        let mut node = Node::join(group).stay(group);
        (0..250).try_for_each(|_| node.commit()).ok();
        if enough() {
            return;
        }
    }
    panic!("no number of commits was enough");
}
