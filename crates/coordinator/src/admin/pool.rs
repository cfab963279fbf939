//! Reads a memory server's region, for a command that must see what no node will serve.

use std::io;
use std::time::Duration;

use hotshard_link::Secret;
use hotshard_map::Server;
use hotshard_wire::Role;
use tokio::runtime::{Builder, Runtime};

use crate::connection::{Connection, within};

const LIMIT: Duration = Duration::from_secs(10);

/// A link to one memory server. Its methods block, and must not be called from async code.
pub struct RegionReader {
    link: Connection,
    runtime: Runtime,
}

impl RegionReader {
    /// The server closes a link that is silent for a while.
    pub fn connect(server: &Server, secret: Option<&Secret>) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let dial = Connection::dial(&server.address, Role::Admin, Role::MemoryServer, secret);
        let (link, found) = runtime.block_on(within(LIMIT, dial))?;
        if found.incarnation != server.incarnation {
            return Err(io::Error::other("another process has taken its place"));
        }
        Ok(Self { link, runtime })
    }

    /// After an error, connect again.
    pub fn read(&mut self, offset: u64, length: u32) -> io::Result<Vec<u8>> {
        self.runtime.block_on(within(LIMIT, self.link.read(offset, length)))
    }
}
