//! Racks, as an operator labels and loses them.

use std::num::NonZeroUsize;

use hotshard_cluster::Role;
use redis::Commands;

use crate::support::{Local, eventually, fails, hotshard};

const ROLES: [Role; 3] = [Role::MemoryServer, Role::Coordinator, Role::Node];

fn is_apart(local: &Local) -> bool {
    let status = local.json("status");
    status["healthy"] == true && status["in_one_rack"] == 0
}

#[test]
fn a_cluster_that_says_it_survives_a_rack_keeps_every_key_when_each_is_lost() {
    let mut local =
        Local::with(|spec| (spec.memory_servers, spec.racks) = (6, NonZeroUsize::new(3)));
    let content = local.fill(20_000);
    for rack in 0..3 {
        eventually("it would survive", || local.json("status")["survives_rack_loss"] == true);
        let all = ROLES.iter().flat_map(|role| local.cluster.manifest().of(*role));
        let lost = all.filter(|it| it.rack == Some(format!("rack-{rack}")));
        let lost = Vec::from_iter(lost.map(|it| (it.role, it.index)));
        assert_eq!(lost.len(), 4);
        lost.iter().for_each(|&(role, index)| local.cluster.kill(role, index).unwrap());
        eventually("the loss shows", || local.json("status")["memory_servers"] == 4);
        assert_eq!(local.json("status")["survives_rack_loss"], false);
        lost.iter().for_each(|&(role, index)| local.cluster.restart(role, index).unwrap());
        local.wait_serving();
        local.assert_holds(rack, &content);
    }
}

/// Each rack gets a server of each side, so at first it has both replicas of much.
#[test]
fn a_running_pool_is_labelled_loses_one_of_its_two_racks_and_gets_it_back() {
    let mut local = Local::with(|spec| spec.memory_servers = 4);
    let mut content = local.fill(20_000);
    assert!(local.json("status")["rack_advice"][0].as_str().unwrap().contains("hotshard label"));
    let servers = local.json("status")["server_list"].as_array().unwrap().clone();
    let address = |side, nth| {
        let mut all = servers.iter().filter(|it| it["side"] == side);
        all.nth(nth).unwrap()["address"].as_str().unwrap().to_owned()
    };
    let racks = [0, 1].map(|nth| [address("left", nth), address("right", nth)]);
    for (name, addresses) in ["a", "b"].iter().zip(&racks) {
        local.json(&format!("label --rack {name} {}", addresses.join(" ")));
    }
    eventually("the replicas have moved", || is_apart(&local));

    let lost = local.cluster.manifest().of(Role::MemoryServer);
    let lost = Vec::from_iter(
        lost.filter(|it| racks[1].contains(&it.address.to_string())).map(|it| it.index),
    );
    lost.iter().for_each(|index| local.cluster.kill(Role::MemoryServer, *index).unwrap());
    eventually("the last rack has both replicas", || {
        let status = local.json("status");
        status["memory_servers"] == 2 && status["under_replicated"] == 0
    });
    let () = local.redis(0).set("later", "written").unwrap();
    content.insert("later".into(), "written".into());

    lost.iter().for_each(|index| local.cluster.restart(Role::MemoryServer, *index).unwrap());
    local.wait_serving();
    local.json(&format!("label --rack b {}", racks[1].join(" ")));
    eventually("the replicas have moved again", || is_apart(&local));
    local.assert_holds(0, &content);
    fails(&mut local.command("label --rack a 127.0.0.1:1"), "has never had");
}

#[test]
fn a_bad_name_or_count_is_refused() {
    fails(
        &mut hotshard(["memory-server", "--memory", "1MiB", "--rack", "a b"]),
        "a rack's name has",
    );
    fails(&mut hotshard(["up", "--racks", "0"]), "--racks");
}
