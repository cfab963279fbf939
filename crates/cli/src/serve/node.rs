//! `hotshard node`: a node with the Redis front end.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::ArgAction;
use hotshard_client::{
    Config, LEAST_WRITE_TIME, Metrics, REMEMBER_IDS_FOR, REQUEST_LIMIT, Store, Trouble, Tuning,
};
use hotshard_coordinator::admin::Request;
use hotshard_metrics::{Samples, Subject};
use hotshard_redis::{Password, Server, Stats, Tls, Users};
use parking_lot::Mutex;

use super::{Common, Process, hand_over, log_stop, ports};
use crate::settings;

/// Long enough for most hand-overs. After it, the coordinators are asked whether one can succeed.
const QUICK_LEAVE: Duration = Duration::from_secs(1);
const REDIS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 6379);

#[derive(clap::Args)]
pub struct Args {
    /// Every coordinator
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', action = ArgAction::Set, required = true)]
    coordinators: Vec<String>,
    /// Where other nodes connect [default: a free port, on the address that faces the coordinators]
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::ANY_ADDRESS)]
    #[arg(hide_default_value = true)]
    listen: SocketAddr,
    /// The address that other nodes dial [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The budget for index, ids, cached values and copies. With 0, the node holds no shards
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = settings::bytes)]
    memory: u64,
    // No other node's lookups then wait for this one. It is off because some nodes must hold the
    // shards, and suits a bidder whose cores are crowded. See journal/design/lookups/cores.md.
    /// Steward no shards, and use that memory only for copies
    #[arg(long)]
    no_shards: bool,
    /// For how long at least the id of a spend or an increment is remembered. Give every node the same
    #[arg(long, value_name = "SECONDS", default_value_t = REMEMBER_IDS_FOR.as_secs())]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    remember_ids: u64,
    // It is off because a small cluster never uses most of the budget. Turn it on for real hosts,
    // above all virtual ones, as the packaged configuration does. See journal/design/lookups/memory-server.md.
    /// Take that memory at the start, so that no request waits for a page fault
    #[arg(long)]
    prefault: bool,
    // A fixed period gives fuller frames or shorter waits at one load, but does not follow the
    // load as the default does. Set it only where that measures better. See journal/design/lookups/paced-rounds.md.
    /// The microseconds between two rounds of requests. With 0, the node works that out
    #[arg(long, value_name = "N", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=Tuning::MOST_GATHER.as_micros() as u64))]
    gather_us: u64,
    // A fixed route suits only some loads. Set it to test or compare one. See journal/design/lookups/reader.md.
    #[arg(long, hide = true, default_value = "auto")]
    route: hotshard_bench::LookupRoute,
    // With 0, the reader detaches under a light load too. Set it to test that. See journal/design/lookups/two-threads.md.
    #[arg(long, hide = true)]
    least_changes: Option<u64>,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    redis: RedisArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Redis port")]
struct RedisArgs {
    /// Where Redis clients connect [default: 127.0.0.1:6379, or nowhere if the cluster has a secret and there is no password]
    #[arg(long, value_name = "IP:PORT")]
    redis: Option<SocketAddr>,
    /// Open no Redis port, as suits a node that only stewards
    #[arg(long, conflicts_with_all = ["redis", "unix_socket"])]
    no_redis: bool,
    /// A Unix socket for Redis clients, beside the TCP port
    #[arg(long, value_name = "PATH")]
    unix_socket: Option<PathBuf>,
    /// The file with the password, which is needed beyond loopback and in a cluster with a secret [default: $HOTSHARD_REDIS_PASSWORD]
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Users, with their passwords, commands and keys, in the syntax of Valkey's ACL file
    #[arg(long, value_name = "FILE")]
    acl_file: Option<PathBuf>,
    /// A PEM certificate chain. With it, the TCP port speaks only TLS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// The most connections at once
    #[arg(long, value_name = "N", default_value_t = hotshard_redis::Config::MAX_CLIENTS)]
    max_clients: usize,
    /// Answer as a Valkey Cluster in which this node has every slot, so that cluster clients connect
    #[arg(long, conflicts_with = "no_redis")]
    emulate_cluster: bool,
    /// The address that cluster clients are told to dial [default: the one that they reach this host at]
    #[arg(long, value_name = "HOST:PORT", requires = "emulate_cluster")]
    redis_advertise: Option<String>,
    /// Keep the last commands that take this long, for SLOWLOG
    #[arg(long, value_name = "DURATION", default_value = "10ms", value_parser = humantime::parse_duration)]
    slow_log: Duration,
}

