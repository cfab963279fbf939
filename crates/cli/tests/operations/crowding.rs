//! One client of the Redis port leaves time and memory to the others.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use hotshard_cluster::Role;
use redis::Commands;

use crate::support::Local;

fn resident_mib(local: &Local) -> usize {
    let pid = local.cluster.process(Role::Node, 0).pid;
    let pages = fs::read_to_string(format!("/proc/{pid}/statm")).unwrap();
    pages.split(' ').nth(1).unwrap().parse::<usize>().unwrap() / 256
}

#[test]
fn idle_connections_give_back_what_their_commands_took() {
    let local = Local::with(|spec| spec.nodes = 1);
    let keys = Vec::from_iter((0..10_000).map(|nth| format!("k{nth}")));
    let used = |_| {
        let mut redis = local.redis(0);
        _ = redis.del::<_, ()>(&keys);
        _ = redis.mget::<_, ()>(&keys);
        _ = redis.set::<_, _, ()>("large", vec![0; 1 << 20]);
        redis
    };
    let _first = Vec::from_iter((0..20).map(used));
    let before = resident_mib(&local);
    let _idle = Vec::from_iter((0..60).map(used));
    let grown = resident_mib(&local).saturating_sub(before);
    assert!(grown < 200, "it grew by {grown} MiB");
}

/// The CPU time of the port's thread. On a core of its own, that is how long a client waits for a busy port.
fn work_of_port(local: &Local) -> Duration {
    let pid = local.cluster.manifest().of(Role::Node).next().unwrap().pid;
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().map(|it| it.unwrap().path());
    let mut ports = threads
        .filter(|it| fs::read(it.join("comm")).is_ok_and(|name| name == b"hotshard-redis\n"));
    let times = fs::read_to_string(ports.next().unwrap().join("schedstat")).unwrap();
    Duration::from_nanos(times.split(' ').next().unwrap().parse().unwrap())
}

#[test]
fn reads_that_are_costly_but_short_leave_turns_to_others() {
    let local = Local::start();
    let names = Vec::from_iter((0..7500u16).map(|nth| nth.to_be_bytes().to_vec()));
    let fields = Vec::from_iter(names.iter().map(|name| (name, "")));
    let mut redis = local.redis(0);
    let () = redis.hset_multiple("hash", &fields).unwrap();
    let pipeline =
        redis::cmd("HMGET").arg("hash").arg(&names[..17]).get_packed_command().repeat(400);
    let mut crowd = [(); 128].map(|()| TcpStream::connect(local.redis_address(0)).unwrap());
    crowd.iter_mut().for_each(|client| client.write_all(&pipeline).unwrap());
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(3) {
        let asked = work_of_port(&local);
        redis::cmd("PING").exec(&mut redis).unwrap();
        let before_reply = work_of_port(&local) - asked;
        assert!(before_reply < Duration::from_secs(1), "{before_reply:?}");
    }
}
