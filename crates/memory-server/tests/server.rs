//! A memory server on real sockets.

mod client;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use client::{Client, node, request};
use hotshard_link::Secret;
use hotshard_memory_server::{Config, Error, Running, Server};
use hotshard_wire::region::{FIRST_EXTENT as AT, HEADER_BYTES};
use hotshard_wire::verb::{DONE, REFUSED, Verb};
use hotshard_wire::{Identity, Role};
use rustix::process::{Pid, Signal, kill_process};

const SIZE: u64 = 4 << 20;
const MILLI: Duration = Duration::from_millis(1);

fn config() -> Config {
    Config::new(([127, 0, 0, 1], 0).into(), SIZE)
}

fn start(config: Config) -> Running {
    Server::bind(config).unwrap().spawn().unwrap()
}

fn connect(server: &Running, incarnation: u64) -> Client {
    Client::connect(server.address(), node(incarnation), None).unwrap()
}

fn read(length: u32) -> Verb<'static> {
    Verb::Read { offset: AT, length }
}

fn listed(client: &mut Client) -> Vec<u64> {
    let reply = client.call(&[Verb::Read { offset: 0, length: HEADER_BYTES as u32 }]).unwrap();
    let words = reply[1..].as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    words.filter(|&word| word != 0).collect()
}

fn eventually(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(30), "it never happened");
        sleep(10 * MILLI);
    }
}

fn assert_closed(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    if let Err(error) = stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}

#[test]
fn verbs_run_in_order_and_other_connections_see_them() {
    let server = start(config());
    let (mut first, mut second) = (connect(&server, 1), connect(&server, 2));
    let verbs = [
        Verb::Write { offset: AT, bytes: b"ab" },
        Verb::Swap { offset: AT, expected: b"ab", new: b"cd" },
        Verb::Swap { offset: AT, expected: b"ab", new: b"ef" },
    ];
    assert_eq!(first.call(&verbs).unwrap(), b"\0abcd");
    assert_eq!(second.call(&[read(3)]).unwrap(), b"\0cd\0");
    assert_eq!(second.call(&[]).unwrap(), [DONE]);
    let counters = server.counters();
    assert_eq!([counters.frames(), counters.writes(), counters.swaps()], [3, 1, 2]);
}

#[test]
fn each_start_shows_a_new_incarnation() {
    let [first, second] = [(); 2].map(|()| connect(&start(config()), 1).server);
    assert_eq!((first.role, first.region_bytes), (Role::MemoryServer, SIZE));
    assert_ne!(first.incarnation, second.incarnation);
}

#[test]
fn a_bad_frame_changes_nothing_and_keeps_the_connection() {
    let server = start(config());
    let mut client = connect(&server, 1);
    let good = Verb::Write { offset: AT, bytes: b"x" };
    for bad in [
        Verb::Read { offset: SIZE - 1, length: 2 },
        Verb::Read { offset: u64::MAX, length: u32::MAX },
        Verb::Write { offset: HEADER_BYTES - 1, bytes: b"xx" },
        Verb::Swap { offset: 0, expected: &[1], new: &[0] },
    ] {
        assert_eq!(client.call(&[good, bad]).unwrap(), [REFUSED], "{bad:?}");
    }
    assert_eq!(client.call(&[read(1)]).unwrap(), [DONE, 0]);
    assert_eq!(server.counters().refused_frames(), 4);
}

#[test]
fn garbage_before_or_after_the_handshake_closes_only_that_connection() {
    let server = start(config());
    let mut random = fastrand::Rng::with_seed(7);
    for round in 0..200 {
        let mut stream = match round % 2 {
            0 => TcpStream::connect(server.address()).unwrap(),
            _ => connect(&server, 2).stream,
        };
        let body = Vec::from_iter((0..random.u32(..100)).map(|_| random.u8(..)));
        let bytes = [&(body.len() as u32).to_le_bytes(), &body[..], &[0xff; 4]].concat();
        stream.write_all(&bytes).unwrap();
        assert_closed(&mut stream);
    }
    let mut client = connect(&server, 1);
    assert_eq!(listed(&mut client), [1]);
    assert_eq!(server.counters().writes() + server.counters().swaps(), 0);
}

#[test]
fn only_the_right_secret_gets_in() {
    let [right, wrong] = ["r", "w"].map(|letter| Secret::new(letter.repeat(16)).unwrap());
    let server = start(Config { secret: Some(right.clone()), ..config() });
    let connect = |secret| Client::connect(server.address(), node(1), secret);
    let mut client = connect(Some(&right)).unwrap();
    assert!(connect(Some(&wrong)).err().unwrap().to_string().contains("different cluster secrets"));
    assert!(connect(None).err().unwrap().to_string().contains("requires the cluster secret"));
    // Claiming its incarnation did not supersede the real node.
    assert_eq!(listed(&mut client), [1]);
}

