//! One end of a link, for any role and any way to wait: the handshake, and then frames, encrypted if there is a secret.

use std::io;
use std::os::fd::AsFd;

use hotshard_wire::frame::{self, TooLong};
use hotshard_wire::handshake::{self, Side};
use hotshard_wire::{Identity, Role};

use crate::handshake::Outcome;
use crate::inbox::Inbox;
use crate::records::{Kind, MAX_CONTENT, Sealer};
use crate::secret::Transcript;
use crate::trust::Trust;
use crate::{Handshake, Secret, start_handshake};

/// Why a connection is over.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the other end closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Handshake(#[from] handshake::Error),
    #[error(transparent)]
    TooLong(#[from] TooLong),
    #[error("the link's bytes were altered on their way")]
    Altered,
    #[error("the other end has none of the cluster secrets that are now accepted")]
    SecretRemoved,
}

impl From<LinkError> for io::Error {
    fn from(error: LinkError) -> Self {
        match error {
            LinkError::Io(error) => error,
            LinkError::Closed => Self::new(io::ErrorKind::UnexpectedEof, error),
            other => Self::new(io::ErrorKind::InvalidData, other),
        }
    }
}

/// After any error, drop it.
pub struct Codec {
    handshake: Option<Box<Handshake>>,
    max_body: usize,
    inbox: Inbox,
    sealer: Option<Sealer>,
    trust: Option<Trust>,
    transcript: Transcript,
}

impl Codec {
    /// Appends to `out` what is to be sent first.
    pub fn start(side: Side, local: Identity, secret: Option<&Secret>, out: &mut Vec<u8>) -> Self {
        let handshake = Box::new(start_handshake(side, local, secret, out));
        let (max_body, inbox) = (handshake.max_body(), Inbox::new());
        let (sealer, trust, transcript) = Default::default();
        Self { handshake: Some(handshake), max_body, inbox, sealer, trust, transcript }
    }

    /// Whether the handshake is complete.
    #[inline]
    pub fn is_established(&self) -> bool {
        self.handshake.is_none()
    }

    /// Whether there is more to do with the bytes that were read.
    #[inline]
    pub fn has_input(&self) -> bool {
        self.inbox.has_input(self.max_body)
    }

    /// Reads once. Returns the number of bytes, and whether they used all the room.
    pub fn read(&mut self, socket: impl AsFd) -> rustix::io::Result<(usize, bool)> {
        // A stranger could keep a large buffer by sending half a frame.
        if self.is_established() {
            self.inbox.borrow_buffer();
        }
        self.inbox.read(socket)
    }

    /// Takes the handshake as far as the bytes that were read allow, and returns the other end's identity once it
    /// is complete. Whatever this appends to `out` must be sent, even with an error.
    #[cold]
    pub fn shake_hands(&mut self, out: &mut Vec<u8>) -> Result<Option<Identity>, LinkError> {
        while let Some(handshake) = &mut self.handshake {
            let taken = self.inbox.take(self.max_body).map_err(|_| handshake::Error::Malformed)?;
            let Some(place) = taken else { break };
            let verdict = handshake.receive(self.inbox.body(place), out)?;
            self.max_body = handshake.max_body();
            if let Some(remote) = verdict {
                self.establish(remote);
                return Ok(Some(remote));
            }
        }
        Ok(None)
    }

    fn establish(&mut self, remote: Identity) {
        let handshake = self.handshake.take().expect("it has just ended");
        let Outcome { transcript, trust, records } = handshake.finish();
        (self.transcript, self.trust) = (transcript, trust);
        if let Some((sealer, opener)) = records {
            self.sealer = Some(sealer);
            self.inbox.expect_records(opener);
        }
        self.max_body = match remote.role {
            Role::Coordinator => frame::MAX_CONTROL_BODY,
            _ => frame::MAX_BODY,
        };
    }

    /// Sets the longest body that [`receive`](Self::receive) takes from now on.
    pub fn limit_bodies(&mut self, max_body: usize) {
        self.max_body = max_body;
    }

    /// Takes the next frame's body from the bytes that were read, once the handshake is complete.
    #[inline]
    pub fn receive(&mut self) -> Result<Option<&[u8]>, LinkError> {
        loop {
            if let Some(place) = self.inbox.take(self.max_body)? {
                self.trust.as_mut().map(Trust::check).transpose()?;
                return Ok(Some(self.inbox.body(place)));
            }
            match (self.inbox.open()?, &mut self.trust) {
                (None, _) => break,
                (Some((Kind::Proofs, place)), Some(it)) => it.take_proofs(self.inbox.body(place)),
                (Some(_), _) => {}
            }
        }
        self.inbox.release();
        Ok(None)
    }

    /// How much to [`encode`](Self::encode) at once, so that it is still in the processor's cache when it is sent.
    #[inline]
    pub fn piece(&self) -> usize {
        if self.sealer.is_some() { 4 * MAX_CONTENT } else { usize::MAX }
    }

    /// The bytes to send for the next part of the stream of frames. They are put into `scratch` if they differ from it.
    #[inline]
    pub fn encode<'a>(
        &mut self,
        frames: &'a [u8],
        scratch: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], LinkError> {
        assert!(self.is_established(), "nothing may be sent during the handshake");
        let Some(trust) = &mut self.trust else { return Ok(frames) };
        trust.check()?;
        let Some(sealer) = &mut self.sealer else { return Ok(frames) };
        crate::buffers::borrow(scratch);
        scratch.clear();
        trust.new_proofs().inspect(|proofs| sealer.seal(Kind::Proofs, proofs, scratch));
        sealer.seal(Kind::Frames, frames, scratch);
        Ok(scratch)
    }

    /// The dialer's proof of a further secret. It is good on this link only.
    pub fn prove(&self, secret: &Secret) -> Vec<u8> {
        secret.signer().prove(Side::Dialer, &self.transcript).into()
    }

    /// Whether that is the dialer's proof of `secret`.
    pub fn is_proof(&self, secret: &Secret, proof: &[u8]) -> bool {
        secret.accepts(Side::Dialer, &self.transcript, proof)
    }
}
