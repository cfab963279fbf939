//! A list of coordinators with a slip in it.

use std::net::TcpListener;

use hotshard_client::{Config, Error, Store};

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
    let read = |list| join(list).get("name").wait();
    let silent = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let silent = silent.each_ref().map(|listener| listener.local_addr().unwrap().to_string());
    for stray in &other {
        assert_eq!(read([stray, &silent[0], &silent[1]]), Err(Error::TryAgain));
    }
    // The coordinator that is missing from the list may be the leader, who alone admits nodes.
    eventually("a node with a slip in its list serves", || {
        let lists = [0, 1, 2]
            .map(|slip| [0, 1, 2].map(|at| if at == slip { &other[at] } else { &ours[at] }));
        let found: Vec<_> = lists.into_iter().filter_map(|list| read(list).ok()).collect();
        assert!(found.iter().all(|name| *name == Some("ours".into())), "{found:?}");
        !found.is_empty()
    });
}
