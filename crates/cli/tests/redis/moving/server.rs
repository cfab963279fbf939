//! From one server: what is copied, what is found to differ, and what is never overwritten.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hotshard_cluster::{Role, Signal};
use redis::Commands;

use super::{FOLLOWING, Valkey, ask, tell};
use crate::rig::{PROGRAM, Rig, run};

const EVERY_KIND: &str = "SET plain 1; SET brief 2 PXAT 4000000000123; HSET hash b 1 a 2; SADD set 3 1 2; \
                          HSETEX timed PXAT 4000000000456 FIELDS 1 a 1; HSET timed b 2; PEXPIREAT timed 4000000000789";

#[test]
#[ignore = "needs valkey-server"]
fn every_kind_arrives_with_its_expiry_and_goes_back() {
    let rig = Rig::new();
    let source = Valkey::start(&rig, "");
    let (theirs, ours) = (&mut source.connect(), &mut rig.redis(0));
    tell(theirs, EVERY_KIND);
    let odd = [(&b"\xff\r\n"[..], &b""[..]), (b"", &[7; 1 << 20])];
    let () = theirs.mset(&odd).unwrap();
    // They take several batches.
    (0..40).for_each(|nth| theirs.set(format!("long:{nth}"), vec![nth as u8; 900_000]).unwrap());
    source.sync(&rig, "").ends(&rig, true, "the same 47 keys. 47 values were stored");
    assert_eq!(ask::<[i64; 2]>(ours, "HPEXPIRETIME timed FIELDS 2 a b"), [4000000000456, -1]);
    assert_eq!(
        ["brief", "timed", "set"].map(|key| ours.pexpire_time(key)),
        [4000000000123, 4000000000789, -1i64].map(Ok)
    );
    assert_eq!(ours.mget(&odd.map(|it| it.0)), Ok(odd.map(|it| it.1.to_vec()).to_vec()));
    assert_eq!(ask::<[u8; 3]>(ours, "SMEMBERS set"), [1, 2, 3]);
    source.sync(&rig, "--verify").ends(&rig, true, "the same 47 keys");

    tell(
        theirs,
        "DEL plain; PERSIST brief; HPERSIST timed FIELDS 1 a; SREM set 2; DEL hash; SADD hash a b; SET new 1",
    );
    let said = source.sync(&rig, "--verify").ends(&rig, false, "differ in 6 of the keys");
    assert!(
        said.contains("\"plain\" is only in hotshard") && said.contains("\"new\" is not in"),
        "{said}"
    );
    source.sync(&rig, "").ends(&rig, true, "5 values were stored, and 1 keys deleted");

    tell(theirs, "HPEXPIREAT timed 4000000000999 FIELDS 1 b");
    source.sync(&rig, "").ends(&rig, true, "1 values were stored");
    let back = Valkey::start(&rig, "");
    back.take(&rig, "dump - --format resp --dir cluster");
    back.sync(&rig, "--verify").ends(&rig, true, "the same 47 keys");
}

#[test]
#[ignore = "needs valkey-server"]
fn keys_that_cannot_be_held_are_named_and_fail_the_copy() {
    let rig = Rig::new();
    let source = Valkey::start(&rig, "");
    let theirs = &mut source.connect();
    tell(theirs, "SET good 1; SET later 1");
    let mut sync = source.sync(&rig, "--follow");
    sync.until_it_says(&rig, FOLLOWING, 1);
    tell(
        theirs,
        "DEL later; RPUSH later a; ZADD ranks 1 a; SETRANGE long 1048576 x; RPUSH brief a",
    );
    let () =
        theirs.hset_multiple("wide", &["a", "b"].map(|name| (name, vec![1u8; 600_000]))).unwrap();
    sync.until_it_says(&rig, "the key", 5);
    tell(theirs, "DEL brief");
    sync.signal(Signal::INT);
    let said = sync.ends(&rig, false, "cannot hold 4 of the keys");
    for named in [
        "\"later\" holds a list",
        "\"ranks\" holds a zset",
        "\"long\" is longer",
        "\"wide\" is longer",
    ] {
        assert!(said.contains(named), "{said}");
    }
    source.sync(&rig, "--verify").ends(&rig, false, "cannot hold 4");
    source.sync(&rig, "--skip-unsupported").ends(
        &rig,
        true,
        "the same 1 keys. 4 more were left out",
    );
    tell(theirs, "SELECT 3; SET elsewhere 1");
    source.sync(&rig, "--skip-unsupported").ends(&rig, false, "has keys in db3");
}

