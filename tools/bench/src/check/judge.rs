//! Makes one generator's writes, and judges its answers against the ledger.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Release, SeqCst};

use hotshard_client::{
    Condition, Content, Error, Expiry, Kind as ValueKind, Outcome, Write, WriteId,
};
use hotshard_format::write::parse_counter;
use hotshard_wire::prefetch::prefetch_each;

use super::fleeting::{Life, Millis, from_now};
use super::ledger::{ACKNOWLEDGED, BEGUN, FLOOR, REFUSED};
use super::{Ledger, Seen, Total, Wrong};
use crate::traffic::{Key, Kind, Stamp, Values, Workload};

/// The reach of a put that the store said it would never apply.
const NEVER_APPLIED: u32 = u32::MAX;

/// What a lookup found: nothing for an absent key, and an error if it had no answer.
pub type Found<'a> = Result<Option<Content<'a>>, Error>;

/// What held for a key when its lookup began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Floor {
    version: u32,
    /// These two are only for a fleeting key.
    began: Millis,
    alive_until: Millis,
}

/// An update that has begun.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub key: Key,
    stamp: Stamp,
    floor: u32,
    deletes: bool,
    alive_until: Millis,
}

pub struct Judge {
    ledger: Arc<Ledger>,
    values: Values,
    writer: u32,
    puts: u32,
    /// The id of the last increment, if they have ids. It starts at random, so none comes twice.
    last_id: Option<u128>,
    lifetime_ms: u32,
    /// Memory for the next value.
    spare: Vec<u8>,
}

