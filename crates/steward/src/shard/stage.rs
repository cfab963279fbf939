//! Where a shard is in a reshape. Every change of stage is in this file.
//!
//! ```text
//!             advice             copies gone           log flushed
//!   Serving ─────────► Advised ──────────────► Frozen ─────────────► Proposed
//!    ▲ ▲ │                │ cannot freeze        ▲                      │
//!    │ └─┼────────────────┘                      │                      │
//!    │   └────────── new tables are written ─────┘                      │
//!    └─────────────────────────── the next epoch ───────────────────────┘
//! ```

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_format::ids::MapVersion;
use hotshard_format::time::Moment;
use hotshard_map::Placement;

/// Where a shard is to go, and since when it has been in its stage.
#[derive(Clone, Copy)]
pub struct Goal {
    pub since: Moment,
    pub placement: Placement,
}

pub enum Stage {
    Serving,
    /// It is to be frozen once its copies are gone, so that no write waits for that. It grants no more.
    Advised(Goal),
    /// It begins no write either. Only a new epoch thaws it.
    Frozen(Goal),
    /// Still frozen, and the coordinators are asked to end its epoch. Every repeat asks for the same.
    Proposed {
        goal: Goal,
        /// The draft that becomes its tables.
        adopt: Option<MapVersion>,
        repeat: Every,
    },
}

impl Stage {
    #[inline]
    pub fn is_serving(&self) -> bool {
        matches!(self, Self::Serving)
    }

    #[inline]
    pub fn is_frozen(&self) -> bool {
        matches!(self, Self::Frozen(_) | Self::Proposed { .. })
    }

    pub fn advise(&mut self, placement: Placement, now: Moment) {
        assert!(self.is_serving(), "a shard follows one piece of advice at a time");
        *self = Self::Advised(Goal { since: now, placement });
    }

    pub fn drop_advice(&mut self) {
        assert!(matches!(self, Self::Advised(_)), "only advice can be dropped");
        *self = Self::Serving;
    }

    pub fn freeze(&mut self, placement: Placement, now: Moment) {
        assert!(!self.is_frozen(), "a frozen shard keeps its goal");
        *self = Self::Frozen(Goal { since: now, placement });
    }

    pub fn propose(&mut self, adopt: Option<MapVersion>) {
        let Self::Frozen(goal) = *self else {
            panic!("a shard is frozen before its reshape is proposed")
        };
        *self = Self::Proposed { goal, adopt, repeat: Every::default() };
    }

    /// Returns how long it was frozen.
    pub fn thaw(&mut self, now: Moment) -> Duration {
        let Self::Proposed { goal, .. } = std::mem::replace(self, Self::Serving) else {
            panic!("only a steward's own reshape ends its epoch");
        };
        now - goal.since
    }
}
