//! Makes a plan from a seed. Each seed has its own sizes, load and subset of the faults, and all
//! sizes are tiny, so that paths which are rare in a real cluster are common here.

use std::time::Duration;

use hotshard_control::Policy;
use hotshard_format::BUCKET_BYTES;
use hotshard_node::{Route, Tuning};
use hotshard_wire::region::FIRST_EXTENT;

use crate::cuts::Cuts;
use crate::dice::{Dice, MICRO, MILLI, SECOND};
use crate::host::{COORDINATORS, Host, MOST_NODES, MOST_SERVERS};
use crate::plan::{Fault, Load, Plan, Setup, Who};
use crate::scenes::{self, Author, Story};
use crate::slowness::{Course, Slowness};
use crate::workload::LARGE_HASHES;

/// What a seed dwells on. Consecutive seeds take the themes in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Theme {
    /// A random subset of the common stories.
    Mixed,
    /// Moves, drains and damage to single replicas, so no error is allowed.
    Calm,
    /// A node, a memory server and a coordinator die together, so no outcome may be unknown.
    Promise,
    Zombies,
    Recoverers,
    Copies,
    Moves,
    LateVerbs,
    Coordinators,
    /// The keys do not fit in the pool.
    Full,
    /// Memory servers are lost faster than repair can follow.
    Reckless,
    /// A memory server dies while another is away.
    Away,
    /// Up to 40 nodes and 12 memory servers, which the planner has reason to balance.
    Large,
    /// Work takes time, the servers' links are narrow, and callers ask for too much.
    Overload,
    /// Any links are cut and stay so, and a group of nodes must serve every key.
    Cuts,
}

impl Theme {
    pub const TURNS: [Self; 17] = [
        Self::Mixed,
        Self::Calm,
        Self::Promise,
        Self::Zombies,
        Self::Recoverers,
        Self::Mixed,
        Self::Copies,
        Self::Moves,
        Self::LateVerbs,
        Self::Mixed,
        Self::Coordinators,
        Self::Full,
        Self::Reckless,
        Self::Away,
        Self::Large,
        Self::Overload,
        Self::Cuts,
    ];

    pub fn of(seed: u64) -> Self {
        Self::TURNS[(seed % Self::TURNS.len() as u64) as usize]
    }

    fn stories(self, dice: &mut Dice) -> Vec<Story> {
        use scenes::*;
        let own: &[Story] = match self {
            Self::Calm if dice.percent(30) => return vec![reshape, flood, damage],
            Self::Calm => {
                return vec![reshape, reshape, burst, flood, drain, election, another_burst];
            }
            Self::Promise | Self::Cuts => return vec![reshape, burst],
            Self::Mixed | Self::Full | Self::Large | Self::Overload => &[],
            Self::Zombies => &[zombie, ambush, unwitting_zombie, uneven_append],
            Self::Recoverers => &[recoverer_fails, recoverer_fails, uneven_append, lost_reply],
            Self::Copies => &[sharer_fails, owner_fails, stalled_streams, burst],
            Self::Moves => &[troubled_move, direct_reader_fails, island, reshape],
            Self::LateVerbs => &[late_verbs, lost_reply, server_crash],
            Self::Coordinators => &[coordinator_fault, coordinator_fault, partition, zombie],
            Self::Reckless => &[server_crash, server_crash, node_crash],
            Self::Away => &[away_and_lost, away_and_lost, troubled_catch_up],
        };
        let others = if own.is_empty() { dice.between(2, 7) } else { dice.between(0, 2) };
        own.iter().copied().chain((0..others).map(|_| dice.pick(COMMON))).collect()
    }
}

impl Plan {
    /// The plan that `seed` stands for.
    pub fn random(seed: u64) -> Self {
        Self::themed(Theme::of(seed), seed)
    }

