//! With any one safety rule switched off, some run must fail, and pass with the rule in force.

use hotshard_control::Policy;
use hotshard_format::rules::Rule;
use hotshard_sim::*;

use crate::cleaning::{overwrites, overwrites_with_little_memory};
use crate::clocks::ahead_with_no_room;
use crate::floors::{
    evicted_reader_of_a_stale_table, late_replay_of_a_pooled_shard, reads_of_a_replaced_table,
    steward_alone_with_a_circle, table_lost_in_a_replay,
};
use crate::frozen::{
    frozen_among_old_servers, frozen_direct_reader, frozen_giver, frozen_in_a_move,
    frozen_just_before_own_writes, frozen_owner, frozen_past_expiry, frozen_past_limits,
    frozen_reader_of_expired_keys, frozen_while_coordinators_restart,
    frozen_with_all_witnesses_and_no_client, frozen_with_coordinators, frozen_with_proven_writes,
    guest_frozen_with_the_pool, lost_invalidation, steward_frozen_with_the_pool,
};
use crate::ids::{
    busy_counters, death_before_a_chunk_has_its_slot, moved_with_many_ids,
    records_lost_while_ids_spill, records_with_ids_lost, steward_in_the_past,
};
use crate::reader::copies_of_lost_records;
use crate::script::{SEGMENT, assert_reaches, at, by_tables, crash, cut, on, plan, run_without};
use crate::watermarks::{
    late_word_of_a_catch_up, uneven_tables, uneven_tables_after_a_recovery,
    uneven_tables_after_moves,
};
use crate::{expiry, feed, last_index, repair};

/// Far more than any rule needs. The search ends at the first failure.
const SEEDS: u64 = 2000;

fn assert_caught(rule: Rule, script: impl Fn(u64) -> Plan) {
    let hiding = match rule {
        // The frames behind a late write mostly show a freeze too. So the proof is tried, both ways, without them.
        Rule::ProofForWrites => Some(Rule::CutoffForAsker),
        // These matter only when clocks fail to end a reader's lease.
        Rule::ShutBeforeReport | Rule::HeedShutTail => Some(Rule::DirectLease),
        // These need an evicted node's late verbs, which a sweep that reaches their server cuts short.
        Rule::ForwardOnly | Rule::WholeCircle => Some(Rule::ReuseAfterSweep),
        // A key whose ids were lost is put anew only after `accept-loss`, and here a second slot stands in for that.
        Rule::RefuseLostIds => Some(Rule::OneSlotForCopies),
        // A node that has just woken has not heard from the pool either, and mostly stays for that.
        Rule::RejoinToBequeath => Some(Rule::StayThroughCut),
        _ => None,
    };
    let sabotaged = |seed| run_without(hiding.into_iter().chain([rule]), &script(seed));
    let caught = (0..SEEDS).find_map(|seed| Some((seed, sabotaged(seed).failure?)));
    let (seed, failure) = caught.unwrap_or_else(|| panic!("nothing failed without {rule:?}"));
    println!("without {rule:?}, run {seed} failed: {failure}");
    let Report { failure, .. } = match rule {
        Rule::RenewAfterLeap => run(&script(seed), false),
        _ => run_without(hiding, &script(seed)),
    };
    assert_eq!(failure, None, "run {seed} fails with {rule:?} too");
}

fn print_catch_rate(rule: Rule, script: impl Fn(u64) -> Plan + Sync) {
    let Findings { seeds, failures, .. } =
        search(0..300, 8, 30, |seed| run_without([rule], &script(seed)));
    println!("{rule:?}: {} of {seeds}", failures.len());
}

/// The random plans of one theme.
fn themed(theme: Theme) -> impl Fn(u64) -> Plan + Sync {
    move |seed| Plan::themed(theme, seed)
}

/// An heir asks for 256 chunks at once, so only with several times that many does it write and search new ones meanwhile.
fn moved_with_a_thousand_chunks(seed: u64) -> Plan {
    let mut plan = moved_with_many_ids(seed);
    (plan.setup.latency, plan.load.rate) = (100 * MICRO, 8000);
    let acts = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
    plan.scenes = (0..100).map(|nth| at(3000 + 20 * nth, Who::Owner, &acts)).collect();
    plan
}

