//! `dump` and `load` succeed only when they have done all that they say.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use hotshard_cluster::{Role, Signal};
use redis::Commands;
use rustix::process::{Pid, kill_process};

use crate::support::{Local, PROGRAM, Running, eventually, fails, fixture, succeeds};

fn lose_everything(local: &mut Local) {
    // One at a time, repair could save some keys.
    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    (0..3).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    assert!(local.json("accept-loss")["were_lost"].as_u64() > Some(0));
}

fn count(local: &Local) -> u64 {
    redis::cmd("DBSIZE").query(&mut local.redis(0)).unwrap()
}

/// Waits for the command, which must fail with this complaint.
#[track_caller]
fn ends_with(mut command: Running, complaint: &str) {
    let mut said = String::new();
    command.0.stderr.take().unwrap().read_to_string(&mut said).unwrap();
    assert!(!command.0.wait().unwrap().success() && said.contains(complaint), "{said}");
}

/// A load from a pipe that has stored its first rows. They are more than it reads ahead.
fn piped_load(local: &Local, flags: &str) -> Running {
    let mut command = local.command(&format!("load - --format jsonl {flags}"));
    let mut load = Running::start(command.stdin(Stdio::piped()).stderr(Stdio::piped()));
    feed(&mut load, 0..50);
    eventually("the first rows are stored", || count(local) == 50);
    load
}

fn feed(load: &mut Running, keys: std::ops::Range<usize>) {
    for key in keys {
        writeln!(load.0.stdin.as_ref().unwrap(), r#"{{"key": {key}, "value": 1}}"#).unwrap();
    }
}

#[test]
fn a_dump_that_spans_an_accepted_loss_fails() {
    let mut local = Local::start();
    local.write_rows("rows.csv", "key:", 100_000, &"x".repeat(200));
    succeeds(&mut local.command("load rows.csv"));
    let mut command = local.command("dump - --parallel 1");
    let mut dump = Running::start(command.stdout(Stdio::piped()).stderr(Stdio::piped()));
    let mut output = dump.0.stdout.take().unwrap();
    output.read_exact(&mut [0; 1000]).unwrap();
    // The pipe is full, so the dump stands still. Its pages that were under way have to end first.
    thread::sleep(Duration::from_secs(2));
    lose_everything(&mut local);
    std::io::copy(&mut output, &mut std::io::sink()).unwrap();
    ends_with(dump, "lost");
}

#[test]
fn a_load_that_spans_an_accepted_loss_fails() {
    let mut local = Local::start();
    let mut load = piped_load(&local, "--rate 1000");
    lose_everything(&mut local);
    drop(load.0.stdin.take());
    ends_with(load, "data was lost or put out of reach while the load ran");
}

#[test]
fn a_load_that_ends_just_after_a_power_cut_fails() {
    let mut local = Local::start();
    let mut load = piped_load(&local, "--rate 1000");
    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    drop(load.0.stdin.take());
    ends_with(load, "hotshard: ");
}

#[test]
fn a_load_fails_if_servers_that_were_added_meanwhile_die_with_data() {
    let mut local = Local::with(|spec| {
        (spec.memory_servers, spec.memory, spec.segment_bytes) = (2, 256 << 20, 4 << 20);
    });
    let mut load = piped_load(&local, "--rate 1000");
    for nth in 2..4 {
        local.cluster.add(Role::MemoryServer).unwrap();
        succeeds(&mut local.command(&format!("add memory-server-{nth}")));
    }
    // The new servers have the most room, so they share some of the many segments that this takes.
    let value = vec![7; 500_000];
    for key in 0..200 {
        eventually("a put is stored", || local.redis(0).set::<_, _, ()>(key, &value).is_ok());
    }
    (2..4).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    eventually("data is out of reach", || local.json("status")["unreadable"] != 0);
    drop(load.0.stdin.take());
    ends_with(load, "out of reach");
}

/// A further loss could hide behind that one.
#[test]
fn a_load_that_ends_while_a_loss_stands_fails() {
    let mut local = Local::start();
    local.fill(1000);
    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    (0..3).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    eventually("all old servers are given up", || {
        let status = local.json("status");
        status["lost"] != 0
            && status["unreadable"] == status["lost"]
            && status["memory_servers"] == 3
    });
    fs::write(local.path("none.csv"), "key,value\n").unwrap();
    fails(&mut local.command("load none.csv"), "or still is");
}

#[test]
fn the_last_dump_from_before_a_loss_is_never_replaced() {
    let mut local = Local::start();
    // Nobody knows what has been lost since an older release made this one.
    fs::copy(fixture("version-2.dump"), local.path("all.dump")).unwrap();
    let content = local.fill(1000);
    (0..2).for_each(|_| _ = succeeds(&mut local.command("dump all.dump")));
    assert_eq!(local.json("load all.dump.kept-1 --dry-run")["keys"], 2);
    assert!(!local.path("all.dump.kept-2").exists());

    lose_everything(&mut local);
    assert!(local.json("dump all.dump")["notes"].to_string().contains("all.dump.kept-2"));
    assert_eq!(local.json("dump all.dump")["keys"], 0);
    assert!(local.json("load all.dump")["notes"].to_string().contains("all.dump.kept-2"));
    succeeds(&mut local.command("load all.dump.kept-2 --if-absent"));
    local.assert_holds(0, &content);

    succeeds(&mut local.command("dump all.dump"));
    succeeds(Local::start().command("dump").arg(local.path("all.dump")));
    assert_eq!(local.json("load all.dump.kept-3 --dry-run")["keys"], 1000);
}

#[test]
fn a_dump_to_an_output_that_takes_nothing_fails() {
    let local = Local::start();
    let () = local.redis(0).set("budget", 1).unwrap();
    let read_only = File::open(local.path("cluster.json")).unwrap();
    fails(local.command("dump -").stdout(read_only), "Bad file descriptor");
    let mut shell = Command::new("sh");
    shell.args(["-c", r#""$0" dump - --dir . >&-"#, PROGRAM]).current_dir(local.dir.path());
    fails(&mut shell, "it is closed");
    succeeds(local.command("dump -").stdout(Stdio::null()));
}

#[test]
fn a_load_whose_input_ends_with_an_interrupt_fails() {
    let local = Local::start();
    let mut load = piped_load(&local, "--rate 1000");
    kill_process(Pid::from_child(&load.0), Signal::INT).unwrap();
    drop(load.0.stdin.take());
    ends_with(load, "only the first 50 rows were loaded");
}

#[test]
fn a_load_does_not_make_up_for_a_stall_beyond_its_rate() {
    let local = Local::start();
    let mut load = piped_load(&local, "--rate 500");
    thread::sleep(Duration::from_secs(3));
    let began = Instant::now();
    feed(&mut load, 50..1050);
    eventually("the rows are stored", || count(&local) == 1050);
    assert!(began.elapsed() > Duration::from_millis(1900), "{:?}", began.elapsed());
}
