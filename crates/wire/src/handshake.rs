//! The first frames of every link, in which each end proves that it knows the cluster's secret.
//!
//! The acceptor opens with a hello, and its role decides the link's versions. The dialer sends its
//! hello and its proof together, and the acceptor answers with its own proof, or with an empty frame
//! to refuse. A proof is HMAC-SHA-256 over the prover's side and both hellos, so it is good for one
//! connection and one direction.
//!
//! The acceptor finishes first, and the dialer sends nothing else until it has finished too. So a
//! handshake that arrives late, on a connection that the dialer gave up, carries no verbs.
//!
//! A path may drop only long packets. So each proof is followed by padding, and such a path gives no
//! link at all. The links to memory servers have none: a node's first frame on them is as long.

use hmac::{Hmac, Mac};
use sha2::Sha256;

use crate::{Identity, Role, frame};

/// The largest body that an end may send before it has proved itself.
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
}

/// One end of a handshake. It has no socket: frames are passed in and appended to a buffer.
pub struct Handshake {
    side: Side,
    /// Keyed with the secret, or with no bytes if there is none.
    mac: Hmac<Sha256>,
    local: Hello,
    remote: Option<Hello>,
    /// Once the other end is proved, the frames of its padding that are still to come.
    padding_left: Option<usize>,
}

impl Handshake {
    /// Starts a handshake, and for the acceptor appends its hello to `out`.
    pub fn start(
        side: Side,
        identity: Identity,
        secret: Option<&[u8]>,
        nonce: Nonce,
        out: &mut Vec<u8>,
    ) -> Self {
        let mac = Hmac::new_from_slice(secret.unwrap_or_default()).expect("HMAC takes any key");
        let versions = identity.role.link_versions();
        let local = Hello { versions, has_secret: secret.is_some(), identity, nonce };
        if side == Side::Acceptor {
            put_frame(&local.encode(), out);
        }
        Self { side, mac, local, remote: None, padding_left: None }
    }

    /// Takes the body of the next frame, and returns the other end's identity once it is proved.
    ///
    /// Whatever this appends to `out` must be sent, even with an error: it tells the other end why.
    /// After an identity or an error, the handshake is over.
    pub fn receive(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<Option<Identity>, Error> {
        let Some(remote) = self.remote else {
            return self.receive_hello(body, out).map(|()| None);
        };
        let left = match self.padding_left {
            Some(left) => left - 1,
            None => self.check_proof(&remote, body, out).map(|()| self.padding_frames(&remote))?,
        };
        self.padding_left = Some(left);
        if left == 0 && self.side == Side::Acceptor {
            self.prove(&remote, out);
        }
        Ok((left == 0).then_some(remote.identity))
    }

    fn check_proof(&self, remote: &Hello, body: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let prover = if self.side == Side::Dialer { Side::Acceptor } else { Side::Dialer };
        let verdict = self.mac_of(prover, remote).verify_slice(body);
        if self.side == Side::Acceptor && verdict.is_err() {
            put_frame(&[], out);
        }
        verdict.map_err(|_| Error::WrongSecret)
    }

    fn padding_frames(&self, remote: &Hello) -> usize {
        let acceptor = if self.side == Side::Acceptor { &self.local } else { remote };
        if acceptor.identity.role == Role::MemoryServer { 0 } else { PADDING / MAX_BODY }
    }

    fn receive_hello(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let (there, rest) = Hello::split_version(body)?;
        let remote = Hello::decode(there, rest);
        if self.side == Side::Dialer {
            if let Ok(acceptor) = remote {
                self.local.versions = acceptor.identity.role.link_versions();
            }
            put_frame(&self.local.encode(), out);
        }
        let ([oldest, newest], theirs) =
            (self.local.versions, remote.map_or([there; 2], |it| it.versions));
        if theirs[1] < oldest {
            return Err(Error::Version { there: theirs[1], here: oldest });
        } else if theirs[0] > newest {
            return Err(Error::Version { there: theirs[0], here: newest });
        }
        let remote = remote?;
        match (self.local.has_secret, remote.has_secret) {
            (false, true) => return Err(Error::NoSecretHere),
            (true, false) => return Err(Error::NoSecretThere),
            _ => {}
        }
        if self.side == Side::Dialer {
            self.prove(&remote, out);
        }
        self.remote = Some(remote);
        Ok(())
    }

    fn prove(&self, remote: &Hello, out: &mut Vec<u8>) {
        put_frame(&self.mac_of(self.side, remote).finalize().into_bytes(), out);
        (0..self.padding_frames(remote)).for_each(|_| put_frame(&[0; MAX_BODY], out));
    }

    fn mac_of(&self, prover: Side, remote: &Hello) -> Hmac<Sha256> {
        let (dialer, acceptor) = match self.side {
            Side::Dialer => (&self.local, remote),
            Side::Acceptor => (remote, &self.local),
        };
        let mac = self.mac.clone().chain_update([prover as u8]);
        mac.chain_update(dialer.encode()).chain_update(acceptor.encode())
    }
}

fn put_frame(body: &[u8], out: &mut Vec<u8>) {
    let start = frame::begin(out);
    out.extend_from_slice(body);
    frame::end(out, start);
}

#[derive(Clone, Copy)]
struct Hello {
    /// The oldest and the newest. The newest comes last, and only if it is another.
    versions: [u16; 2],
    has_secret: bool,
    identity: Identity,
    nonce: Nonce,
}

const ROLES: [Role; 4] = [Role::Node, Role::MemoryServer, Role::Coordinator, Role::Admin];

impl Hello {
    fn encode(&self) -> Vec<u8> {
        let Identity { role, cluster, incarnation, region_bytes } = self.identity;
        let [oldest, newest] = self.versions.map(u16::to_le_bytes);
        [
            &MAGIC[..],
            &oldest,
            &[self.has_secret.into(), role as u8],
            &cluster.to_le_bytes(),
            &incarnation.to_le_bytes(),
            &region_bytes.to_le_bytes(),
            &self.nonce,
            if newest == oldest { &[] } else { &newest },
        ]
        .concat()
    }

