//! Audience segments and pacing, through the library and the port.

use hotshard_client::{Expiry, FieldsBuf, Retimed};
use redis::{Connection, cmd};

use crate::support::{Local, eventually};

fn numbers(redis: &mut Connection, command: &str) -> Vec<i64> {
    let words = Vec::from_iter(command.split(' '));
    cmd(words[0]).arg(&words[1..]).query(redis).unwrap()
}

#[test]
fn fields_go_unasked_and_keep_their_times_through_a_dump() {
    let local = Local::start();
    let (store, mut redis) = (local.embed(), local.redis(0));
    let (soon, late) = (Expiry::AfterMillis(50), Expiry::AfterMillis(3_600_000));
    store.set_fields("user", [("age", "7"), ("cars", "1")]).wait().unwrap();
    store.set_fields_with("user", [("bikes", "1")], late).wait().unwrap();
    let told = store.expire_fields("user", ["cars", "none"], soon).wait().unwrap();
    assert!(told.numbers().eq([Retimed::Changed as i64, Retimed::Absent as i64]));
    store.set_fields_with("visitor", [("cars", "1")], soon).wait().unwrap();
    store.set_fields_with("visitor", [("vans", "1")], Expiry::AfterMillis(300)).wait().unwrap();
    eventually("the last field takes its key", || store.count().wait() == Ok(1));

    let user = store.get_hash("user").wait().unwrap();
    let untimed = FieldsBuf::from_iter(user.fields().iter());
    assert_eq!(untimed, FieldsBuf::from_iter([("age", "7"), ("bikes", "1")]));
    assert_eq!(local.json("dump all.dump")["keys"], 1);
    store.delete("user").wait().unwrap();
    assert_eq!(local.json("load all.dump")["keys"], 1);
    assert_eq!(store.get_hash("user").wait().as_ref(), Ok(&user));
    let at = user.fields().earliest().unwrap().0.cast_signed();
    assert_eq!(numbers(&mut redis, "HPEXPIRETIME user FIELDS 3 age bikes cars"), [-1, at, -2]);
}

#[test]
fn the_library_and_the_port_share_the_ids_of_charges_and_caps() {
    let local = Local::start();
    let (store, mut redis) = (local.embed(), local.redis(0));
    store.set_fields("campaign", [("total", "900"), ("today", "200")]).wait().unwrap();
    // Enough for most of the ids to move to chunks.
    for id in 1..=250 {
        let spend =
            store.spend_fields_once("campaign", [("total", 1), ("today", 1)], id.to_string());
        assert_eq!(spend.wait().unwrap().applied, id <= 200);
    }
    for id in 1..=251 {
        let reply = numbers(&mut redis, &format!("HS.HSPEND campaign {id} total 1 today 1"));
        assert_eq!(reply, [i64::from(id <= 200), 900 - id.min(200), 200 - id.min(200)]);
    }
    assert!(store.increment_up_to("shown", 1, 2, "a", Expiry::Never).wait().unwrap().applied);
    let replies =
        ["b", "c", "a"].map(|id| numbers(&mut redis, &format!("HS.INCRBY shown 1 {id} MAX 2")));
    assert_eq!(replies, [[1, 2], [0, 2], [1, 1]]);
}
