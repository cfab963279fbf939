//! Drives a node's real [`Fetcher`]. It has links of its own, and stops whenever its node does.

use std::sync::Arc;

use hotshard_format::time::{Moment, Now};
use hotshard_node::{Done, Fetch, Job, LinkId, Ticket};

use super::{Input, NodeProcess, Output, Outputs};
use crate::dice::{MICRO, MILLI, SECOND};
use crate::net::Packet;
use crate::world::{Event, World};

/// A fetcher numbers its links as a node does, so here they have this bit too.
const MARK: u64 = 1 << 63;

/// Batches on their way to the thread of a fetcher.
pub struct Parcel {
    node: usize,
    /// Tells the process that sent it from the host's later ones.
    copies: Arc<hotshard_node::Copies>,
    fetch: Fetch,
}

pub fn is_fetchers(link: LinkId) -> bool {
    link.0 & MARK != 0
}

impl NodeProcess {
    pub(super) fn fetcher_receives(&mut self, link: LinkId, packet: Packet, now: Now) {
        let own = LinkId(link.0 & !MARK);
        match packet {
            Packet::Welcome(remote) => self.fetcher.connected(own, remote, now),
            Packet::Frame(body) => self.fetcher.received(own, &body, now),
            Packet::Closed => {
                self.unbind(link);
                self.fetcher.closed(own, now);
            }
            Packet::Hello(_) | Packet::Datagram(_) => unreachable!("a fetcher has no peers"),
        }
    }

    pub(super) fn poll_fetcher(&mut self, now: Now) -> Moment {
        let mut outputs = Outputs::default();
        let next = self.fetcher.poll(now, &mut outputs);
        let marked = |link: LinkId| LinkId(link.0 | MARK);
        self.unsent.0.extend(outputs.0.into_iter().map(|output| match output {
            Output::Dial(link, to, identity) => Output::Dial(marked(link), to, identity),
            Output::Close(link) => Output::Close(marked(link)),
            Output::Frame(link, body) => Output::Frame(marked(link), body),
            Output::Complete(ticket, done) => Output::Fetched(ticket, done),
            _ => unreachable!("a fetcher only reads records"),
        }));
        next
    }
}

impl World {
    /// Now and then the fetcher's thread is kept off its core, for long enough that slots go stale.
    /// A probe measures the cluster, so it is spared.
    pub(super) fn hand_off(&mut self, node: usize, fetch: Fetch) {
        let Some(copies) = self.nodes[node].as_ref().map(|it| it.copies.clone()) else { return };
        let mut delay = self.dice.between(MICRO, self.setup.reaction);
        if self.dice.percent(3) && !fetch.batches.iter().any(|batch| self.is_probe(batch.ticket)) {
            delay = self.dice.spread(MILLI, 3 * SECOND / 2);
            fetch.batches.iter().for_each(|batch| self.hold_up(batch.ticket, delay));
        }
        self.queue.after(delay, Event::Parcel(Box::new(Parcel { node, copies, fetch })));
    }

    pub(crate) fn parcel_arrives(&mut self, Parcel { node, copies, fetch }: Parcel) {
        if self.nodes[node].as_ref().is_some_and(|process| Arc::ptr_eq(&process.copies, &copies)) {
            self.give_node(node, Input::Fetch(fetch));
        }
    }

    /// A batch with keys still open goes to the node again.
    pub(super) fn fetched(&mut self, n: usize, ticket: Ticket, done: Done) {
        let deadline = self.nodes[n].as_mut().and_then(|it| it.fetching.remove(&ticket.0));
        let deadline = deadline.expect("a fetcher ends each of its batches once");
        match done {
            Done::Lookups(lookups) if lookups.unanswered() > 0 => {
                self.tally.add("batches that a fetcher gave back", 1);
                self.give_node(n, Input::Job(ticket, Job::Lookups(lookups), deadline.into()));
            }
            done => self.job_ended(ticket, done),
        }
    }
}
