//! Bare round trips between hosts, through the same queues as their processes' packets.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};

use crate::Network;

/// Pings leave by the clock, so that a slow one hides no others.
const GAP: Duration = Duration::from_millis(2);

/// Of the pings that came back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundTrips {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

pub struct Pings {
    ended: Arc<AtomicBool>,
    thread: Option<JoinHandle<Vec<Duration>>>,
}

impl Pings {
    /// Each goes from one of the `near` hosts to one of the `far`, both drawn at random.
    pub fn start(network: &Network, near: &[usize], far: &[usize]) -> Result<Self> {
        ensure!(!near.is_empty() && !far.is_empty(), "a ping takes two hosts");
        let open = |&host: &usize| {
            let socket =
                network.within(host, || Ok(UdpSocket::bind((Network::address(host), 0))?))?;
            socket.set_nonblocking(true)?;
            Ok(socket)
        };
        let sockets = near.iter().chain(far).map(open).collect::<Result<Vec<_>>>()?;
        let (ended, near) = (Arc::<AtomicBool>::default(), near.len());
        let seen = ended.clone();
        let work = move || ping(&sockets, near, &seen);
        let thread = Some(thread::Builder::new().name("pings".to_owned()).spawn(work)?);
        Ok(Self { ended, thread })
    }

    pub fn finish(mut self) -> RoundTrips {
        self.ended.store(true, Relaxed);
        let mut times = self.thread.take().and_then(|it| it.join().ok()).unwrap_or_default();
        times.sort_unstable();
        let [p50_ms, p99_ms] = [50, 99].map(|percent| {
            times.get(times.len() * percent / 100).map_or(0.0, |it| it.as_micros() as f64 / 1e3)
        });
        RoundTrips { count: times.len(), p50_ms, p99_ms }
    }
}

impl Drop for Pings {
    fn drop(&mut self) {
        self.ended.store(true, Relaxed);
    }
}

/// The first `near` sockets ask, and the rest answer. A ping that cannot be sent is as good as lost.
fn ping(sockets: &[UdpSocket], near: usize, ended: &AtomicBool) -> Vec<Duration> {
    crate::run_ahead();
    let (began, mut next, mut times) = (Instant::now(), Duration::ZERO, Vec::new());
    let mut polled = Vec::from_iter(sockets.iter().map(|it| PollFd::new(it, PollFlags::IN)));
    while !ended.load(Relaxed) {
        let now = began.elapsed();
        if now >= next {
            let (from, to) = (fastrand::usize(..near), fastrand::usize(near..sockets.len()));
            let stamp = (now.as_nanos() as u64).to_le_bytes();
            _ = sockets[to].local_addr().and_then(|to| sockets[from].send_to(&stamp, to));
            next = now + GAP;
        }
        _ = poll(&mut polled, Some(&Timespec::try_from(next - now).expect("it is short")));
        for (nth, _) in polled.iter().enumerate().filter(|(_, it)| !it.revents().is_empty()) {
            let mut stamp = [0; 8];
            match sockets[nth].recv_from(&mut stamp) {
                Ok(_) if nth < near => {
                    let sent = Duration::from_nanos(u64::from_le_bytes(stamp));
                    times.push(began.elapsed().saturating_sub(sent));
                }
                Ok((_, asker)) => _ = sockets[nth].send_to(&stamp, asker),
                Err(_) => {}
            }
        }
    }
    times
}
