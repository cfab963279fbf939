//! `hotshard memory-server`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use hotshard_memory_server::{Config, Counters, Readiness, Server};
use hotshard_metrics::{Awaited, Samples, Subject};
use tokio::time::{sleep, timeout};

use super::{Common, Process};
use crate::settings;

const PORT: u16 = 7200;
/// How long `/ready` waits for the coordinators, and how often it looks. Many probers give up after a second.
const ANSWER_LIMIT: Duration = Duration::from_millis(900);
const ANSWER_POLL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Args {
    /// The size of the region, such as 256GiB
    #[arg(long, value_name = "SIZE", value_parser = settings::bytes)]
    memory: u64,
    /// Where nodes and coordinators connect [default: port 7200 on every address with a secret, else on 127.0.0.1]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Leave this server's links unencrypted, which saves a part of its core. Whoever can read or alter that traffic can then read or change the data
    #[arg(long)]
    plain_pool_links: bool,
    #[command(flatten)]
    prefault: Prefault,
    #[command(flatten)]
    common: Common,
    /// Add this many microseconds to every round trip
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "For tests")]
    delay_us: u64,
    /// Add up to this many more, at random
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "For tests")]
    jitter_us: u64,
    /// Carry at most this many bytes a second in each direction
    #[arg(long, value_name = "SIZE", value_parser = settings::bytes, help_heading = "For tests")]
    bandwidth: Option<u64>,
}

#[derive(clap::Args)]
pub struct Prefault {
    /// Take all of a region's memory at the start, or refuse to start. This is the default
    #[arg(long, overrides_with = "no_prefault")]
    prefault: bool,
    // It lets a region be larger than the machine. It is off because such a region fails only when
    // it fills, so it suits only tests that store little. See journal/design/operations/server-life.md.
    /// Take a region's memory only as it is used. Writes then stall, and one that does not fit is killed
    #[arg(long)]
    no_prefault: bool,
}

impl Prefault {
    pub fn is_on(&self) -> bool {
        !self.no_prefault
    }
}

pub fn run(args: Args) -> Result<()> {
    let mut process = Process::start(&args.common)?;
    let mut server = Server::bind(Config {
        secret: process.secret.clone(),
        plain_links: args.plain_pool_links,
        prefault: args.prefault.is_on(),
        rack: args.common.rack.map(|rack| rack.to_string()).unwrap_or_default(),
        delay: Duration::from_micros(args.delay_us),
        jitter: Duration::from_micros(args.jitter_us),
        bandwidth: args.bandwidth,
        ..Config::new(process.address(args.listen, PORT), args.memory)
    })?;
    server.leave_on(process.stop.flag());
    let (counters, readiness) = (server.counters(), server.readiness());
    process.serve_metrics(Measured { counters, readiness, bytes: args.memory })?;
    tracing::info!(address = %server.address(), bytes = args.memory, "memory server started");
    let serving = thread::Builder::new().name("hotshard-memory".into()).spawn(|| server.run())?;
    serving.join().ok().context("the server's thread panicked")??;
    tracing::info!("stopped");
    Ok(())
}

struct Measured {
    counters: Arc<Counters>,
    readiness: Arc<Readiness>,
    bytes: u64,
}

impl Subject for Measured {
    /// The process ends when its server does.
    fn health(&self) -> Result<(), String> {
        Ok(())
    }

    fn readiness(&self) -> Awaited<'_> {
        let question = self.readiness.ask();
        let answer = async move {
            loop {
                sleep(ANSWER_POLL).await;
                if let Some(answer) = self.readiness.answer(question) {
                    return answer;
                }
            }
        };
        let silence = |_| Err("no leading coordinator has confirmed the pool in time".to_owned());
        Box::pin(async move { timeout(ANSWER_LIMIT, answer).await.unwrap_or_else(silence) })
    }

    fn measure(&self, samples: &mut Samples) {
        samples.gauge("memory_server_region_bytes", "The region's size", self.bytes as f64);
        let connections = self.counters.connections() as f64;
        samples.gauge("memory_server_connections", "Open connections", connections);
        for (name, help, total) in self.counters.list() {
            samples.counter(format!("memory_server_{name}"), help, total);
        }
    }
}
