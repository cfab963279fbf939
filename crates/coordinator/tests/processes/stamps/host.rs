//! What a coordinator keeps on its host, and when a later run may go by that.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hotshard_coordinator::{Phase, Stamp};
use hotshard_memory_server::Running;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

use super::{come_to_rest, read_stamp, run_verb, stay_asking, with_copies};
use crate::admin::{memory_server, with_servers};
use crate::disks::put_back_older;
use crate::five::comes_to_serve;
use crate::group::{Group, copy_folder, eventually};
use crate::majority::formed;
use crate::node::Witness;

fn restart(group: &mut Group, id: usize, runtime_directory: Option<&Path>) {
    group.kill(id);
    group.processes[id] = Some(group.launch(id).spawn_with(runtime_directory));
}

fn cut_power(group: &Group, servers: Vec<Running>) -> Vec<Running> {
    drop(servers);
    group.cluster.servers.iter().map(|at| memory_server(at)).collect()
}

/// The last entries are only in the folder of the one that is down, and in that of a run that kept
/// its stamp in the `other` place. An older folder is then started with the `usual` one.
fn go_back_to_the_usual_place(usual: Option<&Path>, other: Option<&Path>) {
    let ((mut group, servers), mut witness) = (with_servers(3), Witness::default());
    formed(&group);
    let [down, restarted, survivor] = group.roles();
    let (folder, root) = (group.folder(restarted), group.root.path());
    let (older, last) = (root.join("older"), root.join("last"));
    restart(&mut group, restarted, usual);
    group.all_serve();
    come_to_rest(&group, &[0, 1, 2]);
    let cut = [(survivor, down), (survivor, restarted), (down, survivor), (restarted, survivor)];
    cut.iter().for_each(|(from, to)| group.refuse_dials(*from, &group.addresses[*to]));
    // A cut refuses only new links.
    restart(&mut group, down, None);
    comes_to_serve(&group, down);
    come_to_rest(&group, &[down, restarted]);
    group.kill(restarted);
    copy_folder(&folder, &older);
    restart(&mut group, restarted, other);
    comes_to_serve(&group, restarted);
    witness.commit(&group);
    [down, restarted].into_iter().for_each(|id| group.kill(id));
    let _servers = cut_power(&group, servers);
    cut.iter().for_each(|(from, to)| group.allow_dials(*from, &group.addresses[*to]));

    fs::rename(&folder, &last).unwrap();
    fs::rename(&older, &folder).unwrap();
    restart(&mut group, restarted, usual);
    stay_asking(&group, &[restarted]);
    group.kill(restarted);
    group.wipe(restarted);
    fs::rename(&last, &folder).unwrap();
    restart(&mut group, restarted, other);
    comes_to_serve(&group, restarted);
    witness.commit(&group);
}

#[test]
fn a_run_by_hand_voids_the_stamp_in_the_runtime_directory() {
    go_back_to_the_usual_place(Some(tempfile::tempdir().unwrap().path()), None);
}

#[test]
fn a_run_with_a_runtime_directory_voids_the_stamp_of_one_by_hand() {
    go_back_to_the_usual_place(None, Some(tempfile::tempdir().unwrap().path()));
}

#[test]
fn a_run_that_is_killed_as_it_starts_leaves_a_stamp() {
    let ((mut group, servers), mut witness) = (with_servers(3), Witness::default());
    formed(&group);
    let [restarted, _, down] = group.roles();
    group.kill(down);
    witness.commit(&group);
    group.kill(restarted);
    let _servers = cut_power(&group, servers);
    let stalls = group.folder(restarted).with_extension("hung-once-open");
    fs::write(&stalls, "").unwrap();
    group.start(restarted);
    let is_stalled = || group.folder(restarted).with_extension("stalled").exists().then_some(());
    eventually("it has had its answers, and writes to its folder", is_stalled);
    assert_eq!(group.health(restarted).phase, Phase::Asking);
    group.kill(restarted);
    fs::remove_file(stalls).unwrap();
    group.start(restarted);
    comes_to_serve(&group, restarted);
    witness.commit(&group);
}

/// The servers that answer have missed the last entries, which had all the coordinators as witnesses.
#[test]
fn two_older_folders_wait_for_the_third_although_the_pool_shows_no_more() {
    let (mut group, _servers, mut witness) = with_copies(3);
    come_to_rest(&group, &[0, 1, 2]);
    group.kill_all();
    for at in &group.cluster.servers {
        let words = Stamp { last: (1, 1), ..read_stamp(at).0 }.encode().map(u64::to_le_bytes);
        run_verb(at, Verb::Write { offset: region::ERA, bytes: words.as_flattened() });
    }
    for id in [0, 1] {
        put_back_older(&group, id);
        group.start(id);
    }
    stay_asking(&group, &[0, 1]);
    group.start_all();
    witness.commit(&group);
}

/// Starts a lone coordinator, kills it, and returns its mark and its stamp, which is as old as `age`.
fn leave_files(group: &mut Group, age: Duration) -> [PathBuf; 2] {
    group.start_all();
    let open = fs::read_dir(format!("/proc/{}/fd", group.process(0).pid())).unwrap();
    let mut open = open.filter_map(|it| fs::read_link(it.ok()?.path()).ok());
    let stamp = open.find(|it| it.to_string_lossy().starts_with("/dev/shm/hotshard-coordinator-"));
    group.kill_all();
    let files = stamp.map(|it| [it.with_extension("mark"), it]).unwrap();
    for file in files.iter().flat_map(File::open) {
        file.set_modified(SystemTime::now() - age).unwrap();
    }
    files
}

#[test]
fn a_run_removes_the_files_of_seats_whose_folder_is_gone_or_is_now_its_own() {
    let [mut kept, mut gone, mut moved] = [(); 3].map(|()| Group::new(1));
    let hour = Duration::from_secs(3600);
    let [needed, of_gone, of_moved] =
        [&mut kept, &mut gone, &mut moved].map(|it| leave_files(it, hour));
    gone.wipe(0);
    moved.addresses[0] = moved.spare_address(0);
    moved.start_all();
    let are_removed = || !of_gone.iter().chain(&of_moved).any(|it| it.exists());
    eventually("they are removed", || are_removed().then_some(()));
    assert!(needed.iter().all(|it| it.exists()));
}
