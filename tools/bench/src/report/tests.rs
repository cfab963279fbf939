use serde_json::json;

use super::*;
use crate::generator::Tick;
use crate::limits::Limits;

/// A run of 40 s with shifts at 5, 15, 25 and 35 s. In the `slow` ticks a tenth of the auctions
/// take 5 ms.
fn run(name: &str, rate: f64, slow: std::ops::Range<u32>, purpose: Purpose) -> Run {
    let dataset = dataset(name);
    let tick = |at: u32| Tick {
        auctions: serde_json::from_value(match slow.contains(&at) {
            true => json!([[300, 900], [5000, 100]]),
            false => json!([[300, 1000]]),
        })
        .unwrap(),
        lookups_answered: 20_000,
        ..Tick::default()
    };
    let measured = 30..430;
    let shifts = Plan::shifts(&dataset.workload, &measured);
    let ((unix_start, deadline, cadence), limits) = (Default::default(), Limits::STANDARD);
    let raw = Raw {
        plan: Plan {
            unix_start,
            lookups_per_s: rate,
            seed: 0,
            measured,
            shifts,
            deadline,
            cadence,
            limits,
        },
        parts: vec![Part { ticks: (0..430).map(tick).collect(), ..Part::default() }],
        generator_kind: "generators",
        cpu: BTreeMap::new(),
        status: None,
        kill_tick: None,
    };
    Run::new(&raw, &dataset, Rules::default(), purpose)
}

fn dataset(name: &str) -> Dataset {
    Dataset {
        workload: Workload::find(name).unwrap(),
        keys: 1000,
        seed: 0,
        generators: 1,
        threads: 1,
    }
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
