//! Runs a whole cluster on one thread from one seed: the real node, coordinator logic and memory
//! server region, on a simulated network with simulated clocks, under faults, with every answer
//! checked. The same seed always gives the same run.
//!
//! ```
//! let report = hotshard_sim::run(&hotshard_sim::Plan::random(7), false);
//! assert_eq!(report.failure, None);
//! ```

mod calm;
mod coordinator;
mod cues;
mod cuts;
mod damage;
mod dice;
mod excuses;
mod faults;
mod feed;
mod figures;
mod floor;
mod host;
mod keys;
mod last_index;
mod ledger;
mod net;
mod network;
mod node;
mod operator;
mod oracle;
mod plan;
mod queue;
mod racks;
mod raft;
mod reach;
mod repeats;
mod report;
mod run;
mod scarcity;
mod scenes;
mod search;
mod server;
mod slowness;
mod swarm;
mod table_damage;
mod trace;
mod traffic;
mod translate;
mod twins;
mod workload;
mod world;

pub use calm::{Links, Sizes};
pub use cuts::Cuts;
pub use dice::{MICRO, MILLI, Nanos, SECOND};
pub use figures::{Figures, Outcomes, Request};
pub use host::{Host, Hosts};
pub use network::{MEGABIT, Network, Rates};
pub use plan::{
    Cue, Fault, Flips, Gaps, Harm, Load, Part, Plan, Scene, Setup, Start, Way, Which, Who,
};
pub use report::{Check, Failure, Report, Tally};
pub use run::run;
pub use search::{Findings, search, shrink};
pub use slowness::{Course, Slowness};
pub use swarm::Theme;
pub use traffic::{Bidder, Loader};
