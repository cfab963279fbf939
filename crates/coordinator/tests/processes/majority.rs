//! Two coordinators of three are away together, and others are started in their place.

use std::thread;
use std::time::Instant;

use hotshard_coordinator::admin::{Client, Error, Refusal};
use hotshard_coordinator::{Phase, Stamp};
use hotshard_format::ids::MapVersion;
use hotshard_map::{Errand, MemberState, ToCoordinator, ToNode};
use hotshard_memory_server::Running;
use hotshard_wire::Role;
use rustix::process::Signal;

use crate::admin::{memory_server, with_servers};
use crate::group::{A_WHILE, Group, Launch, Process, eventually};
use crate::node::{Link, Node, Witness};

/// Coordinators 0 and 1 are paused, and empty ones run at other addresses.
struct Stage {
    group: Group,
    servers: Vec<Running>,
    witness: Witness,
    /// A member as far as the paused ones know.
    node: Node,
    old: Vec<(Launch, Process)>,
}

/// A member of a cluster whose servers hold tables, as every coordinator knows.
pub fn formed(group: &Group) -> Node {
    let mut node = Node::join(group).stay(group);
    eventually("the cluster forms", || {
        let member = node.member?;
        let sent = node.leader.send(&ToCoordinator::Reach(member, Default::default()));
        let is_active = |node: &Node| {
            node.map.members.get(&member).is_some_and(|it| it.state == MemberState::Active)
        };
        // A stall of this process costs the node its lease.
        if sent.and_then(|()| node.follow()).is_err() || !is_active(&node) {
            node = Node::join(group).stay(group);
        }
        node.map.shards.first().map(drop)
    });
    let has_formed = |id| group.view(id).status.formed;
    eventually("all know it", || (0..3).all(has_formed).then_some(()));
    node
}

impl Stage {
    fn new() -> Self {
        let ((mut group, servers), mut witness) = (with_servers(3), Witness::default());
        witness.commit(&group);
        eventually("the pool is claimed", || {
            (0..3).all(|id| group.view(id).status.memory_servers == 2).then_some(())
        });
        let node = formed(&group);
        // A takeover is refused unless the survivor has every entry, so it helps to commit the last.
        let first = usize::from(group.leader() == 0);
        group.process(first).signal(Signal::STOP);
        witness.commit(&group);
        group.process(1 - first).signal(Signal::STOP);
        let old: Vec<_> =
            (0..2).map(|id| (group.launch(id), group.processes[id].take().unwrap())).collect();
        (0..2).for_each(|id| group.addresses[id] = group.spare_address(2 + id as u16));
        for id in 0..2 {
            let data = group.root.path().join(format!("new-{id}"));
            group.processes[id] = Some(Launch { data, ..group.launch(id) }.spawn());
        }
        Self { group, servers, witness, node, old }
    }

    /// Vouches for the third, and then replaces that too, so that no witness is left.
    fn take_over(&mut self) {
        let group = &mut self.group;
        group.kill(2);
        group.processes[2] = Some(Launch { vouch: true, ..group.launch(2) }.spawn());
        group.all_serve();
        self.witness.commit(group);
        group.kill(2);
        group.addresses[2] = group.spare_address(4);
        group.wipe(2);
        group.start(2);
        group.client().replace_coordinator(2, &group.addresses[2]).unwrap();
        group.all_serve();
    }

    fn assert_the_old_serve_no_node(&self, why: &str) {
        let addresses = &self.old[0].0.coordinators[..2];
        let client = Client::new(addresses.to_vec(), None);
        let mut said = None;
        eventually("the old ones have said why for longer than an election takes", || {
            for grant in addresses.iter().filter_map(|at| self.node.ask_for_lease(at).ok()) {
                assert!(grant.lease_from.is_none() && !grant.leading, "{grant:?}");
            }
            let status = client.status().ok()?.status;
            said = said.or(status.problems.concat().contains(why).then(Instant::now));
            (said?.elapsed() > 2 * A_WHILE).then_some(())
        });
    }
}

#[test]
fn replacing_a_majority_is_refused_and_changes_nothing() {
    let Stage { mut group, servers: _servers, mut witness, old, .. } = Stage::new();
    let client = group.client().with_timeout(A_WHILE);
    for id in 0..2 {
        let refused = client.replace_coordinator(id as u64, &group.addresses[id]);
        assert!(matches!(refused, Err(Error::TooFewWitnesses(_))), "{refused:?}");
    }
    group.addresses = old[0].0.coordinators.clone();
    old.iter().for_each(|(_, process)| process.signal(Signal::CONT));
    group.all_serve();
    witness.commit(&group);
}

/// The same as when names are pointed at the new hosts.
#[test]
fn a_list_that_leads_to_a_new_majority_waits_for_the_operators_word() {
    let mut stage = Stage::new();
    let group = &mut stage.group;
    group.kill(2);
    group.start(2);
    for id in 0..3 {
        eventually("it says what it waits for", || {
            group.view(id).status.problems.concat().contains("--vouch").then_some(())
        });
    }
    thread::sleep(A_WHILE);
    assert!((0..3).all(|id| group.health(id).phase == Phase::Asking));
}

#[test]
fn a_replaced_majority_that_wakes_is_shut_out_by_the_pool() {
    let mut stage = Stage::new();
    stage.take_over();
    stage.old.iter().for_each(|(_, process)| process.signal(Signal::CONT));
    stage.assert_the_old_serve_no_node("have taken over");
    stage.witness.commit(&stage.group);
}

#[test]
fn a_replaced_majority_that_is_cut_from_the_pool_serves_no_node() {
    let mut stage = Stage::new();
    stage.take_over();
    stage.servers.clear();
    stage.old.iter().for_each(|(_, process)| process.signal(Signal::CONT));
    stage.assert_the_old_serve_no_node("too few memory servers");
}

