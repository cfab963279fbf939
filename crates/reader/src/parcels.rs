//! The requests that gather for each memory server and owner, and those that are on their way.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::time::Duration;

use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, ServerId, ShardId};
use hotshard_format::location;
use hotshard_format::peer::Message;
use hotshard_format::time::Moment;
use hotshard_map::{Extent, Map};
use hotshard_wire::prefetch::claim;
use hotshard_wire::region;
use hotshard_wire::verb::{Encoded, Verb};
use rustc_hash::FxHashMap;

use crate::batch::Key;
use crate::circles::CheckNumber;
use crate::{Host, Reach};

/// A parcel takes no more requests once its results are this long.
const FULL: usize = 128 << 10;
/// The memory for a parcel's requests is loaded this many bytes before it is written.
const AHEAD: usize = 128;
/// The emptied parcels that are kept for their memory.
const SPARE: usize = 64;

/// Names a parcel, for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ParcelId(pub u64);

/// Stands for a replica that is missing. It is never chosen.
pub(crate) const NOWHERE: Extent = Extent { server: ServerId(u32::MAX), offset: 0 };

/// What a result is.
#[derive(Clone, Copy, Debug)]
#[repr(u64)]
pub(crate) enum Step {
    Home,
    /// Both overflow buckets.
    Overflow,
    /// The home and both overflow buckets.
    All,
    /// The cell at this position, where the key's slot was last seen.
    Cell(u32),
    /// The same cell in the other table, and whether this is the second such read.
    Other(u32, bool),
    Location,
    /// Nothing but an owner's reply, before which it would have taken its grant back.
    Silence,
    Record(Address),
    /// This and the following are for [no key](Key::NONE). It is a record that any number of keys may wait for.
    Shared(Address),
    Floor(CheckNumber),
    Watermarks,
    /// Any reply of a steward whose watermark is late.
    Presence,
    /// Some of this shard's overflow buckets.
    Sweep(ShardId),
    /// Their tags, from its owner. It has a parcel to itself, since the length is not known.
    Tags(ShardId),
}

/// A request whose result has not come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Want {
    pub key: Key,
    pub step: Step,
    /// Of the result.
    pub length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Server(ServerId),
    Owner(Incarnation),
}

/// Requests whose results come back together.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Parcel {
    pub wants: Vec<Want>,
    reads: Encoded,
    bytes: usize,
    /// The offsets of the bypass words that are changed after those. Two stewards may share one.
    bypassed: Vec<u64>,
    fingerprints: Vec<u8>,
}

