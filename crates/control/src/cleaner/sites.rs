//! Makes room for tables that are larger than a segment.
//!
//! A pool that is being cleaned has its free blocks scattered, however little of it is live. So while
//! such a table waits, a *site* is set aside on a server for each replica that it needs, and the segments in it are cleaned.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_map::{Map, Mark, SegmentState, Space, Tables};
use hotshard_wire::region::FIRST_EXTENT;

use super::is_keeping;
use crate::clock::Awake;
use crate::command::Step;
use crate::pool::{Arena, Pool, Supply, usable};
use crate::state::{Homes, survivor};
use crate::view::View;

const TURN: Duration = Duration::from_millis(50);
/// A table waits once its draft has been refused for this long, and until its steward has not asked
/// for this long.
const REFUSED: Duration = Duration::from_millis(90);
const SILENT: Duration = Duration::from_secs(1);

/// The room that a shard's draft takes.
#[derive(Clone, Copy, Debug)]
struct Need {
    bytes: u64,
    /// The server of the table that a repair keeps. Without one, it takes two replicas.
    beside: Option<ServerId>,
}

impl Need {
    /// A repair goes before growth, since it needs less, and after two far smaller tables.
    fn of(tables: &Tables, wanted_bytes: u64, map: &Map) -> Self {
        let beside = survivor(tables, map).map(|replica| replica.server);
        let beside = beside.filter(|_| wanted_bytes > tables.bytes() / 2);
        Self { bytes: if beside.is_some() { tables.bytes() } else { wanted_bytes }, beside }
    }

    fn suits(self, server: ServerId, map: &Map) -> bool {
        self.beside.is_none_or(|beside| map.are_apart(beside, server))
    }

    fn total(self) -> u64 {
        self.bytes * if self.beside.is_some() { 1 } else { 2 }
    }
}

/// A steward's repeated request for a draft.
#[derive(Debug)]
struct Wish {
    need: Need,
    first: Awake,
    last: Awake,
}

impl Wish {
    fn waits(&self) -> bool {
        self.last - self.first >= REFUSED
    }
}

#[derive(Debug, Default)]
pub(crate) struct Clearer {
    wishes: BTreeMap<ShardId, Wish>,
    next_turn: Awake,
    /// Whether any table waits.
    pub waits: bool,
    /// The free segments that an unfinished site needs, above the reserve.
    pub needs: u64,
}

impl Clearer {
    pub fn asked(&mut self, shard: ShardId, buckets: u32, view: View) {
        let Some(row) = view.map.shards.get(shard.index()) else { return };
        let need = Need::of(&row.tables, u64::from(buckets) * BUCKET_BYTES, view.map);
        if need.bytes > view.map.settings.segment_bytes.into() {
            let first = self.wishes.get(&shard).map_or(view.awake, |wish| wish.first);
            self.wishes.insert(shard, Wish { need, first, last: view.awake });
        }
    }