impl Judge {
    pub fn new(ledger: Arc<Ledger>, workload: &Workload, seed: u64, writer: u32) -> Self {
        Self {
            ledger,
            values: Values::new(workload, seed),
            writer,
            puts: 0,
            spare: Vec::new(),
            last_id: workload.budget_ids.then(rand::random),
            lifetime_ms: workload.fleeting.map_or(0, |fleeting| fleeting.lifetime_ms),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The write that gives `key` its first state.
    pub fn preload(&self, key: Key) -> Write {
        match key.kind {
            Kind::Budget => put(key.opening_balance().to_string().into_bytes(), Expiry::Never),
            Kind::Feature => self.put_feature(key, Stamp::default(), Vec::new()),
            // A running store may have it from an earlier benchmark.
            Kind::Fleeting | Kind::Missing => DELETE,
        }
    }

    #[inline]
    fn put_feature(&self, key: Key, stamp: Stamp, room: Vec<u8>) -> Write {
        let value = self.values.make(key.id, stamp, room);
        match self.values.split(&value) {
            Some(fields) => {
                Write::PutHash { fields, condition: Condition::Always, expiry: Expiry::Never }
            }
            None => put(value, Expiry::Never),
        }
    }

    #[inline(always)]
    fn life(&self, key: Key) -> Option<Life<'_>> {
        (key.kind == Kind::Fleeting).then(|| self.ledger.entry(key).map(Life))?
    }

    /// What a lookup that has not been sent yet must not fall below.
    #[inline(always)]
    pub fn floor(&self, key: Key) -> Floor {
        let version = self.ledger.entry(key).map_or(0, |entry| entry[FLOOR].load(SeqCst));
        // A key that no put was ever begun for needs no times.
        match self.life(key).filter(|life| life.0[BEGUN].load(SeqCst) > 0) {
            Some(it) => Floor { version, began: from_now(0).into(), alive_until: it.alive_until() },
            None => Floor { version, ..Floor::default() },
        }
    }

    #[inline]
    fn ticket(&self, key: Key) -> Ticket {
        let entry = self.ledger.entry(key);
        let begun = entry.map_or(0, |entry| entry[BEGUN].fetch_add(1, SeqCst));
        let floor = entry.map_or(0, |entry| entry[FLOOR].load(SeqCst));
        let stamp = Stamp { version: begun + 1, writer: self.writer, serial: self.puts };
        Ticket { key, stamp, floor, deletes: false, alive_until: Millis::default() }
    }

    /// Begins an increment of a budget, or a put of any other key.
    #[inline]
    pub fn begin(&mut self, key: Key) -> (Ticket, Write) {
        let mut ticket = self.ticket(key);
        let write = match key.kind {
            Kind::Budget => self.increment(),
            Kind::Fleeting => {
                let alive_until = self.life(key).map(|life| life.begin_put(self.lifetime_ms));
                ticket.alive_until = alive_until.unwrap_or_default();
                let expires = from_now(self.lifetime_ms);
                let value = self.values.make_marked(key.id, ticket.stamp, Millis::from(expires).0);
                put(value, Expiry::At(expires))
            }
            Kind::Feature | Kind::Missing => {
                let room = std::mem::take(&mut self.spare);
                self.put_feature(key, ticket.stamp, room)
            }
        };
        self.puts = self.puts.saturating_add((key.kind != Kind::Budget).into());
        (ticket, write)
    }

    /// Takes back a write that has been sent, for its memory.
    #[inline]
    pub fn recycle(&mut self, write: Write) {
        if let Write::Put { value, .. } = write {
            self.spare = value;
        }
    }

    /// Starts to load what the next puts need, which are of these features.
    #[inline]
    pub fn prefetch_puts(&self, ids: impl Iterator<Item = u32>) {
        let length = |(id, nth)| self.values.length(id, self.puts.saturating_add(nth));
        prefetch_each(ids.zip(0..).map(|put| [std::ptr::from_ref(length(put)).cast()]));
    }

    /// Starts to load what values are compared with.
    #[inline]
    pub fn prefetch_values(&self) {
        self.values.prefetch();
    }

    /// Begins the deletion of a fleeting key.
    pub fn begin_delete(&self, key: Key) -> (Ticket, Write) {
        self.life(key).inspect(Life::begin_delete);
        let ticket = Ticket { deletes: true, ..self.ticket(key) };
        (ticket, DELETE)
    }

    #[inline]
    fn increment(&mut self) -> Write {
        let Some(last) = &mut self.last_id else { return Write::Increment(1) };
        *last = last.wrapping_add(1);
        let id = WriteId::new(last.to_le_bytes()).expect("the id is short");
        Write::IncrementOnce { by: 1, id, expiry: Expiry::Never }
    }

    /// Enters the end of an update. Says what it wrote, if it was acknowledged.
    #[inline]
    pub fn end(&self, ticket: Ticket, end: &Result<Outcome, Error>) -> Result<Option<Seen>, Wrong> {
        let Ticket { key, stamp, floor, deletes, .. } = ticket;
        match (key.kind, end) {
            (_, Err(Error::Unknown)) => Ok(None),
            (_, Err(Error::TryAgain | Error::OutOfMemory | Error::TooManyIds)) => {
                self.refused(ticket);
                Ok(None)
            }
            (_, Err(Error::DataLoss)) => Err(Wrong::Missing),
            (_, Err(_)) => Err(Wrong::Damaged),
            (_, Ok(Outcome { applied: false, .. })) if !deletes => Err(Wrong::Damaged),
            (Kind::Budget, Ok(outcome)) => {
                let entry = self.ledger.entry(key).expect("every budget is tracked");
                entry[ACKNOWLEDGED].fetch_add(1, SeqCst);
                let count = self.count(key, outcome.number, floor + 1)?;
                entry[FLOOR].fetch_max(count, SeqCst);
                Ok(Some(Seen::Count(count)))
            }
            (_, Ok(_)) => {
                if let Some(entry) = self.ledger.entry(key) {
                    self.close(ticket, Some(entry[BEGUN].load(SeqCst)));
                    entry[FLOOR].fetch_max(stamp.version, SeqCst);
                }
                Ok(Some(if deletes { Seen::Nothing } else { Seen::Put(stamp) }))
            }
        }
    }

    fn refused(&self, ticket: Ticket) {
        match self.ledger.entry(ticket.key) {
            Some(entry) if ticket.key.kind == Kind::Budget => {
                entry[REFUSED].fetch_add(1, SeqCst);
            }
            _ => self.close(ticket, None),
        }
    }

    /// Enters the definite end of a put or a delete. One that was refused has no reach.
    #[inline]
    fn close(&self, ticket: Ticket, reach: Option<u32>) {
        let life = self.life(ticket.key);
        if ticket.deletes {
            life.inspect(|life| life.end_delete(reach.is_some()));
            return;
        }
        if let Some(word) = self.ledger.reach(ticket.stamp.writer, ticket.stamp.serial) {
            // Whoever sees the floor that this put goes on to raise sees this too.
            word.store(reach.unwrap_or(NEVER_APPLIED), Release);
        }
        life.inspect(|life| life.end_put(reach.map(|_| ticket.alive_until).unwrap_or_default()));
    }

    /// Judges a lookup that began at `floor`. Says what it saw, if it was answered.
    #[inline(always)]
    pub fn read(&self, key: Key, floor: Floor, found: Found<'_>) -> Result<Option<Seen>, Wrong> {
        let seen = match (key.kind, found) {
            (Kind::Feature, Ok(Some(content))) => {
                let stamp = self.values.verify(key.id, content).ok_or(Wrong::Damaged)?;
                self.check_reach(stamp, floor.version)?
            }
            (Kind::Budget, Ok(Some(Content { kind: ValueKind::String, value, .. }))) => {
                let balance = parse_counter(value).ok_or(Wrong::Damaged)?;
                let count = self.count(key, balance, floor.version)?;
                // With no ledger in common, what this generator has read is its best knowledge of
                // the others' increments.
                if let Some(entry) = self.ledger.entry(key).filter(|_| !self.ledger.is_complete()) {
                    entry[FLOOR].fetch_max(count, SeqCst);
                }
                Seen::Count(count)
            }
            (Kind::Fleeting, Ok(content)) => self.read_fleeting(key, floor, content)?,
            (Kind::Missing, Ok(Some(_))) => return Err(Wrong::Phantom),
            (Kind::Missing, Ok(None)) => Seen::Nothing,
            (_, Ok(Some(_))) | (_, Err(Error::WrongType)) => return Err(Wrong::Damaged),
            (_, Ok(None) | Err(Error::DataLoss)) => return Err(Wrong::Missing),
            (_, Err(_)) => return Ok(None),
        };
        Ok(Some(seen))
    }

    /// Absence and expiry are judged only where all generators share a ledger, and so a clock.
    fn read_fleeting(
        &self,
        key: Key,
        floor: Floor,
        content: Option<Content<'_>>,
    ) -> Result<Seen, Wrong> {
        let life = self.life(key).filter(|_| self.ledger.is_complete());
        let Some(content) = content else {
            let lost = life.is_some_and(|life| life.must_exist(floor.version, floor.alive_until));
            return if lost { Err(Wrong::Missing) } else { Ok(Seen::Nothing) };
        };
        let (stamp, expires) = self.values.verify_marked(key.id, content).ok_or(Wrong::Damaged)?;
        if life.is_some() && Millis(expires).is_clearly_before(floor.began) {
            return Err(Wrong::Expired);
        }
        self.check_reach(stamp, floor.version)
    }

    #[inline(always)]
    fn check_reach(&self, stamp: Stamp, floor: u32) -> Result<Seen, Wrong> {
        let right = Ok(Seen::Put(stamp));
        if stamp.version == floor {
            return right;
        }
        if stamp.version == 0 {
            return Err(Wrong::Stale);
        }
        if !self.ledger.knows(stamp.writer) {
            return if self.ledger.is_complete() { Err(Wrong::Unearned) } else { right };
        }
        match self.ledger.reach(stamp.writer, stamp.serial).map_or(0, |word| word.load(SeqCst)) {
            NEVER_APPLIED => Err(Wrong::Unearned),
            reach if reach != 0 && reach < floor => Err(Wrong::Stale),
            _ => right,
        }
    }

    /// The increments that a budget's balance shows, which must be at least `least`.
    #[inline]
    fn count(&self, key: Key, balance: i64, least: u32) -> Result<u32, Wrong> {
        let count = balance.wrapping_sub(key.opening_balance());
        let count = u32::try_from(count).map_err(|_| Wrong::Damaged)?;
        let begun = || self.ledger.entry(key).map_or(0, |entry| entry[BEGUN].load(SeqCst));
        if count < least {
            Err(Wrong::Stale)
        } else if count > least && self.ledger.is_complete() && count > begun() {
            Err(Wrong::Unearned)
        } else {
            Ok(count)
        }
    }

    /// What the ledger expects of each budget that was ever incremented. `found` is left empty.
    pub fn totals(&self) -> Vec<Total> {
        let total = |key| {
            let entry = self.ledger.entry(key)?;
            let [begun, acknowledged, refused] =
                [BEGUN, ACKNOWLEDGED, REFUSED].map(|word| entry[word].load(SeqCst));
            let (ledger, possible) = (self.ledger.id(), begun - refused);
            (begun > 0).then_some(Total { key, ledger, acknowledged, possible, found: None })
        };
        self.ledger.budgets().filter_map(total).collect()
    }
}

const DELETE: Write = Write::Delete { return_old: false };

fn put(value: Vec<u8>, expiry: Expiry) -> Write {
    Write::Put { value, condition: Condition::Always, expiry, return_old: false }
}

#[cfg(test)]
mod tests;
