//! Restarts with the same, an older and an empty folder.

use std::os::unix::fs::PermissionsExt;
use std::{fs, thread};

use hotshard_coordinator::{Error, Monitor, Phase};
use rustix::process::Signal;

use crate::group::{A_WHILE, Group, Launch, copy_folder, eventually};
use crate::node::{Node, Witness, commit_until};

fn restart_each_in_turn(count: u16, tamper: impl Fn(&Group, usize)) {
    let (mut group, mut witness) = (Group::serving(count), Witness::default());
    witness.commit(&group);
    group.kill_all();
    for id in 0..count.into() {
        copy_folder(&group.folder(id), &group.folder(id).with_extension("older"));
    }
    group.start_all();
    let leader = group.leader();
    for id in (0..count.into()).chain([leader]) {
        witness.commit(&group);
        group.kill(id);
        tamper(&group, id);
        group.start_all();
    }
    witness.commit(&group);
}

pub fn put_back_older(group: &Group, id: usize) {
    group.wipe(id);
    copy_folder(&group.folder(id).with_extension("older"), &group.folder(id));
}

#[test]
fn each_restarts_with_its_folder() {
    restart_each_in_turn(3, |_, _| {});
}

#[test]
fn each_restarts_with_an_older_folder() {
    restart_each_in_turn(3, put_back_older);
}

#[test]
fn each_restarts_with_an_empty_folder() {
    restart_each_in_turn(3, Group::wipe);
}

#[test]
fn each_of_five_restarts_with_an_empty_folder() {
    restart_each_in_turn(5, Group::wipe);
}

#[test]
fn a_lone_coordinator_restarts_with_its_folder() {
    restart_each_in_turn(1, |_, _| {});
}

#[test]
fn all_restart_at_once_and_one_folder_is_empty() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    for _ in 0..3 {
        witness.commit(&group);
        let leader = group.leader();
        group.kill_all();
        group.wipe(leader);
        group.start_all();
    }
    witness.commit(&group);
}

/// All are stopped. Only the first of the three has the last entry: the second's folder is wiped.
fn with_an_entry_on_one_disk() -> (Group, Witness, [usize; 3]) {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    let [keeper, wiped, behind] = group.roles();
    group.kill(behind);
    witness.commit(&group);
    group.kill_all();
    group.wipe(wiped);
    (group, witness, [keeper, wiped, behind])
}

/// Plain Raft loses the entry here: the two that lack it are a majority.
#[test]
fn an_entry_left_on_one_disk_is_not_outvoted() {
    let (mut group, mut witness, [keeper, wiped, behind]) = with_an_entry_on_one_disk();
    group.start(wiped);
    group.start(behind);
    thread::sleep(A_WHILE);
    for id in [wiped, behind] {
        assert_eq!(group.health(id).phase, Phase::Asking);
        let problems = group.view(id).status.problems.join("\n");
        assert!(problems.contains(&format!("waits for coordinator {keeper}")), "{problems}");
    }
    group.start_all();
    witness.commit(&group);
}

/// Starts the keeper, and pauses it just after it has met the other two.
fn pause_once_it_has_answered(group: &mut Group, keeper: usize) {
    let log = group.folder(keeper).with_extension("log");
    fs::write(&log, "").unwrap();
    group.start(keeper);
    eventually("the keeper has met both", || {
        (fs::read_to_string(&log).unwrap().matches("answers").count() >= 2).then_some(())
    });
    thread::sleep(std::time::Duration::from_millis(50));
    group.process(keeper).signal(Signal::STOP);
}

/// The keeper answers, so that the other two start Raft, but it is gone before it can lead.
#[test]
fn no_log_below_the_floor_is_elected() {
    let (mut group, mut witness, [keeper, wiped, behind]) = with_an_entry_on_one_disk();
    group.start(behind);
    group.start(wiped);
    pause_once_it_has_answered(&mut group, keeper);
    thread::sleep(A_WHILE);
    if [wiped, behind].iter().any(|&id| group.health(id).leading) {
        witness.commit(&group);
    }
    group.process(keeper).signal(Signal::CONT);
    group.all_serve();
    witness.commit(&group);
}

#[test]
fn one_that_is_still_asking_grants_no_lease() {
    let mut group = Group::serving(3);
    let node = Node::join(&group);
    group.kill_all();
    group.start(0);
    assert_eq!(group.health(0).phase, Phase::Asking);
    assert!(node.ask_for_lease(&group.addresses[0]).is_err());
}

#[test]
fn a_folder_that_is_vouched_for_need_not_wait() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    witness.commit(&group);
    group.kill_all();
    for id in [0, 1] {
        group.processes[id] = Some(Launch { vouch: true, ..group.launch(id) }.spawn());
    }
    witness.commit(&group);
}

fn refusal(launch: Launch) -> Error {
    hotshard_coordinator::run(launch.config(), Monitor::default(), async {}).unwrap_err()
}

#[test]
fn an_empty_folder_cannot_be_vouched_for() {
    let group = Group::new(3);
    let error = refusal(Launch { vouch: true, ..group.launch(0) });
    assert!(matches!(error, Error::NothingToVouchFor(_)), "{error}");
}

