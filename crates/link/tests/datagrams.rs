//! Sealed datagrams on real sockets, with a tap in between that changes and repeats them.
#![cfg(feature = "datagrams")]

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use hotshard_link::{Datagrams, RouteId};
use hotshard_wire::handshake::{LinkKeys, Side};
use mio::{Poll, Token};

const PATIENCE: Duration = Duration::from_secs(30);

/// A node's socket with two routes, named 1 and 2. As a dialer it sends to the tap.
struct End {
    socket: Datagrams<u8>,
    routes: [RouteId; 2],
}

impl End {
    fn new(side: Side, tap: &UdpSocket) -> Self {
        let (poll, any_port) = (Poll::new().unwrap(), ([127, 0, 0, 1], 0).into());
        let mut socket = Datagrams::bind(any_port, poll.registry(), Token(0)).unwrap();
        let routes = [1, 2].map(|route| {
            let (forth, back) = ([route; 16], [route + 100; 16]);
            let (outgoing, incoming) =
                if side == Side::Dialer { (forth, back) } else { (back, forth) };
            let keys = LinkKeys { side, id: route.into(), outgoing, incoming };
            socket.add(&keys, tap.local_addr().unwrap(), route)
        });
        Self { socket, routes }
    }

    fn send(&mut self, route: usize, body: &str) {
        self.socket.send(self.routes[route - 1], body.as_bytes());
        self.socket.flush();
    }

    /// All that it takes, up to a datagram that says "last".
    fn receive(&mut self) -> Vec<String> {
        let (mut taken, began) = (Vec::<String>::new(), Instant::now());
        while !taken.last().is_some_and(|text| text.ends_with("last")) {
            assert!(began.elapsed() < PATIENCE, "only {taken:?} came");
            self.socket.read();
            self.socket
                .receive(|route, body| taken.push(format!("{route}: {}", body.escape_ascii())));
        }
        taken
    }
}

fn tap() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// Sends a datagram, and returns it as the tap sees it, with where it came from.
fn record(end: &mut End, route: usize, body: &str, tap: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    end.send(route, body);
    let mut bytes = vec![0; 2000];
    let (length, source) = tap.recv_from(&mut bytes).unwrap();
    bytes.truncate(length);
    (bytes, source)
}

/// A dialer, and an acceptor with its address.
fn pair(tap: &UdpSocket) -> (End, End, SocketAddr) {
    let mut acceptor = End::new(Side::Acceptor, tap);
    // Only a route that it has dialled shows the tap where it is.
    let keys = LinkKeys { side: Side::Dialer, id: 9, outgoing: [9; 16], incoming: [9; 16] };
    let dialled = acceptor.socket.add(&keys, tap.local_addr().unwrap(), 9);
    acceptor.socket.send(dialled, b"");
    acceptor.socket.flush();
    let address = tap.recv_from(&mut [0; 100]).unwrap().1;
    (End::new(Side::Dialer, tap), acceptor, address)
}

#[test]
fn a_datagram_that_is_changed_or_cut_short_is_ignored() {
    let tap = tap();
    let (mut dialer, mut acceptor, address) = pair(&tap);
    let (genuine, _) = record(&mut dialer, 1, "a secret", &tap);
    let (last, _) = record(&mut dialer, 1, "last", &tap);
    assert!(!genuine.windows(6).any(|bytes| bytes == b"secret"));
    for at in 0..genuine.len() {
        let mut changed = genuine.clone();
        changed[at] ^= 1;
        for bytes in [&changed, &genuine[..at], &[&genuine[..], &[0]].concat(), &genuine, &last] {
            tap.send_to(bytes, address).unwrap();
        }
        assert_eq!(acceptor.receive(), ["1: a secret", "1: last"], "byte {at}");
    }
}

#[test]
fn a_datagram_is_good_only_for_its_route_and_direction_and_while_the_route_lasts() {
    let tap = tap();
    let (mut dialer, mut acceptor, address) = pair(&tap);
    let (first, dialers_address) = record(&mut dialer, 1, "for the first", &tap);
    let (last, _) = record(&mut dialer, 2, "last", &tap);
    let relabelled = [&last[..8], &first[8..]].concat();
    for bytes in [&relabelled, &last] {
        tap.send_to(bytes, address).unwrap();
    }
    assert_eq!(acceptor.receive(), ["2: last"]);

    let (answer, _) = record(&mut acceptor, 2, "last", &tap);
    for bytes in [&first, &answer] {
        tap.send_to(bytes, dialers_address).unwrap();
    }
    assert_eq!(dialer.receive(), ["2: last"]);

    acceptor.socket.remove(acceptor.routes[0]);
    for bytes in [&first, &last] {
        tap.send_to(bytes, address).unwrap();
    }
    assert_eq!(acceptor.receive(), ["2: last"]);
}

#[test]
fn only_a_new_and_genuine_datagram_moves_a_route() {
    let (tap, elsewhere) = (tap(), tap());
    let (mut dialer, mut acceptor, address) = pair(&tap);
    let [old, newest, later] = ["old", "last", "last"].map(|it| record(&mut dialer, 1, it, &tap).0);
    tap.send_to(&newest, address).unwrap();
    acceptor.receive();

    let forged = [&later[..16], &newest[16..]].concat();
    for bytes in [&forged, &old, &newest] {
        elsewhere.send_to(bytes, address).unwrap();
    }
    // A session drops repeats by their numbers.
    assert_eq!(acceptor.receive(), ["1: old", "1: last"]);
    assert_eq!(record(&mut acceptor, 1, "still here", &tap).1, address);

    elsewhere.send_to(&later, address).unwrap();
    acceptor.receive();
    assert_eq!(record(&mut acceptor, 1, "moved", &elsewhere).1, address);
}
