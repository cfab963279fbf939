//! A coordinator whose host is gone, and a new one with its id at another address.

use std::{fs, thread};

use hotshard_coordinator::Phase;
use rustix::process::Signal;

use crate::group::{A_WHILE, Group, Launch, Process, eventually};
use crate::node::Witness;

/// Returns how the old one was started, and its process if that is still there.
fn replace(group: &mut Group, id: usize) -> (Launch, Option<Process>) {
    let old = (group.launch(id), group.processes[id].take());
    group.addresses[id] = group.spare_address(0);
    let data = group.root.path().join("replacement");
    group.processes[id] = Some(Launch { data, ..group.launch(id) }.spawn());
    group.client().replace_coordinator(id as u64, &group.addresses[id]).unwrap();
    group.all_serve();
    old
}

#[test]
fn the_replacement_counts_and_its_address_is_remembered() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    let [gone, second, third] = group.roles();
    let with_the_old_list = group.launch(second);
    group.kill(gone);
    replace(&mut group, gone);
    group.kill(second);
    witness.commit(&group);
    group.processes[second] = Some(with_the_old_list.spawn());
    group.all_serve();
    group.kill(third);
    witness.commit(&group);
}

#[test]
fn a_replaced_leader_that_was_only_paused_stops() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    let paused = group.leader();
    group.process(paused).signal(Signal::STOP);
    let (launch, old) = replace(&mut group, paused);
    witness.commit(&group);
    let mut old = old.unwrap();
    old.signal(Signal::CONT);
    assert!(!old.exit().success());
    assert!(fs::read_to_string(launch.data.with_extension("log")).unwrap().contains("Replaced"));
    witness.commit(&group);
}

#[test]
fn a_replaced_host_that_boots_again_takes_no_part() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    group.kill(1);
    let (launch, _) = replace(&mut group, 1);
    let _old = launch.spawn();
    thread::sleep(A_WHILE);
    group.all_serve();
    witness.commit(&group);
    group.addresses = launch.coordinators;
    assert_eq!(group.health(1).phase, Phase::Asking);
}

#[test]
fn a_coordinator_can_go_back_to_an_earlier_address() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    group.kill(0);
    let (first, _) = replace(&mut group, 0);
    for round in 0..2 {
        for id in [1, 2] {
            group.kill(id);
            group.start_all();
        }
        if round == 0 {
            group.kill(0);
            group.addresses = first.coordinators.clone();
            group.start(0);
            group.client().replace_coordinator(0, &group.addresses[0]).unwrap();
            group.all_serve();
        }
    }
    witness.commit(&group);
}

#[test]
fn one_of_five_that_was_down_learns_of_a_replacement_from_the_others() {
    let (mut group, mut witness) = (Group::serving(5), Witness::default());
    witness.commit(&group);
    let with_the_old_list = group.launch(1);
    (0..2).for_each(|id| group.kill(id));
    group.addresses[0] = group.spare_address(0);
    group.wipe(0);
    group.start(0);
    group.client().replace_coordinator(0, &group.addresses[0]).unwrap();
    eventually("it serves", || (group.health(0).phase == Phase::Serving).then_some(()));
    group.processes[1] = Some(with_the_old_list.spawn());
    group.all_serve();
    eventually("it reaches the new one", || group.view(1).coordinators[0].health);
    witness.commit(&group);
}

#[test]
fn the_status_never_shows_the_old_process_at_the_new_address() {
    let group = Group::serving(3);
    Witness::default().commit(&group);
    let [leader, moved, _] = group.roles();
    group.processes[moved].as_ref().unwrap().signal(Signal::STOP);
    group.client().replace_coordinator(moved as u64, &group.spare_address(0)).unwrap();
    assert_eq!(group.view(leader).coordinators[moved].health, None);
}
