//! Reads the records of whole batches for a node, on another thread.
//!
//! Once every key of a batch has its slot, the rest needs no map, lease or session: a record's
//! checksum alone says whether it is the one that the slot meant. So a busy node hands such batches
//! over, a round at a time, and a memory server gets no more frames for lookups than before.
//!
//! A fetcher knows only the usual case. It gives a batch back unfinished if a record is not the key's
//! or has expired, or if a server is late, and the node then looks those keys up again by itself.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::ids::ServerId;
use hotshard_format::record::Record;
use hotshard_format::time::{Moment, Now};
use hotshard_map::Server;
use hotshard_wire::verb::{DONE, Verb};
use hotshard_wire::{Identity, Role, frame};

use crate::channel::dial::{Dial, Links};
use crate::{Copies, Done, Io, LinkId, Lookups, Ticket};

/// The most reads in a frame. Their records are small, so its reply is at most 2 MiB.
const FRAME_READS: usize = 512;
/// How long a batch may take besides two usual round trips.
const PATIENCE: Duration = Duration::from_millis(5);
/// How many records ahead of the present one memory is asked for.
const AHEAD: usize = 8;

/// A batch whose keys all have an answer or a read.
#[derive(Debug)]
pub struct Located {
    pub ticket: Ticket,
    pub deadline: Moment,
    pub(crate) lookups: Lookups,
    pub(crate) reads: usize,
}

/// The read of one key's record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Read {
    pub at: Address,
    pub offset: u64,
    pub length: u32,
    pub batch: u32,
    pub part: u32,
}

/// One round's batches, on their way from a node to a fetcher. Their jobs are no longer the node's.
#[derive(Debug)]
pub struct Fetch {
    pub batches: Vec<Located>,
    pub(crate) reads: Vec<(ServerId, Vec<Read>)>,
    pub(crate) servers: Arc<BTreeMap<ServerId, Server>>,
    pub(crate) seed: u64,
}

impl Fetch {
    /// The number of frames and of verbs that it takes.
    pub(crate) fn cost(&self) -> (u64, u64) {
        let counts = self.reads.iter().map(|(_, reads)| reads.len());
        (
            counts.clone().map(|reads| reads.div_ceil(FRAME_READS) as u64).sum(),
            counts.sum::<usize>() as u64,
        )
    }
}

struct Sent {
    reads: Vec<Read>,
    /// The number of the batch that its reads call zero.
    first: u64,
    at: Moment,
}

#[derive(Default)]
struct Link {
    dial: Dial,
    out: Vec<u8>,
    sent: VecDeque<Sent>,
}

/// The batches under way, each with the end of its wait. They are numbered as they come.
#[derive(Default)]
struct Batches {
    all: VecDeque<Option<(Located, Moment)>>,
    first: u64,
    done: Vec<Located>,
}

impl Batches {
    #[inline]
    fn place(&mut self, number: u64) -> Option<&mut Option<(Located, Moment)>> {
        self.all.get_mut(number.checked_sub(self.first)? as usize)
    }

    fn give_back(&mut self, number: u64) {
        let batch = self.place(number).and_then(Option::take);
        self.done.extend(batch.map(|(batch, _)| batch));
    }
}

/// Like a node, it has no sockets, threads or clock. A batch that it ends with keys unanswered
/// should be submitted to the node again.
pub struct Fetcher {
    copies: Arc<Copies>,
    checksums: Option<Checksums>,
    servers: Arc<BTreeMap<ServerId, Server>>,
    links: BTreeMap<ServerId, Link>,
    ids: Links,
    batches: Batches,
    /// No batch's wait ends before this.
    next_end: Moment,
    round_trip: Duration,
}

impl Fetcher {
    /// `copies` are the node's, and tell the time by which expiry is judged.
    pub fn new(copies: Arc<Copies>) -> Self {
        let (checksums, servers, links, ids, batches, round_trip) = Default::default();
        Self {
            copies,
            checksums,
            servers,
            links,
            ids,
            batches,
            next_end: Moment::NEVER,
            round_trip,
        }
    }

    pub fn submit(&mut self, fetch: Fetch, now: Now) {
        self.checksums.get_or_insert_with(|| Checksums::new(fetch.seed));
        self.servers = fetch.servers;
        let first = self.batches.first + self.batches.all.len() as u64;
        for batch in fetch.batches {
            let patience =
                if batch.reads == 0 { Duration::ZERO } else { PATIENCE + 2 * self.round_trip };
            let end = batch.deadline.min(now.moment + patience);
            self.next_end = self.next_end.min(end);
            self.batches.all.push_back(Some((batch, end)));
        }
        for (server, reads) in fetch.reads {
            let link = self.links.entry(server).or_default();
            for reads in reads.chunks(FRAME_READS) {
                let start = frame::begin(&mut link.out);
                for &Read { offset, length, .. } in reads {
                    Verb::Read { offset, length }.encode(&mut link.out);
                }
                frame::end(&mut link.out, start);
                link.sent.push_back(Sent { reads: reads.to_vec(), first, at: now.moment });
            }
        }
    }

