//! What every part of a node works with: the time, the map, the lease, and the ways out.

pub mod asker;
pub mod background;
mod config;
mod damage;
mod host;
mod job;
pub mod large_replies;
pub mod log_reader;
mod mend;
pub mod owned_record;
mod pacing;
pub mod placeholder;
pub mod proof;
pub mod purpose;
pub mod testing;
pub mod tokens;
pub mod turn;
mod unreported;
mod walls;

use hotshard_channel::clocks::cutoff::Cutoff;
use hotshard_channel::missed_time::MissedTime;
use hotshard_channel::peers::Peers;
use hotshard_channel::period::LONGEST_PERIOD;
use hotshard_channel::pool::{Pool, Unreadable};
use hotshard_channel::scheduler::Scheduler;
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::ids::{Incarnation, MapVersion, Seat, ShardId};
use hotshard_format::lease::{Lease, WallBound};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, NotAhead, NotBehind};
use hotshard_map::{Counters, Map, Proposal, Shard, Span};
use hotshard_wire::prefetch::prefetch_whole;
use rustc_hash::FxHashMap;

use crate::background::Budget;
pub use crate::config::{Config, Tuning};
use crate::damage::Damage;
pub use crate::job::{Awaited, Deadline, Done, Entry, Job, Page, Ticket};
use crate::large_replies::LargeReplies;
use crate::pacing::Pacing;
use crate::proof::Proofs;
use crate::purpose::{Purpose, Reader};
use crate::turn::Turn;
use crate::unreported::Unreported;
use crate::walls::Walls;

/// What a detached reader has in place of sessions.
#[derive(Default)]
pub struct Borrowed {
    /// Each steward's lease on its tables.
    pub leases: FxHashMap<Incarnation, Lease>,
    pub members_wall: WallBound,
    /// Encoded questions for owners.
    pub asked: Vec<(Incarnation, Vec<u8>)>,
}

pub struct Context {
    pub config: Config,
    /// Read after the input that is being handled arrived.
    pub now: Moment,
    pub missed: MissedTime,
    pub walls: Walls,
    pub pacing: Pacing,
    /// Zero while the node is not a member.
    pub me: Incarnation,
    pub seat: Seat,
    pub lease: Moment,
    pub map: Map,
    /// The version that last changed a shard's row, or a later one.
    pub shards_changed: MapVersion,
    pub checksums: Checksums,
    pub pool: Pool<Purpose>,
    pub damage: Damage,
    pub peers: Peers,
    pub borrowed: Option<Borrowed>,
    pub proofs: Proofs,
    pub cutoff: Cutoff,
    pub large_replies: LargeReplies,
    pub turn: Turn,
    /// By how many bytes the live data has grown here in this life.
    pub grown: i64,
    /// All changes of this life up to this version are published, and later ones get higher versions.
    pub watermark: u64,
    /// This node has seen a word of at least this version in every circle.
    pub shut: MapVersion,
    /// What that must reach, even if the floor has passed it.
    pub to_shut: MapVersion,
    pub proposals: Vec<Proposal>,
    pub unreported: Unreported,
    pub counters: Counters,
    pub scheduler: Scheduler,
    pub background: Budget,
}

impl Context {
    /// A reader leaves a key that has expired by this time to its steward.
    #[inline]
    pub fn doubted_from(&self) -> NotAhead {
        let theirs = self.walls.bound.doubted_from(self.shown());
        let members = self.borrowed.as_ref().map(|it| it.members_wall.doubted_from(self.shown()));
        let theirs = members.filter(|it| it.0 > theirs.0).unwrap_or(theirs);
        if theirs.0 > self.walls.judging.0 && upheld(Rule::WallBound) {
            theirs
        } else {
            self.walls.judging
        }
    }

    pub fn new(config: Config) -> Self {
        Self {
            scheduler: Scheduler::new(config.tuning.gather),
            config,
            now: Moment::default(),
            missed: MissedTime::default(),
            walls: Walls::default(),
            pacing: Pacing::new(),
            unreported: Unreported::default(),
            me: Incarnation::default(),
            seat: Seat::default(),
            lease: Moment::default(),
            map: Map::default(),
            shards_changed: MapVersion::default(),
            checksums: Checksums::new(0),
            pool: Pool::default(),
            damage: Damage::default(),
            peers: Peers::default(),
            borrowed: None,
            proofs: Proofs::default(),
            cutoff: Cutoff::default(),
            large_replies: LargeReplies::default(),
            turn: Turn::UNTIMED,
            grown: 0,
            watermark: 0,
            shut: MapVersion::default(),
            to_shut: MapVersion::default(),
            proposals: Vec::new(),
            counters: Counters::default(),
            background: Budget::default(),
        }
    }

