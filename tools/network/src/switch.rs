//! The threads that carry packets between the hosts' tun devices.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use serde::{Deserialize, Serialize};

use crate::model::{Link, Path, Paths, Queue};
use crate::packet::{self, Burst};
use crate::{MOST_HOSTS, host_at, run_ahead, tun};

/// The hub's port comes after the hosts'.
pub const HUB: usize = MOST_HOSTS;
/// Waking for each packet would cost more than carrying it. So a thread's rounds are this share of
/// the paths' round trip apart.
const ROUNDS_PER_ROUND_TRIP: u32 = 20;
/// How long an idle thread takes to see that the switch is gone.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// From one device in one round, so that a flood does not hold up the rest.
const MOST_READS: usize = 64;

/// What the switch did in some time. It counts packets as a wire would carry them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub carried: u64,
    pub carried_bytes: u64,
    /// By the paths, at random.
    pub lost: u64,
    /// By links whose queue was full.
    pub dropped: u64,
    /// Dropped because the switch did not read them in time. If there are any, it was the limit.
    pub overruns: u64,
    /// How much later than it should have the switch delivered a packet.
    pub late_p50_ms: f64,
    pub late_p99_ms: f64,
    pub late_most_ms: f64,
    /// It includes the kernel's work of receiving, which a real host would do.
    pub cpu_seconds: f64,
    /// The share of a core that its busiest thread used.
    pub busiest_thread: f64,
}

pub struct Switch {
    shared: Arc<Shared>,
    last_reading: Mutex<Reading>,
}

/// The counts that only grow.
struct Reading {
    at: Instant,
    overruns: u64,
    cpu_seconds: Vec<f64>,
}

struct Shared {
    began: Instant,
    paths: Mutex<Paths>,
    ports: Vec<OnceLock<Port>>,
    threads: Vec<Thread>,
    ended: AtomicBool,
}

struct Thread {
    id: AtomicI32,
    poller: OwnedFd,
    tally: Mutex<Tally>,
}

struct Tally {
    traffic: Traffic,
    late_micros: Histogram<u64>,
}

impl Default for Tally {
    fn default() -> Self {
        let late_micros = Histogram::new_with_max(60_000_000, 2).expect("the bounds are good");
        Self { traffic: Traffic::default(), late_micros }
    }
}

struct Port {
    /// One queue of the host's device for each thread.
    device: Vec<File>,
    state: Mutex<PortState>,
}

#[derive(Default)]
struct PortState {
    link: Link,
    inwards: Queue,
    outwards: Queue,
    /// By the host at their other end.
    paths: FxHashMap<usize, Path>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread of the switch panics")
}

impl Switch {
    pub fn start(threads: usize) -> Result<Self> {
        let thread = |_| {
            let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
            Ok(Thread { id: AtomicI32::new(0), poller, tally: Mutex::default() })
        };
        let shared = Arc::new(Shared {
            began: Instant::now(),
            paths: Mutex::default(),
            ports: Vec::from_iter((0..=HUB).map(|_| OnceLock::new())),
            threads: (0..threads).map(thread).collect::<Result<_>>()?,
            ended: AtomicBool::new(false),
        });
        let reading = Reading { at: shared.began, overruns: 0, cpu_seconds: vec![0.0; threads] };
        let switch = Self { shared, last_reading: reading.into() };
        for nth in 0..threads {
            let shared = switch.shared.clone();
            let work = move || Carrier::new(&shared, nth).run();
            thread::Builder::new().name("network".to_owned()).spawn(work)?;
        }
        Ok(switch)
    }

    /// Gives this thread's host its device.
    pub fn plug_in(&self, host: usize) -> Result<()> {
        let device = self.shared.threads.iter().map(|_| tun::open_queue());
        let device = device.collect::<Result<_, _>>().context("cannot create a tun device")?;
        let port = self.shared.ports[host].get_or_init(|| Port { device, state: Mutex::default() });
        for (thread, queue) in self.shared.threads.iter().zip(&port.device) {
            let name = epoll::EventData::new_u64(host as u64);
            epoll::add(&thread.poller, queue, name, epoll::EventFlags::IN)?;
        }
        Ok(())
    }