    /// Stops the clock too in some of its pauses. That has dice of its own, so all else stays as it is.
    pub fn with_freezes(mut self) -> Self {
        let mut dice = Dice::new(self.seed.rotate_left(32));
        let percent = dice.pick(&[50, 50, 100]);
        for (.., fault) in self.scenes.iter_mut().flat_map(|scene| &mut scene.acts) {
            if let Fault::Pause(span) = *fault
                && dice.percent(percent)
            {
                *fault = Fault::Freeze(span);
            }
        }
        self
    }

    /// Has nodes detach their readers at this small load too, always or at times.
    pub fn with_detached_readers(mut self) -> Self {
        self.setup.tuning.least_changes =
            Some(Dice::new(self.seed.rotate_left(48)).pick(&[0, 0, 30, 300]));
        self
    }

    /// Has the clients use [fields that expire, budgets in fields, and caps](Load::campaigns) too.
    pub fn with_campaigns(mut self) -> Self {
        self.load.campaigns = true;
        self.load.expiring_percent = self.load.expiring_percent.max(50);
        self
    }

    /// Has the clients use [sets and rate limits](Load::audiences), and gives the pool the room for those.
    pub fn with_audiences(mut self) -> Self {
        self.load.audiences = true;
        let segment = u64::from(self.setup.segment_bytes);
        self.setup.region_bytes += (self.load.keys as u64 * (2 << 10)).next_multiple_of(segment);
        self
    }

    /// Has the clients change [large hashes](Load::large_hash_bytes) too, and gives the pool the room for those.
    pub fn with_large_hashes(mut self) -> Self {
        let (segment, sharers) =
            (u64::from(self.setup.segment_bytes), self.setup.servers as u64 - 1);
        let bytes = (segment / 6).min(12 << 10);
        let live = self.load.keys.min(LARGE_HASHES) as u64 * bytes;
        self.load.large_hash_bytes = bytes as usize;
        self.setup.region_bytes += (4 * live).div_ceil(segment * sharers.max(2)) * segment;
        self
    }

    /// Makes a server, a node or a disk slow too, for a while. That has dice of its own.
    pub fn with_slowness(mut self) -> Self {
        let mut dice = Dice::new(self.seed.rotate_left(16));
        // A small pool may be unable to spare the server, and then each write takes several of its round trips.
        let of_server = if self.setup.servers > 3 { 600 * MILLI } else { 100 * MILLI };
        let (host, most) = match dice.below(3) {
            0 => (Host::Server(dice.below(self.setup.servers)), of_server),
            1 => (Host::Node(dice.below(self.setup.nodes)), 150 * MILLI),
            _ => (Host::Coordinator(dice.below(COORDINATORS)), 200 * MILLI),
        };
        let wavering = Course::Wavering(dice.spread(20 * MILLI, SECOND));
        let slowness = Slowness {
            delay: dice.spread(5 * MILLI, most),
            course: dice.pick(&[Course::Steady, Course::Rising, wavering]),
            span: dice.between(self.load.span / 2, 2 * self.load.span),
        };
        let at = dice.between(0, self.load.span / 2);
        self.scenes.push(scenes::befall(at, Who::Host(host), Fault::Slow(slowness)));
        self
    }

