//! Memory that batches draw on when their values are larger than their callers expected, and that
//! they give back while they wait for a steward.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// What the batches of all of a server's clients have drawn, and may.
#[derive(Debug, Default)]
pub struct Credit {
    drawn: AtomicUsize,
    limit: AtomicUsize,
    has_refunds: AtomicBool,
}

impl Credit {
    /// The bytes that batches hold.
    pub fn drawn(&self) -> usize {
        self.drawn.load(Relaxed)
    }

    /// Bounds what they hold together, from now on.
    pub fn set_limit(&self, bytes: usize) {
        self.limit.store(bytes, Relaxed);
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
    pub(crate) fn burden(&self) -> usize {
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
}

impl Loan {
    pub fn new(account: Arc<Account>, most: usize) -> Self {
        Self { account, drawn: 0, refunded: 0, most }
    }

    pub fn draw(&mut self, bytes: usize) -> bool {
        let Credit { drawn, limit, .. } = &*self.account.credit;
        let more = |all: usize| Some(all + bytes).filter(|all| *all <= limit.load(Relaxed));
        let fits = self.drawn + bytes <= self.most + self.refunded
            && drawn.fetch_update(Relaxed, Relaxed, more).is_ok();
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
        self.account.credit.drawn.fetch_sub(bytes, Relaxed);
    }
}

/// The clone has drawn nothing.
impl Clone for Loan {
    fn clone(&self) -> Self {
        Self::new(self.account.clone(), self.most)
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
