//! Starts and stops the front end's thread.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use hotshard_client::{Store, moment};
use mio::{Poll, Waker};

use crate::acl::Users;
use crate::backend::{Backend, Embedded};
use crate::commands::Facts;
use crate::config::{Config, Password, ServeError};
use crate::connection::Shared;
use crate::event_loop::{Credentials, EventLoop, LISTENER, Mailbox, WAKER};
use crate::listener::{Listener, open_files};
use crate::slow_log::SlowLog;
use crate::standbys::Standbys;
use crate::stats::Stats;
use crate::tls::{Signer, Tls};

/// A running front end. Dropping it shuts it down.
#[must_use = "dropping the server shuts it down"]
pub struct Server {
    address: SocketAddr,
    /// As it began.
    config: Config,
    has_secret: bool,
    certificate_expires: Mutex<Option<i64>>,
    mailbox: Arc<Mailbox>,
    waker: Arc<Waker>,
    thread: Option<JoinHandle<()>>,
}

/// Serves `store` to Redis clients from a thread named `hotshard-redis`. Returns once it listens.
pub fn serve(store: Store, config: Config) -> Result<Server, ServeError> {
    config.check(store.has_secret())?;
    let standbys = config.emulate_cluster.then(|| Standbys::follow(store.clone())).transpose()?;
    let has_secret = store.has_secret();
    store.watch_waits(config.slow_log);
    let mut server =
        Server::start(config, |waker| Embedded::new(store, standbys, move || _ = waker.wake()))?;
    server.has_secret = has_secret;
    Ok(server)
}

impl Server {
    pub(crate) fn start<B: Backend + Send + 'static>(
        config: Config,
        backend: impl FnOnce(Arc<Waker>) -> B,
    ) -> Result<Self, ServeError> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let identity = config.tls.as_ref().map(Tls::load).transpose()?;
        let certificate_expires = Mutex::new(identity.as_ref().map(|it| it.expires));
        let signer = identity.is_some().then(|| Signer::start(waker.clone())).transpose()?;
        let mut listener = Listener::bind(&config, identity.map(|it| it.config).zip(signer))?;
        let address = listener.address()?;
        listener.register(poll.registry(), LISTENER)?;
        let facts = Facts {
            emulates_cluster: config.emulate_cluster,
            advertised: config.advertised()?,
            users: config.all_users(),
            port: address.port(),
            max_clients: config.max_clients.min(open_files() / 2),
            started: moment(),
        };
        tracing::info!(%address, max_clients = facts.max_clients, "listening for Redis clients");
        let backend = backend(waker.clone());
        let (stats, spares, budget, census, roster) = Default::default();
        let shared = Shared {
            backend,
            facts,
            stats,
            spares,
            budget,
            census,
            roster,
            slow_log: SlowLog::new(config.slow_log),
        };
        let mailbox = Arc::<Mailbox>::default();
        let event_loop = EventLoop::new(poll, listener, shared, mailbox.clone());
        let thread = thread::Builder::new().name("hotshard-redis".into()).spawn(|| {
            hotshard_client::ask_for_short_slices();
            if let Err(error) = event_loop.run() {
                tracing::error!(%error, "the Redis front end has stopped");
            }
        })?;
        Ok(Self {
            address,
            config,
            has_secret: false,
            certificate_expires,
            mailbox,
            waker,
            thread: Some(thread),
        })
    }

    /// The TCP address, with the port that the system chose if the configured one was zero.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Changes the password and the users, and reads the certificate and its key again. After an error, nothing has
    /// changed. Connections stay open and get their users' new rights, unless those users are gone or switched off.
    pub fn reload(
        &self,
        password: Option<Password>,
        users: Option<Users>,
    ) -> Result<(), ServeError> {
        let config = Config { password, users, ..self.config.clone() };
        config.check(self.has_secret)?;
        let identity = config.tls.as_ref().map(Tls::load).transpose()?;
        *self.certificate_expires.lock().unwrap_or_else(PoisonError::into_inner) =
            identity.as_ref().map(|it| it.expires);
        let credentials =
            Credentials { users: config.all_users(), tls: identity.map(|it| it.config) };
        *self.mailbox.credentials.lock().unwrap_or_else(PoisonError::into_inner) =
            Some(credentials);
        // If the wake-up fails, the next sweep sees them.
        _ = self.waker.wake();
        Ok(())
    }

    /// When the certificate that it serves expires, in seconds since 1970.
    pub fn certificate_expires(&self) -> Option<i64> {
        *self.certificate_expires.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The counts as of at most 100 ms ago. Asking never delays a command.
    pub fn stats(&self) -> Stats {
        *self.mailbox.stats.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether its thread still runs. It ends early only if it fails.
    pub fn is_running(&self) -> bool {
        self.thread.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Stops listening, answers the commands that have started, and closes every connection. It
    /// waits for clients that are taking their replies, and 10 s for one that has stopped. Call it before the store leaves the cluster.
    pub fn shutdown(self) {}
}

impl Drop for Server {
    fn drop(&mut self) {
        self.mailbox.stop.store(true, Ordering::Relaxed);
        // If the wake-up fails, the next sweep sees the flag. A panic has been reported already.
        _ = self.waker.wake();
        _ = self.thread.take().map(JoinHandle::join);
    }
}
