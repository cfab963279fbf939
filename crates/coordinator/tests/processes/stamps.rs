//! The pool as a witness: of restarts while a coordinator is away, and of takeovers.

mod blind;
mod host;
mod seats;
mod witnesses;

use std::thread;
use std::time::Duration;

use hotshard_coordinator::admin::Client;
use hotshard_coordinator::{Phase, Stamp};
use hotshard_map::ToNode;
use hotshard_memory_server::Running;
use hotshard_wire::verb::Verb;
use hotshard_wire::{Role, region};
use rustix::process::Signal;

use crate::admin::{memory_server, with_servers};
use crate::disks::put_back_older;
use crate::far::proxy;
use crate::five::comes_to_serve;
use crate::group::{A_WHILE, Group, Launch, copy_folder, eventually};
use crate::majority::formed;
use crate::node::{Link, Node, Witness};

/// Each coordinator has an older copy of its folder beside it.
fn with_copies(count: u16) -> (Group, Vec<Running>, Witness) {
    let ((mut group, servers), mut witness) = (with_servers(count), Witness::default());
    let has_pool = |group: &Group, id| group.view(id).status.memory_servers == 2;
    eventually("all know the pool", || {
        (0..count.into()).all(|id| has_pool(&group, id)).then_some(())
    });
    witness.commit(&group);
    thread::sleep(A_WHILE);
    group.kill_all();
    for id in 0..count.into() {
        copy_folder(&group.folder(id), &group.folder(id).with_extension("older"));
    }
    group.start_all();
    witness.commit(&group);
    (group, servers, witness)
}

/// Waits until no entry is on its way to these coordinators. The witness's nodes have all been evicted.
fn come_to_rest(group: &Group, ids: &[usize]) {
    eventually("the log is at rest", || {
        let applied = || Vec::from_iter(ids.iter().map(|id| group.health(*id).applied));
        let before = applied();
        thread::sleep(A_WHILE);
        applied().iter().chain(&before).all(|it| *it == before[0]).then_some(())
    });
}

/// Pauses those that `is_paused` picks by their id and the leader's, with no entry on its way.
/// Returns the leader, and the index of the last entry.
fn pause_at_rest(group: &Group, is_paused: impl Fn(usize, usize) -> bool) -> (usize, u64) {
    let all = Vec::from_iter(0..group.addresses.len());
    eventually("they are paused at rest", || {
        come_to_rest(group, &all);
        let leader = group.leader();
        let last = group.health(leader).applied;
        let ends_there = |id: &usize| {
            let health = group.health(*id);
            (health.applied, health.log_entries) == (last, last + 1)
        };
        all.iter().all(ends_there).then_some(())?;
        let (paused, running): (Vec<_>, Vec<_>) =
            all.iter().partition(|id| is_paused(**id, leader));
        let signal = |signal| {
            paused
                .iter()
                .flat_map(|id: &usize| &group.processes[*id])
                .for_each(|it| it.signal(signal));
        };
        signal(Signal::STOP);
        let is_stamped_further = |at: &String| read_stamp(at).0.last.1 > last;
        if running.iter().all(ends_there) && !group.cluster.servers.iter().any(is_stamped_further) {
            return Some((leader, last));
        }
        signal(Signal::CONT);
        None
    })
}

fn stay_asking(group: &Group, ids: &[usize]) {
    thread::sleep(2 * A_WHILE);
    assert!(ids.iter().all(|id| group.health(*id).phase == Phase::Asking));
}

#[test]
fn one_restarts_with_any_folder_while_another_is_down() {
    let (mut group, _servers, mut witness) = with_copies(3);
    let [down, others @ ..] = group.roles();
    group.kill(down);
    let tampers: [fn(&Group, usize); 3] = [|_, _| {}, put_back_older, Group::wipe];
    for (tamper, id) in tampers.into_iter().zip(others.into_iter().cycle()) {
        witness.commit(&group);
        come_to_rest(&group, &others);
        group.kill(id);
        tamper(&group, id);
        group.start(id);
        comes_to_serve(&group, id);
    }
    witness.commit(&group);
    group.start_all();
    witness.commit(&group);
}

