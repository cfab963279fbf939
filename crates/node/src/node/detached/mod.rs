//! Gives a busy steward's lookups a thread of their own.
//!
//! A *detached reader* is a second [`Node`] in the member's process. It has a reader, a copy of the map and the [connections](carry)
//! to the pool, but no sessions, coordinators or shards, so the cluster sees one member. The two share no state, and
//! exchange [`Note`]s.
//!
//! The member passes on whatever its own reader would have been given, in the same order: the map, leases, and owners'
//! replies and invalidations. So the detached reader is that reader, a little later. One thing more is needed, since a
//! member that confirms a map promises that no later read of its own goes by an older one. The member therefore posts each
//! map before it confirms it, and the driver delivers notes before any frame that was read after they were posted.

mod carry;
mod hold;
mod member;
mod reader;

use std::sync::Arc;
use std::time::Duration;

use hotshard_channel::missed_time::MissedTime;
use hotshard_channel::session::Peer;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, MapVersion, ShardId};
use hotshard_format::lease::WallBound;
use hotshard_format::time::{Moment, Now};
use hotshard_map::{Counters, Delta, HotKey, Map};
use hotshard_reader::{Spills, Suspects};

pub(super) use self::carry::Carrying;
use self::carry::News;
pub(super) use self::member::Lender;
pub(super) use self::reader::Borrower;
use super::Node;
use crate::{Config, Io, LinkId, Lookups, Ticket};

/// Marks the member's tickets, parcels and links that stand for the detached reader's.
const LENT: u64 = 1 << 63;

/// The detached reader's own number for a ticket, a parcel or a link, if it is one of those.
#[inline]
pub(super) fn is_lent(number: u64) -> Option<u64> {
    (number & LENT != 0).then_some(number & !LENT)
}

/// What a member and its detached reader have for each other.
pub struct Note(Content);

enum Content {
    ForReader(ForReader),
    ForMember(ForMember),
}

pub(super) enum ForReader {
    Begin(Peer, Box<(Map, MissedTime, Spills)>),
    Delta(Delta),
    Map(Box<Map>),
    Standing(Standing),
    OwnerGone(Incarnation),
    Located(u64, Vec<u8>),
    Invalidate(Peer, Fingerprint),
    /// The end of a batch that was referred.
    Done(Ticket, Lookups),
    /// The member has made a report, and wants [`ForMember::Heat`] for its next.
    Reported,
    /// Frames of verbs for a connection, and the wish to have all such leave at once.
    Carry(LinkId, Vec<u8>),
    Hurry,
    Close(LinkId),
    End,
}

enum ForMember {
    /// An encoded question for an owner.
    Ask(Incarnation, Vec<u8>),
    Used(Peer, Fingerprint, u32),
    /// With `is_tried`, the open keys are for their stewards. Otherwise the member's own reader may do.
    Referred {
        ticket: Ticket,
        lookups: Lookups,
        deadline: Moment,
        is_tried: bool,
    },
    Suspects(Suspects),
    Link(LinkId, News),
    /// A fence word has named the member.
    Fenced,
    Progress(Box<Progress>),
    Heat(Vec<(ShardId, u32)>, Vec<HotKey>),
    /// It has no batch left of those that it had at [`ForReader::End`].
    Ended(Box<Spills>),
}

/// The member's leases. Its times are on the boot clock, since each of the two finds missed time by itself.
pub(super) struct Standing {
    lease: Moment,
    /// When each steward's lease on its tables was asked for, or earlier.
    tables: Vec<(Incarnation, Moment)>,
    /// How late the wall clocks can be: the other stewards', and the member's own.
    wall_bounds: [WallBound; 2],
    copy_budget: u64,
}

/// What the reader has done since it last said, and how it stands.
#[derive(Default)]
struct Progress {
    counters: Counters,
    is_ready: bool,
    period: Duration,
    excess: f32,
    highest_floor: MapVersion,
    copy_bytes: u64,
    has_copies: bool,
}

/// The notes that have yet to be posted.
#[derive(Default)]
pub(super) struct Outbox {
    notes: Vec<Note>,
    is_urgent: bool,
}

impl Outbox {
    pub fn tell_reader(&mut self, note: ForReader) {
        use ForReader::{Begin, Done, End, Hurry, Located};
        self.is_urgent |= matches!(note, Begin(..) | Located(..) | Done(..) | Hurry | End);
        self.notes.push(Note(Content::ForReader(note)));
    }

    fn tell_member(&mut self, note: ForMember) {
        use ForMember::{Ask, Fenced, Link, Referred};
        self.is_urgent |= matches!(
            note,
            Ask(..) | Referred { .. } | Link(_, News::Opened(_) | News::Closed) | Fenced
        );
        self.notes.push(Note(Content::ForMember(note)));
    }
}

impl Node {
    /// Makes this node's detached reader, which the driver is to poll on another thread. It stays idle unless the node has
    /// both lookups and, as a steward, many changes to make. [`Mirror::is_detached`](crate::Mirror::is_detached) says
    /// which of the two is to get new lookups. Either answers any that it is given.
    pub fn detachable_reader(&mut self) -> Self {
        self.lender.has_reader = true;
        let config = Config { coordinators: vec![], memory_budget: 0, ..self.ctx.config.clone() };
        let mut reader = Self::new(config, Arc::default(), 0);
        reader.ctx.config.memory_budget = self.ctx.config.memory_budget;
        reader.reader.make_second();
        reader.borrower = Some(Box::new(Borrower::new(self.mirror.clone())));
        reader
    }

    /// Takes a note that the other of the two has [posted](Io::post).
    pub fn noted(&mut self, Note(content): Note, now: Now) {
        self.set_time(now);
        match content {
            Content::ForReader(note) => self.hear_member(note),
            Content::ForMember(note) => self.hear_reader(note),
        }
        if self.ctx.pool.fenced {
            self.end_life();
        }
    }

    #[inline]
    pub(super) fn post_notes(&mut self, io: &mut impl Io) {
        self.pass_on_questions();
        self.tell_standing();
        if !self.outbox.notes.is_empty() {
            let Outbox { notes, is_urgent } = std::mem::take(&mut self.outbox);
            io.post(notes, is_urgent);
        }
    }

    /// Only the reader that is in use has memory for copies.
    fn keep_copies(&mut self, keeps: bool) {
        let budget = if keeps { self.ctx.config.memory_budget } else { 0 };
        *self.reader.copies_mut() = hotshard_reader::Copies::new(budget);
    }
}
