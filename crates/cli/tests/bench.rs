//! `hotshard bench` from the outside, on real processes. Nothing here depends on speed.

use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::Mutex;

use hotshard_cluster::{Cluster, Role, Spec};
use serde_json::Value;

const HOTSHARD: &str = env!("CARGO_BIN_EXE_hotshard");
const LIGHT: &str = "--keys 20k --duration 2 --warm-up 0";

/// Each test starts a whole cluster, so they take turns.
static TURN: Mutex<()> = Mutex::new(());

fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(HOTSHARD);
    command.arg("bench").args(line.split_whitespace()).current_dir(dir);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn succeeded(output: Output) -> Vec<u8> {
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{err}\n{out:.3000}");
    output.stdout
}

#[track_caller]
fn right_report(dir: &Path, line: &str) -> Value {
    let json = succeeded(command(dir, line).arg("--json").output().unwrap());
    std::fs::write(dir.join("report.json"), &json).unwrap();
    let report: Value = serde_json::from_slice(&json).unwrap();
    assert_eq!(report["wrong_answers"], 0);
    for field in ["lookups_per_s", "p99_ms", "worst_shift_p99_ms", "update_p99_ms"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    assert!(report["budgets_audited"].as_u64() > Some(0));
    let passes = meets_its_limits(&report);
    assert_eq!(report["pass"], passes, "{}", report["failures"]);
    assert_eq!(report["failures"].as_array().unwrap().is_empty(), passes);
    report
}

/// Whether a run is fast enough depends on the machine, but its verdict must follow from its figures.
fn meets_its_limits(report: &Value) -> bool {
    let within = |figure: &Value, limit| {
        figure.as_f64().unwrap() <= report["limits"][limit].as_f64().unwrap()
    };
    within(&report["p99_ms"], "auction_ms")
        && within(&report["worst_shift_p99_ms"], "auction_ms")
        && within(&report["update_p99_ms"], "update_ms")
}

#[track_caller]
fn refusal(dir: &Path, line: &str) -> String {
    let output = command(dir, line).output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
    String::from_utf8(output.stderr).unwrap()
}

fn in_turn(test: impl FnOnce(&Path)) {
    let _turn = TURN.lock();
    test(tempfile::tempdir().unwrap().path());
}

fn cluster(dir: &Path) -> Cluster {
    Cluster::start(Spec { nodes: 1, ..Spec::new(HOTSHARD, dir.join("cluster")) }).unwrap()
}

fn failures(report: &Value) -> u64 {
    ["failed_auctions", "failed_updates"].map(|it| report[it].as_u64().unwrap()).iter().sum()
}

/// Writes a workload that has every kind of untidiness at once, and returns its name.
fn everything(dir: &Path, ids: bool) -> String {
    let text = format!(
        "name = 'everything'\nbase = 'fleeting'\nbudget_ids = {ids}\n\
         data = {{ hash_fields = [2, 9], pareto = 2.0 }}\n\
         fleeting = {{ key_share = 0.01, lifetime_ms = 300 }}\n\
         surges = {{ height = 2.0, length_ms = 100, gap_ms = 100 }}\n\
         uneven = {{ sigma = 0.5, busiest = 3.0, change_ms = 500 }}\n\
         rewrite = {{ bidders = 1, window = 4, start_share = 0.1 }}"
    );
    std::fs::write(dir.join("everything.toml"), text).unwrap();
    "everything.toml".to_owned()
}

#[test]
fn untidy_traffic_gets_right_answers_through_either_interface() {
    for via in ["library", "redis"] {
        in_turn(|dir| {
            let line =
                format!("{} --via {via} --nodes 2 --rate 20k {LIGHT}", everything(dir, true));
            let report = right_report(dir, &line);
            assert!(report["rewrites_per_s"].as_f64() > Some(0.0));
            assert!((2..=9).contains(&report["workload"]["data"]["hash_fields"].as_u64().unwrap()));
        });
    }
}

#[test]
fn every_caller_shares_a_generators_load_among_its_threads() {
    for caller in ["pipeline", "arm", "drive", "threads", "tokio"] {
        in_turn(|dir| {
            let flags = format!("--caller {caller} --generator-threads 2 --nodes 2 --rate 20k");
            let report = right_report(dir, &format!("storm {flags} {LIGHT}"));
            let offered =
                ["lookups_per_s", "completed_share"].map(|it| report[it].as_f64().unwrap());
            assert!((offered[0] / offered[1] / 20_000.0 - 1.0).abs() < 0.15, "{offered:?}");
            let own_threads = report["cpu"]["by_thread"]["caller"].is_number();
            assert_eq!(own_threads, ["threads", "tokio"].contains(&caller));
        });
    }
}

#[test]
fn a_slowed_node_and_an_excess_are_reported() {
    in_turn(|dir| {
        let slowed = right_report(dir, &format!("storm --rate 10k --slow-at 1 {LIGHT}"));
        assert_eq!(
            (&slowed["slowed"]["at_s"], &slowed["lost_generators"]),
            (&1.0.into(), &0.into())
        );
        assert!(slowed["slowed"]["running_share"].as_f64() < Some(1.0));
        let line = format!("storm --rate 10k --excess-at 1 --excess-for 1 --excess 5 {LIGHT}");
        let report = right_report(dir, &line);
        let offered = ["lookups_per_s", "completed_share"].map(|it| report[it].as_f64().unwrap());
        assert!((offered[0] / offered[1] / 30_000.0 - 1.0).abs() < 0.15, "{offered:?}");
        assert_eq!(report["excess"]["during"]["from_s"], 1.0);
    });
}

#[test]
fn embedded_nodes_give_a_report_that_can_be_plotted() {
    in_turn(|dir| {
        let report = right_report(dir, &format!("clustered --rates 5k,10k {LIGHT}"));
        assert_eq!(report["runs"].as_array().unwrap().len(), 2);
        assert_eq!(report["timeline"].as_array().unwrap().len(), 20);
        assert_eq!(report["timeline"][9]["busy"].as_array().unwrap().len(), 3);
        assert!(report["nodes"]["pool_verbs_per_lookup"].as_f64() > Some(0.0));
        for (kind, label) in [("timeline", "each node busy"), ("rates", "lookups/s offered")] {
            let line = format!("plot {kind} report.json --out plot.svg");
            succeeded(command(dir, &line).output().unwrap());
            assert!(std::fs::read_to_string(dir.join("plot.svg")).unwrap().contains(label));
        }
    });
}

#[test]
fn nodes_without_shards_are_served_by_stewards_through_either_interface() {
    for (via, served) in [("library --route owner", "lookups_served"), ("redis", "writes_served")] {
        in_turn(|dir| {
            let shape = "--nodes 2 --stewards 2 --node-cores 1 --memory-servers 2";
            let report =
                right_report(dir, &format!("storm --via {via} {shape} --rate 20k {LIGHT}"));
            assert_eq!(report["nodes"]["busy"].as_array().unwrap().len(), 4);
            assert!(report["nodes"]["counters"][served].as_u64() > Some(0));
        });
    }
}

#[test]
fn the_redis_port_keeps_one_counter_exact() {
    in_turn(|dir| {
        let report =
            right_report(dir, &format!("hot-counter --via redis --nodes 2 --rate 2k {LIGHT}"));
        assert_eq!(report["budgets_audited"], 1);
    });
}

#[test]
fn a_kill_loses_one_generator_and_no_answer() {
    in_turn(|dir| {
        let report = right_report(dir, "storm --keys 20k --rate 10k --duration 4 --kill-at 1");
        assert_eq!((&report["lost_generators"], &report["kill"]["at_s"]), (&1.into(), &1.0.into()));
        assert_eq!(report["kill"]["in_repair"]["from_s"], 3.0);
    });
}

#[test]
fn detached_readers_give_every_kind_of_caller_right_answers_through_a_kill() {
    for caller in ["pipeline", "arm", "tokio"] {
        in_turn(|dir| {
            let flags = format!("--caller {caller} --least-changes 0 --dir logs --kill-at 1");
            let line = format!("storm --keys 20k --rate 10k --duration 4 --warm-up 0 {flags}");
            assert_eq!(right_report(dir, &line)["lost_generators"], 1);
            let files = std::fs::read_dir(dir.join("logs")).unwrap().map(|it| it.unwrap().path());
            let mut logs = files.filter_map(|path| std::fs::read_to_string(path).ok());
            let has_two_cores = std::thread::available_parallelism().unwrap().get() > 1;
            assert_eq!(logs.any(|log| log.contains("is_detached=true")), has_two_cores);
        });
    }
}

#[test]
#[ignore = "needs root, and valkey-server on PATH"]
fn an_emulated_network_delays_and_loses_the_packets_of_every_store() {
    in_turn(|dir| {
        for via in ["library", "redis", "valkey"] {
            let network = "--network cloud --round-trip-ms 4 --loss-percent 1";
            let line = format!("auction --via {via} {network} --rate 5k --ageing 0 {LIGHT}");
            let report = right_report(dir, &line);
            let (load, ping) = (&report["network_in_load"], &report["network"]["ping"]);
            let lost_share = load["lost"].as_f64().unwrap() / load["carried"].as_f64().unwrap();
            assert!((0.005..0.02).contains(&lost_share), "{load}");
            for median in [&ping["p50_ms"], &report["p50_ms"]] {
                assert!(median.as_f64().unwrap() > 3.4, "{via}: {median}");
            }
            assert_eq!(load["reactions"].is_null(), via == "valkey");
        }
    });
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn valkey_takes_the_same_load() {
    in_turn(|dir| {
        for workload in ["storm", &everything(dir, false)] {
            let line = format!("{workload} --via valkey --primaries 2 --rate 10k {LIGHT}");
            let report = right_report(dir, &line);
            assert_eq!(
                (&report["complaint"], &report["unknown_updates"]),
                (&Value::Null, &0.into())
            );
            assert!(failures(&report) <= report["unsent"].as_u64().unwrap());
            assert!(report["cpu"]["by_kind"]["replicas"].is_number());
        }
    });
}

#[test]
fn a_running_cluster_is_driven_both_ways() {
    in_turn(|dir| {
        let cluster = cluster(dir);
        let coordinators = cluster.manifest().coordinators().join(",");
        let port = cluster.process(Role::Node, 0).redis.unwrap();
        let ways =
            [format!("--coordinators {coordinators}"), format!("--via redis --addresses {port}")];
        for way in ways {
            right_report(dir, &format!("auction {way} --nodes 2 --rate 10k {LIGHT}"));
        }
    });
}

/// Runs two generators, which wait for each other.
fn run_separately(dir: &Path) {
    let cluster = cluster(dir);
    let coordinators = cluster.manifest().coordinators().join(",");
    let generators = [0, 1].map(|index| {
        let line = format!(
            "generator storm --index {index} --count 2 --seed 7 --rate 20k --read-back {LIGHT} \
             --coordinators {coordinators} --out {index}.json"
        );
        command(dir, &line).spawn().unwrap()
    });
    generators.into_iter().for_each(|child| drop(succeeded(child.wait_with_output().unwrap())));
}

#[test]
fn separate_generators_merge_into_one_report() {
    in_turn(|dir| {
        run_separately(dir);
        let report = right_report(dir, "merge 0.json 1.json");
        assert!(report["order_checks_across_machines"].as_u64() > Some(0));
        assert!(report["notes"][0].as_str().unwrap().contains(" 20000 were read back"));
        assert!(refusal(dir, "merge 0.json").contains("lacks 1 generators"));
        assert!(refusal(dir, "merge 0.json 0.json").contains("given twice"));
        assert_eq!(right_report(dir, "merge 0.json --lost 1")["lost_generators"], 1);
        drift_is_told_from_a_stale_read(dir);
        a_series_that_was_stopped_is_reported_as_far_as_it_went(dir);
    });
}

fn a_series_that_was_stopped_is_reported_as_far_as_it_went(dir: &Path) {
    let mut file: Value =
        serde_json::from_slice(&std::fs::read(dir.join("0.json")).unwrap()).unwrap();
    file["plans"] = vec![file["plans"][0].clone(); 3].into();
    std::fs::write(dir.join("stopped.json"), file.to_string()).unwrap();
    let notes = right_report(dir, "merge stopped.json --lost 1")["notes"].to_string();
    assert!(notes.contains("Only 1 of the 3 runs"), "{notes}");
}

/// Merges generator 0's file with altered copies of generator 1's.
fn drift_is_told_from_a_stale_read(dir: &Path) {
    let [first, second] = ["0.json", "1.json"].map(|name| {
        serde_json::from_slice::<Value>(&std::fs::read(dir.join(name)).unwrap()).unwrap()
    });
    let wrong_answers = |alter: &dyn Fn(&mut Value), flags: &str| {
        let mut file = second.clone();
        alter(&mut file["runs"][0][0]);
        std::fs::write(dir.join("altered.json"), file.to_string()).unwrap();
        let output = command(dir, &format!("merge 0.json altered.json --json {flags}")).output();
        serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap()["wrong_answers"].as_u64()
    };
    let add = |time: &mut Value, micros: i64| *time = time.as_i64().map(|at| at + micros).into();
    let ahead = |part: &mut Value| {
        for event in part["offered"]["events"].as_array_mut().unwrap() {
            ["began", "acknowledged"].iter().for_each(|field| add(&mut event[field], 500_000));
        }
        for offset in part["clocks"].as_array_mut().unwrap().iter_mut().filter(|it| !it.is_null()) {
            ["least", "most"].iter().for_each(|field| add(&mut offset[field], -500_000));
        }
    };
    assert_eq!(wrong_answers(&ahead, ""), Some(0));
    assert!(wrong_answers(&ahead, "--clock-skew-ms 100") > Some(0));

    // This read misses an increment, and began 1 ms after the last moment at which that can have ended.
    let events = first["runs"][0][0]["offered"]["events"].as_array().unwrap();
    let is_increment = |it: &&Value| it["acknowledged"].is_u64() && it["seen"]["Count"].is_u64();
    let mut read = events.iter().find(is_increment).unwrap().clone();
    let bounds = |file: &Value, end: &str| -> Vec<Option<i64>> {
        let clocks = file["runs"][0][0]["clocks"].as_array().unwrap();
        clocks.iter().map(|offset| offset[end].as_i64()).collect()
    };
    let gaps = bounds(&first, "most")
        .into_iter()
        .zip(bounds(&second, "least"))
        .filter_map(|(a, b)| Some(a? - b?));
    read["began"] = read["acknowledged"].take();
    add(&mut read["began"], gaps.max().unwrap() + 1000);
    add(&mut read["seen"]["Count"], -1);
    let stale = |part: &mut Value| part["offered"]["events"] = vec![read.clone()].into();
    assert_eq!(wrong_answers(&stale, ""), Some(1));
    assert_eq!(wrong_answers(&stale, "--clock-skew-ms 1000"), Some(0));

    std::fs::write(dir.join("altered.json"), second.to_string().replace("clocks", "none")).unwrap();
    assert!(refusal(dir, "merge 0.json altered.json").contains("--clock-skew-ms"));
}

#[test]
fn every_operation_is_timed_through_both_interfaces() {
    in_turn(|dir| {
        let line = "operations --sizes 10KB --batches 20 --each-ms 1 --json";
        let json = succeeded(command(dir, line).output().unwrap());
        let report: Value = serde_json::from_slice(&json).unwrap();
        let rows = report["rows"].as_array().unwrap();
        assert!(rows.len() > 30);
        rows.iter().for_each(|row| assert!(row["samples"].as_u64() > Some(0), "{row}"));
    });
}

#[test]
fn mistakes_are_refused_before_anything_is_loaded() {
    let dir = tempfile::tempdir().unwrap();
    for (line, complaint) in [
        ("auctoin", "neither a readable file nor one of"),
        ("auction --keys many", "such as 500k"),
        ("auction --memory 1MiB", "raise --memory"),
        ("auction --kill-at 50", "within --duration"),
        ("auction --excess-at 38", "must end within --duration"),
        ("auction-ids --via valkey", "no writes with an id"),
        ("clustered --via valkey", "needs --via library"),
        ("merge nothing.json", "nothing.json"),
    ] {
        let refusal = refusal(dir.path(), line);
        assert!(refusal.contains(complaint), "{line}: {refusal}");
    }
}
