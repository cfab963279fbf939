//! Waits until a process can open its ports, which a predecessor that has just been killed may still have.
//!
//! The kernel frees a dead process's memory before it closes its sockets, so a successor that is
//! started at once finds them taken. With a large region that lasts for seconds.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use crate::signals::Stop;

const PATIENCE: Duration = Duration::from_secs(10);

/// Returns once nothing listens on `address`, or when it gives up. Any fault is left to the real bind.
pub fn wait_until_free(address: SocketAddr, stop: &Stop) {
    let is_taken = || try_bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse);
    if is_taken() {
        tracing::warn!(%address, "the port is in use; waiting up to {PATIENCE:?} for it");
        let give_up = Instant::now() + PATIENCE;
        stop.wait_unless(|| !is_taken() || Instant::now() >= give_up);
    }
}

/// Every address of this host. That includes IPv6 if one socket can take both families.
pub fn everywhere() -> IpAddr {
    let has_both = || {
        let socket = Socket::new(Domain::IPV6, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)).into())?;
        io::Result::Ok(!socket.only_v6()?)
    };
    match has_both() {
        Ok(true) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// It does not listen, since the address may yet be refused for want of a credential.
fn try_bind(address: SocketAddr) -> io::Result<()> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())
}
