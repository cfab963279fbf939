//! Pages take turns to have their records read, so that the links hold only what they soon carry.

use std::collections::VecDeque;

use hotshard_context::Context;
use hotshard_format::write::Error;

use super::Stage;
use crate::{Origin, failed};

/// Each page is known by its job and its attempt.
#[derive(Default)]
pub struct PageTurns {
    pub(super) waiting: VecDeque<(u64, u32)>,
    /// With the bytes of their records.
    reading: VecDeque<((u64, u32), usize)>,
}

impl Origin {
    fn stage_of(&mut self, (job, attempt): (u64, u32)) -> Option<&mut Stage> {
        self.scanning(job).filter(|one| one.attempt == attempt).map(|one| &mut one.stage)
    }

    /// Reads the records of waiting pages while there is room. A page that has waited for half its time
    /// is refused, or in a long queue each would be read just too late.
    pub(crate) fn read_pages(&mut self, ctx: &mut Context) {
        while let Some(&page @ (job, _)) = self.pages.waiting.front() {
            let mut reading = std::mem::take(&mut self.pages.reading);
            reading.retain(|&(page, _)| matches!(self.stage_of(page), Some(Stage::Reading(_))));
            let has_room =
                reading.iter().map(|page| page.1).sum::<usize>() < ctx.pool.bulk_window();
            self.pages.reading = reading;
            if let Some(Stage::Waiting(walk)) = self.stage_of(page) {
                let bytes = walk.haul.bytes as usize;
                let running = self.jobs.get(job).expect("it has a stage");
                if has_room {
                    self.pages.reading.push_back((page, bytes));
                    self.read_page(ctx, job);
                } else if ctx.now - running.arrived > running.deadline - ctx.now {
                    self.finish(job, |work| failed(ctx, work, Error::TryAgain));
                } else {
                    return;
                }
            }
            self.pages.waiting.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::{Config, Done, Job, Ticket};
    use hotshard_format::peer::Cursor;
    use hotshard_format::slot::Slot;
    use hotshard_format::time::{Moment, REQUEST_LIMIT};

    use super::super::{Reading, Walk};
    use super::*;

    const MIB: u32 = 1 << 20;

    fn scan(origin: &mut Origin, ctx: &mut Context, stage: Stage) -> u64 {
        let (ticket, job) = (Ticket(origin.jobs.len() as u64), Job::Scan { cursor: 0, count: 9 });
        origin.submit(ctx, ticket, job, Moment::NEVER, true);
        let job = origin.admissions[0].next(ctx.now).unwrap();
        origin.scanning(job).unwrap().stage = stage;
        job
    }

    fn walked(origin: &mut Origin, ctx: &mut Context) -> u64 {
        let mut walk = Walk::new(Cursor(0), 9, 1);
        walk.haul.slots.push((Slot::in_batch(1, 0, MIB, false), ctx.map.version));
        walk.haul.bytes = MIB.into();
        let job = scan(origin, ctx, Stage::Walking(walk));
        origin.end_walk(ctx, job);
        job
    }

    #[test]
    fn a_page_waits_for_room_on_the_links_but_not_for_long() {
        let (mut origin, ctx) = (Origin::default(), &mut Context::new(Config::for_tests()));
        let waits =
            |origin: &mut Origin, job| matches!(origin.stage_of((job, 0)), Some(Stage::Waiting(_)));
        let first = scan(&mut origin, ctx, Stage::Reading(Reading::default()));
        origin.pages.reading.push_back(((first, 0), MIB as usize));
        let second = walked(&mut origin, ctx);
        assert!(waits(&mut origin, second));

        ctx.now = ctx.now + REQUEST_LIMIT * 3 / 5;
        let third = walked(&mut origin, ctx);
        assert!(matches!(origin.done[..], [(Ticket(1), Done::Scan(Err(Error::TryAgain)))]));
        assert!(waits(&mut origin, third));

        origin.finish(first, |_| Done::Scan(Ok(Default::default())));
        origin.poll(ctx);
        assert!(!waits(&mut origin, third) && origin.jobs.get(third).is_some());
    }
}
