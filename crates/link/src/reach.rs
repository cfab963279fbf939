//! Which of this host's addresses other hosts can dial.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

#[derive(Debug, thiserror::Error)]
#[error(
    "other hosts cannot dial {address}, and {peer} is on another host; give an address that they can reach"
)]
pub struct Unreachable {
    address: String,
    peer: String,
}

/// The host of a `host:port`.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// Whether this `host:port` takes whoever dials it to their own host. Other names are not looked up,
/// since many hosts resolve their own name to loopback, and their peers do not.
pub fn is_host_only(address: &str) -> bool {
    match host_of(address).parse::<IpAddr>() {
        Ok(ip) => ip.to_canonical().is_loopback() || ip.is_unspecified(),
        Err(_) => host_of(address).eq_ignore_ascii_case("localhost"),
    }
}

/// This host's end and the peer's, for each of the peer's addresses that there is a route to. It
/// waits for the resolver, and sends the peer nothing.
pub fn routes_to(peer: &str) -> impl Iterator<Item = (IpAddr, IpAddr)> + use<> {
    peer.to_socket_addrs().into_iter().flatten().filter_map(|remote| {
        let any: IpAddr = match remote {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((any, 0)).ok()?;
        socket.connect(remote).ok()?;
        Some((socket.local_addr().ok()?.ip().to_canonical(), remote.ip().to_canonical()))
    })
}

/// Refuses to give out an address that one of the `peers` could never dial.
pub fn check_reach(address: &str, peers: &[String]) -> Result<(), Unreachable> {
    let is_far = |(own, other): (IpAddr, IpAddr)| own != other && !own.is_loopback();
    match peers.iter().find(|peer| is_host_only(address) && routes_to(peer).any(is_far)) {
        Some(peer) => Err(Unreachable { address: address.to_owned(), peer: peer.clone() }),
        None => Ok(()),
    }
}
