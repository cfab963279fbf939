use hotshard_channel::credit::Conditions;
use hotshard_channel::peers::Peers;
use hotshard_channel::session::Peer;
use hotshard_context::{Done, Job, Ticket};
use hotshard_format::ids::{BatchNumber, RequestId, Seat};
use hotshard_format::peer::Head;
use hotshard_format::time::FINAL_AFTER;
use hotshard_format::write::{Condition, Error, Expiry, Outcome, Write, WriteId};
use hotshard_format::{Fingerprint, MAX_VALUE};
use hotshard_map::{Applicant, Member, MemberState};

use super::*;
use crate::request_of;
use crate::stalled::tests::with_dead_steward;

const MILLI: Duration = Duration::from_millis(1);
const DEAD: u32 = 0;
const ALIVE: u32 = 1;
const STEWARD: Peer = Peer { seat: Seat(0), incarnation: Incarnation(2) };

/// An origin with two shards, of which one has a dead steward. The other grants room for about ten small writes.
struct Rig {
    origin: Origin,
    ctx: Context,
    /// When each write was made, and for how long those that were answered or refused had waited.
    made: Vec<Moment>,
    answered: Vec<Duration>,
    refused: Vec<Duration>,
}

fn put(bytes: usize) -> Write {
    let (condition, expiry) = (Condition::Always, Expiry::Never);
    Write::Put { value: vec![0; bytes], condition, expiry, return_old: false }
}

impl Rig {
    fn new() -> Self {
        let mut ctx = with_dead_steward();
        ctx.map.recoveries.clear();
        let mut row = ctx.map.shards[0].clone();
        row.placement.steward = STEWARD.incarnation;
        ctx.map.shards.push(row);
        ctx.map.settings.shards = 2;
        let applicant = Applicant {
            nonce: 0,
            release: hotshard_wire::Release::THIS,
            redis_address: None,
            address: String::new(),
            index_budget: 1,
        };
        let (seat, state, trim) = (STEWARD.seat, MemberState::Active, BatchNumber(0));
        let member = Member { applicant, seat, state, trim, allocations: 0, rack: None };
        ctx.map.members.insert(STEWARD.incarnation, member);
        ctx.peers = Peers::new(STEWARD, false);
        ctx.peers.follow(&ctx.map, ctx.now, &mut Default::default());
        let head = Head { credit: 2000.into(), ..Head::default() };
        ctx.peers.session(STEWARD).unwrap().credit.hear(&head, Conditions::default());
        let (origin, made, answered, refused) = Default::default();
        Self { origin, ctx, made, answered, refused }
    }

    fn write(&mut self, shard: u32, write: Write, patience: Duration) {
        let is_in_shard = |key: &Vec<u8>| Fingerprint::of(key, 0, 2).shard().0 == shard;
        let key = (0..).map(|nth| vec![nth]).find(is_in_shard).unwrap();
        let (job, ticket) = (Job::Write { key, write }, Ticket(self.made.len() as u64));
        self.made.push(self.ctx.now);
        self.origin.submit(&mut self.ctx, ticket, job.yielding(patience), Moment::NEVER, true);
    }

    fn puts(&mut self, shard: u32, count: usize) {
        (0..count).for_each(|_| self.write(shard, put(130), Duration::ZERO));
    }

    fn sent(&self) -> Vec<RequestId> {
        let sent = self.origin.jobs.iter().filter(|(_, it)| it.work.may_have_applied());
        let mut sent = Vec::from_iter(sent.map(|(id, _)| request_of(id, 0)));
        sent.sort_unstable();
        sent
    }

    /// A millisecond passes, in which the steward answers so many writes.
    fn step(&mut self, answers: usize) {
        let (sent, origin, ctx) = (self.sent(), &mut self.origin, &mut self.ctx);
        ctx.now = ctx.now + MILLI;
        sent.iter().take(answers).for_each(|it| origin.written(ctx, *it, Ok(Outcome::default())));
        origin.poll(ctx);
        origin.start_round(ctx, false);
        if origin.jobs.len() < 1000 {
            origin.audit();
        }
        for (ticket, done) in origin.done.drain(..) {
            let waited = ctx.now - self.made[ticket.0 as usize];
            match done {
                Done::Write(Ok(_)) => self.answered.push(waited),
                Done::Write(Err(Error::TryAgain)) => self.refused.push(waited),
                other => panic!("{other:?}"),
            }
        }
    }

    fn run(&mut self, millis: usize, puts: usize, answers: usize) {
        for _ in 0..millis {
            self.puts(ALIVE, puts);
            self.step(answers);
        }
    }
}

#[test]
fn a_dead_steward_delays_only_its_own_keys_and_its_heir_gets_them() {
    let mut rig = Rig::new();
    for _ in 0..600 {
        rig.puts(DEAD, 2);
        rig.run(1, 2, 10);
    }
    assert!(rig.answered.len() >= 1198 && rig.answered.iter().all(|it| *it <= 2 * MILLI));
    rig.ctx.map.shards[0].placement.steward = STEWARD.incarnation;
    rig.ctx.shards_changed = MapVersion(1);
    rig.run(200, 2, 10);
    assert!(rig.refused.is_empty() && rig.origin.jobs.len() <= 2);
}

