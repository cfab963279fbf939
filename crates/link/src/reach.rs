//! Which of this host's addresses other hosts can dial.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// Name servers that have not answered by then count as having no address.
const NAME_WAIT: Duration = Duration::from_secs(1);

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

/// This host's end and the peer's.
pub type Route = (IpAddr, IpAddr);

/// For each peer, the routes to those of its addresses that have one. It looks all names up at once, waits only briefly
/// for that, and sends the peers nothing.
pub fn routes_to(peers: &[impl AsRef<str>]) -> Vec<Vec<Route>> {
    let ((sender, found), deadline) = (mpsc::channel(), Instant::now() + NAME_WAIT);
    for (nth, sender) in std::iter::repeat_n(sender, peers.len()).enumerate() {
        crate::resolve(peers[nth].as_ref(), move |addresses| _ = sender.send((nth, addresses)));
    }
    let mut routes = vec![Vec::new(); peers.len()];
    while let Ok((nth, addresses)) = found.recv_timeout(deadline - Instant::now()) {
        routes[nth].extend(addresses.into_iter().flatten().filter_map(route_to));
    }
    routes
}

pub fn route_to(remote: SocketAddr) -> Option<Route> {
    let any: IpAddr = match remote {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(remote).ok()?;
    Some((socket.local_addr().ok()?.ip().to_canonical(), remote.ip().to_canonical()))
}

/// Refuses to give out an address that one of the `peers` could never dial.
pub fn check_reach(address: &str, peers: &[String]) -> Result<(), Unreachable> {
    let is_far = |(own, other): &Route| own != other && !own.is_loopback();
    let routes = if is_host_only(address) { routes_to(peers) } else { Vec::new() };
    match peers.iter().zip(routes).find(|(_, routes)| routes.iter().any(is_far)) {
        Some((peer, _)) => Err(Unreachable { address: address.to_owned(), peer: peer.clone() }),
        None => Ok(()),
    }
}
