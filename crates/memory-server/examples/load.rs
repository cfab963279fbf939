//! Measures one memory server on loopback.
//!
//! `load mix NODES:MICROS:TIMES...`: each of so many nodes sends a frame every MICROS. Together they
//! offer TIMES a server's share of 25M lookups and 3M updates a second. The server has the last CPU.
//! With `HOTSHARD_SECRET` set, its links are encrypted.
//! `load delay`: the round trip of one small read at several injected delays.

#[path = "../tests/client/mod.rs"]
mod client;

use std::collections::VecDeque;
use std::error::Error;
use std::io::Write;
use std::net::SocketAddr;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use client::{Client, node, request};
use hotshard_link::clock::boot_nanos;
use hotshard_link::{Connection, Input, LinkError, Poller, Secret};
use hotshard_memory_server::{Config, Running, Server};
use hotshard_wire::frame;
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::{DONE, Verb};
use mio::Token;
use procfs::process::Process;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const REGION: u64 = 4 << 30;
/// The part of a trial that is measured, in nanoseconds.
const MEASURED: Range<u64> = 300_000_000..1_800_000_000;
/// A node that has so many frames unanswered leaves the next one out.
const MOST_UNANSWERED: usize = 8;

/// A server's share, in each second.
const SLOT_READS: f64 = 2e6;
const RECORD_READS: f64 = 1.4e6;
const SWAPS: f64 = 0.6e6;
const APPENDED_BYTES: f64 = 250e6;

#[derive(Clone, Copy)]
struct Trial {
    nodes: usize,
    period: u64,
    times: f64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    match args.next().as_deref() {
        Some("mix") => {
            let allowed = sched_getaffinity(None)?;
            let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)));
            let [others @ .., last] = &cpus[..] else { unreachable!("this thread has a CPU") };
            pin(*last)?;
            let server = start(REGION, Duration::from_micros(10), Secret::from_env()?)?;
            let others = &cpus[..others.len().clamp(1, 4)];
            args.try_for_each(|trial| mix(&server, others, &trial))
        }
        Some("delay") => [0, 10, 100, 1000].into_iter().try_for_each(round_trip),
        _ => Err("usage: load mix NODES:MICROS:TIMES... | load delay".into()),
    }
}

fn pin(cpu: usize) -> std::io::Result<()> {
    let mut only = CpuSet::new();
    only.set(cpu);
    Ok(sched_setaffinity(None, &only)?)
}

fn start(bytes: u64, delay: Duration, secret: Option<Secret>) -> Result<Running, Box<dyn Error>> {
    let config = Config::new(([127, 0, 0, 1], 0).into(), bytes);
    Ok(Server::bind(Config { delay, secret, ..config })?.spawn()?)
}

fn server_cpu_nanos() -> Result<u64, Box<dyn Error>> {
    let mut threads = Process::myself()?.tasks()?.flatten();
    let server = threads.find(|it| it.stat().is_ok_and(|stat| stat.comm == "hotshard-memory"));
    Ok(server.ok_or("the server has stopped")?.schedstat()?.sum_exec_runtime)
}

fn mix(server: &Running, cpus: &[usize], name: &str) -> Result<(), Box<dyn Error>> {
    let [nodes, micros, times] = Vec::from_iter(name.split(':'))[..] else {
        return Err("a trial is NODES:MICROS:TIMES".into());
    };
    let period = micros.parse::<u64>()? * 1000;
    let trial = Trial { nodes: nodes.parse()?, period, times: times.parse()? };
    let (address, start) = (server.address(), boot_nanos());
    let drivers = Vec::from_iter(cpus.iter().enumerate().map(|(nth, &cpu)| {
        let nodes = (nth..trial.nodes).step_by(cpus.len());
        thread::spawn(move || drive(address, cpu, nodes, trial, start))
    }));
    let [before, after] = [MEASURED.start, MEASURED.end].map(|at| {
        thread::sleep(Duration::from_nanos((start + at).saturating_sub(boot_nanos())));
        server_cpu_nanos().map(|cpu| [boot_nanos(), cpu, server.counters().frames()])
    });
    let (before, after, mut trips) = (before?, after?, Vec::new());
    for driver in drivers {
        trips.extend(driver.join().expect("a client panicked")?);
    }
    trips.sort_unstable();
    let [nanos, cpu, frames] = [0, 1, 2].map(|nth| (after[nth] - before[nth]) as f64);
    let [p50, p99] = [50, 99].map(|rank| trips[trips.len() * rank / 100] / 1000);
    println!(
        "{name:>12}: served {:.2} times, {:.0}% of a core, {:.1} us a frame, p50 {p50} us, p99 {p99} us",
        frames / nanos * trial.frame_seconds() * 1e9,
        cpu / nanos * 100.0,
        cpu / frames / 1e3,
    );
    Ok(())
}

