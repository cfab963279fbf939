//! The model's nodes and memory servers on real sockets and in real time. They store no data.

use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use hotshard_format::ids::{MapVersion, SegmentId};
use hotshard_format::time::{Moment, RENEWAL};
use hotshard_link::clock;
use hotshard_map::{Change, Delta, HotKey, Map, Proposal, Report, Survey, ToCoordinator, ToNode};
use hotshard_memory_server::Region;
use hotshard_wire::handshake::Side;
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::{Identity, Role};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;

use crate::model::traffic::Traffic;
use crate::model::{self, STEP, World};
use crate::node::Link;

const HOT_KEYS: usize = 32;

/// Answers coordinators as this server, for as long as this process lives. It has only the start of a region.
pub fn serve_probes(server: Arc<Mutex<model::Server>>) {
    let listener = TcpListener::bind(&server.lock().address).unwrap();
    let region = Mutex::new(Region::new(2 * FIRST_EXTENT).unwrap());
    region.lock().set_clock(1);
    let answer = move |stream: TcpStream| -> io::Result<()> {
        let life = || {
            Some(server.lock()).filter(|it| it.answers).map(|it| (it.incarnation, it.region_bytes))
        };
        let Some((incarnation, region_bytes)) = life() else { return Ok(()) };
        let local = Identity { role: Role::MemoryServer, cluster: 0, incarnation, region_bytes };
        let mut link = Link::open(stream, Side::Acceptor, local)?;
        while life() == Some((incarnation, region_bytes)) {
            let (request, mut reply) = (link.frame()?, Vec::new());
            region.lock().execute(&request, &mut reply).unwrap();
            link.0.write_all(&reply)?;
        }
        Ok(())
    };
    thread::spawn(move || {
        thread::scope(|scope| {
            listener.incoming().for_each(|stream| _ = scope.spawn(|| stream.and_then(&answer)))
        })
    });
}

/// A node on a thread of its own. Dropping it ends the thread and closes its links.
pub struct StandIn(pub Arc<Mutex<Life>>);

pub struct Life {
    pub node: model::Node,
    /// The least time that its lease has had left.
    pub least_lease: Duration,
    renewed: Moment,
    /// Its own, so that nodes do not wait for the world while one of them draws its report.
    traffic: Traffic,
    random: Xoshiro256PlusPlus,
    links: Vec<Option<Link>>,
    /// The round of its last survey, and the segments that it has yet to name.
    unsurveyed: (MapVersion, Range<u32>),
}

impl StandIn {
    pub fn start(
        node: model::Node,
        coordinators: &[String],
        traffic: &Traffic,
        world: &Arc<Mutex<World>>,
    ) -> Self {
        let life = Arc::new(Mutex::new(Life {
            node,
            least_lease: Duration::MAX,
            renewed: Moment::default(),
            traffic: traffic.clone(),
            random: rand::make_rng(),
            unsurveyed: Default::default(),
            links: coordinators.iter().map(|_| None).collect(),
        }));
        let (sender, inbox) = mpsc::channel();
        for (id, address) in coordinators.iter().cloned().enumerate() {
            let (life, sender) = (Arc::downgrade(&life), sender.clone());
            thread::spawn(move || {
                while life.strong_count() > 0 {
                    listen(id, &address, &life, &sender).ok();
                    thread::sleep(RENEWAL);
                }
            });
        }
        let (alive, world) = (Arc::downgrade(&life), world.clone());
        thread::spawn(move || {
            // The model must see every step, so a thread that is late makes up for them.
            let mut now = clock::now().moment;
            while let Some(life) = alive.upgrade() {
                life.lock().keep_in_touch(&inbox);
                // No real node's lease waits for the work of the others.
                if let Some(world) = world.try_lock_for(4 * STEP) {
                    life.lock().work(now, world);
                    now = now + STEP;
                }
                drop(life);
                thread::sleep(now - clock::now().moment);
            }
        });
        Self(life)
    }
}

fn listen(
    id: usize,
    address: &str,
    life: &Weak<Mutex<Life>>,
    inbox: &Sender<ToNode>,
) -> io::Result<()> {
    let mut link = Link::dial(address, Role::Node)?;
    let gone = io::ErrorKind::BrokenPipe;
    life.upgrade().ok_or(gone)?.lock().links[id] = Some(Link(link.0.try_clone()?));
    loop {
        inbox.send(postcard::from_bytes(&link.frame()?).unwrap()).or(Err(gone))?;
    }
}

