//! Oversized, malformed, slow and surplus clients are refused, and others go on.

use std::io::Write;

use fastrand::Rng;
use hotshard_client::{MAX_KEY, MAX_KEYS, MAX_VALUE};

use super::client::{code, encode};
use super::fake::Rig;
use super::parser::mutated_stream;
use crate::Password;
use crate::limits::{MAX_BUFFERED, MAX_UNREAD};

fn with_password() -> Rig {
    Rig::with(|config| config.password = Some(Password::new("sesame\n").unwrap())).unwrap()
}

fn with_large_value() -> Rig {
    let rig = Rig::new();
    rig.state().keys.insert(b"large".into(), vec![b'v'; MAX_VALUE]);
    rig
}

#[test]
fn limits_are_exact_and_leave_the_connection_usable() {
    let rig = Rig::new();
    let mut client = rig.client();
    let mut ask = |words: Vec<String>| client.send(encode(&words)).reply();
    let set = |key, value| vec!["SET".into(), "k".repeat(key), "v".repeat(value)];
    let many = |name: &str, words| {
        [name.into()].into_iter().chain((0..words).map(|n: usize| n.to_string())).collect()
    };
    assert_eq!(ask(set(MAX_KEY + 1, 0)), "-ERR a key is at most 4 KiB");
    assert!(ask(set(1, MAX_VALUE + 1)).starts_with("-ERR a value is at most 1 MiB"));
    assert!(ask(many("DEL", MAX_KEYS + 1)).contains("at most 10,000 keys"));
    assert!(ask(many("MSET", 2 * MAX_KEYS + 2)).contains("at most 10,000 keys"));
    assert_eq!(
        code(&ask(["MSET", "a", "1", &"k".repeat(MAX_KEY + 1), "2"].map(Into::into).into())),
        "ERR"
    );
    assert_eq!(rig.state().jobs, 0);
    assert_eq!(ask(set(MAX_KEY, MAX_VALUE)), "+OK");
    assert_eq!(ask(set(0, 0)), "+OK");
    assert_eq!(ask(many("MSET", 2 * MAX_KEYS)), "+OK");
    assert_eq!(ask(many("EXISTS", MAX_KEYS)), format!(":{}", MAX_KEYS / 2));
}

#[test]
fn an_oversized_command_is_refused_before_it_arrives_and_is_not_kept() {
    let rig = Rig::new();
    let mut client = rig.client();
    assert_eq!(
        code(&client.send(format!("*3\r\n$3\r\nSET\r\n$1\r\na\r\n${}\r\n", 64 << 20)).reply()),
        "ERR"
    );
    let commands = "SET b 1\n".repeat(1 << 17);
    for _ in 0..64 {
        client.send(&commands);
    }
    rig.until(|rig| rig.server.stats().bytes_in > 64 << 20);
    assert_eq!(rig.server.stats().buffered_bytes, 0);
    assert_eq!(client.send("\r\n").ask("DBSIZE"), ":0");
    assert_eq!(code(&client.send("*2000000000\r\n").reply()), "ERR");
}

#[test]
fn an_oversized_reply_is_refused_without_fetching_it_all() {
    let rig = with_large_value();
    let mut client = rig.client();
    let reply = client.ask(&format!("MGET{}", " large".repeat(MAX_KEYS)));
    assert!(reply.starts_with("-ERR a reply is at most"), "{reply}");
    assert!(rig.state().fetched < 200 * MAX_VALUE, "{} bytes", rig.state().fetched);
    assert_eq!(client.ask("STRLEN large"), format!(":{MAX_VALUE}"));
}