/// One replica of a batch is held up, the next batch starts a segment on other servers, and the
/// steward dies before it hedges.
fn gap_in_the_log(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.setup.latency) = (5, 20 * MICRO);
    (plan.load.keys, plan.load.most_value_bytes, plan.load.rate) = (200, SEGMENT / 4, 50);
    let held = cut(Hosts::only(Host::Server(0)).and(Hosts::only(Host::Server(1))), Way::Out, 2000);
    let acts = [
        (0, Who::Subject, Fault::Flood(10 * MILLI)),
        (8 * MILLI, Who::Subject, held),
        (10 * MILLI, Who::Subject, crash(2000)),
    ];
    plan.scenes = vec![at(100, Who::Owner, &acts)];
    plan
}

/// A recoverer's swaps are held up until its successor has finished and the keys have changed.
fn late_replay(seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.load.keys = 4;
    let hold = Fault::Hold { others: Hosts::SERVERS, way: Way::Out, span: 900 * MILLI };
    let absence =
        [(0, Who::Subject, hold), (0, Who::Subject, cut(Hosts::COORDINATORS, Way::Both, 1500))];
    plan.scenes =
        vec![on(100, Cue::Swap, &[(0, Who::Subject, crash(100))]), on(100, Cue::Replay, &absence)];
    plan
}

/// A dead steward's tail reaches one table only after its writes' time is up.
fn replay_past_deadlines(seed: u64) -> Plan {
    let mut plan = by_tables(plan(seed));
    (plan.setup.policy, plan.setup.tuning.no_copies) = (Policy::Pooled, true);
    plan.load = Load { keys: 4, span: 2500 * MILLI, hurried_percent: 0, ..plan.load };
    plan.load.write_percent = 10;
    let stuck = unpunished(cut(one_server(seed), Way::Out, 1400));
    let death = [(0, Who::Subject, crash(3000))];
    plan.scenes = vec![on(300, Cue::Swap, &death), on(300, Cue::Replay, &stuck)];
    plan
}

/// Few keys, and writes whose deadlines pass before a silent host is given up.
fn hurried(seed: u64, policy: Policy, scenes: Vec<Scene>) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.policy, plan.setup.tuning.no_copies) = (policy, true);
    (plan.load.keys, plan.load.rate, plan.load.span) = (12, 600, 1800 * MILLI);
    (plan.load.write_percent, plan.load.hurried_percent) = (20, 100);
    plan.scenes = scenes;
    plan
}

/// The coordinators are too slow to evict anyone for this fault.
fn unpunished(fault: Fault) -> Vec<(Nanos, Who, Fault)> {
    let slow = Hosts::COORDINATORS.iter().map(|it| (0, Who::Host(it), Fault::Lag(1400 * MILLI)));
    slow.chain([(0, Who::Subject, fault)]).collect()
}

fn held(others: Hosts, millis: u64) -> Fault {
    Fault::Hold { others, way: Way::Out, span: millis * MILLI }
}

fn one_server(seed: u64) -> Hosts {
    Hosts::only(Host::Server(seed as usize % 3))
}

/// One origin's writes reach their steward after their deadlines.
fn late_writes(seed: u64) -> Plan {
    let late = unpunished(cut(Hosts::NODES, Way::Out, 1300));
    hurried(seed, Policy::Static, vec![at(300, Who::AnyNode, &late)])
}

/// A steward's appends are held up past the deadlines of their writes, while reads go on.
fn late_appends(seed: u64) -> Plan {
    let stuck = unpunished(held(Hosts::SERVERS, 1400));
    hurried(seed, Policy::Static, vec![on(300, Cue::Write, &stuck)])
}

/// The same for its swaps in a table that the others read.
fn late_swaps(seed: u64) -> Plan {
    let stuck = unpunished(cut(one_server(seed), Way::Out, 1400));
    hurried(seed, Policy::Pooled, vec![on(300, Cue::Swap, &stuck)])
}

