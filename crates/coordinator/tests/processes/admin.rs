//! Operators' requests, memory servers, and callers that are turned away.

use std::io::Write;
use std::time::Duration;
use std::{future, thread};

use hotshard_coordinator::admin::{Client, Error, Refusal};
use hotshard_coordinator::{Config, Monitor, run};
use hotshard_format::ids::{Incarnation, ShardId};
use hotshard_link::Secret;
use hotshard_map::{Placement, Proposal, ToCoordinator, ToNode};
use hotshard_memory_server::{Running, Server};
use hotshard_wire::Role;
use tokio::sync::oneshot;

use crate::group::{Group, PATIENCE, eventually};
use crate::node::{Link, Node, Witness};

/// It takes no memory in advance. With all tests at once that would be many gigabytes, and faulting
/// them in stalls this process, and with it every other test's servers, proxies and nodes.
pub fn memory_server(address: &str) -> Running {
    let bind = || {
        let mut config = hotshard_memory_server::Config::new(address.parse().unwrap(), 256 << 20);
        config.prefault = false;
        Server::bind(config).ok()
    };
    // Another test's child holds the socket of a server that has just stopped, until it has started.
    eventually("the server can listen", bind).spawn().unwrap()
}

/// A cluster with two memory servers, which forms when a node joins.
pub fn with_servers(count: u16) -> (Group, Vec<Running>) {
    let mut group = Group::new(count);
    group.cluster.servers = vec![group.spare_address(0), group.spare_address(1)];
    let servers = group.cluster.servers.iter().map(|address| memory_server(address)).collect();
    group.start_all();
    (group, servers)
}

#[test]
fn memory_servers_are_found_added_and_removed() {
    let (group, _servers) = with_servers(3);
    let client = group.client();
    let count = || client.status().unwrap().status.server_list.len();
    eventually("both are in the map", || (count() == 2).then_some(()));
    let address = group.spare_address(2);
    let third = memory_server(&address);
    client.add_server(&address).unwrap();
    let listed = client.status().unwrap().status.server_list;
    assert!(listed.iter().any(|it| it.address == address && it.region_bytes == 256 << 20));
    drop(third);
    client.remove_server(&address, false).unwrap();
    assert_eq!(count(), 2);
}

#[test]
fn a_memory_server_of_another_cluster_is_refused() {
    let (owner, _servers) = with_servers(1);
    eventually("they are claimed", || {
        (owner.client().status().unwrap().status.memory_servers == 2).then_some(())
    });
    let group = Group::serving(1);
    let added = group.client().add_server(&owner.cluster.servers[0]);
    assert!(matches!(added, Err(Error::Refused(Refusal::Unusable(_)))), "{added:?}");
}

#[test]
fn a_shard_is_placed_by_advising_its_steward() {
    let (group, _servers) = with_servers(1);
    let mut node = Node::join(&group);
    let steward = node.member.unwrap();
    let before = eventually("the cluster forms", || {
        // Only a member that has reported is dealt shards.
        node.leader.send(&ToCoordinator::Reach(steward, Default::default())).unwrap();
        node.follow().unwrap();
        node.map.shards.get(3).map(|row| row.placement)
    });
    let placement = Placement { steward, owned: !before.owned };
    let client = group.client();
    let placing = thread::spawn(move || client.place_shard(ShardId(3), placement));
    eventually("the call returns", || {
        if let Some(ToNode::Advice(advice)) = node.follow().unwrap() {
            let (shard, epoch, placement) = (advice[0].shard, advice[0].epoch, advice[0].placement);
            let reshape = Proposal::EndEpoch {
                shard,
                epoch,
                placement,
                adopt: None,
                sees_table: None,
                start: 0,
                fed: Default::default(),
            };
            let ended =
                |map: &hotshard_map::Map| (map.shards[shard.index()].epoch > epoch).then_some(());
            node.repeat(&ToCoordinator::Propose(steward, vec![reshape]), ended).unwrap();
        }
        placing.is_finished().then_some(())
    });
    assert_eq!(placing.join().unwrap().unwrap().placement, placement);
    let stranger = Placement { steward: Incarnation(999), owned: true };
    for (shard, placement) in [(4, placement), (0, stranger)] {
        let placed = group.client().place_shard(ShardId(shard), placement);
        assert!(matches!(placed, Err(Error::Impossible(_))), "{placed:?}");
    }
}

#[test]
fn a_timeout_says_what_each_address_did() {
    let group = Group::new(3);
    let error = group.client().with_timeout(Duration::from_millis(300)).status().unwrap_err();
    assert!(group.addresses.iter().all(|address| error.to_string().contains(address)), "{error}");
}

#[test]
fn a_bad_frame_costs_only_its_own_link() {
    let group = Group::serving(1);
    for role in [Role::Node, Role::Admin, Role::Coordinator] {
        for bytes in [&[255; 4][..], &[3, 0, 0, 0, 255, 255, 255]] {
            let mut link = Link::dial(&group.addresses[0], role).unwrap();
            link.0.set_read_timeout(Some(PATIENCE)).unwrap();
            link.0.write_all(bytes).unwrap();
            assert_ne!(link.frame().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
        }
    }
    Witness::default().commit(&group);
}

#[test]
fn a_node_that_never_reads_is_cut_off() {
    let group = Group::serving(1);
    let renewal = Node::join(&group).renewal();
    let mut link = Link::dial(&group.addresses[0], Role::Node).unwrap();
    assert!((0..20_000_000).any(|_| link.send(&renewal).is_err()));
    assert_eq!(group.view(0).coordinator_counters.slow_links_closed, 1);
}

#[test]
fn only_a_caller_with_the_secret_is_answered() {
    let group = Group::new(1);
    let secret = Secret::new("sixteen bytes or more").ok();
    let config = Config { secret: secret.clone(), ..group.launch(0).config() };
    let (monitor, (stop, stopped)) = (Monitor::default(), oneshot::channel::<()>());
    let watched = monitor.clone();
    let coordinator = thread::spawn(|| run(config, watched, async { stopped.await.unwrap_or(()) }));
    let status = |secret, timeout| {
        Client::new(group.addresses.clone(), secret).with_timeout(timeout).status()
    };
    eventually("it leads", || {
        status(secret.clone(), PATIENCE).unwrap().status.leading.then_some(())
    });
    for wrong in [None, Secret::new("some other sixteen bytes").ok()] {
        let error = status(wrong, Duration::from_secs(1)).unwrap_err();
        assert!(error.to_string().contains("secret"), "{error}");
    }
    assert!(monitor.health().leading && monitor.counters().failed_handshakes >= 2);
    drop(stop);
    coordinator.join().unwrap().unwrap();
}

#[test]
fn bad_settings_are_refused_before_the_folder_is_made() {
    let group = Group::new(3);
    let good = group.launch(0).config();
    let list = |addresses: &[&str]| addresses.iter().map(ToString::to_string).collect();
    let cases = [
        (Config { listen: ([0, 0, 0, 0], good.listen.port()).into(), ..good.clone() }, "secret"),
        (Config { id: 3, ..good.clone() }, "no coordinator 3"),
        (Config { coordinators: list(&["a:1", "b:1"]), ..good.clone() }, "1, 3 or 5"),
        (Config { coordinators: list(&["a:1", "b:1", "a:1"]), ..good.clone() }, "twice"),
        (Config { coordinators: list(&["a"]), ..good.clone() }, "host:port"),
    ];
    for (config, expected) in cases {
        let error = run(config, Monitor::default(), future::ready(())).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert!(!group.folder(0).exists());
}
