//! Bounds the bytes that a batch takes in.

use std::sync::Arc;

use hotshard_format::MAX_STEPS;
use hotshard_format::seen::Seen;

use super::{Allowance, Lookups, State};
use crate::credit::{Account, Loan};

/// The ids of the longest list, and room for the few that a record keeps beside them.
const MOST_ID_BYTES: u32 = ((MAX_STEPS + 4) * size_of::<Seen>()) as u32;

impl Lookups {
    /// Bounds the bytes of the values that the batch takes in from now on. A key whose value does
    /// not fit is [put off](Self::put_off), and its answer is [`TryAgain`](super::Error::TryAgain).
    pub fn allow(&mut self, bytes: usize) {
        self.allowance = Some(Allowance { values: bytes, records: bytes, loan: None });
        self.reserved.clear();
    }

    /// Lets the batch go up to `most` bytes past its allowance, while `account` can draw them. They are
    /// given back with the next [`allow`](Self::allow), or when it is cleared.
    #[doc(hidden)]
    pub fn lend(&mut self, account: &Arc<Account>, most: usize, is_behind_write: bool) {
        if let Some(allowance) = &mut self.allowance {
            allowance.loan = Some(Loan::new(account.clone(), most, is_behind_write));
        }
    }

    /// Says that its caller has so many other lookups under way.
    #[doc(hidden)]
    pub fn follow(&mut self, lookups: usize) {
        self.ahead = lookups;
    }

    /// The lookups of its caller, up to its own last.
    #[doc(hidden)]
    pub fn depth(&self) -> usize {
        self.ahead + self.len()
    }

    /// Gives its lender what is left of its allowance.
    #[doc(hidden)]
    pub fn refund(&mut self) {
        if let Some(Allowance { values, records, loan: Some(loan) }) = &mut self.0.allowance {
            loan.refund(std::mem::take(values));
            *records = 0;
            self.reserved.clear();
        }
    }

    #[doc(hidden)]
    pub fn account(&self) -> Option<&Arc<Account>> {
        Some(&self.allowance.as_ref()?.loan.as_ref()?.account)
    }

    /// The bytes of its keys and values.
    #[doc(hidden)]
    pub fn held(&self) -> usize {
        self.bytes.len() + self.rare().large_bytes
    }

    /// Gives the key at `later` the answer at `earlier`, if they are the same key.
    /// Either lookup was made while the batch ran, so either answer is right for both.
    /// If `later` has no answer it has paid for no value, so that is taken out of `spare`.
    #[doc(hidden)]
    pub fn repeat(&mut self, earlier: usize, later: usize, spare: &mut usize) {
        let Ok(found) = self.content(earlier) else { return };
        let unpaid = match self.content(later) {
            Ok(_) => 0,
            Err(_) => found.map_or(0, |content| content.value.len()),
        };
        let has_enough =
            !matches!(self.items[earlier].state, State::Length(_)) || self.is_for_length(later);
        if self.key(earlier) == self.key(later) && unpaid <= *spare && has_enough {
            self.set_version(later, self.version(earlier));
            *spare -= unpaid;
            self.items[later].state = self.items[earlier].state;
        }
    }

    /// If the value at `index` did not fit the allowance, about how many bytes it needs. Its key and
    /// a few bytes more may count too.
    #[inline]
    pub fn put_off(&self, index: usize) -> Option<usize> {
        match self.items[index].state {
            State::PutOff(bytes) => Some(u32::from_ne_bytes(bytes) as usize),
            _ => None,
        }
    }

    /// As [`reserve`](Self::reserve). Unless a record is known to be plain, much of it may be ids, which do
    /// not count. Its value is then measured when it comes.
    #[doc(hidden)]
    #[inline]
    pub fn reserve_record(&mut self, index: usize, bytes: u32, is_plain: bool) -> bool {
        let least = if is_plain { bytes } else { bytes.saturating_sub(MOST_ID_BYTES) };
        let fits = self.reserve(index, least);
        if !fits {
            self.items[index].state = State::PutOff(bytes.to_ne_bytes());
        }
        fits
    }

    /// Sets room aside for a record before it is read, or else puts its key off and returns false.
    /// A key reads one record at a time, so however many it tries, it pays only for the largest.
    #[doc(hidden)]
    #[inline]
    pub fn reserve(&mut self, index: usize, bytes: u32) -> bool {
        let Some(left) = &mut self.0.allowance else { return true };
        self.0.reserved.resize(self.0.items.len(), 0);
        let more = bytes.saturating_sub(self.0.reserved[index]);
        let fits = left.take(|it| &mut it.records, more);
        self.reserved[index] += if fits { more } else { 0 };
        if !fits {
            self.open -= 1;
            self.items[index].state = State::PutOff(bytes.to_ne_bytes());
        }
        fits
    }
}
