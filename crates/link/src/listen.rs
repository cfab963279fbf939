//! Listeners, which are open to other machines only behind a credential.

use std::io;
use std::net::{SocketAddr, TcpListener};

use crate::Secret;
use crate::congestion::tune;

/// How many connections may wait to be accepted. One more has to wait a second before it tries again.
const BACKLOG: i32 = 1024;

/// A listener that other machines could reach would have had no credential.
#[derive(Debug, thiserror::Error)]
#[error(
    "refusing to listen on {address} without {credential}: anyone who can reach that address \
     could read and change all data; set one, or listen on a loopback address"
)]
pub struct Exposed {
    address: SocketAddr,
    credential: &'static str,
}

/// Why there is no listener.
#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    #[error(transparent)]
    Exposed(#[from] Exposed),
    #[error("cannot listen on {address}: {error}")]
    Bind { address: SocketAddr, error: io::Error },
}

/// Refuses an address other than loopback unless it is `protected`. The error names the missing
/// `credential`, such as "a password".
pub fn check_exposure(
    address: SocketAddr,
    protected: bool,
    credential: &'static str,
) -> Result<(), Exposed> {
    if protected || address.ip().to_canonical().is_loopback() {
        return Ok(());
    }
    Err(Exposed { address, credential })
}

/// Binds a non-blocking listener for the cluster's own links, ready for mio's or tokio's `from_std`.
pub fn listen(address: SocketAddr, secret: Option<&Secret>) -> Result<TcpListener, ListenError> {
    check_exposure(address, secret.is_some(), "a cluster secret (HOTSHARD_SECRET or a file)")?;
    let failed = |error| ListenError::Bind { address, error };
    let listener = TcpListener::bind(address).map_err(failed)?;
    tune(&listener);
    rustix::net::listen(&listener, BACKLOG).map_err(|error| failed(error.into()))?;
    listener.set_nonblocking(true).map_err(failed)?;
    Ok(listener)
}