#[test]
fn a_majority_comes_back_without_the_rest() {
    for count in [3, 5] {
        let (mut group, _servers, mut witness) = with_copies(count);
        come_to_rest(&group, &Vec::from_iter(0..count.into()));
        group.kill_all();
        (0..=usize::from(count / 2)).for_each(|id| group.start(id));
        witness.commit(&group);
    }
}

#[test]
fn two_that_lack_an_entry_wait_for_the_third() {
    for tamper in [put_back_older, Group::wipe] {
        let (mut group, _servers, mut witness) = with_copies(3);
        let [_keeper, forgetful, behind] = group.roles();
        group.kill(behind);
        witness.commit(&group);
        group.kill_all();
        tamper(&group, forgetful);
        group.start(forgetful);
        group.start(behind);
        stay_asking(&group, &[forgetful, behind]);
        group.start_all();
        witness.commit(&group);
    }
}

#[test]
fn two_that_lose_their_folders_do_not_go_on_from_a_log_that_was_behind() {
    let (mut group, _servers, mut witness) = with_copies(3);
    let [first, second, behind] = group.roles();
    group.kill(behind);
    witness.commit(&group);
    group.kill_all();
    [first, second].into_iter().for_each(|id| group.wipe(id));
    (0..3).for_each(|id| group.start(id));
    stay_asking(&group, &[first, second]);
    assert!(group.view(first).status.problems.concat().contains("went on beyond"));
}

#[test]
fn folders_that_are_lost_in_place_need_no_second_server() {
    let (mut group, mut servers, mut witness) = with_copies(3);
    formed(&group);
    servers.pop();
    for id in [0, 1, 0] {
        group.kill(id);
        group.wipe(id);
        group.start_all();
        witness.commit(&group);
    }
}

/// An entry that neither the pool nor the third has heard of could be lost without a trace.
#[test]
fn two_that_are_cut_from_the_pool_commit_nothing_without_the_third() {
    let (mut group, _servers, mut witness) = with_copies(3);
    formed(&group);
    let addresses = group.cluster.servers.clone();
    for id in 0..3 {
        group.kill(id);
        addresses.iter().for_each(|at| group.refuse_dials(id, at));
        group.start_all();
    }
    witness.commit(&group);
    let (leader, applied) = pause_at_rest(&group, |id, leader| id == leader);
    let [follower, third] = [1, 2].map(|nth| (leader + nth) % 3);
    group.kill(leader);
    let withholds = |id| group.view(id).status.problems.concat().contains("withholds");
    eventually("one says why", || (withholds(follower) || withholds(third)).then_some(()));
    thread::sleep(A_WHILE);
    assert_eq!([follower, third].map(|id| group.health(id).applied), [applied; 2]);
    addresses
        .iter()
        .for_each(|at| [follower, third].iter().for_each(|id| group.allow_dials(*id, at)));
    witness.commit(&group);
}

/// Coordinator 2 has missed an entry. Returns a group of it and two newcomers, none of them started.
fn behind_a_running_majority(old: &mut Group, witness: &mut Witness) -> Group {
    old.kill(2);
    witness.commit(old);
    let mut new = Group::new(3);
    copy_folder(&old.folder(2), &new.folder(2));
    new.cluster = old.cluster.clone();
    new
}

fn is_refused_and_the_old_go_on(new: &Group, old: &mut Group, witness: &mut Witness) {
    let says_why = |id| new.view(id).status.problems.concat().contains("went on beyond");
    eventually("the newcomers say why", || (0..2).all(says_why).then_some(()));
    // Long enough for a takeover to end.
    thread::sleep(3 * A_WHILE);
    assert!((0..2).all(|id| new.health(id).phase != Phase::Serving));
    witness.commit(old);
    old.start_all();
    witness.commit(old);
}

