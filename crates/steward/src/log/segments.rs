//! The segments that this node appends to. It keeps spares, so that neither an election nor any one
//! slow server stops its writes.

use std::time::Duration;

use hotshard_channel::pace::{Every, Rate};
use hotshard_channel::pool::Pool;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::checksum::Address;
use hotshard_format::footer::FOOTER;
use hotshard_format::ids::{BatchNumber, MapVersion, SegmentId, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::{Extents, LEAST_SPARES, Map, Member, Proposal, SegmentState};
use smallvec::SmallVec;

use crate::Steward;
use crate::log::first_footers::{FirstFooters, Preparer};
use crate::log::footers::Trimmed;
use crate::log::streams::Stream;

/// Beside two for the streams to fill, keep as many as were filled in this long, up to `MOST` in all. Relocations can
/// wait for an election, so what they fill counts only for [`NOTICE`].
const AHEAD: Duration = Duration::from_millis(300);
const MOST: usize = 16;
/// A segment's successor is asked for about this long before it is full, so that the coordinators need not hurry.
const NOTICE: Duration = Duration::from_millis(100);
/// No write begins while this many closed segments are unsealed, since a recovery has to read them all.
const UNSEALED: usize = 80;
/// A segment that has taken no missed change for this long is for any stream again.
const MISSED_LULL: Duration = Duration::from_secs(1);

struct Open {
    /// Where the next batch goes.
    next: Address,
    replicas: Extents,
    /// The batches that were committed in it are before this.
    needed: BatchNumber,
    trimmed: Trimmed,
    closed: bool,
    /// Until the map says that it is footed.
    first_footers: Option<FirstFooters>,
    /// That of its first batch, unless missed changes have taken it over.
    stream: Option<Stream>,
    /// When it last took missed changes.
    missed: Option<Moment>,
}

impl Open {
    fn takes_appends(&self) -> bool {
        !self.closed && self.first_footers.is_none()
    }

    fn room(&self, ctx: &Context) -> usize {
        if self.closed {
            0
        } else {
            (ctx.map.settings.segment_bytes - self.next.offset) as usize - FOOTER
        }
    }

    /// Whether records should stay out of it, since they would be kept from the cleaner too.
    fn is_for_missed(&self) -> bool {
        self.stream == Some(Stream::Missed)
    }

    fn is_for_feed(&self) -> bool {
        self.stream == Some(Stream::Feed)
    }

    /// Whether a stale table may need it. What was not committed here is appended elsewhere.
    fn has_missed(&self) -> bool {
        self.missed.is_some() && self.needed > BatchNumber(0)
    }

    fn is_on(&self, server: ServerId) -> bool {
        self.replicas.iter().any(|replica| replica.server == server)
    }
}

#[derive(Default)]
pub struct Segments {
    /// The oldest first.
    open: Vec<Open>,
    /// Until when each that was lately filled counts, and whether it was by relocations.
    filled: Vec<(Moment, bool)>,
    /// The spares that relocations must leave.
    for_puts: usize,
    /// Of bytes.
    appending: Rate,
    /// Something changed that may call for more segments.
    stale: bool,
    /// A segment with no more room than this is no spare.
    wanted: usize,
    /// What it has last seen of [`hotshard_map::Map::packed`].
    packed: Option<MapVersion>,
    /// It has all the segments that it wants, and lacks only a successor for one.
    is_ahead: bool,
    allocations: u64,
    allocating: Every,
    preparer: Preparer,
    sealing: Every,
}

impl Segments {
    /// Follows one segment's row in the map.
    pub fn follow(&mut self, ctx: &Context, id: SegmentId) {
        let own = ctx.map.segment(id).filter(|row| row.state == SegmentState::Open(ctx.me));
        self.open.retain(|open| {
            open.next.segment != id || own.is_some_and(|row| row.born == open.next.born)
        });
        if let Some(row) = own.filter(|_| self.open.iter().all(|open| open.next.segment != id)) {
            self.wanted = 0;
            let next = Address { segment: id, born: row.born, offset: 0 };
            self.open.push(Open {
                next,
                replicas: row.replicas.clone(),
                needed: BatchNumber(0),
                trimmed: Trimmed::default(),
                closed: false,
                first_footers: Some(FirstFooters::default()),
                stream: None,
                missed: None,
            });
        }
    }

    /// Closes the segments with a replica on a server that may take no more appends, and lets those
    /// that are footed take some.
    pub fn follow_servers(&mut self, ctx: &Context) {
        for open in &mut self.open {
            open.closed |= !ctx.map.is_whole(&open.replicas);
            open.first_footers.take_if(|_| ctx.map.is_footed(open.next.segment));
        }
        self.stale = true;
    }

    /// A write on the broken link may be missing, and recovery would stop reading at the gap. A first
    /// footer may also come late, and replace a newer one.
    pub fn link_broke(&mut self, server: ServerId) {
        let awaits = |open: &Open| open.first_footers.as_ref().is_some_and(|it| it.awaits(server));
        if self.open.iter().any(|open| !open.closed && awaits(open)) {
            self.preparer.failed();
        }
        for open in self.open.iter_mut().filter(|open| open.is_on(server)) {
            open.closed |= open.next.offset > 0 || awaits(open);
        }
        self.stale = true;
    }

    /// Finds room for a batch on two prompt servers, or else two healthy ones, or unless it is a `hedge`, on any two. Streams
    /// share a segment only if there is no other.
    pub fn place(
        &mut self,
        ctx: &Context,
        (batch, stream): (BatchNumber, Stream),
        length: u32,
        hedge: bool,
    ) -> Option<(Address, Extents)> {
        let notice = self.notice(ctx);
        loop {
            let first = |usable: &dyn Fn(ServerId) -> bool| {
                let fit = self.open.iter().enumerate().filter(|(_, open)| {
                    open.takes_appends()
                        && open.replicas.iter().all(|replica| usable(replica.server))
                });
                let rank = |open: &Open| {
                    // A ledger that is away holds all of a segment that has a page.
                    let is_for_feed = open.is_for_feed();
                    (
                        open.stream != Some(stream),
                        open.stream.is_some(),
                        open.is_for_missed(),
                        is_for_feed,
                    )
                };
                fit.min_by_key(|(_, open)| rank(open)).map(|(at, _)| at)
            };
            let at = first(&|server| ctx.pool.is_prompt(server))
                .or_else(|| first(&|server| ctx.pool.is_healthy(server)))
                .or_else(|| first(&|server| !hedge && ctx.pool.is_ready(server)))?;
            let takes_over = stream == Stream::Feed && self.of_feed() < most_of_feed(&ctx.map);
            let open = &mut self.open[at];
            let address = open.next;
            if length as usize <= open.room(ctx) {
                open.next = address.plus(length);
                open.trimmed.placed(batch, address.offset..open.next.offset);
                if stream == Stream::Missed {
                    self.stale |= !open.is_for_missed();
                    (open.stream, open.missed) = (Some(stream), Some(ctx.now));
                }
                open.stream = open.stream.filter(|_| !takes_over).or(Some(stream));
                self.stale |= self.packed.is_some() || open.room(ctx) <= notice;
                self.appending.count(length.into(), ctx.now);
                return Some((address, open.replicas.clone()));
            }
            assert!(address.offset > 0, "a batch fits in an empty segment");
            (open.closed, self.stale) = (true, true);
            let is_moved = stream == Stream::Moved;
            self.filled.push((ctx.now + if is_moved { NOTICE } else { AHEAD }, is_moved));
        }
    }

    fn of_feed(&self) -> usize {
        self.open.iter().filter(|it| it.is_for_feed() && it.takes_appends()).count()
    }

    /// A segment with no more room than this will soon be full.
    fn notice(&self, ctx: &Context) -> usize {
        let soon = self.appending.per_second() * NOTICE.as_millis() as u64 / 1000;
        (soon as usize).min(ctx.map.settings.segment_bytes as usize / 4)
    }

    /// Notes where a batch was committed.
    pub fn committed(&mut self, batch: BatchNumber, at: Address) {
        for open in self.open.iter_mut().filter(|open| open.next.segment == at.segment) {
            open.needed = open.needed.max(batch.next());
            open.trimmed.committed(at.offset);
        }
    }

    /// Whether the segment is open here, has taken missed changes, and has a committed batch.
    pub fn has_missed(&self, id: SegmentId) -> bool {
        self.open.iter().any(|open| open.next.segment == id && open.has_missed())
    }

    pub fn follow_trim(&mut self, trim: BatchNumber) {
        self.open.iter_mut().for_each(|open| open.trimmed.follow(trim));
    }

    /// Where a recovery may begin to read the segment that `at` is in.
    pub fn trimmed(&self, at: Address) -> u32 {
        let open = self.open.iter().find(|open| open.next.segment == at.segment);
        open.map_or(0, |open| open.trimmed.offset)
    }

    /// Those that have batches and take more, each by where its batches end.
    pub fn in_use(&self) -> impl Iterator<Item = (Address, &Extents)> {
        let in_use = self.open.iter().filter(|open| !open.closed && open.next.offset > 0);
        in_use.map(|open| (open.next, &open.replicas))
    }

    /// Whether each has a replica on a server that answers.
    pub fn are_readable(&self, ctx: &Context) -> bool {
        self.are_on(|server| ctx.pool.is_healthy(server))
    }

    /// Whether each has a replica on such a server.
    pub fn are_on(&self, is_such: impl Fn(ServerId) -> bool) -> bool {
        self.open.iter().all(|open| open.replicas.iter().any(|it| is_such(it.server)))
    }

    pub fn are_too_many(&self) -> bool {
        self.open.len() >= UNSEALED && self.open.iter().filter(|it| it.closed).count() >= UNSEALED
    }

    /// The bytes left in the emptiest segment that takes appends.
    pub fn most_room(&self, ctx: &Context) -> usize {
        let taking = self.open.iter().filter(|open| open.takes_appends());
        taking.map(|open| open.room(ctx)).max().unwrap_or(0)
    }

    /// Whether relocations must wait for more segments, since puts may need all that are left.
    pub fn are_for_puts(&self, ctx: &Context) -> bool {
        let room: usize = self.open.iter().map(|open| open.room(ctx)).sum();
        ctx.map.globals.space.has_room()
            && room < self.for_puts * ctx.map.settings.segment_bytes as usize / 2
    }

    /// The bytes left in the emptiest segment whose servers are both healthy.
    pub fn healthy_room(&self, ctx: &Context) -> usize {
        let is_fit = |open: &&Open| {
            open.takes_appends() && open.replicas.iter().all(|it| ctx.pool.is_healthy(it.server))
        };
        self.open.iter().filter(is_fit).map(|open| open.room(ctx)).max().unwrap_or(0)
    }

    /// Notes that a batch of this length waits for room.
    pub fn want(&mut self, length: usize) {
        (self.wanted, self.stale) = (self.wanted.max(length), true);
    }

    /// Whether a closed segment waits for the trim mark to move on.
    pub fn any_awaits(&self, trim: BatchNumber) -> bool {
        self.open.iter().any(|open| open.closed && open.needed > trim)
    }

    /// Asks for the closed segments below the trim mark to be sealed, but for those in which a batch
    /// `may_commit` yet. An attempt that was given up holds none back.
    pub fn seal(
        &mut self,
        ctx: &mut Context,
        trim: BatchNumber,
        may_commit: impl Fn(SegmentId) -> bool,
    ) {
        let is_done = |open: &&Open| open.needed <= trim && !may_commit(open.next.segment);
        let sealable = self.open.iter().filter(|open| open.closed).filter(is_done);
        let (mut segments, mut kept) = (Vec::new(), Vec::new());
        for open in sealable {
            let list = if open.has_missed() { &mut kept } else { &mut segments };
            list.push((open.next.segment, open.next.born));
        }
        // A recovery with no room pins all that lies past the mark, so in a shortage it is kept current.
        let stale = |member: &Member| !ctx.map.globals.space.has_room() && member.trim < trim;
        let due = !segments.is_empty() || ctx.map.members.get(&ctx.me).is_some_and(stale);
        if (due || !kept.is_empty()) && self.sealing.proposal_due(ctx.now) {
            ctx.proposals.extend(due.then_some(Proposal::SealPlain { trim, segments }));
            ctx.proposals
                .extend((!kept.is_empty()).then_some(Proposal::Seal { trim, segments: kept }));
        }
        for open in self.open.iter_mut().filter(|open| open.is_for_missed()) {
            open.stream.take_if(|_| open.missed.is_some_and(|at| ctx.now - at > MISSED_LULL));
        }
    }

    /// In a packed pool, closes the segments that are mostly empty but for the emptiest, so that the
    /// cleaner can have their room. Otherwise only writes would fill them, and those may be stopped.
    fn give_up_spares(&mut self, ctx: &Context) {
        let packed = ctx.map.packed;
        if std::mem::replace(&mut self.packed, packed) == packed {
            return;
        }
        self.stale = true;
        let half = ctx.map.settings.segment_bytes as usize / 2;
        let is_spare = |open: &&mut Open| open.room(ctx) > half && open.missed.is_none();
        let mut spares = Vec::from_iter(self.open.iter_mut().filter(is_spare));
        spares.sort_by_key(|open| open.room(ctx));
        spares.pop();
        spares.into_iter().for_each(|open| open.closed = packed.is_some());
    }

    fn prepare_new(&mut self, ctx: &mut Context) {
        let taking = || self.open.iter().filter(|it| it.takes_appends());
        let streams = LEAST_SPARES + self.of_feed().max(1).min(most_of_feed(&ctx.map));
        let has_spare = taking().count() >= streams || taking().any(|it| it.next.offset == 0);
        let open = self.open.iter_mut().filter(|open| !open.closed);
        let new = open.filter_map(|it| Some((it.next, &it.replicas, it.first_footers.as_mut()?)));
        self.preparer.poll(ctx, new, !has_spare);
    }

    /// While a ledger is away, sets empty segments aside until the feed can avoid any one of these servers. Taking
    /// one over in a fault would have its other records retained too. Returns the servers that it cannot avoid yet.
    fn reserve_for_feed(&mut self, most: usize, mut servers: Vec<ServerId>) -> Vec<ServerId> {
        servers.retain(|&server| {
            let own = || self.open.iter().filter(|it| it.is_for_feed() && !it.closed);
            if !(1..most).contains(&own().count()) || !own().all(|it| it.is_on(server)) {
                return false;
            }
            let is_fit = |it: &&mut Open| !it.closed && it.next.offset == 0 && !it.is_on(server);
            self.open.iter_mut().find(is_fit).map(|it| it.stream = Some(Stream::Feed)).is_none()
        });
        servers
    }

    /// Asks for more segments if there are too few, or if all of them depend on one server.
    pub fn replenish(&mut self, ctx: &mut Context, has_shards: bool) {
        self.give_up_spares(ctx);
        self.prepare_new(ctx);
        if !self.stale || !has_shards {
            return;
        }
        let Some(ordinal) = ctx.map.members.get(&ctx.me).map(|member| member.allocations) else {
            return;
        };
        if std::mem::replace(&mut self.allocations, ordinal) != ordinal {
            self.allocating.reset();
        }
        self.filled.retain(|(until, _)| ctx.now <= *until);
        // In a shortage, a spare here could be what another node lacks to clean into.
        let ample = ctx.map.globals.space.has_room() && self.open.len() < UNSEALED;
        // Spares count as used, so all members' extra ones together stay a small part of the pool.
        let segments = capacity(&ctx.map) / u64::from(ctx.map.settings.segment_bytes);
        let most_extra = segments as usize / 16 / ctx.map.members.len();
        let extra = self.filled.len().min(most_extra);
        // In a packed pool, the room of the other spares is what lets writes go on.
        let is_lean = ctx.map.packed.is_some();
        let most = most_of_feed(&ctx.map);
        let usable = || ctx.map.servers.keys().copied().filter(|&server| is_usable(ctx, server));
        let can_avoid = |&server: &_| ctx.map.has_pair(usable().filter(|it| *it != server));
        // Those that are set aside are extra ones too, and would fill a small pool.
        let keeps_apart = ample && !is_lean && (2..=most_extra).contains(&most);
        let mut unavoided = Vec::new();
        if keeps_apart {
            unavoided = self.reserve_for_feed(most, usable().filter(can_avoid).collect());
        }
        let for_feed = self.of_feed().max(1).min(most);
        let wanted =
            if ample && !is_lean { (2 + extra).clamp(LEAST_SPARES, MOST) + for_feed } else { 1 };
        let by_puts = self.filled.iter().filter(|(_, is_moved)| !is_moved).count();
        self.for_puts = by_puts.min(wanted.saturating_sub(2 + for_feed)).min(extra);
        // So the next is asked for before the one is full.
        let early = match (ample, is_lean) {
            (true, true) => ctx.map.settings.segment_bytes as usize / 4,
            (true, false) if extra < most_extra => self.notice(ctx),
            _ => 0,
        };
        let is_spare = |open: &Open, early: usize| {
            open.room(ctx) > self.wanted.max(early) && !(ample && open.is_for_missed())
        };
        let spares = || self.open.iter().filter(|open| is_spare(open, early));
        let mut avoid = Vec::new();
        if ample && !is_lean && spares().count() > 0 && spares().count() < wanted + 2 {
            let shared = || spares().filter(|open| !(keeps_apart && open.is_for_feed()));
            let common = usable().filter(|&server| shared().all(|open| open.is_on(server)));
            avoid.extend(common.filter(can_avoid).chain(unavoided).map(Some));
        }
        avoid.resize(avoid.len().max(wanted.saturating_sub(spares().count())), None);
        let is_ahead =
            avoid == [None] && self.open.iter().filter(|open| is_spare(open, 0)).count() >= wanted;
        if std::mem::replace(&mut self.is_ahead, is_ahead && !is_lean) && !self.is_ahead {
            self.allocating.reset();
        }
        self.stale = !avoid.is_empty();
        if self.stale && self.allocating.proposal_due(ctx.now) {
            ctx.proposals.push(match self.is_ahead {
                true => Proposal::AllocateAhead { ordinal },
                false => Proposal::Allocate { ordinal, avoid },
            });
        }
    }
}

impl Steward {
    /// The servers of an open segment, if both are healthy. A recovery of this node fences one of them.
    pub fn witnesses(&self, pool: &Pool<Purpose>) -> Option<SmallVec<[ServerId; 2]>> {
        let open = self.log.segments.open.iter().filter(|open| !open.closed);
        let pairs = open.map(|open| SmallVec::from_iter(open.replicas.iter().map(|it| it.server)));
        let prompt = pairs.clone().find(|pair| pair.iter().all(|server| pool.is_prompt(*server)));
        prompt.or_else(|| pairs.clone().find(|pair| pair.iter().all(|it| pool.is_healthy(*it))))
    }

    /// Whether its shards would be better served after a recovery. That is not so if only its memory
    /// has the index of one, or of one that it has given away.
    pub fn is_stranded(&self, ctx: &Context) -> bool {
        let has_table = |id| {
            let tables = &ctx.shard(id).tables;
            tables.replicas.iter().any(|replica| ctx.pool.is_healthy(replica.server))
        };
        let given = self.bequests.shards().filter(|_| upheld(Rule::SupplyBeforeStartOver));
        self.log.is_stranded(ctx) && self.shards.ids.iter().copied().chain(given).all(has_table)
    }

    /// Closes those of these segments that are open here, by their births.
    pub fn close_segments(&mut self, unwanted: &[(SegmentId, MapVersion)]) {
        let segments = &mut self.log.segments;
        for open in &mut segments.open {
            open.closed |= unwanted.contains(&(open.next.segment, open.next.born));
        }
        segments.stale = true;
    }
}

/// How many open segments the feed keeps for itself. While a ledger is away, each that it strays into is retained,
/// so it needs enough to avoid any one server.
fn most_of_feed(map: &Map) -> usize {
    let needs = map
        .feed
        .ledgers
        .values()
        .map(|it| if map.members.contains_key(&it.node) { 1 } else { LEAST_SPARES });
    needs.max().unwrap_or(0)
}

/// Whether a replica on this server counts as one of the two.
pub fn is_usable(ctx: &Context, server: ServerId) -> bool {
    ctx.map.servers.get(&server).is_some_and(hotshard_map::Server::is_usable)
}

/// The bytes that the pool holds, with two replicas of each.
pub fn capacity(map: &Map) -> u64 {
    map.servers.values().map(|server| server.region_bytes).sum::<u64>() / 2
}

#[cfg(test)]
mod tests {
    use hotshard_context::Config;
    use hotshard_format::ids::{Incarnation, LedgerId};
    use hotshard_map::{Applicant, Change, Extent, Ledger, MemberState, Segment, Server};

    use super::*;

    fn with_an_absent_ledger() -> Context {
        let mut ctx = Context::new(Config::for_tests());
        ctx.map.settings.segment_bytes = 1 << 20;
        let (prefixes, since, has_past, stored) = Default::default();
        ctx.map.feed.ledgers.insert(
            LedgerId(1),
            Ledger { prefixes, node: Incarnation(9), since, has_past, stored },
        );
        ctx
    }

    const SERVERS: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];

    /// The segments that a steward asks for while a ledger is away, once the feed has begun to use one.
    fn replenished(region_bytes: u64) -> Segments {
        let (mut ctx, mut segments) = (with_an_absent_ledger(), Segments::default());
        for id in SERVERS {
            let (address, incarnation, swept, berth) = Default::default();
            let (up, draining) = (true, false);
            let row = Server { address, incarnation, region_bytes, up, draining, swept, berth };
            ctx.map.servers.insert(id, row);
        }
        let (address, seat, trim, allocations, rack) = Default::default();
        let (applicant, state) = (
            Applicant {
                nonce: 0,
                release: hotshard_wire::Release::THIS,
                redis_address: None,
                address,
                index_budget: 1,
            },
            MemberState::Active,
        );
        ctx.map.members.insert(ctx.me, Member { applicant, seat, state, trim, allocations, rack });
        for round in 0..4 {
            segments.stale = true;
            segments.replenish(&mut ctx, true);
            let Some(Proposal::Allocate { avoid, .. }) = ctx.proposals.pop() else { break };
            for avoided in avoid {
                let others = SERVERS.into_iter().filter(|it| Some(*it) != avoided).take(2);
                let replicas = others.map(|server| Extent { server, offset: 0 }).collect();
                let row =
                    Segment { born: MapVersion(0), replicas, state: SegmentState::Open(ctx.me) };
                let id = SegmentId(segments.open.len() as _);
                ctx.map.change(Change::Segment(id, Some(row)));
                segments.follow(&ctx, id);
            }
            segments.open.iter_mut().for_each(|open| open.first_footers = None);
            segments.open[0].stream = Some(Stream::Feed);
            ctx.map.members.get_mut(&ctx.me).unwrap().allocations = round + 1;
        }
        assert!(!segments.stale, "it goes on asking");
        segments
    }

    #[test]
    fn a_small_pool_sets_no_segment_aside_for_an_absent_ledger() {
        assert_eq!(replenished(16 << 20).open.iter().filter(|it| it.is_for_feed()).count(), 1);
    }

    #[test]
    fn the_feed_of_an_absent_ledger_and_the_other_streams_can_each_avoid_any_server() {
        assert_each_can_avoid_any_server(&replenished(1 << 30));
    }

    fn assert_each_can_avoid_any_server(segments: &Segments) {
        for (server, is_feed) in SERVERS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let mut own =
                segments.open.iter().filter(|it| (it.stream == Some(Stream::Feed)) == is_feed);
            assert!(
                own.any(|it| !it.is_on(server)),
                "it cannot avoid {server}, and is the feed: {is_feed}"
            );
        }
    }

    #[test]
    fn no_other_stream_fills_the_segment_that_an_absent_ledger_holds() {
        let (mut ctx, mut segments) = (with_an_absent_ledger(), Segments::default());
        for id in [0, 1].map(SegmentId) {
            let row = Segment {
                born: MapVersion(0),
                replicas: Extents::default(),
                state: SegmentState::Open(ctx.me),
            };
            ctx.map.change(Change::Segment(id, Some(row)));
            segments.follow(&ctx, id);
        }
        segments.open.iter_mut().for_each(|open| open.first_footers = None);
        let mut place =
            |stream| segments.place(&ctx, (BatchNumber(0), stream), 64, false).unwrap().0.segment;
        let others = [Stream::New, Stream::Hot, Stream::Moved];
        let (before, of_feed) = (others.map(&mut place), place(Stream::Feed));
        assert!(before.contains(&of_feed) && !others.map(&mut place).contains(&of_feed));
        assert_eq!(place(Stream::Feed), of_feed);
    }
}
