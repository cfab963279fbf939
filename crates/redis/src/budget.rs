//! Shares out the bytes that lookups and unsent replies may hold, over all connections.
//!
//! A connection may take more only while it holds less than is free. So `n` greedy ones end with a
//! part in `n + 1` each, and as much stays free for the rest. A reply that is larger than its
//! connection's share would then never be finished, so one connection at a time, in the order of
//! asking, is *favoured*: it may go past its share until its oldest reply is whole. That long
//! reply is not counted against connections that hold little, so they need not wait for their turn.
//!
//! A write may wait for a steward that is down, and cannot be ended early as a lookup can. So the
//! results behind unfinished writes may take only half of the budget, which they share in the same way.
//!
//! What unfinished writes carry is shared in that way too, from [a budget of its own](Writes).

use std::collections::VecDeque;
use std::sync::Arc;

use hotshard_client::{Credit, MAX_LIST_BYTES};

use crate::limits::{LEAST_SHARE, MAX_BEHIND_WRITES, MAX_BUFFERED, MAX_HELD, MAX_WRITING};

/// While over half of the budget is free, a batch may take one part in this many of the excess, for
/// values that are larger than its connection has seen.
const SPARE_PARTS: usize = 512;
/// A connection that holds little stays within this, which is room for any one value.
const MODEST: usize = 2 * MAX_LIST_BYTES;

#[derive(Default)]
pub struct Budget {
    held: usize,
    behind_writes: usize,
    pub writes: Writes,
    /// What connections hold for [looking ahead](crate::lookahead).
    pub ahead: usize,
    /// What batches have borrowed, beyond what their connections hold.
    pub credit: Arc<Credit>,
    favoured: Option<u32>,
    /// The connection that was favoured last, and what it holds.
    long: Option<(u32, usize)>,
    /// The connections that cannot go on, each with the free bytes that would let it.
    waiting: VecDeque<(u32, usize)>,
}

/// The bytes that unfinished writes carry. Closing a connection would not free those that the node has.
#[derive(Default)]
pub struct Writes {
    held: usize,
    /// All else that the port held at the last sweep.
    pub beside: usize,
}

impl Writes {
    /// Takes in that a connection whose writes carried `counted` bytes now has `bytes` in them.
    pub fn count(&mut self, counted: &mut usize, bytes: usize) {
        self.held = self.held - std::mem::replace(counted, bytes) + bytes;
    }

    /// Whether a connection with `own` bytes may take another command. If not, its own writes' ends wake it.
    pub fn has_room(&self, own: usize) -> bool {
        own < MAX_WRITING.saturating_sub(self.held).max(LEAST_SHARE)
    }

    pub fn with_others(&self) -> usize {
        self.held + self.beside
    }

    /// Whether a write of this length is refused, even as its connection's only one.
    pub fn refuses(&self, length: usize) -> bool {
        length > LEAST_SHARE && self.held >= MAX_WRITING && self.with_others() >= MAX_BUFFERED
    }
}

/// What one connection may take now.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub room: usize,
    /// What a batch may set aside although it does not expect to need it.
    pub spare: usize,
    pub favoured: bool,
    /// What is left of the part for results behind writes.
    pub free_behind_writes: usize,
}

impl Share {
    /// The share for jobs behind a write, of a connection whose results there hold `own` bytes.
    pub fn behind_write(self, own: usize) -> Self {
        let free = self.free_behind_writes;
        let spare = self.spare.min(spare(free, MAX_BEHIND_WRITES));
        Self { room: self.room.min(room(free, free, own)), spare, ..self }
    }
}

fn room(free: usize, beside_long: usize, own: usize) -> usize {
    let modest = (beside_long / 2).clamp(LEAST_SHARE, MODEST);
    (free.saturating_sub(own) / 2).max(modest.saturating_sub(own))
}

fn spare(free: usize, whole: usize) -> usize {
    free.saturating_sub(whole / 2) / SPARE_PARTS
}

impl Budget {
    pub fn held(&self) -> usize {
        self.held + self.credit.all.drawn()
    }

    pub fn free(&self) -> usize {
        MAX_HELD.saturating_sub(self.held())
    }

