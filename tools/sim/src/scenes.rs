//! The stories that plans are made of. Some are one random fault; others line several up, to reach
//! in a few seeds what chance alone would need millions for.

use crate::dice::{Dice, MICRO, MILLI, Nanos, SECOND};
use crate::host::{COORDINATORS, Host, Hosts};
use crate::plan::{Cue, Fault, Scene, Setup, Start, Way, Who};

/// Writes the scenes of one story, which begins at the given time.
pub type Story = fn(&mut Author, Nanos) -> Vec<Scene>;

/// The stories that any theme may draw. A change here changes the plan of every seed.
pub const COMMON: &[Story] = &[
    ambush,
    another_burst,
    burst,
    clock_step,
    coordinator_fault,
    direct_reader_fails,
    drain,
    election,
    flood,
    island,
    unwitting_zombie,
    late_verbs,
    link_fault,
    lost_reply,
    node_crash,
    owner_fails,
    partition,
    pause,
    recoverer_fails,
    reshape,
    server_crash,
    sharer_fails,
    stalled_streams,
    triple_crash,
    troubled_move,
    uneven_append,
    zombie,
];

const CUES: [Cue; 11] = [
    Cue::Write,
    Cue::Write,
    Cue::Swap,
    Cue::Read,
    Cue::Grant,
    Cue::Invalidate,
    Cue::Relocate,
    Cue::ProposeReshape,
    Cue::ProposeDraft,
    Cue::ProposeSeal,
    Cue::ProposeCleaned,
];

/// How long a burst must run before its keys have copies.
const WARMING: Nanos = 40 * MILLI;

pub struct Author {
    pub dice: Dice,
    pub setup: Setup,
    pub span: Nanos,
}

impl Author {
    pub fn time(&mut self) -> Nanos {
        self.dice.between(0, self.span - self.span / 4)
    }

    /// From a blink to well past a lease.
    fn any_span(&mut self) -> Nanos {
        if self.dice.percent(50) { self.dice.spread(MILLI, 600 * MILLI) } else { self.past_lease() }
    }

    fn past_lease(&mut self) -> Nanos {
        self.dice.spread(400 * MILLI, 2500 * MILLI)
    }

    /// About as long as a few steps of the protocol take.
    fn moment(&mut self) -> Nanos {
        self.dice.spread(10 * MICRO, 4 * self.setup.commit + 10 * self.setup.latency)
    }

    fn way(&mut self) -> Way {
        self.dice.pick(&[Way::In, Way::Out, Way::Both])
    }

    fn coordinator(&mut self) -> Who {
        let any = Who::Host(Host::Coordinator(self.dice.below(COORDINATORS)));
        self.dice.pick(&[Who::Leader, any])
    }

    fn server(&mut self) -> Host {
        Host::Server(self.dice.below(self.setup.servers))
    }

    fn anyone(&mut self) -> Who {
        let coordinator = self.coordinator();
        self.dice.pick(&[Who::AnyNode, Who::Owner, Who::AnyServer, coordinator])
    }

    fn some_hosts(&mut self) -> Hosts {
        Hosts(self.dice.any() & self.setup.hosts().0)
    }

    fn others(&mut self) -> Hosts {
        let some = self.some_hosts();
        let roles = [Hosts::NODES, Hosts::SERVERS, Hosts::COORDINATORS];
        let role = self.dice.pick(&roles);
        self.dice.pick(&[Hosts::ALL, role, Hosts::ALL.without(role), some, Hosts(some.0 & role.0)])
    }

    fn crash(&mut self) -> Fault {
        Fault::Crash { down: self.any_span(), silent: self.dice.percent(40) }
    }

    /// Leaves the process alive, but gone for as long as it takes to evict a node.
    fn absence(&mut self) -> Fault {
        let (span, way) = (self.past_lease(), self.way());
        let others = self.dice.pick(&[Hosts::ALL, Hosts::COORDINATORS]);
        let faults = [Fault::Pause(span), Fault::Cut { others, way, span }];
        self.dice.pick(&faults)
    }

