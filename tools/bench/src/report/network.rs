//! What an emulated network did during one stage, and how the store took it.

use std::fmt::{self, Display, Formatter};

use hotshard_network::{RoundTrips, Traffic};
use serde::{Deserialize, Serialize};

use crate::units::Count;

/// With packets this late at p99, the figures say more of the emulator than of the store.
const MOST_LATE_MS: f64 = 1.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworkFigures {
    pub seconds: f64,
    /// Between bidders and servers, through the same queues as the store's packets.
    pub ping: RoundTrips,
    #[serde(flatten)]
    pub traffic: Traffic,
    /// Only for hotshard.
    pub reactions: Option<Reactions>,
}

/// The costly steps that the coordinators took.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reactions {
    pub moves: u64,
    pub evictions: u64,
    pub servers_set_aside: u64,
}

impl NetworkFigures {
    fn was_the_limit(&self) -> bool {
        self.traffic.overruns > 0 || self.traffic.late_p99_ms > MOST_LATE_MS
    }
}

impl Display for NetworkFigures {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { seconds, ping, traffic, reactions } = self;
        if let Some(Reactions { moves, evictions, servers_set_aside }) = reactions {
            write!(f, "{moves} moves, {evictions} evictions, {servers_set_aside} set aside | ")?;
        }
        write!(
            f,
            "ping p50 {:.1} p99 {:.1} ms | {} packets/s, {:.0} MB/s, {} lost, {} dropped | \
             emulator {:.1} cores, busiest {:.0}%, late p99 {:.2} most {:.1} ms, {} overruns{}",
            ping.p50_ms,
            ping.p99_ms,
            Count(traffic.carried as f64 / seconds),
            traffic.carried_bytes as f64 / seconds / 1e6,
            traffic.lost,
            traffic.dropped,
            traffic.cpu_seconds / seconds,
            traffic.busiest_thread * 100.0,
            traffic.late_p99_ms,
            traffic.late_most_ms,
            traffic.overruns,
            if self.was_the_limit() { ", THE EMULATOR FELL BEHIND" } else { "" },
        )
    }
}
