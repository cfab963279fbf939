//! A ledger's part of the protocol. It reads the stewards' [feeds](hotshard_format::feed) from the pool, and
//! delivers each page that counts once, in an order that is right for every key.
//!
//! It sends nothing to a steward, so none can wait for it. The map says which segments have pages, and
//! draws a [`Border`](hotshard_map::Border) wherever keys pass from one steward to another.

mod segment;
mod source;

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::checksum::Address;
use hotshard_format::feed::{Page, Position};
use hotshard_format::ids::{Incarnation, LedgerId, MapVersion, SegmentId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::{FeedProposal, Proposal, Topic};

use self::segment::Tracker;
use self::source::Source;
use crate::context::Context;
use crate::pace::Every;

/// The least time between two deliveries, each of which costs a sync.
const DELIVERY: Duration = Duration::from_millis(25);
const DELIVERY_BYTES: usize = 16 << 20;
/// For how long a page is sought that must be in the log. Its segment may not be listed yet, or its only
/// replica may be on a silent server.
const SEEK_FOR: Duration = Duration::from_secs(15);

/// Why a ledger that is in the map cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Gap {
    #[error("segment {0} is lost or damaged in every replica")]
    Unreadable(SegmentId),
    #[error("the end of a steward's log is lost")]
    LostLog,
    #[error("a page is on no memory server within reach")]
    MissingPage,
    #[error("a copy of this ledger's folder is in use")]
    Twin,
}

/// What a ledger is to store in one atomic step.
#[derive(Debug)]
pub struct Delivery {
    /// If its number is that of the last one, nothing needs to be stored.
    pub position: Position,
    /// The position has a new `since`. With `true`, the cluster took no write before that.
    pub begins: Option<bool>,
    pub pages: Vec<Page>,
    /// As far as the map shows, it ends with all changes that were acknowledged by this time.
    pub complete: Moment,
    /// As the map has them.
    pub settled: MapVersion,
    pub last_forfeit: MapVersion,
}

/// Stores deliveries, one at a time.
pub trait Keeper: Send {
    fn store(&mut self, delivery: Delivery);

    /// Whether the last delivery is safe from a power cut.
    fn has_stored(&self) -> bool;
}

pub struct Follower {
    prefixes: Vec<Vec<u8>>,
    keeper: Box<dyn Keeper>,
    /// As it was last delivered.
    position: Position,
    /// The number that it started with. A former process may yet be heard to have stored that.
    first_number: u64,
    next_id: LedgerId,
    sources: BTreeMap<Incarnation, Source>,
    /// The items that the position needs no more.
    past: Vec<Topic>,
    complete: Moment,
    life: Incarnation,
    /// The version of the map that `sources` follow.
    version: MapVersion,
    delivering: Every,
    proposing: Every,
}

impl Follower {
    /// Goes on from the position that `keeper` last stored. `seed` must differ from every other one's.
    pub fn new(
        prefixes: Vec<Vec<u8>>,
        position: Position,
        keeper: Box<dyn Keeper>,
        seed: u64,
    ) -> Self {
        let (sources, past, complete, life, version, delivering, proposing) = Default::default();
        let next_id = LedgerId(seed >> 1);
        Self {
            prefixes,
            keeper,
            first_number: position.number,
            position,
            next_id,
            sources,
            past,
            complete,
            life,
            version,
            delivering,
            proposing,
        }
    }

    pub(crate) fn poll(&mut self, ctx: &mut Context) {
        let is_home = self.position.cluster == ctx.map.settings.cluster;
        let row = ctx.map.feed.ledgers.get(&self.position.id);
        let is_old = row.is_some_and(|row| row.stored > self.position.number);
        match (self.position.since, row.map(|row| row.since)) {
            _ if !is_home || is_old => self.start_over(ctx),
            (None, None) => self.apply(ctx),
            (None, since) => {
                if self.keeper.has_stored() {
                    (self.position.since, self.position.number) = (since, self.position.number + 1);
                    self.deliver(ctx, Some(ctx.map.shards.is_empty()), Vec::new());
                }
            }
            (Some(since), listed) if listed == Some(since) => {
                if let Err(reason) = self.follow(ctx, since) {
                    tracing::warn!(%reason, "a part of the feed cannot be read");
                    // With no cluster, it starts over.
                    self.position.cluster = 0;
                }
            }
            _ => self.start_over(ctx),
        }
    }

    /// Takes a new id. That is stored first, so that a crash leaves no ledger in the map that nobody is.
    fn start_over(&mut self, ctx: &Context) {
        if self.keeper.has_stored() {
            self.next_id = self.next_id.next();
            self.position = Position {
                number: self.position.number + 1,
                cluster: ctx.map.settings.cluster,
                id: self.next_id,
                former: self.position.id,
                ..Position::default()
            };
            (self.sources, self.past, self.version) = Default::default();
            self.deliver(ctx, None, Vec::new());
        }
    }

    fn apply(&mut self, ctx: &mut Context) {
        if self.keeper.has_stored() && self.proposing.proposal_due(ctx.now) {
            let (Position { id, former, .. }, prefixes) = (&self.position, self.prefixes.clone());
            ctx.proposals.push(Proposal::Feed(FeedProposal::Follow {
                id: *id,
                former: *former,
                prefixes,
            }));
        }
    }