    /// Long enough for an eviction, and too short for the node to give up on its links.
    fn unwitting_absence(&mut self) -> Vec<(Nanos, Who, Fault)> {
        let span = self.dice.between(600 * MILLI, 950 * MILLI);
        let hold = Fault::Hold { others: Hosts::SERVERS, way: Way::Out, span };
        let cut = Fault::Cut { others: Hosts::COORDINATORS, way: Way::Both, span: 2 * span };
        vec![(0, Who::Subject, hold), (0, Who::Subject, cut)]
    }

    fn link_fault(&mut self) -> Fault {
        let (others, way, span) = (self.others(), self.way(), self.any_span());
        let far_end = self.dice.percent(50);
        let lag = self.dice.pick(&[0, span]);
        let (cut, hold) = (Fault::Cut { others, way, span }, Fault::Hold { others, way, span });
        self.dice.pick(&[cut, hold, Fault::Break { others, far_end, lag }])
    }

    fn any_fault(&mut self) -> Fault {
        let faults =
            [self.crash(), self.absence(), self.link_fault(), Fault::Pause(self.any_span())];
        self.dice.pick(&faults)
    }

    fn burst(&mut self) -> Fault {
        Fault::Burst { span: self.dice.between(WARMING / 2, 2 * WARMING) }
    }

    fn on(&mut self, at: Nanos, cue: Cue, acts: Vec<(Nanos, Who, Fault)>) -> Scene {
        let often = matches!(cue, Cue::Write | Cue::Swap | Cue::Read | Cue::Recover);
        let skip = if often { self.dice.between(0, 7) as u32 } else { 0 };
        Scene { at, start: Start::On { cue, skip }, acts }
    }
}

pub fn befall(at: Nanos, who: Who, fault: Fault) -> Scene {
    Scene { at, start: Start::With(who), acts: vec![(0, Who::Subject, fault)] }
}

pub fn burst(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![befall(at, Who::AnyNode, a.burst())]
}

pub fn reshape(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let fault = Fault::Reshape { moved: None, owned: None };
    let mut at = at;
    let scenes = (0..a.dice.spread(1, 8)).map(|_| {
        at += a.dice.spread(MILLI, 200 * MILLI);
        befall(at, a.dice.pick(&[Who::Owner, Who::AnyNode]), fault)
    });
    scenes.collect()
}

pub fn drain(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let choices =
        [(Who::AnyNode, Fault::Leave), (Who::Owner, Fault::Drain), (Who::AnyServer, Fault::Drain)];
    let (who, fault) = a.dice.pick(&choices);
    vec![befall(at, who, fault)]
}

pub fn election(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![befall(at, a.coordinator(), Fault::Elect { lag: a.any_span() })]
}

pub fn node_crash(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![befall(at, a.dice.pick(&[Who::Owner, Who::AnyNode]), a.crash())]
}

pub fn server_crash(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![befall(at, Who::AnyServer, a.crash())]
}

pub fn pause(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![befall(at, a.anyone(), Fault::Pause(a.any_span()))]
}

pub fn link_fault(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![befall(at, a.anyone(), a.link_fault())]
}

/// Its unused draws keep the plans of the seeds that tests name.
pub fn another_burst(a: &mut Author, at: Nanos) -> Vec<Scene> {
    _ = (a.way(), a.any_span());
    burst(a, at)
}

/// The streams of an owner with copies out stall, just as it invalidates one.
pub fn stalled_streams(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let (others, span) = (Hosts::NODES, a.any_span());
    let acts = vec![(0, Who::Subject, Fault::Hold { others, way: a.way(), span })];
    // As in `another_burst`.
    a.moment();
    vec![befall(at, Who::AnyNode, a.burst()), a.on(at, Cue::Invalidate, acts)]
}

