//! A link on tokio, which carries one message in each frame.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hotshard_link::{Codec, LinkError, Secret};
use hotshard_wire::handshake::Side;
use hotshard_wire::verb::{DONE, Verb};
use hotshard_wire::{Identity, Role, frame, region};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;

/// The kernel closes a connection whose far end has vanished after a few of these.
const KEEPALIVE: Duration = Duration::from_secs(2);
/// How long one of a name's addresses is tried alone, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(50);

/// One task may send while it receives. A send that is dropped midway leaves it unusable.
pub struct Connection {
    stream: TcpStream,
    codec: Mutex<Box<Codec>>,
}

/// A connection on its way to another thread.
pub struct Detached(std::net::TcpStream, Mutex<Box<Codec>>);

impl Detached {
    pub fn attach(self) -> io::Result<Connection> {
        Ok(Connection { stream: TcpStream::from_std(self.0)?, codec: self.1 })
    }
}

impl Connection {
    /// Connects as `local` to a process that must have the role `remote`.
    pub async fn dial(
        address: &str,
        local: Role,
        remote: Role,
        secret: Option<&Secret>,
    ) -> io::Result<(Self, Identity)> {
        let (done, resolved) = oneshot::channel();
        hotshard_link::resolve(address, move |addresses| drop(done.send(addresses)));
        let addresses = resolved.await.map_err(io::Error::other)??;
        let stream = connect_to_any(&addresses).await?;
        let (connection, found) = Self::open(stream, Side::Dialer, local, secret).await?;
        if found.role != remote {
            return Err(io::Error::other(format!("it is a {:?}, not a {remote:?}", found.role)));
        }
        Ok((connection, found))
    }

    pub async fn accept(
        stream: TcpStream,
        secret: Option<&Secret>,
    ) -> io::Result<(Self, Identity)> {
        Self::open(stream, Side::Acceptor, Role::Coordinator, secret).await
    }

    async fn open(
        stream: TcpStream,
        side: Side,
        role: Role,
        secret: Option<&Secret>,
    ) -> io::Result<(Self, Identity)> {
        stream.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        let mut out = Vec::new();
        let codec = Codec::start(side, Identity::anonymous(role), secret, &mut out);
        let connection = Self { stream, codec: Mutex::new(codec.into()) };
        connection.write(&out).await?;
        loop {
            out.clear();
            connection.read().await?;
            let step = connection.codec.lock().shake_hands(&mut out);
            let sent = connection.write(&out).await;
            let remote = step?;
            sent?;
            if let Some(remote) = remote {
                return Ok((connection, remote));
            }
        }
    }

    async fn read(&self) -> io::Result<()> {
        let mut count = None;
        while count.is_none() {
            self.stream.readable().await?;
            // A short read has emptied the socket. Saying so spares tokio a read that finds nothing.
            let read = self.stream.try_io(Interest::READABLE, || {
                let (bytes, is_full) = self.codec.lock().read(&self.stream)?;
                count = Some(bytes);
                if is_full { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
            });
            read.or_else(
                |it| if it.kind() == io::ErrorKind::WouldBlock { Ok(()) } else { Err(it) },
            )?;
        }
        if count == Some(0) { Err(LinkError::Closed.into()) } else { Ok(()) }
    }

    async fn write(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let socket = SockRef::from(&self.stream);
            let write = || socket.send_with_flags(bytes, libc::MSG_NOSIGNAL);
            bytes = &bytes[self.stream.async_io(Interest::WRITABLE, write).await?..];
        }
        Ok(())
    }

    pub fn peer_address(&self) -> io::Result<SocketAddr> {
        self.stream.peer_addr()
    }

    pub fn detach(self) -> io::Result<Detached> {
        Ok(Detached(self.stream.into_std()?, self.codec))
    }

    /// It may also be given several frames.
    pub async fn send_frame(&self, frame: &[u8]) -> io::Result<()> {
        let (mut scratch, piece) = (Vec::new(), self.codec.lock().piece());
        for piece in frame.chunks(piece) {
            let bytes = self.codec.lock().encode(piece, &mut scratch)?;
            self.write(bytes).await?;
        }
        hotshard_link::buffers::give_back(&mut scratch);
        Ok(())
    }

    /// It may be dropped without harm. Memory is taken as the bytes arrive, not on the word of the prefix.
    pub async fn receive_frame(&self, limit: usize) -> io::Result<Vec<u8>> {
        self.codec.lock().limit_bodies(limit);
        // Frames that came in one read would otherwise keep the thread from its other tasks.
        tokio::task::coop::consume_budget().await;
        loop {
            if let Some(body) = self.codec.lock().receive()? {
                return Ok(body.into());
            }
            self.read().await?;
        }
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send_frame(&framed(message)).await
    }

    /// It may be dropped without harm.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        postcard::from_bytes(&self.receive_frame(frame::MAX_CONTROL_BODY).await?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    pub async fn call<T: DeserializeOwned>(&mut self, message: &impl Serialize) -> io::Result<T> {
        self.send(message).await?;
        self.receive().await
    }

    /// Has a memory server run these verbs, and returns the last words of their results.
    pub async fn run<const N: usize>(&mut self, verbs: &[Verb<'_>]) -> io::Result<[u64; N]> {
        self.send_verbs(verbs).await?;
        let reply = self.receive_frame(1 + verbs.len() * size_of::<[u64; N]>()).await?;
        let words = reply.strip_prefix(&[DONE]).and_then(|it| it.as_chunks().0.last_chunk());
        words
            .map(|it| it.map(u64::from_le_bytes))
            .ok_or_else(|| io::Error::other("it refused a verb"))
    }

    async fn send_verbs(&mut self, verbs: &[Verb<'_>]) -> io::Result<()> {
        let mut request = Vec::new();
        let start = frame::begin(&mut request);
        verbs.iter().for_each(|verb| verb.encode(&mut request));
        frame::end(&mut request, start);
        self.send_frame(&request).await
    }

    /// The cluster that has claimed a memory server's region, or zero.
    pub async fn claim(&mut self) -> io::Result<u64> {
        let [cluster] = self.run(&[Verb::Read { offset: region::CLAIM, length: 8 }]).await?;
        Ok(cluster)
    }
}

/// Prefers the earlier addresses, but one that drops packets does not use up the caller's time.
async fn connect_to_any(mut untried: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.extend(untried.split_off_first().copied().map(connect));
        tokio::select! {
            biased;
            ended = attempts.next() => match ended {
                Some(Err(_)) if !attempts.is_empty() || !untried.is_empty() => {}
                Some(last) => return last,
                None => return Err(io::Error::other("the name has no address")),
            },
            () = tokio::time::sleep(HEAD_START), if !untried.is_empty() => {}
        }
    }
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = hotshard_link::tuned_socket(address)?;
    socket.set_nonblocking(true)?;
    TcpSocket::from_std_stream(socket.into()).connect(address).await
}

pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    let start = frame::begin(&mut buffer);
    let mut buffer =
        postcard::to_extend(message, buffer).expect("encoding into memory cannot fail");
    frame::end(&mut buffer, start);
    buffer
}

pub async fn within<T>(
    limit: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(limit, work).await.map_err(|_| io::ErrorKind::TimedOut)?
}