    fn find(&self, id: LinkId) -> Option<ServerId> {
        self.links.iter().find(|(_, link)| link.dial.is(id)).map(|(&server, _)| server)
    }

    pub fn connected(&mut self, id: LinkId, remote: Identity, now: Now) {
        let Some(server) = self.find(id) else { return };
        let expected = self.servers.get(&server).map(|row| row.incarnation);
        match self.links.get_mut(&server) {
            Some(link)
                if remote.role == Role::MemoryServer && Some(remote.incarnation) == expected =>
            {
                link.dial.opened(id, &mut self.ids);
            }
            _ => self.close(server, now.moment),
        }
    }

    pub fn closed(&mut self, id: LinkId, now: Now) {
        self.find(id).into_iter().for_each(|server| self.close(server, now.moment));
    }

    fn close(&mut self, server: ServerId, now: Moment) {
        let Some(link) = self.links.get_mut(&server) else { return };
        link.dial.close(now, &mut self.ids);
        link.out.clear();
        for Sent { reads, first, .. } in link.sent.drain(..) {
            reads.iter().for_each(|read| self.batches.give_back(first + u64::from(read.batch)));
        }
    }

    pub fn received(&mut self, id: LinkId, body: &[u8], now: Now) {
        let Some(server) = self.find(id) else { return };
        let link = self.links.get_mut(&server).expect("it was just found");
        let is_reply = |sent: &mut Sent| {
            let length: usize = sent.reads.iter().map(|read| read.length as usize).sum();
            body.first() == Some(&DONE) && body.len() == 1 + length
        };
        let Some(sent) = link.sent.pop_front_if(is_reply) else {
            return self.close(server, now.moment);
        };
        link.dial.works();
        self.round_trip = (self.round_trip * 15 + (now.moment - sent.at)) / 16;
        self.take_records(&sent, &body[1..], now);
    }

    fn take_records(&mut self, sent: &Sent, mut results: &[u8], now: Now) {
        let checksums = self.checksums.as_ref().expect("a fetch came before its replies");
        let wall = self.copies.doubted_from(now);
        let number = |read: &Read| sent.first + u64::from(read.batch);
        for (index, read) in sent.reads.iter().enumerate() {
            if let Some(later) = sent.reads.get(index + AHEAD)
                && let Some(Some((batch, _))) = self.batches.place(number(later))
            {
                batch.lookups.prefetch_item(later.part as usize);
                batch.lookups.prefetch_key(later.part as usize);
                batch.lookups.expect(later.length);
            }
            let bytes = results.split_off(..read.length as usize).expect("the length was checked");
            let Some(Some((batch, _))) = self.batches.place(number(read)) else { continue };
            let part = read.part as usize;
            if let Some(record) = Record::decode(bytes, read.at, checksums)
                && record.key == batch.lookups.key(part)
                && !record.has_expired(wall)
            {
                batch.lookups.set_content(part, Ok(Some(record.content())));
            }
            batch.reads -= 1;
            if batch.reads == 0 {
                self.batches.give_back(number(read));
            }
        }
    }

    /// Gives out all output. Returns when to call it again at the latest.
    pub fn poll(&mut self, now: Now, io: &mut impl Io) -> Moment {
        let mut wake = self.send(now.moment, io);
        if now.moment >= self.next_end {
            let late =
                self.batches.all.iter_mut().filter_map(|it| it.take_if(|it| it.1 <= now.moment));
            self.batches.done.extend(late.map(|(batch, _)| batch));
            self.next_end =
                self.batches.all.iter().flatten().map(|it| it.1).min().unwrap_or(Moment::NEVER);
        }
        while self.batches.all.pop_front_if(|first| first.is_none()).is_some() {
            self.batches.first += 1;
        }
        if !self.batches.all.is_empty() {
            wake = wake.min(self.next_end);
        }
        for Located { ticket, mut lookups, .. } in self.batches.done.drain(..) {
            lookups.was_fetched = true;
            io.complete(ticket, Done::Lookups(lookups));
        }
        wake
    }

    /// A link is dialled only while it has reads, and shows no incarnation, since it never writes.
    fn send(&mut self, now: Moment, io: &mut impl Io) -> Moment {
        let stuck = |(&server, link): (&ServerId, &Link)| {
            let late =
                link.sent.front().is_some_and(|sent| now - sent.at >= crate::channel::pool::BROKEN);
            (late || !self.servers.contains_key(&server)).then_some(server)
        };
        for server in Vec::from_iter(self.links.iter().filter_map(stuck)) {
            self.close(server, now);
        }
        self.links.retain(|server, _| self.servers.contains_key(server));
        let mut wake = Moment::NEVER;
        for (server, link) in self.links.iter_mut().filter(|(_, link)| !link.out.is_empty()) {
            if let Some(id) = link.dial.open() {
                io.send(id, &link.out);
                link.out.clear();
            } else {
                let (address, local) =
                    (&self.servers[server].address, Identity::anonymous(Role::Node));
                link.dial.poll(now, address, local, &mut self.ids, io);
                wake = now + PATIENCE;
            }
        }
        self.ids.flush(io);
        wake
    }
}
