//! Sends callers [drafts](crate::give_up) of the batches that are near their deadlines.
//!
//! One late key keeps a whole batch until its deadline. If the node's thread is busy just then, the
//! caller ends the batch by itself, and without a draft it would lose the other keys' answers too.

use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_node::{Draft, Ticket};

use super::{Jobs, Kind};

/// It outlasts a few busy turns.
const LONGEST_LEAD: Duration = Duration::from_millis(30);
/// The most drafts of one batch.
const DRAFTS: u32 = 2;

/// For how long before its deadline a batch has drafts.
#[inline]
fn lead(began: Moment, deadline: Moment) -> Duration {
    ((deadline - began) / 2).min(LONGEST_LEAD)
}

impl Jobs {
    #[inline]
    pub(super) fn plan_draft(&mut self, kind: Kind, began: Moment, deadline: Moment) -> Moment {
        let Kind::Lookups = kind else { return Moment::NEVER };
        let due = deadline.before(lead(began, deadline));
        self.drafts_due = self.drafts_due.min(due);
        due
    }

    pub fn drafts_due(&self) -> Moment {
        if self.running.is_empty() { Moment::NEVER } else { self.drafts_due }
    }

    /// `batches` goes through the node's, as [`Node::drafts`](hotshard_node::Node::drafts) does.
    pub fn send_drafts(
        &mut self,
        batches: impl FnOnce(&mut dyn FnMut(Ticket, Draft<'_>)),
        now: Moment,
    ) {
        if now < self.drafts_due {
            return;
        }
        self.drafts_due = Moment::NEVER;
        batches(&mut |ticket, draft| {
            let job = self.running.get_mut(ticket.0).expect("the node has only running jobs");
            let next = now + lead(job.began, job.deadline) / DRAFTS;
            if now >= job.draft_due
                && let Some(draft) = draft()
            {
                self.callers.mailbox(job.caller).drafts.add((job.token, draft));
                job.draft_due = next;
            }
            // One pass serves all that fall due meanwhile.
            self.drafts_due = self.drafts_due.min(job.draft_due.max(next));
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hotshard_node::{Answer, Done, Lookups};

    use super::*;
    use crate::give_up::GiveUp;
    use crate::jobs::{Query, Request};
    use crate::mailbox::Mailbox;
    use crate::queue::Parcel;
    use crate::requests::unwrap_done;
    use crate::{Error, Pending};

    #[test]
    fn a_batch_that_its_node_never_ends_keeps_the_answers_of_its_last_draft() {
        let (mut jobs, mailbox) = (Jobs::default(), Arc::<Mailbox>::default());
        let at = |millis| Moment(0) + Duration::from_millis(millis);
        let mut batch = Lookups::new();
        (0..4).for_each(|key| batch.push(&[key]).unwrap());
        let (job, began, deadline) = (Query::Lookups(batch.clone()), at(0), at(12).into());
        let give_up = GiveUp::of(&job, began, at(12));
        assert_eq!(give_up.at, at(12) + Duration::from_micros(500));
        let others = smallvec::smallvec![Request { job, began, deadline, token: 0 }];
        jobs.arrived.push(Parcel { others, ..Parcel::default() }.sealed(mailbox.clone()));
        let (ticket, ..) = jobs.start_next().unwrap();

        for (key, (now, next)) in [(1, 6), (6, 9), (9, 12)].into_iter().enumerate() {
            batch.set(key, Answer::Absent);
            jobs.send_drafts(|each| each(ticket, &|| batch.draft()), at(now));
            assert_eq!((mailbox.drafts.is_filled(), jobs.drafts_due()), (now >= 6, at(next)));
        }
        let pending = Pending::sent(mailbox, |done| Ok(unwrap_done!(done, Lookups)), give_up);
        let (absent, late) = (Answer::Absent, Answer::Unavailable(Error::TryAgain));
        assert!(pending.wait().unwrap().answers().eq([absent, absent, absent, late]));
    }
}
