//! Commands that wait while the node stands still.

use std::io::{Read, Write};
use std::thread;
use std::time::Duration;

use super::client::{Client, code, encode};
use super::fake::Rig;
use super::sockets::{certificate, over_tls};

fn pause(rig: &Rig) {
    pause_for(rig, Duration::from_secs(3));
}

fn pause_for(rig: &Rig, time: Duration) {
    rig.state().pause = Some(time);
    rig.until(|rig| rig.state().pause.is_none());
}

/// Sends `bytes` with a gap after each piece, as a slow proxy does, and returns all that comes back.
fn trickle(client: Client, bytes: &[u8], piece: usize, gap: Duration) -> String {
    let (mut socket, mut replies) = (client.0.into_inner(), String::new());
    let mut sender = socket.try_clone().unwrap();
    thread::scope(|scope| {
        scope.spawn(move || {
            for piece in bytes.chunks(piece) {
                _ = sender.write_all(piece);
                thread::sleep(gap);
            }
            _ = sender.shutdown(std::net::Shutdown::Write);
        });
        socket.read_to_string(&mut replies).unwrap();
    });
    replies
}

#[test]
fn no_write_that_was_held_back_behind_a_full_socket_applies_after_a_pause() {
    let rig = Rig::new();
    let value = "v".repeat(1000);
    let writes = (0..20_000).flat_map(|key| encode(&["SET", &key.to_string(), &value]));
    let writes = Vec::from_iter(writes);
    for (seconds, piece, gap) in [(3, writes.len(), 0), (3, 1 << 20, 150), (1, 1 << 20, 150)] {
        let mut client = rig.client();
        assert_eq!(client.ask("PING"), "+PONG");
        pause_for(&rig, Duration::from_secs(seconds));
        let replies = trickle(client, &writes, piece, Duration::from_millis(gap));
        assert!(replies.starts_with("-TRYAGAIN") && !replies.contains("+OK"));
        assert_eq!(rig.state().keys.len(), 0);
    }
}

#[test]
fn over_tls_a_pause_is_not_held_against_later_writes() {
    let folder = tempfile::tempdir().unwrap();
    let (tls, trust) = certificate(folder.path());
    let rig = Rig::with(|config| config.tls = Some(tls)).unwrap();
    let connect = || over_tls(&rig, &trust);
    let mut open = connect();
    assert_eq!(open.ask("PING"), "+PONG");
    pause(&rig);
    (0..200).for_each(|_| _ = open.send("SET a late\n"));
    assert_eq!(connect().ask("SET b new"), "+OK");
    assert!(open.replies(200).iter().all(|reply| code(reply) == "TRYAGAIN"));
    thread::sleep(Duration::from_secs(3));
    assert_eq!(open.ask("SET a fresh"), "+OK");
}

#[test]
fn short_pauses_do_not_add_up_against_a_client_that_keeps_up() {
    let rig = Rig::new();
    let (mut client, writes) = (rig.client(), "INCR counter\n".repeat(200));
    assert_eq!(client.ask("PING"), "+PONG");
    for _ in 0..12 {
        rig.state().pause = Some(Duration::from_millis(250));
        rig.until(|rig| rig.state().pause.is_none());
        assert!(client.send(&writes).replies(200).iter().all(|reply| reply.starts_with(':')));
    }
}

#[test]
fn a_client_that_sends_more_only_when_it_has_its_replies_outlasts_a_long_pause() {
    let rig = Rig::new();
    let (mut client, writes) = (rig.client(), "INCR counter\n".repeat(200));
    assert_eq!(client.ask("PING"), "+PONG");
    pause(&rig);
    assert!(client.send(&writes).replies(200).iter().all(|reply| code(reply) == "TRYAGAIN"));
    assert_eq!(client.send(&writes).replies(200)[199], ":200");
}

#[test]
fn a_freeze_counts_against_the_rest_of_a_pipeline_whose_start_was_read_before_it_was_found() {
    let rig = Rig::new();
    let mut client = rig.client();
    rig.state().is_prompt = true;
    assert_eq!(client.ask(&format!("GET {}", "k".repeat(2000))), "nil");
    rig.state().frozen = Duration::from_secs(3);
    assert_eq!(code(&client.ask("SET key late")), "TRYAGAIN");
    assert_eq!(client.ask("SET key new"), "+OK");
}

#[test]
fn writes_that_are_sent_again_after_a_freeze_are_refused_but_reads_and_new_clients_go_on() {
    let rig = Rig::new();
    let [mut old, mut late] = [rig.client(), rig.client()];
    assert_eq!([old.ask("PING"), late.ask("PING")], ["+PONG"; 2]);
    rig.state().is_prompt = true;
    rig.state().frozen = Duration::from_secs(60);
    // The port has found the freeze by the time it answers this.
    assert_eq!(rig.client().ask("PING"), "+PONG");
    thread::sleep(Duration::from_millis(1500));
    assert_eq!(old.ask("GET key"), "nil");
    assert_eq!(code(&late.ask("SET key old")), "TRYAGAIN");
    assert_eq!([late.ask("SET key new"), rig.client().ask("SET key new")], ["+OK"; 2]);
}

#[test]
fn a_client_that_never_falls_silent_outlasts_a_pause_of_under_a_second() {
    let rig = Rig::new();
    let (mut client, read) = (rig.client(), format!("GET {}", "k".repeat(2000)));
    rig.state().is_prompt = true;
    assert_eq!(client.ask(&read), "nil");
    rig.state().frozen = Duration::from_millis(800);
    let reads = (read + "\n").repeat(40);
    let replies = trickle(client, reads.as_bytes(), reads.len() / 40, Duration::from_millis(50));
    assert_eq!(replies.lines().count(), 40);
}
