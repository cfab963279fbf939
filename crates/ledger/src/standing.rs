//! What a ledger knows of its own gaps, and so what a restore may claim for its folder.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hotshard_format::ids::MapVersion;
use hotshard_format::time::{Moment, REMEMBER_IDS_FOR, REQUEST_LIMIT, UnixMillis, plus_drift};
use hotshard_link::clock;
use hotshard_map::Map;
use hotshard_node::{Beginning, Hole};
use serde::{Deserialize, Serialize};

use crate::feed::{Blocks, Head, Kept};
use crate::onlooker::Onlooker;
use crate::values::{Stamp, Values};

/// Ids are remembered for somewhat longer than is promised, and a scan begins a few seconds after its gap.
pub const SLACK: Duration = Duration::from_secs(10);
/// In seconds.
pub const LEAST_SPAN: u64 = REMEMBER_IDS_FOR.as_secs() + SLACK.as_secs();
const NEVER: MapVersion = MapVersion(u64::MAX);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// Since when the feed has had no gap, in the cluster that the values are of.
    pub whole_since: Stamp,
    /// Over a second of changes may be missing from the values, unless a scan has begun since then and ended.
    has_lapsed: bool,
    /// It has all that is left of the changes that were made before this version.
    pub caught_up: MapVersion,
    /// The *id clock*. It counts seconds while the ledger runs and has ids, so it is never ahead.
    pub clock: u64,
    /// For how many of them the last ids were to be remembered.
    span: u64,
    /// The longest for which the cluster is known to remember ids, and the id clock when the ledger learnt that.
    pub longest_span: u64,
    pub learnt: u64,
    /// When all ids so far may be forgotten, and all those of blocks that were given up.
    ids_until: u64,
    pub lacks_ids_until: u64,
    /// The blocks before this one are of format 1.
    pub inherited: u64,
    /// It has all changes that were acknowledged by this time. Only the metrics go by it.
    pub complete: UnixMillis,
}

impl Standing {
    pub fn new() -> Self {
        let mut new = Self { span: LEAST_SPAN, longest_span: LEAST_SPAN, ..Self::default() };
        new.lapse();
        new
    }

    /// Format 1 did not say how long a gap was.
    pub fn inherit(head: &Head) -> Self {
        Self {
            whole_since: Stamp {
                cluster: head.position.cluster,
                version: head.position.since.unwrap_or(NEVER),
            },
            has_lapsed: !head.is_whole || head.position.since.is_none(),
            ids_until: LEAST_SPAN,
            inherited: head.blocks.end,
            ..Self::new()
        }
    }

    /// The values are in doubt until the feed has begun again, and a scan has followed.
    pub fn lapse(&mut self) {
        (self.has_lapsed, self.whole_since.version) = (true, NEVER);
    }

    /// `scanned` is when the last scan that came to its end began.
    pub fn has_lapsed(&self, scanned: Stamp) -> bool {
        self.has_lapsed && !scanned.has_reached(self.whole_since)
    }

    /// `is_awaited` says that the cluster has never had the ledger's values, and waits for them.
    pub fn begin(&mut self, (how, since): (Beginning, Stamp), scanned: Stamp, is_awaited: bool) {
        let is_new_cluster = since.cluster != self.whole_since.cluster;
        self.has_lapsed = match how {
            // It has followed no other cluster, and so has all that there is.
            Beginning::First if self.whole_since.cluster == 0 => false,
            _ if is_new_cluster && is_awaited => self.has_lapsed(scanned),
            Beginning::After(Hole::Possible | Hole::Fresh) => self.has_lapsed(scanned),
            Beginning::First => false,
            Beginning::Late | Beginning::After(Hole::Aged) => true,
        };
        if is_new_cluster {
            self.caught_up = MapVersion(0);
        }
        self.whole_since = since;
    }

    pub fn count(&mut self, seconds: u64) {
        self.clock = (self.clock + seconds).min(self.ids_until);
    }