    pub fn set_paths(&self, paths: Paths) {
        *lock(&self.shared.paths) = paths;
    }

    pub fn change_link(&self, host: usize, change: impl FnOnce(&mut Link)) {
        change(&mut lock(&self.shared.port(host).state).link);
    }

    /// `overruns` counts from the start.
    pub fn take_traffic(&self, overruns: u64) -> Result<Traffic> {
        let cpu_seconds = self.shared.threads.iter().map(Thread::cpu_seconds).collect();
        let now = Reading { at: Instant::now(), overruns, cpu_seconds };
        let mut last = lock(&self.last_reading);
        let Tally { mut traffic, late_micros: mut late } = Tally::default();
        for (nth, thread) in self.shared.threads.iter().enumerate() {
            let tally = std::mem::take(&mut *lock(&thread.tally));
            late.add(&tally.late_micros)?;
            traffic.carried += tally.traffic.carried;
            traffic.carried_bytes += tally.traffic.carried_bytes;
            traffic.lost += tally.traffic.lost;
            traffic.dropped += tally.traffic.dropped;
            let used = now.cpu_seconds[nth] - last.cpu_seconds[nth];
            traffic.cpu_seconds += used;
            traffic.busiest_thread =
                traffic.busiest_thread.max(used / (now.at - last.at).as_secs_f64());
        }
        [traffic.late_p50_ms, traffic.late_p99_ms, traffic.late_most_ms] =
            [0.5, 0.99, 1.0].map(|share| late.value_at_quantile(share) as f64 / 1e3);
        traffic.overruns = now.overruns - last.overruns;
        *last = now;
        Ok(traffic)
    }
}

impl Drop for Switch {
    fn drop(&mut self) {
        self.shared.ended.store(true, Relaxed);
    }
}

impl Shared {
    fn port(&self, host: usize) -> &Port {
        self.ports[host].get().expect("the host is plugged in")
    }
}

impl Thread {
    /// Zero on a kernel that does not say.
    fn cpu_seconds(&self) -> f64 {
        let text =
            fs::read_to_string(format!("/proc/self/task/{}/schedstat", self.id.load(Relaxed)));
        let nanos = text.ok().and_then(|text| text.split(' ').next()?.parse::<f64>().ok());
        nanos.unwrap_or(0.0) / 1e9
    }
}

/// A burst on its way. They are ordered by when they are due, and then as they came.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Flight {
    due: Duration,
    serial: u64,
    next: Stop,
    to: usize,
    burst: Burst,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stop {
    Link,
    Host,
}

/// One thread's share of the connections.
struct Carrier<'a> {
    shared: &'a Shared,
    nth: usize,
    flights: BinaryHeap<Reverse<Flight>>,
    serial: u64,
    rng: Rng,
}

impl<'a> Carrier<'a> {
    fn new(shared: &'a Shared, nth: usize) -> Self {
        Self { shared, nth, flights: BinaryHeap::new(), serial: 0, rng: Rng::new() }
    }

    fn run(mut self) {
        let (shared, own) = (self.shared, &self.shared.threads[self.nth]);
        own.id.store(rustix::thread::gettid().as_raw_pid(), Relaxed);
        run_ahead();
        let (mut ready, mut buffer) = (Vec::with_capacity(HUB + 1), vec![0; packet::LONGEST]);
        while !shared.ended.load(Relaxed) {
            let due = self.flights.peek().map_or(Duration::MAX, |next| next.0.due);
            let wait = due.saturating_sub(shared.began.elapsed()).min(LONGEST_WAIT);
            let wait = Timespec::try_from(wait).expect("it is short");
            // A signal only ends the wait early.
            _ = epoll::wait(&own.poller, spare_capacity(&mut ready), Some(&wait));
            let (round, paths) = (Instant::now(), *lock(&shared.paths));
            let mut tally = lock(&own.tally);
            for from in ready.drain(..).map(|event| event.data.u64() as usize) {
                let mut device = &shared.port(from).device[self.nth];
                for _ in 0..MOST_READS {
                    let Ok(length) = device.read(&mut buffer) else { break };
                    if let Some(burst) = Burst::new(&buffer[..length]) {
                        self.send(from, burst, &paths, &mut tally.traffic);
                    }
                }
            }
            self.deliver(&mut tally);
            drop(tally);
            thread::sleep(
                (paths.round_trip / ROUNDS_PER_ROUND_TRIP).saturating_sub(round.elapsed()),
            );
        }
    }

