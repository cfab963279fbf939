//! How a node joins, and why it might not.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use hotshard_link::{ListenError, Secret};

use crate::Tuning;

/// What [`Store::join`](crate::Store::join) needs.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `host:port` of every coordinator.
    pub coordinators: Vec<String>,
    /// Where other nodes connect to this one. The default is a free port on loopback.
    pub listen: SocketAddr,
    /// The `host:port` that other nodes dial, if it is not `listen`.
    pub advertise: Option<String>,
    /// The cluster secret. It is required unless `listen` is on loopback.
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
    /// The most threads that the node keeps busy, from 1 to [`Self::MOST_THREADS`]. It needs only one.
    pub threads: usize,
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
    /// Other nodes would not know where to find this one.
    #[error("other nodes cannot dial {0}; listen on one address, or give an address to advertise")]
    NothingToAdvertise(SocketAddr),
    /// [`Config::threads`] is out of range.
    #[error("a node has from 1 to {most} threads, not {0}", most = Config::MOST_THREADS)]
    Threads(usize),
    /// The listener was refused or could not be bound.
    #[error(transparent)]
    Listen(#[from] ListenError),
    /// The operating system refused a thread or a descriptor.
    #[error("cannot start the node: {0}")]
    Io(#[from] io::Error),
}

impl Config {
    /// Each thread has a connection to each memory server, which takes 1,024 in all.
    pub const MOST_THREADS: usize = 8;

    /// The defaults, which suit a cluster on this machine.
    pub fn new(coordinators: impl IntoIterator<Item = impl ToString>) -> Self {
        Self {
            coordinators: coordinators.into_iter().map(|address| address.to_string()).collect(),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            advertise: None,
            secret: None,
            memory_budget: 1 << 30,
            no_shards: false,
            rack: None,
            remember_ids_for: crate::REMEMBER_IDS_FOR,
            threads: std::thread::available_parallelism().map_or(1, usize::from).min(2),
            tuning: Tuning::default(),
        }
    }

    /// Catches addresses that could never be dialled.
    pub(crate) fn check(&self) -> Result<(), JoinError> {
        if self.coordinators.is_empty() {
            return Err(JoinError::NoCoordinators);
        }
        if !(1..=Self::MOST_THREADS).contains(&self.threads) {
            return Err(JoinError::Threads(self.threads));
        }
        let mut addresses = self.coordinators.iter().chain(&self.advertise);
        if let Some(address) = addresses.find(|address| !is_host_and_port(address)) {
            return Err(JoinError::BadAddress(address.clone()));
        }
        if self.advertise.is_none() && self.listen.ip().is_unspecified() {
            return Err(JoinError::NothingToAdvertise(self.listen));
        }
        Ok(())
    }
}

fn is_host_and_port(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0)
    })
}
