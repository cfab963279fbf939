//! What tells a reader whether a slot that it found in a table is published.
//!
//! A change reaches the tables one after the other, and is published once all of them have it. So a reader
//! believes only a *settled* slot: one whose version is at most its shard's [start](Shard::start), or at most
//! the *watermark* that the shard's steward has posted. Every server has a place for each seat's watermark.
//!
//! A post has a check of 49 bits that covers the cluster's seed, the incarnation and the number. Damage, or
//! the post of another life in the same seat, passes that once in 2^49 times. A post that is late or lost only
//! leaves slots unsettled.

use hotshard_format::ids::{BatchNumber, Incarnation, Seat, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_wire::region::{WATERMARK_BYTES, WATERMARK_SEATS, watermark};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Map, Shard};

/// A watermark as a server holds it.
pub type Post = [u8; WATERMARK_BYTES];

/// The highest watermark that a reader has heard of each steward.
#[derive(Clone, Debug, Default)]
pub struct Watermarks(FxHashMap<Incarnation, u64>);

/// The nodes that may steward a shard and have a place for a watermark.
fn stewards(map: &Map) -> impl Iterator<Item = (Incarnation, Seat)> {
    let members = map.members.iter().filter(|(_, row)| row.applicant.index_budget > 0);
    let evicted = map.recoveries.iter().filter(|(_, row)| !row.done);
    let all =
        members.map(|(id, row)| (*id, row.seat)).chain(evicted.map(|(id, row)| (*id, row.seat)));
    all.filter(|(_, seat)| seat.0 < WATERMARK_SEATS)
}

impl Shard {
    /// What its steward must at least add to the numbers of its batches from `next` on, to get their versions.
    /// Versions zero and one are left for slots that are unused and lost.
    pub fn lead_at(&self, next: BatchNumber) -> u64 {
        (self.start.max(1) + 1).saturating_sub(next.0)
    }
}

impl Watermarks {
    /// The post by which `steward` says that all its changes up to this version are published.
    pub fn post(map: &Map, steward: Incarnation, version: u64) -> Post {
        let covered = u128::from(steward.0) << 64 | u128::from(version);
        let check = xxh3_64_with_seed(&covered.to_le_bytes(), map.settings.seed);
        let bits = u128::from(check) << Slot::VERSION_BITS | u128::from(version);
        *bits.to_le_bytes().first_chunk().expect("a post is shorter")
    }

    /// Where the watermark for a change in this server's tables is posted first. It is one server for each side,
    /// since a post at once takes a frame.
    pub fn board(map: &Map, server: ServerId) -> ServerId {
        let side = map.side_of(server);
        let mut near = map.servers.iter().filter(|(_, row)| row.up && Some(row.berth.side) == side);
        near.next().map_or(server, |(id, _)| *id)
    }

    /// The offset and the length of the read, on any server, that covers every node which may steward.
    pub fn read(map: &Map) -> (u64, u32) {
        let seats = stewards(map).map(|(_, seat)| seat.0 + 1).max().unwrap_or(1);
        (watermark(0), u32::from(seats) * WATERMARK_BYTES as u32)
    }

    /// Takes in the result of such a read, which may have been sent by any other map.
    pub fn heard(&mut self, map: &Map, words: &[u8]) {
        let (posts, _) = words.as_chunks::<WATERMARK_BYTES>();
        let mut count = 0;
        for (steward, seat) in stewards(map) {
            let (Some(post), known) = (posts.get(seat.index()), self.0.entry(steward).or_default())
            else {
                continue;
            };
            let word = u64::from_le_bytes(*post.first_chunk().expect("a post is longer"));
            let version = word % (1 << Slot::VERSION_BITS);
            if version > *known && *post == Self::post(map, steward, version) {
                *known = version;
            }
            count += 1;
        }
        if self.0.len() > count {
            self.0.retain(|known, _| stewards(map).any(|(steward, _)| steward == *known));
        }
    }

