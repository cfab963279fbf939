//! Random steps, some of them stale or repeated, against the state's invariants.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::{BatchNumber, Epoch, ServerId};
use hotshard_map::{Applicant, Border, Extent, Placement, SegmentState, Settings, Span, Tail};
use hotshard_wire::region::FIRST_EXTENT;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const SEGMENT: u32 = 4096;
const REGION: u64 = FIRST_EXTENT + 40 * SEGMENT as u64;
const SHARDS: u32 = 6;

/// Turns numbers into a step that makes sense in `state`.
fn step(state: &State, kind: u8, [a, b, c]: [usize; 3]) -> Option<Step> {
    fn pick<T>(all: impl ExactSizeIterator<Item = T>, nth: usize) -> Option<T> {
        let count = all.len().max(1);
        all.into_iter().nth(nth % count)
    }
    let map = &state.map;
    let server = pick(map.servers.keys().copied(), a);
    let member = pick(map.members.keys().copied(), a);
    let recovery = pick(map.recoveries.iter(), a);
    let segments =
        || map.all_segments().map(|(id, row)| (id, row.born)).skip(b % 3).step_by(2).collect();
    Some(match kind {
        0 | 1 => Step::Join(Applicant {
            nonce: (a * 64 + b) as u64,
            release: hotshard_wire::Release::THIS,
            redis_address: None,
            address: String::new(),
            index_budget: c as u64 * 64,
        }),
        2 => Step::Evicting(member?),
        3 | 4 => Step::Evicted(member?),
        5 => Step::Reassign { evicted: *recovery?.0, attempt: recovery?.1.attempt },
        6 => Step::Forget(*recovery?.0),
        7 if c < 32 => Step::Proposal(
            member?,
            Proposal::Floor(MapVersion(map.version.0.saturating_sub(b as u64 % 3))),
        ),
        7..=9 => Step::Settle(MapVersion(map.version.0.saturating_sub(b as u64 % 3))),
        10 => Step::Queue {
            ordinal: state.tally.batches,
            victims: Vec::into_iter(segments()).map(|(id, born)| (id, born, 0)).collect(),
            lasts_millis: 0,
        },
        11 if b < 4 => Step::Forfeit { ordinal: state.tally.batches, damaged: segments() },
        11 if b < 8 => Step::Favour { server: server?, turns: c as u64 },
        11 if b < 16 => Step::Withdraw { ordinal: state.tally.batches },
        11 | 12 => {
            let up = !map.servers[&server?].up || b < 32;
            Step::ServerUp { server: server?, since: state.pool.arenas[&server?].since, up }
        }
        13 if b < 16 => Step::ServerGone(server?),
        13 => {
            Step::DrainServer { server: server?, draining: b < 24, revision: state.roster.revision }
        }
        14 => add_server(a % 4, (b * 64 + c) as u64),
        15 if c.is_multiple_of(2) => Step::Proposal(
            member?,
            Proposal::SealPlain { trim: BatchNumber(c as u64), segments: segments() },
        ),
        15 => Step::Proposal(
            member?,
            Proposal::Seal { trim: BatchNumber(c as u64), segments: segments() },
        ),
        16..=18 => Step::Proposal(
            member?,
            Proposal::Swept {
                server: pick(map.servers.keys().copied(), b)?,
                version: map.globals.last_eviction,
            },
        ),
        19..=23 => {
            let (&evicted, row) = recovery?;
            let (attempt, avoid) = (row.attempt, server.into_iter().collect());
            let proposal = match b % 3 {
                0 => Proposal::Room { evicted, attempt, segments: c as u32 % 6, avoid },
                1 => Proposal::EndLog {
                    evicted,
                    attempt,
                    tail: Tail { lost: c == 0, ..Tail::default() },
                    border: Border::Lost,
                },
                _ => Proposal::Recovered { evicted },
            };
            Step::Proposal(row.recoverer?, proposal)
        }
        24..=26 => {
            let ordinal = map.members[&member?].allocations;
            Step::Proposal(member?, Proposal::Allocate { ordinal, avoid: vec![server; b % 4] })
        }
        27 if b < 32 => {
            Step::Proposal(member?, if b < 16 { Proposal::Drain } else { Proposal::Depart })
        }
        27 if b < 48 => {
            let segment = pick(state.victims.keys().copied(), c)?;
            Step::Proposal(member?, Proposal::Spare { as_of: map.version, segment })
        }
        27 if b < 56 => {
            let victims = state.victims.keys().copied().filter(|id| c >> (id.0 % 6) & 1 == 1);
            let as_of = MapVersion(map.version.0.saturating_sub(b as u64 % 8));
            Step::Proposal(member?, Proposal::Cleaned { as_of, victims: victims.collect() })
        }
        29 | 30 if c < 40 => {
            let behind = map.all_shards().filter(|(_, row)| !row.tables.stale.is_empty());
            let (shard, row) = pick(behind.collect::<Vec<_>>().into_iter(), b)?;
            let stale = pick(row.tables.stale.iter(), c)?;
            let (epoch, server, left) = (row.epoch, stale.replica.server, stale.left);
            Step::Proposal(row.placement.steward, Proposal::CaughtUp { shard, epoch, server, left })
        }
        28 if c >= 48 => {
            let start = REGION * b as u64 / 64;
            Step::SetSite { server: server?, range: start..start + (c as u64 - 48) * REGION / 40 }
        }
        28 if c < 32 => {
            let (shard, homes) = (ShardId(b as u32 % SHARDS), [server?, server?.next()]);
            Step::MoveTables { shard, epoch: map.shards[shard.index()].epoch, homes }
        }
        _ => {
            let shard = ShardId(b as u32 % SHARDS);
            let Shard { epoch, placement, draft, .. } = &map.shards[shard.index()];
            let wanted = Placement { steward: member?, owned: c % 2 == 0 };
            let adopt = draft.as_ref().map(|draft| draft.born).filter(|_| c % 5 > 0);
            let proposal = match kind % 3 {
                0 => Proposal::Draft {
                    shard,
                    epoch: *epoch,
                    buckets: c as u32 % 24,
                    layout: Default::default(),
                },
                1 => Proposal::EndEpoch {
                    shard,
                    epoch: *epoch,
                    placement: wanted,
                    adopt,
                    sees_table: None,
                    start: 0,
                    fed: Default::default(),
                },
                _ => Proposal::Cleaned {
                    as_of: map.version,
                    victims: state.victims.keys().copied().collect(),
                },
            };
            Step::Proposal(placement.steward, proposal)
        }
    })
}