#[test]
fn a_replaced_majority_that_restarts_is_shut_out_even_if_vouched_for() {
    let mut stage = Stage::new();
    stage.take_over();
    for (launch, mut process) in std::mem::take(&mut stage.old) {
        process.signal(Signal::KILL);
        process.exit();
        let launch = Launch { vouch: true, ..launch };
        stage.old.push((launch.clone(), launch.spawn()));
    }
    stage.assert_the_old_serve_no_node("have taken over");
    stage.witness.commit(&stage.group);
}

#[test]
fn two_folders_that_are_lost_in_place_need_no_flag() {
    let ((mut group, _servers), mut witness) = (with_servers(3), Witness::default());
    witness.commit(&group);
    let [_, wiped @ ..] = group.roles();
    for id in wiped {
        group.kill(id);
        group.wipe(id);
    }
    group.start_all();
    witness.commit(&group);
}

#[test]
fn all_that_move_with_their_folders_can_be_told_where_the_pool_is() {
    let ((mut group, servers), mut witness) = (with_servers(3), Witness::default());
    witness.commit(&group);
    eventually("the pool is claimed", || {
        (0..3).all(|id| group.view(id).status.memory_servers == 2).then_some(())
    });
    group.kill_all();
    drop(servers);
    (0..3).for_each(|id| group.addresses[id] = group.spare_address(2 + id as u16));
    (0..3).for_each(|id| group.start(id));
    let _server = memory_server(&group.spare_address(5));
    group.client().add_server(&group.spare_address(5)).unwrap();
    let _empty = Vec::from_iter(group.cluster.servers.iter().map(|gone| memory_server(gone)));
    group.all_serve();
    eventually("the added server is up", || {
        let servers = group.view(0).status.server_list;
        servers.iter().any(|it| it.address == group.spare_address(5) && it.up).then_some(())
    });
    witness.commit(&group);
}

/// The old ones could go on with the half of the pool that the new ones cannot mark.
#[test]
fn newcomers_wait_until_they_have_marked_most_of_the_pool() {
    let Stage { mut group, mut servers, old: _old, .. } = Stage::new();
    servers.pop();
    group.kill(2);
    group.processes[2] = Some(Launch { vouch: true, ..group.launch(2) }.spawn());
    group.leader();
    thread::sleep(4 * A_WHILE);
    for id in 0..2 {
        assert_eq!(group.health(id).phase, Phase::CatchingUp);
        assert!(group.view(id).status.problems.concat().contains("more than half"));
    }
    let gone = &group.cluster.servers[1];
    let removed = group.client().remove_server(gone, true);
    assert!(matches!(removed, Err(Error::Refused(Refusal::MayBeInUse(_)))), "{removed:?}");
    let _empty = memory_server(gone);
    group.all_serve();
    group.client().remove_server(gone, true).unwrap();
}

#[test]
fn a_node_reads_the_era_for_coordinators_that_are_cut_from_the_pool() {
    let (mut group, servers) = with_servers(3);
    let rows = formed(&group).map.servers;
    let [_, asking, gone] = group.roles();
    drop(servers);
    let mut node = Node::join(&group);
    // One that has every version is sent no map, so its link is not closed for that.
    node.map.version = MapVersion(u64::MAX);
    let mut link = Link::dial(&group.addresses[asking], Role::Node).unwrap();
    group.kill(gone);
    let mut serve_until = |era: Option<u64>, what: &str, done: &dyn Fn(&str) -> bool| {
        eventually(what, || {
            link.send(&node.renewal()).ok();
            loop {
                match link.frame().map(|frame| postcard::from_bytes(&frame).unwrap()) {
                    Ok(ToNode::ReadEra(Errand { asked, .. })) => {
                        for (row, era) in rows.values().zip(era) {
                            let stamp = Stamp { era, ..Stamp::default() }.encode();
                            link.send(&ToCoordinator::Era {
                                asked,
                                server: row.incarnation,
                                stamp,
                            })
                            .ok();
                        }
                    }
                    Ok(ToNode::Grant(_)) => break,
                    Ok(_) => {}
                    Err(_) => {
                        break link = Link::dial(&group.addresses[asking], Role::Node).unwrap();
                    }
                }
            }
            done(&group.view(asking).status.problems.concat()).then_some(())
        })
    };
    serve_until(None, "it is in doubt", &|it| it.contains("too few memory servers"));
    serve_until(Some(0), "it is assured", &|it| !it.contains("serves no node"));
    serve_until(Some(99), "it is shut out", &|it| it.contains("have taken over"));
}

#[test]
fn a_majority_can_be_replaced_at_the_addresses_that_it_once_left() {
    let ((mut group, _servers), mut witness) = (with_servers(3), Witness::default());
    let first = group.addresses.clone();
    for id in 0..2 {
        group.kill(id);
        group.wipe(id);
        group.addresses[id] = group.spare_address(2 + id as u16);
        group.client().replace_coordinator(id as u64, &group.addresses[id]).unwrap();
        group.start_all();
    }
    // A takeover is refused unless the survivor has every entry, so it helps to commit the last.
    group.kill(usize::from(group.leader() == 0));
    witness.commit(&group);
    group.kill_all();
    (0..2).for_each(|id| group.wipe(id));
    group.addresses = first;
    (0..2).for_each(|id| group.start(id));
    group.processes[2] = Some(Launch { vouch: true, ..group.launch(2) }.spawn());
    for id in 0..2 {
        group.client().replace_coordinator(id as u64, &group.addresses[id]).unwrap();
    }
    group.all_serve();
    witness.commit(&group);
}