    /// Whether a slot of this version, from a current table of the shard, is published. The row must be
    /// that of the map by which the lookup is judged.
    #[inline]
    pub fn settles(&self, shard: &Shard, version: u64) -> bool {
        self.settles_for(shard.placement.steward, shard.start, version)
    }

    /// The same, for a shard with this steward and start.
    #[inline]
    pub fn settles_for(&self, steward: Incarnation, start: u64, version: u64) -> bool {
        version <= start
            || self.0.get(&steward).is_some_and(|mark| version <= *mark)
            || !upheld(Rule::OnlySettled)
            || !upheld(Rule::OwnWatermark) && self.0.values().any(|mark| version <= *mark)
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::MapVersion;

    use super::*;
    use crate::{Applicant, Member, MemberState, Placement, Recovery, Tables};

    const STEWARD: Incarnation = Incarnation(9);

    fn join(map: &mut Map, id: Incarnation, seat: u16, index_budget: u64) {
        let applicant = Applicant {
            nonce: 0,
            release: hotshard_wire::Release::THIS,
            redis_address: None,
            address: String::new(),
            index_budget,
        };
        let (seat, state, trim) = (Seat(seat), MemberState::Active, BatchNumber(0));
        map.members.insert(id, Member { applicant, seat, state, trim, allocations: 0, rack: None });
    }

    /// The highest version that is settled in a shard of the steward in seat 1, whose start is 5.
    fn settled(marks: &mut Watermarks, map: &Map, post: Post) -> u64 {
        let (placement, tables) =
            (Placement { steward: STEWARD, owned: false }, Tables::new(MapVersion(0), 1, []));
        let (epoch, draft, retabled, handed_over) = Default::default();
        let shard = Shard { placement, epoch, tables, draft, retabled, handed_over, start: 5 };
        marks.heard(map, [Post::default(), post].as_flattened());
        (0..1000).take_while(|version| marks.settles(&shard, *version)).last().unwrap()
    }

    #[test]
    fn only_the_stewards_own_whole_post_settles_more_than_the_start() {
        let (mut map, mut marks) = (Map::default(), Watermarks::default());
        join(&mut map, STEWARD, 1, 1);
        let post = Watermarks::post(&map, STEWARD, 70);
        let mut other = map.clone();
        other.settings.seed = 1;
        let foreign = [(&map, Incarnation(8)), (&other, STEWARD)];
        let foreign = foreign.map(|(map, steward)| Watermarks::post(map, steward, 70));
        let flipped = (0..8 * WATERMARK_BYTES).map(|bit| {
            let mut post = post;
            post[bit / 8] ^= 1 << (bit % 8);
            post
        });
        for bad in flipped.chain(foreign) {
            assert_eq!(settled(&mut marks, &map, bad), 5);
        }
        assert_eq!(settled(&mut marks, &map, post), 70);
        assert_eq!(settled(&mut marks, &map, Watermarks::post(&map, STEWARD, 60)), 70);
    }

    #[test]
    fn an_evicted_steward_is_heard_until_its_shards_are_dealt_out() {
        let (mut map, mut marks) = (Map::default(), Watermarks::default());
        join(&mut map, Incarnation(1), 7, 0);
        join(&mut map, Incarnation(2), WATERMARK_SEATS, 1);
        let (trim, recoverer, attempt, room, tail, done) = Default::default();
        let row = Recovery { seat: Seat(1), trim, recoverer, attempt, room, tail, done };
        map.recoveries.insert(STEWARD, row);
        assert_eq!(Watermarks::read(&map), (watermark(0), 2 * WATERMARK_BYTES as u32));
        let post = Watermarks::post(&map, STEWARD, 70);
        assert_eq!(settled(&mut marks, &map, post), 70);
        map.recoveries.get_mut(&STEWARD).unwrap().done = true;
        assert_eq!(settled(&mut marks, &map, post), 5);
    }
}
