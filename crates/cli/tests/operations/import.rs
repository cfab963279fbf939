//! The import, which keeps a late write of `sync` from undoing a client's.

use hotshard_client::{Error, Store, Write};
use hotshard_cluster::Role;
use hotshard_control::{Progress, Request};
use hotshard_coordinator::admin::Client;
use hotshard_format::ids::MapVersion;

use crate::support::{Local, eventually};

fn copy(store: &Store, run: u64) -> Result<i64, Error> {
    let steps = [Write::AllOrNone, Write::Importing(run), Write::Increment(1)];
    Ok(store.atomically("key", steps).wait()?[2].clone()?.number)
}

#[test]
fn only_the_last_run_writes_and_only_until_a_client_does() {
    let mut local = Local::start();
    let (store, client) =
        (local.embed(), Client::new(local.cluster.manifest().coordinators(), None));
    let begin = |run, after| {
        let request = Request::Import { run: Some(run), after };
        eventually("it is done", || {
            client.request(request.clone()).is_ok_and(|it| it == Progress::Done)
        });
        client.status().unwrap().status.import
    };
    let first = begin(1, MapVersion(0));
    assert_eq!(copy(&store, 1), Ok(1));
    let second = begin(2, first.changed);
    assert_eq!([copy(&store, 1), copy(&store, 2)], [Err(Error::TryAgain), Ok(2)]);

    assert!(store.write("key", Write::Describe).wait().unwrap().existed);
    assert_eq!(client.status().unwrap().status.import, second, "a read ends nothing");
    assert!(store.put("key", "70").wait().unwrap().applied);
    assert_eq!(copy(&store, 2), Err(Error::TryAgain));
    assert_eq!(begin(3, second.changed).run, None, "a late request begins nothing");

    local.cluster.kill(Role::Node, 0).unwrap();
    eventually("the key is read", || store.get("key").wait() == Ok(Some("70".into())));
    assert_eq!(copy(&store, 2), Err(Error::TryAgain));
}
