//! A list of coordinators with a slip in it.

use std::time::Duration;

use hotshard_client::{Config, Store};

use crate::support::{Local, eventually};

#[test]
fn a_node_joins_only_the_cluster_that_most_of_its_list_names() {
    let clusters = [Local::start(), Local::start()];
    for (local, name) in clusters.iter().zip(["ours", "other"]) {
        let store = local.embed();
        eventually("the key is stored", || store.put("name", name).wait().is_ok());
    }
    let [ours, other] = clusters.each_ref().map(|local| local.cluster.manifest().coordinators());
    let join = |list: [&String; 3]| {
        Store::join(Config { no_shards: true, ..Config::new(list.map(String::clone)) }).unwrap()
    };
    let mut served = 0;
    eventually("each slip has been tried, and some nodes have served", || {
        for slip in (0..3).cycle().take(6) {
            let store = join([0, 1, 2].map(|at| if at == slip { &other[at] } else { &ours[at] }));
            // The coordinator that is missing from the list may be the leader, who alone admits nodes.
            if store.wait_ready(Duration::from_secs(1))
                && let Ok(found) = store.get("name").wait()
            {
                assert_eq!(found, Some("ours".into()));
                served += 1;
            }
        }
        served >= 8
    });
}
