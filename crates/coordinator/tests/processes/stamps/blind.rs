//! Coordinators that start while they cannot read the stamps.

use std::time::Instant;

use hotshard_control::Request;
use hotshard_coordinator::Phase;
use hotshard_coordinator::admin::{Error, Refusal};
use hotshard_format::ids::MapVersion;
use hotshard_map::{Renewal, ToCoordinator, ToNode};
use hotshard_wire::Role;

use super::{bring_back, come_to_rest, with_an_entry_in_one_folder, with_copies};
use crate::admin::memory_server;
use crate::disks::put_back_older;
use crate::group::{A_WHILE, Group, Launch, copy_folder, eventually};
use crate::majority::formed;
use crate::names::MOVABLE_NAME;
use crate::node::{Link, Node, Witness};

/// For longer than a takeover lasts, none of three sends a map or claims to lead, and then all say `why`.
pub fn assert_no_node_is_served(group: &Group, why: &str) {
    group.leader();
    let began = Instant::now();
    while began.elapsed() < 3 * A_WHILE {
        for address in &group.addresses {
            let Ok(mut link) = Link::dial(address, Role::Node) else { continue };
            let renewal = Renewal {
                member: None,
                cluster: 0,
                sent: hotshard_link::clock::now().moment,
                have: MapVersion(0),
                settled: MapVersion(0),
                ..Renewal::default()
            };
            link.send(&ToCoordinator::Renew(renewal)).ok();
            if let Ok(frame) = link.frame() {
                let message = postcard::from_bytes(&frame).unwrap();
                assert!(matches!(message, ToNode::Grant(it) if !it.leading), "a node is served");
            }
        }
        std::thread::sleep(A_WHILE / 10);
    }
    let says_why = |id| group.view(id).status.problems.concat().contains(why);
    eventually("all say why", || (0..3).all(says_why).then_some(()));
}

pub fn cut(group: &Group, ids: &[usize], servers: &[String]) {
    ids.iter().for_each(|id| servers.iter().for_each(|at| group.refuse_dials(*id, at)));
}

pub fn heal(group: &Group, ids: &[usize], servers: &[String]) {
    ids.iter().for_each(|id| servers.iter().for_each(|at| group.allow_dials(*id, at)));
}

/// Starts the three out of reach of the pool, and then lets it refuse them.
fn start_and_be_refused(group: &mut Group) {
    let servers = group.cluster.servers.clone();
    cut(group, &[0, 1, 2], &servers);
    (0..3).for_each(|id| group.start(id));
    assert_no_node_is_served(group, "read and mark");
    heal(group, &[0, 1, 2], &servers);
    assert_no_node_is_served(group, "went on beyond");
}

#[test]
fn stale_folders_serve_nobody_and_give_way_to_the_one_that_is_brought_back() {
    let (mut group, _servers, mut witness, [keeper, ..]) = with_an_entry_in_one_folder();
    put_back_older(&group, keeper);
    start_and_be_refused(&mut group);
    bring_back(&mut group, keeper);
    witness.commit(&group);
}

#[test]
fn a_majority_that_was_refused_late_can_be_vouched_for() {
    let (mut group, _servers, _, [keeper, vouched @ ..]) = with_an_entry_in_one_folder();
    group.wipe(keeper);
    start_and_be_refused(&mut group);
    group.kill_all();
    for id in vouched {
        group.processes[id] = Some(Launch { vouch: true, ..group.launch(id) }.spawn());
    }
    group.start_all();
    Node::join(&group);
}

#[test]
fn one_that_reaches_the_pool_is_enough() {
    let (mut group, _servers, mut witness) = with_copies(3);
    formed(&group);
    let servers = group.cluster.servers.clone();
    for blind in [0, 1] {
        group.kill_all();
        cut(&group, &[blind], &servers);
        group.start_all();
        witness.commit(&group);
    }
}

/// While the takeover is pending, a vote needs all three.
#[test]
fn two_end_a_takeover_although_the_third_has_died_before_an_election() {
    let (mut group, _servers, mut witness) = with_copies(3);
    formed(&group);
    let servers = group.cluster.servers.clone();
    come_to_rest(&group, &[0, 1, 2]);
    group.kill_all();
    cut(&group, &[0, 1, 2], &servers);
    group.slow_disk(2);
    (0..3).for_each(|id| group.start(id));
    let takes_part = |id| group.health(id).phase != Phase::Asking;
    eventually("two take part", || (0..2).all(takes_part).then_some(()));
    group.kill(2);
    heal(&group, &[0, 1], &servers);
    witness.commit(&group);
}

#[test]
fn one_that_is_alone_marks_no_era_that_its_folder_could_take_with_it() {
    let (mut group, _servers, mut witness) = with_copies(3);
    formed(&group);
    let servers = group.cluster.servers.clone();
    come_to_rest(&group, &[0, 1, 2]);
    group.kill_all();
    cut(&group, &[0, 1, 2], &servers);
    (0..3).for_each(|id| group.start(id));
    group.leader();
    come_to_rest(&group, &[0, 1, 2]);
    (1..3).for_each(|id| group.kill(id));
    std::thread::sleep(A_WHILE);
    heal(&group, &[0, 1, 2], &servers);
    std::thread::sleep(A_WHILE);
    group.kill(0);
    group.wipe(0);
    group.start_all();
    witness.commit(&group);
}

