//! Measures one memory server on loopback.
//!
//! `load mix [READS...]`: ten connections send frames of READS random 400-byte reads, with one
//! 16-byte swap for every four reads and 125 appended bytes for each, as fast as they are answered.
//! `load delay`: the round trip of one small read at several injected delays.

#[path = "../tests/client/mod.rs"]
mod client;

use std::error::Error;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use client::{Client, node, request};
use hotshard_memory_server::{Config, Running, Server};
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::{DONE, Verb};

const REGION: u64 = 8 << 30;
const CONNECTIONS: u64 = 10;
const RUN: Duration = Duration::from_secs(2);
const READ_BYTES: u32 = 400;

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    match args.next().as_deref() {
        Some("mix") => {
            let server = start(REGION, Duration::from_micros(10))?;
            args.try_for_each(|reads| mix(&server, reads.parse()?))
        }
        Some("delay") => [0, 10, 100, 1000].into_iter().try_for_each(round_trip),
        _ => Err("usage: load mix READS... | load delay".into()),
    }
}

fn start(bytes: u64, delay: Duration) -> Result<Running, Box<dyn Error>> {
    let config = Config::new(([127, 0, 0, 1], 0).into(), bytes);
    Ok(Server::bind(Config { delay, ..config })?.spawn()?)
}

fn mix(server: &Running, reads: usize) -> Result<(), Box<dyn Error>> {
    let counters = server.counters();
    let totals = || [counters.reads(), counters.frames(), counters.busy_nanos()];
    let (before, start) = (totals(), Instant::now());
    let address = server.address();
    let clients = (0..CONNECTIONS).map(|index| thread::spawn(move || drive(address, index, reads)));
    for client in Vec::from_iter(clients) {
        client.join().expect("a client panicked")?;
    }
    let (after, seconds) = (totals(), start.elapsed().as_secs_f64());
    let [read_rate, frame_rate, busy] = [0, 1, 2].map(|i| (after[i] - before[i]) as f64 / seconds);
    println!(
        "{reads:5} reads a frame: {:.2}M reads/s, {:.2}M swaps/s, {:.0} MB/s appended, \
         {:.1} us a frame, {:.0}% busy",
        read_rate / 1e6,
        frame_rate * (reads / 4) as f64 / 1e6,
        read_rate * 125.0 / 1e6,
        busy / frame_rate / 1e3,
        busy / 1e7,
    );
    Ok(())
}

fn drive(address: SocketAddr, index: u64, reads: usize) -> io::Result<()> {
    let mut client = Client::connect(address, node(index + 1), None)?;
    let batch = vec![7; reads * 125];
    let share = (REGION - FIRST_EXTENT) / CONNECTIONS;
    let log = (FIRST_EXTENT + index * share..).step_by(batch.len());
    let anywhere = || fastrand::u64(FIRST_EXTENT..REGION - u64::from(READ_BYTES)) & !15;
    let read = |_| Verb::Read { offset: anywhere(), length: READ_BYTES };
    let swap = |_| Verb::Swap { offset: anywhere(), expected: &[0; 16], new: &[1; 16] };
    let start = Instant::now();
    for offset in log.take(share as usize / batch.len()).take_while(|_| start.elapsed() < RUN) {
        let append = Verb::Write { offset, bytes: &batch };
        let verbs = (0..reads).map(read).chain([append]).chain((0..reads / 4).map(swap));
        client.stream.write_all(&request(&Vec::from_iter(verbs)))?;
        assert_eq!(client.reply()?[0], DONE);
    }
    Ok(())
}

fn round_trip(micros: u64) -> Result<(), Box<dyn Error>> {
    let server = start(1 << 20, Duration::from_micros(micros))?;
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
