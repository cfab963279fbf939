//! Holds back requests whose [proof](crate::proof) was grants, until a memory server has shown the time.
//!
//! Grants show it too, unless their coordinators were frozen with this node. A write needs the pool in
//! any case, so it can afford to ask. A read waits only if it may miss a write that is under way, since
//! that may have ended as unknown meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, PAIR_LEASE, REQUEST_LIMIT, plus_drift};
use rustc_hash::FxHashSet;

use crate::channel::missed_time::read_clock;
use crate::context::Context;
use crate::proof::Held;
use crate::steward::Steward;

const BETWEEN_READINGS: Duration = Duration::from_millis(2);

/// Each request has the moment from which a reading of a server's clock counts for it.
#[derive(Default)]
pub struct Untimed {
    writes: VecDeque<(Moment, Held)>,
    reads: VecDeque<(Moment, Held)>,
    asked: Moment,
}

/// Whether a write that was taken up, or a pair lease that it allowed, may still seem to be in time.
fn may_seem_in_time(ctx: &Context) -> bool {
    ctx.now < ctx.missed.shown_by_pool() + plus_drift(REQUEST_LIMIT + PAIR_LEASE)
}

impl Untimed {
    /// Gives the request back, unless it has to wait.
    #[inline]
    pub fn pass(
        &mut self,
        ctx: &Context,
        steward: &Steward,
        held: Held,
        is_timed: bool,
    ) -> Option<Held> {
        let is_timed = is_timed || ctx.missed.was_shown_by_pool(ctx.now);
        let may_miss = |key: Option<Fingerprint>| {
            !is_timed
                && upheld(Rule::TimeForReads)
                && may_seem_in_time(ctx)
                && steward.has_writes(key)
        };
        let (queue, waits) = match &held {
            Held::Write(_, it) if self.writes.is_empty() && (is_timed || it.write.only_reads()) => {
                return Some(held);
            }
            Held::Write(_, it) => (&mut self.writes, !is_timed && !it.write.only_reads()),
            Held::Lookup(_, of) if may_miss(Some(*of)) => (&mut self.reads, true),
            Held::Scan(..) | Held::Survey(..) if may_miss(None) => (&mut self.reads, true),
            // A write recalls its key's copies, so only what was read in a table can be outdated.
            Held::Vouch(..) if may_miss(None) && steward.has_pooled_shards(ctx) => {
                (&mut self.reads, true)
            }
            _ => return Some(held),
        };
        queue.push_back((if waits { ctx.now } else { Moment::default() }, held));
        None
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.reads.is_empty()
    }

    /// Takes a request that has its time. Writes keep their order.
    pub fn next_timed(&mut self, ctx: &Context) -> Option<Held> {
        let is_timed = |(from, _): &mut (Moment, Held)| ctx.missed.was_shown_by_pool(*from);
        let read = || self.reads.pop_front_if(|read| is_timed(read) || !may_seem_in_time(ctx));
        self.writes.pop_front_if(is_timed).or_else(read).map(|(_, held)| held)
    }

    /// From time to time, takes the writes that must not wait for those before them: any that is past
    /// its limit, to be refused, and any that only reads a key for which no write waits.
    pub fn overtaking(&mut self, ctx: &Context) -> Vec<Held> {
        let mut going = Vec::new();
        if self.due() > ctx.now {
            return going;
        }
        let mut keys = FxHashSet::default();
        for (from, held) in std::mem::take(&mut self.writes) {
            match &held {
                Held::Write(_, it)
                    if ctx.shown() < it.limit
                        && (!it.write.only_reads() || keys.contains(&it.key)) =>
                {
                    keys.insert(it.key.clone());
                    self.writes.push_back((from, held));
                }
                _ => going.push(held),
            }
        }
        going
    }

    pub fn next(&mut self) -> Option<Held> {
        self.writes.pop_front().or_else(|| self.reads.pop_front()).map(|(_, held)| held)
    }

    pub fn due(&self) -> Moment {
        if self.is_empty() { Moment::NEVER } else { self.asked + BETWEEN_READINGS }
    }

    /// Reads the clocks of the prompt servers, since any one will do, if that is due. Says whether it was.
    pub fn ask(&mut self, ctx: &mut Context) -> bool {
        if self.due() > ctx.now {
            return false;
        }
        self.asked = ctx.now;
        for &id in ctx.map.servers.keys() {
            let _ = ctx.pool.is_healthy(id) && read_clock(&mut ctx.pool, id, ctx.now);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::RequestId;
    use hotshard_format::write::Write;

    use super::*;
    use crate::Config;
    use crate::channel::session::Peer;
    use crate::proof::HeldWrite;
    use crate::steward::Asker;

    #[test]
    fn while_no_server_answers_each_write_goes_at_its_own_limit_and_reads_of_other_keys_at_once() {
        let (mut untimed, mut ctx) = (Untimed::default(), Context::new(Config::for_tests()));
        let at = |millis: u64| Moment(millis * 1_000_000);
        let delete = || Write::Delete { return_old: false };
        let requests = [
            (b"a", Write::Inspect, Moment::NEVER),
            (b"b", delete(), at(1800)),
            (b"c", Write::Inspect, Moment::NEVER),
            (b"d", delete(), at(500)),
            (b"b", Write::Inspect, Moment::NEVER),
        ];
        let number = |held| if let Held::Write(asker, _) = held { asker.request.0 } else { 99 };
        let mut gone = Vec::new();
        ctx.now = at(1);
        for (nth, (key, write, limit)) in (0..).zip(requests) {
            let peer = Peer { seat: ctx.seat, incarnation: ctx.me };
            let write = HeldWrite { limit, patience: 0, key: key[..].into(), write };
            let held = Held::Write(Asker { peer, request: RequestId(nth) }, Box::new(write));
            gone.extend(untimed.pass(&ctx, &Steward::default(), held, false).map(number));
        }
        assert_eq!(gone, [0]);
        for (millis, going) in [(10, &[2][..]), (500, &[3]), (1800, &[1, 4])] {
            ctx.now = at(millis);
            assert!(untimed.next_timed(&ctx).is_none());
            assert_eq!(Vec::from_iter(untimed.overtaking(&ctx).into_iter().map(number)), going);
        }
    }
}