    /// Every version keeps the magic and the version first, so that a mismatch can be named.
    fn split_version(body: &[u8]) -> Result<(u16, &[u8]), Error> {
        let body = &mut body.strip_prefix(&MAGIC).ok_or(Error::Malformed)?;
        Ok((u16::from_le_bytes(field(body)?), body))
    }

    fn decode(oldest: u16, mut rest: &[u8]) -> Result<Self, Error> {
        let body = &mut rest;
        let [has_secret @ (0 | 1), role] = field(body)? else { return Err(Error::Malformed) };
        let identity = Identity {
            role: ROLES.into_iter().find(|known| *known as u8 == role).ok_or(Error::Malformed)?,
            cluster: u64::from_le_bytes(field(body)?),
            incarnation: u64::from_le_bytes(field(body)?),
            region_bytes: u64::from_le_bytes(field(body)?),
        };
        let nonce = field(body)?;
        let newest = match **body {
            [] => oldest,
            [low, high] if u16::from_le_bytes([low, high]) > oldest => {
                u16::from_le_bytes([low, high])
            }
            _ => return Err(Error::Malformed),
        };
        Ok(Self { versions: [oldest, newest], has_secret: has_secret == 1, identity, nonce })
    }
}

fn field<const N: usize>(body: &mut &[u8]) -> Result<[u8; N], Error> {
    let (field, rest) = body.split_first_chunk().ok_or(Error::Malformed)?;
    *body = rest;
    Ok(*field)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How each end's handshake ends, if the acceptor is of a release that speaks these versions.
    fn with_acceptor_of(versions: [u16; 2]) -> [Result<Option<Identity>, Error>; 2] {
        let (identity, mut sent) = (Identity::anonymous(Role::Node), [Vec::new(), Vec::new()]);
        let mut ends = [Side::Dialer, Side::Acceptor]
            .map(|side| Handshake::start(side, identity, None, [side as u8; 32], &mut Vec::new()));
        ends[1].local.versions = versions;
        put_frame(&ends[1].local.encode(), &mut sent[1]);
        let mut results = [Ok(None); 2];
        for end in [0, 1, 0] {
            let mut stream = &std::mem::take(&mut sent[1 - end])[..];
            while let (Ok(None), Ok(Some(body))) =
                (results[end], frame::take(&mut stream, MAX_BODY))
            {
                results[end] = ends[end].receive(body, &mut sent[end]);
            }
        }
        results
    }

    #[test]
    fn two_releases_need_one_version_in_common() {
        let [oldest, newest] = Role::Node.link_versions();
        for versions in [[oldest - 1, oldest], [newest, newest + 1]] {
            assert_eq!(with_acceptor_of(versions), [Ok(Some(Identity::anonymous(Role::Node))); 2]);
        }
        for (versions, there, here) in [
            ([oldest - 2, oldest - 1], oldest - 1, oldest),
            ([newest + 1, newest + 2], newest + 1, newest),
        ] {
            let reversed = Error::Version { there: here, here: there };
            assert_eq!(
                with_acceptor_of(versions),
                [Err(Error::Version { there, here }), Err(reversed)]
            );
        }
    }
}