impl Parcel {
    fn send(&mut self, host: &mut impl Host, server: ServerId, id: ParcelId) -> bool {
        if !self.bypassed.is_empty() {
            let mut members = host.map().members.iter();
            let Some((me, _)) = members.find(|(_, row)| Some(row.seat) == host.seat()) else {
                return false;
            };
            // No word ever gets the same value twice, so a write that comes late cannot hide another.
            let bytes = &(me.0.rotate_right(24) ^ id.0).to_le_bytes();
            self.bypassed.iter().for_each(|&offset| self.reads.push(Verb::Write { offset, bytes }));
        }
        host.send(server, &self.reads, id)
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

/// What a read on a server costs: twice its [`Reach`], and one more on the far side.
type Cost = u8;
const GONE: Cost = 2 * Reach::Gone as u8;

#[derive(Default)]
pub(crate) struct Parcels {
    /// By the server's id, as of the last survey.
    costs: Vec<Cost>,
    /// By the server's id, the parcel that takes further reads. Those that take no more leave before it.
    open: Vec<Parcel>,
    full: Vec<(ServerId, Parcel)>,
    /// The servers for which reads have gathered.
    laden: Vec<ServerId>,
    for_owners: FxHashMap<Incarnation, Parcel>,
    sent: FxHashMap<ParcelId, Sent>,
    last: ParcelId,
    /// Of the results of all that is gathered or sent.
    pub bytes: usize,
    spare: Vec<Parcel>,
}

impl Parcels {
    /// Moves on to ids that the node's first reader never reaches.
    pub fn number_apart(&mut self) {
        self.last.0 |= 1 << 62;
    }

    /// Takes note of how well each server answers.
    pub fn survey(&mut self, host: &impl Host) {
        let map = host.map();
        let side = host.seat().and_then(|seat| map.side_for(seat));
        let servers = map.servers.last_key_value().map_or(0, |(id, _)| id.index() + 1);
        self.open.resize_with(servers.max(self.open.len()), Parcel::default);
        self.costs.clear();
        self.costs.resize(servers, GONE);
        for (&id, row) in &map.servers {
            let is_far = side.is_some_and(|it| it != row.berth.side);
            self.costs[id.index()] = 2 * host.reach(id) as u8 + u8::from(is_far);
        }
    }

    #[inline(always)]
    fn cost(&self, server: ServerId) -> Cost {
        self.costs.get(server.index()).copied().unwrap_or(GONE)
    }

    /// As of the last survey.
    pub fn reach(&self, server: ServerId) -> Reach {
        [Reach::Prompt, Reach::Slow, Reach::Stuck, Reach::Gone][usize::from(self.cost(server) / 2)]
    }

    /// The replica to read. Between equals, the lowest bit of `toss` decides.
    #[inline(always)]
    pub fn choose(&self, [one, other]: [Extent; 2], toss: u32) -> Option<Extent> {
        let (first, second) = (self.cost(one.server), self.cost(other.server));
        let is_other = second < first + (toss & 1) as u8;
        let server = select_unpredictable(is_other, other.server, one.server);
        let offset = select_unpredictable(is_other, other.offset, one.offset);
        (first.min(second) < GONE).then_some(Extent { server, offset })
    }

    /// The server to read a record from, and the offset there.
    #[inline(always)]
    pub fn replica(&self, map: &Map, at: Address, toss: u32) -> Option<(ServerId, u64)> {
        let replicas = &map.segment(at.segment).filter(|row| row.born == at.born)?.replicas;
        let whole = |nth| match replicas.get::<usize>(nth) {
            Some(&it) if map.owed.is_empty() || !map.owes(at.segment, it.server) => it,
            _ => NOWHERE,
        };
        let replica = self.choose([whole(0), whole(1)], toss)?;
        Some((replica.server, replica.offset + u64::from(at.offset)))
    }

    /// Adds reads, each an offset and a length, for a server that was surveyed.
    #[inline(always)]
    pub fn read<const N: usize>(
        &mut self,
        server: ServerId,
        ranges: [(u64, u32); N],
        key: Key,
        step: Step,
    ) {
        if !(1..FULL).contains(&self.open[server.index()].bytes) {
            self.open_for(server);
        }
        let (parcel, mut length) = (&mut self.open[server.index()], 0);
        for (offset, bytes) in ranges {
            parcel.reads.push(Verb::Read { offset, length: bytes });
            length += bytes;
        }
        parcel.wants.push(Want { key, step, length });
        claim(parcel.wants.as_ptr_range().end.wrapping_byte_add(AHEAD), 1);
        claim(parcel.reads.bytes().as_ptr_range().end.wrapping_byte_add(AHEAD), 1);
        parcel.bytes += length as usize;
        self.bytes += length as usize;
    }

    /// The bytes of the results that a surveyed server is about to be asked for.
    pub fn gathered(&self, server: ServerId) -> usize {
        let full = self.full.iter().filter(|(to, _)| *to == server).map(|(_, parcel)| parcel.bytes);
        full.sum::<usize>() + self.open[server.index()].bytes
    }

    #[cold]
    fn open_for(&mut self, server: ServerId) {
        let spare = self.spare.pop().unwrap_or_default();
        claim(spare.wants.as_ptr(), AHEAD);
        claim(spare.reads.bytes().as_ptr(), AHEAD);
        match std::mem::replace(&mut self.open[server.index()], spare) {
            Parcel { bytes: 0, .. } => self.laden.push(server),
            full => self.full.push((server, full)),
        }
    }

    /// Asks an owner where a key is, or only for a reply if it has granted that.
    #[inline]
    pub fn ask(&mut self, owner: Incarnation, key: Key, is_granted: bool) {
        let parcel =
            self.for_owners.entry(owner).or_insert_with(|| self.spare.pop().unwrap_or_default());
        if is_granted {
            return parcel.wants.push(Want { key, step: Step::Silence, length: 0 });
        }
        parcel.fingerprints.extend_from_slice(&key.of.0.to_le_bytes());
        parcel.wants.push(Want { key, step: Step::Location, length: location::BYTES as u32 });
        parcel.bytes += location::BYTES;
        self.bytes += location::BYTES;
    }

    /// Asks an owner at once for the tags in some buckets, unless it is late with an earlier reply.
    pub fn ask_for_tags(
        &mut self,
        host: &mut impl Host,
        owner: Incarnation,
        shard: ShardId,
        buckets: Range<u32>,
    ) -> bool {
        self.last.0 += 1;
        let is_sent = self.is_overdue(owner) != Some(true)
            && host.ask(owner, &Message::Tags(self.last.0, shard, buckets));
        if is_sent {
            let mut parcel = self.spare.pop().unwrap_or_default();
            parcel.wants.push(Want { key: Key::NONE, step: Step::Tags(shard), length: 0 });
            let (to, at) = (Source::Owner(owner), host.now());
            self.sent.insert(self.last, Sent { to, at, was_last_resort: false, parcel });
        }
        is_sent
    }

    /// Changes the steward's bypass word after the read that was just added for this server.
    pub fn bypass(&mut self, server: ServerId, steward: Incarnation) {
        let parcel = &mut self.open[server.index()];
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
        let want = Want { key: Key::NONE, step: Step::Presence, length: 0 };
        self.for_owners.entry(owner).or_default().wants.push(want);
    }

    pub fn has_gathered(&self) -> bool {
        !self.laden.is_empty() || !self.for_owners.is_empty()
    }

    pub fn are_awaited(&self) -> bool {
        self.sent.values().any(|sent| !sent.parcel.wants.is_empty())
    }

    /// Owners do not count, since they answer only when they next look at their sockets.
    pub fn awaited_since(&self) -> Moment {
        let of_servers = self.sent.values().filter(|sent| matches!(sent.to, Source::Server(_)));
        let awaited = of_servers.filter(|sent| !sent.parcel.wants.is_empty());
        awaited.map(|sent| sent.at).min().unwrap_or(Moment::NEVER)
    }

    /// The requests that were sent before this time and are still awaited, a few for each parcel.
    pub fn sent_before(&self, time: Moment) -> impl Iterator<Item = (Key, Source, Moment)> {
        const EACH: usize = 8;
        let late = self.sent.values().filter(move |sent| sent.at <= time);
        late.flat_map(|sent| {
            sent.parcel.wants.iter().take(EACH).map(|it| (it.key, sent.to, sent.at))
        })
    }

    /// The owners that owe a reply, each with when it was asked and whether any key still waits for it.
    pub fn owed_by_owners(&self) -> impl Iterator<Item = (Incarnation, Moment, bool)> {
        self.sent.values().filter_map(|sent| match sent.to {
            Source::Owner(owner) => Some((owner, sent.at, !sent.parcel.wants.is_empty())),
            Source::Server(_) => None,
        })
    }

    /// How long the latest server and the latest owner have kept keys waiting.
    pub fn longest_waits(&self, now: Moment) -> [Duration; 2] {
        let mut longest = [Duration::ZERO; 2];
        for sent in self.sent.values().filter(|sent| !sent.parcel.wants.is_empty()) {
            let of_kind = &mut longest[usize::from(matches!(sent.to, Source::Owner(_)))];
            *of_kind = (now - sent.at).max(*of_kind);
        }
        longest
    }

    /// Sends all that has gathered, and returns the number of links. What the host refuses is added to `lost`.
    pub fn send(&mut self, host: &mut impl Host, lost: &mut Vec<Want>) -> usize {
        let links = self.laden.len() + self.for_owners.len();
        let mut send = |to, mut parcel: Parcel| {
            self.last.0 += 1;
            let is_sent = match to {
                Source::Server(server) => parcel.send(host, server, self.last),
                Source::Owner(owner) => {
                    host.ask(owner, &Message::Locate(self.last.0, &parcel.fingerprints))
                }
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
        self.full.drain(..).for_each(|(server, parcel)| send(Source::Server(server), parcel));
        for server in self.laden.drain(..) {
            send(Source::Server(server), std::mem::take(&mut self.open[server.index()]));
        }
        self.for_owners.drain().for_each(|(owner, parcel)| send(Source::Owner(owner), parcel));
        links
    }

    pub fn take(&mut self, id: ParcelId) -> Option<(Source, Parcel)> {
        let Sent { to, parcel, .. } = self.sent.remove(&id)?;
        self.bytes -= parcel.bytes;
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
    pub fn give_up(&mut self, host: &impl Host, patience: Duration, lost: &mut Vec<Want>) {
        let awaited = self.sent.values_mut().filter(|sent| !sent.parcel.wants.is_empty());
        for Sent { to, at, was_last_resort, parcel } in awaited {
            let gives_up = match *to {
                Source::Owner(_) => host.looked() - *at >= patience,
                Source::Server(server) => match host.reach(server) {
                    Reach::Stuck => !*was_last_resort && host.may_hedge(),
                    reach => reach == Reach::Gone,
                },
            };
            if gives_up {
                host.charge_repeat(parcel.wants.len().max(parcel.reads.count()), parcel.bytes);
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
        let mut parcels = Parcels { open: vec![Parcel::default()], ..Parcels::default() };
        parcels.read(ServerId(0), [(0, 8)], Key::NONE, Step::Watermarks);
        for steward in [1, 2, 17] {
            parcels.bypass(ServerId(0), Incarnation(steward));
        }
        assert_eq!(parcels.open[0].bypassed.len(), 2);
    }
}
