//! Coordinators with a long round trip or a narrow link between them.

use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use crate::admin::memory_server;
use crate::group::{Group, Launch, eventually};
use crate::majority::formed;
use crate::node::{Node, Witness};

const ROUND_TRIP: Duration = Duration::from_millis(80);

/// What a proxy does to each direction of each connection.
#[derive(Clone, Copy)]
struct Path {
    delay: Duration,
    for_each_byte: Duration,
}

/// Returns when `from` has ended and all its bytes have been passed on.
async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, path: Path) {
    let (sender, mut late) = mpsc::unbounded_channel();
    let reading = async move {
        let (mut buffer, mut sent) = (vec![0; 1 << 16], Instant::now());
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            sent = sent.max(Instant::now()) + path.for_each_byte * length as u32;
            sender.send((sent + path.delay, buffer[..length].to_vec())).ok();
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

async fn relay(near: TcpStream, target: String, each_way: Path) -> io::Result<()> {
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
    proxy_on(Path { delay: round_trip / 2, for_each_byte: Duration::ZERO }, target)
}

fn proxy_on(path: Path, target: impl Fn() -> String + Send + 'static) -> String {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let accepting = async move {
        loop {
            if let Ok((near, _)) = listener.accept().await {
                tokio::spawn(relay(near, target(), path));
            }
        }
    };
    thread::spawn(move || runtime.block_on(accepting));
    address
}

fn start_apart(group: &mut Group, path: Path) {
    let detour = |target: String| proxy_on(path, move || target.clone());
    let detours: Vec<String> = group.addresses.iter().cloned().map(detour).collect();
    for id in 0..3 {
        group.skip_syncs(id);
        let mut coordinators = detours.clone();
        coordinators[id].clone_from(&group.addresses[id]);
        group.processes[id] = Some(Launch { coordinators, ..group.launch(id) }.spawn());
    }
    group.all_serve();
}

#[test]
fn an_entry_that_changes_every_shard_crosses_a_narrow_link() {
    for delay in [Duration::ZERO, ROUND_TRIP / 2] {
        let mut group = Group::new(3);
        (group.cluster.shards, group.cluster.first_buckets) = (1 << 16, 1);
        group.cluster.servers = vec![group.spare_address(0), group.spare_address(1)];
        let _servers = Vec::from_iter(group.cluster.servers.iter().map(|it| memory_server(it)));
        start_apart(&mut group, Path { delay, for_each_byte: Duration::from_micros(1) });
        formed(&group);
    }
}

#[test]
fn a_commit_that_follows_another_takes_one_round_trip() {
    let (mut group, mut witness) = (Group::new(3), Witness::default());
    start_apart(&mut group, Path { delay: ROUND_TRIP / 2, for_each_byte: Duration::ZERO });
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
