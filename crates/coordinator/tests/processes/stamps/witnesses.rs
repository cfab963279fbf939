//! Which memory servers count as witnesses.

use std::{fs, thread};

use super::{come_to_rest, stay_asking};
use crate::admin::{memory_server, with_servers};
use crate::five::comes_to_serve;
use crate::group::{A_WHILE, Group, copy_folder, eventually};
use crate::majority::formed;
use crate::names::MOVABLE_NAME;
use crate::node::Witness;

/// The first server's name leads to a stranger while the third coordinator is away.
#[test]
fn a_stranger_stands_in_for_a_server_only_at_its_own_socket() {
    for is_misled in [true, false] {
        let (mut group, mut witness) = (Group::new(3), Witness::default());
        let sockets = [0, 1].map(|nth| group.spare_address(nth));
        let servers = sockets.each_ref().map(|at| memory_server(at));
        let named = |at: &String| at.replace("127.0.0.1", MOVABLE_NAME.to_str().unwrap());
        group.cluster.servers = sockets.iter().map(named).collect();
        group.start_all();
        formed(&group);
        come_to_rest(&group, &[0, 1, 2]);
        let [leader, follower, third] = group.roles();
        group.kill(third);
        drop(servers);
        if !is_misled {
            let _successors = sockets.each_ref().map(|at| memory_server(at));
            witness.commit(&group);
            continue;
        }
        let _stranger = memory_server(&sockets[0].replace("127.0.0.1", "127.0.0.2"));
        (0..3).for_each(|id| group.mislead(id));
        let applied = group.health(leader).applied;
        thread::sleep(3 * A_WHILE);
        assert!([leader, follower].iter().all(|id| group.health(*id).applied <= applied));
    }
}

/// The last entries are in the folder of the one that is down, and in that of the one that restarts.
#[test]
fn the_host_tells_an_older_folder_from_the_last_when_the_pool_has_lost_power() {
    let ((mut group, servers), mut witness) = (with_servers(3), Witness::default());
    formed(&group);
    let [down, restarted, survivor] = group.roles();
    let (folder, root) = (group.folder(restarted), group.root.path());
    let (older, last) = (root.join("older"), root.join("last"));
    come_to_rest(&group, &[0, 1, 2]);
    group.kill(restarted);
    copy_folder(&folder, &older);
    group.start(restarted);
    group.all_serve();
    let cut = [(survivor, down), (survivor, restarted), (down, survivor), (restarted, survivor)];
    cut.iter().for_each(|(from, to)| group.refuse_dials(*from, &group.addresses[*to]));
    // A cut refuses only new links.
    for id in [down, restarted] {
        group.kill(id);
        group.start(id);
        comes_to_serve(&group, id);
    }
    witness.commit(&group);
    [down, restarted].into_iter().for_each(|id| group.kill(id));
    drop(servers);
    let _successors = Vec::from_iter(group.cluster.servers.iter().map(|at| memory_server(at)));
    cut.iter().for_each(|(from, to)| group.allow_dials(*from, &group.addresses[*to]));

    fs::rename(&folder, &last).unwrap();
    fs::rename(&older, &folder).unwrap();
    group.start(restarted);
    stay_asking(&group, &[restarted]);
    group.kill(restarted);
    group.wipe(restarted);
    fs::rename(&last, &folder).unwrap();
    group.start(restarted);
    comes_to_serve(&group, restarted);
    witness.commit(&group);
}

#[test]
fn dead_servers_that_hold_nothing_do_not_hold_a_restart_up() {
    let ((mut group, _servers), mut witness) = (with_servers(3), Witness::default());
    formed(&group);
    let empty = [2, 3].map(|nth| group.spare_address(nth));
    let running = empty.each_ref().map(|at| memory_server(at));
    empty.iter().for_each(|at| group.client().add_server(at).unwrap());
    drop(running);
    let are_idle = |id| {
        let servers = group.view(id).status.server_list;
        servers.iter().filter(|it| !it.up && it.segments + it.tables == 0).count() == 2
    };
    eventually("both are down and empty", || (0..3).all(are_idle).then_some(()));
    let [down, restarted, other] = group.roles();
    group.kill(down);
    witness.commit(&group);
    come_to_rest(&group, &[restarted, other]);
    group.kill(restarted);
    group.start(restarted);
    comes_to_serve(&group, restarted);
    witness.commit(&group);
}