    /// Takes in that a connection which held `counted` bytes now holds `bytes`.
    pub fn count(&mut self, id: u32, counted: &mut usize, bytes: usize) {
        self.held = self.held - std::mem::replace(counted, bytes) + bytes;
        self.long.iter_mut().filter(|(long, _)| *long == id).for_each(|(_, held)| *held = bytes);
        self.credit.all.set_limit(MAX_HELD.saturating_sub(self.held) / 2);
    }

    /// The same, for the part of those bytes that is behind a write.
    pub fn count_behind_write(&mut self, counted: &mut usize, bytes: usize) {
        self.behind_writes = self.behind_writes - std::mem::replace(counted, bytes) + bytes;
        self.credit
            .behind_writes
            .set_limit(MAX_BEHIND_WRITES.saturating_sub(self.behind_writes) / 2);
    }

    /// The share of a connection that holds `own` bytes.
    pub fn share(&self, id: u32, own: usize) -> Share {
        let beside_long =
            (MAX_HELD + self.long.map_or(0, |(_, held)| held)).saturating_sub(self.held());
        let behind_writes = self.behind_writes + self.credit.behind_writes.drawn();
        Share {
            room: room(self.free(), beside_long, own),
            spare: spare(self.free(), MAX_HELD),
            favoured: self.favoured == Some(id),
            free_behind_writes: MAX_BEHIND_WRITES.saturating_sub(behind_writes),
        }
    }

    /// Queues a connection that holds `own` bytes, and whose oldest reply needs `wanted` more.
    pub fn wait(&mut self, id: u32, own: usize, wanted: usize) {
        self.waiting.push_back((id, own + 2 * wanted));
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn end_favour(&mut self, id: u32) {
        self.favoured.take_if(|favoured| *favoured == id);
    }

    /// Takes the waiters that can go on out of the queue, or else `all` of them.
    pub fn wake(&mut self, all: bool) -> Vec<u32> {
        let (mut woken, mut free) = (Vec::new(), self.free());
        while let Some(&(id, needed)) = self.waiting.front() {
            if needed <= free {
                free -= needed;
            } else if self.favoured.is_none() && self.free() > 0 {
                (self.favoured, self.long) = (Some(id), Some((id, 0)));
            } else if !all {
                break;
            }
            self.waiting.pop_front();
            woken.push(id);
        }
        woken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_connections_get_equal_parts_and_leave_one_free() {
        let (mut budget, mut held) = (Budget::default(), [0; 7]);
        for (id, own) in (0..MAX_HELD >> 16).map(|turn| (turn % 7, 1 << 16)) {
            if budget.share(id as u32, held[id]).room >= own {
                let more = held[id] + own;
                budget.count(id as u32, &mut held[id], more);
            }
        }
        for bytes in held.into_iter().chain([budget.free()]) {
            assert!(bytes.abs_diff(MAX_HELD / 8) <= 2 << 16, "{held:?}");
        }
    }

    #[test]
    fn one_waiter_at_a_time_is_favoured_and_none_once_the_budget_is_spent() {
        let (mut budget, mut held) = (Budget::default(), 0);
        budget.count(0, &mut held, MAX_HELD - 1);
        (1..=3).for_each(|id| budget.wait(id, 0, 1 << 20));
        assert_eq!((budget.wake(false), budget.wake(false)), (vec![1], vec![]));
        budget.count(0, &mut held, MAX_HELD);
        budget.end_favour(1);
        assert_eq!((budget.wake(false), budget.share(4, 0).room), (vec![], LEAST_SHARE));
        budget.count(0, &mut held, 0);
        assert_eq!(budget.wake(false), [2, 3]);
    }

    #[test]
    fn a_long_reply_leaves_room_for_a_connection_that_holds_little() {
        let (mut budget, mut held) = (Budget::default(), [0; 2]);
        budget.count(0, &mut held[0], MAX_HELD / 16 * 15);
        budget.wait(1, MAX_HELD / 16, 1 << 20);
        assert_eq!(budget.wake(false), [1]);
        budget.count(1, &mut held[1], MAX_HELD / 2);
        assert_eq!([0, MODEST].map(|own| budget.share(2, own).room), [MODEST, 0]);
    }
}
