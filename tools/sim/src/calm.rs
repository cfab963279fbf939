//! Plans with a noisy or a full network and no fault, and the check that the store stays calm in them.

use std::collections::BTreeSet;

use hotshard_control::Policy;
use hotshard_format::ids::ShardId;
use hotshard_map::{Change, Delta, MemberState};
use hotshard_node::Tuning;

use crate::dice::{Dice, MICRO, MILLI, Nanos, SECOND};
use crate::host::Host;
use crate::network::{MEGABIT, Network, Rates};
use crate::plan::{Fault, Load, Plan, Setup, Who};
use crate::report::{Check, Failure};
use crate::scenes::befall;
use crate::swarm::Theme;
use crate::traffic::{Bidder, Loader};
use crate::world::World;

/// What the links are like, and who uses them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Links {
    /// The benchmark's cloud network, with a bidder on each node.
    Cloud,
    /// The same bidders on crowded hosts, whose delays stay high for up to half a second.
    Crowded,
    /// A loader on each node, and ports that it fills: the nodes' or the servers', in or out.
    Full,
    /// The same with the nodes' inward ports, of which one has a tenth of the others' rate.
    Narrow,
}

/// The sizes of a plan with such links. The seed draws those that are not given.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Sizes {
    /// With --links: the number of nodes
    #[arg(long, requires = "links")]
    pub nodes: Option<usize>,
    /// With --links: the number of memory servers
    #[arg(long, requires = "links")]
    pub servers: Option<usize>,
    /// With --links: for how many seconds the clients are busy [default: 4]
    #[arg(long, requires = "links")]
    pub seconds: Option<u64>,
    /// With --links: the Mbit/s into each node. All other ports are then wide
    #[arg(long, requires = "links")]
    pub mbit: Option<u64>,
    /// With --links: the milliseconds of TCP's least time-out [default: 200, as before Linux 6.15]
    #[arg(long, requires = "links")]
    pub time_out: Option<u64>,
    /// With --links: the auctions a second on each node
    #[arg(long, requires = "links")]
    pub auctions: Option<u64>,
    /// With --links: the milliseconds that an auction has [default: the longest]
    #[arg(long, requires = "links")]
    pub deadline: Option<u64>,
    /// With --links: the puts that each node's loader keeps under way
    #[arg(long, requires = "links")]
    pub under_way: Option<usize>,
    /// With --links: the size of a loader's values
    #[arg(long, requires = "links")]
    pub value_bytes: Option<usize>,
}

impl Plan {
    /// A plan with no fault, and the default settings. Any eviction, stale table, server that goes down or shard that
    /// moves twice fails it, unless a fault is added.
    pub fn with_links(links: Links, sizes: Sizes, seed: u64) -> Self {
        let mut dice = Dice::new(seed.rotate_left(24));
        let (nodes, servers) = (dice.pick(&[3, 4, 4, 6, 8]), dice.pick(&[3, 4, 4, 6]));
        let (nodes, servers) = (sizes.nodes.unwrap_or(nodes), sizes.servers.unwrap_or(servers));
        let is_noisy = dice.percent(50) || links == Links::Cloud;
        let network = match links {
            Links::Crowded => Network::CROWDED,
            _ if is_noisy => Network::CLOUD,
            _ => Network::QUIET,
        };
        let network =
            sizes.time_out.map_or(network, |it| Network { least_time_out: it * MILLI, ..network });
        let mut plan = calm(nodes, servers, network, seed);
        let span = sizes.seconds.unwrap_or(4) * SECOND;
        plan.load.span = span;

        // Few and large puts fill a narrow port as many small ones fill a wide one, at less cost.
        let (rate, ports) = (dice.spread(8, 32) * MEGABIT, dice.below(6));
        let (auctions, under_way) = match links {
            Links::Cloud | Links::Crowded => (dice.spread(50, 200), 0),
            _ => (dice.pick(&[0, 10]), dice.pick(&[128, 256, 512])),
        };
        let loader = Loader {
            under_way: sizes.under_way.unwrap_or(under_way),
            value_bytes: sizes.value_bytes.unwrap_or(4000),
            span,
        };
        let bidder = SECOND.checked_div(sizes.auctions.unwrap_or(auctions)).map(|gap| Bidder {
            gap,
            deadline: sizes.deadline.map(|millis| millis * MILLI),
            span,
        });
        let inward = |inward| Some(Rates { inward, ..Rates::WIDE });
        let given = sizes.mbit.map(|mbit| mbit * MEGABIT);
        let rates_of = |host| match (links, host, given) {
            (Links::Narrow, Host::Node(0), _) => {
                inward(given.map_or(rate / 2 + 4 * MEGABIT, |it| it / 10))
            }
            (_, Host::Node(_), Some(given)) => inward(given),
            (Links::Narrow, Host::Node(_), None) => inward(5 * rate + 40 * MEGABIT),
            (Links::Full, _, None) => match (ports, host) {
                (..3, Host::Node(_)) => inward(rate),
                (3, Host::Node(_)) => Some(Rates { inward: rate, outward: 3 * rate }),
                (4, Host::Node(_)) => Some(Rates { outward: 3 * rate, ..Rates::WIDE }),
                (5, Host::Server(_)) => Some(Rates { inward: 2 * rate, outward: 2 * rate }),
                _ => None,
            },
            _ => None,
        };
        for host in plan.setup.hosts().iter() {
            let is_node = matches!(host, Host::Node(_));
            let faults = [
                rates_of(host).map(|rates| Fault::Narrow { rates, span }),
                (is_node && loader.under_way > 0).then_some(Fault::Load(loader)),
                bidder.filter(|_| is_node).map(Fault::Bid),
            ];
            plan.scenes
                .extend(faults.into_iter().flatten().map(|it| befall(0, Who::Host(host), it)));
        }
        plan
    }

