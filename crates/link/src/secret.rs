//! The secret that all processes of a cluster share, and the proofs of it.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock};
use std::{env, fmt, fs, io};

use aws_lc_rs::hmac;
use hotshard_wire::handshake::Side;

pub(crate) const PROOF_BYTES: usize = 32;

/// The cluster secret, or during a change of it several. The first signs, and any is accepted.
///
/// Clones share their secrets, so [`reload`](Self::reload) on one reaches every node that was given another.
/// It has no `Display`, and its `Debug` hides it.
#[derive(Clone)]
pub struct Secret {
    shared: Arc<Shared>,
    allows_plain: bool,
}

struct Shared {
    keys: RwLock<Arc<[Key]>>,
    /// Rises after each change of `keys`.
    edition: AtomicU64,
    file: Option<PathBuf>,
}

/// Why a secret could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    #[error("cannot read the cluster secret from {path:?}: {error}")]
    Unreadable { path: PathBuf, error: io::Error },
    #[error(
        "the cluster secret, and each line of its file, must be at least {} bytes; \
         `openssl rand -hex 32` makes a good one",
        Secret::MIN_BYTES
    )]
    TooShort,
    #[error("there may be at most {} secrets at a time, one on each line", Secret::MOST)]
    TooMany,
}

impl Secret {
    /// The environment variable that [`Secret::from_env`] reads.
    pub const VARIABLE: &str = "HOTSHARD_SECRET";

    /// The shortest secret. Anyone who sees a handshake can test guesses against it at leisure.
    pub const MIN_BYTES: usize = 16;

    /// The most secrets at a time.
    pub const MOST: usize = 64;

    /// Takes these bytes, less any white space around them, as the one secret.
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, SecretError> {
        Ok(Self::of(keys_of([bytes])?, None))
    }

    /// Reads a file with a secret on each line. One that is not text is a single secret.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, SecretError> {
        let path = path.as_ref();
        Ok(Self::of(keys_in(path)?, Some(path.into())))
    }

    /// Reads the secret from `HOTSHARD_SECRET`, if that is set.
    pub fn from_env() -> Result<Option<Self>, SecretError> {
        env::var_os(Self::VARIABLE).map(|text| Self::new(text.as_bytes())).transpose()
    }

    /// Reads the secret from `file` if there is one, and otherwise from the environment.
    pub fn load(file: Option<&Path>) -> Result<Option<Self>, SecretError> {
        file.map_or_else(Self::from_env, |path| Self::from_file(path).map(Some))
    }

    fn of(keys: Arc<[Key]>, file: Option<PathBuf>) -> Self {
        crate::tls::prepare();
        let shared = Arc::new(Shared { keys: keys.into(), edition: 0.into(), file });
        Self { shared, allows_plain: false }
    }

    /// Reads its file again, if it came from one. After an error, nothing has changed.
    ///
    /// A link ends if its other end has none of the new secrets.
    pub fn reload(&self) -> Result<(), SecretError> {
        self.shared.file.iter().try_for_each(|path| keys_in(path).map(|keys| self.install(keys)))
    }

    /// As [`reload`](Self::reload), with secrets from elsewhere.
    pub fn replace(
        &self,
        secrets: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), SecretError> {
        keys_of(secrets).map(|keys| self.install(keys))
    }

    fn install(&self, keys: Arc<[Key]>) {
        *self.shared.keys.write().unwrap_or_else(PoisonError::into_inner) = keys;
        self.shared.edition.fetch_add(1, Ordering::Release);
    }

    /// For a memory server, whose links are then proved but not encrypted.
    #[doc(hidden)]
    pub fn with_plain_links(self, allows_plain: bool) -> Self {
        Self { allows_plain, ..self }
    }

    pub(crate) fn allows_plain(&self) -> bool {
        self.allows_plain
    }

    #[inline]
    pub(crate) fn edition(&self) -> u64 {
        self.shared.edition.load(Ordering::Acquire)
    }

    pub(crate) fn keys(&self) -> Arc<[Key]> {
        self.shared.keys.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn signer(&self) -> Key {
        self.keys()[0].clone()
    }

    pub(crate) fn accepts(&self, prover: Side, transcript: &Transcript, proof: &[u8]) -> bool {
        self.keys().iter().any(|key| key.verify(prover, transcript, proof))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(hidden)")
    }
}

fn keys_in(path: &Path) -> Result<Arc<[Key]>, SecretError> {
    let unreadable = |error| SecretError::Unreadable { path: path.into(), error };
    let bytes = fs::read(path).map_err(unreadable)?;
    match str::from_utf8(&bytes) {
        Ok(text) => keys_of(text.lines().filter(|line| !line.trim_ascii().is_empty())),
        Err(_) => keys_of([bytes]),
    }
}

fn keys_of(secrets: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Arc<[Key]>, SecretError> {
    let key = |bytes: &[u8]| (bytes.len() >= Secret::MIN_BYTES).then(|| Key::new(bytes));
    let keys = secrets.into_iter().map(|bytes| key(bytes.as_ref().trim_ascii()));
    match keys.collect::<Option<Arc<[Key]>>>() {
        Some(keys) if keys.len() > Secret::MOST => Err(SecretError::TooMany),
        Some(keys) if !keys.is_empty() => Ok(keys),
        _ => Err(SecretError::TooShort),
    }
}

/// What a proof covers, which makes it good for one connection only.
#[derive(Clone, Default)]
pub(crate) struct Transcript {
    bytes: Vec<u8>,
    is_bound: bool,
}

impl Transcript {
    pub fn of_hellos(dialers: &[u8], acceptors: &[u8]) -> Self {
        Self { bytes: [dialers, acceptors].concat(), is_bound: false }
    }

    /// Adds the exporter value of the link's TLS exchange.
    pub fn bind(&mut self, exporter: &[u8]) {
        self.bytes.extend_from_slice(exporter);
        self.is_bound = true;
    }

    /// The first byte keeps the proofs of each side and of each stage apart.
    fn message(&self, prover: Side) -> Vec<u8> {
        [&[prover as u8 | u8::from(self.is_bound) << 7][..], &self.bytes].concat()
    }
}

/// One secret. A proof of it is HMAC-SHA-256.
#[derive(Clone)]
pub(crate) struct Key(Arc<hmac::Key>);

impl Key {
    fn new(secret: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret).into())
    }

    /// That of a cluster without a secret.
    pub fn none() -> Self {
        Self::new(&[])
    }

    pub fn prove(&self, prover: Side, transcript: &Transcript) -> [u8; PROOF_BYTES] {
        let tag = hmac::sign(&self.0, &transcript.message(prover));
        tag.as_ref().try_into().expect("that is the length of SHA-256")
    }

    pub fn verify(&self, prover: Side, transcript: &Transcript, proof: &[u8]) -> bool {
        hmac::verify(&self.0, &transcript.message(prover), proof).is_ok()
    }
}

/// Unpredictable bytes from the operating system.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel supplies random bytes");
    bytes
}
