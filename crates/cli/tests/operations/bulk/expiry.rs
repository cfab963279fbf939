//! Keys that expire while nobody reads them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hotshard_cluster::{Role, Signal};

use crate::support::{Local, PATIENCE, eventually};

const AT_ONCE: usize = 2000;

/// Stores `count` keys that expire at `due`.
fn store(local: &Local, prefix: &str, count: usize, due: SystemTime) {
    let due = due.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    for first in (0..count).step_by(AT_ONCE) {
        let mut puts = redis::pipe();
        for nth in first..first + AT_ONCE {
            puts.cmd("SET").arg((format!("{prefix}:{nth}"), 1, "PXAT", due));
        }
        eventually("they are stored", || puts.exec(&mut local.redis(0)).is_ok());
    }
}

fn keys(local: &Local) -> Option<usize> {
    redis::cmd("DBSIZE").query(&mut local.redis(0)).ok()
}

/// Timers do not move with a shard, so its heir has to find the few among the many.
#[test]
fn keys_expire_among_many_that_last_after_their_shards_have_moved() {
    const LASTING: usize = 500_000;
    let mut local = Local::with(|spec| (spec.nodes, spec.memory) = (2, 512 << 20));
    let after = |seconds| SystemTime::now() + Duration::from_secs(seconds);
    store(&local, "lasting", LASTING, after(3600));
    store(&local, "brief", AT_ONCE, after(5));
    local.cluster.signal(Role::Node, 1, Signal::TERM).unwrap();
    assert!(local.cluster.wait_exit(Role::Node, 1, PATIENCE).is_some());
    eventually("the brief ones are gone", || keys(&local) == Some(LASTING));
}