#[test]
#[ignore = "needs valkey-server"]
fn no_write_of_a_client_is_undone() {
    let rig = Rig::new();
    let source = Valkey::start(&rig, "");
    let (theirs, ours) = (&mut source.connect(), &mut rig.redis(0));
    tell(theirs, "SET budget 100");
    tell(ours, "SET own 1");
    source.sync(&rig, "").ends(&rig, false, "add --replace");
    assert_eq!(ours.mget(&["own", "budget"]), Ok([Some(1), None]));

    let [mut first, mut second] = [(); 2].map(|()| {
        let mut sync = source.sync(&rig, "--follow --replace");
        sync.until_it_says(&rig, FOLLOWING, 1);
        sync
    });
    rig.until(|| first.child.try_wait().unwrap().is_some());
    first.ends(&rig, false, "another sync has begun");
    assert_eq!(ours.mget(&["own", "budget"]), Ok([None, Some(100)]));

    // It sleeps through the cut-over, and wakes up to a change of the source.
    second.until_it_says(&rig, FOLLOWING, 1);
    second.signal(Signal::STOP);
    tell(theirs, "SET budget 99");
    assert_eq!(ask::<[i64; 2]>(ours, "HS.SPEND budget 70 bid"), [1, 30]);
    second.signal(Signal::CONT);
    second.ends(&rig, false, "a client has written to hotshard");
    source.sync(&rig, "").ends(&rig, false, "add --replace");
    assert_eq!(ours.get("budget"), Ok(30));
}

#[test]
#[ignore = "needs valkey-server"]
fn changes_that_nobody_told_of_are_found_and_a_moving_source_is_no_success() {
    let rig = Rig::new();
    fs::write(rig.folder.path().join("password"), "s3cret\r\n").unwrap();
    let source = Valkey::start(&rig, "");
    let (theirs, ours) = (&mut source.connect(), &mut rig.redis(0));
    tell(
        theirs,
        "SET flushed 1; ACL SETUSER copier on >s3cret ~* &* +@read +@connection +info +time +subscribe",
    );
    source.sync(&rig, "--from-user copier").ends(&rig, false, "refuses the user or the password");
    let mut sync = source.sync(&rig, "--follow --from-user copier --from-password-file password");
    sync.until_it_says(&rig, FOLLOWING, 1);
    tell(theirs, "FLUSHALL; SET unheard 1");
    sync.until_it_says(&rig, FOLLOWING, 2);
    sync.signal(Signal::STOP);
    tell(theirs, "CLIENT KILL TYPE pubsub; DEL unheard; SET kept 1");
    sync.signal(Signal::CONT);
    sync.signal(Signal::TERM);
    sync.ends(&rig, true, "the same 1 keys");
    assert_eq!(ours.mget(&["flushed", "unheard", "kept"]), Ok([None, None, Some(1)]));

    let writes = AtomicBool::new(true);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while writes.load(Ordering::Relaxed) {
                tell(theirs, "INCR kept");
            }
        });
        let mut sync = source.sync(&rig, "");
        _ = sync.child.wait();
        writes.store(false, Ordering::Relaxed);
        sync.ends(&rig, false, "still being written to");
    });
    source.process.signal(Signal::KILL);
    source.sync(&rig, "--follow").ends(&rig, false, "cannot be read");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_short_copy_waits_for_a_quiet_second() {
    let rig = Rig::new();
    let source = Valkey::start(&rig, "");
    let ours = &mut rig.redis(0);
    let began = Instant::now();
    tell(&mut source.connect(), "SET budget 100");
    source.sync(&rig, "").ends(&rig, true, "the same 1 keys");
    assert!(began.elapsed() >= Duration::from_secs(1), "a slow writer would have gone unnoticed");
    assert_eq!(ours.get("budget"), Ok(100));
}

#[test]
#[ignore = "needs valkey-server"]
fn a_swap_of_databases_has_all_keys_compared_again() {
    let rig = Rig::new();
    let source = Valkey::start(&rig, "");
    let mut sync = source.sync(&rig, "--follow");
    sync.until_it_says(&rig, FOLLOWING, 1);
    // No key is named, and a key that was read in between would have seemed to be gone.
    tell(&mut source.connect(), "SWAPDB 0 1; SWAPDB 0 1");
    sync.signal(Signal::TERM);
    sync.ends(&rig, true, "all keys will be compared again");
}

#[test]
#[ignore = "needs valkey-server"]
fn copying_does_not_change_what_the_source_would_evict() {
    let rig = Rig::new();
    let source = Valkey::start(&rig, "--maxmemory-policy allkeys-lfu --lfu-decay-time 0");
    let theirs = &mut source.connect();
    tell(theirs, "SET string 1; HSET hash a 1; SADD set a");
    let mut uses =
        || ["string", "hash", "set"].map(|key| ask::<u8>(theirs, &format!("OBJECT FREQ {key}")));
    let before = uses();
    source.sync(&rig, "").ends(&rig, true, "the same 3 keys");
    assert_eq!(uses(), before);
}