fn add_server(nth: usize, incarnation: u64) -> Step {
    Step::AddServer { address: nth.to_string(), incarnation, region_bytes: REGION }
}

fn command(steps: Vec<Step>) -> Command {
    Command { steps, ..Command::default() }
}

fn formed() -> State {
    with_servers(4)
}

pub(super) fn with_servers(servers: usize) -> State {
    let settings = Settings {
        cluster: 1,
        shards: SHARDS,
        segment_bytes: SEGMENT,
        first_buckets: 2,
        ..Settings::default()
    };
    let addresses = (0..servers).map(|nth| nth.to_string()).collect();
    let mut steps = vec![Step::Create { settings, nodes: 3, policy: Policy::Planner, addresses }];
    steps.extend((0..servers).map(|nth| add_server(nth, 10_000 + nth as u64)));
    let applicant = |nonce| Applicant {
        nonce,
        release: hotshard_wire::Release::THIS,
        redis_address: None,
        address: String::new(),
        index_budget: 1024,
    };
    steps.extend((10_000..10_003).map(|nonce| Step::Join(applicant(nonce))));
    steps.push(Step::Form);
    let mut state = State::default();
    state.apply(command(steps));
    state
}

/// Server, offset, length and birth of everything in the map.
type Use = (ServerId, u64, u64, MapVersion);