    /// Sets aside or gives up one site. `spare` is the segments that live data leaves to tables.
    pub fn decide(
        &mut self,
        view: View,
        supply: Supply,
        (spare, owed): (u64, u64),
        damaged: &BTreeMap<SegmentId, (MapVersion, Awake)>,
    ) -> Option<Step> {
        (view.awake >= self.next_turn).then_some(())?;
        self.next_turn = view.awake + TURN;
        self.wishes.retain(|id, wish| {
            view.map.shards.get(id.index()).is_some_and(|row| row.draft.is_none())
                && view.awake - wish.last < SILENT
        });
        let least = self.waiting().map(Need::total).min();
        (self.waits, self.needs) = (least.is_some(), 0);

        let most = 2 * spare * u64::from(view.map.settings.segment_bytes);
        let give_up = |(server, _): (&ServerId, _)| Step::SetSite { server: *server, range: 0..0 };
        // Sites must not hold the last free blocks: cleaning needs some in order to free any.
        let lacks = supply.free <= supply.deep || view.map.globals.space == Space::Full;
        if least.is_none_or(|total| total >= most || lacks) {
            return sites(&view.state.pool).next().map(give_up);
        }
        if !view.state.kept_in_vain().is_empty() {
            return Some(Step::Unkeep);
        }

        let has_no_twin = |id| view.map.is_marked(Mark::Flawed(id));
        let is_fixed = |id, state| {
            matches!(state, SegmentState::Pinned(_))
                || matches!(state, SegmentState::Kept(_)) && has_no_twin(id)
                || damaged.contains_key(&id)
        };
        let gaps = gaps_between(is_fixed, view);
        let spoilt = sites(&view.state.pool).find(|(server, arena)| {
            let Range { start, end } = self.whole(**server, arena, view.map);
            let part = |gap: &Range<u64>| gap.end.min(end).saturating_sub(gap.start.max(start));
            let least =
                self.least_on(**server, view.map).filter(|_| usable(&view.map.servers[server]));
            least.is_none_or(|least| gaps[server].iter().all(|gap| part(gap) < least))
        });
        if spoilt.is_some() {
            return spoilt.map(give_up);
        }
        // Puts would wait if a site took their headroom, so the cleaner first frees more.
        let floor = Self::urgent_floor(supply, view).unwrap_or(supply.reserve + owed);
        let next = self.next_site(view, &gaps, most);
        let begun = next.and_then(|(server, range)| {
            Some((server, affordable_part(server, range, floor..supply.free, view)?))
        });
        let (server, range) = begun.or_else(|| self.finish_site(floor..supply.free, view))?;
        Some(Step::SetSite { server, range })
    }

    /// How far sites and their victims may take the free space, if they go before puts. Each put adds to the log
    /// that a stale table keeps, which takes the room for good, so a wait is then the lesser harm.
    pub fn urgent_floor(supply: Supply, view: View) -> Option<u64> {
        is_keeping(view).then_some(supply.kept)
    }

    /// The whole of a site of which only the upper part is set aside, if the `headroom` allows that.
    fn finish_site(&mut self, headroom: Range<u64>, view: View) -> Option<(ServerId, Range<u64>)> {
        let unfinished = sites(&view.state.pool).filter_map(|(&server, arena)| {
            let whole = self.whole(server, arena, view.map);
            (whole != arena.site.range).then(|| (left_by(server, &whole, view), server, whole))
        });
        let (left, server, whole) = unfinished.max_by_key(|(left, ..)| *left)?;
        self.needs = headroom.end.saturating_sub(left);
        (left > headroom.start).then_some((server, whole))
    }

    /// A server's site, extended downward to a whole number of tables.
    fn whole(&self, server: ServerId, arena: &Arena, map: &Map) -> Range<u64> {
        let Range { start, end } = arena.site.range;
        end.saturating_sub((end - start).next_multiple_of(self.least_on(server, map).unwrap_or(1)))
            ..end
    }

    /// The open segments in sites, by their writers. Those may never fill them, so they are asked to
    /// close them.
    pub fn in_the_way(view: View) -> BTreeMap<Incarnation, Vec<(SegmentId, MapVersion)>> {
        let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
        if sites(&view.state.pool).next().is_none() {
            return all;
        }
        for (id, row) in view.map.all_segments() {
            if let SegmentState::Open(writer) = row.state
                && row.replicas.iter().any(|replica| view.state.pool.is_in_site(replica, view.map))
            {
                all.entry(writer).or_default().push((id, row.born));
            }
        }
        all
    }