/// Those writes were nearly overdue when they reached it. Some that were late before have made it patient.
fn late_writes_and_swaps(seed: u64) -> Plan {
    let mut plan = late_swaps(seed);
    let late = [(0, Who::Host(Host::Node(seed as usize / 3 % 3)), held(Hosts::NODES, 330))];
    (plan.scenes[0].at, plan.load.span, plan.load.rate) = (1430 * MILLI, 2700 * MILLI, 2000);
    plan.scenes.extend([100, 1100].map(|millis| at(millis, Who::Owner, &late)));
    plan
}

/// An origin hears that it is evicted while its writes are still on their way.
fn evicted_with_writes_out(seed: u64) -> Plan {
    let apart = [(0, Who::AnyNode, cut(Hosts::COORDINATORS, Way::Out, 900))];
    let mut plan = hurried(seed, Policy::Pooled, vec![at(300, Who::Owner, &apart)]);
    let hold = held(one_server(seed), 300);
    plan.scenes.push(at(650 + seed % 20 * 10, Who::Owner, &[(0, Who::Subject, hold)]));
    (plan.load.hurried_percent, plan.load.rate) = (0, 2000);
    plan
}

/// Bytes of a table are copied to other places, where direct readers find them.
fn misplaced_cells(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.policy, plan.setup.servers, plan.setup.first_buckets) = (Policy::Pooled, 2, 32);
    let damage = Fault::DamageTables { flips: Flips::Misplace, one_in: 30 };
    plan.scenes = vec![at(300, Who::AnyServer, &[(0, Who::Subject, damage)])];
    plan
}

/// A pooled shard's steward has its appends held up, or gets no grants, while the others read its tables.
#[test]
fn direct_readers_miss_no_write_of_a_stuck_steward() {
    assert_reaches(&["lookups_direct"], 24, |seed| {
        let faults = [held(Hosts::SERVERS, 1400), cut(Hosts::COORDINATORS, Way::Both, 1700)];
        let stuck = unpunished(faults[seed as usize % 2]);
        hurried(seed, Policy::Pooled, vec![on(300, Cue::Write, &stuck)])
    });
}

#[test]
fn missed_time_for_expiry() {
    assert_caught(Rule::MissedTime, frozen_past_expiry);
}

#[test]
fn renew_after_leap_at_a_steward() {
    assert_caught(Rule::RenewAfterLeap, steward_frozen_with_the_pool);
}

/// The same plan, in which every node that may detach its reader does.
fn detached(mut plan: Plan) -> Plan {
    (plan.setup.tuning.least_changes, plan.setup.tuning.no_reader) = (Some(0), false);
    plan
}

/// These scripts break a lookup that lacks its rule, so they would break one that a detached reader makes without it.
macro_rules! rules_of_lookups {
    ($($test:ident: $rule:ident, $script:expr;)*) => {
        $(#[test]
        fn $test() {
            assert_caught(Rule::$rule, |seed| detached($script(seed)));
            assert_reaches(&["reader detached"], 12, |seed| detached($script(seed)));
        })*
    };
}

rules_of_lookups! {
    detached_same_tables: SameTables, reads_of_a_replaced_table;
    detached_only_settled: OnlySettled, uneven_tables;
    detached_heed_bypass: HeedBypass, crate::watermarks::unconfirmed_in_silence;
    detached_circle_after_slot: CircleAfterSlot, frozen_direct_reader;
    detached_whole_circle: WholeCircle, evicted_reader_of_a_stale_table;
    detached_voucher_in_order: VoucherInOrder, lost_invalidation;
    detached_direct_lease: DirectLease, late_swaps;
    detached_wall_bound: WallBound, frozen_reader_of_expired_keys;
    detached_missed_time: MissedTime, frozen_past_limits;
}

macro_rules! rules {
    ($($test:ident: $rule:ident, $script:expr;)*) => {
        $(#[test]
        fn $test() {
            assert_caught(Rule::$rule, $script);
        })*

        /// A script that fails in under 1% of its runs needs to be made sharper.
        #[test]
        #[ignore = "a measurement: prints how many runs fail without each rule"]
        fn catch_rates() {
            $(print_catch_rate(Rule::$rule, $script);)*
        }

        /// Stops compiling when a rule has no test.
        const _: fn(Rule) = |rule| match rule { $(Rule::$rule)|* => {} };
    };
}

