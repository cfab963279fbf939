//! Holds writes back while the pool is tight. Waiting here costs nothing, while a steward would have to keep
//! trying each. A repeat needs no room, so a write with ids waits only once its steward has handed it back.

use std::time::Duration;

use hotshard_format::ids::RequestId;
use hotshard_format::time::Moment;
use hotshard_map::Space;

use super::{Class, Origin, Work, split};
use crate::context::Context;
use crate::pace::Overload;

/// Shedding can last as long as a host is busy, so bulk writes are held back for nothing else. They yield at
/// their stewards, where their patience bounds the wait.
const HELD: [Class; 2] = [Class::Stores, Class::Bulk];

#[derive(Default)]
pub struct Shortage {
    is_on: bool,
    /// When the last one ended.
    ended: Option<Moment>,
}

impl Shortage {
    /// Whether a long line of this class may be due to a shortage, and so is no sign of an overload.
    pub fn explains_line(&self, class: Class, now: Moment) -> bool {
        let is_recent = self.ended.is_some_and(|at| now - at <= Overload::LONG_LINE);
        HELD.contains(&class) && (self.is_on || is_recent)
    }

    /// For how long a write that came then has waited for something other than room.
    #[inline]
    pub fn wait_with_room(&self, came: Moment, now: Moment) -> Duration {
        now - came.max(self.ended.unwrap_or_default())
    }
}

impl Origin {
    pub(super) fn follow_shortage(&mut self, ctx: &mut Context) {
        let is_tight = ctx.map.globals.space == Space::Tight;
        if std::mem::replace(&mut self.shortage.is_on, is_tight) == is_tight {
            return;
        }
        HELD.into_iter().for_each(|class| self.admissions[class].held_back = is_tight);
        if !is_tight {
            return self.shortage.ended = Some(ctx.now);
        }
        for class in HELD {
            let may_repeat = |id: &u64| {
                let work = self.jobs.get(*id).map(|running| &running.work);
                matches!(work, Some(Work::Write(writing)) if writing.write.may_repeat)
            };
            for id in Vec::from_iter(self.admissions[class].line().filter(may_repeat)) {
                self.change_lines(ctx, id, true);
            }
            self.admissions[class].retain(|id| self.jobs.contains_key(id));
        }
    }

    /// Takes back a write that its steward has no room for.
    pub(super) fn wait_for_room(&mut self, ctx: &mut Context, request: RequestId) {
        match ctx.map.globals.space {
            Space::Tight => self.change_lines(ctx, split(request).0, false),
            _ => self.retry(ctx, request),
        }
    }

    /// Makes a new job of a write that no steward has, and that is not in the backlog.
    fn change_lines(&mut self, ctx: &mut Context, id: u64, skips_line: bool) {
        let Some(mut running) = self.take(id) else { return };
        let Work::Write(writing) = &mut running.work else { unreachable!("only writes need room") };
        (writing.steward, writing.skips_line) = (None, skips_line);
        writing.write.may_repeat = skips_line;
        let job = (running.pass.weight(), running.work);
        self.admit(ctx, running.ticket, job, running.deadline, true);
    }
}
