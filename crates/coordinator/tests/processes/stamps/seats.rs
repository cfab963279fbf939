//! Coordinators that are replaced behind the same address, while their predecessors run on elsewhere.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use hotshard_coordinator::Phase;
use hotshard_coordinator::admin::Client;
use hotshard_memory_server::Running;
use parking_lot::Mutex;
use rustix::process::Signal;

use super::come_to_rest;
use crate::admin::memory_server;
use crate::far::proxy;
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
        (0..few).for_each(|id| near.client().drain_coordinator(id as u64).unwrap());
        witness.commit(&near);
        let node = formed(&near);
        come_to_rest(&near, &Vec::from_iter(0..count.into()));
        let far: Vec<Process> = near.processes[few..].iter_mut().flat_map(Option::take).collect();
        far.iter().for_each(|process| process.signal(Signal::STOP));
        let (far_addresses, applied) = (near.addresses[few..].to_vec(), near.health(0).applied);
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
fn all_come_back_in_new_seats_with_the_pool_or_without() {
    let (mut group, mut witness) = (Group::new(3), Witness::default());
    group.cluster.servers = vec![group.spare_address(0), group.spare_address(1)];
    let mut servers = Vec::from_iter(group.cluster.servers.iter().map(|it| memory_server(it)));
    let targets = Arc::new(Mutex::new(group.addresses.clone()));
    let proxies = Vec::from_iter((0..3).map(|id| proxy_to(&targets, id)));
    for boot in 0..3 {
        for id in 0..3 {
            group.addresses[id] = group.spare_address(2 + 3 * boot + id as u16);
            targets.lock()[id].clone_from(&group.addresses[id]);
            let (coordinators, behind) = (proxies.clone(), Some(group.addresses[id].clone()));
            group.processes[id] = Some(Launch { coordinators, behind, ..group.launch(id) }.spawn());
        }
        group.all_serve();
        witness.commit(&group);
        if boot == 0 {
            formed(&group);
        }
        group.kill_all();
        servers.retain(|_| boot == 0);
    }
}
