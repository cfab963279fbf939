//! Holds back the answers that a reader may have overtaken.
//!
//! A reader that takes this node for silent believes a slot that both tables have, though it is not published. It
//! then changes this node's *bypass word* on both servers. So the index may answer from before a change that is being
//! swapped only if one of those words, read after the request came, is still as it was before the swap left.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_channel::pool::{Unreadable, word_at};
use hotshard_context::Context;
use hotshard_context::proof::Held;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Reply;
use hotshard_format::ids::{BatchNumber, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

use crate::log::Log;
use crate::shard::Shards;

/// Further requests are sent back.
const MOST_HELD: usize = 1024;
/// How often all words are read. On an idle link that takes the place of a heartbeat.
const AGAIN: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Word {
    /// Its value, and the first batch whose swaps left after that was known.
    seen: Option<(u64, BatchNumber)>,
    /// How many requests had been held when the last read that was answered left.
    covers: u64,
    reading: Option<(u64, Reply)>,
}

struct Waiting {
    number: u64,
    /// No later batch was in any table when the request came.
    before: BatchNumber,
    request: Held,
}

#[derive(Default)]
pub struct Bypasses {
    words: BTreeMap<ServerId, Word>,
    waiting: Vec<Waiting>,
    count: u64,
    watching: Every,
}

impl Waiting {
    /// Whether `holds` for each shard in which its answer may lack a change, with the first batch that may have one.
    fn all_doubts(
        &self,
        (shards, log): (&Shards, &Log),
        mut holds: impl FnMut(ShardId, BatchNumber) -> bool,
    ) -> bool {
        let (mut range, first) = match &self.request {
            Held::Lookup(_, of) => {
                let batch = shards.get(of.shard()).and_then(|shard| shard.logged_in(of.tag()));
                (of.shard().0..of.shard().0 + 1, batch)
            }
            Held::Scan(_, at, _) => (at.shard().0..at.shard().0 + 1, Some(log.published)),
            Held::Survey(_, range) => (range.clone(), Some(log.published)),
            _ => return true,
        };
        let Some(first) = first.filter(|first| *first < self.before) else { return true };
        range.all(|id| shards.get(ShardId(id)).is_none() || holds(ShardId(id), first))
    }
}

impl Bypasses {
    /// Gives a lookup, a scan or a survey back if it can be answered now.
    #[inline]
    pub fn admit(
        &mut self,
        ctx: &mut Context,
        sources: (&Shards, &Log),
        request: Held,
    ) -> Option<Held> {
        let waiting = Waiting { number: self.count, before: sources.1.committed, request };
        if waiting.all_doubts(sources, |_, _| false) || !upheld(Rule::HeedBypass) {
            return Some(waiting.request);
        }
        if self.waiting.len() < MOST_HELD {
            self.count += 1;
            self.waiting.push(waiting);
        } else if let Held::Lookup(asker, _) | Held::Scan(asker, ..) = waiting.request {
            asker.turn_away(ctx, Unreadable::ForNow);
        }
        None
    }

    /// Gives out the requests that can be answered by now, and reads the words that the others need.
    #[inline]
    pub fn release(&mut self, ctx: &mut Context, sources: (&Shards, &Log)) -> Vec<Held> {
        if self.waiting.is_empty() {
            return Vec::new();
        }
        self.words.values_mut().for_each(|word| word.take_in(sources.1));
        let released = self.waiting.extract_if(.., |waiting| {
            waiting.all_doubts(sources, |shard, first| {
                let mut is_unchanged = false;
                for table in ctx.shard(shard).tables.replicas.clone() {
                    let word = self.words.entry(table.server).or_default();
                    if word.covers > waiting.number {
                        is_unchanged |= word.seen.is_some_and(|(_, since)| since <= first);
                    } else {
                        ctx.pacing.pool_is_due |= word.read(ctx, table.server, self.count);
                    }
                }
                is_unchanged
            })
        });
        released.map(|waiting| waiting.request).collect()
    }

    /// Gets to know the words before they are needed.
    pub fn watch(&mut self, ctx: &mut Context, log: &Log) {
        self.words.values_mut().for_each(|word| word.take_in(log));
        if !self.watching.due(ctx.now, AGAIN) {
            return;
        }
        self.words.retain(|server, _| ctx.map.servers.contains_key(server));
        for server in Vec::from_iter(ctx.map.servers.keys().copied()) {
            self.words.entry(server).or_default().read(ctx, server, self.count);
        }
    }
}

impl Word {
    /// Says whether a read was sent.
    fn read(&mut self, ctx: &mut Context, server: ServerId, count: u64) -> bool {
        if self.reading.is_some() {
            return false;
        }
        let (read, reply) =
            (Verb::Read { offset: region::bypass(ctx.me.0), length: 8 }, Reply::default());
        let is_sent = ctx.pool.send(server, &[read], Purpose::Log(reply.clone()));
        self.reading = is_sent.then_some((count, reply));
        is_sent
    }

    fn take_in(&mut self, log: &Log) {
        if let Some((count, reply)) = self.reading.take_if(|(_, reply)| reply.get().is_some())
            && let Some(value) = reply.get().filter(|bytes| !bytes.is_empty()).map(word_at)
        {
            self.covers = count;
            self.seen =
                self.seen.filter(|(seen, _)| *seen == value).or(Some((value, log.committed)));
        }
    }
}
