//! Everything that a coordinator decides: the map's changes, leases and evictions, the pool's
//! space, cleaning, and where shards go. There are no sockets, threads or clocks here, so the real
//! coordinator and the simulator drive the same [`Control`].

mod ages;
mod cleaner;
mod clock;
mod command;
mod config;
mod control;
mod feed;
mod grantor;
mod group;
mod io;
mod judge;
mod leader;
mod leases;
mod moves;
mod overview;
mod planner;
mod pool;
mod racks;
mod repair;
mod reports;
mod roll;
mod servers;
mod standing;
mod state;
mod status;
mod stock;
mod tenure;
mod uptime;
mod view;

pub use config::{Config, ConfigError, Policy};
pub use control::Control;
pub use grantor::Grantor;
pub use io::{
    Gossip, LinkId, Notice, Output, Probe, Probed, Progress, Readiness, Refusal, Request, Seed,
};
pub use roll::LINK_SILENCE;
pub use state::{Decision, State, Unreadable};
pub use status::{Era, HotKeyStatus, HotShard, Lateness, NodeStatus, ServerStatus, Status};
