//! Coordinators that are replaced behind the same address, while their predecessors run on elsewhere.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use hotshard_coordinator::Phase;
use hotshard_coordinator::admin::Client;
use hotshard_memory_server::Running;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;
use parking_lot::Mutex;
use rustix::process::Signal;

use super::blind::{assert_no_node_is_served, cut, heal};
use super::{come_to_rest, pause_at_rest, read_stamp, run_verb, stay_asking};
use crate::admin::memory_server;
use crate::far::proxy;
use crate::faults::refusal;
use crate::five::comes_to_serve;
use crate::group::{A_WHILE, Group, Launch, Process, copy_folder, eventually};
use crate::majority::formed;
use crate::node::{Node, Witness};

/// A minority knows the others only by proxies. Those are at a far site, where they reach each other
/// directly, and are paused.
struct Sites {
    near: Group,
    proxies: Vec<String>,
    /// Where each proxy leads.
    targets: Arc<Mutex<Vec<String>>>,
    far: Vec<Process>,
    far_addresses: Vec<String>,
    /// What the far ones had applied, and a member as far as they know.
    applied: u64,
    node: Node,
    witness: Witness,
    _servers: Vec<Running>,
}

fn proxy_to(targets: &Arc<Mutex<Vec<String>>>, id: usize) -> String {
    let targets = targets.clone();
    proxy(Duration::ZERO, move || targets.lock()[id].clone())
}

/// Starts all, and has the proxies lead to them.
fn start_behind(group: &mut Group, proxies: &[String], targets: &Mutex<Vec<String>>) {
    targets.lock().clone_from(&group.addresses);
    for id in 0..proxies.len() {
        let (coordinators, behind) = (proxies.to_vec(), Some(group.addresses[id].clone()));
        group.processes[id] = Some(Launch { coordinators, behind, ..group.launch(id) }.spawn());
    }
}

/// Returns the proxies' addresses, and the memory servers.
fn form_behind_proxies(
    group: &mut Group,
    servers: u16,
    targets: &Arc<Mutex<Vec<String>>>,
    witness: &mut Witness,
) -> (Vec<String>, Vec<Running>) {
    group.cluster.servers = (0..servers).map(|nth| group.spare_address(nth)).collect();
    let servers = group.cluster.servers.iter().map(|it| memory_server(it)).collect();
    let proxies = Vec::from_iter((0..3).map(|id| proxy_to(targets, id)));
    start_behind(group, &proxies, targets);
    group.all_serve();
    witness.commit(group);
    formed(group);
    (proxies, servers)
}

/// A drain is refused while the others' answers are late.
fn keep_from_leading(group: &Group, id: usize) {
    eventually("it is drained", || group.client().drain_coordinator(id as u64).ok());
}

impl Sites {
    fn new(count: u16) -> Self {
        let (mut near, mut witness) = (Group::new(count), Witness::default());
        let few = usize::from(count / 2);
        near.cluster.servers = vec![near.spare_address(0), near.spare_address(1)];
        let servers = near.cluster.servers.iter().map(|at| memory_server(at)).collect();
        let targets = Arc::new(Mutex::new(near.addresses.clone()));
        let mut proxies = near.addresses.clone();
        for (id, address) in proxies.iter_mut().enumerate().skip(few) {
            *address = proxy_to(&targets, id);
        }
        for id in 0..few {
            near.processes[id] =
                Some(Launch { coordinators: proxies.clone(), ..near.launch(id) }.spawn());
        }
        near.start_all();
        // The far site is to have the leader.
        (0..few).for_each(|id| keep_from_leading(&near, id));
        witness.commit(&near);
        let node = formed(&near);
        let (_, applied) = pause_at_rest(&near, |id, _| id >= few);
        let far: Vec<Process> = near.processes[few..].iter_mut().flat_map(Option::take).collect();
        let far_addresses = near.addresses[few..].to_vec();
        Self {
            near,
            proxies,
            targets,
            far,
            far_addresses,
            applied,
            node,
            witness,
            _servers: servers,
        }
    }

    fn replace(&mut self, id: usize, with_a_copy: bool) {
        let near = &mut self.near;
        let data = near.root.path().join(format!("new-{id}"));
        if with_a_copy {
            copy_folder(&near.folder(id), &data);
        }
        near.addresses[id] = near.spare_address(2 + id as u16);
        self.targets.lock()[id].clone_from(&near.addresses[id]);
        let (coordinators, behind) = (self.proxies.clone(), Some(near.addresses[id].clone()));
        near.processes[id] = Some(Launch { coordinators, behind, data, ..near.launch(id) }.spawn());
    }

