//! Learns from a primary which of its keys change.

use std::mem;
use std::time::Instant;

use anyhow::{Context, Result};
use indexmap::IndexSet;
use parking_lot::Mutex;
use redis::{FromRedisValue, PushKind, Value, cmd};

use super::server::Server;

/// Beyond this, the names of changed keys are dropped, and all keys are compared anew.
const MOST_BYTES: usize = 256 << 20;
/// What a name takes besides its own bytes.
const KEY_OVERHEAD: usize = 64;

#[derive(Default)]
pub struct Changes {
    pub keys: IndexSet<Vec<u8>>,
    bytes: usize,
    /// When the last of them was told.
    pub last: Option<Instant>,
    /// Every change before this time is among these or earlier ones.
    pub until: Option<Instant>,
}

pub struct Tracker(Server);

impl Tracker {
    /// The server must speak RESP3. Every change after this returns will be told.
    pub fn start(mut server: Server) -> Result<Self> {
        server.ask::<()>(cmd("CLIENT").arg(("TRACKING", "ON", "BCAST")))?;
        // A server drops a subscriber that stops reading. For any other client it would fill its memory.
        server.ask::<Value>(cmd("SUBSCRIBE").arg("__redis__:invalidate"))?;
        Ok(Self(server))
    }

    /// Adds all changes up to now. A server tells of a change before it takes any later command.
    pub fn catch_up(&mut self, changes: &Mutex<Changes>) -> Result<()> {
        let asked = Instant::now();
        self.0.send(&cmd("PING").get_packed_command())?;
        while let Some(Value::Push { kind, data }) = self.0.receive()? {
            for list in data.into_iter().filter(|_| kind == PushKind::Invalidate) {
                let keys = Option::<Vec<Vec<u8>>>::from_redis_value(list)
                    .context("a list of changed keys cannot be read")?;
                let mut changes = changes.lock();
                changes.last = Some(Instant::now());
                for key in keys.ok_or_else(|| self.0.setback("was flushed"))? {
                    let bytes = key.len() + KEY_OVERHEAD;
                    changes.bytes += bytes * usize::from(changes.keys.insert(key));
                }
                if changes.bytes > MOST_BYTES {
                    return Err(self.0.setback("changes faster than it can be copied"));
                }
            }
        }
        changes.lock().until = Some(asked);
        Ok(())
    }
}

impl Changes {
    pub fn take(&mut self) -> Self {
        mem::replace(self, Self { until: self.until, ..Self::default() })
    }
}
