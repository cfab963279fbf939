//! Keeping one outgoing link up.

use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_wire::Identity;

use crate::io::{LinkId, Sockets};

const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const ATTEMPT: Duration = Duration::from_millis(700);

/// Hands out link ids, and holds the links to close until there is an [`Sockets`] to close them.
#[derive(Debug, Default)]
pub struct Links {
    last: u64,
    closing: Vec<LinkId>,
}

impl Links {
    pub fn fresh(&mut self) -> LinkId {
        self.last += 1;
        LinkId(self.last)
    }

    pub fn flush(&mut self, io: &mut impl Sockets) {
        self.closing.drain(..).for_each(|link| io.close(link));
    }
}

/// One link's state, across reconnections.
#[derive(Debug, Default)]
pub struct Dial {
    link: Option<LinkId>,
    open: bool,
    /// When to dial, or when to give the attempt up.
    next: Moment,
    pause: Duration,
}

impl Dial {
    #[inline]
    pub fn is(&self, link: LinkId) -> bool {
        self.link == Some(link)
    }

    /// The link, once its handshake is done.
    #[inline]
    pub fn open(&self) -> Option<LinkId> {
        self.link.filter(|_| self.open)
    }

    /// Takes `link` as open, in place of any other.
    pub fn opened(&mut self, link: LinkId, links: &mut Links) {
        links.closing.extend(self.link.replace(link).filter(|old| *old != link));
        self.open = true;
    }

    /// Notes that the other end answers, so that the next dial need not wait long.
    #[inline]
    pub fn works(&mut self) {
        self.pause = Duration::ZERO;
    }

    pub fn close(&mut self, now: Moment, links: &mut Links) {
        links.closing.extend(self.link.take());
        self.open = false;
        self.pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        self.next = now + self.pause;
    }

    /// Dials if there is no link and it is time to.
    pub fn poll(
        &mut self,
        now: Moment,
        address: &str,
        local: Identity,
        links: &mut Links,
        io: &mut impl Sockets,
    ) {
        if self.open || now < self.next {
            return;
        }
        if self.link.is_some() {
            return self.close(now, links);
        }
        let link = links.fresh();
        (self.link, self.next) = (Some(link), now + ATTEMPT);
        io.dial(link, address, local);
    }
}
