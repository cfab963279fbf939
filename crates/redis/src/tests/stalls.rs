//! What a stalled key costs the others.

use super::client::{code, encode};
use super::fake::Rig;
use crate::limits::{LEAST_SHARE, MAX_HELD, SWEEP};

/// Stores `count` values of this length, and returns their keys.
fn store(rig: &Rig, count: usize, length: usize) -> String {
    let keys = Vec::from_iter((0..count).map(|nth| format!("k{nth}")));
    rig.state().keys.extend(keys.iter().map(|key| (key.clone().into(), vec![b'v'; length])));
    keys.join(" ")
}

#[test]
fn a_lookup_with_a_deadline_loses_only_the_stalled_key_however_long_it_is() {
    for (count, length) in [(9999, 1), (60, 20_000), (3, 1 << 20)] {
        let rig = Rig::new();
        let keys = store(&rig, count, length);
        rig.state().keeps_deadlines = true;
        let reply = rig.client().ask(&format!("HS.MGET 1000000 stalled {keys}"));
        assert_eq!(reply.matches("TRYAGAIN").count(), 1, "{count} values of {length} bytes");
    }
}

#[test]
fn a_key_that_changes_is_answered_at_both_of_its_places_beside_a_stalled_one() {
    let rig = Rig::new();
    rig.state().rising = Some(b"counter".into());
    let keys = store(&rig, 500, 1);
    let reply = rig.client().ask(&format!("HS.MGET 1000000 counter stalled {keys} counter"));
    assert!(reply.starts_with("[2, [+TRYAGAIN], v") && reply.ends_with("v, 2]"), "{reply}");
}

#[test]
fn a_key_whose_deadline_falls_between_its_two_answers_has_the_first_at_both_places() {
    let rig = Rig::new();
    let key = store(&rig, 1, 1);
    rig.state().unanswered = Some(1);
    assert_eq!(rig.client().ask(&format!("HS.MGET 1000000 {key} {key}")), "[v, v]");
}

#[test]
fn stalled_writes_that_return_values_leave_room_for_other_clients() {
    let rig = Rig::new();
    store(&rig, 1, 1_000_000);
    let mut crowd = Vec::from_iter((0..100).map(|_| rig.client()));
    let writes: String = (0..10).map(|nth| format!("SET stalled{nth} 1 GET\n")).collect();
    rig.state().paused = true;
    crowd.iter_mut().for_each(|client| _ = client.send(&writes));
    rig.until(|rig| rig.state().jobs == 1000);
    rig.state().paused = false;
    assert_eq!(rig.client().ask("SET k0 new GET").len(), 1_000_000);
    assert_eq!(code(&crowd[0].reply()), "TRYAGAIN");
}

#[test]
fn stalled_lookups_leave_their_allowances_to_other_clients() {
    let rig = Rig::new();
    let keys = store(&rig, 40, 20_000);
    let mut crowd = Vec::from_iter((0..300).map(|_| rig.client()));
    crowd.iter_mut().for_each(|client| _ = client.ask("GET k0"));
    let before = rig.state().jobs;
    for (nth, client) in (1..).zip(&mut crowd) {
        client.send(format!("HS.MGET 1800000 stalled {keys}\n"));
        rig.until(|rig| rig.state().jobs >= before + nth);
    }
    rig.state().keeps_deadlines = true;
    let reply = rig.client().ask(&format!("HS.MGET 500000 stalled {keys}"));
    assert_eq!(reply.matches("TRYAGAIN").count(), 1);
}

#[test]
fn a_write_that_returns_more_than_expected_applies_once() {
    let rig = Rig::new();
    store(&rig, 1, 100_000);
    let mut client = rig.client();
    let replies = client.send("SET k0 a GET\nSET k0 b GET\nGET k0\n").replies(3);
    assert_eq!((replies[0].len(), &*replies[1], &*replies[2]), (100_000, "a", "b"));
}

#[test]
fn results_behind_stalled_writes_leave_half_of_the_buffers_to_other_clients() {
    const LEFT_BY_WRITERS: usize = MAX_HELD / 2;
    for read in ["MGET", "HS.MGET 1800000"] {
        let rig = Rig::new();
        let keys = store(&rig, 20, 100_000);
        let mut crowd = Vec::from_iter((0..150).map(|_| rig.client()));
        crowd.iter_mut().for_each(|client| _ = client.ask("GET k0"));
        rig.state().fetched = 0;
        rig.state().holds_writes = true;
        for client in &mut crowd {
            client.send(format!("SET other 1\n{read} {keys}\n"));
        }
        rig.until(|rig| rig.state().fetched > LEFT_BY_WRITERS / 2);
        let reply = rig.client().ask(&format!("MGET {keys}"));
        std::thread::sleep(3 * SWEEP);
        let held = rig.state().fetched - reply.len();
        // A server with unfinished writes would not stop after a failure.
        rig.state().holds_writes = false;
        assert!(reply.len() > 2_000_000, "{read}: {reply}");
        assert!(held <= MAX_HELD - LEFT_BY_WRITERS + crowd.len() * LEAST_SHARE, "{read}: {held}");
        crowd.iter_mut().for_each(|client| _ = client.replies(2));
    }
}

#[test]
fn reads_behind_a_write_start_at_once_beside_clients_that_hold_half_of_the_buffers() {
    let rig = Rig::new();
    store(&rig, 1, 1 << 20);
    let mut slow = [(); 3].map(|()| rig.client());
    slow.iter_mut().for_each(|client| _ = client.send("GET k0\n".repeat(200) + "SET k0 1\n"));
    rig.until(|rig| rig.server.stats().buffered_bytes as usize > MAX_HELD / 8 * 5);
    rig.state().holds_writes = true;
    rig.state().rising = Some(b"last".into());
    let pairs = String::from_iter((0..200).map(|nth| format!("SET a{nth} 1\nGET b{nth}\n")));
    let mut client = rig.client();
    client.send(pairs + "GET last\n");
    let ran = (0..3000).any(|_| {
        std::thread::sleep(SWEEP / 10);
        rig.state().keys.contains_key(&b"last"[..])
    });
    rig.state().holds_writes = false;
    assert!(ran, "the last read waited for the writes");
}

/// The writes pass for a bulk job, and no command is taken behind the scan.
#[test]
fn commands_that_are_read_to_find_the_end_of_a_backlog_keep_their_order() {
    let rig = Rig::new();
    rig.state().holds_writes = true;
    let (mut client, text) = (rig.client(), |nth: usize| format!("{nth:01000}"));
    let writes = (0..64).map(|nth| encode(&["SET", &format!("k{nth}"), "v"]));
    let echoes = (0..4000).map(|nth| encode(&["ECHO", &text(nth)]));
    let bytes = Vec::from_iter(writes.chain([encode(&["SCAN", "0"])]).chain(echoes).flatten());
    client.send(bytes).0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    rig.until(|rig| rig.server.stats().buffered_bytes > 4_000_000);
    rig.state().holds_writes = false;
    client.replies(65);
    assert!((0..4000).all(|nth| client.reply() == text(nth)) && client.is_closed());
}
