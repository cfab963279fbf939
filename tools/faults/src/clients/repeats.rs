//! Writes with ids that wait to be sent again, by whichever client comes first and so through any node.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use fastrand::Rng;
use hotshard_history::Action;

use super::recorder::Request;

/// A third of the time for which the store remembers an id, since a paused node may hold a repeat.
const OLDEST: u64 = 20_000_000_000;
const MOST_WAITING: usize = 10_000;
const REUSED_ONE_IN: u64 = 7;

/// For some ids, a write that would undo this one, and that wrongly has the same id.
pub fn reuse_of((key, action): &Request) -> Option<Request> {
    let Action::Once { id, ref action } = *action else { return None };
    let other = match **action {
        Action::Spend(amount) => Action::Increment(amount.cast_signed()),
        Action::Increment(by) if id.is_multiple_of(2) => Action::Increment(-by),
        _ => Action::Spend(1),
    };
    id.is_multiple_of(REUSED_ONE_IN)
        .then(|| (key.clone(), Action::Once { id, action: other.into() }))
}

#[derive(Default)]
pub struct Repeats {
    waiting: Mutex<VecDeque<Request>>,
    last_id: AtomicU64,
}

impl Repeats {
    /// An id is the time of its first use, made unique.
    pub fn once(&self, action: Action, now: u64) -> Action {
        let next = |last: u64| now.max(last + 1);
        let last = self.last_id.update(Ordering::Relaxed, Ordering::Relaxed, next);
        Action::Once { id: next(last), action: action.into() }
    }

    pub fn add(&self, request: Request) {
        let mut waiting = self.waiting.lock().expect("nothing panics under the lock");
        if matches!(request.1, Action::Once { .. }) && waiting.len() < MOST_WAITING {
            waiting.push_back(request);
        }
    }

    /// Some stay for a long time, and so are repeated after whatever fault comes next.
    pub fn take(&self, rng: &mut Rng, now: u64) -> Option<Request> {
        let mut waiting = self.waiting.lock().expect("nothing panics under the lock");
        let request = match waiting.len() {
            0 => None,
            _ if rng.bool() => waiting.pop_back(),
            length if rng.usize(..MOST_WAITING / 4) < length => waiting.pop_front(),
            _ => None,
        };
        request.filter(|(_, action)| matches!(action, Action::Once { id, .. } if now < id + OLDEST))
    }
}
