//! Says whom the jobs that are late wait for. It only looks, so jobs that are prompt pay nothing for it.

use hotshard_format::ids::Incarnation;
use hotshard_format::time::Moment;
use hotshard_reader::Source;

use super::Node;
use crate::Awaited;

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