#[test]
fn malformed_input_gets_a_reason_after_the_earlier_replies() {
    let rig = Rig::new();
    for (bytes, reason) in [
        ("*x\r\n", "invalid multibulk length"),
        ("*1\r\n+PING\r\n", "expected '$', got '+'"),
        ("*1\r\n$-1\r\n", "invalid bulk length"),
        ("*1\r\n$99999999999\r\n", "invalid bulk length"),
        ("*1\r\n$4\r\nPINGxx", "invalid CRLF in request"),
        ("GET \"a\r\n", "unbalanced quotes in request"),
        (&"a".repeat(200_000), "too big inline request"),
    ] {
        let mut client = rig.client();
        let replies = client.send(format!("GET a\n{bytes}SET a 1\n")).replies(2);
        assert_eq!(replies, ["nil", &format!("-ERR Protocol error: {reason}")]);
        assert!(client.is_closed());
    }
}

#[test]
fn the_body_of_a_web_request_is_not_run() {
    let rig = Rig::new();
    let mut client = rig.client();
    assert_eq!(code(&client.send("POST / HTTP/1.1\r\nHost: a\r\n\r\nSET a 1\r\n").reply()), "ERR");
    assert!(client.is_closed());
    assert_eq!(rig.state().jobs, 0);
}

#[test]
fn damaged_streams_harm_only_their_own_connections() {
    let rig = Rig::new();
    let mut bystander = rig.client();
    for seed in 0..2000 {
        let mut client = rig.client();
        client.send(mutated_stream(&mut Rng::with_seed(seed)));
        client.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
        while !client.is_closed() {
            client.reply();
        }
        assert_eq!(bystander.ask("INCR bystander"), format!(":{}", seed + 1));
    }
}

#[test]
fn clients_past_the_limit_are_told_so() {
    let rig = Rig::with(|config| config.max_clients = 2).unwrap();
    let (mut first, second, mut third) = (rig.client(), rig.client(), rig.client());
    assert_eq!(third.reply(), "-ERR max number of clients reached");
    assert_eq!(first.ask("PING"), "+PONG");
    drop(second);
    rig.until(|rig| rig.server.stats().rejected == 1 && rig.server.stats().clients == 1);
    assert_eq!(rig.client().ask("PING"), "+PONG");
}

#[test]
fn only_a_stranger_is_closed_for_being_slow() {
    let rig = with_password();
    rig.state().keys.insert(b"large".into(), vec![b'v'; MAX_VALUE]);
    let [mut idle, mut mute, mut deaf] = [(); 3].map(|()| rig.client());
    for client in [&mut idle, &mut mute, &mut deaf] {
        assert_eq!(client.ask("AUTH sesame"), "+OK");
    }
    mute.send("*2\r\n$6\r\nEXISTS\r\n$5\r\nla");
    deaf.send("GET large\n".repeat(5000));
    rig.until(|rig| rig.server.stats().buffered_bytes >= (MAX_UNREAD - 8 * MAX_VALUE) as u64);
    assert_eq!(idle.ask("EXISTS large"), ":1");
    let mut stranger = rig.client();
    assert!(stranger.reply().contains("too long to authenticate") && stranger.is_closed());
    assert!(rig.state().fetched < 200 * MAX_VALUE, "{} bytes", rig.state().fetched);
    assert_eq!([idle.ask("PING"), mute.ask("rge")], ["+PONG", ":1"]);
    assert!((0..200).all(|_| deaf.reply().len() == MAX_VALUE));
}

#[test]
fn a_client_that_has_to_make_room_gets_whole_replies_and_then_the_reason() {
    let rig = Rig::new();
    let (mut client, word) = (rig.client(), "w".repeat(MAX_VALUE));
    let echo = encode(&["ECHO", &word]);
    (0..MAX_UNREAD / MAX_VALUE).for_each(|_| _ = client.send(&echo));
    let mut unfinished = encode(&vec![&word; 100]);
    unfinished.pop();
    let mut others = [(); 4].map(|()| rig.client());
    others.iter_mut().for_each(|other| _ = other.send(&unfinished));
    rig.until(|rig| rig.server.stats().dropped == 1);
    let last = std::iter::repeat_with(|| client.reply()).find(|reply| *reply != word).unwrap();
    assert!(code(&last) == "UNKNOWN" && last.contains("largest buffers"), "{last}");
    assert!(client.is_closed());
}