#[test]
fn vouching_does_not_replace_a_majority_that_has_gone_on() {
    let (mut old, _servers, mut witness) = with_copies(3);
    let mut new = behind_a_running_majority(&mut old, &mut witness);
    (0..2).for_each(|id| new.start(id));
    new.processes[2] = Some(Launch { vouch: true, ..new.launch(2) }.spawn());
    is_refused_and_the_old_go_on(&new, &mut old, &mut witness);
}

#[test]
fn older_copies_do_not_replace_a_majority_that_has_gone_on() {
    let (mut old, _servers, mut witness) = with_copies(3);
    let mut new = behind_a_running_majority(&mut old, &mut witness);
    (0..2).for_each(|id| copy_folder(&old.folder(id).with_extension("older"), &new.folder(id)));
    (0..3).for_each(|id| new.start(id));
    is_refused_and_the_old_go_on(&new, &mut old, &mut witness);
}

#[test]
fn newcomers_that_reach_the_pool_late_are_refused_then() {
    let (mut old, _servers, mut witness) = with_copies(3);
    let mut new = behind_a_running_majority(&mut old, &mut witness);
    let addresses = new.cluster.servers.clone();
    (0..3).for_each(|id| addresses.iter().for_each(|at| new.refuse_dials(id, at)));
    (0..2).for_each(|id| new.start(id));
    new.processes[2] = Some(Launch { vouch: true, ..new.launch(2) }.spawn());
    new.leader();
    (0..3).for_each(|id| addresses.iter().for_each(|at| new.allow_dials(id, at)));
    is_refused_and_the_old_go_on(&new, &mut old, &mut witness);
}

/// The newcomers elect a leader more often than the old ones did, so their fork has the later term.
#[test]
fn a_folder_that_is_brought_back_wins_over_a_refused_fork() {
    for in_its_old_place in [false, true] {
        let (mut old, _servers, mut witness) = with_copies(3);
        let mut new = behind_a_running_majority(&mut old, &mut witness);
        come_to_rest(&old, &[0, 1]);
        let term = old.health(0).term;
        old.kill_all();
        let addresses = new.cluster.servers.clone();
        (0..3).for_each(|id| addresses.iter().for_each(|at| new.refuse_dials(id, at)));
        (0..2).for_each(|id| new.start(id));
        new.processes[2] = Some(Launch { vouch: true, ..new.launch(2) }.spawn());
        while new.health(new.leader()).term <= term {
            let leader = new.leader();
            new.kill(leader);
            new.start(leader);
        }
        (0..3).for_each(|id| addresses.iter().for_each(|at| new.allow_dials(id, at)));
        let says_why = |id| new.view(id).status.problems.concat().contains("went on beyond");
        eventually("the newcomers say why", || (0..2).all(says_why).then_some(()));
        new.kill(0);
        new.wipe(0);
        copy_folder(&old.folder(0), &new.folder(0));
        if in_its_old_place {
            new.kill_all();
            new.addresses[0].clone_from(&old.addresses[0]);
        }
        new.start_all();
        witness.commit(&new);
    }
}

/// The first of the three ids is the only one that has the last entry. All are stopped.
fn with_an_entry_in_one_folder() -> (Group, Vec<Running>, Witness, [usize; 3]) {
    let (mut group, servers, mut witness) = with_copies(3);
    let ids @ [_, forgetful, behind] = group.roles();
    group.kill(behind);
    witness.commit(&group);
    group.kill_all();
    put_back_older(&group, forgetful);
    copy_folder(&group.folder(ids[0]), &group.folder(ids[0]).with_extension("kept"));
    (group, servers, witness, ids)
}

fn bring_back(group: &mut Group, keeper: usize) {
    group.kill(keeper);
    group.wipe(keeper);
    copy_folder(&group.folder(keeper).with_extension("kept"), &group.folder(keeper));
    group.start_all();
}