fn uses(map: &Map) -> Vec<Use> {
    let tables = map.shards.iter().flat_map(|row| row.draft.iter().chain([&row.tables]));
    let tables = tables.map(|each| (each.all_replicas().collect(), each.bytes(), each.born));
    let segments =
        map.all_segments().map(|(_, row)| (row.replicas.clone(), SEGMENT.into(), row.born));
    let mut all = Vec::new();
    for (replicas, bytes, born) in tables.chain(segments) {
        assert!(replicas.len() < 2 || replicas[0].server != replicas[1].server);
        all.extend(replicas.iter().map(|&Extent { server, offset }| (server, offset, bytes, born)));
    }
    all.sort();
    all
}

/// Whether it is the table that a draft of one replica has kept as its other.
fn stays(&(server, offset, ..): &Use, old: &Map, new: &Map) -> bool {
    old.shards.iter().zip(&new.shards).any(|(was, row)| {
        let is_adopted = |draft: &hotshard_map::Tables| {
            draft.replicas.len() == 1 && draft.born == row.tables.born
        };
        let has_it = |it: &Shard| it.tables.replicas.contains(&Extent { server, offset });
        was.draft.as_ref().is_some_and(is_adopted) && has_it(was) && has_it(row)
    })
}

/// Checks the rule for reuse from the outside, by watching the maps alone.
#[derive(Default)]
struct Auditor {
    /// What left the map, and in which version.
    retired: Vec<(Use, MapVersion)>,
    came_up: BTreeMap<ServerId, MapVersion>,
}

impl Auditor {
    fn check(&mut self, old: &Map, new: &Map) {
        let (before, after) = (uses(old), uses(new));
        for pair in after.windows(2) {
            assert!(pair[0].0 != pair[1].0 || pair[0].1 + pair[0].2 <= pair[1].1, "an overlap");
        }
        let gone = before.iter().filter(|each| !after.contains(each) && !stays(each, old, new));
        self.retired.extend(gone.map(|each| (*each, new.version)));
        for (id, row) in &new.servers {
            if row.up && old.servers.get(id).is_some_and(|was| !was.up) {
                self.came_up.insert(*id, new.version);
            }
        }
        for &(server, offset, bytes, _) in &after {
            assert!(
                new.servers.contains_key(&server)
                    && offset >= FIRST_EXTENT
                    && offset + bytes <= REGION
            );
            let clash = |((s, o, b, _), _): &(Use, _)| {
                *s == server && *o < offset + bytes && offset < o + b
            };
            assert!(!self.retired.iter().any(clash), "memory was reused too early");
        }
        self.retired.retain(|&((id, ..), at)| {
            let Some(server) = new.servers.get(&id) else { return false };
            let needed = at.max(self.came_up.get(&id).copied().unwrap_or_default());
            assert!(!server.up || new.globals.awaited >= needed, "nothing asks for the barrier");
            !(server.up
                && new.globals.settled >= needed
                && server.swept >= new.globals.last_eviction)
        });
    }
}

fn check_shard(old: &Shard, new: &Shard, map: &Map) {
    assert!(new.epoch >= old.epoch && new.epoch >= Epoch(1));
    assert!(new.start == old.start || new.start > old.start && new.epoch > old.epoch);
    let barriers = |row: &Shard| [row.retabled, row.handed_over];
    assert!(barriers(old).into_iter().zip(barriers(new)).all(|pair| match pair {
        (_, Shard::AWAITS_FENCE) => map.recoveries.values().any(|row| row.tail.is_none()),
        (Shard::AWAITS_FENCE, n) => n == map.version,
        (o, n) => o <= n && n <= map.globals.awaited,
    }));
    if new.epoch == old.epoch {
        assert_eq!(
            (old.placement.steward, old.tables.born),
            (new.placement.steward, new.tables.born)
        );
        assert!(new.placement.owned || !old.placement.owned);
    }
    let loses_table = old.tables.replicas.iter().any(|table| !new.tables.replicas.contains(table));
    let is_handed_over = old.placement.steward != new.placement.steward
        && map.members.contains_key(&old.placement.steward);
    let is_retabled = loses_table || old.placement.steward != new.placement.steward;
    assert!(!is_retabled || new.retabled == map.version);
    let steward = new.placement.steward;
    assert!(!is_handed_over || new.handed_over == map.version);
    assert!(map.members.contains_key(&steward) || !map.recoveries[&steward].done);
    assert!(
        new.tables.replicas.len() < 2
            || new.tables.replicas.iter().all(|c| map.servers[&c.server].up)
    );
    assert!(new.placement.owned || !new.tables.replicas.is_empty());
    assert!(new.tables.stale.iter().all(|stale| stale.writers.include(steward)));
    assert!(
        new.tables.stale.is_empty()
            || new.tables.replicas.iter().all(|c| map.servers[&c.server].up)
    );
}

