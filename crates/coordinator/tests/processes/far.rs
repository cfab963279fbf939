//! Coordinators with a long round trip between them.

use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use crate::group::{Group, Launch, eventually};
use crate::node::{Node, Witness};

const ROUND_TRIP: Duration = Duration::from_millis(80);

/// Returns when `from` has ended and all its bytes have been passed on.
async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, by: Duration) {
    let (sender, mut late) = mpsc::unbounded_channel();
    let reading = async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            sender.send((Instant::now() + by, buffer[..length].to_vec())).ok();
        }
    };
    let writing = async {
        while let Some((due, bytes)) = late.recv().await {
            if due > Instant::now() {
                sleep_until(due.into()).await;
            }
            to.write_all(&bytes).await.ok();
        }
    };
    tokio::join!(reading, writing);
}

async fn relay(near: TcpStream, target: String, each_way: Duration) -> io::Result<()> {
    let far = TcpStream::connect(target).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
    tokio::join!(delay(from_near, to_far, each_way), delay(from_far, to_near, each_way));
    Ok(())
}

/// Returns an address that leads to `target`, for as long as this process lives.
///
/// It has one thread. If it started some for each connection, a busy machine would get to each only after
/// its caller had given up and dialled again.
pub fn proxy(round_trip: Duration, target: impl Fn() -> String + Send + 'static) -> String {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let accepting = async move {
        loop {
            if let Ok((near, _)) = listener.accept().await {
                tokio::spawn(relay(near, target(), round_trip / 2));
            }
        }
    };
    thread::spawn(move || runtime.block_on(accepting));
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