    /// Whether this host has more work than it can do. Long rounds would then only make each round trip
    /// longer, until lookups outlast their read leases and must all be done again. Round trips alone do not
    /// show that: on a network whose delays waver, short rounds only add frames.
    pub fn is_saturated(&self) -> bool {
        self.pacing.lag >= LONGEST_PERIOD && self.pool.has_long_queues()
    }

    /// The time on the clock that peers are shown, and that stamps and read leases are on.
    #[inline]
    pub fn shown(&self) -> Moment {
        self.now + self.missed.total()
    }

    /// Sets the times by which keys expire. None is judged by an earlier one than has passed in the map.
    #[inline]
    pub fn set_walls(&mut self, wall: NotAhead, expiry_from: NotBehind) {
        (self.walls.judging.0, self.walls.setting) =
            (wall.0.max(self.map.passed_here()), expiry_from);
        self.cutoff.follow_walls([self.walls.judging.0, expiry_from.0], self.now, self.shown());
    }

    /// Whether the cutoff has passed a write with this stamp.
    #[inline]
    pub fn is_overdue(&self, stamp: Moment) -> bool {
        stamp < self.cutoff.at(self.shown())
    }

    pub fn is_member(&self) -> bool {
        self.me != Incarnation::default()
    }

    #[inline]
    pub fn holds_lease(&self) -> bool {
        self.now < self.lease
    }

    /// No lookup passes any more by an older map.
    #[inline]
    pub fn floor(&self) -> MapVersion {
        self.map.globals.floor.max(self.shut)
    }

    /// Whether a steward may answer from its own memory.
    #[inline]
    pub fn may_answer(&self) -> bool {
        self.may_answer_at(self.now)
    }

    #[inline]
    pub fn may_answer_at(&self, moment: Moment) -> bool {
        moment < self.lease || !upheld(Rule::StewardLease)
    }

    #[inline]
    pub fn shard(&self, id: ShardId) -> &Shard {
        &self.map.shards[id.index()]
    }

    /// Asks for a poll no later than `moment`.
    #[inline]
    pub fn wake_at(&mut self, moment: Moment) {
        self.pacing.wake = self.pacing.wake.min(moment);
    }

    /// Starts to load the map's row that a read of this slot's record will need.
    #[inline]
    pub fn prefetch_segment(&self, slot: Slot) {
        self.map.segments.get(slot.segment().index()).into_iter().for_each(prefetch_whole);
    }

    /// Reads the record that `slot` points at, from either replica.
    #[inline]
    pub fn read_record(&mut self, slot: Slot, reader: Reader) -> Result<(), Unreadable> {
        if slot.is_lost() {
            return Err(Unreadable::Lost);
        }
        let length =
            slot.own().size().min(self.map.settings.segment_bytes.saturating_sub(slot.offset()));
        self.read_span(Span { segment: slot.segment(), offset: slot.offset(), length }, reader)
    }

    /// Reads the [known record](Map::known_record) of a slot.
    #[inline]
    pub fn read_known_record(
        &mut self,
        slot: Slot,
        version: MapVersion,
        reader: Reader,
    ) -> Result<(), Unreadable> {
        let (at, length) = self.map.known_record(slot, version).ok_or(Unreadable::ForNow)?;
        self.pool.read_segment(&self.map, at, length, Purpose::Segment(at, reader))
    }

    /// Reads a part of a segment, from either replica.
    #[inline]
    pub fn read_span(&mut self, span: Span, reader: Reader) -> Result<(), Unreadable> {
        let born = self.map.segment(span.segment).ok_or(Unreadable::ForNow)?.born;
        let at = Address { segment: span.segment, born, offset: span.offset };
        self.pool.read_segment(&self.map, at, span.length, Purpose::Segment(at, reader))
    }
}
