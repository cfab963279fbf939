//! The first frames of every link, in which each end proves that it knows the cluster's secret.
//!
//! ```text
//!   dialer                           acceptor
//!                        ◄── hello
//!   hello, proof of the hellos ──►
//!   TLS 1.3 ◄──────────────────────► TLS 1.3       ┐ only if the link
//!   proof of hellos and exporter ──►               ┘ is encrypted
//!                        ◄── proof, or an empty frame to refuse
//! ```
//!
//! The acceptor's hello decides the link's versions and whether it is encrypted. The first proof spares it all
//! costly work for strangers. The last two cover the exporter value of TLS, which differs on the two halves of a
//! connection that someone has cut in two. All cover both hellos, so nobody can talk a link out of encryption.
//!
//! The acceptor finishes first, and the dialer sends nothing else until it has finished too. So a
//! handshake that arrives late, on a connection that the dialer gave up, carries no verbs.
//!
//! A path may drop only long packets. So each end's last proof is followed by padding, and such a path gives no
//! link at all. The links to memory servers have none: a node's first frame on them is as long.

use hotshard_wire::handshake::{Error, Hello, MAX_BODY, Nonce, PADDING, Protection, Side};
use hotshard_wire::{Identity, Role, frame};

use crate::records::{Opener, Sealer};
use crate::secret::{Key, Secret, Transcript};
use crate::tls::{self, Exchange};
use crate::trust::Trust;

/// One end of a handshake. It has no socket: frames are passed in and appended to a buffer.
pub struct Handshake {
    side: Side,
    secret: Option<Secret>,
    local: Hello,
    remote: Identity,
    awaited: Step,
    transcript: Transcript,
    /// The dialer's choice among the secrets, with which the acceptor answers.
    key: Key,
    their_proof: Vec<u8>,
    records: Option<(Sealer, Opener)>,
}

enum Step {
    Hello,
    Proof,
    Tls(Box<Exchange>),
    /// So many frames of it.
    Padding(usize),
}

/// What a finished handshake leaves to its link.
pub(crate) struct Outcome {
    pub transcript: Transcript,
    pub trust: Option<Trust>,
    pub records: Option<(Sealer, Opener)>,
}

impl Handshake {
    /// Starts a handshake, and for the acceptor appends its hello to `out`.
    pub fn start(
        side: Side,
        identity: Identity,
        secret: Option<&Secret>,
        nonce: Nonce,
        out: &mut Vec<u8>,
    ) -> Self {
        let protection = match secret {
            None => Protection::None,
            Some(secret) if secret.allows_plain() => Protection::Plain,
            Some(_) => Protection::Encrypted,
        };
        let local = Hello { versions: identity.role.link_versions(), protection, identity, nonce };
        if side == Side::Acceptor {
            put_frame(&local.encode(), out);
        }
        Self {
            side,
            secret: secret.cloned(),
            local,
            remote: identity,
            awaited: Step::Hello,
            transcript: Transcript::default(),
            key: Key::none(),
            their_proof: Vec::new(),
            records: None,
        }
    }

    /// The longest body that the next frame may have.
    pub fn max_body(&self) -> usize {
        if matches!(self.awaited, Step::Tls(_)) { tls::MAX_FLIGHT } else { MAX_BODY }
    }

