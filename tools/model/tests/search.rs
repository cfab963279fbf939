//! With all rules no lookup is wrong, and without any one of them some lookup is.

use hotshard_model::absence::{self, Absence};
use hotshard_model::expiry::{self, Expiry};
use hotshard_model::search;
use hotshard_model::shard::Event::{self, *};
use hotshard_model::shard::{Rule, Shard};

fn holds(events: &'static [Event], writes: u8) {
    match search(Shard { events, writes, without: None }) {
        Ok(states) => println!("{events:?} with {writes} writes: {states} states"),
        Err(steps) => panic!("{events:?} gives a wrong answer: {steps:?}"),
    }
}

/// Each rule with events that need it. Those are searched with all rules too.
macro_rules! needed {
    ($($name:ident: $writes:literal writes, $events:expr => [$($rule:ident),*];)*) => {$(
        #[test]
        fn $name() {
            holds(&$events, $writes);
            for rule in [$(Rule::$rule),*] {
                let model = Shard { events: &$events, writes: $writes, without: Some(rule) };
                let steps = search(model).expect_err(&format!("{rule:?} is not needed"));
                println!("without {rule:?}: {steps:?}");
            }
        }
    )*};
}

needed! {
    two_tables_and_both_routes: 3 writes, [] => [WriteThrough, OnlySettled];
    a_table_turns_stale_and_catches_up: 2 writes, [Outage, CatchUp] =>
        [PublishAfterFloor, HoldAfterCatchUp, SameTables];
    circles_change_around_an_evicted_reader: 1 writes, [Outage, Regroup, EvictReader] =>
        [WholeCircle, EveryCircle, FormerCircles, WordsAfterEviction];
    a_rebuilt_table_is_used_again: 2 writes, [Rebuild] =>
        [CircleAfterSlot, NewestMap, ReuseAfterFloor];
    a_segment_number_is_used_again: 2 writes, [Clean] => [KnownSegment];
    a_shard_moves_and_comes_back: 2 writes, [Move, Move, OtherWork] =>
        [EarlyMissIsOld, HeirAfterFloor, GiverLetsGo, NumberAboveStart, OwnWatermark];
    a_zombie_is_taken_over: 2 writes, [Takeover, OtherWork] =>
        [DealAfterEviction, ReportWhenDone, StartAboveWatermarks, ProveLoads];
    a_zombie_loses_a_table: 1 writes, [Takeover, Outage] => [DealAfterRetabling];
}

#[test]
fn either_end_of_a_move_is_taken_over() {
    holds(&[Move, Takeover, OtherWork], 2);
}

/// Searches every choice of `count` events.
fn any_events(count: u32, writes: u8) {
    const ALL: [Event; 8] = [Move, Rebuild, Outage, CatchUp, Takeover, EvictReader, Regroup, Clean];
    for chosen in (0..1 << ALL.len()).filter(|chosen: &u32| chosen.count_ones() == count) {
        let events = (0..ALL.len()).filter(|at| chosen >> at & 1 == 1).map(|at| ALL[at]);
        holds(Vec::from_iter(events.chain([OtherWork])).leak(), writes);
    }
}

#[test]
#[ignore = "a long search: up to 40 minutes"]
fn any_two_events_and_two_writes() {
    any_events(2, 2);
}

#[test]
#[ignore = "a long search: up to 40 minutes"]
fn any_three_events_and_a_write() {
    any_events(3, 1);
}

#[test]
fn a_key_is_absent() {
    use absence::Rule::*;
    println!("absence: {} states", search(Absence { changes: 7, without: None }).unwrap());
    for rule in [EmptyIsSettled, RefillWhenPublished, SlotsStay, CircleAfterHome, OverflowIsRead] {
        let steps = search(Absence { changes: 7, without: Some(rule) });
        println!("without {rule:?}: {:?}", steps.expect_err("the rule is not needed"));
    }
}

#[test]
fn a_key_expires_for_good_and_not_early_whatever_the_clocks_show() {
    use expiry::Rule::*;
    let model = |without| Expiry { puts: 2, raises: 2, without };
    println!("expiry: {} states", search(model(None)).unwrap());
    let raising = [JudgeByPassed, AllKnow, PublishedFirst, AwaitTail, FinalBeforeSlot];
    for rule in raising.into_iter().chain([ReapBeforeForgetting, RefuseUntilForgotten, SameTime]) {
        let steps = search(model(Some(rule)));
        println!("without {rule:?}: {:?}", steps.expect_err("the rule is not needed"));
    }
}
