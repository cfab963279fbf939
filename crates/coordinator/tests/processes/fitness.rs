//! A coordinator that cannot do a leader's work neither keeps nor gets the lead.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use hotshard_wire::verb::Verb;
use hotshard_wire::{Role, region};
use rustix::process::Signal;

use crate::admin::{memory_server, with_servers};
use crate::group::{A_WHILE, Group, eventually};
use crate::majority::formed;
use crate::node::{Link, Node, Witness};
use crate::stamps::run_verb;

fn another_leads(group: &Group, unfit: usize) {
    let leads = |id| id != unfit && group.health(id).leading;
    eventually("another leads", || (0..3).any(leads).then_some(()));
}

fn is_reported(group: &Group, problem: &str) {
    let problems = || group.client().status().unwrap().status.problems.concat();
    eventually("status says so", || problems().contains(problem).then_some(()));
}

#[test]
fn a_leader_that_cannot_be_dialled_gives_way() {
    let group = Group::serving(3);
    let [leader, followers @ ..] = group.roles();
    followers.iter().for_each(|id| group.refuse_dials(*id, &group.addresses[leader]));
    another_leads(&group, leader);
    is_reported(&group, "cannot be dialled");
}

#[test]
fn a_leader_whose_disk_is_late_gives_way_even_when_idle() {
    let group = Group::serving(3);
    let [leader, followers @ ..] = group.roles();
    followers.iter().for_each(|id| group.skip_syncs(*id));
    group.slow_disk(leader);
    another_leads(&group, leader);
    let warnings = group.client().status().unwrap().status.warnings.concat();
    assert!(warnings.contains(&format!("the disk of coordinator {leader}")), "{warnings}");
}

/// No disk is later than another then, so `status` names none.
#[test]
fn disks_that_stall_together_are_logged() {
    let group = Group::serving(3);
    let file = |id, extension| group.folder(id).with_extension(extension);
    (0..3).for_each(|id| fs::write(file(id, "hung-once-open"), "").unwrap());
    let stalled = eventually("a sync begins", || (0..3).find(|id| file(*id, "stalled").exists()));
    thread::sleep(Duration::from_secs(1));
    (0..3).for_each(|id| fs::remove_file(file(id, "hung-once-open")).unwrap());
    let log = || fs::read_to_string(file(stalled, "log")).unwrap();
    eventually("its log says so", || log().contains("the disk stalled").then_some(()));
}

#[test]
fn a_server_that_restarts_is_used_though_the_leader_is_cut_from_it() {
    let (group, mut servers) = with_servers(3);
    let ids = || {
        let list = group.client().status().unwrap().status.server_list;
        Vec::from_iter(list.iter().map(|it| it.id))
    };
    let before = eventually("both are in the map", || Some(ids()).filter(|it| it.len() == 2));
    // Each of the three misses a server, so none reaches more than the leader.
    let ([leader, followers @ ..], addresses) = (group.roles(), &group.cluster.servers);
    group.refuse_dials(leader, &addresses[1]);
    followers.iter().for_each(|id| group.refuse_dials(*id, &addresses[0]));
    servers.pop();
    let _restarted = memory_server(&addresses[1]);
    eventually("it is added", || ids().iter().any(|id| !before.contains(id)).then_some(()));
}

#[test]
fn a_server_that_starts_late_is_used_though_the_leader_is_cut_from_it() {
    let (mut group, _servers) = with_servers(3);
    formed(&group);
    group.kill_all();
    group.cluster.servers.push(group.spare_address(2));
    group.start_all();
    let late = &group.cluster.servers[2];
    group.refuse_dials(group.leader(), late);
    let _late = memory_server(late);
    let count = || group.client().status().unwrap().status.server_list.len();
    eventually("it is added", || (count() == 3).then_some(()));
}

#[test]
fn a_server_is_added_though_the_leader_is_cut_from_it() {
    let (group, _servers) = with_servers(3);
    let address = group.spare_address(2);
    group.refuse_dials(group.leader(), &address);
    let _new = memory_server(&address);
    group.client().add_server(&address).unwrap();
}

