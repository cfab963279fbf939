//! A ledger's part of the protocol. It reads the stewards' [feeds](hotshard_format::feed) from the pool, and
//! delivers each page that counts once, in an order that is right for every key.
//!
//! It sends nothing to a steward, so none can wait for it. The map says which segments have pages, and
//! draws a [`Border`](hotshard_map::Border) wherever keys pass from one steward to another.

mod segment;
mod source;

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::checksum::Address;
use hotshard_format::feed::{Page, Position, Progress};
use hotshard_format::ids::{Incarnation, LedgerId, MapVersion, SegmentId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, Uptime};
use hotshard_map::{Doubts, FeedProposal, Proposal, Restores, Topic};

use self::segment::Tracker;
use self::source::Source;

/// The least time between two deliveries, each of which costs a sync.
const DELIVERY: Duration = Duration::from_millis(25);
/// How often the map learns of a ledger's progress, by which it knows a folder that has gone back. Consumers wait for that.
const REPORT: Duration = Duration::from_millis(200);
const DELIVERY_BYTES: usize = 16 << 20;
/// A map that has not changed for this long may be unable to, and so to list new segments.
const QUIET: Duration = Duration::from_secs(1);

/// Why a ledger that is in the map cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Gap {
    #[error("segment {0} is damaged in every replica")]
    Unreadable(SegmentId),
    #[error("a page is on no memory server within reach")]
    MissingPage,
    #[error("a copy of this ledger's folder is in use")]
    Twin,
}

/// Pages that went with both replicas of their segment. Those after them are still taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hole {
    /// Their steward lives, and appends them again. If any stay missing, another hole comes before its later ones.
    Possible,
    /// None is known to have been there for a second.
    Fresh,
    /// The ledger was behind.
    Aged,
}

/// What comes before a stretch of the feed that has no gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beginning {
    /// The position has a new `since`, and the cluster took no write before that.
    First,
    /// It has a new `since`, and any number of changes may be missing.
    Late,
    After(Hole),
}

/// What a ledger is to store in one atomic step.
#[derive(Debug)]
pub struct Delivery {
    /// If its number is that of the last one, nothing needs to be stored.
    pub position: Position,
    pub begins: Option<Beginning>,
    /// No page of this version or a later one is known to be missing.
    pub whole_since: MapVersion,
    pub pages: Vec<Page>,
    /// It has only those shards that this delivery's hole puts in doubt.
    pub doubts: Doubts,
    /// As far as the map shows, it ends with all changes that were acknowledged by this time.
    pub complete: Moment,
    /// The number of the last position that the map knows to be stored, if the ledger is in it.
    pub recorded: Option<u64>,
    /// As the map has them.
    pub settled: MapVersion,
    pub last_forfeit: MapVersion,
    pub uptime: Uptime,
    pub ids_span: Duration,
    pub restores: Restores,
}

/// Stores deliveries, one at a time.
pub trait Keeper: Send {
    fn store(&mut self, delivery: Delivery);

    /// Whether the last delivery is safe from a power cut.
    fn has_stored(&self) -> bool;

    /// Whether it takes no more pages, and only waits for the map to learn how far it has come.
    fn is_closing(&self) -> bool {
        false
    }
}

