//! The handle to a node: starting it, watching it and ending it.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hotshard_link::{clock, random};
use hotshard_node::{self as node, LAST_HAND_OVER, Mirror, Node};

use crate::engine::Engine;
use crate::helm::{Helm, has_one_core};
use crate::shared::Shared;
use crate::{Config, JoinError, Metrics, Phase, Pipeline, Status, UnixMillis};

/// A handle to the node in this process. Clones are cheap and share that node.
///
/// Dropping the last handle stops the node, which the cluster takes for a crash: it loses
/// nothing that the pool has, but the node's shards stall until they are recovered. Call [`leave`](Self::leave) first.
/// If the pool may lack its indexes, the node leaves instead. The drop waits up to 10 s for that, and a node
/// that still has a last index then goes on in the background, until it has handed that over or the process ends.
#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    shared: Arc<Shared>,
    helm: Arc<Helm>,
    readers_helm: Option<Arc<Helm>>,
    address: SocketAddr,
    has_secret: bool,
    threads: Vec<JoinHandle<()>>,
}

impl Store {
    /// Starts a node, and returns once it listens. It joins the cluster in the background, and
    /// again by itself if it is ever evicted.
    pub fn join(config: Config) -> Result<Self, JoinError> {
        Self::join_with(config, None)
    }

    /// The same, for a node that may be a ledger's.
    #[doc(hidden)]
    pub fn join_with(config: Config, follower: Option<node::Follower>) -> Result<Self, JoinError> {
        config.check()?;
        crate::alarm::start()?;
        let (listener, advertised) = config.bind()?;
        let (address, has_secret) = (listener.local_addr()?, config.secret.is_some());
        if advertised.is_none() {
            let coordinators = &config.coordinators;
            tracing::warn!(
                ?coordinators,
                "no coordinator can be resolved and routed to; waiting for one"
            );
        }
        let may_steward = !config.no_shards && config.memory_budget > 0;
        let node_config = node::Config {
            address: advertised.unwrap_or_default(),
            redis_address: config.redis_address,
            coordinators: config.coordinators,
            memory_budget: config.memory_budget,
            no_shards: config.no_shards,
            remember_ids_for: config.remember_ids_for,
            rack: config.rack,
            tuning: config.tuning,
        };
        let mirror = Arc::new(Mirror::default());
        let mut node = Node::new(node_config, mirror.clone(), u64::from_le_bytes(random()));
        follower.into_iter().for_each(|follower| node.attach(follower));
        let (mut engine, shared) = Engine::new(node, mirror, listener, config.secret.clone())?;
        let reader = (may_steward && !has_one_core()).then(|| engine.for_reader(config.secret));
        let readers_helm = reader.transpose()?.map(Helm::new).transpose()?.map(Arc::new);
        let helm = Arc::new(Helm::new(engine)?);
        let mut inner = Inner { shared, helm, readers_helm, address, has_secret, threads: vec![] };
        let helms = [Some(inner.helm.clone()), inner.readers_helm.clone()];
        for (helm, name) in helms.into_iter().flatten().zip(["hotshard-node", "hotshard-reader"]) {
            inner.threads.push(thread::Builder::new().name(name.into()).spawn(move || helm.run())?);
        }
        Ok(Self(Arc::new(inner)))
    }

    /// Waits until the node serves, and returns false if it does not within `timeout`.
    /// [`last_dial_error`](Self::last_dial_error) may then say why.
    pub fn wait_ready(&self, timeout: Duration) -> bool {
        self.shared().wait_for(Phase::Serving, timeout)
    }

    /// Hands this node's shards to others and leaves the cluster. Returns false if that is not
    /// done within `timeout`; it goes on regardless. While the status shows
    /// [`Trouble::LastIndex`](crate::Trouble::LastIndex), ending the process would lose keys.
    pub fn leave(&self, timeout: Duration) -> bool {
        self.shared().order(|orders| orders.leave = true);
        self.wait_left(timeout) && !self.has_failed()
    }

    /// Waits until the node has left, was drained by an operator or has failed. Returns false if
    /// none of these happens within `timeout`.
    pub fn wait_left(&self, timeout: Duration) -> bool {
        self.shared().wait_for(Phase::Left, timeout)
    }