#[test]
fn no_more_is_sent_than_is_granted_and_a_burst_or_a_stall_costs_only_time() {
    let mut rig = Rig::new();
    rig.run(1, 4000, 0);
    assert_eq!(rig.sent().len(), 10);
    rig.run(450, 0, 10);
    rig.run(400, 4, 0);
    rig.run(400, 4, 10);
    assert!(rig.refused.is_empty() && rig.origin.jobs.len() <= 4);
}

#[test]
fn an_overload_keeps_the_line_short_and_the_steward_busy() {
    let mut rig = Rig::new();
    rig.run(1100, 20, 10);
    rig.answered.clear();
    rig.run(1000, 20, 10);
    assert_eq!(rig.answered.len(), 10_000);
    assert!(rig.answered.iter().all(|it| *it <= LIVE_TARGET + 2 * MILLI));
    let account = &rig.ctx.peers.session(STEWARD).unwrap().credit.account;
    assert_eq!(account.pressure, Head::WAITING, "a line that refuses writes still says so");
    rig.run(300, 5, 10);
    rig.refused.clear();
    rig.run(1, 3000, 10);
    rig.run(400, 0, 10);
    assert_eq!(rig.refused, [], "the next burst is no overload");
}

#[test]
fn a_caller_that_waits_for_its_results_is_not_refused_for_its_window() {
    let mut rig = Rig::new();
    rig.run(1, 4000, 0);
    rig.run(2000, 10, 10);
    assert_eq!(rig.refused, []);
}

#[test]
fn bulk_and_large_writes_wait_for_room_behind_live_ones_and_always_get_some() {
    let mut rig = Rig::new();
    for _ in 0..1000 {
        while rig.origin.jobs.len() < 2000 {
            rig.write(ALIVE, put(130), 100 * MILLI);
        }
        rig.step(10);
    }
    assert_eq!(rig.refused, []);
    let before = rig.sent().len();
    rig.run(1, 20, 0);
    assert_eq!(rig.sent().len(), before + 10);
    (0..2).for_each(|_| rig.write(ALIVE, put(MAX_VALUE), Duration::ZERO));
    rig.step(0);
    assert_eq!(rig.sent().len(), before + 11);
}

#[test]
fn a_write_that_has_queued_is_not_sent_with_under_a_second_left() {
    let mut rig = Rig::new();
    rig.run(1, 100, 0);
    rig.run(810, 0, 0);
    assert_eq!(rig.refused.len(), 90);
    let limit = hotshard_format::time::REQUEST_LIMIT - FINAL_AFTER;
    assert!(rig.refused.iter().all(|it| *it > limit));
}

/// A repeat needs no room, but only its steward can tell that it is one.
#[test]
fn in_a_tight_pool_only_puts_wait_and_they_go_on_when_room_comes() {
    let mut rig = Rig::new();
    rig.ctx.map.globals.space = Space::Tight;
    rig.run(500, 8, 10);
    rig.write(ALIVE, Write::Delete { return_old: false }, 100 * MILLI);
    rig.write(
        ALIVE,
        Write::SpendOnce { amount: 1, id: WriteId::new("id").unwrap() },
        Duration::ZERO,
    );
    rig.step(0);
    let [_, spend] = rig.sent()[..] else { panic!("{:?}", rig.sent()) };
    rig.origin.wait_for_room(&mut rig.ctx, spend);
    rig.run(50, 0, 10);
    assert_eq!(rig.answered.len(), 1);
    rig.ctx.map.globals.space = Space::Ample;
    rig.run(450, 0, 10);
    assert_eq!((rig.answered.len(), rig.refused.len()), (4002, 0));
}

#[test]
fn the_longest_line_gives_way_when_memory_is_short() {
    let mut rig = Rig::new();
    (0..3000).for_each(|_| rig.write(DEAD, put(60_000), Duration::ZERO));
    rig.run(1, 100, 0);
    assert!(rig.origin.lines.bytes < MOST_BYTES + (1 << 20));
    rig.run(20, 0, 10);
    assert_eq!(rig.answered.len(), 100);
}

#[test]
fn writes_are_shed_only_once_many_batches_have_been_for_long() {
    let refused_after = |excess: fn(u32) -> f32| {
        let mut rig = Rig::new();
        for nth in 0..5150 {
            rig.origin.follow_excess(excess(nth), rig.ctx.now);
            rig.step(0);
        }
        rig.run(1, 1000, 0);
        rig.refused.len()
    };
    assert_eq!(refused_after(|nth| f32::from(nth % 1000 < 150)), 0);
    assert!((570..600).contains(&refused_after(|_| 0.7)));
}