#[test]
fn the_only_folder_that_has_an_entry_is_not_done_without() {
    type Loss = fn(&mut Group, usize);
    let replace: Loss = |group, id| {
        group.wipe(id);
        group.addresses[id] = group.spare_address(4);
    };
    let (wipe, roll_back): (Loss, Loss) = (|it, id| it.wipe(id), |it, id| put_back_older(it, id));
    for (lose, is_blind) in [(replace, false), (replace, true), (wipe, false), (roll_back, false)] {
        let (mut group, _servers, mut witness, [keeper, ..]) = with_an_entry_in_one_folder();
        lose(&mut group, keeper);
        let cut = if is_blind { group.cluster.servers.clone() } else { Vec::new() };
        (0..3).for_each(|id| cut.iter().for_each(|at| group.refuse_dials(id, at)));
        (0..3).for_each(|id| group.start(id));
        if is_blind {
            group.leader();
        }
        (0..3).for_each(|id| cut.iter().for_each(|at| group.allow_dials(id, at)));
        let says_why = |id| group.view(id).status.problems.concat().contains("went on beyond");
        eventually("all say why", || (0..3).all(says_why).then_some(()));
        bring_back(&mut group, keeper);
        witness.commit(&group);
    }
}

/// An entry that was stamped and never committed looks the same.
#[test]
fn a_majority_that_is_vouched_for_goes_on_below_the_stamps() {
    let (mut group, _servers, _, [keeper, vouched @ ..]) = with_an_entry_in_one_folder();
    group.wipe(keeper);
    for id in vouched {
        group.processes[id] = Some(Launch { vouch: true, ..group.launch(id) }.spawn());
    }
    group.start_all();
    Node::join(&group);
}

#[test]
fn a_majority_that_runs_on_commits_nothing_once_it_is_replaced() {
    let (old, _servers, witness) = with_copies(3);
    commits_nothing_once_replaced(old, witness, false);
}

#[test]
fn a_majority_that_wakes_out_of_reach_of_the_pool_commits_and_grants_nothing() {
    let (old, _servers, witness) = with_copies(3);
    commits_nothing_once_replaced(old, witness, true);
}

/// The old ones have each other's word sooner than the pool's.
#[test]
fn a_majority_that_wakes_waits_for_a_slow_pool() {
    let (mut old, mut witness) = (Group::new(3), Witness::default());
    let addresses = [0, 1].map(|nth| old.spare_address(nth));
    let _servers = addresses.each_ref().map(|at| memory_server(at));
    old.cluster.servers =
        addresses.map(|at| proxy(Duration::from_millis(60), move || at.clone())).into();
    old.start_all();
    formed(&old);
    witness.commit(&old);
    commits_nothing_once_replaced(old, witness, false);
}

#[test]
fn all_that_wake_out_of_reach_of_the_pool_go_on_once_it_answers() {
    let (mut group, _servers, mut witness) = with_copies(3);
    formed(&group);
    let pool = group.cluster.servers.clone();
    pause_at_rest(&group, |_, _| true);
    blind::cut(&group, &[0, 1, 2], &pool);
    thread::sleep(3 * A_WHILE);
    (0..3).for_each(|id| group.process(id).signal(Signal::CONT));
    thread::sleep(A_WHILE);
    let says_why = |id| group.view(id).status.problems.concat().contains("too few memory servers");
    eventually("all say why", || (0..3).all(says_why).then_some(()));
    blind::heal(&group, &[0, 1, 2], &pool);
    witness.commit(&group);
}

fn commits_nothing_once_replaced(mut old: Group, mut witness: Witness, is_cut: bool) {
    let mut new = Group::new(3);
    let (leader, applied) = pause_at_rest(&old, |_, _| true);
    (0..3).for_each(|id| copy_folder(&old.folder(id), &new.folder(id)));
    new.start_all();
    if is_cut {
        blind::cut(&old, &[0, 1, 2], &old.cluster.servers);
    }
    (0..3).for_each(|id| old.process(id).signal(Signal::CONT));
    let client = Client::new(old.addresses.clone(), None).with_timeout(A_WHILE);
    assert!(client.remove_server(&old.cluster.servers[0], true).is_err());
    assert_eq!((0..3).map(|id| old.health(id).applied).max(), Some(applied));
    let says_why = |id| old.view(id).status.problems.concat().contains("serves no node");
    eventually("all are in doubt", || (0..3).all(says_why).then_some(()));
    // A new leader would commit an entry.
    old.kill(leader);
    thread::sleep(2 * A_WHILE);
    assert!((0..3).filter(|id| *id != leader).all(|id| old.health(id).applied == applied));
    witness.commit(&new);
}