fn check_rows(old: &Map, state: &State) {
    let map = &state.map;
    old.shards.iter().zip(&map.shards).for_each(|(was, row)| check_shard(was, row, map));
    let recovering = map.recoveries.values().filter(|row| !row.done).map(|row| row.seat);
    let seats: Vec<_> = map.members.values().map(|member| member.seat).chain(recovering).collect();
    assert_eq!(seats.iter().collect::<BTreeSet<_>>().len(), seats.len());
    assert!(old.globals.floor <= map.globals.floor);
    assert!(map.globals.settled <= map.globals.floor);
    for circle in &old.circles.current {
        assert!(map.circles.all().any(|kept| kept == circle), "the floor has not passed it");
    }
    assert!(old.fences.iter().all(|(seat, id)| map.fences[seat] >= *id));
    for (evicted, was) in old.recoveries.iter().filter(|(_, row)| row.tail.is_some()) {
        assert!(
            map.recoveries
                .get(evicted)
                .is_none_or(|row| (&row.tail, &row.room) == (&was.tail, &was.room))
        );
    }
    check_counts(state);
    let all = uses(map);
    for (id, arena) in &state.pool.arenas {
        let used: u64 = all.iter().filter(|each| each.0 == *id).map(|each| each.2).sum();
        assert_eq!(used + arena.free_bytes(), REGION - FIRST_EXTENT, "memory leaked");
    }
}

/// What the state keeps beside the map agrees with that.
pub(super) fn check_counts(state: &State) {
    let map = &state.map;
    let oldest_stale = map.shards.iter().flat_map(|row| &row.tables.stale).map(|it| it.since).min();
    let mut census = Census::default();
    for (id, row) in map.all_segments() {
        census.replace(Kind::Segment, None, Some(&row.replicas));
        assert!(match row.state {
            SegmentState::Open(by) => map.members.contains_key(&by) || !map.recoveries[&by].done,
            SegmentState::Pinned(evicted) => map.recoveries[&evicted].room.contains(&id),
            SegmentState::Victim | SegmentState::Forfeit =>
                state.victims[&id].debtors().len() > 0
                    && state.victims[&id].debtors().all(|it| state.holding(it).shards() > 0),
            SegmentState::Sealed => true,
            SegmentState::Kept(_) =>
                oldest_stale.is_some_and(|at| at <= state.sealed_at[id.index()]),
        });
    }
    let mut holdings: BTreeMap<Incarnation, Holding> = BTreeMap::new();
    for row in &map.shards {
        census.replace_shard(None, row);
        holdings
            .entry(row.placement.steward)
            .or_default()
            .add(row.placement.owned, row.tables.index_bytes());
    }
    assert_eq!((&census, &holdings), (&state.census, &state.holdings));
}

/// The naive twin of the victims' debts, which follows every shard by itself.
#[derive(Default)]
struct Pending {
    /// When each victim was queued, and the shards that may point at it.
    victims: BTreeMap<SegmentId, (MapVersion, BTreeSet<ShardId>)>,
    came: BTreeMap<ShardId, MapVersion>,
}

