//! The reads that gather for each memory server, and those that are on their way.

use hotshard_format::checksum::Address;
use hotshard_format::ids::ServerId;
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;
use slab::Slab;

use crate::batch::Key;
use crate::circles::CheckNumber;
use crate::{Host, Reach};

/// A parcel takes no more reads once its results are this long.
const FULL: usize = 128 << 10;
/// The emptied parcels that are kept for their memory.
const SPARE: usize = 64;

/// Names a parcel from its sending until it has come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParcelId(usize);

/// What a result is.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Want {
    Home(Key),
    /// Both overflow buckets.
    Overflow(Key),
    Record(Key, Address),
    Floor(CheckNumber),
    Watermarks,
}

/// Reads for one server whose results come back together.
#[derive(Default)]
pub(crate) struct Parcel {
    pub server: ServerId,
    /// Each with the length of its result.
    pub wants: Vec<(Want, u32)>,
    reads: Vec<Verb<'static>>,
    bytes: usize,
}

#[derive(Default)]
struct Link {
    /// What a read here costs, or `None` if none should be made.
    cost: Option<Cost>,
    /// The last takes further reads.
    gathered: Vec<Parcel>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    reach: Reach,
    is_far: bool,
}

#[derive(Default)]
pub(crate) struct Parcels {
    /// By the server's id.
    links: Vec<Link>,
    /// The servers for which reads have gathered.
    laden: Vec<ServerId>,
    /// One whose reads have gone elsewhere stays, empty, until it comes back.
    sent: Slab<Parcel>,
    /// How many of those are not empty.
    awaited: usize,
    spare: Vec<Parcel>,
}

impl Parcels {
    /// Takes note of how well each server answers.
    pub fn survey(&mut self, host: &impl Host) {
        let map = host.map();
        let side = host.seat().and_then(|seat| map.side_for(seat));
        let servers = map.servers.last_key_value().map_or(0, |(id, _)| id.index() + 1);
        self.links.resize_with(servers.max(self.links.len()), Link::default);
        self.links.iter_mut().for_each(|link| link.cost = None);
        for (&id, row) in &map.servers {
            let (reach, is_far) = (host.reach(id), side.is_some_and(|it| it != row.berth.side));
            self.links[id.index()].cost = (reach != Reach::Stuck).then_some(Cost { reach, is_far });
        }
    }

    /// The replica to read. Between equals, the lowest bit of `toss` decides.
    #[inline]
    pub fn choose<'a>(
        &self,
        replicas: impl Iterator<Item = &'a Extent>,
        toss: u32,
    ) -> Option<Extent> {
        let priced = replicas.zip(0..).filter_map(|(replica, nth)| {
            Some(((self.links.get(replica.server.index())?.cost?, (nth ^ toss) & 1), *replica))
        });
        priced.min_by_key(|(cost, _)| *cost).map(|(_, replica)| replica)
    }

    /// Adds reads, each an offset and a length, for a server that was surveyed.
    #[inline]
    pub fn read<const N: usize>(&mut self, server: ServerId, ranges: [(u64, u32); N], want: Want) {
        let gathered = &mut self.links[server.index()].gathered;
        if gathered.last().is_none_or(|parcel| parcel.bytes >= FULL) {
            self.laden.extend(gathered.is_empty().then_some(server));
            gathered.push(Parcel { server, ..self.spare.pop().unwrap_or_default() });
        }
        let parcel = gathered.last_mut().expect("one was just made");
        let length: u32 = ranges.iter().map(|(_, length)| length).sum();
        parcel.reads.extend(ranges.map(|(offset, length)| Verb::Read { offset, length }));
        parcel.wants.push((want, length));
        parcel.bytes += length as usize;
    }

    pub fn has_gathered(&self) -> bool {
        !self.laden.is_empty()
    }

    pub fn are_awaited(&self) -> bool {
        self.awaited > 0
    }

    /// Sends all that has gathered, and returns the number of servers. What the host refuses is added to `lost`.
    pub fn send(&mut self, host: &mut impl Host, lost: &mut Vec<(Want, u32)>) -> usize {
        let servers = self.laden.len();
        for server in self.laden.drain(..) {
            for parcel in self.links[server.index()].gathered.drain(..) {
                if host.send(server, &parcel.reads, ParcelId(self.sent.vacant_key())) {
                    self.sent.insert(parcel);
                    self.awaited += 1;
                } else {
                    lost.extend(parcel.wants);
                }
            }
        }
        servers
    }

    pub fn take(&mut self, id: ParcelId) -> Parcel {
        let parcel = self.sent.remove(id.0);
        self.awaited -= usize::from(!parcel.wants.is_empty());
        parcel
    }

    pub fn recycle(&mut self, mut parcel: Parcel) {
        if self.spare.len() < SPARE {
            parcel.wants.clear();
            parcel.reads.clear();
            self.spare.push(Parcel { bytes: 0, ..parcel });
        }
    }

    /// Stops waiting for the servers that are stuck, and adds what they owe to `lost`.
    pub fn give_up_stuck(&mut self, host: &impl Host, lost: &mut Vec<(Want, u32)>) {
        for (_, parcel) in &mut self.sent {
            if !parcel.wants.is_empty() && host.reach(parcel.server) == Reach::Stuck {
                lost.append(&mut parcel.wants);
                self.awaited -= 1;
            }
        }
    }
}
