//! The memory of writes that the store has not ended.

use std::thread;

use super::client::{code, encode};
use super::fake::Rig;
use crate::limits::{MAX_BUFFERED, MAX_WRITING};

const LENGTH: usize = 1 << 20;

fn rig_that_holds_writes() -> Rig {
    let rig = Rig::new();
    rig.state().holds_writes = true;
    rig.state().is_prompt = true;
    rig
}

#[test]
fn deep_pipelines_of_long_writes_wait_in_their_sockets() {
    const CLIENTS: usize = 24;
    let (rig, value) = (rig_that_holds_writes(), "v".repeat(LENGTH));
    let writes = Vec::from_iter((0..12).flat_map(|key| encode(&["SET", &key.to_string(), &value])));
    let taken = thread::scope(|scope| {
        for _ in 0..CLIENTS {
            scope.spawn(|| {
                let replies = rig.client().send(&writes).replies(12);
                assert!(replies.iter().all(|it| it == "+OK" || code(it) == "TRYAGAIN"));
            });
        }
        rig.until(|rig| {
            let written = rig.state().written;
            written >= 2 * MAX_WRITING
                || written > MAX_WRITING / 2 && rig.server.stats().buffered_bytes >= written as u64
        });
        let mut state = rig.state();
        state.holds_writes = false;
        state.written
    });
    assert!(taken <= MAX_WRITING + CLIENTS * LENGTH, "{taken}");
    rig.until(|rig| rig.server.stats().buffered_bytes == 0);
}

#[test]
fn once_single_writes_fill_the_buffers_only_long_ones_are_refused() {
    let (rig, write) = (rig_that_holds_writes(), encode(&["SET", "key", &"v".repeat(LENGTH)]));
    let mut clients = Vec::from_iter((0..4).map(|_| rig.client()));
    let words = (0..127).flat_map(|key| [key.to_string(), "v".repeat(LENGTH)]);
    let many = encode(&Vec::from_iter(["MSET".to_owned()].into_iter().chain(words)));
    clients.extend((0..4).map(|_| rig.client()));
    let mut sent = 0;
    for (nth, client) in clients.iter_mut().enumerate() {
        client.send(if nth < 4 { &many } else { &write });
        sent += if nth < 4 { 127 } else { 1 };
        rig.until(|rig| {
            let stats = rig.server.stats();
            stats.commands > nth as u64 && stats.buffered_bytes >> 20 == sent
        });
    }
    assert_eq!(sent as usize * LENGTH, MAX_BUFFERED);
    let mut late = rig.client();
    assert_eq!(code(&late.send(&write).reply()), "TRYAGAIN");
    assert_eq!(late.ask("GET key"), "nil");
    rig.state().holds_writes = false;
}
