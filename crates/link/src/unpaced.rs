//! TCP sockets that send at once.
//!
//! Where BBR is the default it would pace frames out, which only delays a short exchange. The kernel goes on
//! pacing a connection that has ever had BBR, so Reno must be chosen before the connection is made.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use socket2::{Domain, Socket, Type};

/// A listener passes it on to its connections. On a host that disallows Reno, they work with the default.
pub(crate) fn ask_for_reno(socket: impl AsFd) {
    _ = rustix::net::sockopt::set_tcp_congestion(socket, "reno");
}

/// A socket from which to connect to `address`.
pub fn unpaced_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    ask_for_reno(&socket);
    Ok(socket)
}