pub struct Follower {
    prefixes: Vec<Vec<u8>>,
    keeper: Box<dyn Keeper>,
    /// As it was last delivered.
    position: Position,
    /// The number that it started with. A former process may yet be heard to have stored that.
    first_number: u64,
    next_id: LedgerId,
    /// The cluster that the ledger has values of, if it has any.
    home: Option<u64>,
    whole_since: MapVersion,
    /// Its shards are those that are yet to be delivered.
    doubts: Doubts,
    sources: BTreeMap<Incarnation, Source>,
    /// The items that the position needs no more.
    past: Vec<Topic>,
    complete: Moment,
    life: Incarnation,
    /// The version of the map that `sources` follow.
    version: MapVersion,
    version_came: Moment,
    probing: Every,
    delivering: Every,
    proposing: Every,
    settling: Every,
    reporting: Every,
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
            whole_since: position.since.unwrap_or_default(),
            position,
            next_id,
            home: None,
            doubts: Doubts::default(),
            sources,
            past,
            complete,
            life,
            version,
            delivering,
            proposing,
            settling: Every::default(),
            reporting: Every::default(),
            version_came: Moment::default(),
            probing: Every::default(),
        }
    }

    /// For a ledger that has values of the cluster `home`, and was last delivered the rest.
    pub fn with_past(self, home: Option<u64>, whole_since: MapVersion, doubts: Doubts) -> Self {
        Self { home, whole_since, doubts, ..self }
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
                    (self.home, self.whole_since) = (None, since.unwrap_or_default());
                    let begins =
                        if ctx.map.shards.is_empty() { Beginning::First } else { Beginning::Late };
                    self.deliver(ctx, Some(begins), Vec::new());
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
            (self.sources, self.past, self.version, self.doubts) = Default::default();
            self.deliver(ctx, None, Vec::new());
        }
    }

    fn apply(&mut self, ctx: &mut Context) {
        if self.keeper.has_stored() && self.proposing.proposal_due(ctx.now) {
            let (Position { id, former, .. }, prefixes) =
                (self.position.clone(), self.prefixes.clone());
            ctx.proposals.push(Proposal::Feed(match self.home {
                Some(home) if home != self.position.cluster => {
                    FeedProposal::Bring { id, former, prefixes }
                }
                _ => FeedProposal::Follow { id, former, prefixes },
            }));
        }
    }

    fn deliver(&mut self, ctx: &Context, begins: Option<Beginning>, pages: Vec<Page>) {
        self.keeper.store(Delivery {
            position: self.position.clone(),
            begins,
            whole_since: self.whole_since,
            pages,
            doubts: Doubts {
                lossy: self.doubts.lossy.clone(),
                shards: std::mem::take(&mut self.doubts.shards),
            },
            complete: self.complete,
            recorded: ctx.map.feed.ledgers.get(&self.position.id).map(|row| row.stored),
            settled: ctx.map.globals.settled,
            last_forfeit: ctx.map.last_forfeit,
            uptime: ctx.map.ageing.uptime,
            ids_span: ctx.map.feed.ids_span,
            restores: ctx.map.feed.restores.clone(),
        });
    }

    fn follow(&mut self, ctx: &mut Context, since: MapVersion) -> Result<(), Gap> {
        if std::mem::replace(&mut self.version, ctx.map.version) != ctx.map.version {
            self.version_came = ctx.now;
            self.follow_map(ctx, since)?;
        }
        if self.version_came + QUIET <= ctx.now && self.probing.proposal_due(ctx.now) {
            ctx.proposals.push(Proposal::Feed(FeedProposal::Probe(self.position.id, self.version)));
        }
        let is_new_life = std::mem::replace(&mut self.life, ctx.me) != ctx.me;
        for (writer, source) in &mut self.sources {
            if is_new_life {
                source.segments.values_mut().for_each(Tracker::interrupt);
            }
            source.read(ctx)?;
            self.doubts.lossy.extend(source.hole.map(|_| (*writer, ctx.map.version.next())));
            let now = Some(ctx.now).filter(|_| ctx.holds_lease() && !is_new_life);
            source.seek(now, self.doubts.lossy.contains_key(writer))?;
        }
        if ctx.map.globals.awaited < self.whole_since && self.settling.proposal_due(ctx.now) {
            ctx.proposals.push(Proposal::Feed(FeedProposal::Settle(self.whole_since)));
        }
        if self.keeper.has_stored() {
            let row = &ctx.map.feed.ledgers[&self.position.id];
            let (has_news, is_closing) =
                (row.stored < self.position.number, self.keeper.is_closing());
            let is_urgent = row.node != ctx.me || !self.past.is_empty() || has_news && is_closing;
            if is_urgent && self.proposing.proposal_due(ctx.now)
                || has_news && self.reporting.due(ctx.now, REPORT)
            {
                let (id, number) = (self.position.id, self.position.number);
                let topics = self.past.clone();
                ctx.proposals.push(Proposal::Feed(FeedProposal::Stored { id, number, topics }));
            }
            if !is_closing && self.delivering.due(ctx.now, DELIVERY) {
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
            border.into_iter().for_each(|border| {
                source.note_border(border, self.doubts.lossy.contains_key(&topic.writer))
            });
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
        let hole = self.take_holes(ctx);
        if hole.is_some() {
            self.whole_since = ctx.map.version.next();
        }
        self.position.number += u64::from(lets_go || hole.is_some() || !pages.is_empty());
        self.past = past;
        let next = &mut self.position.next;
        next.extend(
            self.sources.iter().filter_map(|(writer, source)| Some((*writer, source.next?))),
        );
        let may_come = |writer: &Incarnation| {
            self.sources.contains_key(writer)
                || ctx.map.members.contains_key(writer)
                || ctx.map.recoveries.contains_key(writer)
        };
        next.retain(|writer, _| may_come(writer));
        self.doubts.lossy.retain(|writer, _| may_come(writer));
        if ctx.holds_lease() {
            self.complete = self
                .sources
                .values()
                .map(Source::taken_until)
                .fold(ctx.now.min(self.version_came + QUIET), Moment::min);
        }
        self.deliver(ctx, hole.map(Beginning::After), pages);
    }

    /// Notes whose changes they may hide, and returns the worst.
    fn take_holes(&mut self, ctx: &Context) -> Option<Hole> {
        let mut worst = None;
        for (writer, source) in &mut self.sources {
            let (hole, skipped) = (source.hole.take(), source.skipped.take());
            if hole > Some(Hole::Possible) {
                let missed = |moved: Progress| skipped.is_some_and(|first| first < moved.pages);
                self.doubts.add(&ctx.map, (self.position.id, *writer), missed);
            }
            worst = worst.max(hole);
        }
        worst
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
            for (writer, source) in &mut self.sources {
                let Some(page) = source.take(limit) else { continue };
                if self.doubts.lossy.get(writer).is_some_and(|since| *since <= page.version) {
                    self.doubts.lossy.remove(writer);
                }
                pages.push(page);
            }
            if pages.len() == before {
                break;
            }
            bytes += pages[before..].iter().map(|page| page.groups.len()).sum::<usize>();
        }
        pages
    }
}
