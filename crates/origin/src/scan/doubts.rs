//! The last stage of a page: asking the stewards about its keys that seem to have expired.
//!
//! While the log has no room, no expired key is deleted, so every try at a page meets them all. They
//! are therefore asked about side by side, and a question that is turned away is repeated alone.

use std::ops::Range;

use hotshard_context::{Context, Done, Entry, Page};
use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::write::Outcome;

use super::Stage;
use crate::lookup::inspect;
use crate::{Origin, split};

/// The most questions of one page that are open.
const AT_ONCE: usize = 256;

pub struct Question {
    key: Vec<u8>,
    /// Who has been asked.
    pub(super) steward: Option<Incarnation>,
}

pub struct Doubts {
    page: Page,
    unasked: Vec<Vec<u8>>,
    /// By part.
    pub(super) open: Vec<Option<Question>>,
}

impl Doubts {
    pub fn new(page: Page, unasked: Vec<Vec<u8>>) -> Self {
        let parts = unasked.len().min(AT_ONCE);
        let mut doubts = Self { page, unasked, open: Vec::new() };
        doubts.open = (0..parts).map(|_| doubts.next()).collect();
        doubts
    }

    fn next(&mut self) -> Option<Question> {
        self.unasked.pop().map(|key| Question { key, steward: None })
    }

    pub fn parts(&self) -> Range<usize> {
        0..self.open.len()
    }

    pub fn unsend(&mut self, part: usize) {
        self.open.get_mut(part).into_iter().flatten().for_each(|it| it.steward = None);
    }

    pub fn parts_sent_to(&self, steward: Incarnation) -> Vec<usize> {
        let is_sent = |question: &Question| question.steward == Some(steward);
        self.parts().filter(|&part| self.open[part].as_ref().is_some_and(is_sent)).collect()
    }
}

impl Origin {
    fn doubts(&mut self, job: u64) -> Option<&mut Doubts> {
        if let Stage::Doubting(doubts) = &mut self.scanning(job)?.stage {
            Some(doubts)
        } else {
            None
        }
    }

    /// Sends this part's question, unless it has none or that is on its way.
    pub(super) fn ask_about_doubt(&mut self, ctx: &mut Context, request: RequestId) {
        let (job, part) = split(request);
        let question = self.doubts(job).and_then(|doubts| doubts.open.get_mut(part)?.as_mut());
        let Some(Question { key, steward: steward @ None }) = question else { return };
        let shard = Fingerprint::of(key, ctx.map.settings.seed, ctx.map.settings.shards).shard();
        *steward = inspect(ctx, shard, request, key);
        if steward.is_none() {
            self.retry(ctx, request);
        }
    }

    /// Takes in the steward's view of a doubted key.
    pub(crate) fn doubt_settled(&mut self, ctx: &mut Context, request: RequestId, found: Outcome) {
        let (job, part) = split(request);
        let Some(doubts) = self.doubts(job) else { return };
        let Some(Question { key, .. }) = doubts.open.get_mut(part).and_then(Option::take) else {
            return;
        };
        let (kind, expires) = (found.kind, found.inspected_expiry());
        doubts.page.entries.extend(found.old.map(|value| Entry { key, kind, value, expires }));
        doubts.open[part] = doubts.next();
        if doubts.open.iter().any(Option::is_some) {
            return self.ask_about_doubt(ctx, request);
        }
        let page = std::mem::take(&mut doubts.page);
        self.finish(job, |_| Done::Scan(Ok(page)));
    }
}