    /// Some node remembers ids for this long, so those in earlier gaps and in format 1 may last as long.
    pub fn learn_span(&mut self, span: Duration) {
        let more = (span + SLACK).as_secs().saturating_sub(self.longest_span);
        if more > 0 {
            (self.longest_span, self.learnt) = (self.longest_span + more, self.clock);
            self.ids_until = self.ids_until.max(self.clock + self.longest_span);
            self.lacks_ids_until += if self.lacks_ids_until > 0 { more } else { 0 };
        }
    }

    /// What the next block says of itself. Its ids are yet to be remembered for `left`, and a gap may hide some.
    pub fn keep(&mut self, left: Option<Duration>, follows_gap: bool) -> Kept {
        self.span = left.map_or(self.span, |left| (left + SLACK).as_secs().max(LEAST_SPAN));
        if left.is_some() || follows_gap {
            let span = if follows_gap { self.span.max(self.longest_span) } else { self.span };
            self.ids_until = self.ids_until.max(self.clock + span);
        }
        Kept {
            since: self.whole_since.version,
            clock: self.clock,
            ids_until: self.ids_until,
            is_unbroken: false,
        }
    }

    /// The values have changes whose blocks are gone.
    pub fn give_up_ids(&mut self) {
        self.lacks_ids_until = self.keep(None, true).ids_until;
    }
}

/// Moves a running ledger's standing on with the time.
pub struct Timing {
    counted: Moment,
    /// A version, and the time by which all writes from before it are final.
    awaited: Option<(MapVersion, Moment)>,
}

impl Timing {
    pub fn new() -> Self {
        Self { counted: clock::now().moment, awaited: None }
    }

    /// Every node has the `settled` version, and the ledger has what was acknowledged by the time `complete`.
    pub fn advance(
        &mut self,
        standing: &mut Standing,
        settled: Option<MapVersion>,
        complete: Moment,
    ) {
        let now = clock::now().moment;
        let seconds = (now - self.counted).as_secs();
        self.counted = self.counted + Duration::from_secs(seconds);
        standing.count(seconds);
        if let Some((version, _)) = self.awaited.take_if(|(_, at)| *at <= complete) {
            standing.caught_up = version;
        }
        if settled > Some(self.awaited.map_or(standing.caught_up, |(version, _)| version)) {
            self.awaited = settled.map(|version| (version, now + plus_drift(REQUEST_LIMIT)));
        }
    }
}

/// Whether a folder has the last values of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It lacks at most the last changes of its [doubtful](crate::Saved::each_doubtful) keys.
    Current,
    /// Its ledger runs, and has yet to read some changes.
    CatchingUp,
    /// The pool may have changes for it, but its ledger does not run.
    Stopped,
    /// It lacks changes, and nothing has them any more.
    Stale,
}

impl Readiness {
    /// For the changes that were made `before` that version. The map must be older than this call.
    pub fn of(folder: &Path, map: &Map, before: MapVersion) -> Result<Self> {
        let feed = Onlooker::new(folder);
        let Head { standing, position, doubts, .. } = feed.head()?;
        if standing.has_lapsed(Values::snapshot(folder, &feed)?.head.scanned) {
            return Ok(Self::Stale);
        }
        if standing.whole_since.cluster != map.settings.cluster || standing.caught_up >= before {
            return Ok(Self::Current);
        }
        let row = map.feed.ledgers.get(&position.id).filter(|row| row.stored <= position.number);
        let Some(row) = row else { return Ok(Self::Stale) };
        if map.members.contains_key(&row.node) {
            return Ok(Self::CatchingUp);
        }
        let mut found = Self::Current;
        let items = || map.feed.items_for(position.id).map(|(topic, _)| topic);
        // A steward that has lost pages appends them again, perhaps to a later segment.
        let mut lossy = BTreeSet::from_iter(doubts.lossy.into_keys());
        lossy.extend(items().filter(|it| map.has_lost(*it)).map(|it| it.writer));
        for topic in items().filter(|it| it.version < before || lossy.contains(&it.writer)) {
            let segment = topic.segment.and_then(|id| map.log_segment(id));
            if segment.is_some_and(|it| !it.replicas.is_empty()) {
                found = Self::Stopped;
            } else if let Some(aged) = map.feed.aged.get(&topic)
                && !position.has_reached(topic.writer, *aged)
            {
                return Ok(Self::Stale);
            }
        }
        Ok(found)
    }
}
