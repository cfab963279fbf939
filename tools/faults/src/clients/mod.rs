//! Clients of the Redis ports and of the library that record everything that they ask and are told.

mod bulk;
mod embedded;
mod mix;
mod recorder;
mod repeats;
mod resp;
mod tangles;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use serde::Deserialize;

pub use self::bulk::{audit, fill, prepare, unfill};
pub use self::embedded::Embedded;
pub use self::mix::{Kind, Mix};
pub use self::recorder::{Batch, Log, Recorder, Sweep};
use self::repeats::Repeats;

/// The data, and the clients that each node gets.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// Keys that are loaded first, and their size.
    pub ballast_keys: u64,
    pub ballast_bytes: usize,
    /// In place of the usual group of each kind.
    pub clients: BTreeMap<Kind, Group>,
}

impl Default for Workload {
    fn default() -> Self {
        Self { ballast_keys: 20_000, ballast_bytes: 400, clients: BTreeMap::new() }
    }
}

/// Like clients on one node. Each sends `depth` requests, reads the replies, and pauses.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub count: usize,
    pub depth: usize,
    pub pause_ms: u64,
}

/// What all clients of a run share, and above all its one clock.
pub struct Site {
    pub nodes: Vec<SocketAddr>,
    password: Mutex<Option<String>>,
    /// Starts every key. No key with it may exist yet.
    pub prefix: String,
    pub workload: Workload,
    repeats: Repeats,
    seed: u64,
    start: Instant,
    wall_start: SystemTime,
    next_client: AtomicU32,
}

impl Site {
    pub fn new(
        nodes: Vec<SocketAddr>,
        password: Option<String>,
        workload: Workload,
        seed: u64,
    ) -> Arc<Self> {
        let prefix = format!("{:08x}:", fastrand::u32(..));
        let (start, wall_start, next_client) =
            (Instant::now(), SystemTime::now(), AtomicU32::new(0));
        let repeats = Repeats::default();
        Arc::new(Self {
            nodes,
            password: password.into(),
            prefix,
            workload,
            repeats,
            seed,
            start,
            wall_start,
            next_client,
        })
    }

    pub fn password(&self) -> Option<String> {
        self.password.lock().expect("nothing panics under it").clone()
    }

    pub fn set_password(&self, password: &str) {
        *self.password.lock().expect("nothing panics under it") = Some(password.to_owned());
    }

    /// Nanoseconds since the start.
    pub fn now(&self) -> u64 {
        self.time_of(Instant::now())
    }

    /// Zero for an instant before the start.
    pub fn time_of(&self, instant: Instant) -> u64 {
        (instant - self.start).as_nanos() as u64
    }

    /// How far the wall clock has stepped against this one, as it does when the whole machine is frozen.
    pub fn wall_step(&self) -> Duration {
        let expected = self.wall_start + self.start.elapsed();
        expected.elapsed().unwrap_or_else(|behind| behind.duration())
    }

    /// A client's number ends in the two digits of its node's.
    fn client_id(&self, node: usize) -> u32 {
        100 * self.next_client.fetch_add(1, Ordering::Relaxed) + node as u32 % 100
    }

    pub fn client(self: &Arc<Self>, node: usize, kind: Kind) -> (Recorder, Mix) {
        let id = self.client_id(node);
        (Recorder::new(self.clone(), id, node, kind), Mix::new(self.clone(), id, kind))
    }
}

/// Running clients, each on its own thread and connection.
pub struct Clients {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Log>>,
}

impl Clients {
    /// Starts the workload's clients.
    pub fn start(site: &Arc<Site>) -> Self {
        let mut groups = BTreeMap::from(Kind::USUAL);
        groups.extend(site.workload.clients.clone());
        Self::start_groups(site, groups)
    }

    pub fn start_groups(site: &Arc<Site>, groups: impl IntoIterator<Item = (Kind, Group)>) -> Self {
        let mut clients = Self { stop: Arc::default(), threads: Vec::new() };
        for (kind, group) in groups {
            for node in (0..site.nodes.len()).cycle().take(group.count * site.nodes.len()) {
                let ((mut recorder, mut mix), stop) =
                    (site.client(node, kind), clients.stop.clone());
                clients.threads.push(thread::spawn(move || {
                    while !stop.load(Ordering::Relaxed) {
                        mix.play(&mut recorder, group.depth, &stop);
                        thread::sleep(Duration::from_millis(group.pause_ms));
                    }
                    recorder.finish()
                }));
            }
        }
        clients
    }

    pub fn stop(mut self) -> Log {
        self.stop.store(true, Ordering::Relaxed);
        let mut log = Log::default();
        for thread in self.threads.drain(..) {
            log.merge(thread.join().expect("a client does not panic"));
        }
        log
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_wall_clock_shows_either_way() {
        let step_after = |shift: fn(SystemTime) -> SystemTime| {
            let site = Site::new(Vec::new(), None, Workload::default(), 0);
            let mut site = Arc::into_inner(site).unwrap();
            site.wall_start = shift(site.wall_start);
            (site.wall_step().as_secs_f64() / 3600.0).round()
        };
        const HOUR: Duration = Duration::from_secs(3600);
        assert_eq!(
            [step_after(|it| it), step_after(|it| it - HOUR), step_after(|it| it + HOUR)],
            [0.0, 1.0, 1.0]
        );
    }
}