    fn deliver(&mut self, ctx: &Context, begins: Option<bool>, pages: Vec<Page>) {
        let (last_forfeit, settled) = (ctx.map.last_forfeit, ctx.map.globals.settled);
        let (position, complete) = (self.position.clone(), self.complete);
        self.keeper.store(Delivery { position, begins, pages, complete, settled, last_forfeit });
    }

    fn follow(&mut self, ctx: &mut Context, since: MapVersion) -> Result<(), Gap> {
        if std::mem::replace(&mut self.version, ctx.map.version) != ctx.map.version {
            self.follow_map(ctx, since)?;
        }
        let is_new_life = std::mem::replace(&mut self.life, ctx.me) != ctx.me;
        for source in self.sources.values_mut() {
            if is_new_life {
                source.segments.values_mut().for_each(Tracker::interrupt);
            }
            source.read(ctx)?;
            let lacks = source.lacks_page() && ctx.holds_lease() && !is_new_life;
            source.lacking = lacks.then(|| source.lacking.unwrap_or(ctx.now));
            if source.lacking.is_some_and(|at| at + SEEK_FOR < source.read_until().min(ctx.now)) {
                return Err(Gap::MissingPage);
            }
        }
        if self.keeper.has_stored() {
            let is_known = ctx.map.feed.ledgers[&self.position.id].node == ctx.me;
            if !(is_known && self.past.is_empty()) && self.proposing.proposal_due(ctx.now) {
                let (id, number) = (self.position.id, self.position.number);
                let topics = self.past.clone();
                ctx.proposals.push(Proposal::Feed(FeedProposal::Stored { id, number, topics }));
            }
            if self.delivering.due(ctx.now, DELIVERY) {
                self.deliver_pages(ctx);
            }
        }
        Ok(())
    }

    fn follow_map(&mut self, ctx: &Context, since: MapVersion) -> Result<(), Gap> {
        let mut old = std::mem::take(&mut self.sources);
        let mut trackers = BTreeMap::new();
        old.values_mut().for_each(|source| trackers.extend(std::mem::take(&mut source.segments)));
        let next = &self.position.next;
        let mut source_of = |writer| {
            old.remove(&writer).unwrap_or_else(|| Source::new(since, next.get(&writer).copied()))
        };
        for (topic, border) in ctx.map.feed.items_for(self.position.id) {
            let source =
                self.sources.entry(topic.writer).or_insert_with(|| source_of(topic.writer));
            border.map_or(Ok(()), |border| source.note_border(border))?;
            if let Some(segment) = topic.segment {
                let new = || {
                    Tracker::new(Address { segment, born: topic.version, offset: 0 }, self.complete)
                };
                source.segments.insert(topic, trackers.remove(&topic).unwrap_or_else(new));
            }
        }
        // Only a ledger with a copy of this one's folder can have let go of any other.
        let is_alone = ctx.map.feed.ledgers[&self.position.id].stored <= self.first_number
            || trackers.keys().all(|topic| self.past.binary_search(topic).is_ok());
        is_alone.then_some(()).ok_or(Gap::Twin)
    }

    fn deliver_pages(&mut self, ctx: &Context) {
        let pages = self.take_pages(ctx);
        let items = ctx.map.feed.items_for(self.position.id);
        let was_past = |topic: &Topic| self.past.binary_search(topic).is_ok();
        let past = items
            .filter(|(it, border)| was_past(it) || self.sources[&it.writer].is_past(it, *border));
        let past = Vec::from_iter(past.map(|(topic, _)| topic));
        let lets_go = !past.iter().all(was_past);
        self.position.number += u64::from(lets_go || !pages.is_empty());
        self.past = past;
        let next = &mut self.position.next;
        next.extend(
            self.sources.iter().filter_map(|(writer, source)| Some((*writer, source.next?))),
        );
        next.retain(|writer, _| {
            self.sources.contains_key(writer)
                || ctx.map.members.contains_key(writer)
                || ctx.map.recoveries.contains_key(writer)
        });
        if ctx.holds_lease() {
            self.complete =
                self.sources.values().map(Source::taken_until).fold(ctx.now, Moment::min);
        }
        self.deliver(ctx, None, pages);
    }

    /// No page of a border's version or a later one is taken until that border is past. The pages that
    /// it waits for are all of earlier versions, so the oldest border waits for no other. Any version that
    /// this node has yet to see may have one.
    fn take_pages(&mut self, ctx: &Context) -> Vec<Page> {
        let items = ctx.map.feed.items_for(self.position.id);
        let mut borders =
            items.filter(|(_, it)| it.is_some() && upheld(Rule::FeedInOrder)).peekable();
        let unseen =
            if upheld(Rule::MapBeforePage) { ctx.map.version.next() } else { MapVersion(u64::MAX) };
        let (mut pages, mut bytes) = (Vec::new(), 0);
        while bytes < DELIVERY_BYTES {
            while borders
                .next_if(|(it, border)| self.sources[&it.writer].is_past(it, *border))
                .is_some()
            {}
            let limit = borders.peek().map_or(unseen, |(topic, _)| topic.version);
            let before = pages.len();
            pages.extend(self.sources.values_mut().filter_map(|source| source.take(limit)));
            if pages.len() == before {
                break;
            }
            bytes += pages[before..].iter().map(|page| page.groups.len()).sum::<usize>();
        }
        pages
    }
}
