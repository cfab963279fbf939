//! Compares the placement policies on the load model of the tests. No real node is involved.

#[allow(dead_code, unused_imports)]
#[path = "../tests/cluster/model/mod.rs"]
mod model;

use std::thread;

use hotshard_control::Policy;
use model::traffic::{Hosts, HotSet, Spell};
use model::{Cluster, Shape, ms};

const LOOKUPS_PER_NODE: f64 = 500e3;
const SHIFTS: usize = 20;
const POLICIES: [Policy; 3] = [Policy::Static, Policy::Rank, Policy::Planner];

fn cluster(nodes: usize, policy: Policy, index_budget: u64) -> Cluster {
    let shards = (nodes as u32 * 100).next_power_of_two();
    let shape = Shape {
        nodes,
        shards,
        policy,
        index_budget,
        buckets: 2048,
        segments_per_server: 2000,
        ..Shape::default()
    };
    let mut cluster = Cluster::formed(&shape);
    cluster.steady(LOOKUPS_PER_NODE * nodes as f64, 0.4);
    cluster
}

#[derive(Clone, Copy, Debug)]
struct Case {
    name: &'static str,
    hot_set: HotSet,
    on_two_nodes: bool,
    /// Every other node's.
    slowness: f64,
}

const EVEN: Case = Case {
    name: "even",
    hot_set: HotSet { keys: 1, share: 0.0, top: 1 },
    on_two_nodes: false,
    slowness: 1.0,
};
const STORM: Case = Case { name: "storm", hot_set: HotSet::STORM, ..EVEN };
const CASES: [Case; 6] = [
    EVEN,
    Case { name: "auction", hot_set: HotSet::AUCTION, ..EVEN },
    STORM,
    Case { name: "clustered", on_two_nodes: true, ..STORM },
    Case {
        name: "clustered, shared reads",
        hot_set: HotSet::SHARED_READS,
        on_two_nodes: true,
        ..EVEN
    },
    Case { name: "clustered, unequal", on_two_nodes: true, slowness: 2.0, ..STORM },
];

/// The median and the worst imbalance over the shifts, and the mean numbers of moves.
fn row(case: Case, nodes: usize, hosts: Hosts, policy: Policy) -> String {
    let mut cluster = cluster(nodes, policy, u64::MAX);
    cluster.world.traffic.hosts = hosts;
    cluster.world.traffic.hot_set = case.hot_set;
    cluster.nodes.iter_mut().step_by(2).for_each(|node| node.slowness = case.slowness);
    cluster.run(ms(20_000));
    let spells: Vec<Spell> = (0..SHIFTS)
        .map(|nth| match case.on_two_nodes {
            true => cluster.spell(&[nth % nodes, (nth + 3) % nodes]),
            false => cluster.spell(&(0..nodes).collect::<Vec<usize>>()),
        })
        .collect();
    let [_, soon, late] = [0, 1, 2].map(|when| {
        let mut all: Vec<f64> = spells.iter().map(|spell| spell.imbalance[when]).collect();
        all.sort_by(f64::total_cmp);
        format!("{:.2} ({:.2})", all[SHIFTS / 2], all[SHIFTS - 1])
    });
    let mean = |of: fn(&Spell) -> u64| spells.iter().map(of).sum::<u64>() as f64 / SHIFTS as f64;
    let (moves, late_moves) = (mean(|spell| spell.moves), mean(|spell| spell.late_moves));
    let gap =
        cluster.status().least_move_gap_ms.map_or("none".to_owned(), |gap| format!("{gap} ms"));
    format!("{policy:?} | {soon} | {late} | {moves:.1} | {late_moves:.1} | {gap}")
}

fn main() {
    println!(
        "| Nodes | Hosts | Load | Policy | After 500 ms | After 10 s | Moves in 10 s | \
         After the first second | Least gap |"
    );
    let hosts = [("quiet", Hosts::default()), ("shared", Hosts::SHARED), ("uneven", Hosts::UNEVEN)];
    for nodes in [10, 40] {
        for (name, hosts) in hosts {
            thread::scope(|scope| {
                let rows = CASES.map(|case| {
                    POLICIES
                        .map(|policy| (case, scope.spawn(move || row(case, nodes, hosts, policy))))
                });
                for (case, row) in rows.into_iter().flatten() {
                    println!("| {nodes} | {name} | {} | {} |", case.name, row.join().unwrap());
                }
            });
        }
    }
    for policy in POLICIES {
        let mut even = cluster(10, policy, u64::MAX);
        even.run(ms(60_000));
        let mut tight = cluster(10, policy, 25 * 2048 * 256);
        let shares = (0..5).map(|nth| {
            tight.run(ms(8000));
            tight.heat_fifth(nth);
            [1000, 1000].map(|millis| {
                tight.run(ms(millis));
                tight.owned_share()
            })
        });
        let [one, two] =
            shares.fold([1.0; 2], |least, each| [0, 1].map(|n| f64::min(least[n], each[n])));
        println!(
            "{policy:?}: {} moves in 60 s of even load; with memory for a quarter of the index, owned \
             shards take at least {one:.2} of the lookups 1 s after a shift and {two:.2} after 2 s",
            even.status().moves
        );
    }
}