pub fn clock_step(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let millis = a.dice.spread(10, 100_000_000) as i64 * a.dice.pick(&[1, 1, -1]);
    let (anyone, step) = (a.anyone(), Fault::StepWall { millis });
    let some = a.dice.pick(&[Hosts(0), Hosts(0), Hosts::COORDINATORS, Hosts::ALL]);
    let together = some.iter().filter(|_| a.dice.percent(80)).map(Who::Host);
    together.chain([anyone]).map(|who| befall(at, who, step)).collect()
}

/// Splits all hosts in two.
pub fn partition(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let others = a.some_hosts();
    let fault = Fault::Cut { others, way: a.way(), span: a.any_span() };
    let near = a.setup.hosts().without(others);
    let acts = near.iter().map(|host| (0, Who::Host(host), fault)).collect();
    vec![Scene { at, start: Start::With(Who::Leader), acts }]
}

pub fn coordinator_fault(a: &mut Author, at: Nanos) -> Vec<Scene> {
    if a.dice.percent(15) {
        let all = Hosts::COORDINATORS.iter();
        return all.map(|host| befall(at + a.moment(), Who::Host(host), a.crash())).collect();
    }
    let span = a.any_span();
    let faults = [
        a.any_fault(),
        a.crash(),
        Fault::Lag(span),
        Fault::LoseProposals(span),
        Fault::Elect { lag: span },
    ];
    vec![befall(at, a.coordinator(), a.dice.pick(&faults))]
}

/// What the store promises to survive.
pub fn triple_crash(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let victims = [Who::Subject, Who::AnyServer, a.coordinator()];
    let acts = victims.map(|who| (0, who, a.crash())).to_vec();
    let cue = a.dice.pick(&[Cue::Write, Cue::Write, Cue::Swap]);
    vec![a.on(at, cue, acts)]
}

/// Any fault, at any step.
pub fn ambush(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let (moment, someone) = (a.moment(), a.anyone());
    let (delay, who) = a.dice.pick(&[(0, Who::Subject), (moment, Who::Subject), (moment, someone)]);
    let (cue, fault) = (a.dice.pick(&CUES), a.any_fault());
    vec![a.on(at, cue, vec![(delay, who, fault)])]
}

/// A node is evicted in the middle of its work, and then goes on with it.
pub fn zombie(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let (cue, fault) = (a.dice.pick(&CUES[..4]), a.absence());
    vec![a.on(at, cue, vec![(0, Who::Subject, fault)])]
}

/// A node is evicted while its verbs are held up, and gets their answers before it hears of that.
pub fn unwitting_zombie(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let acts = a.unwitting_absence();
    vec![a.on(at, Cue::Write, acts)]
}

/// A steward's appends reach only some servers, and then it dies, perhaps with a server.
pub fn uneven_append(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let others = Hosts::only(a.server()).and(Hosts::only(a.server()));
    let most = a.dice.pick(&[4 * MILLI, 4 * MILLI, 40 * MILLI]);
    let delay = a.dice.between(most / 8, most);
    let mut acts = vec![
        (0, Who::Subject, Fault::Cut { others, way: Way::Out, span: a.past_lease() }),
        (0, Who::Subject, Fault::Flood(delay.min(5 * MILLI))),
        (delay, Who::Subject, a.crash()),
    ];
    if a.dice.percent(40) {
        acts.push((delay, Who::AnyServer, a.crash()));
    }
    vec![a.on(at, Cue::Write, acts)]
}

/// A steward commits writes, but dies before their origins hear of it.
pub fn lost_reply(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let delay = a.dice.spread(MILLI, 300 * MILLI);
    let cut = Fault::Cut { others: Hosts::NODES, way: Way::Out, span: delay + SECOND };
    let acts = vec![(0, Who::Subject, cut), (delay, Who::Subject, a.crash())];
    vec![a.on(at, Cue::Write, acts)]
}

pub fn recoverer_fails(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let stories: [Story; 4] = [zombie, lost_reply, uneven_append, uneven_append];
    let mut scenes = a.dice.pick(&stories)(a, at);
    for turn in 0..a.dice.between(1, 2) {
        let cue =
            a.dice.pick(&[Cue::Recover, Cue::Replay, Cue::ProposeDecide, Cue::ProposeRecovered]);
        let acts = match a.dice.below(4) {
            0 => a.unwitting_absence(),
            1 => vec![(0, Who::AnyServer, a.any_fault())],
            _ => vec![(0, Who::Subject, a.any_fault())],
        };
        scenes.push(a.on(at + turn * SECOND, cue, acts));
    }
    scenes
}

