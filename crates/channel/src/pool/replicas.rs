//! Chooses the replica of a segment to read, and hedges on the other.

use hotshard_format::checksum::Address;
use hotshard_format::ids::ServerId;
use hotshard_map::{Counters, Map};
use hotshard_wire::verb::Verb;

use super::{Pool, Token, Unreadable};

/// The most bad replicas that are remembered. One that is forgotten is just read again.
const BAD_REPLICAS: usize = 1 << 14;

impl<T: Token> Pool<T> {
    /// Orders servers for a read, the best first.
    pub fn rank(&self, id: ServerId) -> (bool, bool) {
        (!self.is_prompt(id), !self.is_healthy(id))
    }

    /// Reads from the replica that is likely to answer first.
    #[inline]
    pub fn read_segment(
        &mut self,
        map: &Map,
        at: Address,
        length: u32,
        token: T,
    ) -> Result<(), Unreadable> {
        let (server, offset) = self.best_replica(map, at)?;
        if !self.servers[server].takes(&token)
            || token.refused_at().is_some() && self.lacks_room_for(length)
        {
            return Err(Unreadable::ForNow);
        }
        self.push(server, &[Verb::Read { offset, length }], token);
        Ok(())
    }

    /// The same for several parts of the segment that begins at `start`. It gives the server that was asked.
    pub fn read_parts(
        &mut self,
        map: &Map,
        start: Address,
        parts: &[std::ops::Range<u32>],
        token: T,
    ) -> Option<ServerId> {
        let (server, base) = self.best_replica(map, start).ok()?;
        let reads = parts
            .iter()
            .map(|it| Verb::Read { offset: base + u64::from(it.start), length: it.end - it.start });
        let id = self.servers[server].id;
        self.send(id, &Vec::from_iter(reads), token).then_some(id)
    }

    /// Makes the next read of this address go to the other replica. By chance alone, a request that needs
    /// several damaged records might never get the good replica of each.
    pub fn avoid_replica(&mut self, server: ServerId, at: Address) {
        if self.bad_replicas.len() >= BAD_REPLICAS {
            self.bad_replicas.clear();
        }
        self.bad_replicas.insert(at, server);
    }

    /// The replica that is likely to answer first: its server's place in the pool, and the offset there.
    #[inline]
    fn best_replica(&mut self, map: &Map, at: Address) -> Result<(usize, u64), Unreadable> {
        let segment = map.segment(at.segment).filter(|segment| segment.born == at.born);
        let replicas = &segment.ok_or(Unreadable::ForNow)?.replicas;
        if replicas.is_empty() {
            return Err(Unreadable::Lost);
        }
        self.turn ^= 1;
        let (bad, side) = (self.bad_replicas.get(&at).copied(), map.side_for(self.seat));
        let ready = replicas.iter().enumerate().filter_map(|(which, replica)| {
            let position = self.position(replica.server)?;
            let server = &self.servers[position];
            let trouble = usize::from(server.is_full(1)) + usize::from(server.slow);
            let trouble =
                trouble + usize::from(server.late) + 4 * usize::from(bad == Some(replica.server));
            let far = usize::from(side.is_some() && side != map.side_of(replica.server));
            let cost = (trouble << 40 | far << 39 | server.outstanding << 1) + (which ^ self.turn);
            let is_readable = server.ready && !map.owes(at.segment, replica.server);
            is_readable.then_some((cost, position, replica.offset + u64::from(at.offset)))
        });
        let (_, position, offset) =
            ready.min_by_key(|replica| replica.0).ok_or(Unreadable::ForNow)?;
        Ok((position, offset))
    }

    /// Moves the segment reads that wait on a stuck server to their other replicas, if those links have room.
    /// Unless it `is_gone`, only as many as the budget allows.
    pub(super) fn hedge(&mut self, slow: usize, is_gone: bool, map: &Map, counters: &mut Counters) {
        let mut sent = std::mem::take(&mut self.servers[slow].sent);
        for (token, length) in sent.iter_mut().flat_map(|sent| &mut sent.tokens) {
            if self.budget.is_spent() && !is_gone {
                break;
            }
            if let Some(at) = token.address()
                && let Ok((other, offset)) = self.best_replica(map, at)
                && self.servers[other].is_healthy()
                && !self.servers[other].is_full(1)
                && !self.lacks_room_for(*length)
            {
                let token = std::mem::take(token);
                self.push(other, &[Verb::Read { offset, length: *length }], token);
                self.budget.charge(1, *length as usize);
                counters.hedges += 1;
            }
        }
        self.servers[slow].sent = sent;
    }
}
