//! An authenticated TCP connection on tokio that carries one message in each frame.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hotshard_link::{Secret, start_handshake};
use hotshard_wire::handshake::{self, Side};
use hotshard_wire::verb::{DONE, Verb};
use hotshard_wire::{Identity, Role, frame, region};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;

/// The kernel closes a connection whose far end has vanished after a few of these.
const KEEPALIVE: Duration = Duration::from_secs(2);
/// How long one of a name's addresses is tried alone, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(50);

pub struct Connection(BufReader<TcpStream>);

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

    /// Reads unbuffered, so that nothing past the handshake is taken from the socket.
    async fn open(
        mut stream: TcpStream,
        side: Side,
        role: Role,
        secret: Option<&Secret>,
    ) -> io::Result<(Self, Identity)> {
        stream.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        let mut out = Vec::new();
        let mut handshake = start_handshake(side, Identity::anonymous(role), secret, &mut out);
        stream.write_all(&out).await?;
        loop {
            out.clear();
            let body = read_frame(&mut stream, handshake::MAX_BODY).await?;
            let step = handshake.receive(&body, &mut out);
            stream.write_all(&out).await?;
            if let Some(remote) = step.map_err(io::Error::other)? {
                return Ok((Self(BufReader::new(stream)), remote));
            }
        }
    }

    pub fn peer_address(&self) -> io::Result<SocketAddr> {
        self.0.get_ref().peer_addr()
    }

    /// Frees a connection from which nothing has been received yet for use on another thread.
    pub fn detach(self) -> io::Result<std::net::TcpStream> {
        self.0.into_inner().into_std()
    }

    pub async fn send_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.write_all(frame).await
    }

    pub async fn receive_frame(&mut self, limit: usize) -> io::Result<Vec<u8>> {
        read_frame(&mut self.0, limit).await
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send_frame(&framed(message)).await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        read_message(&mut self.0, frame::MAX_CONTROL_BODY).await
    }

    pub async fn call<T: DeserializeOwned>(&mut self, message: &impl Serialize) -> io::Result<T> {
        self.send(message).await?;
        self.receive().await
    }

    /// Returns once something can be received. It may be dropped without harm.
    pub async fn readable(&mut self) -> io::Result<()> {
        self.0.fill_buf().await.map(drop)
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

pub async fn read_message<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<T> {
    postcard::from_bytes(&read_frame(reader, limit).await?)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// Memory is taken as the bytes arrive, not on the word of the prefix.
pub async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<Vec<u8>> {
    let length = reader.read_u32_le().await? as usize;
    if length > limit {
        let why = format!("a frame of {length} bytes is over the limit of {limit}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    let mut body = Vec::with_capacity(length.min(1 << 16));
    if reader.take(length as u64).read_to_end(&mut body).await? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(body)
}

pub async fn within<T>(
    limit: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(limit, work).await.map_err(|_| io::ErrorKind::TimedOut)?
}
