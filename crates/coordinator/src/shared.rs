//! What the tasks of one coordinator have in common.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use hotshard_link::Secret;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use crate::desk::Event;
use crate::fitness::Fitness;
use crate::leadership::Offers;
use crate::peer::{Roster, Run, Spares};
use crate::raft::{LogId, Raft};
use crate::seat::Seat;
use crate::stamps::Stamps;
use crate::store::Log;
use crate::turns::Turns;
use crate::{Monitor, era};

pub struct Shared {
    pub secret: Option<Secret>,
    pub admin_secret: Option<Secret>,
    pub roster: Roster,
    pub seat: Seat,
    /// The run that had the seat last, if the host shows that.
    pub predecessor: Option<Run>,
    /// See [`crate::seat::take`].
    pub is_seated: AtomicBool,
    pub spares: Spares,
    pub fitness: Fitness,
    pub offers: Offers,
    pub turns: Turns,
    pub log: Log,
    /// Empty while this coordinator is still asking the others.
    pub raft: OnceLock<Raft>,
    /// Nothing that this coordinator may have forgotten lies past it. See [`crate::restart`].
    pub floor: Mutex<Option<LogId>>,
    pub era: era::Watch,
    pub stamps: Stamps,
    /// The operator's word for the folder, which holds until this run has caught up and taken over.
    pub vouched: AtomicBool,
    /// Its log is a fork that a better one has made void. See [`crate::takeover`].
    pub log_is_void: Notify,
    /// Held while a drain is decided.
    pub draining: tokio::sync::Mutex<()>,
    pub desk: mpsc::Sender<Event>,
    pub monitor: Monitor,
}

impl Shared {
    /// Whether a log that ends at `last` is complete enough to lead with.
    pub fn reaches_floor(&self, last: Option<LogId>) -> bool {
        last >= *self.floor.lock()
    }
}
