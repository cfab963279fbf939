//! Reads one segment's batches as they come.
//!
//! It asks the footers how far the batches reach, and reads just those. Only where the footers may not
//! show all that counts does it search for the log's end, as a recovery does.

use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_context::Context;
use hotshard_context::log_reader::{Checked, Found, LogReader};
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Reply;
use hotshard_format::checksum::Address;
use hotshard_format::footer::{FOOTER, Footer};
use hotshard_format::ids::ServerId;
use hotshard_format::time::Moment;
use hotshard_wire::verb::Verb;

use super::Gap;

/// The time between two looks at the footers, and between two searches.
const LOOK: Duration = Duration::from_millis(20);
const SEARCH: Duration = Duration::from_millis(100);

/// Which batches a segment may yet get, or has that count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Life {
    Open,
    /// All that count are committed, so both footers show them.
    Sealed,
    /// Its writer's tail is decided, and may have batches that only one replica got.
    Orphaned,
}

enum Step {
    Resting { until: Moment, searches: bool },
    Asking(ArrayVec<(ServerId, Reply), 2>),
    Reading { reader: Box<LogReader>, searches: bool },
}

pub struct Tracker {
    at: Address,
    step: Step,
    /// When the present pass began, and the segment's life then.
    began: (Moment, Life),
    /// The same for the last pass that came to the end.
    pub read: (Moment, Life),
    /// It is needed until the pages below this number are stored.
    pub pages: u64,
    /// The bytes of its pages that are read and not yet taken.
    pub waiting: usize,
    /// Both replicas are gone, so it has given all that it ever will.
    pub is_lost: bool,
}

impl Tracker {
    pub fn new(at: Address, complete: Moment) -> Self {
        let (step, read) =
            (Step::Resting { until: complete, searches: false }, (complete, Life::Open));
        Self { at, step, began: read, read, pages: 0, waiting: 0, is_lost: false }
    }

    pub fn is_resting(&self) -> bool {
        matches!(self.step, Step::Resting { .. })
    }

    /// Goes on, and returns no batch while it waits.
    pub fn next(&mut self, ctx: &mut Context, life: Life) -> Result<Option<Checked>, Gap> {
        loop {
            let rest = |pause, searches| Step::Resting { until: self.began.0 + pause, searches };
            self.step = match &mut self.step {
                Step::Resting { until, .. } if ctx.now < *until => return Ok(None),
                &mut Step::Resting { searches, .. } => {
                    self.began = (ctx.now, life);
                    self.begin(ctx, searches || life == Life::Orphaned)
                }
                Step::Asking(asked) => {
                    let silent = ctx.pool.silent(ctx.now);
                    asked.retain(|(server, _)| !silent.contains(server));
                    if asked.iter().any(|(_, reply)| reply.get().is_none()) {
                        return Ok(None);
                    }
                    read_to_footers(ctx, self.at, asked).unwrap_or(rest(SEARCH, true))
                }
                Step::Reading { reader, searches } => match reader.next(ctx) {
                    None => return Ok(None),
                    Some(Found::Batch(batch)) => {
                        self.at = reader.place();
                        return Ok(Some(batch));
                    }
                    // Every segment with pages was given footers, so with none it has been wiped.
                    Some(Found::End) if !*searches || reader.footers().next().is_some() => {
                        self.read = self.began;
                        rest(if *searches { SEARCH } else { LOOK }, false)
                    }
                    Some(_) if *searches && reader.unasked.is_empty() => {
                        return Err(Gap::Unreadable(self.at.segment));
                    }
                    Some(_) => rest(SEARCH, true),
                },
            };
        }
    }

    fn begin(&self, ctx: &mut Context, searches: bool) -> Step {
        let reader = LogReader::new(&ctx.map, self.at, |server| ctx.pool.rank(server));
        if searches {
            return Step::Reading { reader: Box::new(reader), searches };
        }
        let footer = Footer::address(self.at, ctx.map.settings.segment_bytes);
        let asked = reader.servers().filter_map(|server| {
            let (offset, reply) = (ctx.replica_offset(server, footer)?, Reply::default());
            let read = [Verb::Read { offset, length: FOOTER as u32 }];
            ctx.pool.send(server, &read, Purpose::Log(reply.clone())).then_some((server, reply))
        });
        Step::Asking(asked.collect())
    }

    pub fn give_up(&mut self) {
        self.interrupt();
        (self.is_lost, self.read.1) = (true, Life::Orphaned);
    }

    /// Gives up the reads under way, whose links are gone.
    pub fn interrupt(&mut self) {
        self.step = Step::Resting { until: self.began.0, searches: false };
    }
}

/// A batch that is committed is before the end that either footer shows. A server that was not asked may
/// lack a later one, which would look like damage, so it is not read.
fn read_to_footers(ctx: &Context, at: Address, asked: &[(ServerId, Reply)]) -> Option<Step> {
    let place = Footer::address(at, ctx.map.settings.segment_bytes);
    let end = |reply: &Reply| Some(Footer::decode(reply.get()?, place, &ctx.checksums)?.end);
    let end = asked.iter().map(|(_, reply)| end(reply)).min()??;
    let reader = LogReader::new(&ctx.map, at, |server| ctx.pool.rank(server));
    let reader = reader.until(end).among(|server| asked.iter().any(|it| it.0 == server));
    Some(Step::Reading { reader: Box::new(reader), searches: false })
}
