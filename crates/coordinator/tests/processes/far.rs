//! Coordinators with a long round trip between them.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::group::{Group, Launch, eventually};
use crate::node::{Node, Witness};

const ROUND_TRIP: Duration = Duration::from_millis(80);

fn delay(mut from: TcpStream, mut to: TcpStream, by: Duration) {
    let (sender, late) = mpsc::channel::<(Instant, Vec<u8>)>();
    to.set_nodelay(true).unwrap();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            sender.send((Instant::now() + by, buffer[..length].to_vec())).ok();
        }
    });
    thread::spawn(move || {
        for (due, bytes) in late {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes).ok();
        }
        to.shutdown(Shutdown::Both).ok();
    });
}

/// Returns an address that leads to `target`, for as long as this process lives.
pub fn proxy(round_trip: Duration, target: impl Fn() -> String + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            if let Ok(far) = TcpStream::connect(target()) {
                delay(near.try_clone().unwrap(), far.try_clone().unwrap(), round_trip / 2);
                delay(far, near, round_trip / 2);
            }
        }
    });
    address
}

#[test]
fn a_commit_that_follows_another_takes_one_round_trip() {
    let (mut group, mut witness) = (Group::new(3), Witness::default());
    let detour = |target: String| proxy(ROUND_TRIP, move || target.clone());
    let detours: Vec<String> = group.addresses.iter().cloned().map(detour).collect();
    for id in 0..3 {
        group.skip_syncs(id);
        let mut coordinators = detours.clone();
        coordinators[id].clone_from(&group.addresses[id]);
        group.processes[id] = Some(Launch { coordinators, ..group.launch(id) }.spawn());
    }
    group.all_serve();
    witness.commit(&group);
    eventually("three in a row are that quick", || {
        let mut node = Node::join(&group).stay(&group);
        let mut is_quick = || {
            let began = Instant::now();
            node.commit().is_ok() && began.elapsed() < ROUND_TRIP * 3 / 2
        };
        let quick: Vec<bool> = (0..10).map(|_| is_quick()).collect();
        quick.windows(3).any(|three| three == [true; 3]).then_some(())
    });
    group.kill(group.leader());
    witness.commit(&group);
}
