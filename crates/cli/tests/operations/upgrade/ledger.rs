//! The folder of an earlier release's ledger.

use std::process::Command;

use hotshard_cluster::Role;
use redis::Commands;
use serde_json::Value;

use super::release::*;
use crate::support::{Local, eventually, succeeds};

const LEDGER: [(Role, usize); 1] = [(Role::Ledger, 0)];

fn spend(local: &Local, amount: u32, id: &str) -> (u8, i64) {
    let mut reply = Ok((0, 0));
    eventually("the spend is answered", || {
        reply = redis::cmd("HS.SPEND").arg(("budget:1", amount, id)).query(&mut local.redis(0));
        reply.is_ok()
    });
    reply.unwrap()
}

/// The next lines of a consumer that runs the installed release, each as its `op` and `key`.
fn tail(local: &Local, cursor: &str, count: usize) -> Vec<String> {
    let mut lines = Vec::new();
    eventually("the ledger has the changes", || {
        let mut command = Command::new(local.path("hotshard"));
        command.args(["tail", "ledger-0", "--cursor", cursor]).current_dir(&local.dir);
        for line in succeeds(&mut command).lines().map(|it| it.parse::<Value>().unwrap()) {
            lines.push(["op", "key"].map(|name| line[name].as_str().unwrap()).join(" "));
        }
        lines.len() >= count
    });
    lines
}

const FIRST: [&str; 4] = ["set budget:1", "set budget:2", "spend budget:1", "delete budget:2"];

fn with_a_spend_and_a_delete(release: Release) -> Local {
    let local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.ledger, spec.guards_ledger) = (1, vec!["budget:".into()], false);
    });
    let mut redis = local.redis(0);
    ["budget:1", "budget:2"].into_iter().for_each(|key| redis.set(key, 1000).unwrap());
    assert_eq!(spend(&local, 100, "first"), (1, 900));
    assert_eq!(redis.del("budget:2"), Ok(1));
    assert_eq!(tail(&local, "billing", 4), FIRST);
    local
}

/// One spend is made after the old ledger has stopped, so the new one must take it from the pool.
pub fn its_folder_goes_on_and_restores_budgets_and_ids(release: Release) {
    let mut local = with_a_spend_and_a_delete(release);
    kill(&mut local, LEDGER);
    assert_eq!(spend(&local, 100, "second"), (1, 800));
    upgrade(&mut local, release);
    restart(&mut local, LEDGER);
    assert_eq!(spend(&local, 100, "third"), (1, 700));
    assert_eq!(tail(&local, "billing", 2), ["spend budget:1"; 2]);
    assert_eq!(tail(&local, "audit", 6)[..4], FIRST);

    let servers = (0..SERVERS).map(|nth| (Role::MemoryServer, nth));
    kill(&mut local, servers.clone().chain(nodes()));
    restart(&mut local, nodes().chain(servers));
    succeeds(&mut local.command("accept-loss"));
    succeeds(&mut local.command("restore ledger-0"));
    let replies = ["first", "second", "third", "fourth"].map(|id| spend(&local, 100, id));
    assert_eq!(replies, [(1, 900), (1, 800), (1, 700), (1, 600)]);
    assert_eq!(local.redis(0).exists("budget:2"), Ok(false));
}

pub fn its_folder_restores_a_new_cluster(release: Release) {
    let mut old = with_a_spend_and_a_delete(release);
    kill(&mut old, LEDGER);
    let new = Local::start();
    succeeds(new.command("restore").arg(old.path("ledger-0")));
    assert_eq!(spend(&new, 100, "first"), (1, 900));
    assert_eq!(new.redis(0).mget(&["budget:1", "budget:2"]), Ok((Some(900), None::<i64>)));
}