#[test]
fn bad_settings_are_refused() {
    let error = |config| Server::bind(config).err().unwrap();
    assert!(matches!(error(Config { bytes: AT, ..config() }), Error::TooSmall(_)));
    assert!(matches!(error(Config { bytes: 1 << 62, ..config() }), Error::NoMemory { .. }));
    assert!(matches!(error(Config { bandwidth: Some(0), ..config() }), Error::NoBandwidth));
    assert!(matches!(error(Config { delay: Duration::MAX, ..config() }), Error::TooMuchDelay));
    let exposed = error(Config { listen: ([0, 0, 0, 0], 0).into(), ..config() });
    assert!(exposed.to_string().contains("without a cluster secret"));
}

#[test]
fn the_header_lists_nodes_while_they_are_connected() {
    let server = start(config());
    let coordinator = Identity { incarnation: 9, ..Identity::anonymous(Role::Coordinator) };
    let mut probe = Client::connect(server.address(), coordinator, None).unwrap();
    let (first, _second) = (connect(&server, 11), connect(&server, 12));
    assert_eq!(listed(&mut probe), [11, 12]);
    drop(first);
    eventually(|| !listed(&mut probe).contains(&11));
}

#[test]
fn a_new_connection_supersedes_its_incarnations_old_one() {
    let server = start(config());
    let mut old = connect(&server, 5);
    let late = request(&[Verb::Write { offset: AT, bytes: b"late" }]);
    let (head, tail) = late.split_at(late.len() - 1);
    old.stream.write_all(head).unwrap();
    let mut new = connect(&server, 5);
    // This fails if the close has arrived already.
    let _ = old.stream.write_all(tail);
    assert!(old.reply().is_err());
    assert_eq!(listed(&mut new), [5]);
    assert_eq!(new.call(&[read(4)]).unwrap(), [0; 5]);
}

#[test]
fn silent_connections_time_out_and_busy_ones_stay() {
    let server = start(config());
    let begun = Instant::now();
    let mut stranger = TcpStream::connect(server.address()).unwrap();
    let (mut silent, mut busy) = (connect(&server, 1), connect(&server, 2));
    eventually(|| listed(&mut busy) == [2]);
    assert!(begun.elapsed() >= Duration::from_secs(2));
    assert_closed(&mut silent.stream);
    assert_closed(&mut stranger);
    assert_eq!(server.counters().idle_timeouts(), 1);
}

#[test]
fn a_client_that_does_not_read_is_held_back_and_loses_nothing() {
    let server = start(config());
    let (mut greedy, mut other) = (connect(&server, 1), connect(&server, 2));
    greedy.stream.write_all(&request(&[read(1 << 20)]).repeat(200)).unwrap();
    for _ in 0..100 {
        assert_eq!(other.call(&[]).unwrap(), [DONE]);
    }
    assert!(server.counters().reads() < 100);
    for _ in 0..200 {
        assert_eq!(greedy.reply().unwrap().len(), 1 + (1 << 20));
    }
}

#[test]
fn delayed_replies_keep_their_order() {
    let server = start(Config { delay: 20 * MILLI, jitter: 20 * MILLI, ..config() });
    let mut client = connect(&server, 1);
    let sent = (0..100).map(|length| {
        sleep(MILLI / 5);
        let time = Instant::now();
        client.stream.write_all(&request(&[read(length)])).unwrap();
        time
    });
    for (length, time) in Vec::from_iter(sent).into_iter().enumerate() {
        assert_eq!(client.reply().unwrap().len(), 1 + length);
        assert!(time.elapsed() >= 20 * MILLI);
    }
}

#[test]
fn the_bandwidth_cap_is_shared_by_all_connections() {
    let server = start(Config { bandwidth: Some(10_000_000), ..config() });
    let mut clients = [connect(&server, 1), connect(&server, 2)];
    let begun = Instant::now();
    for client in &mut clients {
        client.stream.write_all(&request(&[read(1_000_000)])).unwrap();
    }
    for client in &mut clients {
        assert_eq!(client.reply().unwrap().len(), 1_000_001);
    }
    assert!(begun.elapsed() >= 200 * MILLI);
}

#[test]
fn the_servers_own_pause_is_not_taken_for_silence() {
    const CHILD: &str = "HOTSHARD_TEST_SERVE";
    if std::env::var_os(CHILD).is_some() {
        let server = start(config());
        eprintln!("{}", server.address());
        std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
        return;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["the_servers_own_pause", "--nocapture"]).env(CHILD, "1");
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let address = BufReader::new(child.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    let mut client = Client::connect(address.parse().unwrap(), node(1), None).unwrap();

    kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
    sleep(2500 * MILLI);
    let sent = client.stream.write_all(&request(&[]));
    kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
    sent.unwrap();
    assert_eq!(client.reply().unwrap(), [DONE]);
    assert_eq!(listed(&mut client), [1]);
    assert!(child.wait().unwrap().success());
}
