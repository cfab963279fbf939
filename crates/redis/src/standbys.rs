//! The Redis ports of the other nodes, which cluster clients turn to when this one is gone.

use std::io;
use std::net::IpAddr;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hotshard_client::Store;

const REFRESH: Duration = Duration::from_millis(250);

/// A host and a port, as cluster clients are told them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// An IPv6 address has no brackets.
    pub host: String,
    pub port: u16,
}

impl Endpoint {
    pub fn parse(address: &str) -> Option<Self> {
        let (host, port) = address.rsplit_once(':')?;
        let host = host.trim_start_matches('[').trim_end_matches(']').to_owned();
        let is_word = !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_graphic());
        Some(Self { host, port: port.parse().ok().filter(|&port| port != 0 && is_word)? })
    }

    fn ip(&self) -> Option<IpAddr> {
        self.host.parse().ok()
    }
}

/// Where the clients of the node at `own` reach the Redis port of the node at `node`, if they can.
fn reachable(own: &str, node: &str, redis: &str) -> Option<Endpoint> {
    let (own, node, redis) =
        (Endpoint::parse(own)?, Endpoint::parse(node)?, Endpoint::parse(redis)?);
    match redis.ip() {
        Some(ip) if ip.is_unspecified() => Some(Endpoint { host: node.host, ..redis }),
        Some(ip) if ip.is_loopback() && node.host != own.host => None,
        _ => Some(redis),
    }
}

/// Follows the map from a thread of its own, since a look at that waits for the node.
pub struct Standbys {
    known: Arc<Mutex<Vec<Endpoint>>>,
    follower: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Standbys {
    pub fn follow(store: Store) -> io::Result<Self> {
        let (known, (stop, stopped)) = (Arc::<Mutex<Vec<Endpoint>>>::default(), mpsc::channel());
        let shown = known.clone();
        let thread = thread::Builder::new().name("hotshard-peers".into()).spawn(move || {
            loop {
                if let Some(found) = look(&store) {
                    *shown.lock().unwrap_or_else(PoisonError::into_inner) = found;
                }
                if stopped.recv_timeout(REFRESH) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self { known, follower: Some((stop, thread)) })
    }

    /// All ports as the map has them, with this node's own first.
    pub fn get(&self) -> Vec<Endpoint> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Nothing while this node is no member, so that its clients still hear of the last ones.
fn look(store: &Store) -> Option<Vec<Endpoint>> {
    let members = store.with_map(|map| map.members.clone())?;
    let own = &members.get(&store.status().incarnation?)?.applicant;
    let active = members.values().filter(|it| it.is_active()).map(|it| &it.applicant);
    let all = [own].into_iter().chain(active.filter(|it| it.address != own.address));
    let ports = all.map(|it| reachable(&own.address, &it.address, it.redis_address.as_ref()?));
    let ports = Vec::from_iter(ports);
    ports[0].is_some().then(|| ports.into_iter().flatten().collect())
}

impl Drop for Standbys {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.follower.take() {
            drop(stop);
            // A panic has been reported already.
            _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_named_only_as_this_nodes_clients_can_reach_it() {
        let named = |node, redis| {
            reachable("10.0.0.1:7000", node, redis).map(|it| format!("{} {}", it.host, it.port))
        };
        assert_eq!(named("10.0.0.2:7000", "0.0.0.0:6379").unwrap(), "10.0.0.2 6379");
        assert_eq!(named("[fd00::2]:7000", "[::]:6379").unwrap(), "fd00::2 6379");
        assert_eq!(named("10.0.0.2:7000", "redis-2.example:6380").unwrap(), "redis-2.example 6380");
        assert_eq!(named("10.0.0.1:7001", "127.0.0.1:6380").unwrap(), "127.0.0.1 6380");
        assert_eq!(named("10.0.0.2:7000", "127.0.0.1:6379"), None);
        assert_eq!(named("10.0.0.2:7000", "0.0.0.0:0"), None);
    }
}
