//! Says whom the jobs that are late wait for. It only looks, so jobs that are prompt pay nothing for it.

use std::fmt;

use hotshard_format::ids::Incarnation;
use hotshard_format::time::Moment;
use hotshard_reader::Source;

use super::Node;

/// The most that the reader and the origin each name at a time.
const MOST_WAITS: usize = 64;

/// A request that has had no answer for a while.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    /// `None` if it is for many keys, as a check of the floor is.
    pub key: Option<Vec<u8>>,
    pub awaited: Awaited<String>,
    pub since: Moment,
}

/// What a request waits for. `S` names a steward or a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Awaited<S> {
    Steward(S),
    /// It has not been sent to this steward, which has no credit for it or is out of reach.
    Line(S),
    Server(S),
    /// A record, room or another try. It names a server that has stopped answering, if one has.
    Pool(Option<S>),
    /// The node did not run.
    Processor,
}

impl Node {
    /// Some of the requests that have been waiting since before this time.
    pub fn waits(&mut self, before: Moment) -> Vec<Wait> {
        let map = &self.ctx.map;
        let member = |id: Incarnation| {
            map.members
                .get(&id)
                .map_or("that has failed".into(), |row| row.applicant.address.clone())
        };
        let stuck = map
            .servers
            .iter()
            .find(|(id, row)| row.up && self.ctx.pool.is_stuck(**id, self.ctx.now));
        let of_reader = self.reader.waits(before).take(MOST_WAITS).map(|(key, source, since)| {
            let awaited = match source {
                Source::Owner(id) => Awaited::Steward(member(id)),
                Source::Server(id) => map
                    .servers
                    .get(&id)
                    .map_or(Awaited::Pool(None), |row| Awaited::Server(row.address.clone())),
            };
            Wait { key: key.map(Vec::from), awaited, since }
        });
        let of_origin =
            self.origin.waits(&self.ctx, before).take(MOST_WAITS).map(|(key, awaited, since)| {
                let awaited = match awaited {
                    Awaited::Steward(id) => Awaited::Steward(member(id)),
                    Awaited::Line(id) => Awaited::Line(member(id)),
                    _ => Awaited::Pool(stuck.map(|(_, row)| row.address.clone())),
                };
                Wait { key: Some(key), awaited, since }
            });
        of_reader.chain(of_origin).collect()
    }
}

impl fmt::Display for Awaited<String> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Steward(address) => write!(f, "the steward {address}"),
            Self::Line(address) => write!(f, "its turn to go to the steward {address}"),
            Self::Server(address) => write!(f, "the memory server {address}"),
            Self::Pool(None) => f.write_str("the pool"),
            Self::Pool(Some(address)) => {
                write!(f, "the pool, with its silent memory server {address}")
            }
            Self::Processor => f.write_str("a core of this node's host"),
        }
    }
}