#[test]
fn a_folder_serves_one_process_with_its_own_id() {
    let mut group = Group::serving(1);
    let elsewhere = Launch { coordinators: vec![group.spare_address(0)], ..group.launch(0) };
    assert!(refusal(elsewhere).to_string().contains("another process is using it"));
    group.kill(0);
    let coordinators = (0..3).map(|number| group.spare_address(number)).collect();
    let error = refusal(Launch { id: 2, coordinators, ..group.launch(0) }).to_string();
    assert!(error.contains("belongs to coordinator 0 of 1"), "{error}");
}

#[test]
fn the_folder_of_another_cluster_is_kept_out() {
    let (mut group, mut other) = (Group::serving(3), Group::serving(3));
    let mut witness = Witness::default();
    witness.commit(&group);
    Witness::default().commit(&other);
    other.kill(2);
    other.start_all();
    other.kill_all();
    group.kill(2);
    group.processes[2] = Some(Launch { data: other.folder(2), ..group.launch(2) }.spawn());
    eventually("it is told why", || {
        group.view(2).status.problems.concat().contains("different clusters").then_some(())
    });
    assert_eq!(group.health(2).phase, Phase::Asking);
    witness.commit(&group);
}

#[test]
fn the_log_is_purged_and_an_empty_folder_is_filled_from_the_snapshot() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    let purged = |id| {
        let health = group.health(id);
        health.log_entries + 1000 < health.applied
    };
    commit_until(&group, || (0..3).all(purged));
    witness.commit(&group);
    let [_, wiped, _] = group.roles();
    group.kill(wiped);
    group.wipe(wiped);
    group.start_all();
    assert!(group.folder(wiped).join("snapshot").exists());
    eventually("the one that was wiped leads", || {
        let leader = group.leader();
        if leader != wiped {
            // The third would win every time if the timeout that it drew were the shorter one.
            let third = 3 - leader - wiped;
            group.client().drain_coordinator(third as u64).ok()?;
            group.kill(leader);
            group.leader();
            group.start_all();
        }
        (leader == wiped).then_some(())
    });
    witness.commit(&group);
    group.kill_all();
    group.start_all();
    witness.commit(&group);
}

#[test]
fn a_coordinator_whose_state_differs_from_the_others_stops() {
    let (mut group, mut witness) = (Group::serving(3), Witness::default());
    let path = group.folder(2).join("snapshot");
    commit_until(&group, || path.exists());
    group.kill(2);
    // The file has its own checksum, where in the log it was taken, and the state.
    let mut file = fs::read(&path).unwrap();
    let state = (8..).find_map(|at| hotshard_control::State::decode(&file[at..]).ok()).unwrap();
    let checksum = postcard::to_stdvec(&state.checksum()).unwrap();
    let at = file.windows(checksum.len()).position(|it| it == checksum).unwrap();
    file[at] ^= 1;
    let sum = xxhash_rust::xxh3::xxh3_64(&file[8..]);
    fs::write(&path, [&sum.to_le_bytes(), &file[8..]].concat()).unwrap();

    group.start(2);
    assert!(!group.process(2).exit().success());
    assert!(
        fs::read_to_string(group.folder(2).with_extension("log")).unwrap().contains("Diverged")
    );
    witness.commit(&group);
    group.kill(2);
    group.wipe(2);
    group.start_all();
    witness.commit(&group);
    let problems = || group.client().status().unwrap().status.problems.concat();
    eventually("all agree", || (!problems().contains("different maps")).then_some(()));
}

#[test]
fn a_folder_that_was_made_beforehand_is_closed_to_others() {
    let mut group = Group::new(1);
    fs::create_dir(group.folder(0)).unwrap();
    fs::set_permissions(group.folder(0), fs::Permissions::from_mode(0o755)).unwrap();
    group.start_all();
    for path in [group.folder(0).join("log.redb"), group.folder(0)] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn an_empty_folder_takes_no_term_from_another_cluster() {
    let (mut group, mut other) = (Group::serving(5), Group::serving(5));
    Witness::default().commit(&group);
    while other.health(4).term < group.health(0).term + 10 {
        other.kill_all();
        other.start_all();
    }
    let foreign = other.health(4).term;
    other.kill_all();
    [0, 4].into_iter().for_each(|id| group.kill(id));
    group.processes[4] = Some(Launch { data: other.folder(4), ..group.launch(4) }.spawn());
    group.wipe(0);
    group.start(0);
    eventually("it serves", || (group.health(0).phase == Phase::Serving).then_some(()));
    assert!(group.health(0).term < foreign);
}

/// Two empty ones have the keeper's answer, but it is gone before it has filled their folders.
#[test]
fn empty_folders_that_have_heard_of_a_cluster_create_no_other() {
    let mut group = Group::serving(3);
    Witness::default().commit(&group);
    eventually("the keeper is caught between its answers and its election", || {
        group.all_serve();
        group.kill_all();
        (0..2).for_each(|id| group.wipe(id));
        (0..2).for_each(|id| group.start(id));
        pause_once_it_has_answered(&mut group, 2);
        let has_only_heard = |id| {
            let health = group.health(id);
            health.phase == Phase::CatchingUp && health.log_entries == 1
        };
        let is_caught = (0..2).all(has_only_heard);
        group.process(2).signal(if is_caught { Signal::KILL } else { Signal::CONT });
        is_caught.then_some(())
    });
    group.kill(2);
    group.wipe(2);
    group.start(2);
    eventually("they say why none can lead", || {
        let problems = group.view(0).status.problems.concat();
        problems.contains("no coordinator has the cluster's log").then_some(())
    });
    thread::sleep(A_WHILE);
    assert!((0..3).all(|id| !group.health(id).leading));
}
