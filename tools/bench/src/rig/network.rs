//! Puts each process of a benchmark on a host of its own, with a real network's delays between them.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use hotshard_control::Status;
use hotshard_network::{Link, Network, Paths, Pauses, Pings, Wiring};

use super::cores::Cores;
use crate::machine;
use crate::observer::Observer;
use crate::report::{NetworkFigures, Reactions};
use crate::units;

/// A server that is set aside stays so for longer than this.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Kind {
    /// Crowded virtual machines. The flags below have its figures
    Cloud,
}

#[derive(Clone, Debug, clap::Args)]
pub struct NetworkArgs {
    /// Give each process a network namespace, and emulate this network between them. It takes root
    #[arg(long, value_enum, conflicts_with_all = ["coordinators", "addresses", "slow_at"])]
    pub network: Option<Kind>,
    /// The median round trip
    #[arg(long = "round-trip-ms", value_name = "MS", default_value = "2", value_parser = units::millis, requires = "network")]
    round_trip: Duration,
    /// Its 99th percentile [default: six times the median]
    #[arg(long = "round-trip-p99-ms", value_name = "MS", value_parser = units::millis, requires = "network")]
    round_trip_p99: Option<Duration>,
    /// Packets lost at random, each way
    #[arg(long, value_name = "PERCENT", default_value = "0.1", value_parser = units::percent, requires = "network")]
    loss_percent: f64,
    /// Mbit/s into each bidder
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = value_parser!(u32).range(1..), requires = "network")]
    bidder_mbit: u32,
    /// Mbit/s out of each memory server or Valkey server
    #[arg(long, value_name = "N", default_value_t = 4000, value_parser = value_parser!(u32).range(1..), requires = "network")]
    server_mbit: u32,
    /// Those links drop a packet that would wait longer
    #[arg(long = "queue-ms", value_name = "MS", default_value = "20", value_parser = units::millis, requires = "network")]
    queue: Duration,
    /// The share of its time for which each process is stopped, 5 to 30 ms at once
    #[arg(long, value_name = "PERCENT", default_value = "5", value_parser = units::percent, requires = "network")]
    pause_percent: f64,
    /// Those of the cores that only carry packets [default: a third]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=64), requires = "network")]
    network_cores: Option<u8>,
}

impl NetworkArgs {
    fn paths(&self) -> Paths {
        let round_trip_p99 = self.round_trip_p99.unwrap_or(self.round_trip * 6);
        Paths { round_trip: self.round_trip, round_trip_p99, loss: self.loss_percent / 100.0 }
    }

    pub fn describe(&self) -> Option<String> {
        let Self { loss_percent, bidder_mbit, server_mbit, queue, pause_percent, .. } = self;
        let Paths { round_trip, round_trip_p99, .. } = self.paths();
        self.network.map(|_| {
            format!(
                "round trip {round_trip:?} ({round_trip_p99:?} at p99), MTU 1500, {loss_percent}% loss, \
                 {bidder_mbit} Mbit/s into each bidder and {server_mbit} out of each server, queues of \
                 {queue:?}, each process paused for {pause_percent}% of the time"
            )
        })
    }
}

/// Which link a host gets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tier {
    Bidder,
    Server,
    /// Its link has no limit.
    Control,
}

/// Where a process runs.
pub struct Host {
    pub address: IpAddr,
    /// A command that runs the rest of its arguments there.
    pub prefix: Vec<String>,
}

/// The hosts of a benchmark. With no network they are all this machine.
pub struct Hosts {
    args: NetworkArgs,
    network: Option<Network>,
    tiers: Vec<Tier>,
    pauses: Option<Pauses>,
}

