//! The requests that are to start next.
//!
//! A wake finds the code and the tables that draw requests out of the processor's caches. So some hundred are
//! drawn at once, and a wake only reads its few from here.

use std::sync::OnceLock;

use hotshard_wire::prefetch::{prefetch_at, prefetch_span};

use super::Plan;
use super::ticks::Ticks;
use crate::check::Ledger;
use crate::traffic::{Arrivals, Heat, Pick};

/// So many keys are drawn at once, which takes some microseconds.
const AT_ONCE: usize = 2048;

#[derive(Clone, Copy, PartialEq)]
pub enum Sort {
    Auction,
    Update,
    /// An auction that has lost half of its time already. Dropping it costs next to nothing, so a
    /// generator that is behind still gives the store the others in good time.
    Overdue,
}

#[derive(Clone, Copy)]
pub struct Request {
    /// Its intended start, in nanoseconds from the run's.
    pub at: u64,
    pub sort: Sort,
    keys: u32,
}

pub struct Tape<'a> {
    plan: &'a Plan,
    heats: &'a [OnceLock<Heat>],
    arrivals: Arrivals,
    /// When the first request that is not drawn yet is to start.
    undrawn_at: u64,
    shifts_passed: usize,
    requests: Vec<Request>,
    /// The requests' keys, and where each has its words in the ledger.
    picks: Vec<Pick>,
    words: Vec<*const u8>,
    /// How many of the requests and of their keys have been taken.
    taken: (usize, usize),
}

impl<'a> Tape<'a> {
    pub fn new(plan: &'a Plan, heats: &'a [OnceLock<Heat>], mut arrivals: Arrivals) -> Self {
        let (undrawn_at, (requests, picks, words)) = (arrivals.next_time(), Default::default());
        Self {
            plan,
            heats,
            arrivals,
            undrawn_at,
            shifts_passed: 0,
            requests,
            picks,
            words,
            taken: (0, 0),
        }
    }

    /// When the next request is to start.
    #[inline]
    pub fn next_at(&self) -> u64 {
        self.requests.get(self.taken.0).map_or(self.undrawn_at, |request| request.at)
    }

    /// When the next auction is to start, or `latest` if that is sooner.
    #[inline]
    pub fn next_auction(&self, latest: u64) -> u64 {
        let mut left = self.requests[self.taken.0..].iter();
        let drawn = left.find(|it| it.sort != Sort::Update || it.at >= latest).map(|it| it.at);
        let undrawn = || self.arrivals.auction_after_update().unwrap_or(self.undrawn_at);
        drawn.unwrap_or_else(undrawn).min(latest)
    }

    /// Starts to load the next requests.
    #[inline]
    pub fn prefetch(&self) {
        fn start_of<T>(list: &[T]) {
            prefetch_span(list.as_ptr().cast(), size_of_val(list).min(768));
        }
        start_of(&self.requests[self.taken.0..]);
        start_of(&self.picks[self.taken.1..]);
        start_of(&self.words[self.taken.1..]);
    }

    /// Takes up to `most` requests that are due, and starts to load their words in the ledger.
    #[inline]
    pub fn take_due(
        &mut self,
        now: u64,
        most: usize,
        ledger: &Ledger,
    ) -> impl Iterator<Item = (Request, &[Pick])> + Clone + use<'_> {
        let last = now.min(u64::from(self.plan.measured.end) * Ticks::NANOS - 1);
        let overdue = now.saturating_sub((self.plan.deadline / 2).as_nanos() as u64);
        if self.undrawn_at <= last && self.requests.len() - self.taken.0 < most {
            self.draw_more(overdue, last, most, ledger);
        }
        let left = &self.requests[self.taken.0..];
        let due = &left[..left.iter().take(most).take_while(|it| it.at <= last).count()];
        let keys =
            self.taken.1..self.taken.1 + due.iter().map(|it| it.keys as usize).sum::<usize>();
        self.taken = (self.taken.0 + due.len(), keys.end);
        self.words[keys.clone()].iter().for_each(|&word| prefetch_at(word));
        let mut picks = &self.picks[keys];
        due.iter().map(move |&request| {
            let is_overdue = request.at < overdue && request.sort == Sort::Auction;
            let sort = if is_overdue { Sort::Overdue } else { request.sort };
            let (own, rest) = picks.split_at(request.keys as usize);
            picks = rest;
            (Request { sort, ..request }, own)
        })
    }

    /// Draws the first `least` requests up to the time `last`, and more as far as their heat is known.
    #[inline(never)]
    fn draw_more(&mut self, overdue: u64, last: u64, least: usize, ledger: &Ledger) {
        let (requests, keys) = std::mem::take(&mut self.taken);
        self.requests.drain(..requests);
        self.picks.drain(..keys);
        self.words.drain(..keys);
        loop {
            let (at, shifts, before) = (self.undrawn_at, &self.plan.shifts, self.picks.len());
            while shifts
                .get(self.shifts_passed)
                .is_some_and(|&it| u64::from(it) * Ticks::NANOS <= at)
            {
                self.shifts_passed += 1;
            }
            let heat = match &self.heats[self.shifts_passed] {
                heat if at <= last && self.requests.len() < least => Some(heat.wait()),
                heat => heat.get().filter(|_| before.max(self.requests.len()) < AT_ONCE),
            };
            let Some(heat) = heat else { break };
            let sort = if let Some(pick) = self.arrivals.next_update(heat) {
                self.picks.push(pick);
                Sort::Update
            } else if at < overdue {
                Sort::Overdue
            } else {
                self.arrivals.next_auction(heat, &mut self.picks);
                Sort::Auction
            };
            self.requests.push(Request { at, sort, keys: (self.picks.len() - before) as u32 });
            self.undrawn_at = self.arrivals.next_time();
        }
        self.words
            .extend(self.picks[self.words.len()..].iter().map(|pick| ledger.address(pick.key)));
    }
}
