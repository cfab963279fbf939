//! Hands the desk's commands to Raft in order, and times their commits.

use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hotshard_control::Decision;
use openraft::impls::OneshotResponder;
use tokio::sync::mpsc;

use crate::Monitor;
use crate::raft::{Logged, Raft};

/// With this many uncommitted, the queue fills and further commands are dropped. `Control` repeats
/// those that matter.
const IN_FLIGHT: usize = 256;

pub async fn propose_all(raft: Raft, mut commands: mpsc::Receiver<Decision>, monitor: Monitor) {
    let mut in_flight = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(command) = commands.recv(), if in_flight.len() < IN_FLIGHT => {
                let began = Instant::now();
                let (responder, outcome) = OneshotResponder::new_pair();
                if raft.write(Logged(command)).responder(responder).await.is_err() {
                    return;
                }
                in_flight.push(async move { matches!(outcome.await, Ok(Ok(_))).then_some(began) });
            }
            Some(committed) = in_flight.next() => if let Some(began) = committed {
                let counters = &mut monitor.edit().counters;
                counters.commits += 1;
                counters.commit_micros += began.elapsed().as_micros() as u64;
            },
            else => return,
        }
    }
}
