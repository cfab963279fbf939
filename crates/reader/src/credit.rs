//! Memory that batches draw on when their values are larger than their callers expected, and that
//! they give back while they wait for a steward.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// What the batches of all of a server's clients have drawn, and may.
#[derive(Debug, Default)]
pub struct Credit {
    /// For every batch.
    pub all: Line,
    /// The batches whose results wait for a write draw on this too.
    pub behind_writes: Line,
    has_refunds: AtomicBool,
}

/// One bound on what batches draw.
#[derive(Debug, Default)]
pub struct Line {
    drawn: AtomicUsize,
    limit: AtomicUsize,
}

impl Line {
    /// The bytes that batches hold.
    pub fn drawn(&self) -> usize {
        self.drawn.load(Relaxed)
    }

    /// Bounds what they hold together, from now on.
    pub fn set_limit(&self, bytes: usize) {
        self.limit.store(bytes, Relaxed);
    }

    fn draw(&self, bytes: usize) -> bool {
        let more = |all: usize| Some(all + bytes).filter(|all| *all <= self.limit.load(Relaxed));
        self.drawn.fetch_update(Relaxed, Relaxed, more).is_ok()
    }

    fn repay(&self, bytes: usize) {
        self.drawn.fetch_sub(bytes, Relaxed);
    }
}

impl Credit {
    fn draw(&self, bytes: usize, is_behind_write: bool) -> bool {
        if !self.all.draw(bytes) {
            return false;
        }
        let fits = !is_behind_write || self.behind_writes.draw(bytes);
        if !fits {
            self.all.repay(bytes);
        }
        fits
    }

    /// Whether any account has had a refund since the last call.
    pub fn take_news(&self) -> bool {
        self.has_refunds.load(Relaxed) && self.has_refunds.swap(false, Acquire)
    }
}

/// One client's part.
#[derive(Debug)]
pub struct Account {
    credit: Arc<Credit>,
    drawn: AtomicUsize,
    refunded: AtomicUsize,
    waiting: AtomicUsize,
}

impl Account {
    /// An account with nothing drawn.
    pub fn new(credit: &Arc<Credit>) -> Arc<Self> {
        let (drawn, refunded, waiting) = Default::default();
        Arc::new(Self { credit: credit.clone(), drawn, refunded, waiting })
    }

    /// The bytes of its batches' allowances that they have given back.
    pub fn refunded(&self) -> usize {
        self.refunded.load(Relaxed)
    }

    /// Says how many bytes the client holds until its batches end, with their whole allowances.
    pub fn set_waiting(&self, bytes: usize) {
        self.waiting.store(bytes, Relaxed);
    }

    /// What it keeps from the others meanwhile. Only half of what is free is lent, so a loan counts twice.
    pub fn burden(&self) -> usize {
        self.waiting.load(Relaxed).saturating_sub(self.refunded()) + 2 * self.drawn.load(Relaxed)
    }
}

/// One batch's part, which is given back when this is dropped.
#[derive(Debug)]
pub(crate) struct Loan {
    pub account: Arc<Account>,
    drawn: usize,
    refunded: usize,
    most: usize,
    is_behind_write: bool,
}

impl Loan {
    pub fn new(account: Arc<Account>, most: usize, is_behind_write: bool) -> Self {
        Self { account, drawn: 0, refunded: 0, most, is_behind_write }
    }

    pub fn draw(&mut self, bytes: usize) -> bool {
        let fits = self.drawn + bytes <= self.most + self.refunded
            && self.account.credit.draw(bytes, self.is_behind_write);
        if fits {
            self.drawn += bytes;
            self.account.drawn.fetch_add(bytes, Relaxed);
        }
        fits
    }

    /// Gives back bytes that the batch has not used. It may draw them again, if they are still free.
    pub fn refund(&mut self, bytes: usize) {
        let repaid = bytes.min(self.drawn);
        self.repay(repaid);
        self.refunded += bytes - repaid;
        self.account.refunded.fetch_add(bytes - repaid, Relaxed);
        self.account.credit.has_refunds.store(true, Release);
    }

    fn repay(&mut self, bytes: usize) {
        self.drawn -= bytes;
        self.account.drawn.fetch_sub(bytes, Relaxed);
        self.account.credit.all.repay(bytes);
        if self.is_behind_write {
            self.account.credit.behind_writes.repay(bytes);
        }
    }
}

/// The clone has drawn nothing.
impl Clone for Loan {
    fn clone(&self) -> Self {
        Self::new(self.account.clone(), self.most, self.is_behind_write)
    }
}

impl Drop for Loan {
    #[inline]
    fn drop(&mut self) {
        if self.drawn + self.refunded > 0 {
            self.repay(self.drawn);
            self.account.refunded.fetch_sub(self.refunded, Relaxed);
        }
    }
}
