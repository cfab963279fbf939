//! What a bidder can still do, and is told, while much of the cluster is gone.

use hotshard_client::{Error, Expiry, Write};
use hotshard_cluster::Role;

use crate::support::{Local, eventually};

#[test]
fn a_list_of_reads_is_answered_with_one_server_left() {
    let mut local = Local::with(|spec| spec.memory_servers = 2);
    let store = local.embed();
    eventually("the key is stored", || store.put("budget", "100").wait().is_ok());
    local.cluster.kill(Role::MemoryServer, 1).unwrap();
    eventually("writes are refused", || store.put("other", "1").wait() == Err(Error::TryAgain));
    eventually("the list is answered, even behind a write", || {
        let _refused = store.put("budget", "100");
        let reads = [Write::Describe, Write::Inspect, Write::GetAndExpire(Expiry::Keep)];
        let Ok(found) = store.atomically("budget", reads).wait() else { return false };
        let values = Vec::from_iter(found.into_iter().map(|it| it.unwrap().old));
        assert_eq!(values, [None, Some("100".into()), Some("100".into())]);
        true
    });
}

#[test]
fn a_node_is_in_trouble_while_a_shard_has_no_steward() {
    let mut local = Local::with(|spec| spec.nodes = 1);
    let store = local.embed();
    local.cluster.kill(Role::Node, 0).unwrap();
    eventually("the trouble shows", || {
        store.metrics().health().is_err_and(|why| why.contains("no steward"))
    });
    local.cluster.restart(Role::Node, 0).unwrap();
    eventually("the trouble ends", || store.status().trouble.is_none());
    eventually("a key is stored", || store.put("key", "1").wait().is_ok());
}