    fn signal_near(&self, signal: Signal) {
        self.near.processes.iter().flatten().for_each(|process| process.signal(signal));
    }

    /// They reach the pool and each other, but not the near ones.
    fn assert_the_far_do_nothing(&self) {
        self.signal_near(Signal::STOP);
        self.far.iter().for_each(|process| process.signal(Signal::CONT));
        let (client, began) = (Client::new(self.far_addresses.clone(), None), Instant::now());
        while began.elapsed() < 2 * A_WHILE {
            let grants =
                self.far_addresses.iter().filter_map(|at| self.node.ask_for_lease(at).ok());
            assert_eq!(grants.filter_map(|it| it.lease_from).count(), 0);
            thread::sleep(A_WHILE / 10);
        }
        let seen = client.status().unwrap().coordinators;
        let far = || seen[seen.len() / 2..].iter().flat_map(|it| it.health);
        assert!(far().all(|it| it.applied <= self.applied));
        assert!(far().all(|it| !it.leading));
        self.signal_near(Signal::CONT);
    }
}

#[test]
fn one_that_relies_on_the_pool_shuts_its_predecessor_out() {
    for (count, with_a_copy) in [(3, false), (3, true), (5, false)] {
        let (mut sites, id) = (Sites::new(count), usize::from(count / 2));
        let began = Instant::now();
        sites.replace(id, with_a_copy);
        comes_to_serve(&sites.near, id);
        let waited = began.elapsed();
        sites.assert_the_far_do_nothing();
        assert!(waited >= Duration::from_millis(3500), "the far site's leases may have lasted");
        assert!(!sites.far[0].exit().success());
        sites.witness.commit(&sites.near);
    }
}

#[test]
fn a_majority_with_empty_folders_shuts_its_predecessors_out() {
    let mut sites = Sites::new(3);
    (1..3).for_each(|id| sites.replace(id, false));
    sites.near.all_serve();
    sites.assert_the_far_do_nothing();
    sites.witness.commit(&sites.near);
}

/// The third learns the new era from the near site, and has only ever reached the predecessor.
#[test]
fn the_one_that_was_away_does_not_carry_the_new_era_to_the_predecessor() {
    let mut sites = Sites::new(3);
    sites.replace(1, false);
    comes_to_serve(&sites.near, 1);
    sites.far[1].signal(Signal::CONT);
    eventually("the third follows the near site", || {
        let health = sites.near.health(2);
        (health.phase == Phase::Serving && health.term == sites.near.health(0).term).then_some(())
    });
    thread::sleep(A_WHILE);
    sites.signal_near(Signal::STOP);
    sites.far[0].signal(Signal::CONT);
    assert!(!sites.far[0].exit().success());
    sites.signal_near(Signal::CONT);
    sites.witness.commit(&sites.near);
}

/// As after a reboot of all their hosts.
#[test]
fn all_come_back_in_new_seats_with_the_pool_or_an_empty_one() {
    let (mut group, mut witness) = (Group::new(3), Witness::default());
    group.cluster.servers = vec![group.spare_address(0), group.spare_address(1)];
    let mut servers = Vec::from_iter(group.cluster.servers.iter().map(|it| memory_server(it)));
    let targets = Arc::new(Mutex::new(group.addresses.clone()));
    let proxies = Vec::from_iter((0..3).map(|id| proxy_to(&targets, id)));
    for boot in 0..3 {
        group.addresses = (0..3).map(|id| group.spare_address(2 + 3 * boot + id)).collect();
        start_behind(&mut group, &proxies, &targets);
        group.all_serve();
        witness.commit(&group);
        if boot == 0 {
            formed(&group);
        }
        group.kill_all();
        if boot == 1 {
            servers.clear();
            servers.extend(group.cluster.servers.iter().map(|it| memory_server(it)));
        }
    }
}

