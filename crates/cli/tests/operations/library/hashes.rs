//! Profiles as hashes, and caps as atomic lists.

use std::thread;
use std::time::Duration;

use hotshard_client::{Answer, Error, Expiry, FieldsBuf, Kind, Write};
use hotshard_cluster::Role;

use crate::support::{Local, eventually};

#[test]
fn a_hash_stays_a_hash_in_the_pool_the_cache_a_copy_and_a_scan() {
    let mut local = Local::start();
    let store = local.embed();
    store.put("name", "plain").wait().unwrap();
    store.put_hash("user", [("age", "7"), ("pet", "cat")], Expiry::Never).wait().unwrap();
    assert_eq!(store.set_fields("user", [("city", "Oslo")]).wait().unwrap().number, 1);
    assert_eq!(store.increment_field("user", "age", 2).wait().unwrap().number, 9);
    assert_eq!(store.delete_fields("user", ["pet", "car"]).wait().unwrap().number, 1);
    let profile = FieldsBuf::from_iter([("age", "9"), ("city", "Oslo")]);

    eventually("a copy answers", || {
        let before = store.status().counters.lookups_local;
        for _ in 0..200 {
            let found = store.get_many(["user", "name", "none"], Duration::from_secs(1));
            let found = found.wait().unwrap();
            assert_eq!(found.fields(0), Ok(profile.fields()));
            assert_eq!(found.answer(0), Answer::Unavailable(Error::WrongType));
            assert_eq!(found.fields(1), Err(Error::WrongType));
            assert_eq!(found.fields(2).map(|fields| fields.len()), Ok(0));
        }
        before > 400
    });
    assert_eq!(store.get("user").wait(), Err(Error::WrongType));
    assert_eq!(store.increment("user", 1).wait(), Err(Error::WrongType));

    local.cluster.kill(Role::Node, 0).unwrap();
    local.cluster.kill(Role::MemoryServer, 0).unwrap();
    eventually("the hash is read", || store.get_hash("user").wait().is_ok_and(|it| it == profile));
    let mut entries = super::everything(&store);
    entries.sort_by(|a, b| a.key.cmp(&b.key));
    let listed: Vec<_> = entries.iter().map(|entry| (entry.kind, &entry.value[..])).collect();
    assert_eq!(listed, [(Kind::String, &b"plain"[..]), (Kind::Hash, profile.fields().as_bytes())]);
}

#[test]
fn nobody_sees_the_middle_of_a_list() {
    let local = Local::start();
    let (writer, reader) = (local.embed(), local.embed());
    let add = |name: &str, by| Write::IncrementField { name: name.into(), by };
    thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for _ in 0..20 {
                let lists =
                    [(); 50].map(|()| writer.atomically("pair", [add("a", 1), add("b", 1)]));
                for results in lists.into_iter().filter_map(|list| list.wait().ok()) {
                    let [Ok(a), Ok(b)] = &results[..] else { panic!("{results:?}") };
                    assert_eq!(a.number, b.number);
                }
            }
        });
        while !writing.is_finished() {
            let pair = reader.get_hash("pair").wait().unwrap_or_default();
            assert_eq!(pair.fields().get("a"), pair.fields().get("b"));
        }
    });
    assert_eq!(reader.get_hash("pair").wait().unwrap().fields().len(), 2);
}