    /// One more site, unless those set aside hold all replicas that need one, or `most` bytes. Each
    /// server takes its share.
    fn next_site(&self, view: View, gaps: &Gaps, most: u64) -> Option<(ServerId, Range<u64>)> {
        let (pool, needs) =
            (&view.state.pool, Vec::from_iter(self.waiting().chain(self.unasked(view))));
        let all = needs.iter().map(|need| need.total()).sum::<u64>().min(most);
        let wholes = sites(pool).map(|(server, arena)| self.whole(*server, arena, view.map));
        let left = all.checked_sub(wholes.map(|range| range.end - range.start).sum())?;
        let mut servers = pool.by_table_share(view.map);
        servers.retain(|server| pool.arenas[server].site.range.is_empty());
        servers.iter().find_map(|&server| {
            let least = self.least_on(server, view.map)?;
            // A domain takes at most one replica of each table.
            let own =
                needs.iter().filter(|need| need.suits(server, view.map)).map(|need| need.bytes);
            let mates = sites(pool).filter(|(mate, _)| !view.map.are_apart(**mate, server));
            let taken = mates.map(|(mate, arena)| self.whole(*mate, arena, view.map));
            let own = own.sum::<u64>().saturating_sub(taken.map(|it| it.end - it.start).sum());
            let share = (left / servers.len() as u64).next_multiple_of(least).min(left).min(own);
            Some((server, best_site(&pool.arenas[&server], &gaps[&server], least, share)?))
        })
    }

    fn waiting(&self) -> impl Iterator<Item = Need> {
        self.wishes.values().filter(|wish| wish.waits()).map(|wish| wish.need)
    }

    /// The size of the smallest table that waits and may have a replica on this server.
    fn least_on(&self, server: ServerId, map: &Map) -> Option<u64> {
        self.waiting().filter(|need| need.suits(server, map)).map(|need| need.bytes).min()
    }

    /// The needs of the tables that are short of a replica, and that stewards have not come to yet. Their
    /// room is set aside early, since segments that a stale table keeps would soon leave no gap.
    fn unasked(&self, view: View) -> impl Iterator<Item = Need> {
        let short = view.map.all_shards().filter(move |(id, row)| {
            let unasked = !self.wishes.get(id).is_some_and(Wish::waits) && row.draft.is_none();
            unasked && !row.tables.are_lost() && Homes::of(&row.tables.replicas).short(view.map)
        });
        short.map(move |(_, row)| Need::of(&row.tables, row.tables.bytes(), view.map))
    }
}

/// The segments that would be free with this range set aside.
fn left_by(server: ServerId, range: &Range<u64>, view: View) -> u64 {
    let pool = &view.state.pool;
    pool.free_without(server, pool.arenas[&server].free_within(range.clone()), view.map)
}

/// All of a new site if the `headroom` allows, and else as much of its top as takes half of that.
/// New segments go to the top first, and one that is then kept would spoil the site.
fn affordable_part(
    server: ServerId,
    site: Range<u64>,
    headroom: Range<u64>,
    view: View,
) -> Option<Range<u64>> {
    if left_by(server, &site, view) > headroom.start {
        return Some(site);
    }
    let starts = Vec::from_iter(site.clone().step_by(view.map.settings.segment_bytes as usize));
    let least = headroom.start.midpoint(headroom.end).min(headroom.end);
    let first = starts.partition_point(|start| left_by(server, &(*start..site.end), view) < least);
    Some(*starts.get(first)?..site.end)
}

/// The servers that have a site.
fn sites(pool: &Pool) -> impl Iterator<Item = (&ServerId, &Arena)> {
    pool.arenas.iter().filter(|(_, arena)| !arena.site.range.is_empty())
}

/// For each server, the ranges with nothing in them that cleaning cannot remove.
type Gaps = BTreeMap<ServerId, Vec<Range<u64>>>;

fn gaps_between(is_fixed: impl Fn(SegmentId, SegmentState) -> bool, view: View) -> Gaps {
    let map = view.map;
    let tables = map.shards.iter().flat_map(|row| row.draft.iter().chain([&row.tables]));
    let tables = tables.flat_map(|each| each.all_replicas().map(|replica| (replica, each.bytes())));
    let segments = map.all_segments().filter(|(id, row)| is_fixed(*id, row.state));
    let segments = segments.flat_map(|(_, row)| &row.replicas);
    let mut fixed: BTreeMap<ServerId, BTreeMap<u64, u64>> =
        map.servers.iter().map(|(id, row)| (*id, [(row.region_bytes, 0)].into())).collect();
    for (replica, bytes) in
        tables.chain(segments.map(|it| (*it, map.settings.segment_bytes.into())))
    {
        fixed.entry(replica.server).or_default().insert(replica.offset, bytes);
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