#[test]
fn the_largest_buffers_go_when_all_together_are_too_large() {
    let rig = Rig::new();
    let mut modest = rig.client();
    // Each is below the limit for one command, so only the sum can close them.
    let mut unfinished = encode(&vec!["w".repeat(MAX_VALUE); 120]);
    unfinished.pop();
    let mut hoarders = [(); 5].map(|()| rig.client());
    hoarders.iter_mut().for_each(|hoarder| _ = hoarder.0.get_mut().write_all(&unfinished));
    rig.until(|rig| rig.server.stats().dropped > 0);
    assert!(rig.server.stats().buffered_bytes <= MAX_BUFFERED as u64);
    assert_eq!(modest.ask("PING"), "+PONG");
}

#[test]
fn a_client_may_send_a_long_pipeline_before_it_reads() {
    let rig = Rig::new();
    let mut client = rig.client();
    let word = "w".repeat(1000);
    client.send(encode(&["ECHO", &word]).repeat(50_000));
    assert!((0..50_000).all(|_| client.reply() == word));
}

#[test]
fn a_client_may_go_on_sending_when_its_replies_fill_their_buffer() {
    let rig = Rig::new();
    let mut client = rig.client();
    let (word, count) = ("w".repeat(MAX_VALUE), MAX_UNREAD / MAX_VALUE + 64);
    let echo = encode(&["ECHO", &word]);
    (0..count).for_each(|_| _ = client.send(&echo));
    assert!((0..count).all(|_| client.reply() == word));
}

#[test]
fn nothing_runs_before_the_password() {
    let rig = with_password();
    let mut client = rig.client();
    for (command, expected) in [
        ("SET a 1", "NOAUTH"),
        ("PING", "NOAUTH"),
        ("HELLO 3", "NOAUTH"),
        ("AUTH sesam", "WRONGPASS"),
        ("AUTH admin sesame", "WRONGPASS"),
        ("HELLO 3 AUTH default open", "WRONGPASS"),
        ("INFO", "NOAUTH"),
        ("HELLO 3 AUTH default sesame", "no error"),
        ("DBSIZE", "no error"),
        ("RESET", "no error"),
        ("GET a", "NOAUTH"),
    ] {
        assert_eq!(code(&client.ask(command)), expected, "{command}");
    }
    assert!(rig.state().keys.is_empty());
    assert!(client.send("*2\r\n$4\r\nAUTH\r\n$20000\r\n").reply().contains("unauthenticated"));
    assert!(rig.client().send("*11\r\n").reply().contains("unauthenticated"));

    let mut eager = rig.client();
    let login_and_set = [encode(&["AUTH", "sesame"]), encode(&["SET", "a", &"v".repeat(50_000)])];
    eager.0.get_mut().write_all(&login_and_set.concat()).unwrap();
    assert_eq!(eager.replies(2), ["+OK", "+OK"]);
}

#[test]
fn inline_commands_have_the_same_limits_before_authentication() {
    let rig = Rig::with(|config| config.password = Password::new("sesame").ok()).unwrap();
    for line in [format!("MGET{}", " k".repeat(10)), format!("AUTH {}", "x".repeat(20_000))] {
        let mut client = rig.client();
        assert!(client.ask(&line).contains("unauthenticated") && client.is_closed());
    }
}

#[test]
fn a_scan_with_a_costly_pattern_takes_a_shorter_page() {
    let rig = Rig::new();
    (0..200).for_each(|nth| _ = rig.state().keys.insert(format!("{nth}").into(), Vec::new()));
    let reply = rig.client().ask(&format!("SCAN 0 COUNT 1000 MATCH {}", "*".repeat(4000)));
    assert!((1..=16).contains(&reply.matches(", ").count()), "{reply}");
}
