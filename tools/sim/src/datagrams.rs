//! Datagrams between nodes, which may be lost, repeated, and overtaken by anything.

use crate::dice::{Nanos, SECOND};
use crate::host::{Host, Hosts};
use crate::net::{Packet, SocketId};
use crate::plan::Way;
use crate::world::{Event, World};

/// The latest that a datagram may come.
const LONGEST_DELAY: Nanos = 3 * SECOND;

impl World {
    pub(crate) fn send_datagram(&mut self, from: SocketId, body: Vec<u8>) {
        let path = self.setup.datagrams.expect("only a link that may have datagrams sends them");
        assert!(body.len() <= path.longest, "a datagram is too long for its path");
        for _ in 0..1 + usize::from(self.dice.percent(path.stray_percent)) {
            if self.dice.percent(path.loss_percent) || self.drops(from.other_end()) {
                self.tally.add("datagrams lost", 1);
                continue;
            }
            if self.setup.network.is_some() {
                self.post_datagram(from, body.clone());
                continue;
            }
            let late = self.dice.percent(path.stray_percent);
            let extra = if late { self.dice.spread(self.setup.latency, LONGEST_DELAY) } else { 0 };
            let ends = [from, from.other_end()].map(|end| self.net.remote(end));
            let delay = self.latency() + extra + self.detour(ends);
            self.queue.after(delay, Event::Datagram(from.other_end(), body.clone()));
        }
    }

    fn drops(&self, to: SocketId) -> bool {
        let (sender, receiver) = (self.net.remote(to), self.net.remote(to.other_end()));
        let blocked = self.faults.blocks.iter().any(|&(senders, receivers, until)| {
            self.now() < until && senders.contains(sender) && receivers.contains(receiver)
        });
        blocked || self.now() < self.net.cut_until(sender, receiver)
    }

    /// A paused process finds it in its socket when it goes on, unless the buffer was full.
    pub(crate) fn datagram_arrives(&mut self, to: SocketId, body: Vec<u8>) {
        let paused_until = self.paused_until(self.net.remote(to.other_end()));
        if paused_until <= self.now() {
            if self.net.socket(to).open {
                self.hand_over(to, Packet::Datagram(body));
            }
        } else if self.setup.network.is_some() || self.dice.percent(80) {
            self.queue.at(paused_until, Event::Datagram(to, body));
        }
    }

    /// The streams carry all that a node needs, so this excuses no error.
    pub(crate) fn block_datagrams(&mut self, host: Host, others: Hosts, way: Way, span: Nanos) {
        let (near, until) = (Hosts::only(host), self.now() + span);
        self.faults.blocks.extend((way != Way::In).then_some((near, others, until)));
        self.faults.blocks.extend((way != Way::Out).then_some((others, near, until)));
    }
}
