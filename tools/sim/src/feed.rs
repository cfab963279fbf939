//! A ledger on the last node, whose disk outlives that node. Its feed must equal the clients' record.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use hotshard_format::feed::{Asked, Group, Note, Op, Position};
use hotshard_format::slot::Fingerprint;
use hotshard_format::write::{Error, Outcome, Write, parse_counter};
use hotshard_map::Doubts;
use hotshard_node::{Beginning, Delivery, Follower, Hole, Keeper};

use crate::dice::{Dice, MICRO, MILLI, Nanos};
use crate::plan::{Gaps, Plan};
use crate::report::Check;
use crate::run::Phase;
use crate::world::World;

impl Plan {
    /// Adds a ledger that follows some of the keys, or all.
    pub fn with_ledger(mut self) -> Self {
        self.setup.ledger = Some((["", "k1", "k"][self.seed as usize % 3], Gaps::Allowed));
        // The check of cuts goes by the status, which leaves out a node that is only a ledger.
        self.setup.guest &= self.cuts.is_empty();
        self
    }
}

/// The delivery that is on its way to the disk.
#[derive(Clone, Default)]
struct Unsynced(Arc<Mutex<Option<Delivery>>>);

impl Keeper for Unsynced {
    fn store(&mut self, delivery: Delivery) {
        assert!(
            self.0.lock().unwrap().replace(delivery).is_none(),
            "deliveries come one at a time"
        );
    }

    fn has_stored(&self) -> bool {
        self.0.lock().unwrap().is_none()
    }
}

/// A key, and what was asked of it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Ask(String, Op, Option<Vec<u8>>, i128, Vec<u8>);

impl Ask {
    fn new(key: &[u8], asked: Asked<'_>) -> Self {
        let key = key.escape_ascii().to_string();
        // Only the steward knows the time that an expiry comes to.
        let is_time = matches!(asked.op, Op::PutFields | Op::SetFieldExpiry);
        let amount = if is_time { 0 } else { asked.amount };
        Self(key, asked.op, asked.id.map(Vec::from), amount, asked.operand.into())
    }
}

/// The resulting numbers of the equal writes that were acknowledged, and of those in the feed.
#[derive(Debug, Default)]
struct Fates {
    acknowledged: Vec<i64>,
    unknown: usize,
    fed: Vec<i64>,
}

pub struct Feed {
    dice: Dice,
    unsynced: Unsynced,
    synced_at: Option<Nanos>,
    position: Position,
    beginnings: u64,
    /// What the ledger knows that it may lack: the changes of some shards, or any.
    doubts: Doubts,
    has_lapsed: bool,
    fates: BTreeMap<Ask, Fates>,
    /// What the feed says that each key holds, since the last gap.
    values: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Feed {
    pub fn new(seed: u64) -> Self {
        let (unsynced, synced_at, position, beginnings, fates, values) = Default::default();
        let (dice, doubts, has_lapsed) = (Dice::new(!seed), Doubts::default(), false);
        Self { dice, unsynced, synced_at, position, beginnings, doubts, has_lapsed, fates, values }
    }

    /// Says what is wrong with a group, given those before it.
    fn add(&mut self, group: Group<'_>) -> Result<(), String> {
        let unnamed = (self.beginnings == 1).then_some(None);
        let mut known = self.values.remove(group.key).or(unnamed);
        for Note { asked, ended } in group.notes().filter(Note::is_change) {
            // No client asks for an expiry.
            if !matches!(asked.op, Op::Expire | Op::ExpireFields) {
                self.fates.entry(Ask::new(group.key, asked)).or_default().fed.push(ended.number);
            }
            let follows = known.as_ref().is_none_or(|before| {
                let counter = before.as_deref().map_or(Some(0), parse_counter).map(i128::from);
                match asked.op {
                    Op::Spend => counter == Some(i128::from(ended.number) + asked.amount),
                    Op::Add => counter == Some(i128::from(ended.number) - asked.amount),
                    Op::Delete | Op::DeleteIf | Op::Expire | Op::SetExpiry => before.is_some(),
                    _ => true,
                }
            });
            if !follows {
                return Err(format!("{asked:?} gave {} after {known:?}", ended.number));
            }
            known = match asked.op {
                Op::Spend | Op::Add => Some(Some(ended.number.to_string().into())),
                Op::Set => Some(Some(asked.operand.into())),
                Op::Delete | Op::DeleteIf | Op::Expire => Some(None),
                Op::SetExpiry => known,
                _ => None,
            };
        }
        let left = group.left.map(|left| left.value.to_vec());
        self.values.insert(group.key.into(), left.clone());
        known
            .filter(|known| *known != left)
            .map_or(Ok(()), |it| Err(format!("{it:?} became {left:?}")))
    }

    fn complaint(&self, is_wrong: impl Fn(&Ask, &Fates) -> bool) -> Option<String> {
        let (ask, fates) = self.fates.iter().find(|(ask, fates)| is_wrong(ask, fates))?;
        Some(format!("the feed and the clients differ on {ask:?}: {fates:?}"))
    }
}

impl World {
    pub(crate) fn follower_for(&mut self, n: usize) -> Option<Follower> {
        let (prefix, _) = self.setup.ledger.filter(|_| n == self.setup.nodes - 1)?;
        // A write that was not synced may have reached the disk all the same.
        if self.feed.dice.percent(50) {
            self.sync_ledger();
        }
        let feed = &mut self.feed;
        (feed.unsynced, feed.synced_at) = Default::default();
        let keeper = Box::new(feed.unsynced.clone());
        let follower =
            Follower::new(vec![prefix.into()], feed.position.clone(), keeper, feed.dice.any());
        Some(follower.with_past(None, feed.position.since.unwrap_or_default(), feed.doubts.clone()))
    }