    /// Puts the cloud network under the plan's faults.
    pub fn with_noise(mut self) -> Self {
        self.setup.network = Some(Network::CLOUD);
        self.setup.latency = Network::CLOUD.round_trip / 2;
        self
    }

    fn is_faultless(&self) -> bool {
        let mut acts = self.scenes.iter().flat_map(|scene| &scene.acts);
        self.prologue.is_empty()
            && self.cuts.is_empty()
            && acts
                .all(|act| matches!(act.2, Fault::Narrow { .. } | Fault::Load(_) | Fault::Bid(_)))
    }
}

fn calm(nodes: usize, servers: usize, network: Network, seed: u64) -> Plan {
    let Plan { setup, load, .. } = Plan::themed(Theme::Calm, seed);
    let setup = Setup {
        nodes,
        servers,
        shards: 8 * nodes as u32,
        first_buckets: 64,
        segment_bytes: 1 << 20,
        // Only the pages that are written take memory.
        region_bytes: 1 << 30,
        node_memory: 64 << 20,
        guest: false,
        policy: Policy::Planner,
        tuning: Tuning::default(),
        id_memory: 60 * SECOND,
        latency: network.round_trip / 2,
        network: Some(network),
        commit: network.round_trip + 2 * MILLI,
        reaction: 50 * MICRO,
        cost: 5 * MICRO,
        work: MICRO,
        wide_batches: false,
        ..setup
    };
    let load = Load {
        keys: 1000,
        filled_percent: 95,
        hot_keys: 30,
        collision: false,
        most_value_bytes: 1500,
        rate: 20,
        hurried_percent: 0,
        delete_percent: 0,
        expiring_percent: 0,
        scan_every: None,
        ..load
    };
    Plan { seed, setup, load, prologue: Vec::new(), scenes: Vec::new(), cuts: Vec::new() }
}

/// Watches the map from when the clients get busy.
#[derive(Default)]
pub struct Calm {
    /// The plan has a network and no fault.
    is_owed: bool,
    /// The span of the figures.
    pub span: std::ops::Range<Nanos>,
    /// Until the cluster has healed.
    pub is_watching: bool,
    moved: BTreeSet<ShardId>,
    /// The first thing that should not have happened. The run goes on, for the sake of its figures.
    pub upset: Option<Failure>,
}

impl Calm {
    pub fn new(plan: &Plan) -> Self {
        Self { is_owed: plan.setup.network.is_some() && plan.is_faultless(), ..Self::default() }
    }
}

impl World {
    /// Keeps the failure for the end of a plan that has no fault, and says whether it has done so.
    pub(crate) fn upset(&mut self, check: Check, detail: String) -> bool {
        if self.calm.is_owed && self.calm.is_watching {
            self.trace(format_args!("UPSET {detail}"));
            let at = self.now();
            self.calm.upset.get_or_insert(Failure { check, at, detail });
        }
        self.calm.is_owed && self.calm.is_watching
    }

    /// Shards may move again after the span, since the load has then changed.
    pub(crate) fn watch_calm(&mut self, delta: &Delta) {
        let is_busy = self.calm.span.contains(&self.now());
        for change in delta.changes.iter().filter(|_| self.calm.is_watching).collect::<Vec<_>>() {
            let (old, figures) = (&self.map_before, &mut self.tally.figures);
            let mut upsets = Vec::new();
            match change {
                Change::Member(id, Some(row))
                    if row.state == MemberState::Evicting
                        && old.members.get(id).is_some_and(|it| it.state != row.state) =>
                {
                    figures.evictions += 1;
                    upsets.push(format!("{} was evicted", row.applicant.address));
                }
                Change::Server(id, Some(row))
                    if !row.up && old.servers.get(id).is_some_and(|it| it.up) =>
                {
                    figures.servers_down += 1;
                    upsets.push(format!("{} went down", row.address));
                }
                Change::Shard(id, row) => {
                    let Some(before) = old.shards.get(id.index()) else { continue };
                    if before.tables.stale.is_empty() && !row.tables.stale.is_empty() {
                        figures.stale_tables += 1;
                        upsets.push(format!("a table of shard {id} went stale"));
                    }
                    if is_busy && before.placement.steward != row.placement.steward {
                        figures.moves += 1;
                        if !self.calm.moved.insert(*id) {
                            figures.bounces += 1;
                            upsets.push(format!("shard {id} moved again"));
                        }
                    }
                }
                _ => {}
            }
            upsets.into_iter().for_each(|detail| _ = self.upset(Check::Calm, detail));
        }
    }
}