/// Half of the pool would do for the originals, which are only paused.
#[test]
fn copies_that_miss_half_of_the_pool_serve_only_once_they_have_shut_the_originals_out() {
    for missed in [2, 1] {
        let (mut old, mut new, mut witness) = (Group::new(3), Group::new(3), Witness::default());
        let targets = Arc::new(Mutex::new(Vec::new()));
        let (proxies, _servers) = form_behind_proxies(&mut old, 2, &targets, &mut witness);
        come_to_rest(&old, &[0, 1, 2]);
        (0..3).for_each(|id| old.process(id).signal(Signal::STOP));
        (0..3).for_each(|id| copy_folder(&old.folder(id), &new.folder(id)));
        let servers = &old.cluster.servers[..missed];
        cut(&new, &[0, 1, 2], servers);
        start_behind(&mut new, &proxies, &targets);
        assert_no_node_is_served(&new, "read and mark");
        let began = Instant::now();
        heal(&new, &[0, 1, 2], servers);
        witness.commit(&new);
        assert!(began.elapsed() >= Duration::from_millis(3500), "old leases may have lasted");
    }
}

/// One server would do for the originals, since they all confirm each other.
fn start_copies_that_miss_one_server(is_moved: bool) {
    for is_vouched_for in [false, true] {
        let (mut old, mut new, mut witness) = (Group::new(3), Group::new(3), Witness::default());
        let targets = Arc::new(Mutex::new(Vec::new()));
        let (proxies, _servers) = form_behind_proxies(&mut old, 3, &targets, &mut witness);
        pause_at_rest(&old, |_, _| true);
        (0..3).for_each(|id| copy_folder(&old.folder(id), &new.folder(id)));
        let missed = &old.cluster.servers[..1];
        cut(&new, &[0, 1, 2], missed);
        let listed = if is_moved { new.addresses.clone() } else { proxies };
        start_behind(&mut new, &listed, &targets);
        assert_no_node_is_served(&new, "shut out any");
        if is_vouched_for {
            new.kill(0);
            let behind = Some(new.addresses[0].clone());
            let launch = Launch { coordinators: listed, behind, vouch: true, ..new.launch(0) };
            new.processes[0] = Some(launch.spawn());
        } else {
            heal(&new, &[0, 1, 2], missed);
        }
        witness.commit(&new);
    }
}

#[test]
fn copies_behind_the_old_addresses_need_every_server_or_the_operators_word() {
    start_copies_that_miss_one_server(false);
}

#[test]
fn copies_at_new_addresses_need_every_server_or_the_operators_word() {
    start_copies_that_miss_one_server(true);
}

/// The originals go on after the copies are made. Only the server that the copies reach last shows that.
fn start_copies_that_a_late_server_refuses(is_moved: bool) {
    let (mut old, mut new, mut witness) = (Group::new(3), Group::new(3), Witness::default());
    let targets = Arc::new(Mutex::new(Vec::new()));
    let (proxies, _servers) = form_behind_proxies(&mut old, 3, &targets, &mut witness);
    let (late, early) = old.cluster.servers.split_at(1);
    let signal = |signal| old.processes.iter().flatten().for_each(|it| it.signal(signal));
    pause_at_rest(&old, |_, _| true);
    (0..3).for_each(|id| copy_folder(&old.folder(id), &new.folder(id)));
    let stamps = Vec::from_iter(early.iter().map(|at| read_stamp(at).0));
    signal(Signal::CONT);
    witness.commit(&old);
    pause_at_rest(&old, |_, _| true);
    for (at, stamp) in early.iter().zip(&stamps) {
        let words = stamp.encode().map(u64::to_le_bytes);
        run_verb(at, Verb::Write { offset: region::ERA, bytes: words.as_flattened() });
    }
    cut(&new, &[0, 1, 2], late);
    let listed = if is_moved { new.addresses.clone() } else { proxies };
    start_behind(&mut new, &listed, &targets);
    let says = |why| (0..3).all(|id| new.view(id).status.problems.concat().contains(why));
    new.leader();
    eventually("they wait for it", || says("read and mark").then_some(()));
    thread::sleep(A_WHILE);
    heal(&new, &[0, 1, 2], late);
    assert_no_node_is_served(&new, "went on beyond");
    let era = read_stamp(&late[0]).0.era;
    assert!(early.iter().all(|at| read_stamp(at).0.era <= era), "the originals are shut out");
}

#[test]
fn copies_behind_the_old_addresses_are_refused_by_the_last_server_to_answer() {
    start_copies_that_a_late_server_refuses(false);
}

#[test]
fn copies_at_new_addresses_are_refused_by_the_last_server_to_answer() {
    start_copies_that_a_late_server_refuses(true);
}

