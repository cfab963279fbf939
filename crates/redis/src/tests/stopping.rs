//! Clients that are slow to take their replies.

use std::io::{BufRead, Read, Write};
use std::thread;
use std::time::Duration;

use hotshard_client::{MAX_VALUE, moment};

use super::client::encode;
use super::fake::Rig;
use crate::limits::PATIENCE;

#[test]
fn a_shutdown_delivers_the_reply_of_every_write_that_applied() {
    const PAIR: &[u8] = b"INCR counter\nGET value\n";
    let rig = Rig::new();
    let mut client = rig.client();
    assert_eq!(client.send(encode(&["SET", "value", &"v".repeat(4000)])).reply(), "+OK");
    client.send(PAIR.repeat(2500));
    rig.until(|rig| rig.state().keys.get(b"counter".as_slice()).is_some_and(|it| it == b"2500"));
    let Rig { server, .. } = rig;
    let stopping = thread::spawn(|| server.shutdown());
    // It takes 5 s to catch up, and keeps sending commands, which are ignored.
    let mut answered = 0;
    while !client.0.fill_buf().unwrap().is_empty() {
        answered += client.replies(2)[0].starts_with(':') as usize;
        _ = client.0.get_mut().write_all(b"GET nothing\nGET nothing\n");
        thread::sleep(Duration::from_millis(2));
    }
    assert_eq!(answered, 2500);
    drop(client);
    stopping.join().unwrap();
}

#[test]
fn a_client_that_reads_slowly_but_steadily_is_not_closed() {
    const REPLIES: usize = 200;
    let rig = Rig::new();
    let mut client = rig.client();
    let value = "v".repeat(MAX_VALUE);
    assert_eq!(client.send(encode(&["SET", "a", &value])).reply(), "+OK");
    client.send("GET a\n".repeat(REPLIES) + "QUIT\n");
    let (began, mut read) = (moment(), 0);
    while moment() - began < PATIENCE + Duration::from_secs(3) {
        client.0.read_exact(&mut [0; 8 << 10]).unwrap();
        read += 8 << 10;
        thread::sleep(Duration::from_millis(125));
    }
    read += std::io::copy(&mut client.0, &mut std::io::sink()).unwrap() as usize;
    assert!(read > REPLIES * MAX_VALUE, "{read} bytes");
}
