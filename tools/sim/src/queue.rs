//! True time, and what is due when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slab::Slab;

use crate::dice::Nanos;
use crate::host::{HOSTS, Host};

/// Events in the order of their times, and for equal times in the order of their scheduling. Each
/// host also has one alarm, which can be moved.
pub struct Queue<E> {
    now: Nanos,
    scheduled: u64,
    order: BinaryHeap<Reverse<(Nanos, u64, usize)>>,
    events: Slab<E>,
    /// A tournament of (time, host): host `h` is at `HOSTS + h`, and the earliest at 1.
    alarms: [(Nanos, usize); 2 * HOSTS],
}

pub enum Due<E> {
    Event(E),
    Alarm(Host),
}

impl<E> Queue<E> {
    pub fn new() -> Self {
        let (order, events) = (BinaryHeap::new(), Slab::new());
        Self { now: 0, scheduled: 0, order, events, alarms: [(Nanos::MAX, 0); 2 * HOSTS] }
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    pub fn at(&mut self, time: Nanos, event: E) {
        self.scheduled += 1;
        self.order.push(Reverse((time.max(self.now), self.scheduled, self.events.insert(event))));
    }

    pub fn after(&mut self, span: Nanos, event: E) {
        self.at(self.now + span, event);
    }

    /// Makes the host's alarm ring at `time`, unless it is set to ring before.
    pub fn wake(&mut self, host: Host, time: Nanos) {
        if time.max(self.now) < self.alarms[HOSTS + host.index()].0 {
            self.set_alarm(host.index(), time.max(self.now));
        }
    }

    fn set_alarm(&mut self, host: usize, time: Nanos) {
        let mut place = HOSTS + host;
        self.alarms[place] = (time, host);
        while place > 1 {
            place /= 2;
            self.alarms[place] = self.alarms[2 * place].min(self.alarms[2 * place + 1]);
        }
    }

    /// Moves time on to the next thing that is due, or to `limit` if that comes first.
    pub fn advance(&mut self, limit: Nanos) -> Option<Due<E>> {
        let event = self.order.peek().map_or(Nanos::MAX, |next| next.0.0);
        let (alarm, host) = self.alarms[1];
        self.now = limit.max(self.now).min(event).min(alarm);
        if event == self.now {
            let Reverse((_, _, key)) = self.order.pop()?;
            return Some(Due::Event(self.events.remove(key)));
        }
        (alarm == self.now).then(|| {
            self.set_alarm(host, Nanos::MAX);
            Due::Alarm(Host::at(host))
        })
    }
}
