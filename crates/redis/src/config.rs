//! The front end's settings, and what can be wrong with them.

use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt, fs, io};

use crate::acl::{DEFAULT, Users};
use crate::limits::STRANGER_BYTES;
use crate::standbys::Endpoint;
use crate::tls::Tls;

/// Where the front end listens, and whom it lets in.
#[derive(Clone, Debug)]
pub struct Config {
    /// The TCP address. Any but a loopback address needs a `password`.
    pub listen: SocketAddr,
    /// A Unix socket to listen on as well.
    pub unix_socket: Option<PathBuf>,
    /// What clients must send with `AUTH` or `HELLO`, on both sockets. A cluster that has a secret
    /// needs one, or any user of this host could get past the secret.
    pub password: Option<Password>,
    /// Users with passwords and rights of their own. If they include `default`, `password` has no effect.
    pub users: Option<Users>,
    /// With this, the TCP address speaks only TLS.
    pub tls: Option<Tls>,
    /// The most connections at once. Half of the process's open-file limit is the most that counts,
    /// so that clients cannot take the files that the node needs for its own links.
    pub max_clients: usize,
    /// Answer as a Valkey Cluster in which this node has every slot, so that cluster clients connect.
    // It is off because some clients, and tools such as exporters, act otherwise when they find a cluster.
    // See journal/design/redis/cluster-clients.md.
    pub emulate_cluster: bool,
    /// The `host:port` that cluster clients are told to dial, if it is not the address that they reach this host at.
    pub advertise: Option<String>,
    /// Commands that take this long go into `SLOWLOG`.
    pub slow_log: Duration,
}

impl Config {
    /// The default of [`Config::max_clients`].
    pub const MAX_CLIENTS: usize = 10_000;

    /// Plain TCP on `listen`, with no password.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            unix_socket: None,
            password: None,
            users: None,
            tls: None,
            max_clients: Self::MAX_CLIENTS,
            emulate_cluster: false,
            advertise: None,
            slow_log: Duration::from_millis(10),
        }
    }

    /// What to give the node as its [`redis_address`](hotshard_client::Config::redis_address), so that the
    /// cluster clients of other nodes can turn to this port.
    pub fn cluster_address(&self) -> Option<String> {
        self.emulate_cluster.then(|| self.advertise.clone().unwrap_or(self.listen.to_string()))
    }

    pub(crate) fn advertised(&self) -> Result<Option<Endpoint>, ServeError> {
        let parse = |address: &String| {
            Endpoint::parse(address).ok_or(ServeError::BadAddress(address.clone()))
        };
        self.advertise.as_ref().map(parse).transpose()
    }

    /// Whether it keeps out all whom the cluster keeps out. [`serve`](crate::serve) checks this too.
    pub fn check(&self, cluster_has_secret: bool) -> Result<(), ServeError> {
        self.advertised()?;
        let is_exposed = !self.listen.ip().to_canonical().is_loopback();
        match self.all_users().unguarded() {
            Some(name) if (cluster_has_secret || is_exposed) && self.users.is_some() => {
                Err(ServeError::OpenUser(name.into()))
            }
            Some(DEFAULT) if cluster_has_secret => Err(ServeError::Unguarded),
            Some(DEFAULT) if is_exposed => Err(ServeError::Exposed(self.listen)),
            _ => Ok(()),
        }
    }

    pub(crate) fn all_users(&self) -> Users {
        Users::of_port(self.users.as_ref(), self.password.as_ref())
    }
}

/// Why the front end cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error(
        "the Redis port {0} is open to other hosts, so it needs a password: give a password file \
         or set {variable}, or listen on 127.0.0.1",
        variable = Password::VARIABLE
    )]
    Exposed(SocketAddr),
    #[error(
        "this cluster has a secret, so its Redis port needs a password too, or every user of this \
         host could read and write all keys: give a password file or set {variable}, or open no \
         Redis port",
        variable = Password::VARIABLE
    )]
    Unguarded,
    #[error(
        "the user {0:?} needs no password, but this port is open to other hosts or the cluster has a \
         secret: give that user a password, or switch it off"
    )]
    OpenUser(String),
    #[error("cannot use the ACL file {path:?}: {why}")]
    AclFile { path: PathBuf, why: String },
    #[error("cannot read the Redis password from {path:?}: {error}")]
    PasswordFile { path: PathBuf, error: io::Error },
    #[error("the Redis password must be 1 to {STRANGER_BYTES} bytes long")]
    PasswordLength,
    #[error("{0:?} is not an address of the form host:port")]
    BadAddress(String),
    #[error("cannot listen for Redis clients on {place}: {error}")]
    Listen { place: String, error: io::Error },
    #[error("cannot use the {what} in {path:?}: {why}")]
    TlsFile { what: &'static str, path: PathBuf, why: String },
    #[error("cannot use the TLS certificate and key: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot start the Redis front end: {0}")]
    Start(#[from] io::Error),
}

/// The password of the Redis port. It has no `Display`, and its `Debug` hides it.
#[derive(Clone)]
pub struct Password(Arc<[u8]>);

impl Password {
    /// The environment variable that [`Password::load`] reads.
    pub const VARIABLE: &str = "HOTSHARD_REDIS_PASSWORD";

    /// Takes these bytes, less any white space around them, as the password.
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Self, ServeError> {
        let bytes = bytes.as_ref().trim_ascii();
        match bytes.len() {
            1..=STRANGER_BYTES => Ok(Self(bytes.into())),
            _ => Err(ServeError::PasswordLength),
        }
    }

    /// Reads the password from `file` if there is one, and otherwise from the environment.
    pub fn load(file: Option<&Path>) -> Result<Option<Self>, ServeError> {
        let Some(path) = file else {
            return env::var_os(Self::VARIABLE).map(|text| Self::new(text.as_bytes())).transpose();
        };
        let unreadable = |error| ServeError::PasswordFile { path: path.into(), error };
        Self::new(fs::read(path).map_err(unreadable)?).map(Some)
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(hidden)")
    }
}
