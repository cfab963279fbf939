//! TCP sockets that send at once.
//!
//! Where BBR is the default it would pace frames out, which only delays a short exchange. The kernel goes on
//! pacing a connection that has ever had BBR, so Reno must be chosen before the connection is made.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use socket2::{Domain, Socket, Type};

/// A listener passes it on to its connections. On a host that disallows Reno, they work with the default.
pub fn ask_for_reno(socket: impl AsFd) {
    use std::os::fd::AsRawFd;
    let name = std::env::var("TRIAL_CC").unwrap_or("reno".to_owned());
    rustix::net::sockopt::set_tcp_congestion(&socket, &name).unwrap();
    for option in std::env::var("TRIAL_OPTIONS").unwrap_or_default().split_terminator(',') {
        let it = Vec::from_iter(option.split(':').map(|it| it.parse::<i32>().unwrap()));
        let value = (&raw const it[2]).cast();
        // SAFETY: the value is an int that outlives the call.
        assert_eq!(unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), it[0], it[1], value, 4) }, 0);
    }
}

/// A socket from which to connect to `address`.
pub fn unpaced_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    ask_for_reno(&socket);
    Ok(socket)
}
