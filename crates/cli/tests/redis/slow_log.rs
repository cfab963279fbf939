//! `SLOWLOG` has the commands that were slow, and names whom they waited for.

use std::thread;
use std::time::Duration;

use hotshard_cluster::{Role, Signal};
use redis::{Connection, cmd};

use crate::rig::Rig;

type Entry = (u64, u64, u64, Vec<String>, String, String);

fn entries(redis: &mut Connection) -> Vec<Entry> {
    cmd("SLOWLOG").arg(("GET", -1)).query(redis).unwrap()
}

#[test]
fn it_has_the_last_commands_as_valkey_shortens_them() {
    let rig = Rig::with(|spec, _| spec.add_flags(Role::Node, ["--slow-log=0s"]));
    let mut redis = rig.redis(0);
    let keys = Vec::from_iter((0..40).map(|nth| nth.to_string()));
    let mut pipe = redis::pipe();
    pipe.cmd("CLIENT").arg(("SETNAME", "bidder")).cmd("SET").arg(("a", "v".repeat(130)));
    pipe.cmd("MULTI")
        .cmd("INCR")
        .arg("b")
        .cmd("GET")
        .arg("b")
        .cmd("EXEC")
        .cmd("PING")
        .cmd("MGET")
        .arg(&keys);
    pipe.exec(&mut redis).unwrap();
    let [(2, .., many, _, _), (1, .., list, _, _), (0, .., long, _, name)] =
        &entries(&mut redis)[..]
    else {
        panic!("{:?}", entries(&mut redis))
    };
    assert_eq!((&many[1..31], &many[31][..]), (&keys[..30], "... (10 more arguments)"));
    assert_eq!((&list[0][..], &name[..]), ("EXEC", "bidder"));
    assert_eq!(long[..3], ["SET", "a", &format!("{}... (2 more bytes)", "v".repeat(128))]);

    (0..200).for_each(|nth| cmd("GET").arg(nth).exec(&mut redis).unwrap());
    assert_eq!(cmd("SLOWLOG").arg("LEN").query(&mut redis), Ok(128));
    let last: Vec<Entry> = cmd("SLOWLOG").arg("GET").query(&mut redis).unwrap();
    assert_eq!((last.len(), last[0].0, &last[0].3[1][..]), (10, 202, "199"));
    cmd("SLOWLOG").arg("RESET").exec(&mut redis).unwrap();
    assert_eq!(entries(&mut redis), []);
}

#[test]
fn it_names_the_steward_or_the_server_that_stood_still() {
    let rig = Rig::with(|spec, _| spec.add_flags(Role::Node, ["--slow-log=100ms"]));
    let (mut redis, mut raw) = (rig.redis(0), rig.raw(0));
    let keys = String::from_iter((0..14).map(|nth| format!(" key:{nth}")));
    keys.split_whitespace().for_each(|key| cmd("SET").arg((key, 1)).exec(&mut redis).unwrap());
    for (role, paused, command, party) in [
        (Role::MemoryServer, &[0, 1][..], format!("MGET{keys}"), "memory server"),
        (Role::Node, &[1], format!("DEL{keys}"), "steward"),
    ] {
        paused.iter().for_each(|index| rig.pause(role, *index));
        raw.send(format!("{command}\r\n"));
        thread::sleep(Duration::from_millis(250));
        paused.iter().for_each(|index| rig.cluster.signal(role, *index, Signal::CONT).unwrap());
        raw.reply();
        let (_, _, micros, words, ..) = entries(&mut redis).remove(0);
        let cause = words.last().unwrap();
        let names = |index: &usize| {
            cause.contains(&format!("{party} {})", rig.cluster.process(role, *index).address))
        };
        assert!(micros >= 100_000 && command.starts_with(&words[0]), "{micros} {words:?}");
        assert!(cause.starts_with("(the key key:") && paused.iter().any(names), "{cause}");
    }
}
