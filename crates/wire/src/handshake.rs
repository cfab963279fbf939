//! The hello, with which each end of a link opens. The `link` crate has the steps that follow it.

use crate::{Identity, Role};

/// The largest body of a hello, a proof or a piece of padding.
pub const MAX_BODY: usize = 128;

/// More than one packet holds on any Ethernet, and less than TCP sends before it waits for an answer.
pub const PADDING: usize = 12 << 10;

/// Random bytes, fresh for each handshake.
pub type Nonce = [u8; 32];

const MAGIC: [u8; 8] = *b"hotshard";

/// Which end of the connection this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Dialer = 0,
    Acceptor = 1,
}

impl Side {
    pub fn other(self) -> Self {
        if self == Self::Dialer { Self::Acceptor } else { Self::Dialer }
    }
}

/// What guards a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protection {
    /// There is no secret.
    None = 0,
    /// Both ends prove the secret, and later frames travel as they are.
    Plain = 1,
    Encrypted = 2,
}

/// Why a handshake failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the other end does not speak hotshard's cluster protocol")]
    Malformed,
    #[error("the other end has wire version {there} and this one has {here}")]
    Version { there: u16, here: u16 },
    #[error("the other end requires the cluster secret, and none is set here")]
    NoSecretHere,
    #[error("a cluster secret is set here, and the other end has none")]
    NoSecretThere,
    #[error("the two ends have different cluster secrets")]
    WrongSecret,
    #[error(
        "only one end encrypts; a release before 0.6.0 can reach only a memory server that has \
         --plain-pool-links"
    )]
    Unencrypted,
}

#[derive(Clone, Copy, Debug)]
pub struct Hello {
    /// The oldest and the newest. The newest comes last, and only if it is another. More may follow it.
    pub versions: [u16; 2],
    pub protection: Protection,
    pub identity: Identity,
    pub nonce: Nonce,
}

const ROLES: [Role; 4] = [Role::Node, Role::MemoryServer, Role::Coordinator, Role::Admin];
const PROTECTIONS: [Protection; 3] = [Protection::None, Protection::Plain, Protection::Encrypted];

impl Hello {
    pub fn encode(&self) -> Vec<u8> {
        let Identity { role, cluster, incarnation, region_bytes } = self.identity;
        let [oldest, newest] = self.versions.map(u16::to_le_bytes);
        [
            &MAGIC[..],
            &oldest,
            &[self.protection as u8, role as u8],
            &cluster.to_le_bytes(),
            &incarnation.to_le_bytes(),
            &region_bytes.to_le_bytes(),
            &self.nonce,
            if newest == oldest { &[] } else { &newest },
        ]
        .concat()
    }

    /// Every version keeps the magic and the oldest version first, so that a mismatch can be named.
    pub fn split_version(body: &[u8]) -> Result<(u16, &[u8]), Error> {
        let body = &mut body.strip_prefix(&MAGIC).ok_or(Error::Malformed)?;
        Ok((u16::from_le_bytes(field(body)?), body))
    }

    pub fn decode(oldest: u16, mut rest: &[u8]) -> Result<Self, Error> {
        let body = &mut rest;
        let [protection, role] = field(body)?;
        let protection = *PROTECTIONS.get(usize::from(protection)).ok_or(Error::Malformed)?;
        let identity = Identity {
            role: *ROLES.get(usize::from(role)).ok_or(Error::Malformed)?,
            cluster: u64::from_le_bytes(field(body)?),
            incarnation: u64::from_le_bytes(field(body)?),
            region_bytes: u64::from_le_bytes(field(body)?),
        };
        let nonce = field(body)?;
        let newest = match **body {
            [] => oldest,
            [low, high, ..] if u16::from_le_bytes([low, high]) > oldest => {
                u16::from_le_bytes([low, high])
            }
            _ => return Err(Error::Malformed),
        };
        Ok(Self { versions: [oldest, newest], protection, identity, nonce })
    }
}

fn field<const N: usize>(body: &mut &[u8]) -> Result<[u8; N], Error> {
    let (field, rest) = body.split_first_chunk().ok_or(Error::Malformed)?;
    *body = rest;
    Ok(*field)
}
