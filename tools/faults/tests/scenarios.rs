//! Some scenarios that need no root, judged for correctness only, and the runner's verdicts on time.
//! They use the `hotshard` binary of the same profile, which `cargo test --workspace` builds.
//! `.ci/run scenarios` runs all the short ones, with their limits on time.

use std::process::{Command, Stdio};
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

const RUNNER: &str = env!("CARGO_BIN_EXE_hotshard-faults");

/// A cluster under load needs this many cores to itself, or the whole of a smaller machine.
const CORES: usize = 8;
static RUNNING: Mutex<usize> = Mutex::new(0);
static ONE_ENDED: Condvar = Condvar::new();

const EXCUSE: &[&str] = &["--excuse-pauses"];

/// Whether the runner passed, and all that it said. `meanwhile` gets its process.
fn run(args: &[&str], meanwhile: impl FnOnce(Pid)) -> (bool, String) {
    let most = (thread::available_parallelism().unwrap().get() / CORES).max(1);
    *ONE_ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
    let mut command = Command::new(RUNNER);
    command.arg("run").args(args).stdout(Stdio::piped()).stderr(Stdio::piped());
    let output = command.spawn().and_then(|child| {
        meanwhile(Pid::from_child(&child));
        child.wait_with_output()
    });
    *RUNNING.lock().unwrap() -= 1;
    ONE_ENDED.notify_one();
    let output = output.unwrap();
    (
        output.status.success(),
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
    )
}

fn assert_correct(scenario: &str) {
    let (passed, report) = run(&["--ignore-timing", scenario], |_| {});
    assert!(passed, "{report}");
}

macro_rules! scenarios {
    ($($name:ident),* $(,)?) => {$(
        #[test]
        fn $name() {
            super::assert_correct(&stringify!($name).replace('_', "-"));
        }
    )*};
}

mod signals {
    scenarios![
        healthy,
        two_copies,
        away_and_lost_pooled,
        double_failure,
        pooled,
        brief_pauses,
        paused_owner,
        sharer,
        killed_in_move,
        coordinators,
        full_pool,
        overload_reads,
        rack_lost,
        two_servers_lost
    ];
}

/// Runs a calm scenario with these limits. The runner's processes share its fate in a real pause, but
/// here it is enough that its clients and its watch on the host stand still for 0.4 s in each second.
fn run_with_pauses(flags: &[&str], limits: &str) -> (bool, String) {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("calm.toml");
    std::fs::write(&file, format!("about = 'Calm'\nsteps = [{{ wait = 4000 }}]\n{limits}"))
        .unwrap();
    let (passed, report) = run(&[flags, &[file.to_str().unwrap()]].concat(), |runner| {
        let if_ended = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        while waitid(WaitId::Pid(runner), if_ended).unwrap().is_none() {
            for (signal, millis) in [(Signal::STOP, 400), (Signal::CONT, 600)] {
                kill_process(runner, signal).unwrap();
                thread::sleep(Duration::from_millis(millis));
            }
        }
    });
    let kept = report.lines().filter_map(|line| line.strip_prefix("  logs in "));
    kept.for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
    (passed, report)
}

#[test]
fn a_miss_that_the_hosts_pauses_account_for_passes_only_if_that_is_asked_for() {
    for (flags, passes) in [(EXCUSE, true), (&[], false)] {
        let (passed, report) = run_with_pauses(flags, "timing.longest_request_ms.max = 300");
        assert!(passed == passes && report.contains("excused: longest_request_ms"), "{report}");
    }
}

#[test]
fn no_pause_excuses_any_other_miss() {
    let (passed, report) = run_with_pauses(EXCUSE, "timing.operations.max = 1");
    assert!(!passed && report.contains("late: operations"), "{report}");
    let (passed, report) = run_with_pauses(EXCUSE, "require.longest_request_ms.max = 300");
    assert!(!passed && report.contains("failed: longest_request_ms"), "{report}");
}

#[test]
fn a_known_issue_passes_only_if_that_is_asked_for_and_covers_no_other_limit() {
    const EXPECT: &[&str] = &["--expect-known-issues", "--excuse-pauses"];
    const MARKED: &str =
        "timing.operations.max = 1\nknown_issues.operations = { page = 'bug.md', up_to = inf }";
    for (flags, other, passes) in [
        (EXPECT, "timing.longest_request_ms = {}", true),
        (EXCUSE, "", false),
        (EXPECT, "timing.keys.max = 1", false),
        (EXPECT, "require.operations.max = 1", false),
    ] {
        let (passed, report) = run_with_pauses(flags, &format!("{MARKED}\n{other}"));
        assert!(passed == passes && report.contains("known issue: operations is "), "{report}");
    }
}

#[test]
fn every_built_in_scenario_parses() {
    let output = Command::new(RUNNER).arg("list").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios")).unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).lines().count(), files.count());
}
