//! A pipeline's jobs that the node has not ended, and the times at which they are [given up](crate::give_up).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use hotshard_format::time::Moment;
use hotshard_node::{Done, Lookups};
use hotshard_wire::ring::Ring;

use crate::give_up::{GiveUp, is_lost};
use crate::mailbox::Results;

/// So many ids share an entry in the heap of times. Nearly every job ends long before its time, so one of
/// its own would be wasted.
const STRETCH: u64 = 128;

/// The jobs with [`STRETCH`] ids from `first` on, none of which is due before `at`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Stretch {
    at: Moment,
    first: u64,
}

/// The node knows each job by its id here.
#[derive(Default)]
pub(crate) struct Flights {
    /// With its caller's token. One that was given up is forgotten, and its id never comes again.
    all: Ring<(u64, GiveUp)>,
    /// The stretch that new jobs join, and the others.
    latest: Option<Stretch>,
    earlier: BinaryHeap<Reverse<Stretch>>,
}

impl Flights {
    /// Returns the token for the node.
    #[inline]
    pub fn begin(&mut self, token: u64, give_up: GiveUp) -> u64 {
        let (at, id) = (give_up.at, self.all.add((token, give_up)));
        match &mut self.latest {
            Some(latest) if id < latest.first + STRETCH => latest.at = latest.at.min(at),
            latest => self.earlier.extend(latest.replace(Stretch { at, first: id }).map(Reverse)),
        }
        id
    }

    pub fn keep(&mut self, token: u64, draft: Lookups) {
        if let Some((_, give_up)) = self.all.get_mut(token) {
            give_up.keep(draft);
        }
    }

    /// Takes the node's results, and adds to `out` those that were not given up, with their callers' tokens.
    #[inline]
    pub fn end(&mut self, results: Results, out: &mut Vec<(u64, Done)>) {
        // Results are large, and another core wrote them. So they are copied once, and all together.
        let first = out.len();
        if results.spilled() {
            out.append(&mut results.into_vec())
        } else {
            out.extend(results)
        }
        out[first..].iter().for_each(|(token, _)| self.all.prefetch(*token));
        let is_given_up = |(token, done): &mut (u64, Done)| {
            let Some((callers, give_up)) = self.all.remove(*token) else { return true };
            *token = callers;
            if is_lost(done) {
                *done = give_up.end();
            }
            false
        };
        out.extract_if(first.., is_given_up).for_each(drop);
        if self.all.is_empty() {
            self.latest = None;
            self.earlier.clear();
            self.all.shrink_if_sparse();
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// A stretch with the time of the jobs that it has left, if there are any.
    fn exact(&self, Stretch { first, .. }: Stretch) -> Option<Stretch> {
        let ids = first..(first + STRETCH).min(self.all.last_id() + 1);
        let at = ids.filter_map(|id| self.all.get(id)).map(|(_, give_up)| give_up.at).min()?;
        Some(Stretch { at, first })
    }

    pub fn next_due(&mut self) -> Option<Moment> {
        while let Some(&Reverse(soonest)) = self.earlier.peek()
            && let exact = self.exact(soonest)
            && exact != Some(soonest)
        {
            self.earlier.pop();
            self.earlier.extend(exact.map(Reverse));
        }
        self.latest = self.latest.and_then(|latest| self.exact(latest));
        self.soonest()
    }

    /// No job is due before this. It is cheaper than [`next_due`](Self::next_due).
    #[inline]
    pub fn soonest(&self) -> Option<Moment> {
        self.earlier.peek().map(|it| it.0).into_iter().chain(self.latest).map(|it| it.at).min()
    }

    #[inline]
    pub fn give_up(&mut self, now: Moment, out: &mut Vec<(u64, Done)>) {
        while let Some(&Reverse(due)) = self.earlier.peek().filter(|it| it.0.at <= now) {
            self.earlier.pop();
            let rest = self.give_up_in(due, now, out);
            self.earlier.extend(rest.map(Reverse));
        }
        if let Some(due) = self.latest.filter(|it| it.at <= now) {
            self.latest = self.give_up_in(due, now, out);
        }
    }

    /// Returns what is left of the stretch.
    fn give_up_in(
        &mut self,
        stretch: Stretch,
        now: Moment,
        out: &mut Vec<(u64, Done)>,
    ) -> Option<Stretch> {
        for id in stretch.first..stretch.first + STRETCH {
            if self.all.get_mut(id).is_some_and(|(_, give_up)| give_up.is_due(now)) {
                out.extend(self.all.remove(id).map(|(token, give_up)| (token, give_up.end())));
            }
        }
        self.exact(stretch)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::jobs::Query;

    proptest! {
        #[test]
        fn each_job_ends_once_with_its_result_or_at_its_time(
            steps in prop::collection::vec((0..300u64, 1..400u64, 0..300usize, 1..4usize, any::<bool>()), 1..30),
        ) {
            let (mut flights, mut awaited, mut with_node) = (Flights::default(), BTreeMap::new(), Vec::new());
            let (mut now, mut token) = (0, 0);
            for (begun, spread, ended, stride, sleeps) in steps {
                for nth in 0..begun {
                    let mut give_up = GiveUp::of(&Query::Count, Moment(0), Moment(0));
                    (give_up.at, token) = (Moment(now + (nth * 37 + 11) % spread), token + 1);
                    awaited.insert(token, give_up.at);
                    with_node.push((flights.begin(token, give_up), token));
                }
                now += 50;
                let ended = Vec::from_iter(with_node.extract_if(.., |it| it.1 % stride as u64 == 0).take(ended));
                let mut expected = Vec::from_iter(ended.iter().filter_map(|it| awaited.remove(&it.1).map(|_| (it.1, true))));
                expected.extend(awaited.extract_if(.., |_, at| at.0 <= now).map(|(token, _)| (token, false)));
                let mut out = Vec::new();
                flights.end(ended.iter().map(|it| (it.0, Done::Count(Ok(0)))).collect(), &mut out);
                flights.give_up(Moment(now), &mut out);
                let mut seen = Vec::from_iter(out.iter().map(|(token, done)| (*token, matches!(done, Done::Count(Ok(_))))));
                seen.sort_unstable();
                expected.sort_unstable();
                prop_assert_eq!(seen, expected);
                if sleeps {
                    prop_assert_eq!(flights.next_due(), awaited.values().min().copied());
                }
            }
        }
    }
}