    pub(crate) fn run_ledger_disk(&mut self) {
        let (now, feed) = (self.now(), &mut self.feed);
        if self.setup.ledger.is_some()
            && !feed.unsynced.has_stored()
            && *feed
                .synced_at
                .get_or_insert_with(|| now + feed.dice.spread(100 * MICRO, 20 * MILLI))
                <= now
        {
            self.sync_ledger();
        }
    }

    fn sync_ledger(&mut self) {
        let Some(delivery) = self.feed.unsynced.0.lock().unwrap().take() else { return };
        self.feed.synced_at = None;
        if delivery.position.number == self.feed.position.number {
            return assert!(delivery.pages.is_empty() && delivery.begins.is_none());
        }
        self.tally.add("deliveries", 1);
        self.tally
            .add("bytes fed", delivery.pages.iter().map(|page| page.groups.len() as u64).sum());
        self.feed.position = delivery.position;
        self.feed.doubts.extend(delivery.doubts.shards);
        self.feed.doubts.lossy = delivery.doubts.lossy;
        self.feed.has_lapsed |= self.feed.beginnings > 0
            && matches!(delivery.begins, Some(Beginning::Late | Beginning::After(Hole::Aged)));
        if delivery.begins.is_some() {
            self.tally.add("gaps in the feed", self.feed.beginnings.min(1));
            self.feed.beginnings += 1;
            self.feed.values.clear();
        }
        if self.feed.beginnings > 1 && matches!(self.setup.ledger, Some((_, Gaps::Forbidden))) {
            self.fail(Check::Feed, "the feed has a gap".into());
        }
        for (group, _) in delivery.pages.iter().flat_map(|page| Group::all_in(&page.groups)) {
            self.tally.add("changes fed", group.notes().count() as u64);
            self.tally.add("changes fed together", (group.notes().count() > 1).into());
            if let Err(complaint) = self.feed.add(group) {
                self.judge_losses();
                if !self.faults.excuses.data_lost {
                    self.fail(Check::Feed, format!("on {}, {complaint}", group.key.escape_ascii()));
                }
            }
        }
    }

    pub(crate) fn note_for_feed(
        &mut self,
        key: &[u8],
        write: &Write,
        result: &Result<Outcome, Error>,
    ) {
        if self.setup.ledger.is_none_or(|(prefix, _)| !key.starts_with(prefix.as_bytes())) {
            return;
        }
        if let (Write::Atomic(steps), Ok(list)) = (write, result) {
            return steps
                .iter()
                .zip(list.steps())
                .for_each(|(step, it)| self.note_for_feed(key, step, &it));
        }
        for step in write.steps() {
            let mut scratch = Vec::new();
            let Some(asked) = Asked::of(step, Default::default(), &mut scratch) else { continue };
            let fates = self.feed.fates.entry(Ask::new(key, asked)).or_default();
            match result {
                Ok(outcome)
                    if asked.id.is_some() && fates.acknowledged.contains(&outcome.number) => {}
                Ok(outcome) if outcome.applied => fates.acknowledged.push(outcome.number),
                Err(Error::Unknown) => fates.unknown += 1,
                _ => {}
            }
        }
    }

    /// Waits until every steward takes notes.
    pub(crate) fn await_ledger(&mut self) -> Phase {
        self.wait_until(|world| {
            let is_known =
                world.feed.position.since.is_some_and(|it| it <= world.map().globals.settled);
            world.setup.ledger.filter(|_| !is_known).map(|_| "the ledger does not follow".into())
        })
    }

    /// The feed has no write that did not apply, none twice, and all that did unless the ledger knows which it may lack.
    pub(crate) fn compare_feed(&mut self) -> Phase {
        if self.setup.ledger.is_none() {
            return Ok(());
        }
        self.wait_until(|world| {
            let count = |all: &[i64], number| all.iter().filter(|it| **it == number).count();
            let settings = &world.map().settings;
            let lacks = |Ask(key, ..): &Ask, it: &Fates| {
                let shard = Fingerprint::of(key.as_bytes(), settings.seed, settings.shards).shard();
                let is_sure = world.feed.beginnings == 1
                    || !world.feed.has_lapsed && !world.feed.doubts.shards.contains_key(&shard);
                is_sure
                    && it
                        .acknowledged
                        .iter()
                        .any(|&n| count(&it.fed, n) < count(&it.acknowledged, n))
            };
            let kept = &world.map().feed;
            let is_behind =
                !kept.retained.is_empty() || kept.items.values().any(|it| it.border.is_some());
            let behind = is_behind.then(|| "the ledger does not catch up".into());
            behind.or_else(|| world.feed.complaint(lacks))
        })?;
        let has_more = |Ask(_, _, id, ..): &Ask, it: &Fates| {
            it.fed.len() > it.acknowledged.len() + it.unknown || id.is_some() && it.fed.len() > 1
        };
        self.feed.complaint(has_more).into_iter().for_each(|it| self.fail(Check::Feed, it));
        self.run_for(0)
    }
}
