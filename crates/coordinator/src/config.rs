//! What one coordinator is told when it starts.

use std::net::SocketAddr;
use std::path::PathBuf;

use hotshard_link::Secret;

use crate::{ClusterConfig, Error};

#[derive(Clone, Debug)]
pub struct Config {
    /// This coordinator's place in `coordinators`, from zero.
    pub id: u64,
    /// The `host:port` of all 1, 3 or 5 coordinators, in the same order on each of them. A name is
    /// looked up again at every connection, which uses the last answer and does not wait.
    pub coordinators: Vec<String>,
    /// Any address but loopback needs a secret.
    pub listen: SocketAddr,
    /// The folder for the log and the snapshot. It is created if it is missing.
    pub data: PathBuf,
    pub secret: Option<Secret>,
    /// If there is one, requests that can destroy data need it too.
    pub admin_secret: Option<Secret>,
    /// The operator's word that `data` is just as this coordinator left it, so that it need not
    /// wait for the others. Vouching for an older copy can lose the map's newest changes.
    pub vouch: bool,
    pub rack: Option<hotshard_map::Rack>,
    /// Used if this coordinator is the one that creates the cluster.
    pub cluster: ClusterConfig,
}

impl Config {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let count = self.coordinators.len();
        if ![1, 3, 5].contains(&count) {
            return Err(Error::Count(count));
        }
        if self.id >= count as u64 {
            return Err(Error::Id { id: self.id, count });
        }
        for (place, address) in self.coordinators.iter().enumerate() {
            check_address(address)?;
            if self.coordinators[..place].contains(address) {
                return Err(Error::Repeated(address.clone()));
            }
        }
        self.cluster.servers.iter().try_for_each(|address| check_address(address))?;
        Ok(self.cluster.check()?)
    }

    pub(crate) fn voters(&self) -> u8 {
        self.coordinators.len() as u8
    }
}

/// Checks the form only: a name may not resolve until its host is up.
pub(crate) fn check_address(address: &str) -> Result<(), Error> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(Error::Address(address.to_owned())),
    }
}
