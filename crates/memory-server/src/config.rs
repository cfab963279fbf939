//! How a memory server is set up, and why it might not start.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytesize::ByteSize;
use hotshard_link::{ListenError, Secret};
use hotshard_wire::region::{FIRST_EXTENT, RACK_BYTES};

use crate::Room;

/// What a memory server needs.
#[derive(Clone, Debug)]
pub struct Config {
    pub listen: SocketAddr,
    /// The size of the region.
    pub bytes: u64,
    /// Required unless `listen` is on loopback.
    pub secret: Option<Secret>,
    /// Links prove the secret, but are not encrypted.
    // It saves a part of a busy server's core. It is off because whoever can read or alter the traffic can then read
    // or change the data. Turn it on only on a network that is trusted. See journal/design/operations/encrypted-links.md.
    pub plain_links: bool,
    /// Takes all of the region's memory at the start, or refuses to start. Without it, requests
    /// wait for page faults, and a region that does not fit is found out only when it fills.
    pub prefault: bool,
    /// The name of its rack, for the coordinators to read. It may be empty.
    pub rack: String,
    /// Added to every round trip.
    pub delay: Duration,
    /// The most that is added at random on top of `delay`.
    pub jitter: Duration,
    /// A cap in bytes a second, for each direction, over all connections.
    pub bandwidth: Option<u64>,
}

/// Why a memory server did not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a region of {0} bytes is too small; its first {FIRST_EXTENT} are reserved")]
    TooSmall(u64),
    #[error("cannot get {bytes} bytes of memory: {error}")]
    NoMemory { bytes: u64, error: io::Error },
    #[error("a region of {} does not fit: {room}, and {} must stay free", ByteSize(*.bytes), ByteSize(*.spare))]
    DoesNotFit { bytes: u64, spare: u64, room: Room },
    #[error("a rack's name has at most {RACK_BYTES} bytes")]
    LongRack,
    #[error("the bandwidth cap must be above zero")]
    NoBandwidth,
    #[error("delay and jitter must each be at most {:?}", Config::MAX_DELAY)]
    TooMuchDelay,
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Config {
    const MAX_DELAY: Duration = Duration::from_secs(60);

    /// A server with no secret and nothing injected.
    pub fn new(listen: SocketAddr, bytes: u64) -> Self {
        let (delay, jitter) = (Duration::ZERO, Duration::ZERO);
        let (secret, plain_links, rack) = Default::default();
        Self {
            listen,
            bytes,
            secret,
            plain_links,
            prefault: true,
            rack,
            delay,
            jitter,
            bandwidth: None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        if self.rack.len() > RACK_BYTES {
            return Err(Error::LongRack);
        }
        if self.bandwidth == Some(0) {
            return Err(Error::NoBandwidth);
        }
        if self.delay.max(self.jitter) > Self::MAX_DELAY {
            return Err(Error::TooMuchDelay);
        }
        Ok(())
    }
}