impl Pending {
    fn check(&mut self, step: &Step, old: &Map, state: &State) {
        let (map, steward) =
            (&state.map, |map: &Map, id: ShardId| map.shards[id.index()].placement.steward);
        if let Step::Proposal(from, Proposal::Cleaned { as_of, victims }) = step {
            let is_clean =
                |id: &ShardId| steward(old, *id) == *from && self.came.get(id) <= Some(as_of);
            for (id, (queued, shards)) in &mut self.victims {
                shards.retain(|shard| {
                    !(victims.contains(id) && *queued <= *as_of && is_clean(shard))
                });
            }
        }
        let moved = (0..SHARDS).map(ShardId).filter(|id| steward(old, *id) != steward(map, *id));
        self.came.extend(moved.map(|id| (id, map.version)));
        self.victims.retain(|id, (queued, shards)| {
            assert!(
                map.segment(*id).is_some() || shards.is_empty(),
                "{shards:?} may point at {id:?}"
            );
            state.victims.get(id).is_some_and(|victim| victim.queued == *queued)
        });
        for (id, victim) in state.victims.iter() {
            self.victims.entry(*id).or_insert((victim.queued, (0..SHARDS).map(ShardId).collect()));
        }
    }
}

type Script = Vec<(u8, [usize; 3])>;

fn scripts() -> impl Strategy<Value = Script> {
    prop::collection::vec((0..44u8, [0..64usize, 0..64, 0..64]), 0..600)
}

/// Only steps that fill, queue and clean segments and move shards, and late ones.
fn scripts_of_cleaning() -> impl Strategy<Value = Script> {
    let kinds = prop::sample::select(vec![8, 10, 15, 24, 27, 27, 27, 31, 31, 31, 40]);
    let step = (kinds, [0..64usize, 0..64, 0..64]);
    let reports = |(kind, [a, b, c]): (u8, [usize; 3])| {
        (kind, [a, if kind == 27 { 48 + b % 8 } else { b }, c])
    };
    prop::collection::vec(step.prop_map(reports), 0..300)
}

fn keeps_the_invariants(script: Script) -> Result<(), TestCaseError> {
    let mut state = formed();
    let mut follower = state.map.clone();
    let mut draft = super::Draft::new(&state);
    let (mut auditor, mut past) = (Auditor::default(), Vec::new());
    let mut pending = Pending::default();
    for (kind, numbers) in script {
        let late = past.iter().rev().nth(numbers[0]).filter(|_| kind >= 40).cloned();
        let Some(step) = late.or_else(|| step(&state, kind, numbers)) else { continue };
        past.push(step.clone());
        let old = state.map.clone();
        let decision = draft.decide(command(vec![step.clone()]));
        if let Some((delta, _)) = state.enact(&decision).unwrap() {
            delta.changes.into_iter().for_each(|change| follower.change(change));
            follower.version = delta.version;
        }
        prop_assert_eq!(&follower, &state.map);
        prop_assert_eq!(&draft.state, &state);
        auditor.check(&old, &state.map);
        pending.check(&step, &old, &state);
        check_rows(&old, &state);
        if !matches!(step, Step::Settle(_)) {
            prop_assert_eq!(
                state.clone().apply(command(vec![step])),
                None,
                "a repeat had an effect"
            );
        }
    }
    let snapshot = state.encode();
    prop_assert_eq!(State::decode(&snapshot).unwrap(), state);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_order_of_steps_keeps_the_invariants(script in scripts()) {
        keeps_the_invariants(script)?;
    }

    #[test]
    fn no_victim_is_freed_while_a_shard_may_point_at_it(script in scripts_of_cleaning()) {
        keeps_the_invariants(script)?;
    }

}

#[test]
fn an_empty_server_gets_more_than_its_share_but_not_every_segment() {
    let mut state = formed();
    let open = |state: &mut State, count| {
        let ids = state.open_segments(SegmentState::Sealed, std::iter::repeat_n(&[][..], count));
        let homes = |id: &SegmentId| Homes::of(&state.map.segment(*id).unwrap().replicas);
        ids.unwrap().iter().map(homes).collect::<Vec<Homes>>()
    };
    state.apply(command(vec![Step::ServerGone(ServerId(3)), Step::ServerGone(ServerId(4))]));
    open(&mut state, 15);
    state.apply(command(vec![add_server(2, 1)]));
    let with_new = open(&mut state, 20).iter().filter(|homes| homes.include(ServerId(5))).count();
    assert!((15..20).contains(&with_new), "{with_new}");
}

