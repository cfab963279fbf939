//! The requests that a [`Store`] takes one at a time.

use std::sync::Arc;
use std::time::Duration;

use hotshard_format::packed::PackedWrite;
use hotshard_format::time::Moment;
use hotshard_link::clock;
use smallvec::smallvec;

use crate::give_up::{GiveUp, less_hand_back};
use crate::jobs::{Query, Request};
use crate::mailbox::Mailbox;
use crate::pending::Convert;
use crate::queue::Parcel;
use crate::{
    Condition, Done, Error, Expiry, Lookups, Outcome, Page, Pending, REQUEST_LIMIT, Rate, Store,
    Write, WriteId,
};

/// Unwraps the [`Done`] that belongs to a kind of job.
macro_rules! unwrap_done {
    ($done:expr, $kind:ident) => {
        match $done {
            Done::$kind(result) => result,
            _ => unreachable!("a job ends as its own kind"),
        }
    };
}
pub(crate) use unwrap_done;

fn steps_of(done: Done) -> Result<Vec<Result<Outcome, Error>>, Error> {
    Ok(unwrap_done!(done, Write)?.steps().collect())
}

impl Store {
    /// Reads one key that holds a string. `None` means that it does not exist.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Pending<Option<Vec<u8>>> {
        self.read_one(key.as_ref(), |done| unwrap_done!(done, Lookups).take_only())
    }

    /// Looks up one key.
    #[inline]
    pub(crate) fn read_one<T>(&self, key: &[u8], convert: Convert<T>) -> Pending<T> {
        let (mut lookups, now) = (Lookups::recycled(), Moment(clock::boot_nanos()));
        if let Err(error) = lookups.push(key) {
            return Pending::ready(Err(error));
        }
        self.shared().prepare(&mut lookups, now);
        self.run(Query::Lookups(lookups), convert)
    }

    /// Reads a batch of keys, and ends after `within` at the latest. Each key has its own answer,
    /// and one that was late is [`Unavailable`](crate::Answer::Unavailable). Only a key that is too
    /// long, or too many keys, fail the whole batch.
    ///
    /// ```no_run
    /// # use std::time::Duration;
    /// # use hotshard_client::{Answer, Error, Store};
    /// # async fn example(store: &Store) -> Result<(), Error> {
    /// let found = store.get_many(["user:42", "site:9"], Duration::from_millis(2)).await?;
    /// for answer in found.answers() {
    ///     match answer {
    ///         Answer::Value { value, .. } => println!("{} bytes", value.len()),
    ///         Answer::Absent => println!("no such key"),
    ///         Answer::Unavailable(why) => println!("bidding without it: {why}"),
    ///     }
    /// }
    /// # Ok(()) }
    /// ```
    pub fn get_many(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
        within: Duration,
    ) -> Pending<Lookups> {
        let mut lookups = Lookups::recycled();
        match lookups.push_all(keys.into_iter()) {
            Ok(()) => self.look_up(lookups, within),
            Err(error) => Pending::ready(Err(error)),
        }
    }

    /// [`get_many`](Self::get_many) for a batch that the caller filled, so that its memory can be
    /// used again. Keys that this cluster has answered keep their answers, and all others are tried again.
    pub fn look_up(&self, mut lookups: Lookups, within: Duration) -> Pending<Lookups> {
        let now = Moment(clock::boot_nanos());
        if self.shared().prepare(&mut lookups, now) {
            return Pending::ready(Ok(lookups));
        }
        let within = within.min(REQUEST_LIMIT);
        let (job, deadline) = (Query::Lookups(lookups), now + less_hand_back(within));
        let mut give_up = GiveUp::of(&job, now, deadline);
        give_up.at = now + within;
        let mailbox = self.send(job, now, deadline);
        Pending::sent(mailbox, |done| Ok(unwrap_done!(done, Lookups)), give_up)
    }

    /// Stores a value with no expiry. Success means that two memory servers have it.
    pub fn put(&self, key: impl AsRef<[u8]>, value: impl Into<Vec<u8>>) -> Pending<Outcome> {
        self.put_with(key, value, Condition::Always, Expiry::Never)
    }

    /// Stores a value if `condition` holds, which [`Outcome::applied`] tells.
    ///
    /// ```no_run
    /// # use hotshard_client::{Condition, Error, Expiry, Store};
    /// # fn example(store: &Store) -> Result<(), Error> {
    /// let shown = store.put_with("shown:42:7", "1", Condition::Absent, Expiry::AfterMillis(60_000));
    /// let first_time_this_minute = shown.wait()?.applied;
    /// # Ok(()) }
    /// ```
    pub fn put_with(
        &self,
        key: impl AsRef<[u8]>,
        value: impl Into<Vec<u8>>,
        condition: Condition,
        expiry: Expiry,
    ) -> Pending<Outcome> {
        self.write(key, Write::Put { value: value.into(), condition, expiry, return_old: false })
    }

    /// Removes a key. [`Outcome::applied`] tells whether it existed.
    pub fn delete(&self, key: impl AsRef<[u8]>) -> Pending<Outcome> {
        self.write(key, Write::Delete { return_old: false })
    }

    /// Adds to a decimal counter, taking an absent key for zero. [`Outcome::number`] is the sum.
    pub fn increment(&self, key: impl AsRef<[u8]>, by: i64) -> Pending<Outcome> {
        self.write(key, Write::Increment(by))
    }

    /// Takes `amount` from a counter only if that much is left. [`Outcome::applied`] tells whether
    /// it did, and [`Outcome::number`] what is left.
    pub fn spend(&self, key: impl AsRef<[u8]>, amount: u64) -> Pending<Outcome> {
        self.write(key, Write::Spend(amount))
    }

    /// [`spend`](Self::spend), made safe to repeat by an id of up to 64 bytes, such as the auction's.
    ///
    /// For at least a minute, the same key and id again, through any node, change nothing and give
    /// the first result, even with another amount. So the answer to [`Error::Unknown`] is to repeat
    /// the call. A refund is an [`increment_once`](Self::increment_once) with an id of its own, since
    /// the spend's would end with [`Error::IdReused`].
    ///
    /// ```no_run
    /// # use hotshard_client::{Error, Store};
    /// # fn example(store: &Store) -> Result<(), Error> {
    /// let charge = || store.spend_once("budget:7", 120, "auction-81f3").wait();
    /// let spent = charge().or_else(|_| charge())?;
    /// println!("charged once: {}, left: {}", spent.applied, spent.number);
    /// # Ok(()) }
    /// ```
    pub fn spend_once(
        &self,
        key: impl AsRef<[u8]>,
        amount: u64,
        id: impl AsRef<[u8]>,
    ) -> Pending<Outcome> {
        self.write_once(key, id, |id| Write::SpendOnce { amount, id })
    }

    /// [`increment`](Self::increment), as safe to repeat as [`spend_once`](Self::spend_once). The
    /// expiry is set only if it creates the key, which suits a cap that counts within a window.
    pub fn increment_once(
        &self,
        key: impl AsRef<[u8]>,
        by: i64,
        id: impl AsRef<[u8]>,
        expiry: Expiry,
    ) -> Pending<Outcome> {
        self.write_once(key, id, |id| Write::IncrementOnce { by, id, expiry })
    }

    /// [`increment_once`](Self::increment_once), but only if the sum is no more than `most`.
    /// [`Outcome::applied`] tells whether it was, and [`Outcome::number`] what the counter holds.
    pub fn increment_up_to(
        &self,
        key: impl AsRef<[u8]>,
        by: i64,
        most: i64,
        id: impl AsRef<[u8]>,
        expiry: Expiry,
    ) -> Pending<Outcome> {
        self.write_once(key, id, |id| Write::IncrementUpTo { by, most, id, expiry })
    }

    /// Takes `quantity` tokens from the bucket in this key, or else none.
    ///
    /// ```no_run
    /// # use std::time::Duration;
    /// # use hotshard_client::{Rate, Store};
    /// # fn example(store: &Store) -> Result<(), Box<dyn std::error::Error>> {
    /// let rate = Rate::new(500, 10_000, Duration::from_secs(1))?;
    /// let decision = rate.decision(1, &store.throttle("pace:7", rate, 1).wait()?);
    /// println!("may bid: {}, tokens left: {}", decision.allowed, decision.remaining);
    /// # Ok(()) }
    /// ```
    pub fn throttle(&self, key: impl AsRef<[u8]>, rate: Rate, quantity: u64) -> Pending<Outcome> {
        self.write(key, Write::Throttle { rate, quantity })
    }

    pub(crate) fn write_once(
        &self,
        key: impl AsRef<[u8]>,
        id: impl AsRef<[u8]>,
        write: impl FnOnce(WriteId) -> Write,
    ) -> Pending<Outcome> {
        match WriteId::new(id) {
            Ok(id) => self.write(key, write(id)),
            Err(error) => Pending::ready(Err(error)),
        }
    }

    /// Applies several operations to one key with nothing in between, and gives each one's result.
    /// A step that fails does not stop the rest. If the call itself fails, the error is about all.
    ///
    /// ```no_run
    /// # use hotshard_client::{Error, Expiry, ExpiryGuard, Store, Write};
    /// # fn example(store: &Store) -> Result<(), Error> {
    /// let guard = ExpiryGuard { has_none: true, ..ExpiryGuard::default() };
    /// let window = Write::Expire { expiry: Expiry::AfterMillis(60_000), guard };
    /// let results = store.atomically("shown:42:7", [Write::Increment(1), window]).wait()?;
    /// let shown_this_minute = results[0].clone()?.number;
    /// # Ok(()) }
    /// ```
    pub fn atomically(
        &self,
        key: impl AsRef<[u8]>,
        steps: impl IntoIterator<Item = Write>,
    ) -> Pending<Vec<Result<Outcome, Error>>> {
        let write = Write::Atomic(steps.into_iter().collect());
        let convert: Convert<_> = match write.only_reads() {
            true => |done| steps_of(done).map_err(Error::of_read),
            false => steps_of,
        };
        self.run_write(key.as_ref(), &write, convert)
    }

    /// Applies any [`Write`] to a key, at most once.
    pub fn write(&self, key: impl AsRef<[u8]>, write: Write) -> Pending<Outcome> {
        let convert: Convert<_> = match write.only_reads() {
            true => |done| unwrap_done!(done, Write).map_err(Error::of_read),
            false => |done| unwrap_done!(done, Write),
        };
        self.run_write(key.as_ref(), &write, convert)
    }

    /// Lists about `count` keys with their values. Start with cursor zero, and go on with each
    /// page's cursor until it is zero again.
    pub fn scan(&self, cursor: u64, count: u32) -> Pending<Page> {
        self.run(Query::Scan { cursor, count }, |done| unwrap_done!(done, Scan))
    }

    /// Counts the cluster's keys, with expired ones that are not yet deleted.
    pub fn count(&self) -> Pending<u64> {
        self.run(Query::Count, |done| unwrap_done!(done, Count))
    }

    fn run<T>(&self, job: Query, convert: Convert<T>) -> Pending<T> {
        let now = Moment(clock::boot_nanos());
        let give_up = GiveUp::of(&job, now, now + REQUEST_LIMIT);
        Pending::sent(self.send(job, now, now + REQUEST_LIMIT), convert, give_up)
    }

    fn run_write<T>(&self, key: &[u8], write: &Write, convert: Convert<T>) -> Pending<T> {
        let began = Moment(clock::boot_nanos());
        let job = match PackedWrite::new(key, write, Duration::ZERO) {
            Ok(job) => job,
            Err(error) => return Pending::ready(Err(error)),
        };
        let deadline = began + REQUEST_LIMIT;
        let writes = smallvec![Request { job, began, deadline: deadline.into(), token: 0 }];
        let mailbox = self.post(Parcel { writes, ..Parcel::default() });
        Pending::sent(mailbox, convert, GiveUp::of_write(deadline))
    }

    fn send(&self, job: Query, began: Moment, deadline: Moment) -> Arc<Mailbox> {
        let others = smallvec![Request { job, began, deadline: deadline.into(), token: 0 }];
        self.post(Parcel { others, ..Parcel::default() })
    }

    fn post(&self, parcel: Parcel) -> Arc<Mailbox> {
        let mailbox = Arc::default();
        self.shared().submit(parcel, &mailbox);
        mailbox
    }
}
