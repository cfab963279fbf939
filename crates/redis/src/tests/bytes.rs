//! Large values are fetched no faster than they are sent, however many clients ask.

use std::thread;

use hotshard_client::MAX_VALUE;

use super::client::{Client, code};
use super::fake::Rig;
use crate::limits::{MAX_HELD, MAX_REPLY, MAX_UNREAD};

const KEYS: usize = 100;

/// The value of `large7` starts with 7.
fn with_large_values(length: usize) -> Rig {
    let rig = Rig::new();
    for n in 0..KEYS {
        let value = format!("{n} {}", "v".repeat(length - 3));
        rig.state().keys.insert(format!("large{n}").into(), value.into());
    }
    rig
}

fn is_value(reply: &str, n: usize) -> bool {
    reply.starts_with(&format!("{} v", n % KEYS))
}

/// A client whose values so far have been small, and which now asks for large ones.
fn greedy(rig: &Rig, command: &str, count: usize) -> Client {
    let mut client = rig.client();
    assert_eq!(client.ask("GET small"), "nil");
    client.send((0..count).map(|n| format!("{command} large{}\n", n % KEYS)).collect::<String>());
    client
}

/// What the store has given the front end, and the front end has not passed on to a socket.
fn held(rig: &Rig) -> usize {
    let fetched = rig.state().fetched;
    let turns = rig.server.stats().commands;
    // The stats that count this command are newer than the reading above.
    rig.client().ask("PING");
    rig.until(|rig| rig.server.stats().commands > turns);
    fetched.saturating_sub(rig.server.stats().bytes_out as usize)
}

#[test]
fn a_client_that_reads_late_gets_every_value_and_holds_only_its_share() {
    let rig = with_large_values(MAX_VALUE);
    let mut client = greedy(&rig, "GET", 400);
    rig.until(|rig| rig.server.stats().buffered_bytes as usize > MAX_UNREAD - 8 * MAX_VALUE);
    thread::sleep(hotshard_client::REQUEST_LIMIT);
    assert!(held(&rig) <= MAX_UNREAD + MAX_VALUE, "{} bytes", held(&rig));
    assert!((0..400).all(|n| is_value(&client.reply(), n)));
}

#[test]
fn clients_that_do_not_read_share_one_bound_and_leave_room_for_others() {
    let rig = with_large_values(MAX_VALUE);
    let _deaf = [(); 12].map(|()| greedy(&rig, "GET", 2000));
    rig.until(|rig| rig.server.stats().buffered_bytes as usize > MAX_HELD * 3 / 4);
    let mut modest = rig.client();
    assert!((0..20).all(|n| is_value(&modest.ask(&format!("GET large{n}")), n)));
    assert!(held(&rig) <= MAX_HELD, "{} bytes", held(&rig));
    assert_eq!(rig.server.stats().dropped, 0);
}

#[test]
fn each_batch_of_a_long_command_tells_the_node_how_much_is_ahead_of_it() {
    let rig = Rig::new();
    let keys = String::from_iter((0..1000).map(|n| format!(" k{n}")));
    rig.client().ask(&format!("MGET{keys}"));
    assert_eq!(rig.state().deepest, 1000);
}

#[test]
fn writes_that_return_values_count_too() {
    let rig = with_large_values(1000);
    let mut client = rig.client();
    rig.state().paused = true;
    client.send((0..1000).map(|n| format!("GETDEL large{n}\n")).collect::<String>());
    rig.until(|rig| rig.server.stats().commands == 1000);
    let bytes = rig.state().may_return;
    assert!((1..=MAX_UNREAD).contains(&bytes), "{bytes} bytes may come");
    rig.state().paused = false;
    assert!((0..KEYS).all(|n| is_value(&client.reply(), n)));
    assert!((KEYS..1000).all(|_| client.reply() == "nil"));
}