#[test]
fn a_member_that_the_leader_has_not_heard_from_is_dealt_nothing() {
    let mut state = formed();
    let mut fit: Vec<Incarnation> = state.map.members.keys().copied().collect();
    let evicted = fit.remove(0);
    state.apply(command(vec![Step::Evicting(evicted), Step::Evicted(evicted)]));
    let Some(recoverer) = state.map.recoveries[&evicted].recoverer else { panic!("no recoverer") };
    let attempt = state.map.recoveries[&evicted].attempt;
    let steps = vec![
        Step::Join(Applicant {
            nonce: u64::MAX,
            release: hotshard_wire::Release::THIS,
            redis_address: None,
            address: String::new(),
            index_budget: u64::MAX,
        }),
        Step::Proposal(
            recoverer,
            Proposal::EndLog { evicted, attempt, tail: Tail::default(), border: Border::Lost },
        ),
        Step::Proposal(recoverer, Proposal::Floor(state.map.version)),
        Step::Proposal(recoverer, Proposal::Recovered { evicted }),
    ];
    let hints = Hints { fit: fit.clone(), ..Hints::default() };
    state.apply(Command { hints, ..command(steps) });
    assert_eq!(state.map.members.len(), fit.len() + 1);
    assert!(state.map.shards.iter().all(|shard| fit.contains(&shard.placement.steward)));
}

#[test]
fn the_copy_of_a_tail_is_footed_from_its_decision_until_it_is_sealed() {
    let mut state = formed();
    let evicted = state.map.shards[0].placement.steward;
    state.apply(command(vec![Step::Evicting(evicted), Step::Evicted(evicted)]));
    let row = state.map.recoveries[&evicted].clone();
    let propose = |proposal| command(vec![Step::Proposal(row.recoverer.unwrap(), proposal)]);
    let (attempt, avoid) = (row.attempt, Vec::new());
    state.apply(propose(Proposal::Room { evicted, attempt, segments: 2, avoid }));
    assert!(state.map.footed.is_empty());

    let segment = state.map.recoveries[&evicted].room[0];
    let tail = Tail { records: vec![Span { segment, offset: 0, length: 64 }], ..Tail::default() };
    state.apply(propose(Proposal::EndLog {
        evicted,
        attempt: attempt + 1,
        tail,
        border: Border::Lost,
    }));
    state.apply(propose(Proposal::Floor(state.map.version)));
    state.apply(propose(Proposal::Recovered { evicted }));
    assert_eq!(state.map.footed, BTreeSet::from([segment]));
    state.apply(command(vec![Step::Forget(evicted)]));
    assert!(state.map.footed.is_empty());
}

#[test]
fn a_member_gets_a_segment_to_clean_into_when_a_lost_server_leaves_only_the_deep_reserve() {
    let mut state = formed();
    let member = *state.map.members.keys().next().unwrap();
    let allocates = |state: &mut State| {
        let ordinal = state.map.members[&member].allocations;
        let proposal = Proposal::Allocate { ordinal, avoid: vec![None] };
        state.apply(command(vec![Step::Proposal(member, proposal)]));
        state.map.members[&member].allocations > ordinal
    };
    while state.supply().free > state.supply().deep {
        assert!(allocates(&mut state));
    }
    let (server, since) = (ServerId(1), state.pool.arenas[&ServerId(1)].since);
    state.apply(command(vec![Step::ServerUp { server, since, up: false }]));
    assert!(allocates(&mut state));
}

