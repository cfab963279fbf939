//! Reads a coordinator's wall clock, which every grant shows, even one that gives no lease.

use std::io;
use std::time::Duration;

use hotshard_format::ids::MapVersion;
use hotshard_format::time::UnixMillis;
use hotshard_link::Secret;
use hotshard_map::{Renewal, ToCoordinator, ToNode};
use hotshard_wire::Role;
use tokio::runtime::{Builder, Runtime};

use crate::connection::{Connection, within};

const LIMIT: Duration = Duration::from_millis(700);

/// A link to one coordinator. Its methods block, and must not be called from async code.
pub struct WallClock {
    link: Connection,
    leading: Option<bool>,
    runtime: Runtime,
}

impl WallClock {
    pub fn connect(address: &str, secret: Option<&Secret>) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let dial = Connection::dial(address, Role::Node, Role::Coordinator, secret);
        let (link, _) = runtime.block_on(within(LIMIT, dial))?;
        Ok(Self { link, leading: None, runtime })
    }

    /// What the clock showed at some moment during this call. After an error, connect again.
    pub fn read(&mut self) -> io::Result<UnixMillis> {
        // One that claims to have every version is sent no part of the map.
        let renewal = Renewal { have: MapVersion(u64::MAX), ..Renewal::default() };
        let ask = ToCoordinator::Renew(renewal);
        match self.runtime.block_on(within(LIMIT, self.link.call(&ask)))? {
            // A new leader sends a grant unasked, which may be older than this call.
            ToNode::Grant(grant) if *self.leading.get_or_insert(grant.leading) == grant.leading => {
                Ok(grant.wall)
            }
            _ => Err(io::Error::other("the coordinator's role changed")),
        }
    }
}