    /// Takes a burst through its sender's link and the path.
    fn send(&mut self, from: usize, burst: Burst, paths: &Paths, traffic: &mut Traffic) {
        let (shared, now) = (self.shared, self.shared.began.elapsed());
        let known = |host: &usize| shared.ports[*host].get().is_some();
        let Some(to) = host_at(burst.destination()).filter(known) else { return };
        let far_delay = lock(&shared.port(to).state).link.delay;
        let mut state = lock(&shared.port(from).state);
        let (link, added) = (state.link, (state.link.delay + far_delay) / 2);
        if from == HUB || to == HUB {
            let path = state.paths.entry(to).or_default();
            let due = path.arrival(now, &Paths::default(), added, &mut self.rng);
            return self.launch(due, Stop::Host, to, burst);
        }
        let Some(burst) = enqueue(&mut state.outwards, link.rate_out, &link, now, burst, traffic)
        else {
            return;
        };
        let left = state.outwards.empty_at.max(now);
        let due = state.paths.entry(to).or_default().arrival(left, paths, added, &mut self.rng);
        drop(state);
        // On average a packet waits half a round to be read, and as long to be handed over.
        let due = due.saturating_sub(paths.round_trip / ROUNDS_PER_ROUND_TRIP);
        let mut rng = self.rng.fork();
        let survives = |_| {
            let lost = rng.f64() < paths.loss;
            traffic.lost += u64::from(lost);
            !lost
        };
        burst.sift(survives, |part| self.launch(due, Stop::Link, to, part));
    }

    fn launch(&mut self, due: Duration, next: Stop, to: usize, burst: Burst) {
        self.serial += 1;
        self.flights.push(Reverse(Flight { due, serial: self.serial, next, to, burst }));
    }

    /// Takes what is due through its receiver's link, or hands it over.
    fn deliver(&mut self, Tally { traffic, late_micros }: &mut Tally) {
        let (began, now) = (self.shared.began, self.shared.began.elapsed());
        loop {
            let Some(first) = self.flights.peek_mut().filter(|it| it.0.due <= now) else { return };
            let Reverse(Flight { due, next, to, burst, .. }) = PeekMut::pop(first);
            let port = self.shared.port(to);
            if next == Stop::Link {
                let PortState { link, inwards, .. } = &mut *lock(&port.state);
                if let Some(burst) = enqueue(inwards, link.rate_in, link, due, burst, traffic) {
                    self.launch(inwards.empty_at.max(due), Stop::Host, to, burst);
                }
                continue;
            }
            late_micros.saturating_record((began.elapsed() - due).as_micros() as u64);
            traffic.carried += burst.packets().len() as u64;
            traffic.carried_bytes += burst.packets().sum::<usize>() as u64;
            // A device refuses packets until it is up.
            _ = (&port.device[self.nth]).write(burst.bytes());
        }
    }
}

/// What of a burst finds room in one way of a link, which is all of it or its head.
fn enqueue(
    queue: &mut Queue,
    rate: Option<f64>,
    link: &Link,
    at: Duration,
    burst: Burst,
    traffic: &mut Traffic,
) -> Option<Burst> {
    let Some(rate) = rate else { return Some(burst) };
    let mut head = None;
    let admit = |bytes| {
        let admitted = queue.admit(at, bytes, rate, link.queue);
        traffic.dropped += u64::from(!admitted);
        admitted
    };
    burst.sift(admit, |part| head = Some(part));
    head
}