    /// Takes the body of the next frame, and returns the other end's identity once it is proved.
    ///
    /// Whatever this appends to `out` must be sent, even with an error: it tells the other end why.
    /// After an identity or an error, the handshake is over.
    pub fn receive(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<Option<Identity>, Error> {
        match &mut self.awaited {
            Step::Hello => self.receive_hello(body, out)?,
            Step::Proof => self.receive_proof(body, out)?,
            Step::Tls(_) if body.is_empty() => return Err(Error::WrongSecret),
            Step::Tls(exchange) => {
                if let Some((exporter, records)) = exchange.receive(body, out)? {
                    self.transcript.bind(&exporter);
                    self.records = Some(records);
                    self.await_last_proof(out);
                }
            }
            Step::Padding(left) => *left -= 1,
        }
        let is_done = matches!(self.awaited, Step::Padding(0));
        if is_done && self.side == Side::Acceptor {
            self.prove_and_pad(out);
        }
        Ok(is_done.then_some(self.remote))
    }

    fn receive_hello(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let (there, rest) = Hello::split_version(body)?;
        let remote = Hello::decode(there, rest);
        if self.side == Side::Dialer {
            remote.iter().for_each(|acceptor| self.follow(acceptor));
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
        match (self.local.protection, remote.protection) {
            (here, there) if here == there => {}
            (Protection::None, _) => return Err(Error::NoSecretHere),
            (_, Protection::None) => return Err(Error::NoSecretThere),
            _ => return Err(Error::Unencrypted),
        }
        (self.remote, self.awaited) = (remote.identity, Step::Proof);
        let own = self.local.encode();
        if self.side == Side::Acceptor {
            self.transcript = Transcript::of_hellos(body, &own);
            return Ok(());
        }
        self.transcript = Transcript::of_hellos(&own, body);
        self.key = self.secret.as_ref().map_or_else(Key::none, Secret::signer);
        if self.lacks_keys() {
            put_frame(self.key.prove(self.side, &self.transcript).as_ref(), out);
            self.awaited = Step::Tls(Exchange::start(self.side, out));
        } else {
            self.await_last_proof(out);
        }
        Ok(())
    }

    /// Only a memory server may do without encryption.
    fn follow(&mut self, acceptor: &Hello) {
        self.local.versions = acceptor.identity.role.link_versions();
        if self.secret.is_some() {
            self.local.protection = match (acceptor.identity.role, acceptor.protection) {
                (Role::MemoryServer, Protection::Plain) => Protection::Plain,
                _ => Protection::Encrypted,
            };
        }
    }

    fn receive_proof(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let fits = |key: &Key| key.verify(self.side.other(), &self.transcript, body);
        let key = match &self.secret {
            Some(secret) => secret.keys().iter().find(|key| fits(key)).cloned(),
            None => Some(Key::none()).filter(fits),
        };
        if key.is_none() && self.side == Side::Acceptor {
            put_frame(&[], out);
        }
        (self.key, self.their_proof) = (key.ok_or(Error::WrongSecret)?, body.into());
        self.awaited = match self.lacks_keys() {
            true => Step::Tls(Exchange::start(self.side, out)),
            false => Step::Padding(self.padding_frames()),
        };
        Ok(())
    }

    fn lacks_keys(&self) -> bool {
        self.local.protection == Protection::Encrypted && self.records.is_none()
    }

    fn await_last_proof(&mut self, out: &mut Vec<u8>) {
        if self.side == Side::Dialer {
            self.prove_and_pad(out);
        }
        self.awaited = Step::Proof;
    }

    fn prove_and_pad(&self, out: &mut Vec<u8>) {
        put_frame(self.key.prove(self.side, &self.transcript).as_ref(), out);
        (0..self.padding_frames()).for_each(|_| put_frame(&[0; MAX_BODY], out));
    }

    fn padding_frames(&self) -> usize {
        let acceptor = if self.side == Side::Acceptor { self.local.identity } else { self.remote };
        if acceptor.role == Role::MemoryServer { 0 } else { PADDING / MAX_BODY }
    }

    /// For a handshake that has returned an identity.
    pub(crate) fn finish(self) -> Outcome {
        let Self { side, secret, transcript, their_proof, records, .. } = self;
        let trust = secret.map(|secret| Trust::new(secret, side, transcript.clone(), their_proof));
        Outcome { transcript, trust, records }
    }
}

pub(crate) fn put_frame(body: &[u8], out: &mut Vec<u8>) {
    let start = frame::begin(out);
    out.extend_from_slice(body);
    frame::end(out, start);
}

/// Starts a handshake with a fresh nonce, and for the acceptor appends its hello to `out`.
pub fn start_handshake(
    side: Side,
    local: Identity,
    secret: Option<&Secret>,
    out: &mut Vec<u8>,
) -> Handshake {
    Handshake::start(side, local, secret, crate::random(), out)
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
    fn a_later_release_may_add_to_its_hello() {
        let mut ends = [Side::Dialer, Side::Acceptor].map(|side| {
            start_handshake(side, Identity::anonymous(Role::Node), None, &mut Vec::new())
        });
        ends[1].local.versions[1] += 1;
        let hello = [&ends[1].local.encode()[..], b"more"].concat();
        assert_eq!(ends[0].receive(&hello, &mut Vec::new()), Ok(None));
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
