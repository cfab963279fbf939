use serde_json::json;

use super::*;
use crate::generator::{Incident, Tick};

/// A run of 40 s with shifts at 5, 15, 25 and 35 s. In the `slow` ticks a tenth of the auctions
/// take 5 ms.
pub fn run(name: &str, rate: f64, slow: std::ops::Range<u32>, purpose: Purpose) -> Run {
    run_with(name, rate, (slow, 5000), purpose, None)
}

fn run_with(
    name: &str,
    rate: f64,
    (slow, micros): (std::ops::Range<u32>, u32),
    purpose: Purpose,
    incident: Option<Incident>,
) -> Run {
    let dataset = dataset(name);
    let tick = |at: u32| Tick {
        auctions: serde_json::from_value(match slow.contains(&at) {
            true => json!([[300, 900], [micros, 100]]),
            false => json!([[300, 1000]]),
        })
        .unwrap(),
        lookups_answered: 20_000,
        ..Tick::default()
    };
    let measured = 30..430;
    let shifts = Plan::shifts(&dataset.workload, &measured);
    let raw = Raw {
        plan: Plan { incident, ..Plan::plain(rate, measured, shifts) },
        parts: vec![Part { ticks: (0..430).map(tick).collect(), ..Part::default() }],
        generator_kind: "generators",
        cpu: BTreeMap::new(),
        status: None,
        repair: [(100, 5), (200, 0)].map(|(tick, short)| Repairing { tick, short }).into(),
        running_share: 1.0,
        network: None,
    };
    Run::new(&raw, &dataset, Rules::default(), purpose)
}

fn dataset(name: &str) -> Dataset {
    Dataset { workload: Workload::named(name), keys: 1000, seed: 0, generators: 1, threads: 1 }
}

#[test]
fn one_slow_shift_fails_a_run_whose_p99_is_good() {
    let run = run("auction", 2e5, 180..184, Purpose::Full);
    assert_eq!((run.p99_ms, run.worst_shift_p99_ms, run.pass), (0.3, 5.0, false));
    assert_eq!((run.shifts[1].before_p99_ms, run.shifts[1].over_limit_ms), (0.3, Some(400)));
    assert_eq!((run.lookups_per_s, run.completed_share, run.timeline.len()), (2e5, 1.0, 400));
}

#[test]
fn neither_the_warm_up_nor_the_time_to_settle_is_judged() {
    assert!(run("auction", 2e5, 0..30, Purpose::Full).pass);
    let settled = run("clustered", 2e5, 180..185, Purpose::Full);
    assert_eq!((settled.pass, settled.shifts[1].over_limit_ms), (true, Some(500)));
    assert!(!run("clustered", 2e5, 180..188, Purpose::Full).pass);
}

#[test]
fn the_headline_is_a_full_run_and_any_wrong_answer_fails_it() {
    let mut runs = vec![
        run("auction", 1e5, 0..0, Purpose::Full),
        run("auction", 4e5, 0..0, Purpose::Probe),
        run("auction", 3e5, 30..430, Purpose::Full),
        run("auction", 2e5, 0..0, Purpose::Full),
    ];
    let report = |runs| Report::new(dataset("auction"), Conditions::default(), runs).unwrap();
    let good = serde_json::to_value(report(runs.clone())).unwrap();
    assert_eq!((&good["rate"], &good["pass"]), (&json!(2e5), &json!(true)));
    assert!(good["notes"][0].as_str().unwrap().contains("under 20M keys"));
    runs[1].wrong_answers = 3;
    let bad = report(runs);
    assert!(!bad.headline.pass && bad.check_answers().is_err());
}

#[test]
fn only_auctions_within_the_deadline_are_on_time() {
    let on_time = |micros| {
        let run = run_with("auction", 2e5, (30..230, micros), Purpose::Full, None);
        (run.on_time_share, run.on_time_lookups_per_s)
    };
    assert_eq!([8000, 8100].map(on_time), [(1.0, 2e5), (0.95, 1.9e5)]);
}

#[test]
fn a_kill_is_judged_from_two_seconds_later_until_the_repair_ends() {
    let missed = |slow| {
        let incident = Some(Incident::Kill { at: 100 });
        let kill = run_with("auction", 2e5, (slow, 9000), Purpose::Full, incident).incidents.kill;
        kill.map(|kill| [kill.at_first, kill.in_repair].map(|it| it.missed_auctions)).unwrap()
    };
    assert_eq!([100..120, 119..121, 199..300].map(missed), [[2000, 0], [100, 100], [0, 100]]);
}

#[test]
fn recovery_from_an_excess_counts_from_its_end() {
    let incident = Some(Incident::Excess { ticks: 100..150, factor: 2.0 });
    let run = run_with("auction", 2e5, (100..157, 9000), Purpose::Full, incident);
    let excess = run.incidents.excess.unwrap();
    assert_eq!((excess.on_time_share_of_rate, excess.calm_after_ms), (0.9, Some(700)));
    assert_eq!(excess.afterwards.missed_auctions, 0);
}
