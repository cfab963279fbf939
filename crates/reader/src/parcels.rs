//! The requests that gather for each memory server and owner, and those that are on their way.

use std::time::Duration;

use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_format::time::Moment;
use hotshard_format::{Fingerprint, location};
use hotshard_map::Extent;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use crate::batch::Key;
use crate::circles::CheckNumber;
use crate::{Host, Reach};

/// A parcel takes no more requests once its results are this long.
const FULL: usize = 128 << 10;
/// The emptied parcels that are kept for their memory.
const SPARE: usize = 64;
/// One byte in this many may be read again because its server is stuck, and this many may run ahead of that.
const REPEATS: (usize, usize) = (32, 1 << 20);

/// Names a parcel, for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ParcelId(pub u64);

/// What a result is.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Want {
    Home(Key),
    /// Both overflow buckets.
    Overflow(Key),
    /// The cell at this position, where the key's slot was last seen.
    Cell(Key, u32),
    /// The same cell in the other table, and whether this is the second such read.
    Other(Key, u32, bool),
    Location(Key),
    /// Nothing but an owner's reply, before which it would have taken its grant back.
    Silence(Key),
    Record(Key, Address),
    Floor(CheckNumber),
    Watermarks,
    /// Any reply of a steward whose watermark is late.
    Presence,
}

impl Want {
    #[inline]
    pub fn key(self) -> Option<Key> {
        match self {
            Self::Home(key) | Self::Overflow(key) | Self::Cell(key, _) => Some(key),
            Self::Location(key) | Self::Silence(key) | Self::Record(key, _) => Some(key),
            Self::Other(key, ..) => Some(key),
            Self::Floor(_) | Self::Watermarks | Self::Presence => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Server(ServerId),
    Owner(Incarnation),
}

/// Requests whose results come back together.
#[derive(Default)]
pub(crate) struct Parcel {
    /// Each with the length of its result.
    pub wants: Vec<(Want, u32)>,
    reads: Vec<Verb<'static>>,
    /// The offsets of the bypass words that are changed after those. Two stewards may share one.
    bypassed: Vec<u64>,
    fingerprints: Vec<u8>,
    bytes: usize,
}

impl Parcel {
    /// No word ever gets the same value twice, so a write that comes late cannot hide another.
    #[cold]
    fn send_with_words(&self, host: &mut impl Host, server: ServerId, id: ParcelId) -> bool {
        let mut members = host.map().members.iter();
        let Some((me, _)) = members.find(|(_, row)| Some(row.seat) == host.seat()) else {
            return false;
        };
        let bytes = &(me.0.rotate_right(24) ^ id.0).to_le_bytes();
        let words = self.bypassed.iter().map(|&offset| Verb::Write { offset, bytes });
        let mut verbs = self.reads.clone();
        verbs.extend(words);
        host.send(server, &verbs, id)
    }
}

struct Sent {
    to: Source,
    at: Moment,
    /// Its server was stuck already, so there was none better.
    was_last_resort: bool,
    /// It has no wants once they have gone elsewhere.
    parcel: Parcel,
}

#[derive(Default)]
struct Link {
    /// What a read here costs, or `None` if none should be made.
    cost: Option<u8>,
    /// The last takes further reads.
    gathered: Vec<Parcel>,
}

#[derive(Default)]
pub(crate) struct Parcels {
    /// By the server's id.
    links: Vec<Link>,
    /// The servers for which reads have gathered.
    laden: Vec<ServerId>,
    for_owners: FxHashMap<Incarnation, Parcel>,
    sent: FxHashMap<ParcelId, Sent>,
    last: ParcelId,
    /// Of the results of all that is gathered or sent.
    pub bytes: usize,
    /// The bytes that must come before all reads that were made again are paid for.
    debt: usize,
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
            self.links[id.index()].cost =
                (reach != Reach::Gone).then_some(2 * reach as u8 + u8::from(is_far));
        }
    }

