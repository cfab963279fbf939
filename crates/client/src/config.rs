//! How a node joins, and why it might not.

use std::cell::LazyCell;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::time::Duration;

use hotshard_link::{
    ListenError, Secret, Unreachable, check_reach, host_of, is_host_only, routes_to,
};

use crate::Tuning;

/// What [`Store::join`](crate::Store::join) needs.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `host:port` of every coordinator.
    pub coordinators: Vec<String>,
    /// Where other nodes connect to this one. The default is a free port, on the address that faces
    /// the coordinators.
    pub listen: SocketAddr,
    /// The `host:port` that other nodes dial, if it is not `listen`.
    pub advertise: Option<String>,
    /// Where this process takes Redis cluster clients, if it does. Other nodes name that to theirs.
    pub redis_address: Option<String>,
    /// The cluster secret. It is required unless `listen` is on loopback. Keep a clone, to [change](Secret::reload) it.
    pub secret: Option<Secret>,
    /// The most bytes for index, ids, value cache and copies together. The default is 1 GiB.
    pub memory_budget: u64,
    /// Steward no shards, and use the memory only for copies. Other nodes then never wait for this
    /// one.
    // It is off because some nodes must hold the shards, and suits a bidder whose cores are
    // crowded. See journal/design/lookups/cores.md.
    pub no_shards: bool,
    /// For how long at least an id of [`spend_once`](crate::Store::spend_once) or
    /// [`increment_once`](crate::Store::increment_once) is remembered. The default is a minute. The
    /// setting of the key's steward counts, so give every node the same.
    pub remember_ids_for: Duration,
    /// The rack or zone in which this node runs, so that `status` can tell what its loss would take.
    pub rack: Option<crate::Rack>,
    /// Settings for unusual networks.
    pub tuning: Tuning,
}

