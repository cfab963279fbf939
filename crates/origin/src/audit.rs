//! The origin's part of `Node::audit`.

use rustc_hash::FxHashSet;

use super::{Class, Origin, Work, request_of};

impl Origin {
    pub fn audit(&self) {
        // The ring is mostly empty places, and this runs after every poll, so it is walked once.
        let mut jobs = Vec::with_capacity(self.jobs.len());
        jobs.extend(self.jobs.iter().map(|(id, running)| (running.work.class(), id, running)));
        for (class, admission) in Class::ALL.into_iter().zip(&self.admissions) {
            let own = jobs.iter().filter(|job| job.0 == class);
            admission.audit(own.filter_map(|&(_, id, running)| Some((id, running.pass?))));
        }
        self.large.audit(|job| self.jobs.contains_key(job));

        // A write that is in two places would apply twice, and one in none would wait in vain.
        let is_write = |request| {
            let running = self.jobs.get(super::split(request).0);
            running.is_some_and(|running| matches!(running.work, Work::Write(_)))
        };
        let mut to_send = FxHashSet::default();
        let waiting = self.lines.audit().chain(self.new_writes.iter().copied());
        let listed = self.backlog.iter().copied().chain(waiting.map(|id| request_of(id, 0)));
        for request in listed.filter(|&it| is_write(it)) {
            assert!(to_send.insert(request), "a write is listed once");
        }
        for (_, id, running) in jobs {
            if let Work::Write(writing) = &running.work {
                let is_listed = to_send.contains(&request_of(id, 0));
                assert!(is_listed != writing.steward.is_some(), "a write is listed or sent");
            }
        }
    }

    pub fn strains(&self) -> [(&'static str, bool); 4] {
        let queues = self.admissions.iter().any(|admission| admission.has_queue());
        [
            ("jobs queued for admission", queues),
            ("writes waiting for credit", self.lines.lack_credit()),
            ("large reads queued", self.large.has_queue()),
            ("shedding batches", self.excess.0 > 0.01),
        ]
    }
}