/// A node's verbs arrive long after it has given up on them, or has been evicted.
pub fn late_verbs(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let span = if a.dice.percent(2) {
        a.dice.between(60 * SECOND, 150 * SECOND)
    } else {
        2 * a.past_lease()
    };
    let one = Hosts::only(a.server());
    let hold =
        Fault::Hold { others: a.dice.pick(&[one, one, Hosts::SERVERS]), way: Way::Out, span };
    let mut acts = vec![(0, Who::Subject, hold)];
    if a.dice.percent(70) {
        acts.push((a.moment(), Who::Subject, a.any_fault()));
    }
    let cue = a.dice.pick(&CUES[..3]);
    vec![a.on(at, cue, acts)]
}

pub fn sharer_fails(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![
        befall(at, Who::AnyNode, Fault::Burst { span: WARMING + a.dice.spread(MILLI, WARMING) }),
        befall(at + WARMING, Who::Sharer, a.any_fault()),
    ]
}

/// An owner fails with copies out, perhaps with invalidations on their way.
pub fn owner_fails(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let (cue, fault) = (a.dice.pick(&[Cue::Grant, Cue::Invalidate]), a.any_fault());
    let later = a.dice.between(350 * MILLI, 600 * MILLI);
    let acts = vec![(0, Who::Subject, fault), (later, Who::Subject, a.burst())];
    vec![befall(at, Who::AnyNode, a.burst()), a.on(at, cue, acts)]
}

/// A hot shard is reshaped while its steward or another host fails.
pub fn troubled_move(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let (someone, moment) = (a.anyone(), a.moment());
    let (who, delay) =
        (a.dice.pick(&[Who::Subject, Who::Subject, someone]), a.dice.pick(&[0, moment]));
    let acts = vec![(delay, who, a.any_fault())];
    vec![
        befall(at, Who::AnyNode, a.burst()),
        befall(at + WARMING / 2, Who::Owner, Fault::Reshape { moved: None, owned: None }),
        a.on(at, Cue::ProposeReshape, acts),
    ]
}

/// A node that reads a pooled shard stops hearing of the map, and the shard turns owned.
pub fn direct_reader_fails(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let reshape = |owned| Fault::Reshape { moved: None, owned: Some(owned) };
    let acts = vec![(0, Who::Subject, a.absence()), (a.moment(), Who::Owner, reshape(true))];
    vec![befall(at, Who::Owner, reshape(false)), a.on(at + 100 * MILLI, Cue::Read, acts)]
}

/// A node and a memory server are cut off together, so the node can go on reading pooled shards.
pub fn island(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let hosts = Hosts::only(Host::Node(a.dice.below(a.setup.nodes))).and(Hosts::only(a.server()));
    let cut =
        Fault::Cut { others: Hosts::ALL.without(hosts), way: Way::Both, span: a.past_lease() };
    let mut acts: Vec<_> = hosts.iter().map(|host| (50 * MILLI, Who::Host(host), cut)).collect();
    acts.push((0, Who::Subject, Fault::Reshape { moved: None, owned: Some(false) }));
    vec![Scene { at, start: Start::With(Who::Owner), acts }]
}

