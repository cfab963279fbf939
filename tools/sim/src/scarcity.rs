//! Plans in which recovery has little to work with: a pool that is small or full, one server, long
//! tails and large tables.

use crate::dice::{Dice, MILLI, Nanos, SECOND};
use crate::host::{Host, Hosts};
use crate::plan::{Cue, Fault, Plan, Scene, Start, Way, Who};
use crate::scenes::{self, Author, Story};
use crate::swarm::{Theme, region_bytes};

/// The size in the packaged configuration.
const PACKAGED_SEGMENT: u32 = 16 << 20;

const STORIES: &[Story] = &[
    last_server,
    last_server,
    silent_origin,
    breaking_links,
    scenes::away_and_lost,
    scenes::lost_reply,
    scenes::recoverer_fails,
    scenes::triple_crash,
    scenes::uneven_append,
    scenes::zombie,
];

impl Plan {
    /// The plan that `seed` stands for among those with scarce room.
    pub fn scarce(seed: u64) -> Self {
        let mut dice = Dice::new(seed.rotate_left(16));
        let is_full = dice.percent(40);
        let Self { mut setup, mut load, .. } =
            Self::themed(if is_full { Theme::Full } else { Theme::Recoverers }, seed);
        setup.servers = dice.pick(&[2, 2, 3, 3, 4]);
        if !is_full {
            // Replies carry old values, so large values make large replies.
            load.most_value_bytes = dice.pick(&[200, u64::from(setup.segment_bytes) / 4]);
            setup.first_buckets = dice.pick(&[setup.first_buckets, 200]);
        }
        if !is_full && dice.percent(3) {
            (setup.segment_bytes, setup.nodes) = (PACKAGED_SEGMENT, setup.nodes.min(3));
        }
        setup.region_bytes = region_bytes(&setup, &load, 1);
        let mut author = Author { dice, setup, span: load.span };
        let mut scenes = Vec::new();
        for _ in 0..author.dice.between(1, 4) {
            let (story, at) = (author.dice.pick(STORIES), author.time());
            scenes.extend(story(&mut author, at));
        }
        scenes.sort_by_key(|scene| scene.at);
        Self { seed, setup, load, prologue: Vec::new(), scenes, cuts: Vec::new() }
    }
}

/// A steward's last appends miss a server, which is then away for long. The steward may die, and so may
/// another server before the first is back.
fn last_server(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let first = a.dice.below(a.setup.servers);
    let [away, other] = [first, (first + 1) % a.setup.servers].map(Host::Server);
    let span = a.dice.between(SECOND, 4 * SECOND);
    let mut acts = vec![
        (0, Who::Host(away), Fault::Cut { others: Hosts::ALL, way: Way::Both, span }),
        (0, Who::Subject, Fault::Flood(a.dice.spread(MILLI, 10 * MILLI))),
    ];
    for (who, latest) in [(Who::Subject, 20 * MILLI), (Who::Host(other), span)] {
        let crash =
            Fault::Crash { down: a.dice.spread(10 * MILLI, SECOND), silent: a.dice.percent(40) };
        acts.extend(a.dice.percent(70).then(|| (a.dice.between(0, latest), who, crash)));
    }
    vec![Scene { at, start: Start::On { cue: Cue::Write, skip: 0 }, acts }]
}

/// A node does not hear its replies while a steward's log grows. Then that steward dies.
fn silent_origin(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let delay = a.dice.between(100 * MILLI, 400 * MILLI);
    let acts = vec![
        (0, Who::AnyNode, Fault::Cut { others: Hosts::NODES, way: Way::In, span: delay }),
        (0, Who::Subject, Fault::Flood(20 * MILLI)),
        (delay / 2, Who::Subject, Fault::Flood(20 * MILLI)),
        (delay, Who::Subject, Fault::Crash { down: 100 * MILLI, silent: false }),
    ];
    vec![Scene { at, start: Start::With(Who::Owner), acts }]
}

/// A node's links to the pool break each time that it writes.
fn breaking_links(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let acts =
        vec![(0, Who::Subject, Fault::Break { others: Hosts::SERVERS, far_end: false, lag: 0 })];
    let scene =
        |nth| Scene { at, start: Start::On { cue: Cue::Write, skip: nth }, acts: acts.clone() };
    (0..a.dice.spread(2, 100) as u32).map(scene).collect()
}
