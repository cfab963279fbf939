//! The secret that all processes of a cluster share.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fmt, fs, io};

use hotshard_wire::Identity;
use hotshard_wire::handshake::{Handshake, Side};

/// The cluster secret. It has no `Display`, and its `Debug` hides it.
#[derive(Clone)]
pub struct Secret(Arc<[u8]>);

/// Why a secret could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    #[error("cannot read the cluster secret from {path:?}: {error}")]
    Unreadable { path: PathBuf, error: io::Error },
    #[error(
        "the cluster secret must be at least {} bytes; `openssl rand -hex 32` makes a good one",
        Secret::MIN_BYTES
    )]
    TooShort,
}

impl Secret {
    /// The environment variable that [`Secret::from_env`] reads.
    pub const VARIABLE: &str = "HOTSHARD_SECRET";

    /// The shortest secret. Anyone who sees a handshake can test guesses against it at leisure.
    pub const MIN_BYTES: usize = 16;

    /// Takes these bytes, less any white space around them, as the secret.
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, SecretError> {
        let bytes = bytes.as_ref().trim_ascii();
        if bytes.len() < Self::MIN_BYTES {
            return Err(SecretError::TooShort);
        }
        Ok(Self(bytes.into()))
    }

    /// Reads the secret from a file.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, SecretError> {
        let path = path.as_ref();
        let unreadable = |error| SecretError::Unreadable { path: path.into(), error };
        Self::new(fs::read(path).map_err(unreadable)?)
    }

    /// Reads the secret from `HOTSHARD_SECRET`, if that is set.
    pub fn from_env() -> Result<Option<Self>, SecretError> {
        env::var_os(Self::VARIABLE).map(|text| Self::new(text.as_bytes())).transpose()
    }

    /// Reads the secret from `file` if there is one, and otherwise from the environment.
    pub fn load(file: Option<&Path>) -> Result<Option<Self>, SecretError> {
        file.map_or_else(Self::from_env, |path| Self::from_file(path).map(Some))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(hidden)")
    }
}

/// Starts a handshake with a fresh nonce, and for the acceptor appends its hello to `out`.
pub fn start_handshake(
    side: Side,
    local: Identity,
    secret: Option<&Secret>,
    out: &mut Vec<u8>,
) -> Handshake {
    Handshake::start(side, local, secret.map(|secret| &*secret.0), random(), out)
}

/// Unpredictable bytes from the operating system.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel supplies random bytes");
    bytes
}
