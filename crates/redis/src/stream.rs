//! A client's socket of any kind, read and written without blocking.

use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use mio::net::{TcpStream, UnixStream};
use mio::{Interest, Registry, Token};

use crate::tls::Session;

/// The place of `tcpi_rcv_wnd`, the window that the client was last offered, in `tcp_info` since Linux 6.2.
const WINDOW_WORD: usize = 58;
/// A window of this many bytes outlasts the segments whose acknowledgement is still delayed.
const OPEN_WINDOW: u32 = 16 << 10;

pub enum Stream {
    Tcp(TcpStream),
    Unix(UnixStream),
    Tls(TcpStream, Session),
}

impl Stream {
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let both = Interest::READABLE | Interest::WRITABLE;
        if let Self::Tls(_, tls) = self {
            tls.token = token;
        }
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

    /// The address of this host that the client dialled, if it has one.
    pub fn local(&self) -> Option<IpAddr> {
        Some(socket2::SockRef::from(&self.socket()).local_addr().ok()?.as_socket()?.ip())
    }

    /// Whether a read that leaves room in its buffer has emptied the socket. A TLS read returns
    /// what was decrypted, whatever waits behind it.
    pub fn short_read_empties(&self) -> bool {
        !matches!(self, Self::Tls(..))
    }

    /// About how many bytes have arrived and are not read. With TLS it may count too many.
    pub fn unread(&mut self) -> usize {
        let decrypted = if let Self::Tls(_, tls) = self { tls.unread() } else { 0 };
        // A socket that cannot say has failed, and brings no more commands.
        rustix::io::ioctl_fionread(self.socket()).unwrap_or(0) as usize + decrypted
    }

    /// Whether the socket is known to have taken all that was sent since it was last read.
    pub fn has_had_room(&self) -> bool {
        // A Unix socket is bounded by its sender's buffer, which cannot be seen from here.
        let (Self::Tcp(socket) | Self::Tls(socket, _)) = self else { return false };
        let memory = words_of(socket, libc::SOL_SOCKET, libc::SO_MEMINFO);
        let [used, size, drops] =
            [libc::SK_MEMINFO_RMEM_ALLOC, libc::SK_MEMINFO_RCVBUF, libc::SK_MEMINFO_DROPS]
                .map(|field| memory[field as usize]);
        let window = words_of(socket, libc::IPPROTO_TCP, libc::TCP_INFO)[WINDOW_WORD];
        // The window stays open while half of the buffer is free, and short segments keep it so for longer. Drops
        // count probes and repeated segments too, so they matter only where the kernel shows no open window.
        window >= OPEN_WINDOW || drops == 0 && used < size / 2
    }

    /// The most bytes that can wait in it.
    pub fn capacity(&self) -> usize {
        socket2::SockRef::from(&self.socket()).recv_buffer_size().unwrap_or(0)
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
        match self {
            Self::Tcp(socket) => socket.read(buffer),
            Self::Unix(socket) => socket.read(buffer),
            Self::Tls(socket, tls) => tls.read(socket, buffer),
        }
    }

    /// Whether bytes that [`Stream::write`] took, or a handshake's, are still to be sent.
    pub fn has_unsent(&self) -> bool {
        matches!(self, Self::Tls(_, tls) if tls.has_unsent())
    }

    /// Writes as [`Write::write`] does, after the unsent bytes. It may take none of `bytes`.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(socket) => socket.write(bytes),
            Self::Unix(socket) => socket.write(bytes),
            Self::Tls(socket, tls) => tls.write(socket, bytes),
        }
    }

    /// Tells the client that nothing more will come.
    pub fn finish(&mut self) {
        // An error means that the client has gone, and needs no telling.
        _ = match self {
            Self::Tcp(socket) => socket.shutdown(Shutdown::Write),
            Self::Unix(socket) => socket.shutdown(Shutdown::Write),
            Self::Tls(socket, tls) => {
                tls.finish(socket).and_then(|()| socket.shutdown(Shutdown::Write))
            }
        };
    }
}

/// A socket's option that consists of words. Those that the kernel does not give are zero.
fn words_of(socket: &TcpStream, level: libc::c_int, name: libc::c_int) -> [u32; 64] {
    let mut words = [0; 64];
    let (at, mut length) = (words.as_mut_ptr().cast(), size_of_val(&words) as libc::socklen_t);
    // SAFETY: the socket is open, and at most `length` bytes are written.
    unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, at, &mut length) };
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_has_had_room_only_until_its_sender_must_wait() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut stream = Stream::Tcp(TcpStream::from_std(listener.accept().unwrap().0));
        sender.write_all(&[0; 4000]).unwrap();
        while stream.unread() < 4000 {
            std::thread::yield_now();
        }
        assert!(stream.has_had_room());
        sender.set_write_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
        while sender.write(&[0; 4000]).is_ok() {}
        assert!(!stream.has_had_room());
    }

    #[test]
    fn a_keep_alive_probe_is_no_sign_of_a_full_socket() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let sender = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = TcpStream::from_std(listener.accept().unwrap().0);
        let probes = socket2::TcpKeepalive::new().with_time(std::time::Duration::from_secs(1));
        socket2::SockRef::from(&sender).set_tcp_keepalive(&probes).unwrap();
        let drops = || {
            words_of(&socket, libc::SOL_SOCKET, libc::SO_MEMINFO)[libc::SK_MEMINFO_DROPS as usize]
        };
        for _ in (0..300).take_while(|_| drops() == 0) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let shows_window = words_of(&socket, libc::IPPROTO_TCP, libc::TCP_INFO)[WINDOW_WORD] > 0;
        assert!(!shows_window || Stream::Tcp(socket).has_had_room());
    }
}