#[test]
fn the_reserve_outlasts_any_one_server_whatever_members_ask_to_avoid() {
    let mut state = formed();
    state.apply(command(vec![Step::ServerGone(ServerId(4))]));
    let member = *state.map.members.keys().next().unwrap();
    for turn in 0.. {
        if state.supply().free <= state.supply().reserve {
            break;
        }
        let ordinal = state.map.members[&member].allocations;
        let proposal = Proposal::Allocate { ordinal, avoid: vec![Some(ServerId(1 + turn % 2))] };
        state.apply(command(vec![Step::Proposal(member, proposal)]));
    }
    let reserve = state.supply().reserve;
    for server in (1..=3).map(ServerId) {
        let mut state = state.clone();
        let since = state.pool.arenas[&server].since;
        state.apply(command(vec![Step::ServerUp { server, since, up: false }]));
        assert!(state.supply().free >= reserve * 2 / 5, "{:?} of {reserve}", state.supply());
    }
}

/// A cluster whose tables are a few segments long.
fn with_large_tables() -> State {
    let mut state = formed();
    state.apply(command(vec![Step::ServerGone(ServerId(4))]));
    for shard in (0..SHARDS).map(ShardId) {
        let buckets = 2 * SEGMENT / hotshard_format::BUCKET_BYTES as u32;
        let Shard { epoch, placement, .. } = state.map.shards[shard.index()];
        let propose = |proposal| command(vec![Step::Proposal(placement.steward, proposal)]);
        state.apply(propose(Proposal::Draft { shard, epoch, buckets, layout: Default::default() }));
        let adopt = state.map.shards[shard.index()].draft.as_ref().map(|draft| draft.born);
        state.apply(propose(Proposal::EndEpoch {
            shard,
            epoch,
            placement,
            adopt,
            sees_table: None,
            start: 0,
            fed: Default::default(),
        }));
        assert_eq!(state.map.shards[shard.index()].tables.buckets, buckets);
    }
    state
}

#[test]
fn no_table_takes_the_segments_that_deletes_need() {
    let mut full = with_large_tables();
    while full.supply().free > full.supply().reserve {
        full.open_segments(SegmentState::Sealed, [&[][..]].into_iter());
    }
    let down =
        |server| Step::ServerUp { server, since: full.pool.arenas[&server].since, up: false };
    let homes = [ServerId(2), ServerId(3)];
    for (lost, growth) in [(None, Some(1)), (None, None), (Some(1), Some(0)), (Some(1), None)] {
        let mut state = full.clone();
        state.apply(command(Vec::from_iter(lost.map(|server| down(ServerId(server))))));
        let before = state.supply();
        for (shard, row) in state.map.clone().all_shards() {
            let (epoch, steward) = (row.epoch, row.placement.steward);
            let draft = |more| Proposal::Draft {
                shard,
                epoch,
                buckets: row.tables.buckets + more,
                layout: row.tables.layout,
            };
            let draft = growth.map(|more| Step::Proposal(steward, draft(more)));
            state.apply(command(vec![draft.unwrap_or(Step::MoveTables { shard, epoch, homes })]));
        }
        let after = state.supply();
        assert!(after.free >= after.kept.min(before.free), "{before:?} turned into {after:?}");
        assert!(after.free > after.deep);
    }
}

#[test]
fn a_drain_waits_for_what_is_kept_for_a_ledger_while_the_pool_has_room() {
    use hotshard_map::{FeedChange, Segment, Space};
    let mut state = with_servers(3);
    state.watch("3".to_owned(), true, state.roster.revision);
    state.add_server("3".to_owned(), 20_000, REGION);
    let server = state.roster.last_server;
    assert_eq!(state.left_on(server), 0);
    let replicas = [ServerId(1), server].map(|server| Extent { server, offset: 0 }).into();
    let row = Segment { born: state.map.version, replicas, state: SegmentState::Sealed };
    state.change(Change::Feed(FeedChange::Retained(SegmentId(999), Some(row))));
    state.drain_server(server, true, state.roster.revision);
    for (space, stays) in [(Space::Ample, true), (Space::Crowded, false)] {
        state.map.globals.space = space;
        state.remove_drained_servers();
        assert_eq!(state.map.servers.contains_key(&server), stays, "{space:?}");
    }
}