#[test]
fn writes_that_return_more_than_expected_run_no_faster_than_their_client_reads() {
    let rig = with_large_values(MAX_VALUE);
    rig.state().is_prompt = true;
    let mut client = rig.client();
    let keys = (0..3 * KEYS).map(|n| n % KEYS);
    client.send(keys.clone().map(|n| format!("MULTI\nGET large{n}\nEXEC\n")).collect::<String>());
    rig.until(|rig| rig.server.stats().buffered_bytes as usize > MAX_UNREAD / 2);
    for _ in 0..50 {
        let stats = rig.server.stats();
        assert!(stats.buffered_bytes as usize <= MAX_UNREAD + 4 * MAX_VALUE, "{stats:?}");
        thread::sleep(std::time::Duration::from_millis(10));
    }
    // A write that has waited long for its turn is refused, but only values can have filled the buffer.
    let mut values = 0;
    for n in keys {
        let reply = client.replies(3).pop().unwrap();
        values += usize::from(is_value(&reply[1..], n));
        assert!(code(&reply) == "TRYAGAIN" || is_value(&reply[1..], n));
    }
    assert!(values >= MAX_UNREAD / 2 / MAX_VALUE, "{values} values");
}

#[test]
fn such_writes_of_many_clients_share_one_bound() {
    let rig = with_large_values(MAX_VALUE);
    rig.state().is_prompt = true;
    let mut clients = [(); 8].map(|()| rig.client());
    let reads: String = (0..KEYS).map(|n| format!("MULTI\nGET large{n}\nEXEC\n")).collect();
    clients.iter_mut().for_each(|client| _ = client.send(&reads));
    let buffered = || {
        let stats = rig.server.stats();
        assert!(stats.buffered_bytes as usize <= MAX_HELD + MAX_REPLY, "{stats:?}");
        stats.buffered_bytes as usize
    };
    rig.until(|_| buffered() > MAX_HELD / 2);
    for _ in 0..50 {
        thread::sleep(std::time::Duration::from_millis(10));
        buffered();
    }
}

#[test]
fn long_replies_take_turns_and_those_that_are_never_read_make_way() {
    let rig = with_large_values(MAX_VALUE);
    let all: String = (0..KEYS).map(|n| format!(" large{n}")).collect();
    let mut deaf = [(); 8].map(|()| rig.client());
    deaf.iter_mut().for_each(|client| _ = client.send(format!("MGET{all}\n")));
    rig.until(|rig| rig.server.stats().commands == 8);
    let mut patient = rig.client();
    rig.until(|rig| {
        let stats = rig.server.stats();
        assert!(stats.buffered_bytes as usize <= MAX_HELD + MAX_REPLY, "{stats:?}");
        // A whole reply is there, of which the socket has taken the start.
        let whole = (stats.buffered_bytes + stats.bytes_out) as usize >= KEYS * MAX_VALUE;
        whole && stats.bytes_out > MAX_VALUE as u64
    });
    let reply =
        (0..20).map(|_| patient.ask(&format!("MGET{all}"))).find(|it| code(it) != "TRYAGAIN");
    let reply = reply.expect("the patient client never had its turn");
    assert_eq!(reply[1..].split(", ").enumerate().filter(|(n, it)| is_value(it, *n)).count(), KEYS);
}

#[test]
fn an_open_transaction_counts_with_the_memory_of_its_steps() {
    const COMMANDS: usize = 9000;
    let rig = Rig::new();
    let mut client = rig.client();
    client.send(format!("MULTI\n{}", "INCR k\n".repeat(COMMANDS))).replies(1 + COMMANDS);
    let least = COMMANDS * size_of::<hotshard_client::Write>();
    rig.until(|rig| rig.server.stats().buffered_bytes as usize >= least);
    assert_eq!(client.ask("DISCARD"), "+OK");
    rig.until(|rig| (rig.server.stats().buffered_bytes as usize) < COMMANDS);
}

#[test]
fn an_open_transaction_counts_the_framing_of_its_fields() {
    const FIELDS: usize = 400;
    let rig = Rig::new();
    let mut client = rig.client();
    let command = format!("HSET k{}\n", " f v".repeat(FIELDS));
    client.send(format!("MULTI\n{}", command.repeat(500))).replies(501);
    rig.until(|rig| {
        let stats = rig.server.stats();
        stats.bytes_out > 500 * 9 && stats.buffered_bytes as usize >= 500 * FIELDS * 4
    });
}
