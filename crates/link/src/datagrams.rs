//! Sealed datagrams between nodes, on one socket, sent and received in batches.
//!
//! A datagram belongs to a *route*, which a TCP link's handshake sets up and which ends with that
//! link. It is the route's id (8 bytes), a counter (8), and a body sealed with AES-128-GCM under the
//! key of its direction. Datagrams may be lost, repeated or reordered; the caller deals with that.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::AsRawFd;

use hotshard_wire::handshake::{LinkKeys, Side};
use hotshard_wire::prefetch::prefetch_whole;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use rustc_hash::FxHashMap;

const HEAD: usize = 16;
/// What a datagram takes besides its body: the head, the tag, and the headers of UDP and IPv6.
const OVERHEAD: usize = HEAD + MAX_TAG_LEN + 8 + 40;
/// The longest packet that is sent, however much the path carries.
const LONGEST: usize = 16 << 10;
/// The datagrams that one call of the kernel takes or gives.
const BATCH: usize = 32;
/// The socket's room for input, if the host allows that much. What does not fit is lost.
const RECEIVE_BUFFER: usize = 4 << 20;

/// Names a route at both of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RouteId(u64);

struct Route<T> {
    owner: T,
    seal: LessSafeKey,
    open: LessSafeKey,
    /// The acceptor learns it from the newest datagram, since the dialer's port is not its link's.
    address: Option<SocketAddr>,
    sent: u64,
    newest: u64,
}

/// A node's datagram socket. `T` is the caller's name for a route.
pub struct Datagrams<T> {
    socket: UdpSocket,
    routes: FxHashMap<RouteId, Route<T>>,
    unsent: Vec<u8>,
    /// Where each datagram lies in `unsent`, and where it goes.
    queued: Vec<(Range<usize>, SocketAddr)>,
    /// `BATCH` buffers, and the length and source of each that the last read filled.
    input: Vec<u8>,
    arrived: Vec<(usize, Option<SocketAddr>)>,
}

impl<T: Copy> Datagrams<T> {
    /// Binds the UDP port with the number of a node's TCP port. If that is taken, only the links
    /// that this node dials get datagrams.
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let any_port = SocketAddr::new(address.ip(), 0);
        let mut socket = UdpSocket::bind(address).or_else(|_| UdpSocket::bind(any_port))?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        let (routes, unsent, queued, arrived) = Default::default();
        Ok(Self { socket, routes, unsent, queued, input: vec![0; BATCH * LONGEST], arrived })
    }

    /// The longest body that fits a packet of a path with this MTU.
    pub fn longest_body(mtu: usize) -> usize {
        mtu.min(LONGEST).saturating_sub(OVERHEAD)
    }

    /// Sets up the route of a link to `remote`.
    pub fn add(&mut self, keys: &LinkKeys, remote: SocketAddr, owner: T) -> RouteId {
        let key = |bytes: &[u8; 16]| {
            LessSafeKey::new(UnboundKey::new(&AES_128_GCM, bytes).expect("the key has 128 bits"))
        };
        let address = (keys.side == Side::Dialer).then_some(remote);
        let (seal, open) = (key(&keys.outgoing), key(&keys.incoming));
        let route = Route { owner, seal, open, address, sent: 0, newest: 0 };
        self.routes.insert(RouteId(keys.id), route);
        RouteId(keys.id)
    }

    pub fn remove(&mut self, id: RouteId) {
        self.routes.remove(&id);
    }

    /// Queues a datagram for the next [`flush`](Self::flush).
    pub fn send(&mut self, id: RouteId, body: &[u8]) {
        let Some(route) = self.routes.get_mut(&id) else { return };
        let Some(address) = route.address else { return };
        prefetch_whole(&route.seal);
        route.sent += 1;
        let start = self.unsent.len();
        for part in [&id.0.to_le_bytes(), &route.sent.to_le_bytes(), body] {
            self.unsent.extend_from_slice(part);
        }
        let body = &mut self.unsent[start + HEAD..];
        let tag = route.seal.seal_in_place_separate_tag(nonce(route.sent), Aad::empty(), body);
        self.unsent.extend_from_slice(tag.expect("a datagram is short").as_ref());
        self.queued.push((start..self.unsent.len(), address));
    }

    /// Sends what is queued. A datagram that the kernel refuses is lost.
    pub fn flush(&mut self) {
        let mut rest = &self.queued[..];
        while !rest.is_empty() {
            let batch = &rest[..rest.len().min(BATCH)];
            let slices = batch.iter().map(|(at, _)| [IoSlice::new(&self.unsent[at.clone()])]);
            let addresses = batch.iter().map(|&(_, to)| Some(SockaddrStorage::from(to)));
            let (slices, addresses) = (Vec::from_iter(slices), Vec::from_iter(addresses));
            let mut headers = MultiHeaders::preallocate(batch.len(), None);
            let socket = self.socket.as_raw_fd();
            let sent = sendmmsg(socket, &mut headers, &slices, addresses, [], MsgFlags::empty());
            rest = &rest[sent.map_or(1, |sent| sent.count().max(1))..];
        }
        self.unsent.clear();
        self.queued.clear();
    }

    /// Reads one batch, and says whether more may wait that no event will announce.
    pub fn read(&mut self) -> bool {
        let mut slices =
            Vec::from_iter(self.input.chunks_mut(LONGEST).map(|it| [IoSliceMut::new(it)]));
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(BATCH, None);
        let read =
            recvmmsg(self.socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None);
        self.arrived.clear();
        let all = read.into_iter().flatten();
        self.arrived.extend(all.map(|one| (one.bytes, one.address.as_ref().and_then(to_std))));
        self.arrived.len() == BATCH
    }

    /// Gives `take` the body of each genuine datagram that the last read brought.
    pub fn receive(&mut self, mut take: impl FnMut(T, &[u8])) {
        for ((length, source), buffer) in self.arrived.drain(..).zip(self.input.chunks_mut(LONGEST))
        {
            let Some((head, sealed)) = buffer[..length].split_first_chunk_mut::<HEAD>() else {
                continue;
            };
            let head = u128::from_le_bytes(*head);
            let (id, counter) = (RouteId(head as u64), (head >> 64) as u64);
            if let Some(route) = self.routes.get_mut(&id).inspect(|it| prefetch_whole(&it.open))
                && let Ok(body) = route.open.open_in_place(nonce(counter), Aad::empty(), sealed)
            {
                // A recorded datagram that is sent again from elsewhere must not draw the route there.
                if counter > route.newest {
                    (route.newest, route.address) = (counter, source);
                }
                take(route.owner, body);
            }
        }
    }
}

fn nonce(counter: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

fn to_std(address: &SockaddrStorage) -> Option<SocketAddr> {
    let four = address.as_sockaddr_in().map(|&it| SocketAddr::V4(it.into()));
    four.or_else(|| address.as_sockaddr_in6().map(|&it| SocketAddr::V6(it.into())))
}
