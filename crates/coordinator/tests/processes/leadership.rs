//! Who leads, after faults and on request.

use std::sync::Barrier;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use hotshard_coordinator::admin::Error;
use rustix::process::Signal;

use crate::group::{A_WHILE, Group, eventually};
use crate::node::{Node, Witness};

#[test]
fn another_leads_when_the_leader_is_killed() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    let leader = group.leader();
    group.kill(leader);
    witness.commit(&group);
    let overview = group.client().status().unwrap();
    assert_eq!(overview.coordinators[leader].health, None);
    assert!(overview.status.problems.concat().contains("does not answer"));
}

#[test]
fn a_paused_leader_comes_back_as_a_follower() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    let paused = group.leader();
    group.process(paused).signal(Signal::STOP);
    witness.commit(&group);
    let term = group.health(group.leader()).term;
    group.process(paused).signal(Signal::CONT);
    eventually("it learns the new term", || (group.health(paused).term >= term).then_some(()));
    witness.commit(&group);
}

/// The others call it at an address where nobody listens, while its own calls get through.
#[test]
fn one_that_cannot_hear_the_leader_does_not_depose_it() {
    let keeps_its_term = || {
        let group = Group::serving(3);
        let [leader, deaf, _] = group.roles();
        let term = group.health(leader).term;
        let others = |id: &usize| *id != deaf;
        group.client().replace_coordinator(deaf as u64, &group.spare_address(0)).unwrap();
        thread::sleep(A_WHILE);
        group.client().replace_coordinator(deaf as u64, &group.addresses[deaf]).unwrap();
        group.all_serve();
        (0..3).filter(others).all(|id| group.health(id).term == term)
    };
    // A stall of the machine makes the third lose the leader too, and then an election is right.
    let mut trials = (0..5).map(|_| beside_a_watchdog(keeps_its_term));
    let trial = trials.find(|&(kept, has_stalled)| kept || !has_stalled);
    assert!(trial.is_some_and(|(kept, _)| kept), "{trial:?}");
}

/// Also says whether a sleeping thread went without a core for 100 ms meanwhile.
fn beside_a_watchdog<T: Send>(trial: impl FnOnce() -> T + Send) -> (T, bool) {
    thread::scope(|scope| {
        let (trial, mut longest) = (scope.spawn(trial), Duration::ZERO);
        let mut last = Instant::now();
        while !trial.is_finished() {
            thread::sleep(Duration::from_millis(5));
            let now = Instant::now();
            longest = longest.max(now - std::mem::replace(&mut last, now));
        }
        (trial.join().unwrap(), longest > Duration::from_millis(100))
    })
}

#[test]
fn a_terminated_leader_names_its_successor() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    let leader = group.leader();
    group.process(leader).signal(Signal::TERM);
    assert!(group.process(leader).exit().success());
    let knows_another = |id| group.health(id).leader.is_some_and(|now| now != leader as u64);
    assert!((0..3).filter(|&id| id != leader).any(knows_another));
    witness.commit(&group);
}

#[test]
fn a_drained_coordinator_leads_no_more_and_a_majority_cannot_be_drained() {
    let group = Group::serving(3);
    let [drained, next, _] = group.roles();
    group.client().drain_coordinator(drained as u64).unwrap();
    assert_ne!(group.leader(), drained);
    eventually("the others know", || {
        group.view(next).coordinators[drained].health.filter(|health| health.drained)
    });
    let second = group.client().drain_coordinator(next as u64);
    assert!(matches!(second, Err(Error::Impossible(_))), "{second:?}");
}

#[test]
fn one_that_hears_from_no_other_stops_granting() {
    let mut group = Group::serving(3);
    let [leader, alone, other] = group.roles();
    let address = group.addresses[alone].clone();
    let node = eventually("a lease is granted", || {
        let node = Node::join(&group);
        node.ask_for_lease(&address).ok()?.lease_from.map(|_| node)
    });
    group.kill(leader);
    group.kill(other);
    thread::sleep(A_WHILE);
    assert_eq!(node.ask_for_lease(&address).unwrap().lease_from, None);
    let status = group.client().status().unwrap().status;
    assert!(!status.healthy && status.problems.concat().contains("no leader"), "{status:?}");
}

#[test]
fn two_drains_at_once_do_not_count_on_each_other() {
    let mut group = Group::serving(3);
    for _ in 0..5 {
        let [_, followers @ ..] = group.roles();
        let drains = followers.map(|id| {
            let client = group.client();
            thread::spawn(move || client.drain_coordinator(id as u64).is_ok())
        });
        assert_ne!(drains.map(|drain| drain.join().unwrap()), [true; 2]);
        for id in followers {
            group.kill(id);
            group.start_all();
        }
    }
}

#[test]
fn a_drain_does_not_count_on_one_that_has_just_hung() {
    let mut group = Group::serving(3);
    let [_, hung, drained] = group.roles();
    group.process(hung).signal(Signal::STOP);
    let refused = group.client().drain_coordinator(drained as u64);
    assert!(matches!(refused, Err(Error::Impossible(_))), "{refused:?}");
    assert!(!group.health(drained).drained);
}

#[test]
fn the_last_one_left_knows_of_no_leader() {
    for place in 0..2 {
        let mut group = Group::serving(3);
        let last = group.roles()[place];
        (0..3).filter(|id| *id != last).for_each(|id| group.kill(id));
        eventually("it says so", || group.health(last).leader.is_none().then_some(()));
    }
}

/// The node has a list from before the third was replaced.
#[test]
fn a_drain_is_refused_while_a_node_needs_its_lease() {
    let mut group = Group::serving(3);
    let [_, needed, unlisted] = group.roles();
    let listed = std::mem::replace(&mut group.addresses[unlisted], "127.0.0.1:0".into());
    let (ready, stop) = (Barrier::new(2), AtomicBool::new(false));
    let mut node = Node::join(&group).stay(&group);
    group.addresses[unlisted] = listed;
    let refused = thread::scope(|scope| {
        scope.spawn(|| {
            let began = Instant::now();
            while began.elapsed() < A_WHILE {
                node.follow().unwrap();
            }
            ready.wait();
            while !stop.load(Relaxed) {
                node.follow().unwrap();
            }
        });
        ready.wait();
        let refused = group.client().with_timeout(A_WHILE).drain_coordinator(needed as u64);
        stop.store(true, Relaxed);
        refused
    });
    assert!(refused.is_err_and(|why| why.to_string().contains("would hold no lease")));
}
