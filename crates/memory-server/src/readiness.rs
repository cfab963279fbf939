//! Whether the pool could lose a server without losing data.
//!
//! Only the coordinators know, and whatever they said earlier may have ended with another server's
//! death. So each caller puts a new question into the region, and takes only an answer to that one or
//! a later one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hotshard_wire::region::{ANSWER, CLAIM, QUESTION, RELEASED};
use parking_lot::Mutex;

use crate::Region;

/// Asks from any thread, and never holds up the server's own.
#[derive(Default)]
pub struct Readiness {
    asked: AtomicU64,
    /// The newest question that has been answered, and the objection if there was one.
    answer: Mutex<(u64, Option<String>)>,
}

/// The result of [`Readiness::ask`].
#[derive(Clone, Copy, Debug)]
pub struct Question(u64);

impl Readiness {
    pub fn ask(&self) -> Question {
        Question(self.asked.fetch_add(1, Ordering::Relaxed) + 1)
    }

    /// It stays `None` for as long as no leading coordinator reaches the server.
    pub fn answer(&self, Question(asked): Question) -> Option<Result<(), String>> {
        let (answered, objection) = &*self.answer.lock();
        (*answered >= asked).then(|| objection.clone().map_or(Ok(()), Err))
    }
}

/// The server's end, which carries questions into the region and answers out of it.
#[derive(Default)]
pub(crate) struct Courier {
    pub readiness: Arc<Readiness>,
    answered: u64,
}

impl Courier {
    pub fn carry(&mut self, region: &mut Region, is_leaving: impl Fn() -> bool) {
        let asked = self.readiness.asked.load(Ordering::Relaxed);
        if asked == self.answered {
            return;
        }
        region.set_word(QUESTION, asked);
        let (answered, objection) = match region.word(CLAIM) {
            0 => (asked, "no cluster has claimed this server".as_bytes()),
            claim if claim == region.word(RELEASED) => {
                (asked, "this server has been taken out of its cluster".as_bytes())
            }
            _ if is_leaving() => (asked, "this server has been told to stop".as_bytes()),
            _ => (region.word(ANSWER), region.text(ANSWER + 8)),
        };
        if (self.answered + 1..=asked).contains(&answered)
            && let Some(mut answer) = self.readiness.answer.try_lock()
        {
            let objection = (!objection.is_empty()).then(|| String::from_utf8_lossy(objection));
            (*answer, self.answered) = ((answered, objection.map(String::from)), answered);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_counts_only_for_the_questions_that_came_before_it() {
        let (mut courier, mut region) = (Courier::default(), Region::new(1 << 20).unwrap());
        let readiness = courier.readiness.clone();
        region.set_word(CLAIM, 7);
        let first = readiness.ask();
        courier.carry(&mut region, || false);
        assert_eq!(readiness.answer(first), None);

        let (seen, second) = (region.word(QUESTION), readiness.ask());
        region.set_word(ANSWER, seen);
        courier.carry(&mut region, || false);
        assert_eq!((readiness.answer(first), readiness.answer(second)), (Some(Ok(())), None));

        // Damage must not answer questions that are yet to be asked.
        region.set_word(ANSWER, u64::MAX);
        courier.carry(&mut region, || false);
        assert_eq!(readiness.answer(second), None);
        courier.carry(&mut region, || true);
        assert!(readiness.answer(second).unwrap().is_err());
    }
}