    /// The replica to read. Between equals, the lowest bit of `toss` decides.
    #[inline]
    pub fn choose<'a>(
        &self,
        replicas: impl Iterator<Item = &'a Extent>,
        toss: u32,
    ) -> Option<Extent> {
        let mut best = None;
        for replica in replicas {
            let Some(cost) = self.links.get(replica.server.index()).and_then(|link| link.cost)
            else {
                continue;
            };
            if best.is_none_or(|(least, _)| cost < least + (toss & 1) as u8) {
                best = Some((cost, replica));
            }
        }
        best.map(|(_, replica)| *replica)
    }

    /// Adds reads, each an offset and a length, for a server that was surveyed.
    #[inline]
    pub fn read<const N: usize>(&mut self, server: ServerId, ranges: [(u64, u32); N], want: Want) {
        let gathered = &mut self.links[server.index()].gathered;
        if gathered.last().is_none_or(|parcel| parcel.bytes >= FULL) {
            self.laden.extend(gathered.is_empty().then_some(server));
            gathered.push(self.spare.pop().unwrap_or_default());
        }
        let parcel = gathered.last_mut().expect("one was just made");
        let length: u32 = ranges.iter().map(|(_, length)| length).sum();
        parcel.reads.extend(ranges.map(|(offset, length)| Verb::Read { offset, length }));
        parcel.wants.push((want, length));
        parcel.bytes += length as usize;
        self.bytes += length as usize;
    }

    /// Asks an owner where a key is, or with no fingerprint only for a reply.
    #[inline]
    pub fn ask(&mut self, owner: Incarnation, key: Key, of: Option<Fingerprint>) {
        let parcel =
            self.for_owners.entry(owner).or_insert_with(|| self.spare.pop().unwrap_or_default());
        let Some(of) = of else { return parcel.wants.push((Want::Silence(key), 0)) };
        parcel.fingerprints.extend_from_slice(&of.0.to_le_bytes());
        parcel.wants.push((Want::Location(key), location::BYTES as u32));
        parcel.bytes += location::BYTES;
        self.bytes += location::BYTES;
    }

    /// Changes the steward's bypass word after the read that was just added for this server.
    pub fn bypass(&mut self, server: ServerId, steward: Incarnation) {
        let parcel = self.links[server.index()].gathered.last_mut().expect("a read was added");
        let word = region::bypass(steward.0);
        if !parcel.bypassed.contains(&word) {
            parcel.bypassed.push(word);
        }
    }

    /// Whether a reply of this owner is overdue, unless none is to come.
    pub fn is_overdue(&self, owner: Incarnation) -> Option<bool> {
        let owed = self.owed_by_owners().filter(|it| it.0 == owner).map(|it| !it.2);
        owed.chain(self.for_owners.contains_key(&owner).then_some(false)).max()
    }

    pub fn call(&mut self, owner: Incarnation) {
        self.for_owners.entry(owner).or_default().wants.push((Want::Presence, 0));
    }

    pub fn has_gathered(&self) -> bool {
        !self.laden.is_empty() || !self.for_owners.is_empty()
    }

    pub fn are_awaited(&self) -> bool {
        self.sent.values().any(|sent| !sent.parcel.wants.is_empty())
    }

    /// The owners that owe a reply, each with when it was asked and whether any key still waits for it.
    pub fn owed_by_owners(&self) -> impl Iterator<Item = (Incarnation, Moment, bool)> {
        self.sent.values().filter_map(|sent| match sent.to {
            Source::Owner(owner) => Some((owner, sent.at, !sent.parcel.wants.is_empty())),
            Source::Server(_) => None,
        })
    }

    /// Sends all that has gathered, and returns the number of links. What the host refuses is added to `lost`.
    pub fn send(&mut self, host: &mut impl Host, lost: &mut Vec<(Want, u32)>) -> usize {
        let links = self.laden.len() + self.for_owners.len();
        let mut send = |to, parcel: Parcel| {
            self.last.0 += 1;
            let is_sent = match to {
                Source::Server(server) if !parcel.bypassed.is_empty() => {
                    parcel.send_with_words(host, server, self.last)
                }
                Source::Server(server) => host.send(server, &parcel.reads, self.last),
                Source::Owner(owner) => host.ask(owner, &parcel.fingerprints, self.last),
            };
            if is_sent {
                let was_last_resort =
                    matches!(to, Source::Server(id) if host.reach(id) == Reach::Stuck);
                self.sent.insert(self.last, Sent { to, at: host.now(), was_last_resort, parcel });
            } else {
                self.bytes -= parcel.bytes;
                lost.extend(parcel.wants);
            }
        };
        for server in self.laden.drain(..) {
            let gathered = self.links[server.index()].gathered.drain(..);
            gathered.for_each(|parcel| send(Source::Server(server), parcel));
        }
        self.for_owners.drain().for_each(|(owner, parcel)| send(Source::Owner(owner), parcel));
        links
    }

    pub fn take(&mut self, id: ParcelId) -> Option<(Source, Parcel)> {
        let Sent { to, parcel, .. } = self.sent.remove(&id)?;
        self.bytes -= parcel.bytes;
        self.debt = self.debt.saturating_sub(parcel.bytes);
        Some((to, parcel))
    }

    pub fn sent_to(&self, source: Source) -> Vec<ParcelId> {
        self.sent.iter().filter(|(_, sent)| sent.to == source).map(|(id, _)| *id).collect()
    }

    pub fn recycle(&mut self, mut parcel: Parcel) {
        if self.spare.len() < SPARE {
            parcel.wants.clear();
            parcel.reads.clear();
            parcel.bypassed.clear();
            parcel.fingerprints.clear();
            self.spare.push(Parcel { bytes: 0, ..parcel });
        }
    }

    /// Stops waiting for the servers that have stopped, and for the owners that have had their `patience`.
    /// What they owe is added to `lost`.
    pub fn give_up(&mut self, host: &impl Host, patience: Duration, lost: &mut Vec<(Want, u32)>) {
        let awaited = self.sent.values_mut().filter(|sent| !sent.parcel.wants.is_empty());
        for Sent { to, at, was_last_resort, parcel } in awaited {
            let gives_up = match *to {
                Source::Owner(_) => host.looked() - *at >= patience,
                Source::Server(server) => match host.reach(server) {
                    Reach::Stuck if !*was_last_resort && self.debt < REPEATS.0 * REPEATS.1 => {
                        self.debt += REPEATS.0 * parcel.bytes;
                        true
                    }
                    reach => reach == Reach::Gone,
                },
            };
            if gives_up {
                lost.append(&mut parcel.wants);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A server's thread may stop between the two writes, and the second would undo another reader's.
    #[test]
    fn a_parcel_writes_a_shared_bypass_word_once() {
        let mut parcels = Parcels { links: vec![Link::default()], ..Parcels::default() };
        parcels.read(ServerId(0), [(0, 8)], Want::Watermarks);
        for steward in [1, 2, 17] {
            parcels.bypass(ServerId(0), Incarnation(steward));
        }
        assert_eq!(parcels.links[0].gathered[0].bypassed.len(), 2);
    }
}
