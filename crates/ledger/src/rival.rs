//! Keeps a folder's own values while the cluster is given another folder's, so that `restore --replace` can still
//! take those back. The feed alone would not do, since it lacks what a scan has found and what has passed the retention.

use hotshard_format::feed::{Group, Op, Selection};
use hotshard_format::write::Restoring;
use serde::{Deserialize, Serialize};

use crate::values::{Row, Stamp, Value};

/// Another folder has begun a restore of these keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rival {
    /// The beginning of the era in which it did. Nothing is kept beyond that era.
    pub era: Stamp,
    /// The values that are kept were not out of date, and the feed has which keys the restore made.
    pub is_sure: bool,
    /// When the last scan before it began.
    pub scanned: Stamp,
    /// Those of all such restores. No other key goes back.
    pub keys: Vec<Selection>,
}

/// What a key held before the era of a rival.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Own {
    pub era: Stamp,
    /// `None` if the key had no row, and it was a restore that made it.
    pub stamp: Option<Stamp>,
    pub value: Option<Value>,
}

pub fn is_by_restore(group: &Group<'_>) -> bool {
    group.notes().any(|it| (it.asked.op, it.asked.operand) == (Op::Remember, Restoring::STORED))
}

impl Own {
    /// For a key that had no row before this change.
    pub fn of_new(group: &Group<'_>, era: Option<Stamp>) -> Option<Box<Self>> {
        let era = era.filter(|_| is_by_restore(group))?;
        Some(Box::new(Self { era, stamp: None, value: None }))
    }
}

impl Row {
    /// Takes the place of the `old` row, in the `era` of a rival if there is one.
    pub fn after(mut self, old: Option<Self>, era: Option<Stamp>) -> Self {
        let own = self.own.take().filter(|own| Some(own.era) == era);
        if let Some(era) = era.filter(|era| self.stamp.has_reached(*era)) {
            self.own = match old {
                _ if own.as_ref().is_some_and(|it| it.stamp.is_some()) => own,
                Some(old) if old.stamp.has_reached(era) => old.own.filter(|it| it.era == era),
                Some(Self { stamp, value, .. }) => {
                    Some(Box::new(Own { era, stamp: Some(stamp), value }))
                }
                None => own,
            };
        }
        self
    }

    /// Whether it has a value that only a rival's restore has taken from the cluster.
    pub fn keeps_a_value(&self, era: Option<Stamp>) -> bool {
        self.own.as_ref().is_some_and(|own| Some(own.era) == era && own.value.is_some())
    }
}
