//! Keeps a link only while the other end has proved a secret that is still accepted.
//!
//! Whenever its secrets change, an end of an encrypted link proves them all ahead of its next frames. So a link
//! outlives the secret that it began with, if both ends have learnt another first, and a rotation closes none.

use hotshard_wire::handshake::Side;

use crate::LinkError;
use crate::secret::{PROOF_BYTES, Secret, Transcript};

pub(crate) struct Trust {
    secret: Secret,
    side: Side,
    transcript: Transcript,
    /// The other end's latest proofs, one after another.
    proofs: Vec<u8>,
    /// The edition of the secrets which those were found to fit, and the one that this end has proved.
    checked: Option<u64>,
    proved: Option<u64>,
}

impl Trust {
    pub fn new(secret: Secret, side: Side, transcript: Transcript, proofs: Vec<u8>) -> Self {
        Self { secret, side, transcript, proofs, checked: None, proved: None }
    }

    /// Call it before any frame is sent or taken.
    #[inline]
    pub fn check(&mut self) -> Result<(), LinkError> {
        let edition = Some(self.secret.edition());
        if self.checked != edition {
            let fits = |proof| self.secret.accepts(self.side.other(), &self.transcript, proof);
            if !self.proofs.chunks(PROOF_BYTES).any(fits) {
                return Err(LinkError::SecretRemoved);
            }
            self.checked = edition;
        }
        Ok(())
    }

    pub fn take_proofs(&mut self, proofs: &[u8]) {
        (self.proofs, self.checked) = (proofs.into(), None);
    }

    /// A proof of each secret, unless the other end has been given those.
    #[inline]
    pub fn new_proofs(&mut self) -> Option<Vec<u8>> {
        let edition = self.secret.edition();
        (self.proved.replace(edition) != Some(edition)).then(|| {
            let keys = self.secret.keys();
            keys.iter().flat_map(|key| key.prove(self.side, &self.transcript)).collect()
        })
    }
}