    /// Whether the node stopped itself on an internal error. Every request then fails at once, and
    /// the remedy is to join again.
    pub fn has_failed(&self) -> bool {
        self.shared().is_stopped()
    }

    /// The node's phase, counters and memory use, as it last published them. Asking never delays it.
    pub fn status(&self) -> Status {
        self.shared().status()
    }

    /// The node's metrics and health, to render or to serve over HTTP.
    pub fn metrics(&self) -> Metrics {
        Metrics(self.0.shared.clone())
    }

    /// The latest failure to connect to a coordinator, a memory server or another node.
    pub fn last_dial_error(&self) -> Option<String> {
        self.shared().last_dial_error.load().as_deref().cloned()
    }

    /// Where the node listens for other nodes.
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }

    /// Whether the cluster has a secret. Whatever passes requests on to this node must then check who asks.
    pub fn has_secret(&self) -> bool {
        self.0.has_secret
    }

    /// Lets the cluster's status show when this process's certificate expires, in seconds since 1970.
    #[doc(hidden)]
    pub fn report_certificate_expiry(&self, seconds: i64) {
        self.shared().order(|orders| orders.certificate_expires = Some(seconds));
    }

    /// The time by which expiry is judged.
    pub fn wall(&self) -> UnixMillis {
        self.shared().mirror.wall(clock::now()).0
    }

    /// For how long this host has stood still together with its clocks, as far as the node has found. The node
    /// counts that against the writes that were made before it showed here.
    #[doc(hidden)]
    pub fn frozen(&self) -> Duration {
        self.shared().mirror.frozen()
    }

    /// For benchmarks that aim at shards: the seed of the keys' hash, and each shard's placement.
    /// `None` if the node does not answer within a second.
    #[cfg(feature = "comparisons")]
    pub fn placements(&self) -> Option<(u64, Vec<hotshard_map::Placement>)> {
        self.with_map(|map| (map.settings.seed, map.shards.iter().map(|it| it.placement).collect()))
    }

    /// What `look` makes of the node's map. It runs on the node's thread, so it must be quick and not panic.
    /// `None` if the node does not answer within a second.
    #[doc(hidden)]
    pub fn with_map<T: Send + 'static>(&self, look: fn(&hotshard_map::Map) -> T) -> Option<T> {
        if self.has_failed() {
            return None;
        }
        let (sender, answer) = std::sync::mpsc::channel();
        // The caller may have stopped waiting.
        self.shared().map_readers.add(Box::new(move |map| _ = sender.send(look(map))));
        self.shared().order(|orders| orders.show_map = true);
        answer.recv_timeout(Duration::from_secs(1)).ok()
    }

    /// From now on the node notes what requests that may take this long wait for.
    #[doc(hidden)]
    pub fn watch_waits(&self, slow: Duration) {
        self.shared().waits.watch(slow);
    }

    /// What it has noted since the last call, each with the time at which it was seen to go on.
    #[doc(hidden)]
    #[inline]
    pub fn take_waits(&self) -> impl Iterator<Item = (crate::Wait, crate::Moment)> {
        self.shared().waits.take()
    }

    /// Makes a [`Pipeline`]. `wake` runs on one of the library's threads, so it must be quick and not panic.
    pub fn pipeline(&self, wake: impl Fn() + Send + Sync + 'static) -> Pipeline {
        Pipeline::new(self.clone(), wake)
    }

    /// That of the engine which takes the lookups.
    #[inline]
    pub(crate) fn helm(&self) -> &Arc<Helm> {
        let Inner { helm, readers_helm, shared, .. } = &*self.0;
        readers_helm.as_ref().filter(|_| shared.mirror.is_detached()).unwrap_or(helm)
    }

    #[inline]
    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.shared
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Store").field("address", &self.0.address).finish_non_exhaustive()
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.shared.order(|orders| orders.stop = true);
        // A waker can hold the last handle, and wakers are dropped on the engines' own threads.
        let is_own = self.threads.iter().any(|it| it.thread().id() == thread::current().id());
        if !is_own && !self.threads.is_empty() && self.shared.wait_for(Phase::Left, LAST_HAND_OVER)
        {
            // A panic there was reported when it happened.
            self.threads.drain(..).for_each(|thread| _ = thread.join());
        }
    }
}