#[test]
#[ignore = "needs valkey-server"]
fn a_copy_that_filled_the_pool_goes_on_once_the_source_is_smaller() {
    let rig = Rig::with(|spec, _| spec.memory = 128 << 20);
    let source = Valkey::start(&rig, "--enable-debug-command yes");
    let theirs = &mut source.connect();
    tell(theirs, "DEBUG POPULATE 2000 old 100000");
    source.sync(&rig, "").ends(&rig, false, "the pool is full");
    tell(theirs, "FLUSHALL; DEBUG POPULATE 300 new 100000");
    source.sync(&rig, "").ends(&rig, true, "the same 300 keys");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_backup_of_the_source_is_no_replica() {
    let rig = Rig::new();
    let mut source = Valkey::start(&rig, "--repl-diskless-sync-delay 0");
    tell(&mut source.connect(), "SET budget 100");
    // This is what `valkey-cli --rdb` sends.
    let mut backup = source.connect();
    backup.send_packed_command(&redis::cmd("SYNC").get_packed_command()).unwrap();
    source.process.until_it_says(&rig, "asks for synchronization", 1);
    let mut sync = source.sync(&rig, "--follow");
    sync.until_it_says(&rig, FOLLOWING, 1);
    assert_eq!(ask::<u32>(&mut source.connect(), "CLIENT KILL TYPE replica"), 1);
    sync.signal(Signal::TERM);
    sync.ends(&rig, true, "the same 1 keys");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_primary_that_was_replaced_without_its_knowledge_is_no_success() {
    let rig = Rig::new();
    let source = Valkey::start(&rig, "--repl-diskless-sync-delay 0");
    let [mut heir, mut dead] =
        [(); 2].map(|()| Valkey::start(&rig, &format!("--replicaof 127.0.0.1 {}", source.port)));
    for replica in [&mut heir, &mut dead] {
        replica.process.until_it_says(&rig, "Finished with success", 1);
    }
    tell(&mut source.connect(), "SET budget 100");
    let mut sync = source.sync(&rig, "--follow");
    sync.until_it_says(&rig, FOLLOWING, 1);
    dead.process.signal(Signal::KILL);
    sync.signal(Signal::TERM);
    sync.ends(&rig, false, &format!("{} was a replica and cannot be asked", dead.address()));
    source.sync(&rig, "").ends(&rig, true, "the same 1 keys");

    let mut sync = source.sync(&rig, "--follow");
    sync.until_it_says(&rig, FOLLOWING, 1);
    tell(&mut heir.connect(), "REPLICAOF NO ONE; SET budget 30");
    sync.signal(Signal::TERM);
    sync.ends(&rig, false, &format!("{} was a replica and is now a primary", heir.address()));

    // This one joins after the copy has begun.
    let mut sync = source.sync(&rig, "--follow");
    sync.until_it_says(&rig, FOLLOWING, 1);
    tell(&mut heir.connect(), &format!("REPLICAOF 127.0.0.1 {}", source.port));
    sync.until_it_says(&rig, &format!("{} is a replica", heir.address()), 1);
    tell(&mut heir.connect(), "REPLICAOF NO ONE; SET budget 20");
    sync.signal(Signal::TERM);
    sync.ends(&rig, false, &format!("{} was a replica and is now a primary", heir.address()));
}

#[test]
#[ignore = "needs valkey-server"]
fn no_copy_is_whole_while_a_restore_could_bring_deleted_keys_back() {
    let mut rig = Rig::with(|spec, _| spec.ledger = vec!["budget:".into()]);
    let source = Valkey::start(&rig, "");
    tell(&mut source.connect(), "SET budget:1 100; SET budget:2 100");
    source.sync(&rig, "").ends(&rig, true, "the same 2 keys");
    (0..2).for_each(|nth| rig.cluster.kill(Role::MemoryServer, nth).unwrap());
    (0..2).for_each(|nth| rig.cluster.restart(Role::MemoryServer, nth).unwrap());
    let accept_loss = |flags: &[&str]| {
        run(Command::new(PROGRAM).args(["accept-loss", "--dir"]).arg(rig.cluster.dir()).args(flags))
    };
    accept_loss(&[]);
    tell(&mut source.connect(), "DEL budget:2");
    source.sync(&rig, "").ends(&rig, false, "accept-loss --no-restore");
    accept_loss(&["--no-restore"]);
    source.sync(&rig, "").ends(&rig, true, "the same 1 keys");
}