/// Why a node did not start.
#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    /// The list of coordinators is empty.
    #[error("no coordinators were given")]
    NoCoordinators,
    /// A coordinator's or the advertised address has the wrong form.
    #[error("{0:?} is not an address of the form host:port")]
    BadAddress(String),
    /// Other nodes would not know where to find this one, since it listens on IPv4 and the coordinators are on IPv6.
    #[error(
        "no coordinator is reached over IPv4, so this host's address is unknown; listen on one address and not on {0}, or give one to advertise"
    )]
    NothingToAdvertise(SocketAddr),
    /// The node's address is on loopback, and a coordinator is on another host.
    #[error(transparent)]
    Unreachable(#[from] Unreachable),
    /// The listener was refused or could not be bound.
    #[error(transparent)]
    Listen(#[from] ListenError),
    /// The operating system refused a thread or a descriptor.
    #[error("cannot start the node: {0}")]
    Io(#[from] io::Error),
}

impl Config {
    /// The default of [`listen`](Self::listen), which leaves the choice to the node.
    pub const ANY_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

    /// The defaults. A cluster on several hosts also needs its [`secret`](Self::secret).
    pub fn new(coordinators: impl IntoIterator<Item = impl ToString>) -> Self {
        Self {
            coordinators: coordinators.into_iter().map(|address| address.to_string()).collect(),
            listen: Self::ANY_ADDRESS,
            advertise: None,
            redis_address: None,
            secret: None,
            memory_budget: 1 << 30,
            no_shards: false,
            rack: None,
            remember_ids_for: crate::REMEMBER_IDS_FOR,
            tuning: Tuning::default(),
        }
    }

    /// Catches addresses that could never be dialled.
    pub(crate) fn check(&self) -> Result<(), JoinError> {
        if self.coordinators.is_empty() {
            return Err(JoinError::NoCoordinators);
        }
        let mut addresses = self.coordinators.iter().chain(&self.advertise);
        if let Some(address) = addresses.find(|address| port_of(address).is_none()) {
            return Err(JoinError::BadAddress(address.clone()));
        }
        Ok(())
    }

    /// Opens the node's port. Also returns the address that other nodes are to dial, unless no coordinator can be
    /// resolved and routed to yet. The first link to one then [shows it](address_facing).
    pub(crate) fn bind(&self) -> Result<(TcpListener, Option<String>), JoinError> {
        let open = |address| hotshard_link::listen(address, self.secret.as_ref());
        // A name that has not resolved may yet lead to either family.
        let open_both = |listen: SocketAddr| {
            let both = (self.listen == Self::ANY_ADDRESS)
                .then(|| open((Ipv6Addr::UNSPECIFIED, listen.port()).into()).ok())
                .flatten()
                .filter(|it| rustix::net::sockopt::ipv6_v6only(it) == Ok(false));
            both.map_or_else(|| open(listen), Ok)
        };
        let names = Vec::from_iter(
            self.advertise.as_ref().map_or(&self.coordinators[..], std::slice::from_ref),
        );
        let routes = LazyCell::new(|| routes_to(&names));
        let routes_to = |name: &str| {
            names.iter().position(|it| *it == name).map_or(Vec::new(), |nth| routes[nth].clone())
        };
        let has_route = || routes.iter().any(|routes| !routes.is_empty());
        let (listen, host) = match self.choose(routes_to) {
            Err(_) if !has_route() => return Ok((open_both(self.listen)?, None)),
            chosen => chosen?,
        };
        let is_unsure =
            self.advertise.is_some() && self.listen == Self::ANY_ADDRESS && !has_route();
        let listener = if is_unsure { open_both(listen) } else { open(listen) }?;
        let bound = listener.local_addr()?;
        let address = match (&self.advertise, host) {
            (Some(given), _) => given.clone(),
            (None, Some(host)) => with_port(&host, bound.port()),
            (None, None) => bound.to_string(),
        };
        // Without a secret no other host lets it in, and the handshake says so.
        if self.secret.is_some() {
            check_reach(&address, &self.coordinators)?;
        }
        Ok((listener, Some(address)))
    }

    /// Where to listen, and the host to give out if neither that nor `advertise` says it.
    fn choose<R: IntoIterator<Item = (IpAddr, IpAddr)>>(
        &self,
        routes_to: impl Fn(&str) -> R,
    ) -> Result<(SocketAddr, Option<String>), JoinError> {
        let (listen, is_default) = (self.listen, self.listen == Self::ANY_ADDRESS);
        match self.advertise.as_deref().and_then(|it| Some((it, port_of(it)?))) {
            Some((given, port)) if is_default => {
                let ends = Vec::from_iter(routes_to(given));
                let is_ipv6 = host_of(given).contains(':')
                    || !ends.is_empty() && ends.iter().all(|(_, it)| it.is_ipv6());
                let any = if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { listen.ip() };
                return Ok(((any, port).into(), None));
            }
            None if is_default && self.secret.is_none() => {
                return Ok(((Ipv4Addr::LOCALHOST, 0).into(), None));
            }
            None if listen.ip().is_unspecified() => {}
            _ => return Ok((listen, None)),
        }
        let routes = self
            .coordinators
            .iter()
            .flat_map(|peer| routes_to(peer).into_iter().map(move |(own, _)| (own, peer)));
        let (own, peer) = routes
            .filter(|(own, _)| is_default || listen.is_ipv6() || own.is_ipv4())
            .min_by_key(|(own, _)| own.is_loopback())
            .ok_or(JoinError::NothingToAdvertise(listen))?;
        Ok(if is_own_name(peer, own) {
            (listen, Some(host_of(peer).to_owned()))
        } else if is_default {
            ((own, 0).into(), None)
        } else {
            (listen, Some(own.to_string()))
        })
    }
}

/// Whether the `peer` that is reached from `own` goes by this host's name, which leads to loopback only from here.
fn is_own_name(peer: &str, own: IpAddr) -> bool {
    own.is_loopback() && !is_host_only(peer)
}

/// What a node that is `bound` to all addresses gives out, if it reaches `coordinator` from `own`.
pub(crate) fn address_facing(
    coordinator: &str,
    own: IpAddr,
    bound: SocketAddr,
) -> Result<String, JoinError> {
    if is_own_name(coordinator, own) {
        Ok(with_port(host_of(coordinator), bound.port()))
    } else if bound.is_ipv6() || own.is_ipv4() {
        Ok(SocketAddr::new(own, bound.port()).to_string())
    } else {
        Err(JoinError::NothingToAdvertise(bound))
    }
}

fn with_port(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// `None` unless it has the form `host:port`.
fn port_of(address: &str) -> Option<u16> {
    let (host, port) = address.rsplit_once(':')?;
    port.parse().ok().filter(|&port| port != 0 && !host.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gives_out_an_address_that_other_hosts_can_dial() {
        let routes_to = |peer: &str| {
            let ends = match host_of(peer) {
                "far" => ["10.0.0.5", "10.0.0.1"],
                "six" => ["fd00::5"; 2],
                "own" | "localhost" => ["127.0.0.1"; 2],
                _ => return None,
            };
            Some(ends.map(|ip| ip.parse().unwrap()).into())
        };
        let choose = |coordinators: &str, listen: &str, advertise: Option<&str>| {
            let config = Config {
                listen: listen.parse().unwrap_or(Config::ANY_ADDRESS),
                advertise: advertise.map(str::to_owned),
                secret: Secret::new(b"a secret that is long enough").ok(),
                ..Config::new(coordinators.split(','))
            };
            let (listen, host) = config.choose(routes_to).ok()?;
            Some(format!("{listen} {}", host.unwrap_or_default()))
        };
        assert_eq!(choose("localhost:1", "", None).unwrap(), "127.0.0.1:0 ");
        assert_eq!(choose("own:1,gone:1,far:1", "", None).unwrap(), "10.0.0.5:0 ");
        assert_eq!(choose("own:1", "", None).unwrap(), "0.0.0.0:0 own");
        assert_eq!(choose("far:1", "0.0.0.0:7300", None).unwrap(), "0.0.0.0:7300 10.0.0.5");
        assert_eq!(choose("gone:1", "", Some("own:7300")).unwrap(), "0.0.0.0:7300 ");
        assert_eq!(choose("gone:1", "", Some("[fd00::5]:7300")).unwrap(), "[::]:7300 ");
        assert_eq!(choose("gone:1", "", Some("six:7300")).unwrap(), "[::]:7300 ");
        assert_eq!(choose("gone:1", "", None), None);
    }

    #[test]
    fn a_node_that_began_with_no_route_gives_out_the_end_of_its_first_link() {
        let facing = |own: &str, bound: &str| {
            address_facing("name:1", own.parse().unwrap(), bound.parse().unwrap()).ok()
        };
        assert_eq!(facing("10.0.0.5", "[::]:9").unwrap(), "10.0.0.5:9");
        assert_eq!(facing("fd00::5", "[::]:9").unwrap(), "[fd00::5]:9");
        assert_eq!(facing("127.0.0.1", "0.0.0.0:9").unwrap(), "name:9");
        assert_eq!(facing("fd00::5", "0.0.0.0:9"), None);
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "other hosts cannot dial")]
    fn a_node_that_is_told_localhost_can_be_dialled_from_other_hosts() {
        let secret = Secret::new(b"a secret that is long enough").ok();
        let config = Config { secret, ..Config::new(["localhost:1"]) };
        let (listen, _) = config.choose(|_| Some([Ipv4Addr::LOCALHOST.into(); 2].into())).unwrap();
        assert!(!listen.ip().is_loopback(), "other hosts cannot dial {listen}");
    }
}