impl Hosts {
    /// With a network, this thread stays on it for good.
    pub fn new(args: &NetworkArgs, cores: &mut Cores) -> Result<Self> {
        let mut hosts = Self { args: args.clone(), network: None, tiers: Vec::new(), pauses: None };
        if args.network.is_some() {
            let paths = args.paths();
            let ordered = paths.round_trip_p99 >= paths.round_trip;
            ensure!(ordered, "--round-trip-p99-ms cannot be less than --round-trip-ms");
            // Its threads run ahead of all others, and would starve a process that is pinned beside them.
            let usual = Network::threads_for(cores.all().len());
            let (own, threads) = (machine::cpus()?, args.network_cores.map_or(usual, usize::from));
            machine::pin(
                &cores.give_away(threads).context("the network leaves no core for the store")?,
            )?;
            let network = Network::enter(Wiring::Switch { threads })?;
            machine::pin(&own)?;
            network.set_paths(paths)?;
            hosts.network = Some(network);
        }
        Ok(hosts)
    }

    fn is_emulated(&self) -> bool {
        self.network.is_some()
    }

    pub fn add(&mut self, tier: Tier) -> Result<Host> {
        let Some(network) = &mut self.network else {
            return Ok(Host { address: Ipv4Addr::LOCALHOST.into(), prefix: Vec::new() });
        };
        let rate = |of, mbit| (tier == of).then_some(f64::from(mbit) * 1e6);
        let link = Link {
            rate_in: rate(Tier::Bidder, self.args.bidder_mbit),
            rate_out: rate(Tier::Server, self.args.server_mbit),
            queue: self.args.queue,
            ..Link::default()
        };
        let host = network.add_host()?;
        network.change_link(host, |it| *it = link)?;
        self.tiers.push(tier);
        Ok(Host { address: Network::address(host), prefix: network.prefix(host) })
    }

    /// From now on these processes have the network's pauses.
    pub fn pause(&mut self, pids: impl IntoIterator<Item = u32>) -> Result<()> {
        if self.is_emulated() {
            self.pauses = Some(Pauses::start(pids, self.args.pause_percent / 100.0)?);
        }
        Ok(())
    }

    /// Begins to measure the network, if there is one, and how the store takes it.
    pub fn watch(&self, observer: Option<Observer>) -> Result<Option<Watch>> {
        let Some(network) = &self.network else { return Ok(None) };
        let of = |tier| Vec::from_iter((0..self.tiers.len()).filter(|at| self.tiers[*at] == tier));
        let pings = Pings::start(network, &of(Tier::Bidder), &of(Tier::Server))?;
        network.take_traffic()?;
        let (alive, ended) = mpsc::channel();
        let reactions = thread::spawn(move || follow(&observer?, &ended));
        Ok(Some(Watch { began: Instant::now(), pings, alive, reactions }))
    }

    pub fn figures(&self, watch: Option<Watch>) -> Result<Option<NetworkFigures>> {
        let Some((network, watch)) = self.network.as_ref().zip(watch) else { return Ok(None) };
        let (seconds, traffic) = (watch.began.elapsed().as_secs_f64(), network.take_traffic()?);
        drop(watch.alive);
        let (ping, reactions) = (watch.pings.finish(), watch.reactions.join().ok().flatten());
        Ok(Some(NetworkFigures { seconds, ping, traffic, reactions }))
    }
}

pub struct Watch {
    began: Instant,
    pings: Pings,
    alive: mpsc::Sender<()>,
    reactions: thread::JoinHandle<Option<Reactions>>,
}

/// What the cluster does about trouble from now until the end, if its coordinators answer.
fn follow(observer: &Observer, ended: &mpsc::Receiver<()>) -> Option<Reactions> {
    let down = |status: &Status| {
        BTreeSet::from_iter(status.server_list.iter().filter(|it| !it.up).map(|it| it.id))
    };
    let first = observer.status().ok()?;
    let (mut last, mut servers_set_aside, mut going) = (first.clone(), 0, true);
    while going {
        going = ended.recv_timeout(STATUS_INTERVAL) == Err(RecvTimeoutError::Timeout);
        if let Ok(status) = observer.status() {
            servers_set_aside += down(&status).difference(&down(&last)).count() as u64;
            last = status;
        }
    }
    Some(Reactions {
        moves: last.moves.saturating_sub(first.moves),
        evictions: last.evictions.saturating_sub(first.evictions),
        servers_set_aside,
    })
}