impl Life {
    fn keep_in_touch(&mut self, inbox: &Receiver<ToNode>) {
        inbox.try_iter().for_each(|message| self.receive(message));
        let now = clock::now().moment;
        if self.node.lease_until() > Moment::default() {
            self.least_lease = self.least_lease.min(self.node.lease_until() - now);
        }
        let is_due = now - self.renewed >= RENEWAL;
        self.renewed = if is_due { now } else { self.renewed };
        let renewals = self.node.renew(now, is_due);
        self.send(renewals);
    }

    fn work(&mut self, now: Moment, mut world: MutexGuard<World>) {
        let messages = self.node.work(now, self.node.is_beat(now), &mut world);
        drop(world);
        self.go_on_with_survey();
        self.send(messages);
    }

    fn send(&mut self, messages: Vec<(usize, ToCoordinator)>) {
        // A real node sweeps once in a while, and the model at each step.
        let sweeps = messages.iter().any(|(_, it)| matches!(it, ToCoordinator::Report(..)));
        for (id, mut message) in messages {
            if let ToCoordinator::Propose(_, all) = &mut message {
                all.retain(|it| sweeps || !matches!(it, Proposal::Swept { .. }));
            }
            if self.links[id].is_some()
                && !matches!(&message, ToCoordinator::Propose(_, all) if all.is_empty())
            {
                self.enlarge(&mut message);
                self.links[id].take_if(|link| link.send(&message).is_err());
            }
        }
    }

    /// A node that takes no shards keeps no row of one, or of a segment. Hundreds of whole maps in this
    /// process would stall all its stand-ins.
    fn receive(&mut self, message: ToNode) {
        let is_steward = self.node.applicant.as_ref().is_none_or(|it| it.index_budget > 0);
        let map = &mut self.node.map;
        match message {
            ToNode::Map(whole) if !is_steward && whole.version > map.version => {
                *map = Map { shards: Vec::new(), segments: Vec::new(), ..whole.unpack().unwrap() };
            }
            ToNode::Deltas(deltas) if !is_steward => {
                let have = map.version;
                for Delta { version, changes } in deltas.into_iter().filter(|it| it.version > have)
                {
                    let is_kept =
                        |it: &Change| !matches!(it, Change::Shard(..) | Change::Segment(..));
                    changes.into_iter().filter(is_kept).for_each(|change| map.change(change));
                    map.version = version;
                }
            }
            message => self.node.receive(message),
        }
    }

    fn go_on_with_survey(&mut self) {
        let (name, left) = &mut self.unsurveyed;
        let count = Survey::RATE as f64 * STEP.as_secs_f64() / self.node.map.members.len() as f64;
        let live = Vec::from_iter(left.take(count as usize).map(|id| (SegmentId(id), 0)));
        let Some(me) = self.node.id.filter(|_| !live.is_empty()) else { return };
        let part =
            ToCoordinator::Survey(me, Survey { name: *name, shards: Vec::new(), live, grown: 0 });
        self.links.iter_mut().for_each(|link| _ = link.take_if(|link| link.send(&part).is_err()));
    }

    /// Makes a message cost what a real node's does. A report names every shard of this node, and a
    /// survey every segment of the pool, as it does once shards have moved for long enough.
    fn enlarge(&mut self, message: &mut ToCoordinator) {
        let map = &self.node.map;
        match message {
            ToCoordinator::Report(id, report) => {
                let Report { shards, busy_micros, .. } =
                    self.traffic.report(*id, map, (1.0, None), &mut self.random);
                let hot = HotKey { key: vec![b'k'; 24], requests_per_s: 1000, ..HotKey::default() };
                (report.shards, report.busy_micros) = (shards, busy_micros);
                report.hot_keys = vec![hot; HOT_KEYS];
            }
            ToCoordinator::Survey(_, survey) => {
                self.unsurveyed = (survey.name, 0..map.segments.len() as u32);
            }
            // A real node seals a segment some time after it has asked for the next.
            ToCoordinator::Propose(_, proposals) => {
                if let [.., Proposal::SealPlain { segments, .. }, Proposal::Allocate { .. }] =
                    &proposals[..]
                    && segments.len() == 1
                {
                    proposals.remove(proposals.len() - 2);
                }
            }
            _ => {}
        }
    }
}

impl Drop for Life {
    fn drop(&mut self) {
        self.links.iter().flatten().for_each(|link| _ = link.0.shutdown(Shutdown::Both));
    }
}