#[test]
fn a_server_that_is_told_to_stop_is_heard_though_the_leader_is_cut_from_it() {
    let (group, _servers) = with_servers(3);
    formed(&group);
    // Each of the three misses a server, so none reaches more than the leader.
    let ([leader, followers @ ..], addresses) = (group.roles(), &group.cluster.servers);
    group.refuse_dials(leader, &addresses[1]);
    followers.iter().for_each(|id| group.refuse_dials(*id, &addresses[0]));
    run_verb(&addresses[1], Verb::Write { offset: region::LEAVING, bytes: &1u64.to_le_bytes() });
    let read = Verb::Read { offset: region::REFUSAL, length: 1 };
    eventually("it is told why it must stay", || {
        (run_verb(&addresses[1], read) != [0]).then_some(())
    });
}

#[test]
fn a_leader_whose_disk_hangs_gives_way_and_can_be_stopped() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    let leader = group.leader();
    group.hang_disk(leader);
    witness.commit(&group);
    another_leads(&group, leader);
    is_reported(&group, "has a disk that hangs");
    witness.commit(&group);
    let needed = group.client().with_timeout(A_WHILE).drain_coordinator((leader as u64 + 1) % 3);
    assert!(needed.is_err());
    group.process(leader).signal(Signal::TERM);
    assert!(group.process(leader).exit().success());
}

#[test]
fn one_whose_disk_hangs_at_its_start_can_be_stopped() {
    let mut group = Group::new(1);
    group.hang_disk(0);
    group.start(0);
    eventually("it opens its folder", || group.folder(0).exists().then_some(()));
    thread::sleep(A_WHILE);
    group.process(0).signal(Signal::TERM);
    assert!(group.process(0).exit().success());
}

/// It hears a node that the others do not, which would otherwise make it the best leader.
#[test]
fn the_lead_is_not_offered_to_one_whose_disk_hangs() {
    let group = Group::serving(3);
    let [_, hung, sound] = group.roles();
    group.hang_disk(hung);
    let mut node = Node::join(&group);
    node.member = None;
    let offers = || {
        let log = |id| std::fs::read_to_string(group.folder(id).with_extension("log")).unwrap();
        (0..3).map(|id| log(id).matches(&format!("over to={hung}")).count()).sum::<usize>()
    };
    eventually("all know of the disk", || {
        let knows = |id| group.view(id).status.problems.concat().contains("has a disk");
        (0..3).all(knows).then_some(())
    });
    let (before, mut link) = (offers(), Link::dial(&group.addresses[hung], Role::Node).unwrap());
    for _ in 0..60 {
        link.send(&node.renewal()).unwrap();
        thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(offers(), before);
    assert!(group.health(sound).leader != Some(hung as u64));
    Witness::default().commit(&group);
}

/// Each pause is too short for an election.
#[test]
fn a_leader_that_hardly_runs_gives_way() {
    let mut group = Group::serving(3);
    let (leader, done) = (group.leader(), AtomicBool::new(false));
    let process = group.processes[leader].take().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            for _ in (0..300).take_while(|_| !done.load(Relaxed)) {
                process.signal(Signal::STOP);
                thread::sleep(Duration::from_millis(110));
                process.signal(Signal::CONT);
                thread::sleep(Duration::from_millis(4));
            }
        });
        another_leads(&group, leader);
        done.store(true, Relaxed);
    });
}

/// Opening a link takes several round trips, which far coordinators cannot afford in an election.
#[test]
fn an_election_opens_no_link() {
    // A stall of the machine can cost the links that were ready, and that group then stays leaderless.
    eventually("a leader is elected", || {
        let mut group = Group::serving(3);
        thread::sleep(A_WHILE);
        let [leader, one, other] = group.roles();
        group.refuse_dials(one, &group.addresses[other]);
        group.refuse_dials(other, &group.addresses[one]);
        group.kill(leader);
        thread::sleep(A_WHILE);
        [one, other].iter().any(|id| group.health(*id).leading).then_some(())
    });
}
