//! The long-running processes, and what they have in common.

pub mod coordinator;
pub mod ledger;
mod logs;
pub mod memory_server;
pub mod node;
mod ports;
mod reload;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hotshard_client::Secret;
use hotshard_coordinator::admin::{Client, Progress, Request};
use hotshard_metrics::{Awaited, Samples, Subject};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_appender::non_blocking::ErrorCounter;

use self::logs::{LogFormat, Logs};
use self::reload::{Reload, Reloads};
use crate::signals::Stop;

#[derive(clap::Args)]
pub struct Common {
    /// A TOML file whose keys are these flags. A flag that is typed overrides it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The file with the cluster secret, which is needed beyond loopback. Of several lines the first signs, and any is accepted [default: $HOTSHARD_SECRET]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// The rack or zone that this process runs in. No data has both replicas in one
    #[arg(long, value_name = "NAME", env = "HOTSHARD_RACK")]
    rack: Option<hotshard_client::Rack>,
    /// Where to serve /metrics, /health and /ready
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// The form of the logs on standard error. $HOTSHARD_LOG sets their level
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// What every role starts with.
struct Process {
    secret: Option<Secret>,
    stop: Stop,
    /// Until the process serves.
    reload: Option<Reload>,
    admin_secret: Option<Secret>,
    metrics: Option<TcpListener>,
    logs: Logs,
}

impl Process {
    /// Whatever can fail comes here, before the process has joined anything.
    fn start(common: &Common) -> Result<Self> {
        let reload = Reload::on_hangup()?;
        let logs = logs::start(common.log_format)?;
        raise_file_limit();
        let (secret, stop) = (Secret::load(common.secret_file.as_deref())?, Stop::on_interrupt()?);
        let bind = |address| {
            ports::wait_until_free(address, &stop);
            TcpListener::bind(address).with_context(|| format!("cannot serve metrics on {address}"))
        };
        let metrics = common.metrics.map(bind).transpose()?;
        Ok(Self { secret, stop, reload: Some(reload), admin_secret: None, metrics, logs })
    }

    /// Where to listen, once that is free. By default, other hosts can connect only if the secret
    /// guards the port.
    fn address(&self, given: Option<SocketAddr>, port: u16) -> SocketAddr {
        let ip =
            if self.secret.is_some() { ports::everywhere() } else { Ipv4Addr::LOCALHOST.into() };
        let address = given.unwrap_or((ip, port).into());
        ports::wait_until_free(address, &self.stop);
        address
    }

    /// Serves its metrics, and from now on answers SIGHUP, with `reload_more` after the secrets.
    fn attend(
        &mut self,
        role: impl Subject,
        reload_more: impl FnMut() + Send + 'static,
    ) -> Result<()> {
        let secrets = [("cluster secret", &self.secret), ("admin secret", &self.admin_secret)];
        let secrets = secrets.into_iter().filter_map(|(name, it)| Some((name, it.clone()?)));
        let (reload, reloads) = (self.reload.take().expect("it is called once"), Arc::default());
        reload.start(secrets.collect(), reload_more, Arc::clone(&reloads))?;
        let subject = WithCommon { role, dropped_lines: self.logs.dropped.clone(), reloads };
        Ok(self.metrics.take().map_or(Ok(()), |port| hotshard_metrics::serve(port, subject))?)
    }

    /// For a hand-over, which gives up once the coordinators are silent for longer than an election.
    fn admin(&self, coordinators: &[String]) -> Client {
        Client::new(coordinators.to_vec(), self.secret.clone()).with_timeout(Duration::from_secs(3))
    }
}

struct WithCommon<S> {
    role: S,
    dropped_lines: ErrorCounter,
    reloads: Arc<Reloads>,
}

impl<S: Subject> Subject for WithCommon<S> {
    fn health(&self) -> Result<(), String> {
        self.role.health()
    }

    fn readiness(&self) -> Awaited<'_> {
        self.role.readiness()
    }

    fn measure(&self, samples: &mut Samples) {
        let dropped = self.dropped_lines.dropped_lines() as u64;
        samples.counter("log_lines_dropped", "Lines that standard error was too slow for", dropped);
        self.reloads.measure(samples);
        self.role.measure(samples);
    }
}

/// Drains this process. It takes as long as it takes, provided that it does not stall.
fn hand_over(admin: &Client, request: &Request) -> Result<()> {
    const STALL: Duration = Duration::from_secs(30);
    const POLL: Duration = Duration::from_millis(50);
    let (mut least, mut since) = (u64::MAX, Instant::now());
    while let Progress::Pending(left) = admin.request(request.clone())? {
        if left < least {
            (least, since) = (left, Instant::now());
        }
        ensure!(
            since.elapsed() < STALL,
            "{left} shards, tables or segments have not moved for {STALL:?}"
        );
        thread::sleep(POLL);
    }
    Ok(())
}

/// A stop without a hand-over is a crash to the cluster, which is built for those.
fn log_stop(handed_over: Result<()>) {
    match handed_over {
        Ok(()) => tracing::info!("stopped"),
        Err(error) => tracing::warn!(reason = format!("{error:#}"), "stopped without a hand-over"),
    }
}
