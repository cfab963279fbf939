//! The listening sockets.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use mio::net::{TcpListener, UnixListener, UnixStream};
use mio::{Interest, Registry, Token};
use rustix::process::{Resource, getrlimit};
use rustls::{ServerConfig, ServerConnection};
use socket2::{SockRef, TcpKeepalive};

use crate::config::{Config, ServeError};
use crate::stream::Stream;
use crate::tls::{Session, Signer};

const BACKLOG: i32 = 1024;
/// Probes find clients whose host has gone, which would otherwise hold their places for ever.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(300));

pub struct Listener {
    tcp: TcpListener,
    pub tls: Option<(Arc<ServerConfig>, Signer)>,
    unix: Option<(UnixListener, PathBuf)>,
}

impl Listener {
    pub fn bind(
        config: &Config,
        tls: Option<(Arc<ServerConfig>, Signer)>,
    ) -> Result<Self, ServeError> {
        let tcp = bind_tcp(config.listen)
            .map_err(|error| ServeError::Listen { place: config.listen.to_string(), error })?;
        let unix = config.unix_socket.as_ref().map(|path| match bind_unix(path) {
            Ok(socket) => Ok((socket, path.clone())),
            Err(error) => Err(ServeError::Listen { place: format!("{path:?}"), error }),
        });
        Ok(Self { tcp, tls, unix: unix.transpose()? })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        if let Some((socket, _)) = &mut self.unix {
            registry.register(socket, token, Interest::READABLE)?;
        }
        registry.register(&mut self.tcp, token, Interest::READABLE)
    }

    /// A new client from either socket, or `WouldBlock`.
    pub fn accept(&self) -> io::Result<Stream> {
        if let Some(Ok((socket, _))) = self.unix.as_ref().map(|(socket, _)| socket.accept()) {
            return Ok(Stream::Unix(socket));
        }
        let (socket, _) = self.tcp.accept()?;
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        let Some((config, signer)) = &self.tls else { return Ok(Stream::Tcp(socket)) };
        let tls = ServerConnection::new(config.clone()).map_err(io::Error::other)?;
        Ok(Stream::Tls(socket, Session::new(tls, signer)))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Some((_, path)) = &self.unix {
            _ = fs::remove_file(path);
        }
    }
}

fn bind_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpListener::bind(address)?;
    // A connection that begins with BBR, where that is the default, has its replies paced out for good.
    // A host that does not allow Reno is served all the same.
    _ = SockRef::from(&socket).set_tcp_congestion(b"reno");
    SockRef::from(&socket).listen(BACKLOG)?;
    Ok(socket)
}

/// Takes the place of a socket that a dead process left, but of no live one and no other file.
fn bind_unix(path: &Path) -> io::Result<UnixListener> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    let refused = |error: io::Error| error.kind() == ErrorKind::ConnectionRefused;
    if is_socket && UnixStream::connect(path).is_err_and(refused) {
        fs::remove_file(path)?;
    }
    UnixListener::bind(path)
}

/// How many files the process may have open.
pub fn open_files() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}
