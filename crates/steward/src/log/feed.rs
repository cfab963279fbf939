//! Writes the steward's [feed](hotshard_format::feed), and has the map list the segments that it lies in.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::batch::{Entry, MOST_FRAMING};
use hotshard_format::checksum::Address;
use hotshard_format::feed::{AGED, Part, Progress};
use hotshard_format::ids::{BatchNumber, MapVersion, SegmentId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, REMEMBER_IDS_FOR};
use hotshard_map::{FeedProposal, Proposal, SegmentState, Topic};

use super::Log;
use super::streams::Stream;

/// After this long with no page, a batch is written just to say that the last ones count.
const LULL: Duration = Duration::from_millis(20);

/// Pages that went to one segment at about one time.
struct Stretch {
    topic: Topic,
    began: Moment,
    ended: Moment,
    /// They count once the log has committed as much as this says.
    progress: Progress,
}

#[derive(Default)]
pub struct Feeder {
    pages: u64,
    /// The batch and the version of the last page.
    last: Option<(BatchNumber, MapVersion)>,
    /// The batch of each page that may not be committed, and how far the feed had come before that page.
    latest: VecDeque<(BatchNumber, Progress)>,
    /// The groups' batches are all before this.
    noted: BatchNumber,
    /// What the feed last said to be committed, and when.
    told: (BatchNumber, Moment),
    /// The open segments that have a part of it.
    segments: Vec<Topic>,
    listing: Every,
    /// Those that the map does not have as [aged](hotshard_map::Feed::aged) yet.
    stretches: Vec<Stretch>,
    ageing: Every,
    correcting: Every,
    telling_span: Every,
}

/// Whether a server still had the item's segment [`AGED`] after that moment.
fn has_aged(ctx: &Context, topic: Topic, since: Moment) -> bool {
    let row = topic.segment.and_then(|id| ctx.map.log_segment(id));
    let mut replicas = row.iter().flat_map(|row| &row.replicas);
    replicas.any(|replica| ctx.pool.has_answered(replica.server, since + AGED))
}

impl Feeder {
    pub fn placed(&mut self, ctx: &Context, at: Address) {
        let topic = Topic::of_segment(ctx.me, at);
        if !self.segments.contains(&topic) {
            self.segments.push(topic);
            self.listing.reset();
        }
        let Some((batch, version)) = self.last else { return };
        let last = self.stretches.pop_if(|it| it.topic == topic && ctx.now < it.began + AGED / 2);
        let progress = Progress { pages: self.pages, version, committed: batch.next() };
        let began = last.map_or(ctx.now, |it| it.began);
        self.stretches.push(Stretch { topic, began, ended: ctx.now, progress });
    }

    /// Tells the map which pages a server has still had a second after they were written.
    fn tell_aged(&mut self, ctx: &mut Context, committed: BatchNumber) {
        let feed = &ctx.map.feed;
        self.stretches.retain(|it| {
            let may_be_listed = self.segments.contains(&it.topic) && !feed.ledgers.is_empty();
            (may_be_listed || feed.items.contains_key(&it.topic))
                && (feed.aged.get(&it.topic))
                    .is_none_or(|aged| *aged < it.progress || aged.pages == Progress::ALL_PAGES)
        });
        let aged = self
            .stretches
            .iter()
            .filter(|it| it.progress.committed <= committed && has_aged(ctx, it.topic, it.ended));
        let aged = Vec::from_iter(aged.map(|it| (it.topic, it.progress)));
        if !aged.is_empty() && self.ageing.proposal_due(ctx.now) {
            ctx.proposals.push(Proposal::Feed(FeedProposal::Aged(aged)));
        }
    }

    fn tell_span(&mut self, ctx: &mut Context) {
        let span = ctx.config.remember_ids_for;
        if span > ctx.map.feed.ids_span.max(REMEMBER_IDS_FOR)
            && self.telling_span.proposal_due(ctx.now)
        {
            ctx.proposals.push(Proposal::Feed(FeedProposal::IdsSpan(span)));
        }
    }