/// A known issue: the entry that puts the stand-in into the map needs every coordinator.
#[test]
#[should_panic(expected = "the two go on waiting")]
fn two_of_three_that_have_moved_go_on_with_a_stand_in() {
    let (mut old, mut new, mut witness) = (Group::new(3), Group::new(3), Witness::default());
    let (_, mut servers) = form_behind_proxies(&mut old, 3, &Arc::default(), &mut witness);
    pause_at_rest(&old, |_, _| true);
    old.kill_all();
    drop(servers.remove(0));
    for id in 0..3 {
        copy_folder(&old.folder(id), &new.folder(id));
        new.start(id);
    }
    new.leader();
    come_to_rest(&new, &[0, 1, 2]);
    new.kill(2);
    let _stand_in = memory_server(&old.cluster.servers[0]);
    let commit = std::panic::AssertUnwindSafe(|| witness.commit(&new));
    assert!(std::panic::catch_unwind(commit).is_ok(), "the two go on waiting");
}

/// A known issue: a server that is down and holds nothing is not visited, and the entry that marks it up needs every coordinator.
#[test]
#[should_panic(expected = "the two go on waiting")]
fn two_of_three_that_have_moved_go_on_when_an_empty_server_is_back() {
    let (mut old, mut new, mut witness) = (Group::new(3), Group::new(3), Witness::default());
    let _pool = form_behind_proxies(&mut old, 3, &Arc::default(), &mut witness);
    pause_at_rest(&old, |_, _| true);
    old.kill_all();
    let away = &old.cluster.servers[..1];
    cut(&new, &[0, 1, 2], away);
    for id in 0..3 {
        copy_folder(&old.folder(id), &new.folder(id));
        new.start(id);
    }
    let has_it_down = |id| new.view(id).status.memory_servers == 2;
    new.leader();
    eventually("all have it down", || (0..3).all(has_it_down).then_some(()));
    come_to_rest(&new, &[0, 1, 2]);
    new.kill(2);
    heal(&new, &[0, 1], away);
    let commit = std::panic::AssertUnwindSafe(|| witness.commit(&new));
    assert!(std::panic::catch_unwind(commit).is_ok(), "the two go on waiting");
}

/// Coordinator 1 is replaced while all answer. Then 2 loses its folder, and finds only the old 1.
#[test]
fn a_folder_that_is_lost_does_not_let_a_replaced_run_count_again() {
    for is_blind in [false, true] {
        let (mut group, mut witness) = (Group::new(3), Witness::default());
        group.cluster.servers = vec![group.spare_address(0), group.spare_address(1)];
        let pool = group.cluster.servers.clone();
        let _servers = Vec::from_iter(pool.iter().map(|it| memory_server(it)));
        let targets = Arc::new(Mutex::new(group.addresses.clone()));
        let proxies = Vec::from_iter((0..3).map(|id| proxy_to(&targets, id)));
        start_behind(&mut group, &proxies, &targets);
        group.all_serve();
        keep_from_leading(&group, 1);
        formed(&group);
        come_to_rest(&group, &[0, 1, 2]);
        let (old, old_address) = (group.processes[1].take().unwrap(), group.addresses[1].clone());
        old.signal(Signal::STOP);

        let launch = |group: &Group, id: usize| {
            let (coordinators, behind) = (proxies.clone(), Some(group.addresses[id].clone()));
            Launch { coordinators, behind, ..group.launch(id) }
        };
        let data = group.root.path().join("new-1");
        for at in pool.iter().filter(|_| is_blind) {
            fs::write(refusal(&data, at), "").unwrap();
        }
        group.addresses[1] = group.spare_address(2);
        targets.lock()[1].clone_from(&group.addresses[1]);
        group.processes[1] = Some(Launch { data, ..launch(&group, 1) }.spawn());
        group.all_serve();
        come_to_rest(&group, &[0, 1, 2]);

        (0..2).for_each(|id| group.process(id).signal(Signal::STOP));
        group.kill(2);
        group.wipe(2);
        targets.lock()[1] = old_address;
        old.signal(Signal::CONT);
        group.processes[2] = Some(launch(&group, 2).spawn());
        stay_asking(&group, &[2]);

        drop(old);
        targets.lock()[1].clone_from(&group.addresses[1]);
        (0..2).for_each(|id| group.process(id).signal(Signal::CONT));
        witness.commit(&group);
    }
}