/// A memory server is away for long enough to be marked down. Meanwhile another dies, nodes may
/// fail too, and shards move. Then the first comes back with all its memory.
pub fn away_and_lost(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let (servers, first) = (a.setup.servers, a.dice.below(a.setup.servers));
    let [away, lost] = [first, (first + 1 + a.dice.below(servers - 1)) % servers]
        .map(|number| Who::Host(Host::Server(number)));
    let (span, way) = (a.dice.between(400 * MILLI, 2500 * MILLI), a.way());
    let absence = a.dice.pick(&[Fault::Pause(span), Fault::Cut { others: Hosts::ALL, way, span }]);
    // It is marked down after 200 to 300 ms, and is up again 300 ms after it is back.
    let (marked, back) = (a.dice.between(200 * MILLI, 330 * MILLI), span + 300 * MILLI);
    let times = [0, marked, marked, marked, a.dice.between(0, back), back + a.moment()];
    let down = a.dice.pick(&[10 * MILLI, span / 2, 2 * span]);
    let crash = Fault::Crash { down, silent: a.dice.percent(40) };
    let mut acts = vec![(0, away, absence), (a.dice.pick(&times), lost, crash)];
    for _ in 0..a.dice.between(0, 4) {
        let others = [
            (Who::Owner, a.any_fault()),
            (Who::Owner, Fault::Reshape { moved: None, owned: None }),
            (Who::AnyNode, Fault::Flood(a.dice.spread(MILLI, 20 * MILLI))),
            (away, a.any_fault()),
        ];
        let (who, fault) = a.dice.pick(&others);
        acts.push((a.dice.pick(&times) + a.moment(), who, fault));
    }
    vec![Scene { at, start: Start::With(Who::AnyNode), acts }]
}

/// Any fault, just as a stale table has caught up.
pub fn troubled_catch_up(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let mut scenes = away_and_lost(a, at);
    let (who, delay) = (a.anyone(), a.moment());
    let (who, delay) = (a.dice.pick(&[Who::Subject, who]), a.dice.pick(&[0, delay]));
    let acts = vec![(0, Who::Subject, Fault::Flood(5 * MILLI)), (delay, who, a.any_fault())];
    scenes.push(a.on(at, Cue::ProposeCaughtUp, acts));
    scenes
}

/// Records are damaged in one replica, and their keys are then written.
pub fn damage(a: &mut Author, at: Nanos) -> Vec<Scene> {
    [vec![befall(at, Who::AnyServer, Fault::Damage)], flood(a, at)].concat()
}

pub fn flood(a: &mut Author, at: Nanos) -> Vec<Scene> {
    vec![befall(at, Who::AnyNode, Fault::Flood(a.dice.spread(MILLI, 20 * MILLI)))]
}

/// A node's callers ask for too much: a stream of single lookups, which keeps it sending, or wide
/// batches, or writes. A fault may come in the middle.
pub fn rush(a: &mut Author, at: Nanos) -> Vec<Scene> {
    let (jobs, gap, batch, write_percent) = match a.dice.below(3) {
        0 => (2500, a.dice.spread(5 * MICRO, 15 * MICRO), 2, a.dice.pick(&[2, 20])),
        1 => (300, a.dice.spread(10 * MICRO, 200 * MICRO), 150, a.dice.pick(&[0, 30])),
        _ => (1200, a.dice.spread(5 * MICRO, 100 * MICRO), 2, 95),
    };
    let span = jobs * gap;
    let mut acts = vec![(0, Who::Subject, Fault::Rush { span, gap, batch, write_percent })];
    let reshape = Fault::Reshape { moved: None, owned: None };
    let (someone, fault) = (a.anyone(), a.any_fault());
    let others = [(Who::Subject, fault), (someone, fault), (Who::Owner, reshape)];
    if let Some(&(who, fault)) = others.get(a.dice.below(5)) {
        acts.push((a.dice.between(0, span), who, fault));
    }
    vec![Scene { at, start: Start::With(a.dice.pick(&[Who::Owner, Who::AnyNode])), acts }]
}

/// Faults while the cluster forms.
pub fn prologue(a: &mut Author) -> Vec<(Nanos, Host, Fault)> {
    let one = |a: &mut Author| {
        let node = Host::Node(a.dice.below(a.setup.nodes));
        let hosts = [node, a.server(), Host::Coordinator(a.dice.below(COORDINATORS))];
        (a.dice.between(0, 150 * MILLI), a.dice.pick(&hosts), a.any_fault())
    };
    (0..a.dice.between(1, 4)).map(|_| one(a)).collect()
}