#[test]
fn a_pool_that_lost_power_too_is_made_anew() {
    for count in [1, 3] {
        let (mut group, servers, mut witness) = with_copies(count);
        group.kill_all();
        drop(servers);
        (0..count.into()).for_each(|id| group.start(id));
        group.leader();
        let _servers = Vec::from_iter(group.cluster.servers.iter().map(|at| memory_server(at)));
        witness.commit(&group);
    }
}

/// For all that they know, the old majority runs on with the server that they cannot reach.
#[test]
fn newcomers_neither_add_nor_remove_their_way_to_a_majority_of_the_pool() {
    let (mut old, _servers, mut witness) = with_copies(3);
    formed(&old);
    let theirs = old.cluster.servers[1..].to_vec();
    let new = replace_all(&mut old, |new| cut(new, &[0, 1, 2], &theirs));
    let _added = memory_server(&new.spare_address(5));
    new.client().add_server(&new.spare_address(5)).unwrap();
    assert_no_node_is_served(&new, "read and mark");
    let removed = new.client().remove_server(&theirs[0], false);
    assert!(matches!(&removed, Err(Error::Impossible(why)) if why.contains("still use it")));
    let servers = new.view(new.leader()).status.server_list;
    let far = servers.iter().find(|it| it.address == theirs[0]).unwrap().id;
    let drained = new.client().drain_server(far, |_| panic!("a drain began"));
    assert!(matches!(drained, Err(Error::Refused(_))), "{drained:?}");
    let members = || new.view(new.leader()).status.node_list.len();
    let before = members();
    assert!((0..20).all(|_| Node::try_join(&new, new.leader()).is_err()));
    std::thread::sleep(2 * A_WHILE);
    assert!(members() <= before, "a node that hears no map was given a seat");
    heal(&new, &[0, 1, 2], &theirs);
    witness.commit(&new);
}

/// Kills all, and starts newcomers at other addresses with one of the folders.
fn replace_all(old: &mut Group, prepare: impl Fn(&Group)) -> Group {
    come_to_rest(old, &[0, 1, 2]);
    old.kill_all();
    let mut new = Group::new(3);
    new.cluster = old.cluster.clone();
    copy_folder(&old.folder(2), &new.folder(2));
    prepare(&new);
    (0..2).for_each(|id| new.start(id));
    new.processes[2] = Some(Launch { vouch: true, ..new.launch(2) }.spawn());
    new
}

/// The second server runs on, for all that they know beside the old majority.
#[test]
fn a_new_server_under_the_name_of_one_that_is_out_of_reach_ends_no_takeover() {
    let (mut old, mut witness) = (Group::new(3), Witness::default());
    let [near, far] = [0, 1].map(|nth| old.spare_address(nth));
    let [_near, original] = [&near, &far].map(|at| memory_server(at));
    old.cluster.servers = vec![near, far.replace("127.0.0.1", MOVABLE_NAME.to_str().unwrap())];
    old.start_all();
    formed(&old);
    let _namesake = memory_server(&far.replace("127.0.0.1", "127.0.0.2"));
    let new = replace_all(&mut old, |new| (0..3).for_each(|id| new.mislead(id)));
    // A leader takes 3 s to believe a namesake, and a takeover 3.5 s to end.
    (0..3).for_each(|_| assert_no_node_is_served(&new, "read and mark"));
    let removed = new.client().remove_server(&new.cluster.servers[1], true);
    assert!(matches!(&removed, Err(Error::Refused(Refusal::MayBeInUse(at))) if *at == [&*far]));
    drop(original);
    let _empty = memory_server(&far);
    (0..3).for_each(|id| new.lead_aright(id));
    witness.commit(&new);
}

#[test]
fn a_power_cut_waits_for_an_empty_server_only_if_that_was_up_before() {
    for was_dead in [true, false] {
        let (mut group, servers, mut witness) = with_copies(3);
        formed(&group);
        let address = group.spare_address(2);
        let mut empty = Some(memory_server(&address));
        group.client().add_server(&address).unwrap();
        if was_dead {
            empty = None;
            let is_idle = |id| {
                let servers = group.view(id).status.server_list;
                servers.iter().any(|it| !it.up && it.segments + it.tables == 0)
            };
            eventually("it is down and empty", || (0..3).all(is_idle).then_some(()));
        }
        come_to_rest(&group, &[0, 1, 2]);
        group.kill_all();
        drop((servers, empty));
        let _servers = Vec::from_iter(group.cluster.servers.iter().map(|at| memory_server(at)));
        (0..3).for_each(|id| group.start(id));
        if !was_dead {
            (0..3).for_each(|_| assert_no_node_is_served(&group, "read and mark"));
            // Their predecessors are dead, but copies of their folders may have gone on elsewhere.
            let removed = group.client().remove_server(&address, true);
            assert!(matches!(removed, Err(Error::Refused(Refusal::MayBeInUse(_)))), "{removed:?}");
        }
        let _stand_in = (!was_dead).then(|| memory_server(&address));
        witness.commit(&group);
    }
}

#[test]
fn accepting_a_loss_gives_no_server_up_during_a_takeover() {
    let (mut old, _servers, mut witness) = with_copies(3);
    formed(&old);
    let pool = old.cluster.servers.clone();
    let new = replace_all(&mut old, |new| cut(new, &[0, 1, 2], &pool));
    eventually("it is refused", || {
        let request = Request::AcceptLoss { give_up_servers: true, waited: A_WHILE };
        matches!(new.client().request(request), Err(Error::Refused(Refusal::MayBeInUse(_))))
            .then_some(())
    });
    assert_no_node_is_served(&new, "read and mark");
    heal(&new, &[0, 1, 2], &pool);
    witness.commit(&new);
}