rules! {
    two_replicas: TwoReplicas, themed(Theme::Zombies);
    fence_read: FenceRead, themed(Theme::Zombies);
    commit_in_order: CommitInOrder, gap_in_the_log;
    forward_only: ForwardOnly, late_replay;
    steward_lease: StewardLease, themed(Theme::Zombies);
    count_published: CountPublished, overwrites;
    move_if_unchanged: MoveIfUnchanged, overwrites;
    walk_for_unlisted: WalkForUnlisted, overwrites_with_little_memory;
    cleaned_in_tables: CleanedInTables, overwrites;
    cut_pass_leaves_victims: CutPassLeavesVictims, crate::cleaning::paused_in_passes;
    heir_owes_victims: HeirOwesVictims, crate::cleaning::restless_shards;
    cleaned_as_of_map: CleanedAsOfMap, crate::cleaning::restless_shards;
    base_is_live: BaseIsLive, crate::large_hashes::among_overwrites;
    bound_checks: BoundChecks, misplaced_cells;
    same_tables: SameTables, reads_of_a_replaced_table;
    end_after_fence: EndAfterFence, crate::damaged_logs::blank_after_reading_ahead;
    write_through: WriteThrough, uneven_tables;
    only_settled: OnlySettled, uneven_tables;
    own_watermark: OwnWatermark, uneven_tables;
    settled_absence: SettledAbsence, uneven_tables;
    post_published: PostPublished, uneven_tables;
    bypass_in_both: BypassInBoth, crate::watermarks::half_swapped_in_silence;
    heed_bypass: HeedBypass, crate::watermarks::unconfirmed_in_silence;
    locate_unchanging: LocateUnchanging, crate::watermarks::unconfirmed_in_silence;
    number_above_start: NumberAboveStart, uneven_tables_after_moves;
    start_above_log: StartAboveLog, uneven_tables_after_a_recovery;
    publish_after_catch_up: PublishAfterCatchUp, late_word_of_a_catch_up;
    barrier: Barrier, themed(Theme::Moves);
    fence_before_heir: FenceBeforeHeir, frozen_giver;
    recall: Recall, themed(Theme::Copies);
    proof: Proof, frozen_owner;
    circle_after_slot: CircleAfterSlot, frozen_direct_reader;
    whole_circle: WholeCircle, evicted_reader_of_a_stale_table;
    every_circle: EveryCircle, steward_alone_with_a_circle;
    former_circles: FormerCircles, steward_alone_with_a_circle;
    words_after_eviction: WordsAfterEviction, steward_alone_with_a_circle;
    reuse_after_floor: ReuseAfterFloor, steward_alone_with_a_circle;
    publish_after_floor: PublishAfterFloor, evicted_reader_of_a_stale_table;
    heir_after_floor: HeirAfterFloor, themed(Theme::Moves);
    deal_after_eviction: DealAfterEviction, steward_alone_with_a_circle;
    deal_after_retabling: DealAfterRetabling, table_lost_in_a_replay;
    report_when_done: ReportWhenDone, late_replay_of_a_pooled_shard;
    shut_before_report: ShutBeforeReport, replay_past_deadlines;
    heed_shut_tail: HeedShutTail, replay_past_deadlines;
    one_slot_for_copies: OneSlotForCopies, copies_of_lost_records;
    voucher_in_order: VoucherInOrder, lost_invalidation;
    flush_before_reshape: FlushBeforeReshape, themed(Theme::Calm);
    keep_for_heir: KeepForHeir, last_index::moved;
    shed_after_answer: ShedAfterAnswer, last_index::pooled;
    stay_for_last_index: StayForLastIndex, last_index::last_node_leaves;
    inherit_unchanged: InheritUnchanged, last_index::offered_too_late;
    sole_bequest_unchanged: SoleBequestUnchanged, last_index::heir_dies_with_a_part;
    bequeath_no_undecided: BequeathNoUndecided, last_index::evicted;
    rejoin_to_bequeath: RejoinToBequeath, last_index::evicted_while_leaving;
    stay_through_cut: StayThroughCut, last_index::cut_off_while_leaving;
    supply_before_start_over: SupplyBeforeStartOver, last_index::drained_with_a_stuck_write;
    trim_after_write_back: TrimAfterWriteBack, themed(Theme::LateVerbs);
    trim_after_replies: TrimAfterReplies, themed(Theme::LateVerbs);
    once_only: OnceOnly, themed(Theme::Recoverers);
    evict_after_lease: EvictAfterLease, themed(Theme::Zombies);
    decide_once: DecideOnce, themed(Theme::Recoverers);
    reuse_after_sweep: ReuseAfterSweep, themed(Theme::Zombies);
    whole_twin: WholeTwin, repair::damaged_source;
    twin_is_written: TwinIsWritten, repair::broken_links;
    same_twin: SameTwin, repair::late_word;
    twin_in_map: TwinInMap, repair::source_returns;
    keep_stale: KeepStale, themed(Theme::Away);
    log_missed: LogMissed, themed(Theme::Away);
    keep_log: KeepLog, themed(Theme::Away);
    catch_up_with_tails: CatchUpWithTails, themed(Theme::Away);
    hold_after_catch_up: HoldAfterCatchUp, themed(Theme::Away);
    time_to_be_final: TimeToBeFinal, late_swaps;
    unknown_at_deadline: UnknownAtDeadline, evicted_with_writes_out;
    refuse_overdue: RefuseOverdue, late_writes;
    await_overdue: AwaitOverdue, late_appends;
    heirs_stamps: HeirsStamps, frozen_in_a_move;
    grant_after_cutoff: GrantAfterCutoff, late_writes_and_swaps;
    withhold_lease: WithholdLease, late_swaps;
    cutoff_for_asker: CutoffForAsker, frozen_with_all_witnesses_and_no_client;
    direct_lease: DirectLease, late_swaps;
    only_final_time: OnlyFinalTime, expiry::lagging_with_skewed_clocks;
    final_when_published: FinalWhenPublished, expiry::lagging_with_late_changes;
    wall_bound: WallBound, frozen_reader_of_expired_keys;
    renew_after_leap: RenewAfterLeap, guest_frozen_with_the_pool;
    cutoff_after_leap: CutoffAfterLeap, frozen_with_proven_writes;
    missed_time: MissedTime, frozen_past_limits;
    proof_for_writes: ProofForWrites, frozen_just_before_own_writes;
    time_from_pool: TimeFromPool, frozen_with_coordinators;
    shown_clock: ShownClock, frozen_among_old_servers;
    old_witness: OldWitness, frozen_while_coordinators_restart;
    earliest_field: EarliestField, |seed| plan(seed).with_campaigns();
    id_has_one_use: IdHasOneUse, busy_counters;
    delete_keeps_ids: DeleteKeepsIds, busy_counters;
    put_keeps_ids: PutKeepsIds, themed(Theme::Calm);
    proven_key: ProvenKey, themed(Theme::Calm);
    chunk_before_drop: ChunkBeforeDrop, death_before_a_chunk_has_its_slot;
    load_chunks: LoadChunks, busy_counters;
    chunks_since_move: ChunksSinceMove, moved_with_a_thousand_chunks;
    forget_lost_ids: ForgetLostIds, records_lost_while_ids_spill;
    refuse_lost_ids: RefuseLostIds, records_with_ids_lost;
    reap_before_forgetting: ReapBeforeForgetting, ahead_with_no_room;
    notes_first: NotesFirst, feed::death_between_appends;
    only_counted_notes: OnlyCountedNotes, feed::death_between_appends;
    feed_in_order: FeedInOrder, feed::away_through_moves_and_deaths;
    map_before_page: MapBeforePage, feed::late_map;
    retain_feed: RetainFeed, feed::away_while_cleaning;
    shared_clock: SharedClock, steward_in_the_past;
}