    /// The plan that `seed` would stand for if it had this theme.
    pub fn themed(theme: Theme, seed: u64) -> Self {
        let mut dice = Dice::new(!seed);
        // A stale table keeps segments from the cleaner, which a full pool can least afford.
        let sizes = if theme == Theme::Away && dice.percent(15) { Theme::Full } else { theme };
        let mut setup = setup(sizes, &mut dice);
        let mut own = Dice::new(seed.rotate_left(40));
        setup.tuning.route = own.pick(&[Route::Auto, Route::Table, Route::Owner]);
        setup.tuning.no_reader = own.percent(15);
        let load = load(sizes, &setup, &mut dice);
        let slack = match sizes {
            Theme::Full => 1,
            Theme::Promise | Theme::Cuts => 6,
            _ => dice.pick(&[1, 1, 1, 2, 4]),
        };
        setup.region_bytes = region_bytes(&setup, &load, slack);
        let stories = theme.stories(&mut dice);
        let count = if theme == Theme::Overload { dice.between(0, 2) } else { dice.spread(2, 10) };
        let mut author = Author { dice, setup, span: load.span };
        let mut scenes = Vec::new();
        for _ in 0..count {
            let (story, at) = (author.dice.pick(&stories), author.time());
            scenes.extend(story(&mut author, at));
        }
        if theme == Theme::Promise {
            let at = author.time();
            scenes.extend(scenes::triple_crash(&mut author, at));
        }
        if theme == Theme::Overload {
            let at = author.time();
            for _ in 0..author.dice.between(1, 3) {
                let at = at + author.dice.spread(MICRO, SECOND / 4);
                scenes.extend(scenes::rush(&mut author, at));
            }
        }
        scenes.sort_by_key(|scene| scene.at);
        let troubled_start = theme == Theme::Mixed && author.dice.percent(25);
        let prologue = if troubled_start { scenes::prologue(&mut author) } else { Vec::new() };
        let cuts = (theme == Theme::Cuts).then(|| {
            let is_dense = setup.nodes > 8 && author.dice.percent(30);
            if is_dense { Cuts::dense(&setup, seed) } else { Cuts::draw(&setup, &mut author.dice) }
        });
        if author.dice.percent(25) {
            scenes.insert(0, scenes::befall(0, Who::AnyNode, Fault::Bulk));
        }
        Self { seed, setup, load, prologue, scenes, cuts: Vec::from_iter(cuts) }
    }
}

fn setup(theme: Theme, dice: &mut Dice) -> Setup {
    // A full pool has no room to clear a run of several segments for a table that needs one.
    let sizes = &[1, 1, 1, 2, 2, 4, 70, 200][..if theme == Theme::Full { 6 } else { 8 }];
    let (shards, first_buckets) = (dice.spread(1, 8) as u32, dice.pick(sizes));
    let policies = [
        Policy::Planner,
        Policy::Planner,
        Policy::Static,
        Policy::Static,
        Policy::Rank,
        Policy::Pooled,
    ];
    let (copies, promise) = (theme == Theme::Copies, theme == Theme::Promise);
    let tight_memory = !copies && dice.percent(25);
    let nodes = dice.pick(&[2, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 8]);
    let usual = Setup {
        nodes,
        racks: 0,
        guest: nodes > 2 && dice.percent(10),
        servers: dice.pick(&[2, 3, 3, 3, 4, 4, 5][usize::from(promise)..]),
        shards,
        first_buckets,
        segment_bytes: dice.pick(&[8, 8, 16, 16, 32, 64]) << 10,
        region_bytes: 0,
        node_memory: if tight_memory { dice.spread(4 * BUCKET_BYTES, 64 << 10) } else { 4 << 20 },
        policy: dice.pick(&policies[..if copies { 4 } else { 6 }]),
        tuning: tuning(theme, dice),
        id_memory: dice.pick(&[2, 3, 4, 60, 60]) * SECOND,
        latency: dice.spread(20 * MICRO, 1500 * MICRO),
        network: None,
        commit: dice.spread(200 * MICRO, 15 * MILLI),
        reaction: dice.spread(5 * MICRO, 500 * MICRO),
        cost: dice.spread(MICRO, 500 * MICRO),
        work: if dice.percent(20) { dice.spread(MICRO, 10 * MICRO) } else { 0 },
        bandwidth: None,
        wide_batches: skip_unused(dice).percent(50),
        drift: dice.percent(60),
        old_servers: 0,
        reckless: theme == Theme::Reckless,
        ledger: None,
    };
    match theme {
        Theme::Large => large(usual, dice),
        Theme::Cuts if dice.percent(10) => large(usual, dice),
        Theme::Overload => Setup {
            segment_bytes: 64 << 10,
            latency: dice.spread(20 * MICRO, 200 * MICRO),
            reaction: dice.spread(5 * MICRO, 20 * MICRO),
            work: dice.spread(MICRO, 10 * MICRO),
            bandwidth: dice.percent(70).then(|| dice.spread(10 << 20, 100 << 20)),
            ..usual
        },
        _ => usual,
    }
}

