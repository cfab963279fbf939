//! Drives the [reader](hotshard_reader) on the node's map, leases and links, and gives the origin what it
//! leaves open.

use hotshard_format::checksum::Checksums;
use hotshard_format::ids::{Incarnation, Seat, ServerId};
use hotshard_format::time::{Moment, NotAhead, REQUEST_LIMIT};
use hotshard_map::Map;
use hotshard_reader::{Finished, Host, ParcelId, Reach, Tally};
use hotshard_wire::verb::Verb;

use super::Node;
use crate::channel::scheduler::Jobs;
use crate::context::Context;
use crate::purpose::Purpose;
use crate::{Done, Job, Ticket};

impl Host for Context {
    #[inline]
    fn now(&self) -> Moment {
        self.now
    }

    #[inline]
    fn map(&self) -> &Map {
        &self.map
    }

    #[inline]
    fn seat(&self) -> Option<Seat> {
        (self.is_member() && self.holds_lease()).then_some(self.seat)
    }

    #[inline]
    fn checksums(&self) -> &Checksums {
        &self.checksums
    }

    #[inline]
    fn is_leased(&self, steward: Incarnation, server: ServerId) -> bool {
        self.holds_tables_lease(steward, server)
    }

    #[inline]
    fn doubted_from(&self) -> NotAhead {
        Self::doubted_from(self)
    }

    fn reach(&self, server: ServerId) -> Reach {
        if self.pool.is_stuck(server, self.now) {
            Reach::Stuck
        } else if self.pool.is_healthy(server) {
            Reach::Prompt
        } else {
            Reach::Slow
        }
    }

    fn send(&mut self, server: ServerId, reads: &[Verb<'_>], parcel: ParcelId) -> bool {
        self.missed.guard(&mut self.pool, server, self.now);
        self.pool.send(server, reads, Purpose::Parcel(parcel))
    }
}

impl Node {
    /// Gives the reader a job if it can take it, and otherwise returns the job.
    #[inline]
    pub(super) fn offer_to_reader(&mut self, ticket: Ticket, job: Job, by: Moment) -> Option<Job> {
        let is_open = self.ctx.config.tuning.reads_tables() && self.departure.takes_jobs();
        match job {
            Job::Lookups(lookups) if is_open && self.reader.takes(&self.ctx, &lookups) => {
                let deadline = by.min(self.ctx.now + REQUEST_LIMIT);
                self.reader.submit(ticket.0, lookups, deadline);
                self.ctx.scheduler.job_arrived(self.jobs().under_way, self.ctx.now, deadline);
                None
            }
            job => Some(job),
        }
    }

    /// The origin's jobs and the reader's.
    pub(super) fn jobs(&self) -> Jobs {
        let Jobs { under_way, any_started, all_single } = self.origin.jobs();
        Jobs {
            under_way: under_way + self.reader.len(),
            any_started: any_started || self.reader.has_started(),
            all_single: all_single && self.reader.has_only_singles(),
        }
    }

    /// Whether the reader's next reads should leave without waiting for a round, since nothing would join them.
    pub(super) fn is_reader_held_up(&self) -> bool {
        self.reader.is_held_up() && self.ctx.scheduler.own_period(self.ctx.now).is_zero()
    }

    pub(super) fn poll_reader(&mut self) {
        self.reader.poll(&self.ctx);
        let Tally { answered, referred, repeated } = std::mem::take(&mut self.reader.tally);
        let counters = &mut self.ctx.counters;
        counters.lookups_direct += answered;
        counters.lookups_referred += referred;
        counters.hedges += repeated;
        for Finished { ticket, deadline, lookups } in self.reader.finished.drain(..) {
            match lookups.unanswered() {
                0 => self.origin.done.push((Ticket(ticket), Done::Lookups(lookups))),
                _ => {
                    let job = Job::Lookups(lookups);
                    self.origin.submit(&mut self.ctx, Ticket(ticket), job, deadline, true);
                }
            }
        }
    }
}
