//! Memory that batches draw on when their values are larger than their callers expected.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What all batches of one caller have drawn, and may.
#[derive(Debug, Default)]
pub struct Credit {
    drawn: AtomicUsize,
    limit: AtomicUsize,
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
}

/// One batch's part, which is given back when this is dropped.
#[derive(Debug)]
pub(crate) struct Loan {
    credit: Arc<Credit>,
    drawn: usize,
    most: usize,
}

impl Loan {
    pub fn new(credit: Arc<Credit>, most: usize) -> Self {
        Self { credit, drawn: 0, most }
    }

    pub fn draw(&mut self, bytes: usize) -> bool {
        let Credit { drawn, limit } = &*self.credit;
        let more = |all: usize| Some(all + bytes).filter(|all| *all <= limit.load(Relaxed));
        let fits =
            self.drawn + bytes <= self.most && drawn.fetch_update(Relaxed, Relaxed, more).is_ok();
        self.drawn += if fits { bytes } else { 0 };
        fits
    }
}

/// The clone has drawn nothing.
impl Clone for Loan {
    fn clone(&self) -> Self {
        Self::new(self.credit.clone(), self.most)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.credit.drawn.fetch_sub(self.drawn, Relaxed);
    }
}