#[test]
fn a_node_is_sent_to_the_pool_though_all_coordinators_confirm_each_other() {
    let (group, servers, _) = with_copies(3);
    formed(&group);
    drop(servers);
    come_to_rest(&group, &[0, 1, 2]);
    eventually("it is asked again and again", || {
        let mut node = Node::join(&group).stay(&group);
        let messages = (0..150).map_while(|_| node.follow().ok()).flatten();
        messages.filter(|it| matches!(it, ToNode::ReadEra(_))).nth(5).map(drop)
    });
}

/// Copies of their folders may be serving on the other side of the cut.
#[test]
fn all_that_are_cut_from_the_pool_grant_no_lease_until_one_server_answers() {
    let mut group = Group::new(3);
    group.cluster.servers = (0..3).map(|nth| group.spare_address(nth)).collect();
    let _servers = Vec::from_iter(group.cluster.servers.iter().map(|it| memory_server(it)));
    group.start_all();
    formed(&group);
    let has_pool = |id| group.view(id).status.memory_servers == 3;
    eventually("all know the pool", || (0..3).all(has_pool).then_some(()));
    come_to_rest(&group, &[0, 1, 2]);
    let grants_lease = |address| {
        let grant = eventually("it answers", || Node::join(&group).ask_for_lease(address).ok());
        grant.lease_from.is_some()
    };
    blind::cut(&group, &[0, 1, 2], &group.cluster.servers);
    // A cut refuses only new links, and a pause outlasts the idle ones.
    pause_at_rest(&group, |_, _| true);
    thread::sleep(Duration::from_millis(1600));
    group.processes.iter().flatten().for_each(|it| it.signal(Signal::CONT));
    let says_why =
        |id| group.view(id).status.problems.concat().contains("whether it has been replaced");
    eventually("all say why", || (0..3).all(says_why).then_some(()));
    assert!(!group.addresses.iter().any(|address| grants_lease(address)));
    // One that is down and empty does not count.
    let servers = group.view(0).status.server_list;
    let used = servers.into_iter().max_by_key(|it| it.segments + it.tables).unwrap();
    blind::heal(&group, &[0, 1, 2], &[used.address]);
    for address in &group.addresses {
        eventually("it grants a lease", || grants_lease(address).then_some(()));
    }
}

/// Returns what the memory server answers.
pub fn run_verb(server: &str, verb: Verb) -> Vec<u8> {
    let mut link = Link::dial(server, Role::Coordinator).unwrap();
    let mut body = Vec::new();
    verb.encode(&mut body);
    link.send_frame(&body).unwrap();
    link.frame().unwrap().split_off(1)
}

/// A server's stamp, and whether its checksum is right.
fn read_stamp(server: &str) -> (Stamp, bool) {
    let bytes = run_verb(server, Verb::Read { offset: region::ERA, length: 40 });
    let word = |nth: usize| u64::from_le_bytes(bytes.as_chunks().0[nth]);
    let stamp = Stamp { era: word(0), term: word(1), last: (word(2), word(3)) };
    (stamp, stamp.encode()[4] == word(4))
}

#[test]
fn a_damaged_stamp_shuts_nobody_out_and_is_mended() {
    let (group, _servers, _) = with_copies(3);
    let server = &group.cluster.servers[0];
    for bit in [20, 63] {
        let era = read_stamp(server).0.era;
        run_verb(
            server,
            Verb::Write { offset: region::ERA, bytes: &(era ^ 1 << bit).to_le_bytes() },
        );
        eventually("it is mended", || {
            let (stamp, is_sound) = read_stamp(server);
            (stamp.era == era && stamp.last.1 > 0 && is_sound).then_some(())
        });
    }
    for address in &group.addresses {
        eventually("it grants a lease", || {
            Node::join(&group).ask_for_lease(address).ok()?.lease_from
        });
    }
}