    fn unlisted(&self, ctx: &Context) -> impl Iterator<Item = Topic> {
        let feed = &ctx.map.feed;
        let is_unlisted =
            |topic: &Topic| !feed.ledgers.is_empty() && !feed.items.contains_key(topic);
        self.segments.iter().copied().filter(is_unlisted)
    }

    /// Returns the segments that must not be sealed, since the cleaner would not know to retain them.
    pub fn list_segments(&mut self, ctx: &mut Context) -> Vec<SegmentId> {
        self.segments.retain(|topic| {
            let row = topic.segment.and_then(|id| ctx.map.segment(id));
            row.is_some_and(|row| {
                (row.born, row.state) == (topic.version, SegmentState::Open(ctx.me))
            })
        });
        let unlisted = Vec::from_iter(self.unlisted(ctx));
        let segments = unlisted.iter().filter_map(|topic| topic.segment).collect();
        if !unlisted.is_empty() && self.listing.proposal_due(ctx.now) {
            ctx.proposals.push(Proposal::Feed(FeedProposal::List(unlisted)));
        }
        segments
    }
}

impl Log {
    fn fed(&self) -> Progress {
        let version = self.feeder.last.unwrap_or_default().1;
        Progress { pages: self.feeder.pages, version, committed: self.committed }
    }

    /// The committed pages, which have the notes of every committed change. A later page may never reach
    /// the pool, so a ledger must not be told to wait for it.
    pub fn surely_fed(&self) -> Progress {
        let doubtful = self.feeder.latest.iter().find(|(batch, _)| *batch >= self.committed);
        doubtful.map_or(self.fed(), |&(_, before)| Progress { committed: self.committed, ..before })
    }

    /// Logs the group of a change, which the caller then adds to this stream's open batch.
    pub fn feed(&mut self, ctx: &Context, stream: Stream, group: Vec<u8>) {
        if !upheld(Rule::NotesFirst) {
            self.open.open(stream);
        } else if !self.open.would_precede(Stream::Feed, stream) {
            self.close(ctx);
        }
        let (first, before) = (self.open_number().0, self.fed());
        let [own, of_record] =
            [Stream::Feed, stream].map(|it| BatchNumber(first + self.open.open(it).1));
        let (builder, feeder) = (&mut self.open.open(Stream::Feed).0.builder, &mut self.feeder);
        let (version, time) = (ctx.map.version, ctx.walls.judging.0);
        let mut add = |part| {
            let entry = Entry::Feed(part);
            builder.entry(&entry);
            self.last_pages.add(own, entry);
        };
        if feeder.last.replace((own, version)) != Some((own, version)) {
            add(Part::Page { before, version, time });
            while feeder.latest.pop_front_if(|(batch, _)| *batch < self.committed).is_some() {}
            feeder.latest.push_back((own, before));
            (feeder.pages, feeder.told) = (feeder.pages + 1, (self.committed, ctx.now));
        }
        add(Part::Group(of_record, group));
        feeder.noted = feeder.noted.max(of_record.next());
    }

    pub(super) fn tell_committed(&mut self, ctx: &mut Context) {
        self.feeder.tell_aged(ctx, self.committed);
        if self.feeder.correcting.due(ctx.now, AGED / 2)
            && ctx.map.feed.aged_to_the_end(ctx.me).next().is_some()
        {
            ctx.proposals.push(Proposal::Feed(FeedProposal::Lives(self.surely_fed())));
        }
        self.feeder.tell_span(ctx);
        if let Some(batch) = self.rescue_pages(ctx) {
            self.feeder.noted = self.feeder.noted.max(batch.next());
        }
        let ((told, at), committed) = (self.feeder.told, self.committed);
        if told < self.feeder.noted.min(committed)
            && ctx.now >= at + LULL
            && self
                .add_entry(ctx, (Stream::Feed, MOST_FRAMING), &Entry::Feed(Part::Lull(self.fed())))
                .is_some()
        {
            self.feeder.told = (committed, ctx.now);
            ctx.wake_at(ctx.now);
        }
    }
}
