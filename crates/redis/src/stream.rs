//! A client's socket of any kind, read and written without blocking.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use mio::net::{TcpStream, UnixStream};
use mio::{Interest, Registry, Token};
use rustls::ServerConnection;

pub enum Stream {
    Tcp(TcpStream),
    Unix(UnixStream),
    Tls(TcpStream, Box<ServerConnection>),
}

impl Stream {
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let both = Interest::READABLE | Interest::WRITABLE;
        match self {
            Self::Tcp(socket) | Self::Tls(socket, _) => registry.register(socket, token, both),
            Self::Unix(socket) => registry.register(socket, token, both),
        }
    }

    /// The client's address, if it has one.
    pub fn peer(&self) -> Option<SocketAddr> {
        match self {
            Self::Tcp(socket) | Self::Tls(socket, _) => socket.peer_addr().ok(),
            Self::Unix(_) => None,
        }
    }

    /// Whether a read that leaves room in its buffer has emptied the socket. A TLS read returns
    /// what was decrypted, whatever waits behind it.
    pub fn short_read_empties(&self) -> bool {
        !matches!(self, Self::Tls(..))
    }

    /// About how many bytes have arrived and are not read. With TLS it may count too many.
    pub fn unread(&mut self) -> usize {
        let decrypted = match self {
            Self::Tls(_, tls) => {
                tls.process_new_packets().map_or(0, |state| state.plaintext_bytes_to_read())
            }
            _ => 0,
        };
        // A socket that cannot say has failed, and brings no more commands.
        rustix::io::ioctl_fionread(self.socket()).unwrap_or(0) as usize + decrypted
    }

    /// Whether a client that has only just been accepted can have sent commands.
    pub fn begins_with_commands(&self) -> bool {
        !matches!(self, Self::Tls(..))
    }

    pub fn is_handshaking(&self) -> bool {
        matches!(self, Self::Tls(_, tls) if tls.is_handshaking())
    }

    /// About how many bytes the kernel has taken and the client has yet to get.
    pub fn undelivered(&self) -> usize {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and this request writes one integer. If it fails, nothing
        // can be delivered any more.
        unsafe { libc::ioctl(self.socket().as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
        bytes as usize
    }

    fn socket(&self) -> BorrowedFd<'_> {
        match self {
            Self::Tcp(socket) | Self::Tls(socket, _) => socket.as_fd(),
            Self::Unix(socket) => socket.as_fd(),
        }
    }

    /// Reads as [`Read::read`] does. `Interrupted` means that nothing came but there may be more.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (socket, tls) = match self {
            Self::Tcp(socket) => return socket.read(buffer),
            Self::Unix(socket) => return socket.read(buffer),
            Self::Tls(socket, tls) => (socket, tls),
        };
        if tls.wants_read() {
            tls.read_tls(socket)?;
            if let Err(error) = tls.process_new_packets() {
                // The alert tells the client what was wrong, if it can be sent at once.
                _ = tls.write_tls(socket);
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
        }
        match tls.reader().read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(ErrorKind::Interrupted.into())
            }
            result => result,
        }
    }

    /// Whether bytes that [`Stream::write`] took, or a handshake's, are still to be sent.
    pub fn has_unsent(&self) -> bool {
        matches!(self, Self::Tls(_, tls) if tls.wants_write())
    }

    /// Writes as [`Write::write`] does, after the unsent bytes. It may take none of `bytes`.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (socket, tls) = match self {
            Self::Tcp(socket) => return socket.write(bytes),
            Self::Unix(socket) => return socket.write(bytes),
            Self::Tls(socket, tls) => (socket, tls),
        };
        let taken = tls.writer().write(bytes)?;
        match tls.write_tls(socket) {
            Err(error) if taken == 0 => Err(error),
            // An error comes again at the next call, once the caller knows what was taken.
            _ => Ok(taken),
        }
    }

    /// Tells the client that nothing more will come.
    pub fn finish(&mut self) {
        // An error means that the client has gone, and needs no telling.
        _ = match self {
            Self::Tcp(socket) => socket.shutdown(Shutdown::Write),
            Self::Unix(socket) => socket.shutdown(Shutdown::Write),
            Self::Tls(socket, tls) => {
                tls.send_close_notify();
                tls.write_tls(socket).and_then(|_| socket.shutdown(Shutdown::Write))
            }
        };
    }
}
