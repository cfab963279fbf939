//! The whole loop against a store in a hash map that can be told to misbehave.

use hotshard_client::{Answer, Outcome, Write};
use hotshard_format::write::parse_counter;
use rustc_hash::FxHashMap;

use super::*;
use crate::check::{Ledger, SharedFile, check_totals};
use crate::generator::bulk;
use crate::traffic::{Keyspace, Layout, Profile, Workload};

#[derive(Clone, Copy, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    DropsPuts,
    Tears,
    Forgets,
    DoublesIncrements,
    Refuses,
    /// Blocks the generator once, for 300 ms.
    Stalls,
}

#[derive(Default)]
struct Fake {
    map: FxHashMap<Vec<u8>, Vec<u8>>,
    ended: Vec<(u64, Done)>,
    fault: Fault,
    jobs: u64,
}

impl Fake {
    fn write(&mut self, key: Vec<u8>, write: Write, fault: Fault) -> Result<Outcome, Error> {
        let mut outcome = Outcome { applied: true, ..Outcome::default() };
        let value = match (write, fault) {
            (_, Fault::Refuses) => return Err(Error::TryAgain),
            (Write::Put { .. }, Fault::DropsPuts) => return Ok(outcome),
            (Write::Put { mut value, .. }, Fault::Tears) => {
                *value.last_mut().unwrap() ^= 1;
                value
            }
            (Write::Put { value, .. }, _) => value,
            _ => {
                outcome.number = parse_counter(&self.map[&key]).unwrap() + 1;
                let stored = outcome.number + i64::from(fault == Fault::DoublesIncrements);
                stored.to_string().into_bytes()
            }
        };
        self.map.insert(key, value);
        Ok(outcome)
    }
}

impl Target for Fake {
    fn submit(&mut self, token: u64, job: Job, _within: Duration) {
        self.jobs += 1;
        let fault = if self.jobs.is_multiple_of(20) { self.fault } else { Fault::None };
        if fault == Fault::Stalls {
            self.fault = Fault::None;
            std::thread::sleep(Duration::from_millis(300));
        }
        let done = match job {
            Job::Write { key, write } => Done::Write(self.write(key, write, fault)),
            Job::Lookups(mut lookups) => {
                for index in (0..lookups.len()).filter(|_| fault != Fault::Refuses) {
                    let value =
                        self.map.get(lookups.key(index)).filter(|_| fault != Fault::Forgets);
                    let found = |value| Answer::Value { value, expires: None };
                    lookups.set(index, value.map(Vec::as_slice).map_or(Answer::Absent, found));
                }
                Done::Lookups(lookups)
            }
            job => panic!("{job:?}"),
        };
        self.ended.push((token, done));
    }

    fn turn(&mut self, ended: &mut Vec<(u64, Done)>) {
        ended.append(&mut self.ended);
    }

    fn sleep(&mut self, most: Duration) {
        std::thread::sleep(most);
    }
}

/// Half a second of `storm` with one shift, and then the audit.
fn run(fault: Fault) -> (Wrongs, Tick) {
    run_within(fault, Duration::from_secs(3600))
}

fn run_within(fault: Fault, deadline: Duration) -> (Wrongs, Tick) {
    let workload = Workload::named("storm");
    let space = Keyspace::new(&workload, 5000);
    let ledger = Ledger::shared(&SharedFile::new().unwrap().path(), space, 1).unwrap();
    let judge = &mut Judge::new(ledger.into(), &workload, 1, 0);
    let mut store = Fake::default();
    bulk::load(&mut store, bulk::Window::of_puts(judge, None), judge, space.share(0, 1)).unwrap();
    store.fault = fault;
    let plan = &Plan { deadline, ..Plan::plain(100_000.0, 0..5, vec![2]) };
    let heats =
        &[0, 1].map(|shift| Heat::draw(&workload, space, 2, shift, Layout::default()).into());
    let arrivals = Arrivals::new(&workload, space, plan.lookups_per_s, Profile::default(), 3);
    let (ended, ticks) = std::sync::mpsc::channel();
    let run = Run { plan, start: Instant::now(), heats, arrivals, judge, ended };
    let mut wrongs = run.offer(&mut store).wrongs;
    store.fault = Fault::None;
    let audit = bulk::audit(&mut store, judge).unwrap();
    wrongs.merge(&audit.wrongs);
    assert!(check_totals(&audit.totals, true, &mut wrongs) > 0);
    (wrongs, Tick::merged(ticks.try_iter().collect::<Vec<_>>().iter()))
}

#[test]
fn a_right_store_gets_every_request_and_no_blame() {
    let (wrongs, all) = run(Fault::None);
    assert_eq!((wrongs.count, all.failed_auctions, all.failed_updates), (0, 0, 0));
    assert!(all.auctions.count().abs_diff(2500) < 200);
    assert!(all.updates.count().abs_diff(6000) < 300);
}

#[test]
fn each_kind_of_wrong_answer_is_caught_and_named() {
    for (fault, wrong) in [
        (Fault::DropsPuts, Wrong::Stale),
        (Fault::Tears, Wrong::Damaged),
        (Fault::Forgets, Wrong::Missing),
        (Fault::DoublesIncrements, Wrong::Unearned),
    ] {
        let examples = run(fault).0.examples;
        assert!(examples[0].ends_with(&wrong.to_string()), "{wrong}: {examples:?}");
    }
}

#[test]
fn refusals_are_late_but_not_wrong() {
    let (wrongs, all) = run(Fault::Refuses);
    assert_eq!(wrongs.count, 0);
    assert!(all.auctions.quantile_ms(0.99) >= 2000.0 && all.updates.quantile_ms(0.99) >= 2000.0);
}

#[test]
fn a_stall_counts_against_every_request_that_was_due_in_it() {
    let all = run(Fault::Stalls).1;
    assert!(all.auctions.count_over(100.0) > 800, "a closed loop would have seen one");
}

#[test]
fn auctions_that_a_stall_made_overdue_fail_without_being_sent() {
    let all = run_within(Fault::Stalls, Duration::from_millis(200)).1;
    assert!(all.auctions.count().abs_diff(2500) < 200, "each is still counted");
    assert!(all.failed_auctions > 800 && all.unsent == all.failed_auctions + all.failed_updates);
}