fn large(usual: Setup, dice: &mut Dice) -> Setup {
    let nodes = dice.pick(&[10, 12, 16, 24, MOST_NODES]);
    Setup {
        nodes,
        servers: dice.pick(&[3, 4, 6, MOST_SERVERS]),
        shards: nodes as u32 * dice.between(1, 4) as u32,
        first_buckets: dice.spread(1, 4) as u32,
        policy: Policy::Planner,
        cost: dice.spread(100 * MICRO, 1000 * MICRO),
        ..usual
    }
}

fn tuning(theme: Theme, dice: &mut Dice) -> Tuning {
    let gather = if dice.percent(15) { dice.spread(20 * MICRO, 5 * MILLI) } else { 0 };
    Tuning {
        no_copies: theme != Theme::Copies && dice.percent(5),
        unbatched_invalidations: dice.percent(10),
        bulk_bytes_per_second: dice.percent(30).then(|| dice.spread(1 << 20, 16 << 20)),
        gather: Duration::from_nanos(gather),
        guest: false,
        ..Tuning::default()
    }
}

fn load(theme: Theme, setup: &Setup, dice: &mut Dice) -> Load {
    let overfull = theme == Theme::Full;
    let largest = u64::from(setup.segment_bytes) / 4;
    let keys = match theme {
        Theme::Full => dice.between(80, 120) * (2 + setup.nodes as u64),
        Theme::Large | Theme::Overload => dice.between(150, 600),
        _ => dice.spread(4, 300),
    } as usize;
    Load {
        span: dice.between(1500 * MILLI, if theme == Theme::Large { 2 } else { 4 } * SECOND),
        keys,
        hot_keys: dice.spread(1, 4) as usize,
        collision: dice.percent(20),
        most_value_bytes: if overfull {
            largest
        } else {
            dice.pick(&[16, 200, largest / 2, largest])
        },
        rate: if theme == Theme::Large { dice.spread(1000, 3000) } else { dice.spread(100, 600) },
        write_percent: dice.pick(&[10, 30, 50, 70]),
        hurried_percent: dice.pick(&[1, 1, 10, 50]),
        reuses_ids: true,
        campaigns: false,
        audiences: false,
        large_hash_bytes: 0,
        delete_percent: dice.pick(&[0, 5, 10, 40]),
        expiring_percent: dice.pick(&[0, 0, 10, 50]),
        expire_at: None,
        budgets: 0,
        caps: false,
        scan_every: dice.percent(30).then(|| dice.pick(&[10, 150, 150])),
        filled_percent: dice.pick(&[20, 60, 100, 100][if overfull { 1.. } else { 0.. }]),
        overfull,
    }
}

/// Enough for open segments, recoveries and the reserve, and little more, so that the pool wraps.
pub fn region_bytes(setup: &Setup, load: &Load, slack: u64) -> u64 {
    let segment = u64::from(setup.segment_bytes);
    let live = if load.overfull { 0 } else { load.keys as u64 * (load.most_value_bytes / 2 + 64) };
    let tables = u64::from(setup.shards * setup.first_buckets) * BUCKET_BYTES;
    let segments = 12 * setup.nodes as u64 + 16 + (2 * live + 3 * tables) / segment;

    let sharers = (setup.servers as u64 - 1).max(2);
    FIRST_EXTENT + (2 * slack * segments).div_ceil(sharers) * segment
}

/// Makes draws that nothing uses. Without them, the seeds that tests name would stand for other plans.
fn skip_unused(dice: &mut Dice) -> &mut Dice {
    if dice.percent(80) {
        _ = [6, 5, 4].map(|bound| dice.below(bound));
    }
    dice
}