impl RedisArgs {
    /// The port's settings, unless it stays closed.
    fn config(&self, has_secret: bool) -> Result<Option<hotshard_redis::Config>> {
        if self.no_redis {
            return Ok(None);
        }
        let (password, users) = self.credentials()?;
        let is_guarded = password.is_some() || users.is_some();
        if has_secret && !is_guarded && self.redis.is_none() && self.unix_socket.is_none() {
            tracing::warn!(
                "the Redis port stays closed, because the cluster has a secret and there is no \
                 password: give --password-file to open it, or --no-redis"
            );
            return Ok(None);
        }
        let tls = self.tls_certificate.clone().zip(self.tls_key.clone());
        let config = hotshard_redis::Config {
            unix_socket: self.unix_socket.clone(),
            password,
            users,
            tls: tls.map(|(certificate, key)| Tls { certificate, key }),
            max_clients: self.max_clients,
            emulate_cluster: self.emulate_cluster,
            advertise: self.redis_advertise.clone(),
            slow_log: self.slow_log,
            ..hotshard_redis::Config::new(self.redis.unwrap_or(REDIS))
        };
        config.check(has_secret)?;
        Ok(Some(config))
    }

    fn credentials(&self) -> Result<(Option<Password>, Option<Users>)> {
        let users = self.acl_file.as_deref().map(Users::load).transpose()?;
        Ok((Password::load(self.password_file.as_deref())?, users))
    }

    /// Says whether the port has taken what the files now hold.
    fn reload(&self, server: &Server) -> bool {
        let result =
            self.credentials().and_then(|(password, users)| Ok(server.reload(password, users)?));
        match &result {
            Ok(()) => tracing::info!("the Redis port has read its credentials again"),
            Err(error) => tracing::error!(%error, "the Redis port keeps its old credentials"),
        }
        result.is_ok()
    }
}

pub fn run(args: Args) -> Result<()> {
    let mut process = Process::start(&args.common)?;
    ports::wait_until_free(args.listen, &process.stop);
    let redis = args.redis.config(process.secret.is_some())?;
    if let Some(config) = &redis {
        ports::wait_until_free(config.listen, &process.stop);
    }
    if args.prefault {
        hotshard_link::prefault_heap(args.memory);
    }
    let defaults = Config::new(&args.coordinators);
    let config = Config {
        listen: args.listen,
        advertise: args.advertise,
        redis_address: redis.as_ref().and_then(hotshard_redis::Config::cluster_address),
        secret: process.secret.clone(),
        memory_budget: args.memory,
        no_shards: args.no_shards,
        rack: args.common.rack,
        remember_ids_for: Duration::from_secs(args.remember_ids),
        tuning: Tuning {
            gather: Duration::from_micros(args.gather_us),
            least_changes: args.least_changes,
            ..args.route.tuning()
        },
        ..defaults
    };
    let store = Store::join(config)?;
    let server = redis.map(|config| hotshard_redis::serve(store.clone(), config)).transpose()?;
    let redis =
        Arc::new(Mutex::new(Port { server, store: Some(store.clone()), ..Port::default() }));
    let reload = {
        let redis = redis.clone();
        move || {
            let mut port = redis.lock();
            port.reload_failed = port.server.as_ref().is_some_and(|it| !args.redis.reload(it));
            port.report_certificate();
        }
    };
    redis.lock().report_certificate();
    process.attend(Measured { node: store.metrics(), redis: redis.clone() }, reload)?;
    tracing::info!(address = %store.address(), budget = args.memory, "node started");

    let redis_runs = || redis.lock().server.as_ref().is_none_or(Server::is_running);
    process.stop.wait_unless(|| store.wait_left(Duration::ZERO) || !redis_runs());
    let failed = store.has_failed() || !redis_runs();
    // Commands that have started get their answers while the node is still a member.
    let port = std::mem::replace(&mut *redis.lock(), Port { stopping: true, ..Port::default() });
    thread::scope(|scope| {
        // A client that is slow to read those answers must not hold up the hand-over.
        let (closed, is_closed) = mpsc::channel::<()>();
        scope.spawn(move || drop((port, closed)));
        _ = is_closed.recv_timeout(REQUEST_LIMIT + LEAST_WRITE_TIME);
        log_stop(leave(&process, &store, &args.coordinators));
    });
    ensure!(!failed, "the node stopped on an internal error");
    Ok(())
}

