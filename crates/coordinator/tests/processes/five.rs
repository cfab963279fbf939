//! Five coordinators, of which one is away.

use std::thread;

use hotshard_coordinator::Phase;
use rustix::process::Signal;

use crate::group::{A_WHILE, Group, eventually};
use crate::node::{Node, Witness};

/// The leader first, and then the others.
fn roles(group: &Group) -> [usize; 5] {
    let leader = group.leader();
    [0, 1, 2, 3, 4].map(|nth| (leader + nth) % 5)
}

pub fn comes_to_serve(group: &Group, id: usize) {
    eventually("it serves", || (group.health(id).phase == Phase::Serving).then_some(()));
}

#[test]
fn each_restarts_with_an_empty_folder_while_another_is_down() {
    let (mut group, mut witness) = (Group::serving(5), Witness::default());
    let [down, others @ ..] = roles(&group);
    group.kill(down);
    for id in others {
        witness.commit(&group);
        group.kill(id);
        group.wipe(id);
        group.start(id);
        comes_to_serve(&group, id);
    }
    // All that are left have restarted, and each is needed for an election and for a lease.
    group.kill(group.leader());
    witness.commit(&group);
    for id in others.into_iter().filter(|id| group.processes[*id].is_some()) {
        eventually("it grants a lease", || {
            Node::join(&group).ask_for_lease(&group.addresses[id]).ok()?.lease_from
        });
    }
}

/// Only the leader and the next two get the last entry. Then the leader is paused, and the two
/// that lack the entry are woken.
fn with_an_entry_on_three_disks(wiped: usize) -> (Group, Witness, [usize; 5]) {
    let (mut group, mut witness) = (Group::serving(5), Witness::default());
    let [_, _, _, behind @ ..] = roles(&group);
    behind.iter().for_each(|id| group.process(*id).signal(Signal::STOP));
    // What is sent to a paused process still arrives, so the entry must come after calls time out.
    witness.commit(&group);
    thread::sleep(2 * A_WHILE);
    witness.commit(&group);
    let leader = group.leader();
    let mut keepers = (0..5).filter(|id| *id != leader && !behind.contains(id));
    let ids = [leader, keepers.next().unwrap(), keepers.next().unwrap(), behind[0], behind[1]];
    group.process(leader).signal(Signal::STOP);
    for &id in &ids[1..=wiped] {
        group.kill(id);
        group.wipe(id);
        group.start(id);
    }
    behind.iter().for_each(|id| group.process(*id).signal(Signal::CONT));
    (group, witness, ids)
}

#[test]
fn an_entry_survives_the_loss_of_one_folder_while_the_leader_is_away() {
    let (group, mut witness, [_, wiped, ..]) = with_an_entry_on_three_disks(1);
    comes_to_serve(&group, wiped);
    witness.commit(&group);
}

/// The four that answer are a majority, and none of them has the entry.
#[test]
fn two_that_restart_together_wait_for_the_one_that_is_away() {
    let (mut group, mut witness, [away, first, second, ..]) = with_an_entry_on_three_disks(2);
    thread::sleep(2 * A_WHILE);
    assert_eq!([first, second].map(|id| group.health(id).phase), [Phase::Asking; 2]);
    group.process(away).signal(Signal::CONT);
    group.all_serve();
    witness.commit(&group);
}

/// Two that confirm each other could both have been cut off, and one of them replaced.
#[test]
fn two_that_hear_only_each_other_stop_granting() {
    let mut group = Group::serving(5);
    let [leader, left, _, gone @ ..] = roles(&group);
    let address = group.addresses[left].clone();
    let node = eventually("a lease is granted", || {
        let node = Node::join(&group);
        node.ask_for_lease(&address).ok()?.lease_from.map(|_| node)
    });
    gone.into_iter().chain([leader]).for_each(|id| group.kill(id));
    eventually("it grants no more", || {
        node.ask_for_lease(&address).ok().filter(|it| it.lease_from.is_none())
    });
}
