//! The short scenarios, judged for correctness only. They use the `hotshard` binary of the same
//! profile, which `cargo test --workspace` builds.

use std::process::Command;
use std::sync::{Condvar, Mutex};
use std::thread;

const RUNNER: &str = env!("CARGO_BIN_EXE_hotshard-faults");

/// A cluster under load needs this many cores to itself, or the whole of a smaller machine.
const CORES: usize = 8;
static RUNNING: Mutex<usize> = Mutex::new(0);
static ONE_ENDED: Condvar = Condvar::new();

fn assert_correct(scenario: &str) {
    let most = (thread::available_parallelism().unwrap().get() / CORES).max(1);
    *ONE_ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
    let output = Command::new(RUNNER).args(["run", "--ignore-timing", scenario]).output();
    *RUNNING.lock().unwrap() -= 1;
    ONE_ENDED.notify_one();
    let output = output.unwrap();
    let (report, errors) = (output.stdout.as_slice(), output.stderr.as_slice());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[report, errors].concat()));
}

macro_rules! scenarios {
    (#[$mark:meta] $($name:ident),* $(,)?) => { scenarios![$($name #[$mark]),*]; };
    ($($name:ident $(#[$mark:meta])?),* $(,)?) => {$(
        #[test]
        $(#[$mark])?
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

/// `cargo test --workspace --test scenarios -- --ignored` runs these.
mod namespaces {
    scenarios![
        #[ignore = "needs root, ip and nft"]
        blocked_datagrams,
        lossy_datagrams,
        cut_off_owner,
        cut_off_sharer,
        cut_from_peers,
        cut_from_a_minority,
        cut_off_leader,
        coordinators_cut_from_pool,
        late_writes,
        long_packets_dropped,
        oldest_cut_from_pool,
        server_returns
    ];
}

#[test]
fn every_built_in_scenario_parses() {
    let output = Command::new(RUNNER).arg("list").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios")).unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).lines().count(), files.count());
}