fn leave(process: &Process, store: &Store, coordinators: &[String]) -> Result<()> {
    if store.leave(QUICK_LEAVE) {
        return Ok(());
    }
    tracing::info!("handing over the shards; a second signal stops at once");
    let drain = |node| hand_over(&process.admin(coordinators), &Request::DrainNode(node));
    let free_life = || {
        let status = store.status();
        (status.trouble == Some(Trouble::Leaving)).then_some(status.incarnation)
    };
    let hand_over = || store.status().incarnation.map_or(Err(anyhow!("it is no member")), drain);
    persist(free_life, hand_over, || store.wait_left(QUICK_LEAVE))
}

/// Repeats `hand_over` until the node `has_left`, or an attempt has ended through all of which it was free to stop.
///
/// `free_life` gives the node's life unless it holds a last index. The coordinators speak only of one life, and a
/// refusal that was due to a last index says nothing once that has moved. The node logs why it stays.
fn persist<Life: PartialEq>(
    free_life: impl Fn() -> Option<Life>,
    hand_over: impl Fn() -> Result<()>,
    has_left: impl Fn() -> bool,
) -> Result<()> {
    loop {
        let (before, handed_over, after) = (free_life(), hand_over(), free_life());
        // The map can show the node as gone before the node has heard of it.
        if has_left() {
            return Ok(());
        }
        if before.is_some() && before == after && after == free_life() {
            return handed_over;
        }
    }
}

/// The Redis port, if one is open.
#[derive(Default)]
struct Port {
    server: Option<Server>,
    store: Option<Store>,
    reload_failed: bool,
    stopping: bool,
}

impl Port {
    fn report_certificate(&self) {
        let expires = self.server.as_ref().and_then(Server::certificate_expires);
        if let Some((store, seconds)) = self.store.as_ref().zip(expires) {
            store.report_certificate_expiry(seconds);
        }
    }
}

struct Measured {
    node: Metrics,
    redis: Arc<Mutex<Port>>,
}

impl Subject for Measured {
    fn health(&self) -> Result<(), String> {
        if self.redis.lock().stopping { Err("leaving".to_owned()) } else { self.node.health() }
    }

    fn measure(&self, samples: &mut Samples) {
        self.node.measure(samples);
        let port = self.redis.lock();
        if let Some(stats) = port.server.as_ref().map(Server::stats) {
            let help =
                "1 if the last SIGHUP found a bad file, so that the old credentials are in use";
            samples.gauge("redis_reload_failed", help, f64::from(port.reload_failed));
            measure_redis(&stats, samples);
            let help = "When the certificate of the Redis port expires, in seconds since 1970";
            let time = port.server.as_ref().and_then(Server::certificate_expires);
            samples.gauge(
                "redis_certificate_expiry_seconds",
                help,
                time.map_or(f64::INFINITY, |it| it as f64),
            );
        }
    }
}

fn measure_redis(stats: &Stats, samples: &mut Samples) {
    samples.gauge("redis_clients", "Open connections", stats.clients as f64);
    samples.gauge(
        "redis_buffered_bytes",
        "Bytes that connections hold",
        stats.buffered_bytes as f64,
    );
    for (name, help, total) in [
        ("accepted", "Connections accepted", stats.accepted),
        ("rejected", "Connections turned away because there were too many", stats.rejected),
        ("dropped", "Connections closed as too slow, too large or malformed", stats.dropped),
        ("failed_logins", "Wrong passwords", stats.failed_logins),
        ("denied", "Commands that their user may not run", stats.denied),
        ("commands", "Commands received", stats.commands),
        ("errors", "Commands answered with an error", stats.errors),
        ("received_bytes", "Bytes read from clients", stats.bytes_in),
        ("sent_bytes", "Bytes written to clients", stats.bytes_out),
    ] {
        samples.counter(format!("redis_{name}"), help, total);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Whether a node whose drains are all refused is there to leave in its third wait. Each entry
    /// of `free_lives` holds until a wait.
    fn stays_to_the_end(free_lives: [Option<u8>; 3]) -> bool {
        let waits = Cell::new(0);
        let has_left = || waits.replace(waits.get() + 1) == 2;
        persist(|| free_lives[waits.get()], || Err(anyhow!("refused")), has_left).is_ok()
    }

    #[test]
    fn a_refusal_from_before_the_last_index_moved_does_not_end_the_hand_over() {
        assert!(stays_to_the_end([None, None, Some(1)]));
        assert!(stays_to_the_end([Some(1), None, Some(1)]));
        assert!(stays_to_the_end([Some(1), Some(2), Some(3)]));
        assert!(!stays_to_the_end([None, Some(1), Some(1)]));
    }
}
