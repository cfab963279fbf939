//! Makes room for tables that are larger than a segment.
//!
//! A pool that is being cleaned has its free blocks scattered, however little of it is live. So while
//! such a table waits, a *site* is set aside on two servers or more, and the segments in it are cleaned.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::{MapVersion, SegmentId, ServerId, ShardId};
use hotshard_map::Space;
use hotshard_wire::region::FIRST_EXTENT;

use super::{is_keeping, owed};
use crate::clock::Awake;
use crate::command::Step;
use crate::leader::View;
use crate::pool::{Arena, Pool, Supply, usable};
use crate::state::Homes;

const TURN: Duration = Duration::from_millis(50);
/// A table waits once its draft has been refused for this long, and until its steward has not asked
/// for this long.
const REFUSED: Duration = Duration::from_millis(90);
const SILENT: Duration = Duration::from_secs(1);

/// A steward's repeated request for a draft.
#[derive(Debug)]
struct Wish {
    bytes: u64,
    first: Awake,
    last: Awake,
}

impl Wish {
    fn waits(&self) -> bool {
        self.last - self.first >= REFUSED
    }
}

#[derive(Debug, Default)]
pub(super) struct Clearer {
    wishes: BTreeMap<ShardId, Wish>,
    next_turn: Awake,
    /// Whether any table waits.
    pub waits: bool,
    /// The free segments that the next site needs, above the reserve.
    pub needs: u64,
}

impl Clearer {
    pub fn asked(&mut self, shard: ShardId, buckets: u32, view: View) {
        let (bytes, now) = (u64::from(buckets) * BUCKET_BYTES, view.awake);
        if bytes > view.map.settings.segment_bytes.into() {
            let first = self.wishes.get(&shard).map_or(now, |wish| wish.first);
            self.wishes.insert(shard, Wish { bytes, first, last: now });
        }
    }

    /// Sets aside or gives up one site. `spare` is the segments that live data leaves to tables.
    pub fn decide(
        &mut self,
        view: View,
        supply: Supply,
        spare: u64,
        damaged: &BTreeMap<SegmentId, MapVersion>,
    ) -> Option<Step> {
        (view.awake >= self.next_turn).then_some(())?;
        self.next_turn = view.awake + TURN;
        self.wishes.retain(|id, wish| {
            view.map.shards.get(id.index()).is_some_and(|row| row.draft.is_none())
                && view.awake - wish.last < SILENT
        });
        let least = self.waiting().min();
        (self.waits, self.needs) = (least.is_some(), 0);

        let block = u64::from(view.map.settings.segment_bytes);
        let give_up = |(server, _): (&ServerId, _)| Step::SetSite { server: *server, range: 0..0 };
        // The log that a stale table keeps needs room too, and its server may be back in a moment.
        let is_keeping = is_keeping(view);
        let spare = if is_keeping { spare / 2 } else { spare };
        // Sites must not hold the last free blocks: cleaning needs some in order to free any.
        let lacks = supply.free <= supply.deep || view.map.globals.space == Space::Full;
        let fits = |bytes: &u64| bytes / block < spare && !lacks;
        let Some(least) = least.filter(fits) else {
            return sites(&view.state.pool).next().map(give_up);
        };
        let gaps = gaps(view, damaged);
        let spoilt = sites(&view.state.pool).find(|(server, arena)| {
            let mut parts = gaps[server].iter().map(|gap| arena.site.overlap(gap));
            !usable(&view.map.servers[server]) || parts.all(|part| part.end - part.start < least)
        });
        if spoilt.is_some() {
            return spoilt.map(give_up);
        }

        let (server, range) = self.next_site(view, &gaps, least, spare * block)?;
        // Puts would wait if the site took their headroom, so the cleaner first frees more.
        self.needs = view.state.pool.arenas[&server].free_within(range.clone()).div_ceil(block);
        // But the log that a stale table keeps is closing the gaps, so then a short wait is the lesser harm.
        let room =
            supply.free > supply.reserve + self.needs + if is_keeping { 0 } else { owed(view) };
        room.then_some(Step::SetSite { server, range })
    }

