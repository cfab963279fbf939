//! Not tests: these time commits, leases and elections.

use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;

use crate::admin::with_servers;
use crate::group::Group;
use crate::node::Node;

pub fn report(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let [least, median, p99, most] = [0, 50, 99, 100].map(|at| times[(times.len() - 1) * at / 100]);
    let count = times.len();
    println!(
        "{name}: least {least:.2?}, median {median:.2?}, p99 {p99:.2?}, most {most:.2?} of {count}"
    );
}

pub fn timed(work: impl FnOnce()) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn cpu(pid: u32) -> Duration {
    let nanos = |task: fs::DirEntry| {
        let line = fs::read_to_string(task.path().join("schedstat")).unwrap();
        Duration::from_nanos(line.split(' ').next().unwrap().parse().unwrap())
    };
    fs::read_dir(format!("/proc/{pid}/task")).unwrap().map(Result::unwrap).map(nanos).sum()
}

#[test]
#[ignore = "a measurement"]
fn commits() {
    let mut group = Group::serving(3);
    let mut node = Node::join(&group).stay(&group);
    let leader = group.leader();
    let mut times = Vec::new();
    for _ in 0..16 {
        times.extend((0..5000).map(|_| timed(|| node.commit().unwrap())));
        let files = fs::read_dir(group.folder(leader)).unwrap();
        let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        let status = fs::read_to_string(format!("/proc/{}/status", group.process(leader).pid()));
        let status = status.unwrap();
        let memory = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
        println!("after {} commits: folder {bytes} bytes, {memory}", times.len());
    }
    report("from a node's proposal to its delta", times);
    let counters = group.view(leader).coordinator_counters;
    println!("mean commit: {} us", counters.commit_micros / counters.commits);
    println!("mean write and sync: {} us", counters.sync_micros / counters.syncs);
}

/// While entries are committed and a status is asked for without pause.
#[test]
#[ignore = "a measurement"]
fn leases() {
    let group = Group::serving(3);
    let mut busy = Node::join(&group).stay(&group);
    let asking = Node::join(&group);
    let (address, end) =
        (&group.addresses[group.leader()], Instant::now() + Duration::from_secs(5));
    let mut times = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| while Instant::now() < end && busy.commit().is_ok() {});
        scope.spawn(|| while Instant::now() < end && group.client().status().is_ok() {});
        while Instant::now() < end {
            times.push(timed(|| _ = asking.ask_for_lease(address).unwrap()));
            thread::sleep(Duration::from_millis(2));
        }
    });
    report("from connecting to the leader's answer to a renewal", times);
}

#[test]
#[ignore = "a measurement"]
fn elections() {
    for (name, signal) in [("SIGKILL", Signal::KILL), ("SIGTERM", Signal::TERM)] {
        let mut group = Group::serving(3);
        let (mut elections, mut restarts) = (Vec::new(), Vec::new());
        for _ in 0..30 {
            let leader = group.leader();
            group.process(leader).signal(signal);
            elections.push(timed(|| while group.leader() == leader {}));
            group.kill(leader);
            restarts.push(timed(|| group.start_all()));
        }
        report(&format!("from {name} of the leader to a new one"), elections);
        report("from a restart until all are seen to serve", restarts);
    }
}

#[test]
#[ignore = "a measurement"]
fn idle() {
    let (mut group, _servers) = with_servers(3);
    let pids = group.roles().map(|id| group.process(id).pid());
    let before = pids.map(cpu);
    let span = timed(|| thread::sleep(Duration::from_secs(10)));
    for ((pid, before), role) in
        pids.into_iter().zip(before).zip(["leader", "follower", "follower"])
    {
        println!("{role}: {:.1}% of a core", (cpu(pid) - before).div_duration_f64(span) * 100.0);
    }
}