impl Trial {
    /// The time of a server's share that one frame carries.
    fn frame_seconds(self) -> f64 {
        self.times * self.period as f64 / 1e9 / self.nodes as f64
    }

    fn write_frame(self, rng: &mut fastrand::Rng, append: &[u8], out: &mut Vec<u8>) {
        let start = frame::begin(out);
        let [slots, records, swaps] = [SLOT_READS, RECORD_READS, SWAPS]
            .map(|rate| (rate * self.frame_seconds() + rng.f64()) as usize);
        let mut places = rng.fork();
        let mut aligned =
            |to: u32| places.u64(FIRST_EXTENT..REGION - (16 << 20)) & !u64::from(to - 1);
        for _ in 0..slots {
            let length = [256, 256, 32][rng.usize(..3)];
            Verb::Read { offset: aligned(length), length }.encode(out);
        }
        for _ in 0..records {
            Verb::Read { offset: aligned(8), length: rng.u32(100..700) }.encode(out);
        }
        Verb::Write { offset: aligned(8), bytes: append }.encode(out);
        for _ in 0..swaps {
            Verb::Swap { offset: aligned(32), expected: &[0; 32], new: &[0; 32] }.encode(out);
        }
        frame::end(out, start);
    }
}

/// Returns the round trips, in nanoseconds.
fn drive(
    address: SocketAddr,
    cpu: usize,
    nodes: impl Iterator<Item = usize>,
    trial: Trial,
    start: u64,
) -> Result<Vec<u64>, LinkError> {
    pin(cpu)?;
    let (mut poller, mut rng, mut links) = (Poller::new()?, fastrand::Rng::new(), Vec::new());
    let secret = Secret::from_env().map_err(std::io::Error::other)?;
    for nth in nodes {
        let mut connection = Connection::dial(address, node(nth as u64 + 1), secret.as_ref())?;
        connection.register(poller.registry(), Token(links.len()))?;
        links.push((connection, start + rng.u64(..trial.period), VecDeque::new()));
    }
    let append = vec![0; (APPENDED_BYTES * trial.frame_seconds()) as usize];
    let (mut events, mut out, mut trips) = (Vec::new(), Vec::new(), Vec::new());
    while boot_nanos() < start + MEASURED.end {
        poller.wait(links.iter().fold(start + MEASURED.end, |at, it| at.min(it.1)), &mut events)?;
        for event in &events {
            let (connection, _, sent) = &mut links[event.token.0];
            connection.note(event);
            connection.flush()?;
            while connection.has_input() {
                connection.read()?;
                while let Some(Input::Frame(body)) = connection.receive()? {
                    assert_eq!(body[0], DONE);
                    let sent = sent.pop_front().filter(|at| *at > start + MEASURED.start);
                    trips.extend(sent.map(|at| boot_nanos() - at));
                }
            }
        }
        let now = boot_nanos();
        for (connection, due, sent) in links.iter_mut().filter(|link| link.1 <= now) {
            *due += trial.period;
            if connection.is_established() && sent.len() < MOST_UNANSWERED {
                out.clear();
                trial.write_frame(&mut rng, &append, &mut out);
                sent.push_back(boot_nanos());
                connection.send(&out)?;
            }
        }
    }
    Ok(trips)
}

fn round_trip(micros: u64) -> Result<(), Box<dyn Error>> {
    let server = start(1 << 20, Duration::from_micros(micros), None)?;
    let mut client = Client::connect(server.address(), node(1), None)?;
    let mut times = Vec::new();
    for _ in 0..2000 {
        let start = Instant::now();
        client.stream.write_all(&request(&[Verb::Read { offset: FIRST_EXTENT, length: 8 }]))?;
        // Polling keeps this thread's own wake-up out of the figure.
        client.stream.set_nonblocking(true)?;
        while client.stream.peek(&mut [0]).is_err() {}
        times.push(start.elapsed());
        client.stream.set_nonblocking(false)?;
        client.reply()?;
    }
    times.sort();
    println!("{micros:5} us injected: p50 {:.1?}, p99 {:.1?}", times[1000], times[1980]);
    Ok(())
}
