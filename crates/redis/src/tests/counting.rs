//! Counts of the keys, in a cluster where one takes long.

use std::time::Duration;

use super::fake::Rig;

/// Longer than a plain `INFO` waits when it has an earlier count.
const SLOW: Duration = Duration::from_millis(300);

fn rig_with_a_key() -> Rig {
    let rig = Rig::new();
    assert_eq!(rig.client().ask("SET a 1"), "+OK");
    rig.state().counting = SLOW;
    rig
}

#[test]
fn a_crowd_of_new_clients_all_get_the_first_count_and_share_its_cost() {
    let rig = rig_with_a_key();
    let mut clients = Vec::from_iter((0..50).map(|_| rig.client()));
    rig.state().paused = true;
    clients.iter_mut().for_each(|client| _ = client.send("INFO\r\n"));
    rig.until(|rig| rig.server.stats().commands == 51);
    rig.state().paused = false;
    for client in &mut clients {
        assert!(client.reply().contains("db0:keys=1,"));
    }
    assert!(rig.state().jobs <= 3, "the put, the count that the first began, and one for the rest");
}

#[test]
fn a_count_that_no_plain_info_waits_out_still_serves_the_next() {
    let rig = rig_with_a_key();
    assert_eq!(rig.client().ask("DBSIZE"), ":1");
    assert_eq!(rig.client().ask("SET b 1"), "+OK");
    rig.until(|rig| rig.client().ask("INFO").contains("db0:keys=2,"));
}

#[test]
fn each_who_waits_for_a_count_is_answered_by_its_own_deadline() {
    let rig = rig_with_a_key();
    assert_eq!(rig.client().ask("DBSIZE"), ":1");
    rig.state().paused = true;
    let mut clients = [rig.client(), rig.client()];
    clients.iter_mut().for_each(|client| _ = client.send("DBSIZE\r\n"));
    assert!(rig.client().ask("INFO").contains("db0:keys=1,"));
    clients.iter_mut().for_each(|client| assert!(client.reply().starts_with("-TRYAGAIN")));
}

#[test]
fn a_count_that_fails_is_never_shown_as_fresh_or_as_zero() {
    let rig = rig_with_a_key();
    let fail = |command: &str| {
        rig.state().counting = Duration::from_secs(60);
        let reply = rig.client().ask(command);
        rig.state().counting = Duration::ZERO;
        reply
    };
    let plain = fail("INFO");
    assert!(plain.ends_with("cluster_enabled:0\r\n"), "{plain}");
    assert!(fail("INFO keyspace").starts_with("-TRYAGAIN"));
    rig.until(|rig| rig.client().ask("DBSIZE") == ":1");
    assert!(fail("INFO keyspace").starts_with("-TRYAGAIN"));
    assert!(fail("INFO all").starts_with("-TRYAGAIN"));
}