    /// One more site, unless those set aside hold all tables that need one, or two copies of `most`
    /// bytes. Each server takes its share of both copies.
    fn next_site(
        &self,
        view: View,
        gaps: &Gaps,
        least: u64,
        most: u64,
    ) -> Option<(ServerId, Range<u64>)> {
        let all = 2 * self.waiting().chain(self.unasked(view)).sum::<u64>().min(most);
        let set_aside =
            sites(&view.state.pool).map(|(_, it)| it.site.range.end - it.site.range.start).sum();
        let left = all.checked_sub(set_aside).filter(|left| *left >= least)?;
        let servers = view.state.pool.by_table_share(view.map);
        let share = (all / servers.len().max(2) as u64).next_multiple_of(least).min(left);
        servers.into_iter().find_map(|server| {
            let arena = &view.state.pool.arenas[&server];
            arena.site.range.is_empty().then_some(())?;
            Some((server, best_site(arena, &gaps[&server], least, share)?))
        })
    }

    /// The sizes of the tables that wait.
    fn waiting(&self) -> impl Iterator<Item = u64> {
        self.wishes.values().filter(|wish| wish.waits()).map(|wish| wish.bytes)
    }

    /// The sizes of the tables that are short of a copy, and that stewards have not come to yet. Their
    /// room is set aside early, since segments that a stale table keeps would soon leave no gap.
    fn unasked(&self, view: View) -> impl Iterator<Item = u64> {
        let short = view.map.all_shards().filter(move |(id, row)| {
            let unasked = !self.wishes.get(id).is_some_and(Wish::waits) && row.draft.is_none();
            unasked && !row.tables.are_lost() && Homes::of(&row.tables.copies).short(view.map)
        });
        short.map(|(_, row)| row.tables.bytes())
    }
}

/// The servers that have a site.
fn sites(pool: &Pool) -> impl Iterator<Item = (&ServerId, &Arena)> {
    pool.arenas.iter().filter(|(_, arena)| !arena.site.range.is_empty())
}

/// For each server, the ranges with nothing in them that cleaning cannot remove.
type Gaps = BTreeMap<ServerId, Vec<Range<u64>>>;

fn gaps(view: View, damaged: &BTreeMap<SegmentId, MapVersion>) -> Gaps {
    let map = view.map;
    let tables = map.shards.iter().flat_map(|row| row.draft.iter().chain([&row.tables]));
    let tables = tables.flat_map(|each| each.all_copies().map(|copy| (copy, each.bytes())));
    let segments = map
        .all_segments()
        .filter(|(id, row)| row.state.writer().is_some() || damaged.contains_key(id));
    let segments = segments.flat_map(|(_, row)| &row.copies);
    let mut fixed: BTreeMap<ServerId, BTreeMap<u64, u64>> =
        map.servers.iter().map(|(id, row)| (*id, [(row.region_bytes, 0)].into())).collect();
    for (copy, bytes) in tables.chain(segments.map(|it| (*it, map.settings.segment_bytes.into()))) {
        fixed.entry(copy.server).or_default().insert(copy.offset, bytes);
    }
    let between = |extents: BTreeMap<u64, u64>| {
        let mut from = FIRST_EXTENT;
        extents
            .into_iter()
            .map(|(at, bytes)| std::mem::replace(&mut from, at + bytes)..at)
            .collect()
    };
    fixed.into_iter().map(|(server, extents)| (server, between(extents))).collect()
}

/// The range that holds the most tables of `least` bytes, up to `most` in all, and has the most free.
fn best_site(arena: &Arena, gaps: &[Range<u64>], least: u64, most: u64) -> Option<Range<u64>> {
    let free = arena.free_run(least).map(|start| start..start + least);
    let ranges = gaps.iter().rev().cloned().chain(free).filter_map(|gap| {
        let bytes = (gap.end - gap.start).min(most) / least * least;
        (bytes > 0).then_some(gap.start..gap.start + bytes)
    });
    ranges.max_by_key(|range| (range.end - range.start, arena.free_within(range.clone())))
}
