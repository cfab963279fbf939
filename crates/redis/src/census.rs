//! Counts the cluster's keys for all connections together.
//!
//! A count asks every shard, and clients come in crowds when a node starts. So one count runs at a
//! time, and those who ask meanwhile share the next, which still begins after each of them asked.

use std::time::Duration;

use hotshard_client::{Done, Error, Job, Moment, REQUEST_LIMIT};

use crate::backend::Backend;

/// How long a count stands in for a new one, where an old one will do.
const FRESH: Duration = Duration::from_secs(1);

/// A connection's token, and its deadline.
type Asker = (u64, Moment);

#[derive(Default)]
pub struct Census {
    /// The result of the last count that had one.
    pub keys: Option<u64>,
    began: Option<Moment>,
    is_running: bool,
    /// Those who wait for the count that runs, and for the next.
    present: Vec<Asker>,
    next: Vec<Asker>,
}

impl Census {
    /// The last count, unless it is time for another.
    pub fn recent(&self, now: Moment) -> Option<u64> {
        let is_fresh = self.began.is_some_and(|at| now - at < FRESH);
        self.keys.filter(|_| is_fresh || self.is_running || !self.next.is_empty())
    }

    pub fn ask(&mut self, token: u64, deadline: Moment) {
        self.next.push((token, deadline));
    }

    /// A count goes on when its askers give up, so that a slow one still serves those who come later.
    pub fn start(&mut self, backend: &mut impl Backend, now: Moment) {
        if !self.is_running && !self.next.is_empty() {
            (self.is_running, self.began) = (true, Some(now));
            self.present = std::mem::take(&mut self.next);
            backend.submit(0, Job::Count, now + REQUEST_LIMIT);
        }
    }

    /// Replaces a count among the `completions` with one for each of its askers, and adds a failure
    /// for each whose time is up.
    pub fn hand_out(&mut self, completions: &mut Vec<(u64, Done)>, now: Moment) {
        if !self.is_running {
            return;
        }
        let ended = completions.extract_if(.., |(_, done)| matches!(done, Done::Count(_))).next();
        if let Some((_, Done::Count(result))) = ended {
            (self.is_running, self.keys) = (false, result.ok().or(self.keys));
            completions
                .extend(self.present.drain(..).map(|(token, _)| (token, Done::Count(result))));
        }
        for askers in [&mut self.present, &mut self.next] {
            let late = askers.extract_if(.., |(_, deadline)| *deadline <= now);
            completions.extend(late.map(|(token, _)| (token, Done::Count(Err(Error::TryAgain)))));
        }
    }

    /// When the next turn is due at the latest.
    pub fn due(&self, now: Moment) -> Option<Moment> {
        if !self.is_running {
            return (!self.next.is_empty()).then_some(now);
        }
        self.present.iter().chain(&self.next).map(|(_, deadline)| *deadline).min()
    }
}
